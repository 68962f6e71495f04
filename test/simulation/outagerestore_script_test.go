package simulation

import (
	"slices"
	"testing"
	"time"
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

// cutOffAll returns once the polls that were in flight have arrived, so that none of them sees a later change of the store.
func (s *script) cutOffAll() []*worker {
	defer s.wait(100 * time.Millisecond)
	return s.cutOff(s.workers...)
}

// expectRestoreWaitsForOutageLease restores backup and starts a new worker, while the ring is cut off.
func (s *script) expectRestoreWaitsForOutageLease(backup *controlPrefix) {
	old := s.cutOffAll()
	s.restoreControlPrefix(backup)
	s.startNewWorker()
	s.wait(45 * time.Second)
	s.expectLeases(true, old...)
	s.expectTakeover(15*time.Second, 35*time.Second, old...)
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
				s.expectRestoreWaitsForOutageLease(s.restartWithOutageLease(stop))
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
	s.expectRestoreWaitsForOutageLease(s.restartWithOutageLease(func(w *worker) { w.process.drain() }))
}

// Only the recorded lease tells the new worker that this is no first start.
func TestScriptShorterLeaseAfterALostDocumentWaitsForTheLongerOne(t *testing.T) {
	for _, shorterLease := range []time.Duration{0, outageLease / 3} {
		s := newOutageScript(t, 2, outageLease)
		s.restartWithOutageLease(func(w *worker) { w.process.drain() })
		old := s.cutOffAll()
		s.deleteDocument()
		s.config.node.Membership.Settings.OutageLease = shorterLease
		s.startNewWorker()
		s.wait(45 * time.Second)
		s.expectLeases(true, old...)
		s.expectTakeover(15*time.Second, 35*time.Second, old...)
	}
}

// The record is lost too, after the new worker has found it.
func TestScriptFirstEpochWithoutARecordWaitsForItsOwnOutageLease(t *testing.T) {
	s := newOutageScript(t, 2, outageLease)
	s.restartWithOutageLease(func(w *worker) { w.process.drain() })
	old := s.cutOffAll()
	s.deleteDocument()
	s.startNewWorker()
	s.store.outageLease = 0
	s.wait(45 * time.Second)
	s.expectLeases(true, old...)
	s.expectTakeover(15*time.Second, 35*time.Second, old...)
}

// The old ring reads its own epoch again before its outage lease ends, so it has no lapse. The new worker misses the restore.
func TestScriptRestoreWithinTheOutageLeaseSettlesNoLaterEpoch(t *testing.T) {
	s := newOutageScript(t, 2, outageLease)
	backup, old := s.copyControlPrefix(), slices.Clone(s.workers)
	repairOldStore := s.applyEffect(effectDrop, matchStore(old...))
	successor := s.addWorker()
	s.applyEffect(effectDrop, matchCut(successor))
	s.startProcess(successor)
	s.wait(outageLease - 5*time.Second)
	s.applyEffect(effectDrop, matchStore(successor))
	s.restoreControlPrefix(backup)
	repairOldStore()
	s.wait(2 * outageLease)
	s.expectLeases(true, old...)
}
