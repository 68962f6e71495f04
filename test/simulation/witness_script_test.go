package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/protocol/membership"
	"github.com/loxbridge/ringcache/internal/ring"
)

// Each script leaves a worker with a lease for as long as the rules allow, while the others settle as early as they
// may. The lease invariant fails if one rule is weakened.

// startReplacementScript returns a ring whose worker 0 has the slowest clock, and is replaced soon after replace is called.
func startReplacementScript(t *testing.T, workerCount int) (s *script, leaseHolder *worker, replace func()) {
	t.Helper()
	return startSeededReplacementScript(t, 1, workerCount)
}

func startSeededReplacementScript(t *testing.T, seed uint64, workerCount int) (s *script, leaseHolder *worker, replace func()) {
	t.Helper()
	s = newSeededDriftingScript(t, seed, workerCount)
	s.config.storeLatency, leaseHolder = time.Millisecond, s.workers[0]
	s.startWorkers(s.workers[1:])
	s.wait(time.Second)
	s.startProcess(leaseHolder) // last, so that no joiner asks it
	s.waitUntilSettledWithout()
	s.wait(2 * time.Second)
	return s, leaseHolder, s.prepareReplacement(leaseHolder)
}

// waitForTransit runs until a matching transit has been sent.
func (s *script) waitForTransit(matches func(*transit) bool) {
	s.t.Helper()
	isSent := false
	defer s.applyEffect(effectDrop, func(t *transit) bool {
		isSent = isSent || matches(t)
		return false
	})()
	s.waitUntil("the message is sent", 5*time.Second, func() bool { return isSent })
}

// waitForGrantRequest runs until w has asked a witness for a short grant, or for a long one if isShort is false.
func (s *script) waitForGrantRequest(w *worker, isShort bool) {
	s.t.Helper()
	s.waitForTransit(func(t *transit) bool {
		return t.from == w && t.message != nil && t.message.RequestedGrant > 0 && t.message.RequestedGrant < time.Second == isShort
	})
}

// hideNewEpochs leaves w its heartbeats and no way to adopt an epoch.
func (s *script) hideNewEpochs(w *worker) {
	s.applyEffect(effectDrop, func(t *transit) bool {
		return matchStore(w)(t) || (t.to == w && matchKind(membership.KindAnnouncement, membership.KindDocuments)(t))
	})
}

func TestScriptFenceWaitsForGrants(t *testing.T) {
	for _, workerCount := range []int{3, 5, 20} {
		for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 50 * time.Millisecond {
			s, leaseHolder, replace := startReplacementScript(t, workerCount)
			release := s.hold(func(t *transit) bool { return t.storeOperation == storePutDocument && t.from != nil })
			replace()
			s.wait(300*time.Millisecond + delay)
			s.isolate(leaseHolder)
			release()
			s.waitUntil("the lease holder is fenced", time.Second, func() bool { return s.isSettledWithout(leaseHolder) })
		}
	}
}

func TestScriptWitnessGrantsNothingToOlderEpoch(t *testing.T) {
	s := newScript(t, 3)
	s.hideNewEpochs(s.workers[0])
	s.applyEffect(effectDrop, func(t *transit) bool { return t.to == s.workers[0] && matchKind(membership.KindJoin)(t) })
	epoch := s.getEpoch()
	s.startProcess(s.addWorker())
	s.waitUntil("the member is fenced", 1500*time.Millisecond, func() bool { return s.settledRank.epoch > epoch })
}

func TestScriptFenceWaitsForArbitrationLease(t *testing.T) {
	s, leaseHolder, _ := startReplacementScript(t, 3)
	s.crash(true, s.workers[3])
	release := s.hold(func(t *transit) bool { return t.storeOperation == storePutDocument && t.from != nil })
	s.applyEffect(effectDrop, matchCut(leaseHolder))
	s.wait(2500 * time.Millisecond)
	s.waitForTransit(func(t *transit) bool { return t.to == leaseHolder && t.storeOperation == storeGetDocument })
	s.applyEffect(effectDrop, matchStore(leaseHolder))
	release()
	s.waitUntil("the lease holder is fenced", time.Second, func() bool { return s.isSettledWithout(leaseHolder) })
}

func TestScriptLateResponsesRenewNothing(t *testing.T) {
	s, leaseHolder, replace := startReplacementScript(t, 3)
	release := s.hold(func(t *transit) bool {
		return t.to == leaseHolder && (t.from == nil || (matchKind(membership.KindHeartbeat)(t) && t.message.Epoch == s.settledRank.epoch))
	})
	s.wait(700 * time.Millisecond)
	s.isolate(leaseHolder)
	replace()
	s.waitUntilSettledWithout(leaseHolder)
	release()
	s.wait(100 * time.Millisecond)
	s.expectNoPeerLease(leaseHolder)
	s.wait(900 * time.Millisecond)
}

