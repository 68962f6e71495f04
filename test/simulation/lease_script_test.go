package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/protocol/membership"
)

// Each script forces one interleaving that broke a draft of the lease rules. The lease invariant and the oracle check
// it; the script itself checks that the interleaving took place.

// startReplacement starts a worker with the ID of w on another machine. Its probes of w are lost, so its join removes w.
func (s *script) startReplacement(w *worker) {
	replacement := s.addWorker()
	replacement.id = w.id
	s.applyEffect(effectDrop, func(t *transit) bool {
		return matchKind(membership.KindHeartbeat)(t) && t.from == replacement && t.message.To.Address == w.address
	})
	s.startProcess(replacement)
}

// prepareReplacement is startReplacement for a worker that has finished its probes, and asks to join after release.
func (s *script) prepareReplacement(w *worker) (release func()) {
	release = s.applyEffect(effectDrop, func(t *transit) bool { return t.message != nil && t.message.Joiner != nil })
	s.startReplacement(w)
	s.wait(1500 * time.Millisecond)
	return release
}

func (s *script) waitUntilSettledWithout(excluded ...*worker) time.Duration {
	s.t.Helper()
	return s.waitUntil("the other workers serve", 30*time.Second, func() bool { return s.isSettledWithout(excluded...) })
}

func (s *script) waitForPoll() {
	s.t.Helper()
	before := s.traffic.storeRequests[storeGetDocument]
	s.waitUntil("a worker polls", 3*time.Second, func() bool { return s.traffic.storeRequests[storeGetDocument] > before })
}

func matchKind(kinds ...membership.Kind) func(*transit) bool {
	return func(t *transit) bool { return t.message != nil && slices.Contains(kinds, t.message.Kind) }
}

// newDriftingScript gives worker 0 the slowest clock and all others the fastest.
func newDriftingScript(t *testing.T, workerCount int) *script {
	t.Helper()
	return newSeededDriftingScript(t, 1, workerCount)
}

func newSeededDriftingScript(t *testing.T, seed uint64, workerCount int) *script {
	t.Helper()
	s := newStoppedScript(t, seed, newProductionConfig(workerCount))
	for _, w := range s.workers {
		w.clock.driftPPM = maxDriftPPM
	}
	s.workers[0].clock.driftPPM = -maxDriftPPM
	return s
}

func TestScriptNewDocumentWaitsForSlowClock(t *testing.T) {
	s := newDriftingScript(t, 2)
	old, successor := s.workers[0], s.workers[1]
	s.startProcess(old)
	s.waitUntilSettledWithout()
	s.waitForPoll()
	s.wait(s.config.storeLatency)
	s.applyEffect(effectDrop, matchStore(old))
	s.deleteDocument()
	s.startProcess(successor)
	if elapsed := s.waitUntilSettledWithout(old); elapsed > 10300*time.Millisecond {
		t.Fatalf("the new document took %v, too long to test the margin for drift", elapsed)
	}
}

func TestScriptSoleMemberIsReplacedByTimeout(t *testing.T) {
	s := newScript(t, 1)
	old := s.workers[0]
	s.applyEffect(effectDrop, matchCut(old))
	release := s.hold(func(t *transit) bool { return t.storeOperation == storePutDocument && t.from != nil })
	s.startReplacement(old)
	s.wait(11 * time.Second) // the successor has now seen the epoch settled
	s.applyEffect(effectDrop, matchStore(old))
	release()
	if elapsed := s.waitUntilSettledWithout(old); elapsed < 10*time.Second {
		t.Fatalf("a sole member was replaced in %v, expected a store lease", elapsed)
	}
}

func TestScriptGrantOfDrainedWorkerCounts(t *testing.T) {
	s := newScript(t, 2)
	coordinator, other := s.workers[0], s.workers[1]
	if coordinator.process.node.Network.Self.Incarnation > other.process.node.Network.Self.Incarnation {
		coordinator, other = other, coordinator
	}
	release := s.prepareReplacement(other)
	// While puts fail, the drain and the join pile up, and then share one epoch.
	repair := s.applyEffect(effectRefuse, func(t *transit) bool { return t.storeOperation == storePutDocument })
	release()
	coordinator.process.drain()
	s.wait(500 * time.Millisecond)
	s.applyEffect(effectDrop, func(t *transit) bool {
		return matchStore(other)(t) || (matchKind(membership.KindAnnouncement)(t) && t.to == other)
	})
	repair()
	s.expectEpochCount(1, func() time.Duration { return s.waitUntilSettledWithout(coordinator, other) })
}

