package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/longtest"
)

var failureRingSizes = flag.String("failure-ring-sizes", "3,30,300", "the comma-separated numbers of workers in the failure tests")

const (
	// The limits leave a client at least 0.3 s, within 1.5 s and 2.5 s, to find the new owner.
	crashTakeoverLimit   = time.Second
	silenceTakeoverLimit = 2200 * time.Millisecond
	testZoneCount        = 3
)

// runOnRings runs scenario on a ring of three zones for each size from minWorkerCount on, with fewer seeds for large ones.
func runOnRings(t *testing.T, minWorkerCount int, scenario func(s *script) time.Duration) {
	t.Helper()
	t.Parallel()
	for text := range strings.SplitSeq(*failureRingSizes, ",") {
		workerCount, err := strconv.Atoi(text)
		if err != nil {
			t.Fatalf("-failure-ring-sizes has %q, expected a number", text)
		}
		if workerCount < minWorkerCount || (workerCount > 30 && !longtest.IsFullSize()) {
			continue
		}
		t.Run(text, func(t *testing.T) {
			c := newProductionConfig(workerCount)
			c.zoneCount = testZoneCount
			var times []time.Duration
			for seed := range uint64(max(60/workerCount, 1)) {
				times = append(times, scenario(startScript(t, seed, c)))
			}
			t.Logf("from %v to %v", slices.Min(times), slices.Max(times))
		})
	}
}

func (s *script) drawWorkers(count int) (workers []*worker) {
	for _, index := range s.random.Perm(len(s.workers))[:count] {
		workers = append(workers, s.workers[index])
	}
	return workers
}

// getFirstZone returns the zone that has the coordinator.
func (s *script) getFirstZone() []*worker { return s.getZone(0) }

func (s *script) getZone(zone int) []*worker {
	return slices.DeleteFunc(slices.Clone(s.workers), func(w *worker) bool { return w.index%testZoneCount != zone })
}

func (s *script) getOtherWorkers(excluded ...*worker) []*worker {
	return slices.DeleteFunc(slices.Clone(s.workers), func(w *worker) bool { return slices.Contains(excluded, w) })
}

// failureMode makes faultTargets fail, and returns the repair.
type failureMode struct {
	name   string
	limit  time.Duration
	inject func(s *script, faultTargets []*worker) (repair func())
}

func newCrashMode(name string, limit time.Duration, isPoweredOff bool) failureMode {
	return failureMode{name, limit, func(s *script, faultTargets []*worker) func() {
		s.crash(isPoweredOff, faultTargets...)
		return func() { s.startWorkers(faultTargets) }
	}}
}

func newPartitionMode(name string, isDropped func(t *transit, isFromFaultTarget, isToFaultTarget bool) bool) failureMode {
	return failureMode{name, silenceTakeoverLimit, func(s *script, faultTargets []*worker) func() {
		isFaultTarget := map[*worker]bool{}
		for _, w := range faultTargets {
			isFaultTarget[w] = true
		}
		return s.applyEffect(effectDrop, func(t *transit) bool { return isDropped(t, isFaultTarget[t.from], isFaultTarget[t.to]) })
	}}
}

var failureModes = []failureMode{
	newCrashMode("killed", crashTakeoverLimit, false),
	newCrashMode("silent", silenceTakeoverLimit, true),
	newPartitionMode("isolated", func(_ *transit, isFromFaultTarget, isToFaultTarget bool) bool {
		return isFromFaultTarget != isToFaultTarget
	}),
	newPartitionMode("cut off from peers", func(t *transit, isFromFaultTarget, isToFaultTarget bool) bool {
		return t.storeOperation == storeNone && isFromFaultTarget != isToFaultTarget
	}),
	newPartitionMode("cannot receive", func(t *transit, isFromFaultTarget, isToFaultTarget bool) bool {
		return t.storeOperation == storeNone && !isFromFaultTarget && isToFaultTarget
	}),
}

// waitForTakeover fails the test if that takes longer than limit, or a survivor is removed or without its lease meanwhile.
func (s *script) waitForTakeover(description string, limit time.Duration, faultTargets ...*worker) time.Duration {
	s.t.Helper()
	survivors := s.getOtherWorkers(faultTargets...)
	return s.waitUntil("the others take over from "+description, limit, func() bool {
		for _, w := range survivors {
			if w.process != nil && !w.process.holdsLeases() {
				s.t.Fatalf("%s: %s has no lease: %+v", description, w.id, w.process.node.Membership.GetStatus())
			}
		}
		return !s.isMember(faultTargets[0]) && s.isConvergedAmong(survivors)
	})
}

