package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

func TestKnownIssueNewViewEndsAttributesOfNewFile(t *testing.T) {
	s := newReplicaScript(t)
	s.replicate()
	s.owner.process.node.Coherence.ExpectResponses(s.key.path)
	s.wait(time.Second)
	startedAt := s.owner.clock.read(s.now)
	s.finish(s.startOpen(s.successor, newOpenRequest(newQuery(s.directory, "/"))))
	s.stat(s.key)
	canShow, _ := s.checkResponse(s.key, startedAt)
	knownissue.Check(t, canShow, "the cached attributes of a file whose fingerprint can recur need no store request after a listing")
}

// The store returns empty pages for 90 s.
func TestKnownIssueEmptyPagesOutlastClientTimeout(t *testing.T) {
	const clientTimeout = time.Minute
	s := newScript(t, 3)
	s.addObjects("d/", 3)
	emptyUntil := s.now + clientTimeout*3/2
	s.store.limitPage = func() int {
		if s.now < emptyUntil {
			return 0
		}
		return 1000
	}
	page := s.newFirstPage(newQuery("d/", ""))
	listing := s.startAt(findOwner(page.hash, s.workers...), page)
	s.wait(clientTimeout)
	knownissue.Check(t, listing.isDone && listing.err == nil, "a page is answered within a client's timeout while the store answers each LIST")
}

func TestKnownIssueSmallHomeExceedsMemoryLimit(t *testing.T) {
	const memoryLimit = 1 << 20
	c := newProductionConfig(3)
	c.node.StorePageSize = 100
	s := newStoppedScript(t, 1, c)
	s.startWorkers(s.workers[1:])
	s.config.node.MemoryLimit = memoryLimit
	s.startWorkers(s.workers[:1])
	s.waitUntil("the ring converges", time.Minute, s.isConverged)
	for index := range 1000 {
		s.stat(s.addKey(fmt.Sprintf("d/%05d%s", index, strings.Repeat("/"+strings.Repeat("p", 64), 14))))
	}
	stats := s.workers[0].process.node.Coherence.GetStats()
	t.Logf("%+v", stats)
	knownissue.Check(t, stats.EntryBytes <= memoryLimit*5/4, "a worker with less memory than the others keeps its directories within its limit")
}

func TestKnownIssueMarkerRewrittenEachSecondKeepsSyncing(t *testing.T) {
	const versionCount = 5
	s := newMarkerScript(t, 1000)
	s.addMarkers(1)
	marker, syncCount := s.store.getKeysUnder("d/m")[0], 0
	for range versionCount {
		s.putDirectly(marker)
		syncCount += s.pollMarker(marker, time.Second)
	}
	t.Logf("%d versions took %d syncs", versionCount, syncCount)
	knownissue.Check(t, syncCount <= 2*versionCount, "the syncs of a marker's directory follow its versions, and not its reads")
}

func TestKnownIssueCommonPrefixesOfWatchesAreNotCounted(t *testing.T) {
	const prefixCount, prefixLength = 500, 500
	s := newScript(t, 3)
	for index := range prefixCount {
		s.putDirectly(s.addKey(fmt.Sprintf("d/%0*d/file", prefixLength, index)))
	}
	k := s.addKey("d/file")
	s.putDirectly(k)
	s.stat(k) // makes its owner a sharer
	sharer := findOwner(k.path.Hash(), s.workers...)
	s.finish(s.startOpen(s.workers[(sharer.index+1)%len(s.workers)], newOpenRequest(newQuery("d/", "/"))))
	s.stat(k)
	engine := sharer.process.node.Coherence
	if count := len(engine.FindListedPrefixes(object.Query{Prefix: object.NewPath(bucket, "d/"), Delimiter: "/"}, "", prefixCount)); count != prefixCount {
		t.Fatalf("the sharer holds %d common prefixes, expected %d", count, prefixCount)
	}
	stats := engine.GetStats()
	t.Logf("%+v", stats)
	knownissue.Check(t, stats.EntryBytes+stats.ViewBytes >= prefixCount*prefixLength, "the memory limit counts the common prefixes of watched views")
}
