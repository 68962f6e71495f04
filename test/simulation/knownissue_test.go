package simulation

import (
	"testing"
	"time"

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
	canServe, _ := s.checkResponse(s.key, startedAt)
	knownissue.Check(t, canServe, "the cached attributes of a file whose fingerprint can recur need no store request after a listing")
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
