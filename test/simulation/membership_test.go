package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/longtest"
)

// These tests cover what failure detection promises beyond safety. Their limits are in simulated time, so they do not
// depend on the machine.

const seedsPerSize = 12

// runScenario runs scenario on several seeds for each size of ring, and logs the longest of the times that it returns.
func runScenario(t *testing.T, workerCounts []int, scenario func(s *script) time.Duration) {
	t.Helper()
	t.Parallel()
	seedCount := uint64(seedsPerSize)
	if !longtest.IsFullSize() {
		seedCount = 2
	}
	for _, workerCount := range workerCounts {
		t.Run(fmt.Sprintf("%d workers", workerCount), func(t *testing.T) {
			var times []time.Duration
			for seed := range seedCount {
				times = append(times, scenario(startScript(t, seed, newProductionConfig(workerCount))))
			}
			t.Logf("from %v to %v", slices.Min(times), slices.Max(times))
		})
	}
}

// drawFaultTarget returns the usual coordinator half of the time, since its failure is the slowest to handle.
func (s *script) drawFaultTarget() *worker {
	faultTarget := pick(s.random, s.workers...)
	if s.drawChance(0.5) {
		for _, w := range s.workers {
			if w.process.node.Network.Self.Incarnation < faultTarget.process.node.Network.Self.Incarnation {
				faultTarget = w
			}
		}
	}
	return faultTarget
}

// expectEpochCount runs action, and fails the test unless that takes exactly expected epochs.
func (s *script) expectEpochCount(expected uint64, action func() time.Duration) time.Duration {
	s.t.Helper()
	before := s.getEpoch()
	elapsed := action()
	if actual := s.getEpoch() - before; actual != expected {
		s.t.Fatalf("%d epochs were written, expected %d; the ring is %s", actual, expected, describeDocument(s.store.document))
	}
	return elapsed
}

// keepLeases makes the run fail if the lease of any of workers lapses from now on.
func (s *script) keepLeases(workers ...*worker) {
	for _, w := range workers {
		if w.process != nil && !w.process.holdsLeases() {
			s.failf("the leases of %s have lapsed", w.id)
		}
	}
	s.schedule(nil, 10*time.Millisecond, func() { s.keepLeases(workers...) })
}

func (s *script) waitWithoutEpoch(duration time.Duration) time.Duration {
	s.t.Helper()
	return s.expectEpochCount(0, func() time.Duration {
		s.wait(duration)
		return 0
	})
}

func TestCrashIsTakenOverInUnderOneSecond(t *testing.T) {
	runScenario(t, []int{2, 3, 5, 20}, func(s *script) time.Duration {
		s.crash(false, s.drawFaultTarget())
		if len(s.workers) > 2 {
			s.keepLeases(s.workers...)
		}
		return s.expectEpochCount(1, func() time.Duration { return s.waitUntil("the others take over", time.Second, s.isConverged) })
	})
}

func TestSilentWorkerIsTakenOver(t *testing.T) {
	runScenario(t, []int{2, 3, 5, 20}, func(s *script) time.Duration {
		faultTarget := s.drawFaultTarget()
		resume := s.pause(faultTarget)
		elapsed := s.waitUntil("the others take over", silenceTakeoverLimit, func() bool { return s.isSettledWithout(faultTarget) })
		s.wait(15 * time.Second)
		resume()
		s.expectEpochCount(1, func() time.Duration { return s.waitUntil("the worker rejoins", time.Second, s.isConverged) })
		return elapsed
	})
}

func TestDrainSettlesEarly(t *testing.T) {
	runScenario(t, []int{2, 3, 20}, func(s *script) time.Duration {
		faultTarget := s.drawFaultTarget()
		faultTarget.process.drain()
		return s.expectEpochCount(1, func() time.Duration {
			return s.waitUntil("the worker exits", 400*time.Millisecond, func() bool { return faultTarget.process == nil && s.isConverged() })
		})
	})
}

