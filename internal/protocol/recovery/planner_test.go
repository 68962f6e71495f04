package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

const startTime = clock.Time(time.Hour)

var (
	timing     = policy.NewTiming(30 * time.Second)
	dueReplica = MissingReplica{EntryCount: 1000, MissingPercent: 100, IsPrefetched: true}
)

func TestOnlyDueReplicasAreQueued(t *testing.T) {
	for name, test := range map[string]struct {
		replica       MissingReplica
		expectedCount int
	}{
		"due":             {dueReplica, 1},
		"left to misses":  {MissingReplica{EntryCount: 1000, MissingPercent: 100}, 0},
		"nearly complete": {MissingReplica{EntryCount: 1000, MissingPercent: policy.OutdatedReplicaPercent - 1, IsPrefetched: true}, 0},
		"just fetched":    {MissingReplica{EntryCount: 1000, MissingPercent: 100, IsPrefetched: true, FetchableAt: startTime + 1}, 0},
	} {
		planner := NewPlanner[int](timing)
		for range 2 {
			planner.QueueFetch(1, slices.Values([]MissingReplica{test.replica}), startTime)
		}
		if count := planner.GetStatus(Progress{}).QueuedServerCount; count != test.expectedCount {
			t.Errorf("a replica that is %s queues its server %d times, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestFetchesStartInOrderWithinTheirSlots(t *testing.T) {
	planner := NewPlanner[int](timing)
	for _, server := range OrderServers([]int{0, 1, 2, 3, 4, 5}, 8) {
		planner.QueueFetch(server, slices.Values([]MissingReplica{dueReplica}), startTime)
	}
	var started []int
	startFetches := func(expected ...int) {
		t.Helper()
		for server, ok := planner.TakeNextFetch(); ok; server, ok = planner.TakeNextFetch() {
			planner.AcquireSlot()
			started = append(started, server)
		}
		if !slices.Equal(started, expected) {
			t.Fatalf("the fetches from %v have started, expected %v", started, expected)
		}
	}
	startFetches(2, 3, 4, 5)
	for range started {
		planner.ReleaseSlot()
	}
	if planner.CanFetchUnqueued() {
		t.Error("a server that is not queued may overtake two that are")
	}
	startFetches(2, 3, 4, 5, 0, 1)
	if status := planner.GetStatus(Progress{}); status != (Status{ActiveFetchCount: 2}) || !planner.CanFetchUnqueued() {
		t.Errorf("the status is %+v, expected two active fetches and a free slot", status)
	}
}

func TestPauseGrowsWithTheEntriesThatABatchDoesNotGain(t *testing.T) {
	const roundTrip = 10 * time.Millisecond
	for missingPercent, expected := range map[int]time.Duration{100: 0, 50: roundTrip, 20: 4 * roundTrip} {
		var batch Batch
		for batch.TryAdd(MissingReplica{EntryCount: 1000, MissingPercent: missingPercent, IsPrefetched: true}, startTime) {
		}
		if pause := NewPlanner[int](timing).GetPause(batch, roundTrip); pause != expected || batch.entryCount != 5000 {
			t.Errorf("with %d%% missing, %d entries are followed by a pause of %v, expected 5000 and %v", missingPercent, batch.entryCount, pause, expected)
		}
	}
}

func TestListedViewsReopenFirstAndReplicatedOnesBeforeTheyExpire(t *testing.T) {
	planner := NewPlanner[int](timing)
	replicated := OrphanedView{Kind: policy.RangeSyncView, ExpiresAt: startTime.Add(10 * time.Second), HasReplica: true}
	var delays []time.Duration
	for range 20 {
		reopening, _ := planner.PlanReopening(replicated, startTime)
		delays = append(delays, reopening.Delay)
	}
	if latest := 10*time.Second - timing.MinRefreshLead; !slices.IsSorted(delays) || delays[1] != 2*timing.Margin || delays[19] != latest {
		t.Errorf("the delays are %v, expected steps of %v up to %v", delays, 2*timing.Margin, latest)
	}
	listed := replicated
	listed.HasListings = true
	if reopening, ok := planner.PlanReopening(listed, startTime); !ok || reopening.Delay != 0 {
		t.Errorf("a view with listings gets %+v and ok %t, expected a reopening at once", reopening, ok)
	}
	if _, ok := planner.PlanReopening(listed, listed.ExpiresAt.Add(timing.Lead)); ok {
		t.Error("a view that is expired and unused is reopened")
	}
	planner.FinishReopening()
	if count := planner.GetStatus(Progress{}).PendingReopeningCount; count != 20 {
		t.Errorf("%d reopenings are pending, expected 20", count)
	}
}

func TestViewsMoveOneAtATimeAfterTheJoinerHasItsPartitions(t *testing.T) {
	planner := NewPlanner[int](timing)
	planner.HandleTransition(Join, startTime)
	firstMoveAt := startTime.Add(timing.Staleness)
	actual := []bool{planner.ReserveMove(firstMoveAt - 1), planner.ReserveMove(firstMoveAt), planner.ReserveMove(firstMoveAt + 1)}
	if expected := []bool{false, true, false}; !slices.Equal(actual, expected) {
		t.Errorf("ReserveMove returns %v, expected %v", actual, expected)
	}
}