func TestSimultaneousFailuresAreTakenOver(t *testing.T) {
	t.Parallel()
	for name, drawFaultTargets := range map[string]func(*script) []*worker{
		"two":     func(s *script) []*worker { return s.drawWorkers(min(2, len(s.workers)/2)) },
		"a tenth": func(s *script) []*worker { return s.drawWorkers(max(len(s.workers)/10, 1)) },
		"a zone":  (*script).getFirstZone,
	} {
		t.Run(name, func(t *testing.T) {
			runOnRings(t, 3, func(s *script) (longest time.Duration) {
				var results []string
				for _, mode := range failureModes {
					faultTargets := drawFaultTargets(s)
					repair := mode.inject(s, faultTargets)
					elapsed := s.expectEpochCount(1, func() time.Duration { return s.waitForTakeover(mode.name+" workers", mode.limit, faultTargets...) })
					repair()
					s.waitUntil("the workers rejoin", 20*time.Second, s.isConverged)
					s.wait(time.Second)
					longest, results = max(longest, elapsed), append(results, fmt.Sprintf("%s %v", mode.name, elapsed))
				}
				if len(s.workers) > testZoneCount {
					s.t.Log(strings.Join(results, ", "))
				}
				return longest
			})
		})
	}
}

func TestOneZoneTakesOverFromTwo(t *testing.T) {
	runOnRings(t, 3, func(s *script) time.Duration {
		faultTargets := s.getOtherWorkers(s.getFirstZone()...)
		s.crash(false, faultTargets...)
		elapsed := s.waitForTakeover("two killed zones", 3*time.Second, faultTargets...)
		s.startWorkers(faultTargets)
		s.waitUntil("the workers rejoin", 5*time.Second, s.isConverged)
		s.wait(time.Second)
		s.crash(true, faultTargets...)
		s.waitForTakeover("two silent zones", 7500*time.Millisecond, faultTargets...)
		return elapsed
	})
}

// failInTurn silences faultTargets within 5 s, and returns the longest time for which one stayed in the settled epoch.
func (s *script) failInTurn(faultTargets []*worker, limit time.Duration) (longest time.Duration) {
	failedAt := map[string]time.Duration{}
	for _, w := range faultTargets {
		s.schedule(nil, s.drawDuration(0, 5*time.Second), func() { s.crash(true, w); failedAt[w.id] = s.now })
	}
	members := map[uint64][]string{}
	for end := s.now + 10*time.Second; s.now < end; s.wait(10 * time.Millisecond) {
		if epoch := s.getEpoch(); members[epoch] == nil {
			for _, member := range s.store.document.Members {
				members[epoch] = append(members[epoch], member.ID)
			}
		}
		for _, id := range members[s.settledRank.epoch] {
			longest = max(longest, s.now-cmp.Or(failedAt[id], s.now))
		}
	}
	limit += time.Duration(len(s.workers)) * time.Millisecond // the spacing of epochs
	if longest > limit || !s.isConverged() {
		s.t.Fatalf("a failed worker stayed in the settled epoch for %v, expected at most %v", longest, limit)
	}
	return longest
}

// An epoch also waits for the grants of the workers that fail meanwhile.
func TestFailuresSpreadOverFiveSecondsAreEachTakenOver(t *testing.T) {
	runOnRings(t, 30, func(s *script) time.Duration { return s.failInTurn(s.getZone(1), 2500*time.Millisecond) })
}

// The successor of a coordinator must notice its failure, and repeat its probes.
func TestSpreadFailuresThatIncludeTheCoordinator(t *testing.T) {
	runOnRings(t, 30, func(s *script) time.Duration { return s.failInTurn(s.getFirstZone(), 3500*time.Millisecond) })
}

func TestFailureEveryFourSeconds(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	for _, workerCount := range []int{3, 30} {
		for _, mode := range failureModes[:2] {
			s := newScript(t, workerCount)
			for index := range 30 {
				faultTarget := s.workers[index%workerCount]
				repair := mode.inject(s, []*worker{faultTarget})
				elapsed := s.waitForTakeover("a worker that is "+mode.name, mode.limit, faultTarget)
				repair()
				s.wait(4*time.Second - elapsed)
			}
		}
	}
}

func TestRollingRestartLapsesNoLease(t *testing.T) {
	runOnRings(t, 3, func(s *script) (longest time.Duration) {
		for _, w := range s.workers[:3] {
			w.process.drain()
			longest = max(longest, s.waitForTakeover("a draining worker", 400*time.Millisecond, w))
			s.waitUntil("the worker exits", time.Second, func() bool { return w.process == nil })
			s.startProcess(w)
			s.wait(4 * time.Second)
		}
		return longest
	})
}

