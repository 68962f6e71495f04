package recovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/ring"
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
		"due":               {dueReplica, 1},
		"left to misses":    {MissingReplica{EntryCount: 1000, MissingPercent: 100}, 0},
		"nearly complete":   {MissingReplica{EntryCount: 1000, MissingPercent: policy.OutdatedReplicaPercent - 1, IsPrefetched: true}, 0},
		"outdated for good": {MissingReplica{EntryCount: 1000, MissingPercent: policy.PermanentlyOutdatedPercent, IsPrefetched: true, IsPermanent: true}, 1},
		"partly lost":       {MissingReplica{EntryCount: 1000, LostPercent: policy.LostReplicaPercent}, 1},
		"just fetched":      {MissingReplica{EntryCount: 1000, MissingPercent: 100, IsPrefetched: true, FetchableAt: startTime + 1}, 0},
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

func newFullBatch(missingPercent int) (batch Batch) {
	for batch.TryAdd(MissingReplica{EntryCount: 1000, MissingPercent: missingPercent, IsPrefetched: true}, startTime) {
	}
	return batch
}

func TestFetchesStartInOrderWithinTheWindow(t *testing.T) {
	planner, batch := NewPlanner[int](timing), newFullBatch(100)
	for _, server := range OrderServers([]int{0, 1, 2, 3, 4, 5}, 8) {
		planner.QueueFetch(server, slices.Values([]MissingReplica{dueReplica}), startTime)
	}
	var started []int
	startFetches := func(expected ...int) {
		t.Helper()
		for server, ok := planner.TakeNextFetch(); ok; server, ok = planner.TakeNextFetch() {
			planner.AcquireWindow(batch)
			started = append(started, server)
		}
		if !slices.Equal(started, expected) {
			t.Fatalf("the fetches from %v have started, expected %v", started, expected)
		}
	}
	startFetches(2, 3, 4, 5)
	for range started {
		planner.ReleaseWindow(batch)
	}
	if missBatch := planner.ReserveMissFetch(dueReplica); planner.CanFetchUnqueued() || !missBatch.IsEmpty() {
		t.Error("a miss or a server that is not queued may overtake two that are")
	}
	startFetches(2, 3, 4, 5, 0, 1)
	if status := planner.GetStatus(Progress{}); status != (Status{ActiveEntryCount: 2 * batch.getCost()}) || !planner.CanFetchUnqueued() {
		t.Errorf("the status is %+v, expected two active batches and a window that is not full", status)
	}
}

func TestPauseGrowsWithCPUUseAndWithTheEntriesThatABatchDoesNotGain(t *testing.T) {
	const roundTrip, ownedCount = 10 * time.Millisecond, 200 * policy.PartitionWindow
	slowestCycle := 8 * timing.Lead / 200
	for _, test := range []struct {
		missingPercent int
		idleShare      float64
		expected       time.Duration
	}{
		{100, 1, 0}, {50, 1, roundTrip}, {20, 1, 4 * roundTrip},
		{100, policy.UnpacedIdleCPUShare / 2, slowestCycle/2 - roundTrip}, {100, 0, slowestCycle - roundTrip},
		{20, 0, 2*slowestCycle - roundTrip},
	} {
		pause := NewPlanner[int](timing).GetPause(newFullBatch(test.missingPercent), Load{roundTrip, test.idleShare, ownedCount}, startTime)
		if pause != test.expected {
			t.Errorf("with %d%% missing and an idle share of %v, the pause is %v, expected %v", test.missingPercent, test.idleShare, pause, test.expected)
		}
	}
}

func TestOnlyASaturatedOwnerPausesLongerAfterARemoval(t *testing.T) {
	steady, planner, batch := NewPlanner[int](timing), NewPlanner[int](timing), newFullBatch(33)
	planner.HandleTransition(Removal, startTime)
	for _, test := range []struct {
		idleShare      float64
		elapsed        time.Duration
		expectedFactor time.Duration
	}{{0, 0, saturatedPauseFactor}, {saturatedIdleCPUShare, 0, 1}, {0, timing.Staleness, 1}} {
		load, now := Load{0, test.idleShare, 200 * policy.PartitionWindow}, startTime.Add(test.elapsed)
		pause, expected := planner.GetPause(batch, load, now), test.expectedFactor*steady.GetPause(batch, load, now)
		if (pause - expected).Abs() > time.Microsecond {
			t.Errorf("with an idle share of %v, the pause %v after a removal is %v, expected %v", test.idleShare, test.elapsed, pause, expected)
		}
	}
}