func TestRestartReplacesIncarnationInOneEpoch(t *testing.T) {
	runScenario(t, []int{2, 3, 20}, func(s *script) time.Duration {
		faultTarget := s.drawFaultTarget()
		s.crash(false, faultTarget)
		s.startProcess(faultTarget)
		return s.expectEpochCount(1, func() time.Duration { return s.waitUntil("the worker serves", 1300*time.Millisecond, s.isConverged) })
	})
}

func TestShortStoreOutageLapsesNoLease(t *testing.T) {
	runScenario(t, []int{1, 2, 8}, func(s *script) time.Duration {
		s.keepLeases(s.workers...)
		repair := s.applyEffect(pick(s.random, effectDrop, effectHold, effectRefuse), matchStore())
		s.waitWithoutEpoch(5 * time.Second)
		repair()
		return s.waitWithoutEpoch(15 * time.Second)
	})
}

func TestLongStoreOutageRemovesNobody(t *testing.T) {
	runScenario(t, []int{2, 8}, func(s *script) time.Duration {
		repair := s.applyEffect(pick(s.random, effectDrop, effectHold, effectRefuse), matchStore())
		s.waitWithoutEpoch(25 * time.Second)
		repair()
		elapsed := s.waitUntil("the leases return", 1500*time.Millisecond, s.isConverged)
		s.waitWithoutEpoch(10 * time.Second)
		return elapsed
	})
}

// Under full CPU load, each worker stalls again and again for up to 800 ms.
func TestStallsRemoveNobody(t *testing.T) {
	runScenario(t, []int{2, 3, 8}, func(s *script) time.Duration {
		var stall func(w *worker)
		stall = func(w *worker) {
			duration := s.drawDuration(0, 800*time.Millisecond)
			s.pauseWorker(w, duration)
			s.schedule(nil, duration+s.drawDuration(5*time.Millisecond, 300*time.Millisecond), func() { stall(w) })
		}
		for _, w := range s.workers {
			stall(w)
		}
		return s.waitWithoutEpoch(2 * time.Minute)
	})
}

func TestPauseOfAllWorkersRemovesNobody(t *testing.T) {
	runScenario(t, []int{2, 8}, func(s *script) time.Duration {
		for _, w := range s.workers {
			s.pauseWorker(w, 20*time.Second)
		}
		return s.waitWithoutEpoch(30 * time.Second)
	})
}

func TestWorkerThatReachesOnePeerRemovesNobody(t *testing.T) {
	runScenario(t, []int{3, 5, 12}, func(s *script) time.Duration {
		faultTarget := s.drawFaultTarget()
		relay := s.workers[(faultTarget.index+1)%len(s.workers)]
		s.applyEffect(pick(s.random, effectDrop, effectRefuse), func(t *transit) bool { return matchCut(faultTarget)(t) && t.from != relay && t.to != relay })
		return s.waitWithoutEpoch(time.Minute)
	})
}

func TestMinorityIsRemovedAndStaysOut(t *testing.T) {
	runScenario(t, []int{3, 5, 12}, func(s *script) time.Duration {
		minority := s.workers[:1+s.random.IntN((len(s.workers)-1)/2)]
		isOneWay := s.drawChance(0.3)
		repair := s.applyEffect(pick(s.random, effectDrop, effectRefuse), func(t *transit) bool {
			return matchCut(minority...)(t) && (!isOneWay || slices.Contains(minority, t.to))
		})
		elapsed := s.waitUntil("the majority takes over", 15*time.Second, func() bool { return s.isSettledWithout(minority...) })
		s.waitWithoutEpoch(time.Minute)
		repair()
		s.waitUntil("the minority rejoins", 2*time.Second, s.isConverged)
		return elapsed
	})
}

func TestPartitionedPairDoesNotFlap(t *testing.T) {
	runScenario(t, []int{2}, func(s *script) time.Duration {
		s.applyEffect(pick(s.random, effectDrop, effectRefuse), matchCut(s.workers[0]))
		elapsed := s.waitUntil("one worker serves alone", 2500*time.Millisecond, func() bool {
			return s.isSettledWithout(s.workers[0]) || s.isSettledWithout(s.workers[1])
		})
		s.waitWithoutEpoch(time.Minute)
		return elapsed
	})
}