func TestOneFailureLapsesNoLeaseWithoutTheStore(t *testing.T) {
	runScenario(t, []int{4, 30}, func(s *script) time.Duration {
		repair := s.applyEffect(pick(s.random, effectDrop, effectHold, effectRefuse), matchStore())
		faultTarget := s.drawFaultTarget()
		s.crash(s.drawChance(0.5), faultTarget)
		s.keepLeases(s.workers...)
		s.wait(5 * time.Second)
		repair()
		return s.waitForTakeover("the failed worker", 4*time.Second, faultTarget)
	})
}

func TestZoneFailureLapsesNoLeaseWithSlowStore(t *testing.T) {
	runOnRings(t, 3, func(s *script) time.Duration {
		s.config.storeLatency = 125 * time.Millisecond // each way
		faultTargets := s.getFirstZone()
		s.crash(true, faultTargets...)
		return s.waitForTakeover("a silent zone", 2500*time.Millisecond, faultTargets...)
	})
}

func TestStoreThatIsSlowForEveryoneRemovesNobody(t *testing.T) {
	runScenario(t, []int{2, 3, 20}, func(s *script) time.Duration {
		for _, latency := range []time.Duration{time.Second / 2, 2 * time.Second, 8 * time.Second} {
			s.config.storeLatency = latency
			s.waitWithoutEpoch(20 * time.Second)
			s.config.storeLatency = 30 * time.Millisecond
			s.waitWithoutEpoch(15 * time.Second)
		}
		return 0
	})
}

func TestWorkerThatAloneLosesTheStoreLeavesQuickly(t *testing.T) {
	runOnRings(t, 3, func(s *script) time.Duration {
		faultTarget := s.drawFaultTarget()
		s.applyEffect(pick(s.random, effectDrop, effectHold, effectRefuse), matchStore(faultTarget))
		return s.waitForTakeover("a worker without the store", 2500*time.Millisecond, faultTarget)
	})
}

func TestJoinersShareEpochsDuringBackoff(t *testing.T) {
	runScenario(t, []int{12}, func(s *script) time.Duration {
		document := *s.store.document
		document.Epoch, document.BackoffSeconds = document.Epoch+1, 240
		s.writeDocument(s.workers[0].process, document, s.store.newETag())
		s.wait(1500 * time.Millisecond)
		// Each of six joiners at first reaches only one member.
		repair := s.applyEffect(effectDrop, func(t *transit) bool {
			return t.message != nil && t.from.index >= 12 && t.to.index != t.from.index-12
		})
		for range 6 {
			s.startProcess(s.addWorker())
		}
		s.wait(4 * time.Second)
		repair()
		return s.waitUntil("the workers join", 15*time.Second, s.isConverged)
	})
}

// A large ring always has a few members that stall, and is not overloaded by their removals.
func TestFewStallsDoNotDelayTheTakeoversOfALargeRing(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	s := newScript(t, 150)
	for _, w := range s.workers[:4] {
		s.pauseWorker(w, 2500*time.Millisecond)
		s.wait(4 * time.Second)
	}
	s.expectBranchCount("ended: removed from the ring by another worker", 4)
	s.waitUntil("the ring converges", time.Minute, s.isConverged)
	s.crash(true, s.workers[0])
	s.waitForTakeover("a silent worker", silenceTakeoverLimit, s.workers[0])
}

// Each removal of a stalled worker would add to the overload that stalls the next.
func TestOverloadedRingBacksOff(t *testing.T) {
	t.Parallel()
	s, end := newScript(t, 30), time.Duration(0)
	var stall func()
	stall = func() {
		s.pauseWorker(pick(s.random, s.workers...), s.drawDuration(time.Second, 4*time.Second))
		if s.now < end {
			s.schedule(nil, time.Second, stall)
		}
	}
	end = s.now + 2*time.Minute
	stall()
	s.wait(2*time.Minute + 5*time.Second)
	if count := s.branchCounts["ended: removed from the ring by another worker"]; count > 12 {
		t.Errorf("120 stalls of 1 to 4 s removed %d workers, expected at most 12", count)
	}
	s.wait(3 * time.Minute)
	s.crash(true, s.workers[0])
	s.waitForTakeover("a silent worker, after the backoff has ended", silenceTakeoverLimit, s.workers[0])
}