func TestListedViewsReopenFirstAndReplicatedOnesBeforeTheyExpire(t *testing.T) {
	planner := NewPlanner[int](timing)
	replicated := OrphanedView{Kind: policy.RangeSyncView, ExpiresAt: startTime.Add(10 * time.Second), HasReplica: true}
	var delays []time.Duration
	for range 20 {
		reopening, _ := planner.PlanReopening(replicated, startTime)
		planner.AddReopening()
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
	planner.AddReopening()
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

func TestSuccessorsIncludeTheOwnersAfterACrashAndAfterTheLossOfAZone(t *testing.T) {
	var members []ring.Member
	for index := range 30 {
		members = append(members, ring.Member{ID: fmt.Sprint(index), Incarnation: ring.Incarnation(index + 1), Zone: fmt.Sprint(index % 3)})
	}
	current := ring.New(ring.Document{Members: members})
	withoutSelf := ring.New(ring.Document{Members: members[1:]})
	withoutZone := ring.New(ring.Document{Members: slices.DeleteFunc(slices.Clone(members), func(m ring.Member) bool { return m.Zone == "0" })})
	for hash := range uint64(100) {
		successors := SelectSuccessors(current, hash, &members[0])
		for _, later := range []*ring.Ring{withoutSelf, withoutZone} {
			if owner := current.FindMemberIndex(later.GetOwner(hash).Incarnation); len(successors) > 3 || !slices.Contains(successors, owner) {
				t.Fatalf("the successors for hash %d are %v, expected at most 3, with %d", hash, successors, owner)
			}
		}
	}
}

func TestSubrangesAreJoinedOnlyWhileManyWait(t *testing.T) {
	planner := NewPlanner[int](timing)
	factors := []int{planner.SelectJoinFactor(10, 0)}
	finish := planner.StartOpening(100 * parallelSubrangeCount)
	factors = append(factors, planner.SelectJoinFactor(2, 1), planner.SelectJoinFactor(10, 1), planner.SelectJoinFactor(2, 0))
	finish()
	factors = append(factors, planner.SelectJoinFactor(10, 0))
	if expected := []int{1, 1, maxJoinFactor, maxJoinFactor, 1}; !slices.Equal(factors, expected) {
		t.Errorf("the factors are %v, expected %v", factors, expected)
	}
}

func TestLongQueueOfSubrangesIsJoinedHalfwayToSaturation(t *testing.T) {
	planner := NewPlanner[int](timing)
	for count := range 2 * maxJoinFactor {
		if factor, expected := planner.SelectJoinFactor(0, 0.3), min(count+1, maxJoinFactor); factor != expected {
			t.Errorf("with %d subranges in progress the factor is %d, expected %d", count*queuedSubrangeCount, factor, expected)
		}
		planner.StartOpening(queuedSubrangeCount)
	}
}

func TestIdleProcessorsWidenTheWindowOfALongPassButNotItsPace(t *testing.T) {
	const longPassCount = 320 * policy.PartitionWindow
	batch := newFullBatch(100)
	for _, test := range []struct {
		load           Load
		expectedFactor int
	}{
		{Load{0, 1, longPassCount}, 20}, {Load{0, policy.UnpacedIdleCPUShare / 2, longPassCount}, 10},
		{Load{0, 0, longPassCount}, 1}, {Load{0, 1, 4 * policy.PartitionWindow}, 1},
	} {
		planner := NewPlanner[int](timing)
		pause := planner.GetPause(batch, test.load, startTime)
		planner.ResizeWindow(test.load)
		for planner.CanFetchUnqueued() {
			planner.AcquireWindow(batch)
		}
		factor, widePause := planner.GetStatus(Progress{}).ActiveEntryCount/policy.PartitionWindow, planner.GetPause(batch, test.load, startTime)
		if factor != test.expectedFactor || (widePause/time.Duration(factor)-pause).Abs() > time.Microsecond {
			t.Errorf("under %+v the window grows %d times and the pause from %v to %v, expected %d times each",
				test.load, factor, pause, widePause, test.expectedFactor)
		}
	}
}
