package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// restartMemberOnCopy restarts a member on a copy of the store, and delays its messages. It calls check with each ring that
// the worker adopts.
func restartMemberOnCopy(t *testing.T, storeName string, check func(s *script, adopted *ring.Ring)) {
	s := newScript(t, 3)
	backup, moved := s.copyControlPrefix(), s.workers[0]
	s.crash(false, moved)
	s.waitUntilSettledWithout(moved)
	moved.location.Store = storeName
	s.applyEffect(effectHold, matchCut(moved))
	s.startOnCopy(moved, backup)
	s.waitUntil("the worker has a ring of its own", 30*time.Second, func() bool {
		current := moved.process.node.Network.Ring
		if current != nil {
			check(s, current)
		}
		return current != nil && len(current.Members) == 1
	})
}

func TestScriptUnansweredWorkerOnCopyAdoptsNoOriginalMember(t *testing.T) {
	restartMemberOnCopy(t, "copy", func(_ *script, adopted *ring.Ring) {
		if len(adopted.Members) > 1 {
			t.Fatal("the worker on the copy adopted a ring with members of the original")
		}
	})
}

func TestScriptUnansweredWorkerOnCopyAtOriginalStoreURLHasItsOwnBranch(t *testing.T) {
	restartMemberOnCopy(t, "", func(s *script, adopted *ring.Ring) {
		for _, original := range s.workers[1:] {
			if original.process.acceptedBranches[adopted.BranchID] {
				t.Fatalf("%s accepts the requests of the worker on the copy", original.id)
			}
		}
		if s.workers[0].process.acceptedBranches[s.store.document.BranchID] {
			t.Fatal("the worker on the copy accepts the requests of the original")
		}
	})
}

func TestScriptRollingRestartKeepsBranch(t *testing.T) {
	s := newScript(t, 3)
	branchID := s.store.document.BranchID
	for _, w := range s.workers {
		s.crash(false, w)
		s.waitUntilSettledWithout(w)
		s.startProcess(w)
		s.waitUntil("the worker is added", 3*time.Second, func() bool { return len(s.store.document.Members) == len(s.workers) })
		if s.store.document.BranchID != branchID || !w.process.acceptedBranches[branchID] {
			t.Fatalf("BranchID is %d and %s accepts %v, expected %d", s.store.document.BranchID, w.id, w.process.acceptedBranches, branchID)
		}
		s.waitUntilSettledWithout()
	}
}

// Each store returns every put under the other's control prefix, so the worker gets the answers of a single store.
func TestScriptReplicatedControlPrefixJoinsNoTwoStores(t *testing.T) {
	for flag, location := range map[string]ring.Location{"--store-endpoint": {Store: "replica"}, "--control": {Control: "replica/"}} {
		s := newScript(t, 3)
		backup, visitor := s.copyControlPrefix(), s.addWorker()
		backup.joinTokens, visitor.location = s.store.joinTokens, location
		s.startOnCopy(visitor, backup)
		for range 600 {
			s.waitWithoutEpoch(50 * time.Millisecond)
			backup.document, backup.documentETag = s.store.document, s.store.documentETag
			if visitor.process.holdsLeases() || len(visitor.process.acceptedBranches) > 0 {
				t.Fatalf("the worker with another %s holds a lease or accepts a branch", flag)
			}
		}
		s.expectJoinError(visitor, flag)
	}
}

func TestScriptStoreEndpointChangesWithAllMembers(t *testing.T) {
	s := newScript(t, 3)
	s.crash(false, s.workers...)
	for _, w := range s.workers {
		w.location.Store = "renamed"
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

// Nothing reaches the address of one worker, as with a wrong --advertise-host. It takes the ring while the others are down.
func TestScriptUnreachableWorkerYieldsTheRing(t *testing.T) {
	for _, name := range []string{"crash", "drain", "deleted document"} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 3)
			members, unreachable := slices.Clone(s.workers), s.addWorker()
			s.applyEffect(effectDrop, func(t *transit) bool { return t.to == unreachable && t.storeOperation == storeNone })
			s.startProcess(unreachable)
			s.waitWithoutEpoch(5 * time.Second)
			joinError := unreachable.process.node.Membership.GetStatus().JoinError
			if name == "drain" {
				for _, w := range members {
					w.process.drain()
				}
			} else {
				s.crash(false, members...)
			}
			if name == "deleted document" {
				s.store.document, s.store.documentETag = nil, object.ETag{}
			}
			s.wait(20 * time.Second)
			s.startWorkers(members)
			t.Log(s.waitUntil("the members serve", 18*time.Second, func() bool { return s.isSettledWithout(unreachable) }))
			s.waitWithoutEpoch(time.Minute)
			if joinError == nil || !strings.Contains(joinError.Error(), "--advertise-host") {
				t.Errorf("JoinError was %v, expected an error that names --advertise-host", joinError)
			}
		})
	}
}

func TestScriptWorkersThatCannotReachEachOtherLeaveTheRingToOne(t *testing.T) {
	s := newScript(t, 1)
	member, pair := s.workers[0], []*worker{s.addWorker(), s.addWorker()}
	s.applyEffect(effectDrop, func(t *transit) bool { return t.storeOperation == storeNone })
	s.startWorkers(pair)
	s.waitWithoutEpoch(20 * time.Second)
	s.crash(false, member)
	s.wait(time.Minute)
	s.waitWithoutEpoch(time.Minute)
	if !s.isSettledWithout(pair[0]) && !s.isSettledWithout(pair[1]) {
		t.Fatalf("the ring is %s, expected one of the two workers to serve", describeDocument(s.store.document))
	}
}

func TestKnownIssueUnreachableFirstWorkerKeepsTheRing(t *testing.T) {
	s := newScript(t, 3)
	members, unreachable := slices.Clone(s.workers), s.addWorker()
	s.applyEffect(effectDrop, func(t *transit) bool { return t.to == unreachable && t.storeOperation == storeNone })
	s.crash(false, members...)
	s.wait(20 * time.Second)
	s.startProcess(unreachable)
	s.wait(20 * time.Second)
	s.startWorkers(members)
	s.wait(time.Minute)
	knownissue.Check(t, s.isSettledWithout(unreachable), "workers that reach each other take the ring from one that started first and is unreachable")
}