func TestScriptDelayedJoinDoesNotRestoreRemovedWorker(t *testing.T) {
	s := newScript(t, 3)
	release := s.holdFirst(func(t *transit) bool { return t.message != nil && t.message.Joiner != nil })
	joiner := s.addWorker()
	s.startProcess(joiner)
	s.waitUntilSettledWithout()
	repair := s.isolate(joiner)
	s.waitUntilSettledWithout(joiner)
	release()
	s.wait(200 * time.Millisecond)
	s.applyEffect(effectDrop, matchStore(joiner))
	repair()
	s.waitWithoutEpoch(2 * time.Second)
	if s.isMember(joiner) {
		t.Fatal("a delayed request added a removed incarnation")
	}
}

// startScriptWithVisitor returns a ring of 3 with a short store lease, and a fourth worker that has not started.
func startScriptWithVisitor(t *testing.T) (s *script, visitor *worker) {
	t.Helper()
	c := newProductionConfig(3)
	c.node.Membership.StoreLease = 2 * time.Second
	s = startScript(t, 1, c)
	return s, s.addWorker()
}

// holdPolls keeps w from seeing or writing new epochs.
func (s *script) holdPolls(w *worker) (release func()) {
	s.applyEffect(effectDrop, func(t *transit) bool { return t.to == w && matchKind(membership.KindDocuments)(t) })
	return s.hold(func(t *transit) bool {
		return (t.from == w && t.storeOperation == storeGetDocument) || (t.to == w && matchKind(membership.KindJoin)(t)) ||
			(t.from == w && matchKind(membership.KindReport)(t))
	})
}

// visit makes visitor join, write k through, and leave.
func (s *script) visit(visitor *worker, k *keyHistory) {
	s.t.Helper()
	s.startProcess(visitor)
	s.waitUntil("the visitor takes over", 3*time.Second, func() bool { return visitor.process.node.Network.IsSettled() })
	s.putThrough(k)
	visitor.process.drain()
	s.waitUntil("the visitor leaves", time.Second, func() bool { return !s.isMember(visitor) })
}

func TestScriptSkippedEpochDropsEntries(t *testing.T) {
	s, visitor := startScriptWithVisitor(t)
	k := s.addKeyOwnedBy("", visitor, s.workers[0])
	s.putDirectly(k)
	s.stat(k)
	release := s.holdPolls(s.workers[0])
	s.visit(visitor, k)
	release()
	s.stat(k)
	s.expectBranch("epoch_skipped")
}

func TestScriptViewServerThatSkipsEpochKeepsWrite(t *testing.T) {
	s, visitor := startScriptWithVisitor(t)
	directory := s.findDirectoryServedBy(s.workers[0])
	k := s.addKeyOwnedBy(directory, visitor)
	s.list(newQuery(directory, ""))
	release := s.holdPolls(s.workers[0])
	s.visit(visitor, k)
	release()
	s.list(newQuery(directory, ""))
	s.expectBranch("epoch_skipped")
}

func TestScriptRangeThatReturnsIsTakenOverAnew(t *testing.T) {
	s, visitor := startScriptWithVisitor(t)
	cached, inFlight := s.addKeyOwnedBy("a", visitor, s.workers[0]), s.addKeyOwnedBy("b", visitor, s.workers[0])
	s.stat(cached)
	release := s.holdFirst(matchResponse(storeHead))
	early := s.start(s.newStat(inFlight, false))
	s.wait(100 * time.Millisecond)
	s.startProcess(visitor)
	s.waitUntilSettledWithout()
	s.putThrough(inFlight)
	s.visit(visitor, cached)
	s.waitUntilSettledWithout(visitor)
	release()
	s.finish(early)
	s.stat(cached, inFlight)
}

