package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	storescheduler "github.com/loxbridge/ringcache/internal/store/scheduler"
)

const rangeReadInterval = 5 * time.Millisecond

// startRangeSync returns a cluster that keeps the first denseCount of 6,000 keys, in pages of 50, fresh by range sync.
func startRangeSync(t *testing.T, denseCount int) (*script, []*keyHistory) {
	t.Helper()
	return startSeededRangeSync(t, 1, denseCount)
}

func startSeededRangeSync(t *testing.T, seed uint64, denseCount int) (*script, []*keyHistory) {
	t.Helper()
	c := newProductionConfig(3)
	c.node.StorePageSize = 50
	s := startScript(t, seed, c)
	keys := s.addObjects("d/", 6000)[:denseCount]
	s.readShuffled(keys, rangeReadInterval, 2*time.Minute)
	return s, keys
}

func TestScriptRangeSyncGoesOnWithoutOneWorker(t *testing.T) {
	s, keys := startRangeSync(t, 3000)
	// The other workers' renewals must not depend on the one that gets none.
	s.hold(func(t *transit) bool {
		return t.envelope != nil && t.envelope.Method == "poll" && t.envelope.Kind == peer.KindReply && t.to == s.workers[0]
	})
	var others []*keyHistory
	for _, k := range keys {
		if findOwner(k.path.Hash(), s.workers...) != s.workers[0] {
			others = append(others, k)
		}
	}
	if headCount, _ := s.readShuffled(others, rangeReadInterval, 2*time.Minute); headCount > 240 {
		t.Fatalf("24,000 reads took %d HEADs, expected at most 1%%", headCount)
	}
}

func TestScriptRangeSyncResumesAfterPrefixSync(t *testing.T) {
	s, keys := startRangeSync(t, 3000)
	s.finish(s.start(s.newPrefixSync("d/")))
	s.wait(3 * time.Second)
	if headCount, _ := s.readShuffled(keys, rangeReadInterval, 20*time.Second); headCount > 40 {
		t.Fatalf("4,000 reads after a prefix sync took %d HEADs, expected at most 1%%", headCount)
	}
}

func TestScriptRangeSyncEndsWithItsDemand(t *testing.T) {
	s, keys := startRangeSync(t, 1000)
	// The 20 pages in use take 5 passes at most in 2 minutes, and each section can waste part of a page.
	if _, listCount := s.readShuffled(keys, rangeReadInterval, 2*time.Minute); listCount > 5*30 {
		t.Fatalf("20 pages in use took %d LISTs in 2 minutes, expected at most 150", listCount)
	}
	s.wait(90 * time.Second)
	if _, listCount := s.readShuffled(keys[:1], time.Minute, time.Minute); listCount > 0 {
		t.Fatalf("an idle range took %d LISTs, expected none", listCount)
	}
}

func TestScriptNewViewCancelsOnlyTheStoreRequestsThatItReplaces(t *testing.T) {
	for _, fetchesData := range []bool{false, true} {
		s := newScript(t, 1)
		k, p, isAnswered := s.addKey("d/k"), s.workers[0].process, false
		s.putDirectly(k)
		s.holdFirst(matchResponse(storeHead))
		p.runEvent(func() {
			p.node.Coherence.Lookup(k.path, &storescheduler.ObserveHint{IsCold: fetchesData}, storescheduler.Priority{}, func(object.Fingerprint, object.StorageClass, storescheduler.Payload, error) { isAnswered = true })
		})
		s.wait(300 * time.Millisecond)
		s.list(newQuery("d/", ""))
		s.wait(10 * time.Millisecond)
		if isAnswered == fetchesData {
			t.Errorf("with fetchesData=%t the view answered the lookup: %t, expected %t", fetchesData, isAnswered, !fetchesData)
		}
	}
}

// A job lists its dataset once and then reads it, so the installs of the views have counted no demand.
func TestScriptRangeSyncTakesOverFromListingBeforeItExpires(t *testing.T) {
	skipIfShort(t)
	for _, workerCount := range []int{1, 3, 20} {
		c := newProductionConfig(workerCount)
		c.node.StorePageSize = 200
		s := startScript(t, 1, c)
		keys := s.addObjects("d/", 12_000)
		s.list(newQuery("d/", "/"))
		if headCount, _ := s.readShuffled(keys, time.Millisecond, time.Minute); headCount > 12 {
			t.Errorf("on %d workers, 60,000 reads after a listing took %d HEADs, expected at most 12", workerCount, headCount)
		}
	}
}

