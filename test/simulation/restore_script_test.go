package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/membership"
	"github.com/loxbridge/ringcache/internal/protocol/node"
	"github.com/loxbridge/ringcache/internal/ring"
)

// startOnCopy starts w with backup as its store.
func (s *script) startOnCopy(w *worker, backup *controlPrefix) {
	s.store.copies = map[*worker]*controlPrefix{w: backup}
	s.startProcess(w)
}

// restartWorker replaces the incarnation of w.
func (s *script) restartWorker(w *worker) {
	s.t.Helper()
	s.crash(false, w)
	s.startProcess(w)
	s.waitUntilSettledWithout()
}

func (s *script) expectJoinError(w *worker, text string) {
	s.t.Helper()
	if err := w.process.node.Membership.GetStatus().JoinError; err == nil || !strings.Contains(err.Error(), text) {
		s.t.Fatalf("JoinError of %s is %v, expected an error with %q", w.id, err, text)
	}
}

func TestScriptWorkerOnCopyOfStoreStaysOut(t *testing.T) {
	for _, name := range []string{"current backup", "outdated backup", "same ID", "same address", "continuous replication"} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 3)
			backup, visitor := s.copyControlPrefix(), s.workers[2]
			switch name {
			case "same address":
				s.crash(false, visitor)
				s.waitUntilSettledWithout()
			case "outdated backup", "same ID":
				for _, w := range s.workers {
					s.restartWorker(w)
				}
				fallthrough
			default:
				visitor = s.addWorker()
			}
			if name == "same ID" {
				visitor.id = s.workers[0].id
			}
			s.startOnCopy(visitor, backup)
			for range 600 {
				if s.waitWithoutEpoch(50 * time.Millisecond); name == "continuous replication" {
					backup.document, backup.documentETag = s.store.document, s.store.documentETag
				}
				if visitor.process.holdsLeases() || len(visitor.process.acceptedBranches) > 0 {
					t.Fatal("the worker on the copy holds a lease or accepts a branch")
				}
			}
			s.expectJoinError(visitor, "uses another store")
		})
	}
}

// While it cannot reach the members, the worker writes epochs of its own that still name them.
func TestScriptRingOnCopyOfStoreDoesNotAffectOriginal(t *testing.T) {
	for _, isOriginalAhead := range []bool{false, true} {
		s := newScript(t, 3)
		backup, epoch := s.copyControlPrefix(), s.getEpoch()
		if isOriginalAhead {
			s.restartWorker(s.workers[0])
		}
		visitor := s.addWorker()
		visitor.id = s.workers[0].id
		repair := s.applyEffect(effectDrop, matchCut(visitor))
		s.startOnCopy(visitor, backup)
		s.waitUntil("the copy has another epoch", 5*time.Second, func() bool { return backup.document.Epoch > epoch })
		repair()
		s.keepLeases(s.workers[:3]...)
		s.waitWithoutEpoch(30 * time.Second)
		if members := backup.document.Members; len(members) != 1 || !s.isSettledWithout(visitor) {
			t.Fatalf("the copy's ring is %+v, expected only its own worker%s", members, s.describeWorkers())
		}
	}
}

func TestScriptReplacedJoinTokenIsWrittenAgain(t *testing.T) {
	s := newScript(t, 2)
	joiner := s.addWorker()
	release := s.hold(matchCut(joiner))
	s.startProcess(joiner)
	s.wait(300 * time.Millisecond)
	s.store.joinTokens[joiner.address] = 1
	release()
	s.waitUntil("the worker joins", 2*time.Second, s.isConverged)
}

