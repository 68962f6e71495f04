package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// startStepScript returns a ring in which each increment of stepCount is a step of the wall clock of worker 0.
func startStepScript(t *testing.T, workerCount int) (s *script, stepCount *uint64) {
	t.Helper()
	s, stepCount = newStoppedScript(t, 1, newProductionConfig(workerCount)), new(uint64)
	s.startWorkers(s.workers[1:])
	s.config.node.Membership.GetStepCount = func() uint64 { return *stepCount }
	s.startProcess(s.workers[0])
	s.waitUntilSettledWithout()
	return s, stepCount
}

// pauseWithClock stops w and its clock for a minute, in which k is overwritten.
func (s *script) pauseWithClock(w *worker) (k *keyHistory, resume func()) {
	s.t.Helper()
	k = s.addKeyOwnedBy("", w)
	s.putDirectly(k)
	s.stat(k)
	resume, pausedAt := s.pause(w), w.clock.read(s.now)
	s.wait(15 * time.Second)
	s.putDirectly(k)
	s.wait(45 * time.Second)
	w.clock.initialTime -= clock.Time(w.clock.convert(s.now).Sub(pausedAt))
	return k, resume
}

func (s *script) hasHit(w *worker, k *keyHistory) bool {
	_, _, isHit := w.process.node.Coherence.TryLookup(k.path, w.clock.read(s.now))
	return isHit
}

func TestScriptResumedMachineServesNoOldVersion(t *testing.T) {
	for _, workerCount := range []int{1, 3} {
		s, stepCount := startStepScript(t, workerCount)
		k, resume := s.pauseWithClock(s.workers[0])
		*stepCount++
		if s.hasHit(s.workers[0], k) {
			t.Fatalf("in a ring of %d, the resumed worker answers from before its pause", workerCount)
		}
		resume()
		s.waitUntil("the worker serves", 15*time.Second, s.isConverged)
		s.stat(k)
	}
}

func TestScriptStepOfWallClockCostsOneRestart(t *testing.T) {
	s, stepCount := startStepScript(t, 3)
	s.wait(2 * time.Second)
	s.keepLeases(s.workers[1:]...)
	*stepCount++
	s.expectEpochCount(1, func() time.Duration { return s.waitUntil("the worker serves", 1500*time.Millisecond, s.isConverged) })
}