// Range sync lists past the keys in use. Readers reach a whole view, or its end, between the install and the refresh.
func TestScriptRefreshKeepsTheKeysThatReadersHaveReachedSince(t *testing.T) {
	skipIfShort(t)
	for _, workerCount := range []int{1, 3} {
		for _, firstCount := range []int{200, 450} {
			const seedCount = 8 // One run in 16 takes over 30 HEADs.
			total := 0
			for seed := range uint64(seedCount) {
				c := newProductionConfig(workerCount)
				c.node.StorePageSize = 200
				s := startScript(t, 1+seed, c)
				keys := s.addObjects("d/", 1000)
				s.list(newQuery("d/", "/"))
				s.readShuffled(keys[:firstCount], time.Millisecond, 28*time.Second)
				headCount, _ := s.readShuffled(keys, time.Millisecond, time.Minute)
				total += headCount
			}
			if total > 30*seedCount {
				t.Errorf("on %d workers, 60,000 reads after those of %d keys took %d HEADs on average, expected at most 30", workerCount, firstCount, total/seedCount)
			}
		}
	}
}

// The job has finished long before the views of its listing expire.
func TestScriptFinishedReadsAfterListingStartNoRangeSync(t *testing.T) {
	skipIfShort(t)
	s := newPagedScript(t, 200)
	keys := s.addObjects("d/", 12_000)
	s.list(newQuery("d/", "/"))
	s.readShuffled(keys, time.Millisecond, 5*time.Second)
	before := s.traffic.storeRequests[storeList]
	s.wait(2 * time.Minute)
	if s.traffic.storeRequests[storeList] != before {
		t.Errorf("the store got %d LISTs after the last read, expected none", s.traffic.storeRequests[storeList]-before)
	}
}

func TestScriptRangeSyncSpansSmallTopPrefixes(t *testing.T) {
	s := newPagedScript(t, 50)
	const pageCount = 120
	names := make([]string, 50*pageCount)
	for index := range names {
		names[index] = fmt.Sprintf("%04d/%d", index/2, index%2)
	}
	s.addKeys(names...)
	keys := s.store.keys
	s.putDirectly(keys...)
	s.readShuffled(keys, rangeReadInterval, 2*time.Minute)
	if headCount, listCount := s.readShuffled(keys, rangeReadInterval, time.Minute); headCount > 600 || listCount > 5*pageCount {
		t.Errorf("12,000 reads under 3,000 top prefixes took %d HEADs and %d LISTs, expected at most 5%% and %d", headCount, listCount, 5*pageCount)
	}
}

func TestScriptJoinerKnowsRangeSyncSections(t *testing.T) {
	s, keys := startRangeSync(t, 3000)
	// A few keys at either end can be too sparse for a view, and are then probed without any restart.
	hasView := func(k *keyHistory) bool {
		query := object.Query{Prefix: object.NewPath(bucket, "d/")}
		return len(slices.Collect(s.workers[0].process.node.Coherence.FindViews(query, span.OfPath(k.path), false))) > 0
	}
	keys = keys[max(slices.IndexFunc(keys, hasView), 0):]
	for len(keys) > 0 && !hasView(keys[len(keys)-1]) {
		keys = keys[:len(keys)-1]
	}
	if len(keys) < 2970 {
		t.Fatalf("views cover %d of 3,000 keys, expected at least 99%%", len(keys))
	}
	probeCount := s.branchCounts["range_probed"]
	for _, w := range s.workers {
		w.process.drain()
		s.waitUntil("the worker exits", 10*time.Second, func() bool { return w.process == nil })
		s.startProcess(w)
		s.waitUntilSettledWithout()
		s.readShuffled(keys, rangeReadInterval, 3*time.Second)
	}
	s.readShuffled(keys, rangeReadInterval, time.Minute)
	if count := s.branchCounts["range_probed"] - probeCount; count != 0 {
		t.Errorf("a rolling restart caused %d probes, expected none", count)
	}
}

func TestScriptRangeSyncLeavesNoGaps(t *testing.T) {
	s, keys := startRangeSync(t, 6000)
	if headCount, _ := s.readShuffled(keys, rangeReadInterval, time.Minute); headCount != 0 {
		t.Errorf("12,000 reads took %d HEADs, expected none", headCount)
	}
}

func TestScriptRangeSyncListsBelowDeniedPrefix(t *testing.T) {
	s := newPagedScript(t, 50)
	s.config.minListableLength = len("teams/a/")
	keys := s.addObjects("teams/a/data/", 3000)
	if headCount, listCount := s.readShuffled(keys, rangeReadInterval, 2*time.Minute); headCount > 1200 || listCount > 7*60 {
		t.Errorf("24,000 reads of 60 pages took %d HEADs and %d LISTs, expected at most 5%% and 420", headCount, listCount)
	}
}