// The members read nothing between the restore and the epochs that another worker writes on the restored document.
func TestScriptForkedDocumentStartsNewCluster(t *testing.T) {
	for _, forkLength := range []uint64{1, 2} {
		s := newScript(t, 2)
		backup := s.copyControlPrefix()
		s.startProcess(s.addWorker())
		s.waitUntilSettledWithout()
		s.wait(2 * time.Second)
		fork := *backup.document
		fork.Epoch, fork.EpochID, fork.PreviousEpochID = fork.Epoch+forkLength, 1, fork.EpochID
		if fork.Members = slices.Clone(fork.Members); forkLength > 1 {
			fork.PreviousEpochID = 2
		}
		s.store.document, s.store.documentETag = &fork, s.store.newETag()
		s.waitUntil("the ring has a new cluster ID", 2*time.Second, func() bool { return s.store.document.ClusterID != fork.ClusterID })
		s.waitUntilSettledWithout()
	}
}

func TestScriptRestoreAndJoinLeaveOneRing(t *testing.T) {
	for seed := range uint64(10) {
		s := startScript(t, seed, newProductionConfig(2))
		backup := s.copyControlPrefix()
		s.startProcess(s.addWorker())
		s.waitUntilSettledWithout()
		k := s.addKey("k")
		s.putThrough(k)
		s.stat(k)
		var resumes []func()
		for _, w := range s.workers {
			resumes = append(resumes, s.pause(w))
		}
		s.store.controlPrefix = *backup
		s.startProcess(s.addWorker())
		s.wait(s.drawDuration(0, 20*time.Second))
		for _, resume := range resumes {
			resume()
		}
		s.waitUntil("all workers share one ring", 20*time.Second, s.isConverged)
		s.putThrough(k)
		s.stat(k)
	}
}

// A member that cannot read the restored document answers the joiner, and reports that the next epoch is settled. The joiner
// then writes another epoch with that number.
func TestScriptSettlementOfUndoneEpochDoesNotCount(t *testing.T) {
	s := newScript(t, 2)
	survivor, restarted, backup := s.workers[0], s.workers[1], s.copyControlPrefix()
	s.restartWorker(restarted)
	s.applyEffect(effectDrop, func(t *transit) bool {
		return (t.from == survivor && t.storeOperation == storeGetDocument) || matchKind(membership.KindDocuments)(t)
	})
	s.crash(false, restarted)
	s.applyEffect(effectDrop, func(t *transit) bool { return t.from == survivor && t.storeOperation == storePutDocument })
	s.store.controlPrefix = *backup
	s.startProcess(restarted)
	s.waitForTransit(func(t *transit) bool { return t.to == restarted && matchKind(membership.KindJoinReply)(t) })
	s.wait(10 * time.Millisecond)
	s.crash(false, survivor)
	s.waitUntil("the joiner adds itself", 3*time.Second, func() bool { return s.getEpoch() > backup.document.Epoch })
	s.wait(time.Second)
	if settledEpoch := restarted.process.node.Membership.GetStatus().SettledEpoch; settledEpoch > backup.document.Epoch {
		t.Fatalf("epoch %d is settled, expected a wait for the store lease of the undone epochs", settledEpoch)
	}
	s.waitUntilSettledWithout()
}

// restoreWithoutWorker removes a worker that is paused and cut off, and restores the only document that it has known.
func restoreWithoutWorker(t *testing.T, seed uint64) (s *script, resume func()) {
	s = startScript(t, seed, newProductionConfig(3))
	paused, backup := s.workers[0], s.copyControlPrefix()
	s.applyEffect(effectDrop, matchCut(paused))
	resume = s.pause(paused)
	s.waitUntilSettledWithout(paused)
	s.store.controlPrefix = *backup
	return s, resume
}

func TestScriptRestoreGivesRemovedWorkerNoLease(t *testing.T) {
	for seed := range uint64(10) {
		s, resume := restoreWithoutWorker(t, seed)
		removed, clusterID := s.workers[0].process, s.store.document.ClusterID
		resume()
		s.waitUntil("the document is replaced", 3*time.Second, func() bool {
			if removed.holdsLeases() {
				t.Fatal("the removed worker holds a lease")
			}
			return s.store.document.ClusterID != clusterID
		})
	}
}