func TestSurvivorsOfMassFailureRecover(t *testing.T) {
	runScenario(t, []int{3, 20}, func(s *script) time.Duration {
		s.crash(s.drawChance(0.5), s.workers[1+len(s.workers)/10:]...)
		return s.waitUntil("the survivors take over", 25*time.Second, s.isConverged)
	})
}

func TestWholeClusterRestarts(t *testing.T) {
	runScenario(t, []int{1, 2, 20}, func(s *script) time.Duration {
		s.crash(s.drawChance(0.5), s.workers...)
		if s.drawChance(0.5) {
			for _, w := range s.workers {
				s.assignAddress(w)
			}
		}
		s.startWorkers(s.workers)
		return s.waitUntil("the workers serve", 13*time.Second, s.isConverged)
	})
}

func TestNewWorkersReplaceDeadRing(t *testing.T) {
	runScenario(t, []int{1, 20}, func(s *script) time.Duration {
		s.crash(true, s.workers...)
		for range s.config.workerCount {
			s.startProcess(s.addWorker())
		}
		return s.waitUntil("the new workers serve", 18*time.Second, s.isConverged)
	})
}

func TestDeletedDocumentIsRecreated(t *testing.T) {
	runScenario(t, []int{1, 2, 20}, func(s *script) time.Duration {
		s.deleteDocument()
		return s.waitUntil("the workers serve", 15*time.Second, s.isConverged)
	})
}

// The paths of every drained worker would be listed again, which adds to the store's overload.
func TestOverloadedStoreRemovesFewWorkers(t *testing.T) {
	t.Parallel()
	s := startScript(t, 1, newProductionConfig(100))
	isPollLost := func(t *transit) bool {
		return t.storeOperation == storeGetDocument && t.from != nil && s.drawChance(0.5)
	}
	s.applyEffect(effectDrop, isPollLost)
	s.wait(30 * time.Second)
	if count := s.branchCounts["ended: the store is unreachable from this worker"]; count > 3 {
		t.Errorf("%d of 100 workers drained themselves while half of all polls were lost, expected at most 3", count)
	}
}

func TestSeveralWorkersWithoutStoreDrainThemselves(t *testing.T) {
	runScenario(t, []int{3, 20}, func(s *script) time.Duration {
		faultTargets := s.workers[:max(len(s.workers)/3, 2)]
		s.applyEffect(pick(s.random, effectDrop, effectHold, effectRefuse), matchStore(faultTargets...))
		return s.waitUntil("the others take over", 15*time.Second, func() bool { return s.isSettledWithout(faultTargets...) })
	})
}

func TestWorkerWithoutStoreDrainsItself(t *testing.T) {
	runScenario(t, []int{2, 3, 20}, func(s *script) time.Duration {
		faultTarget := s.drawFaultTarget()
		repair := s.applyEffect(pick(s.random, effectDrop, effectHold, effectRefuse), matchStore(faultTarget))
		elapsed := s.waitUntil("the others take over", 9*time.Second, func() bool { return s.isSettledWithout(faultTarget) })
		s.waitWithoutEpoch(20 * time.Second)
		s.expectBranch("ended: the store is unreachable from this worker")
		repair()
		s.waitUntil("the worker rejoins", 2*time.Second, s.isConverged)
		return elapsed
	})
}

func TestWholeClusterDrainsAndRestarts(t *testing.T) {
	runScenario(t, []int{1, 2, 20}, func(s *script) time.Duration {
		for _, w := range s.workers {
			w.process.drain()
		}
		elapsed := s.waitUntil("every worker exits", 3*time.Second, func() bool {
			return !slices.ContainsFunc(s.workers, func(w *worker) bool { return w.process != nil })
		})
		s.startWorkers(s.workers)
		s.waitUntil("the workers serve", 12*time.Second, s.isConverged)
		return elapsed
	})
}