func TestScriptViewServerAcceptsRevocationFromLaterEpoch(t *testing.T) {
	s, visitor := startScriptWithVisitor(t)
	directory := s.findDirectoryServedBy(s.workers[0])
	k := s.addKeyOwnedBy(directory, visitor)
	s.list(newQuery(directory, ""))
	release := s.holdPolls(s.workers[0])
	s.startProcess(visitor)
	s.waitUntil("the visitor takes over", 3*time.Second, func() bool { return visitor.process.node.Network.IsSettled() })
	s.putThrough(k)
	release()
	s.wait(200 * time.Millisecond)
	s.list(newQuery(directory, ""))
}

func TestScriptJoinerRevokesExistingView(t *testing.T) {
	s, joiner := startScriptWithVisitor(t)
	directory := s.findDirectoryServedBy(s.workers[0])
	k := s.addKeyOwnedBy(directory, joiner)
	s.putDirectly(k)
	s.list(newQuery(directory, ""))
	s.startProcess(joiner)
	s.waitUntilSettledWithout()
	s.stat(k)
	s.putThrough(k)
	s.list(newQuery(directory, ""))
	if s.traffic.storeRequests[storeList] != 1 {
		t.Fatalf("the join cost %d LISTs, expected none", s.traffic.storeRequests[storeList]-1)
	}
}

func TestScriptOlderDocumentRenewsNothing(t *testing.T) {
	s := newScript(t, 3)
	old, etag := s.store.document, s.store.documentETag
	s.workers[0].process.drain()
	s.waitUntilSettledWithout(s.workers[0])
	s.wait(time.Second)
	s.store.document, s.store.documentETag = old, etag
	previous := s.workers[1].process.node
	s.wait(2 * time.Second)
	if previous.Membership.LeaseExpiry() != 0 || s.store.document.ClusterID == old.ClusterID {
		t.Fatalf("expected ended leases and a new cluster ID%s", s.describeWorkers())
	}
	s.waitUntilSettledWithout()
}

func TestScriptIncarnationBelongsToOneCluster(t *testing.T) {
	s := newScript(t, 2)
	joiner := s.addWorker()
	s.startProcess(joiner)
	first := joiner.process.node
	s.waitUntil("the joiner reads the ring", time.Second, func() bool { return first.Membership.GetStatus().Epoch != 0 })
	release := s.hold(matchStore(joiner))
	s.waitUntil("the joiner is added", time.Second, func() bool { return s.isMember(joiner) })
	s.wait(100 * time.Millisecond)
	s.deleteDocument()
	release()
	s.waitUntilSettledWithout()
	if joiner.process.node == first {
		t.Fatal("one incarnation was a member of two clusters")
	}
}

func TestScriptRingPutWithUnknownOutcomeIsReadBack(t *testing.T) {
	s := newScript(t, 3)
	s.applyEffect(effectDrop, matchResponse(storePutDocument))
	s.startProcess(s.addWorker())
	s.expectEpochCount(1, func() time.Duration { return s.waitUntil("the epoch settles early", 4*time.Second, s.isConverged) })
}

func TestScriptPrefixSyncOfEarlierEpochReachesJoiner(t *testing.T) {
	s, joiner := startScriptWithVisitor(t)
	prefix := "d"
	for findOwner(s.newPrefixSync(prefix).hash, s.workers...) != s.workers[0] {
		prefix += "d"
	}
	k := s.addKeyOwnedBy(prefix, joiner, s.workers[1])
	// The sync starts on a worker that has not adopted the joiner's epoch.
	releasePolls := s.holdPolls(s.workers[0])
	s.startProcess(joiner)
	s.waitUntil("the joiner takes over", 3*time.Second, func() bool { return joiner.process.node.Network.IsSettled() })
	s.stat(k)
	s.putDirectly(k)
	sync := s.startAt(s.workers[0], s.newPrefixSync(prefix))
	s.expectWaiting(sync, 100*time.Millisecond)
	releasePolls()
	s.finish(sync)
	s.stat(k)
}
