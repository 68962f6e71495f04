package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
)

// newHandoverScript gives the owner final attributes of the script's key, and returns its process.
func newHandoverScript(t *testing.T) (s *replicaScript, source *process) {
	t.Helper()
	s = newReplicaScript(t)
	s.requestFinalAttributes()
	return s, s.owner.process
}

func (s *replicaScript) requestFinalAttributes() {
	s.wait(time.Second)
	s.owner.process.keepFinalAttributes(s.key, attributeResponse{s.now, s.owner.clock.read(s.now)})
	s.wait(time.Millisecond)
}

func (s *replicaScript) drainAndSettle(w *worker) {
	s.t.Helper()
	w.process.drain()
	s.waitUntilSettledWithout(w)
}

func (s *replicaScript) syncKey() { s.finish(s.start(s.newSync(s.key, true))) }
func (s *replicaScript) syncDirectory() {
	s.finish(s.startAt(s.viewServer, s.newPrefixSync(s.directory)))
}

// canTakeAttributes reports whether recipient serves the attributes that it pulls from source.
func (s *replicaScript) canTakeAttributes(recipient *worker, source *process) bool {
	s.wait(time.Millisecond)
	return recipient.process.pullFinalAttributes(s.key, source) && s.hasFinalAttributes(recipient)
}

func (s *replicaScript) hasFinalAttributes(w *worker) bool {
	response, ok := s.key.finalResponses[w.process]
	return ok && s.canServeFinalAttributes(w, s.key, response.clockTime)
}

func TestScriptFinalAttributesMoveUnlessASyncCanBeMissed(t *testing.T) {
	for name, test := range map[string]struct {
		// change returns the new owner.
		change  func(*replicaScript) *worker
		canMove bool
	}{
		"a join":  {func(s *replicaScript) *worker { s.startVisitor(); return s.visitor }, true},
		"a drain": {func(s *replicaScript) *worker { s.drainAndSettle(s.owner); return s.successor }, true},
		"a drain after syncs that precede the attributes": {func(s *replicaScript) *worker {
			s.syncDirectory()
			s.requestFinalAttributes()
			s.drainAndSettle(s.owner)
			return s.successor
		}, true},
		"a prefix sync and a join":  {func(s *replicaScript) *worker { s.syncDirectory(); s.startVisitor(); return s.visitor }, false},
		"a join and a path sync":    {func(s *replicaScript) *worker { s.startVisitor(); s.syncKey(); return s.visitor }, false},
		"a drain and a path sync":   {func(s *replicaScript) *worker { s.drainAndSettle(s.owner); s.syncKey(); return s.successor }, false},
		"a drain and a prefix sync": {func(s *replicaScript) *worker { s.drainAndSettle(s.owner); s.syncDirectory(); return s.successor }, false},
		"a drain and a later join":  {func(s *replicaScript) *worker { s.drainAndSettle(s.owner); s.startVisitor(); return s.visitor }, false},
		"a drain and a change of the rules": {func(s *replicaScript) *worker {
			s.drainAndSettle(s.owner)
			s.finish(s.startRuleChange(s.successor, freshness.Rule{Prefix: object.NewPath(bucket, "other/"), IsImmutable: true}))
			return s.successor
		}, false},
		"a sync at a third owner, a drain and its departure": {func(s *replicaScript) *worker {
			s.startVisitor()
			s.syncKey()
			s.drainAndSettle(s.owner)
			s.crash(false, s.visitor)
			s.waitUntilSettledWithout(s.owner, s.visitor)
			return s.successor
		}, false},
		"a drain and a write at a visitor": {func(s *replicaScript) *worker {
			s.drainAndSettle(s.owner)
			s.visit(s.visitor, s.key)
			s.waitUntilSettledWithout(s.owner, s.visitor)
			return s.successor
		}, false},
		"a drain and a write at a visitor in skipped epochs": {func(s *replicaScript) *worker {
			s.key = s.addKeyOwnedBy(s.directory+"skipped", s.visitor, s.owner, s.viewServer)
			s.requestFinalAttributes()
			s.drainAndSettle(s.owner)
			release := s.holdPolls(s.viewServer)
			s.visit(s.visitor, s.key)
			release()
			s.waitUntilSettledWithout(s.owner, s.visitor)
			s.expectBranch("epoch_skipped")
			return s.viewServer
		}, false},
	} {
		s, source := newHandoverScript(t)
		if canMove := s.canTakeAttributes(test.change(s), source); canMove != test.canMove {
			t.Errorf("after %s, final attributes can move: %t, expected %t", name, canMove, test.canMove)
		}
	}
}

func TestScriptFinalAttributesDoNotMovePastAPresentThirdOwner(t *testing.T) {
	s := newReplicaScript(t)
	s.drainAndSettle(s.owner)
	s.wait(time.Second)
	source := s.successor.process
	source.keepFinalAttributes(s.key, attributeResponse{s.now, s.successor.clock.read(s.now)})
	s.startProcess(s.owner)
	s.waitUntilSettledWithout(s.visitor)
	s.syncKey()
	s.startVisitor()
	if s.canTakeAttributes(s.visitor, source) {
		t.Error("final attributes have moved past the owner that received their sync")
	}
}

func TestScriptPrefixSyncReachesAttributesThatMovedBeforeItsAnnouncement(t *testing.T) {
	s, source := newHandoverScript(t)
	release := s.hold(matchRequest("announce_sync", s.owner))
	sync := s.startAt(s.viewServer, s.newPrefixSync(s.directory))
	s.wait(100 * time.Millisecond)
	s.startVisitor()
	if !s.canTakeAttributes(s.visitor, source) {
		t.Fatal("the attributes have not moved during the sync")
	}
	release()
	s.finish(sync)
	if s.hasFinalAttributes(s.visitor) {
		t.Error("the joiner serves final attributes from before an acknowledged sync")
	}
}

// The removal settles by timeout, so the successor logs the sync before it adopts that.
func TestScriptAnnouncementBeforeItsEpochStopsAHandover(t *testing.T) {
	s := newReplicaScript(t)
	s.key = s.addKeyOwnedBy(s.directory+"early", s.owner, s.successor)
	s.syncDirectory() // so that the next one needs no other home
	s.requestFinalAttributes()
	source := s.owner.process
	release := s.holdPolls(s.successor)
	source.drain()
	s.waitUntil("the owner leaves", time.Second, func() bool { return !s.isMember(s.owner) })
	sync := s.startAt(s.viewServer, s.newPrefixSync(s.directory))
	s.waitUntil("the sync ends", 10*time.Second, func() bool { return sync.isDone })
	if network := s.successor.process.node.Network; sync.err != nil || network.Ring.FindMember(source.incarnation) == nil {
		t.Fatalf("the sync has returned %v in epoch %d of the successor, expected success before the removal", sync.err, network.Ring.Epoch)
	}
	release()
	s.waitUntilSettledWithout(s.owner)
	if s.canTakeAttributes(s.successor, source) {
		t.Error("final attributes from before an acknowledged sync have moved")
	}
}