// expectNoPeerLease checks S2 by itself. After a lapse, S13 would also keep a wrong renewal from giving w its lease.
func (s *script) expectNoPeerLease(w *worker) {
	s.t.Helper()
	if remaining := w.process.node.Membership.GetStatus().PeerLeaseRemaining; remaining > 0 {
		s.t.Fatalf("the witnesses or the arbitration lease cover %s for %v, expected neither", w.id, remaining)
	}
}

// The lease holder has missed two epochs, and waits for a peer to send it the first.
func TestScriptReadOfLaterEpochRenewsNothing(t *testing.T) {
	s := newScript(t, 5)
	leaseHolder, epoch := s.workers[0], s.getEpoch()
	s.applyEffect(effectDrop, func(t *transit) bool {
		return (t.to == leaseHolder && matchKind(membership.KindAnnouncement, membership.KindDocuments, membership.KindJoin)(t)) ||
			(t.from == leaseHolder && matchKind(membership.KindReport)(t))
	})
	repair := s.applyEffect(effectDrop, matchStore(leaseHolder))
	for _, w := range s.workers[1:3] {
		w.process.drain()
		s.waitUntil("the worker has left", 3*time.Second, func() bool { return !s.isMember(w) })
	}
	s.wait(time.Second)
	repair()
	s.waitForTransit(func(t *transit) bool { return t.to == leaseHolder && t.storeOperation == storeGetDocument })
	s.wait(100 * time.Millisecond)
	if actual := leaseHolder.process.node.Membership.GetStatus().Epoch; actual != epoch {
		t.Fatalf("the lease holder is at epoch %d, expected %d", actual, epoch)
	}
	s.expectNoPeerLease(leaseHolder)
}

func TestScriptOneWitnessDoesNotFenceAMemberThatHasASpare(t *testing.T) {
	s := newScript(t, 4)
	s.isolate(s.workers[1:]...)
	s.waitUntil("the majority is removed", 7*time.Second, func() bool { return len(s.store.document.Members) == 1 })
	s.wait(time.Second)
	if !s.workers[1].process.holdsLeases() {
		t.Fatal("the removed workers must still hold their leases")
	}
	// The next epoch has every acknowledgment of its predecessor, and must wait all the same.
	s.startProcess(s.addWorker())
	s.waitUntilSettledWithout(s.workers[1:4]...)
}

func TestScriptLeaseNeedsAllButOneWitness(t *testing.T) {
	s := newScript(t, 4)
	s.isolate(s.workers[:2]...)
	s.waitForTakeover("half of the ring", silenceTakeoverLimit, s.workers[:2]...)
}

func TestScriptOnlyWitnessesFence(t *testing.T) {
	s := newScript(t, 60)
	// The majority cannot write, and reads the store until shortly before the two workers remove it.
	s.applyEffect(effectDrop, matchCut(s.workers[:2]...))
	s.applyEffect(effectDrop, func(t *transit) bool { return t.storeOperation == storePutDocument && matchStore(s.workers[2:]...)(t) })
	s.wait(4 * time.Second)
	s.applyEffect(effectDrop, matchStore(s.workers[2:]...))
	s.waitUntil("the majority is removed", 6*time.Second, func() bool { return len(s.store.document.Members) == 2 })
	s.waitUntilSettledWithout(s.workers[2:]...)
}

func TestScriptLateDocumentFromPeerRenewsNothing(t *testing.T) {
	s := newScript(t, 3)
	leaseHolder, epoch := s.workers[0], s.getEpoch()
	release := s.holdFirst(func(t *transit) bool { return t.to == leaseHolder && matchKind(membership.KindDocuments)(t) })
	s.hideNewEpochs(leaseHolder)
	s.applyEffect(effectDrop, func(t *transit) bool { return t.to == leaseHolder && matchKind(membership.KindJoin)(t) })
	s.startProcess(s.addWorker())
	s.wait(time.Second)
	s.isolate(leaseHolder)
	s.waitUntilSettledWithout(leaseHolder)
	release()
	s.wait(100 * time.Millisecond)
	if actual := leaseHolder.process.node.Membership.GetStatus().Epoch; actual != epoch+1 {
		t.Fatalf("the lease holder is at epoch %d, expected %d", actual, epoch+1)
	}
	s.expectNoPeerLease(leaseHolder)
}

func TestScriptGrantOfFormerWitnessDoesNotCount(t *testing.T) {
	s := newScript(t, 2)
	leaseHolder, epoch := s.workers[0], s.getEpoch()
	// The lease holder adopts the joiner's epoch from its old witness, and gets neither a grant from the joiner nor a poll.
	joiner := s.addWorker()
	s.applyEffect(effectDrop, func(t *transit) bool {
		return matchStore(leaseHolder)(t) || (t.from == joiner && t.to == leaseHolder) || (t.from == leaseHolder && matchKind(membership.KindReport)(t))
	})
	s.wait(600 * time.Millisecond)
	s.startProcess(joiner)
	s.waitUntil("the lease holder adopts the epoch", 2*time.Second, func() bool { return leaseHolder.process.node.Membership.GetStatus().Epoch > epoch })
	if leaseHolder.process.holdsLeases() {
		t.Fatal("the lease holder has a lease without a grant from its new witness")
	}
	s.expectNoPeerLease(leaseHolder)
}