func TestWorkerThatKeepsStallingBacksOff(t *testing.T) {
	s := newScript(t, 8)
	stall := func(duration time.Duration) {
		for end := s.now + duration; s.now < end; s.wait(3 * time.Second) {
			resume := s.pause(s.workers[0])
			s.wait(3 * time.Second)
			resume()
		}
	}
	stall(5 * time.Minute)
	epoch := s.getEpoch()
	stall(2 * time.Minute)
	if s.getEpoch() > epoch+4 {
		t.Fatalf("a worker that stalls every 6 s causes %d epochs in 2 minutes, expected at most 4", s.getEpoch()-epoch)
	}
}

func TestWorkerThatCannotReceiveIsTakenOverLikeASilentOne(t *testing.T) {
	runScenario(t, []int{3, 5, 20}, func(s *script) time.Duration {
		faultTarget := s.drawFaultTarget()
		s.hold(func(t *transit) bool { return t.from != nil && t.to == faultTarget })
		return s.waitUntil("the others take over", 2300*time.Millisecond, func() bool { return s.isSettledWithout(faultTarget) })
	})
}

func TestSecondWorkerWithOneIDWaitsForTheFirst(t *testing.T) {
	runScenario(t, []int{1, 2, 5, 20}, func(s *script) time.Duration {
		first, second := s.drawFaultTarget(), s.addWorker()
		second.id = first.id
		if len(s.workers) > 2 && s.drawChance(0.5) {
			s.applyEffect(effectDrop, func(t *transit) bool {
				return (t.from == first && t.to == second) || (t.from == second && t.to == first)
			})
		}
		s.startProcess(second)
		s.waitWithoutEpoch(time.Minute)
		if err := second.process.node.Membership.GetStatus().JoinError; err == nil || !strings.Contains(err.Error(), first.address) {
			s.t.Fatalf("JoinError is %v, expected an error that names %s", err, first.address)
		}
		s.crash(s.drawChance(0.5), first)
		return s.waitUntil("the second worker serves", 15*time.Second, s.isConverged)
	})
}

func TestSecondWorkerWithOneIDWaitsForTheSilenceTimeout(t *testing.T) {
	runScenario(t, []int{2, 5, 20}, func(s *script) time.Duration {
		first, second, epoch := s.drawFaultTarget(), s.addWorker(), s.getEpoch()
		second.id = first.id
		s.pause(first)
		s.startProcess(second)
		elapsed := s.waitUntil("the next epoch", 3*time.Second, func() bool { return s.getEpoch() > epoch })
		if elapsed < time.Second {
			s.t.Fatalf("after %v the ring is %s, expected the first worker to stay for 1s", elapsed, describeDocument(s.store.document))
		}
		return elapsed
	})
}

func TestWorkersThatStartTogetherWithOneIDDoNotFlap(t *testing.T) {
	runScenario(t, []int{1, 5}, func(s *script) time.Duration {
		pair := []*worker{s.addWorker(), s.addWorker()}
		pair[1].id = pair[0].id
		epoch := s.getEpoch()
		s.startWorkers(pair)
		s.wait(15 * time.Second)
		s.waitWithoutEpoch(time.Minute)
		if s.getEpoch() != epoch+1 {
			s.t.Fatalf("the joins took %d epochs, expected 1: one worker has replaced the other", s.getEpoch()-epoch)
		}
		if !s.isSettledWithout(pair[0]) && !s.isSettledWithout(pair[1]) {
			s.t.Fatalf("the ring is %s, expected one of the two workers to serve", describeDocument(s.store.document))
		}
		return 0
	})
}

func TestJoinWaitsAPeerLeaseAfterATakeover(t *testing.T) {
	runScenario(t, []int{3, 5, 20}, func(s *script) time.Duration {
		faultTarget := s.drawFaultTarget()
		s.crash(false, faultTarget)
		s.waitUntil("the worker is removed", time.Second, func() bool { return !s.isMember(faultTarget) })
		s.startProcess(faultTarget)
		s.waitUntil("the others take over", time.Second, func() bool { return s.isSettledWithout(faultTarget) })
		s.waitWithoutEpoch(900 * time.Millisecond)
		return s.waitUntil("the worker serves", 700*time.Millisecond, s.isConverged)
	})
}