func TestScriptRestoreOfStoppedClusterRecovers(t *testing.T) {
	s := newScript(t, 3)
	backup := s.copyControlPrefix()
	s.restartWorker(s.workers[0])
	s.crash(false, s.workers...)
	s.store.controlPrefix = *backup
	s.startWorkers(s.workers)
	s.waitUntil("the workers serve", 15*time.Second, s.isConverged)
}

func TestScriptWorkerWithOtherSettingsStaysOut(t *testing.T) {
	for flag, change := range map[string]func(*node.Config){
		"--staleness-bound is 5s, but 30s": func(c *node.Config) { c.StalenessBound = 5 * time.Second },
		`--commit-markers has ["READY"]`:   func(c *node.Config) { c.Markers, _ = object.ParseMarkers("READY") },
	} {
		for _, isCutOff := range []bool{false, true} {
			t.Run(fmt.Sprint(flag, isCutOff), func(t *testing.T) {
				s := newScript(t, 3)
				changed := s.workers[0]
				change(&s.config.node)
				repair := s.applyEffect(effectDrop, func(t *transit) bool { return isCutOff && matchCut(changed)(t) })
				s.crash(false, changed)
				s.startProcess(changed)
				s.wait(20 * time.Second)
				repair()
				s.wait(2 * time.Second)
				if !s.isSettledWithout(changed) || changed.process.node.Network.Ring != nil {
					t.Fatalf("the ring is %s, expected that %s never joins", describeDocument(s.store.document), changed.id)
				}
				s.expectJoinError(changed, flag)
			})
		}
	}
}

// The predecessor is still a member, so the joiner could replace it by its own put.
func TestScriptSettingsChangeOnlyWithAllMembers(t *testing.T) {
	for _, isDrained := range []bool{false, true} {
		s := newScript(t, 3)
		previous := s.getRing()
		for _, w := range s.workers {
			if isDrained {
				w.process.drain()
			} else {
				s.crash(false, w)
			}
		}
		s.wait(6 * time.Second)
		s.config.node.StalenessBound = 5 * time.Second
		s.startWorkers(s.workers)
		s.waitUntil("the workers serve", 18*time.Second, func() bool {
			isPrevious := func(member ring.Member) bool { return previous.FindMember(member.Incarnation) != nil }
			if document := s.store.document; document.Settings.StalenessBound == 5*time.Second && slices.ContainsFunc(document.Members, isPrevious) {
				t.Fatalf("the ring %s has workers with both bounds", describeDocument(document))
			}
			return s.isConverged()
		})
	}
}

func TestScriptDocumentOfFormatTwoIsReplaced(t *testing.T) {
	s := newScript(t, 2)
	s.crash(false, s.workers...)
	previous := ring.Document{FormatVersion: 2, ClusterID: s.store.document.ClusterID, Epoch: s.getEpoch(), Members: s.store.document.Members}
	s.store.document = &previous
	s.startWorkers(s.workers)
	s.waitUntil("the workers serve", 12*time.Second, s.isConverged)
	if next := s.store.document; next.FormatVersion != ring.FormatVersion || next.ClusterID != previous.ClusterID ||
		next.Epoch <= previous.Epoch || next.Settings.StalenessBound != s.config.node.StalenessBound {
		t.Fatalf("the ring is %+v, expected a later epoch of the same cluster, with the current format and settings", next)
	}
}

func TestScriptLateReadOfReplacedFormatIsNoRestore(t *testing.T) {
	s := newScript(t, 1)
	s.crash(false, s.workers...)
	previous := *s.store.document
	previous.FormatVersion = 4
	s.store.document = &previous
	release := s.holdFirst(matchResponse(storeGetDocument))
	s.startWorkers(s.workers)
	s.waitUntil("the document is replaced", 3*time.Second, func() bool { return s.getEpoch() > previous.Epoch })
	s.wait(100 * time.Millisecond)
	release()
	s.waitUntil("the worker serves", 12*time.Second, s.isConverged)
	if clusterID := s.store.document.ClusterID; clusterID != previous.ClusterID {
		t.Fatalf("the cluster ID is %s, expected %s", clusterID, previous.ClusterID)
	}
}
