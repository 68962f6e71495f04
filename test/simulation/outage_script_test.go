package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/freshness"
)

// These scripts are for S15. The lease invariant checks each of them.

const outageLease = time.Minute

func newOutageScript(t *testing.T, workerCount int, lease time.Duration) *script {
	c := newProductionConfig(workerCount)
	c.node.Membership.Settings.OutageLease, c.hasNewStore = lease, true
	return startScript(t, 1, c)
}

func (s *script) expectLeases(expected bool, workers ...*worker) {
	s.t.Helper()
	for _, w := range workers {
		if w.process.holdsLeases() != expected {
			s.t.Fatalf("at %v, %s holds its leases: %t, expected %t", s.now, w.id, !expected, expected)
		}
	}
}

// cutOff separates workers from the store and from all others, but not from each other.
func (s *script) cutOff(workers ...*worker) []*worker {
	workers = slices.Clone(workers)
	s.isolate(workers...)
	return workers
}

func (s *script) startNewWorker() *worker {
	w := s.addWorker()
	s.startProcess(w)
	return w
}

func (s *script) expectTakeover(minDuration, maxDuration time.Duration, excluded ...*worker) {
	s.t.Helper()
	if elapsed := s.waitUntil("the other workers serve", maxDuration, func() bool { return s.isSettledWithout(excluded...) }); elapsed < minDuration {
		s.t.Fatalf("the takeover took %v, expected at least %v", elapsed, minDuration)
	}
}

// A ring of 14 has members that are not witnesses of each other.
func TestScriptCachedFilesOutlastAStoreOutage(t *testing.T) {
	for _, workerCount := range []int{1, 3, 14} {
		const outage = 10 * time.Minute
		s := newOutageScript(t, workerCount, outage+time.Minute)
		s.setRules(freshness.Rule{Prefix: bucket + "/", IsImmutable: true})
		keys := []*keyHistory{s.addKey("d/a"), s.addKey("d/b"), s.addKey("e/c")}
		s.putDirectly(keys...)
		s.stat(keys...)
		epoch, repair := s.getEpoch(), s.applyEffect(effectDrop, matchStore(s.workers...))
		s.statFor(outage/2, keys...)
		resume := s.pause(s.workers[0])
		s.wait(3 * time.Second)
		resume()
		s.statFor(outage/2, keys...)
		repair()
		s.statFor(time.Minute, keys...)
		if workerCount > 1 && s.getEpoch() != epoch {
			t.Errorf("a ring of %d has the epoch %d after the outage, expected %d", workerCount, s.getEpoch(), epoch)
		}
	}
}

func TestScriptOutageLeaseNeedsEveryMember(t *testing.T) {
	s := newOutageScript(t, 16, outageLease)
	s.applyEffect(effectDrop, matchStore(s.workers...))
	s.wait(20 * time.Second)
	s.expectLeases(true, s.workers...)
	s.crash(true, s.workers[0])
	s.wait(10100 * time.Millisecond)
	s.expectLeases(false, s.workers[1:]...)
}

func TestScriptNewRingWaitsForTheOutageLease(t *testing.T) {
	for name, prepare := range map[string]func(*script){
		"same settings":    func(*script) {},
		"no outage lease":  func(s *script) { s.config.node.Membership.Settings.OutageLease = 0 },
		"deleted document": func(s *script) { s.deleteDocument() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newOutageScript(t, 2, outageLease)
			old := s.cutOff(s.workers...)
			prepare(s)
			s.startNewWorker()
			s.wait(15 * time.Second)
			s.startNewWorker() // Its epoch is written by a member, but of no settled epoch.
			s.wait(30 * time.Second)
			s.expectLeases(true, old...)
			s.expectTakeover(15*time.Second, 35*time.Second, old...)
		})
	}
}

func TestScriptSurvivorEndsTheOutageLease(t *testing.T) {
	s := newOutageScript(t, 5, outageLease)
	s.expectTakeover(10*time.Second, 20*time.Second, s.cutOff(s.workers[1:]...)...)
}