func TestScriptMissedEpochsAreAdoptedInOrder(t *testing.T) {
	s := newScript(t, 5)
	sleeper := s.workers[0]
	repair := s.applyEffect(effectDrop, func(t *transit) bool {
		return (t.storeOperation == storeGetDocument && t.from == sleeper) || (t.to == sleeper && matchKind(membership.KindDocuments, membership.KindJoin)(t)) ||
			(t.from == sleeper && matchKind(membership.KindReport)(t))
	})
	epoch := s.getEpoch()
	s.startProcess(s.addWorker())
	s.waitUntil("the first worker joins", time.Second, func() bool { return s.getEpoch() == epoch+1 })
	s.startProcess(s.addWorker())
	s.waitUntil("the second worker joins", 3*time.Second, func() bool { return s.getEpoch() == epoch+2 })
	repair()
	s.waitUntil("the worker catches up", 1500*time.Millisecond, func() bool { return sleeper.process.node.Membership.GetStatus().Epoch >= epoch+2 })
	if s.branchCounts["epoch_skipped"] > 0 {
		t.Fatal("the worker skipped an epoch that its peers had")
	}
}

func TestScriptRepeatedStallsLapseOneLease(t *testing.T) {
	s := newScript(t, 3)
	stalling := s.workers[0]
	for index := range 20 {
		resume := s.pause(stalling)
		s.wait(850 * time.Millisecond)
		if stalling.process.holdsLeases() != (index > 0) {
			t.Fatalf("after stall %d, holdsLeases is %v, expected only the first stall to lapse the lease", index, index == 0)
		}
		resume()
		s.wait(4 * time.Second)
	}
}

func TestScriptShortGrantKeepsEarlierLongGrant(t *testing.T) {
	s, leaseHolder, replace := startReplacementScript(t, 3)
	release := s.hold(func(t *transit) bool { return t.storeOperation == storePutDocument && t.from != nil })
	replace()
	s.pauseWorker(leaseHolder, 850*time.Millisecond)
	s.waitForGrantRequest(leaseHolder, false)
	s.wait(time.Second)
	s.waitForGrantRequest(leaseHolder, true)
	s.wait(2 * time.Millisecond)
	s.isolate(leaseHolder)
	release()
	s.waitUntil("the lease holder is fenced", 1400*time.Millisecond, func() bool { return s.isSettledWithout(leaseHolder) })
}

func TestScriptDocumentOfFormatOneIsReplacedAndSettlesByTimeout(t *testing.T) {
	s := newScript(t, 2)
	// The two workers stand for the previous release: they can read no later document, and answer no message.
	previous := *s.store.document
	previous.FormatVersion = 1
	s.store.document = &previous
	s.isolate(s.workers...)
	successors := []*worker{s.addWorker(), s.addWorker()}
	s.startWorkers(successors)
	s.wait(2 * time.Second)
	next := s.store.document
	if next.FormatVersion != ring.FormatVersion || next.ClusterID != previous.ClusterID || next.Epoch <= previous.Epoch || s.isMember(s.workers[0]) {
		t.Fatalf("the ring is %+v, expected a later epoch of the same cluster in the current format, without its former members", next)
	}
	s.waitUntilSettledWithout(s.workers[:2]...)
}

func TestScriptSlowNetworkGetsLongGrants(t *testing.T) {
	s := newScript(t, 3)
	const slowLatency = 350 * time.Millisecond
	s.config.networkLatency = slowLatency
	s.waitForGrantRequest(s.workers[0], false)
	s.config.networkLatency = 500 * time.Microsecond
	s.wait(2 * slowLatency) // A round trip that began on the slow network still renews the period of long grants.
	s.waitForGrantRequest(s.workers[0], true)
}

// The second epoch removes a worker that acknowledges at once, while the first still waits for the grants of the lease holder.
func TestScriptSecondEpochWaitsForFirst(t *testing.T) {
	runSeedsWithPrecondition(t, "the removed worker holds its leases when the next epoch is acknowledged", runSecondEpochRace)
}

func runSecondEpochRace(t *testing.T, seed uint64) (hasPrecondition bool) {
	s, leaseHolder, replace := startSeededReplacementScript(t, seed, 5)
	release := s.hold(func(t *transit) bool { return t.storeOperation == storePutDocument && t.from != nil })
	replace()
	s.wait(300 * time.Millisecond)
	s.isolate(leaseHolder)
	release()
	incarnation, drained := leaseHolder.process.node.Network.Self.Incarnation, s.workers[1]
	s.waitUntil("the lease holder is removed", time.Second, func() bool { return s.getRing().FindMember(incarnation) == nil })
	epoch := s.getEpoch()
	drained.process.drain()
	s.waitUntil("another worker leaves", time.Second, func() bool { return s.getEpoch() > epoch })
	s.wait(50 * time.Millisecond)
	hasPrecondition = leaseHolder.process.holdsLeases()
	s.waitUntilSettledWithout(leaseHolder, drained)
	return hasPrecondition
}
