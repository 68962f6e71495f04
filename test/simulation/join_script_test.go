package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// restartMemberOnCopy restarts a member on a copy of the store, and delays its messages. It reports whether the worker
// adopts a ring with a member of the original, to which its router would forward writes.
func restartMemberOnCopy(t *testing.T, storeHash uint64) (routesToOriginal bool) {
	s := newScript(t, 3)
	backup, moved := s.copyControlPrefix(), s.workers[0]
	s.crash(false, moved)
	s.waitUntilSettledWithout(moved)
	moved.storeHash = storeHash
	s.applyEffect(effectHold, matchCut(moved))
	s.startOnCopy(moved, backup)
	s.waitUntil("the worker has a ring of its own", 30*time.Second, func() bool {
		current := moved.process.node.Network.Ring
		routesToOriginal = routesToOriginal || current != nil && len(current.Members) > 1
		return current != nil && len(current.Members) == 1
	})
	return routesToOriginal
}

func TestScriptUnansweredWorkerOnCopyAdoptsNoOriginalMember(t *testing.T) {
	if restartMemberOnCopy(t, 1) {
		t.Fatal("the worker on the copy adopted a ring with members of the original")
	}
}

func TestKnownIssueUnansweredWorkerOnCopyAtOriginalStoreURL(t *testing.T) {
	knownissue.Check(t, !restartMemberOnCopy(t, 0), "a worker on a copy with the original's URL forwards nothing to the original's members")
}

func TestScriptWorkersWithDistinctStoreEndpointsRecoverFromCrash(t *testing.T) {
	s := newScript(t, 3)
	s.crash(false, s.workers...)
	for index, w := range s.workers {
		w.storeHash = uint64(index + 1)
	}
	s.startWorkers(s.workers)
	t.Log(s.waitUntil("the workers serve", 18*time.Second, s.isConverged))
}

// startRefusedWorker adds a worker with another staleness bound, which its later incarnations need in s.config too.
func (s *script) startRefusedWorker() *worker {
	s.t.Helper()
	refused := s.addWorker()
	s.config.node.StalenessBound = 5 * time.Second
	s.startProcess(refused)
	s.wait(2 * time.Second)
	s.expectJoinError(refused, "--staleness-bound is 5s")
	return refused
}

func TestScriptRefusedWorkerStartsNoRing(t *testing.T) {
	for _, name := range []string{"crash", "drain", "deleted document", "restored document"} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 3)
			members, bound, backup := slices.Clone(s.workers), s.config.node.StalenessBound, s.copyControlPrefix()
			s.restartWorker(members[0])
			refused := s.startRefusedWorker()
			if name == "drain" {
				for _, w := range members {
					w.process.drain()
				}
			} else {
				s.crash(false, members...)
			}
			switch name {
			case "deleted document":
				s.store.document, s.store.documentETag = nil, object.ETag{}
			case "restored document":
				s.store.controlPrefix = *backup
			}
			s.wait(20 * time.Second)
			isRefused := func(member ring.Member) bool { return member.ID == refused.id }
			if document := s.store.document; document != nil && slices.ContainsFunc(document.Members, isRefused) {
				t.Fatalf("the ring is %s, expected one without %s", describeDocument(document), refused.id)
			}
			s.expectJoinError(refused, "--staleness-bound is 5s")
			s.config.node.StalenessBound = bound
			s.startWorkers(members)
			s.waitUntil("the members serve", 15*time.Second, func() bool { return s.isSettledWithout(refused) })
		})
	}
}

func TestScriptRefusedWorkerJoinsRingWithItsSettings(t *testing.T) {
	s := newScript(t, 3)
	members := slices.Clone(s.workers)
	s.startRefusedWorker()
	s.crash(false, members...)
	s.startWorkers(members)
	s.waitUntil("all workers serve", 18*time.Second, s.isConverged)
}

func TestScriptRestoreWithinEpochAllowsNextEpoch(t *testing.T) {
	s := newScript(t, 3)
	backup, probed := s.copyControlPrefix(), *s.store.document
	probed.LivenessProbe++
	s.store.document, s.store.documentETag = &probed, s.store.newETag()
	s.waitUntil("a member answers the probe", 3*time.Second, func() bool { return s.store.document.LivenessProbe > probed.LivenessProbe })
	s.wait(2 * time.Second)
	s.store.controlPrefix = *backup
	s.keepLeases(s.workers[1:]...)
	s.waitWithoutEpoch(2 * time.Second)
	s.crash(false, s.workers[0])
	s.waitUntil("the crashed worker is removed", 3*time.Second, func() bool { return s.isSettledWithout(s.workers[0]) })
}
