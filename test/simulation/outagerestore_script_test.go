package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// restartWithOutageLease stops every worker by stop, takes a backup of the control prefix, and starts them with outageLease.
func (s *script) restartWithOutageLease(stop func(*worker)) (backup *controlPrefix) {
	for _, w := range s.workers {
		stop(w)
	}
	s.wait(6 * time.Second)
	backup = s.copyControlPrefix()
	s.config.node.Membership.Settings.OutageLease = outageLease
	s.startWorkers(s.workers)
	s.expectTakeover(0, 2*outageLease)
	s.wait(2 * outageLease)
	return backup
}

// The restored document does not show the outage lease of the ring that it has undone.
func TestScriptRestoreFromBeforeTheOutageLeaseWaitsForIt(t *testing.T) {
	for _, earlierLease := range []time.Duration{0, outageLease / 3} {
		for name, stop := range map[string]func(*worker){
			"crashed": func(w *worker) { w.process.exit() },
			"drained": func(w *worker) { w.process.drain() },
		} {
			t.Run(name+" with "+earlierLease.String(), func(t *testing.T) {
				s := newOutageScript(t, 2, earlierLease)
				backup := s.restartWithOutageLease(stop)
				old := s.cutOff(s.workers...)
				s.restoreControlPrefix(backup)
				s.startNewWorker()
				s.wait(45 * time.Second)
				s.expectLeases(true, old...)
				s.expectTakeover(15*time.Second, 35*time.Second, old...)
			})
		}
	}
}

// The ring still has dead members when the first worker accepts the confirmation, so its next epochs can settle only by timeout.
func TestScriptConfirmationCoversTheLaterEpochs(t *testing.T) {
	for _, restartedCount := range []int{1, 3, 5} {
		s := newOutageScript(t, 5, outageLease)
		s.crash(false, s.workers...)
		s.startProcess(s.workers[0])
		s.waitUntil("the worker is a member", 10*time.Second, s.workers[0].process.node.Membership.ConfirmStopped)
		s.startWorkers(s.workers[1:restartedCount])
		s.expectTakeover(10*time.Second, 16*time.Second)
	}
}

// The store shows the new worker what it would show after an orderly stop.
func TestScriptRestoreOfDrainedRingWaitsForTheOutageLease(t *testing.T) {
	s := newOutageScript(t, 2, outageLease)
	backup := s.restartWithOutageLease(func(w *worker) { w.process.drain() })
	old := s.cutOff(s.workers...)
	s.restoreControlPrefix(backup)
	s.startNewWorker()
	s.wait(45 * time.Second)
	s.expectLeases(true, old...)
	s.expectTakeover(15*time.Second, 35*time.Second, old...)
}

// The store shows the new worker what it would show at a first start with the shorter lease.
func TestKnownIssueLostDocumentHidesTheOutageLease(t *testing.T) {
	s := newOutageScript(t, 2, outageLease)
	s.restartWithOutageLease(func(w *worker) { w.process.drain() })
	s.cutOff(s.workers...)
	s.deleteDocument()
	s.config.node.Membership.Settings.OutageLease = 0
	s.startNewWorker()
	s.runUntil(s.now+outageLease, nil)
	t.Log(s.failure)
	knownissue.Check(t, s.failure == nil, "no worker holds a lease under an epoch before a settled one")
}