func TestScriptOperatorEndsTheWaitForStoppedWorkers(t *testing.T) {
	s := newOutageScript(t, 2, outageLease)
	s.crash(true, s.workers...)
	w := s.startNewWorker()
	s.waitUntil("the worker is a member", 10*time.Second, w.process.node.Membership.ConfirmStopped)
	s.expectTakeover(10*time.Second, 11*time.Second)
}

func TestScriptConfirmedDrainedRingRestartsWithoutTheOutageLease(t *testing.T) {
	s := newOutageScript(t, 3, outageLease)
	for _, w := range s.workers {
		w.process.drain()
	}
	s.wait(6 * time.Second)
	s.startWorkers(s.workers)
	elapsed := s.waitUntil("every worker is a member", 5*time.Second, func() bool {
		return !slices.ContainsFunc(s.workers, func(w *worker) bool { return !w.process.node.Membership.ConfirmStopped() })
	})
	s.expectTakeover(0, 15*time.Second-elapsed)
}

// The writer never learns that its put has been applied, and a joiner adopts that epoch and waits only a store lease.
func TestScriptProposerEndsTheOutageLease(t *testing.T) {
	for _, workerCount := range []int{1, 2} {
		s := newOutageScript(t, workerCount, outageLease)
		old, epoch := slices.Clone(s.workers), s.getEpoch()
		s.applyEffect(effectDrop, func(t *transit) bool { return t.storeOperation != storeNone && slices.Contains(old, t.to) })
		s.startRuleChange(old[0], newRule("d/", time.Hour))
		s.waitUntil("the store has the epoch", time.Second, func() bool { return s.getEpoch() > epoch })
		s.wait(10100 * time.Millisecond)
		s.expectLeases(false, old...)
	}
}

// The members that lack the store learn of no later epoch, although they hear the member that has one.
func TestScriptLaterEpochEndsTheOutageLease(t *testing.T) {
	s := newOutageScript(t, 16, outageLease)
	writer, others := s.workers[0], s.workers[1:]
	s.applyEffect(effectDrop, matchStore(others...))
	s.applyEffect(effectDrop, func(t *transit) bool { return t.message != nil && t.message.SentAt == 0 })
	s.startRuleChange(writer, newRule("d/", time.Hour))
	s.wait(15 * time.Second)
	s.expectLeases(false, others...)
}

// Until the next epoch, the store could still apply the lost put.
func TestScriptLostPutDoesNotDisableTheOutageLease(t *testing.T) {
	s := newOutageScript(t, 3, outageLease)
	repair := s.applyEffect(effectDrop, func(t *transit) bool { return t.storeOperation == storePutDocument })
	resume := s.pause(s.workers[0])
	s.wait(3 * time.Second)
	resume()
	s.wait(5 * time.Second)
	repair()
	s.wait(10 * time.Second)
	s.applyEffect(effectDrop, matchStore(s.workers...))
	s.wait(30 * time.Second)
	s.expectLeases(true, s.workers...)
}

// A put from before their removal gives the removed workers a new epoch on the restored document. They are enough to fence the
// others in it, whose ring cannot read that document and still holds its leases.
func TestScriptWorkerWithALapseSettlesNothing(t *testing.T) {
	for _, lease := range []time.Duration{0, outageLease} {
		h := newOutageScript(t, 5, lease).prepareLostHistory(2)
		proposer := h.removed[0]
		releasePut := h.hold(func(t *transit) bool { return t.from == proposer && t.storeOperation == storePutDocument })
		h.startRuleChange(proposer, newRule("d/", time.Hour))
		h.wait(100 * time.Millisecond)
		h.pauseRemoved()
		h.overwriteKey()
		h.wait(11*time.Second + lease)
		h.applyEffect(effectDrop, matchStore(h.others...))
		h.store.controlPrefix = *h.backup
		releasePut()
		h.wait(100 * time.Millisecond)
		h.repair()
		h.wait(1500 * time.Millisecond)
		h.applyEffect(effectDrop, matchStore(h.removed...)) // With the store, they would soon give up their epoch.
		h.wait(3 * time.Second)
		h.expectLeases(true, h.others...)
		h.wait(15 * time.Second)
	}
}
