package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
)

const costPageSize = 50

// countRefreshRequests returns the store requests of ten minutes of shuffled reads, after two minutes of them.
func countRefreshRequests(t *testing.T, interval time.Duration, rules ...freshness.Rule) int {
	s := newPagedScript(t, costPageSize)
	s.addObjects("data/other/", 100)
	keys := s.addObjects("data/train/", 2000)
	s.setRules(rules...)
	s.readShuffled(keys, interval, 2*time.Minute)
	headCount, listCount := s.readShuffled(keys, interval, 10*time.Minute)
	t.Logf("with a read every %v under %v: %d HEADs and %d LISTs", interval, rules, headCount, listCount)
	return headCount + listCount
}

func TestLongRuleSavesRefreshRequests(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, interval := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond} {
		defaultCount := countRefreshRequests(t, interval)
		for _, rule := range []freshness.Rule{newImmutableRule("data/train/"), newRule("data/", time.Hour)} {
			if count := countRefreshRequests(t, interval, rule); 100*count > defaultCount {
				t.Errorf("%v takes %d store requests, expected at most a hundredth of %d", &rule, count, defaultCount)
			}
		}
	}
}

func TestBusyViewIsRefreshedOncePerLongStaleness(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const interval = 10 * time.Millisecond
	defaultCount, count := countRefreshRequests(t, interval), countRefreshRequests(t, interval, newRule("data/train/", 5*time.Minute))
	if count == 0 || 6*count > defaultCount {
		t.Errorf("a staleness of 10 periods takes %d store requests, expected at most a sixth of %d", count, defaultCount)
	}
}

func TestChangeOfLongRuleUnderLoadTakesFewHeads(t *testing.T) {
	s := newPagedScript(t, costPageSize)
	keys := s.addObjects("data/", 4000)
	s.setRules(newImmutableRule("data/"))
	for _, rules := range [][]freshness.Rule{{newRule("data/", time.Hour)}, nil} {
		s.readShuffled(keys, 10*time.Millisecond, 2*defaultBound)
		s.setRules(rules...)
		if headCount, _ := s.readShuffled(keys, 10*time.Millisecond, 2*defaultBound); headCount > 20 {
			t.Errorf("the change to %v took %d HEADs, expected at most 20", rules, headCount)
		}
	}
}

func TestShortRuleStartsNoRangeSync(t *testing.T) {
	s := newPagedScript(t, costPageSize)
	keys := s.addObjects("data/", 200)
	s.setRules(newRule("data/", time.Second))
	if _, listCount := s.readShuffled(keys, 10*time.Millisecond, 5*time.Second); listCount > 0 {
		t.Errorf("the reads took %d LISTs, expected none", listCount)
	}
}

func TestBusyFileUnderShortRuleNeverWaits(t *testing.T) {
	s := newPagedScript(t, costPageSize)
	k := s.addObjects("data/", 1)[0]
	s.setRules(newRule("data/", 2*time.Second))
	s.stat(k)
	for range 200 {
		s.wait(50 * time.Millisecond)
		if elapsed := s.finish(s.start(s.newStat(k, false))); elapsed > 5*time.Millisecond {
			t.Fatalf("a stat took %v, expected a hit", elapsed)
		}
	}
}

func TestListingUnderStrictRuleTakesOneListPerPage(t *testing.T) {
	s := newPagedScript(t, costPageSize)
	s.addObjects("data/", 20*costPageSize)
	s.setRules(newRule("data/", 0))
	s.list(newQuery("data/", ""))
	if count := s.traffic.storeRequests[storeList]; count > 20 {
		t.Errorf("20 pages took %d LISTs, expected at most 20", count)
	}
}

func TestAuditMovesViewsToJoinerWithoutAMiss(t *testing.T) {
	s := newPagedScript(t, 5)
	keys := s.addObjects("data/", 2000)
	s.setPins(object.NewPath(bucket, "data/"))
	s.setRules(newRule("data/", 5*time.Minute))
	s.wait(2 * time.Minute)
	joiners := []*worker{s.addWorker(), s.addWorker(), s.addWorker()}
	s.startWorkers(joiners)
	if headCount, _ := s.readShuffled(keys, 50*time.Millisecond, 4*time.Minute); headCount > 0 {
		t.Errorf("the reads took %d HEADs, expected none", headCount)
	}
	s.expectBranch("view_moved")
}

func TestPinnedImmutableFilesTakeNoStoreRequest(t *testing.T) {
	s := newPagedScript(t, 5)
	keys := s.addObjects("data/a", 200)
	s.addObjects("data/live/", 200)
	keys = append(keys, s.addObjects("data/z", 30)...)
	s.setPins(object.NewPath(bucket, "data/"))
	s.setRules(newImmutableRule("data/"), newRule("data/live/", defaultBound))
	expectNoRequests := func() {
		t.Helper()
		s.wait(defaultBound)
		listCount := s.traffic.storeRequests[storeList]
		s.wait(4 * defaultBound)
		s.expectStoreRequests(0, keys...)
		if count := s.traffic.storeRequests[storeList] - listCount; count > 0 {
			t.Fatalf("the pin took %d LISTs after its views were open, expected none", count)
		}
	}
	expectNoRequests()
	for _, w := range s.workers {
		s.restartWorker(w)
		expectNoRequests()
	}
	s.finish(s.start(s.newPrefixSync("data/")))
	expectNoRequests()
}

func TestIdleExtendedStateIsEvictedFirst(t *testing.T) {
	s := newPagedScript(t, costPageSize)
	idle, busy := s.addObjects("idle/", 1000), s.addObjects("busy/", 1000)
	s.setRules(newImmutableRule("idle/"))
	s.list(newQuery("idle/", ""))
	s.stat(idle[0])
	s.wait(beyondBound)
	for _, w := range s.workers {
		stats := w.process.node.Coherence.GetStats()
		w.process.node.Coherence.SetMemoryLimit(max(stats.EntryBytes+stats.ViewBytes, 200<<10))
	}
	s.readShuffled(busy, 5*time.Millisecond, 10*time.Second)
	if headCount, _ := s.readShuffled(busy, 5*time.Millisecond, 10*time.Second); headCount > 20 {
		t.Errorf("the busy files took %d HEADs beside idle views, expected at most 20", headCount)
	}
}
