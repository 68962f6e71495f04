package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/protocol/membership"
)

// lostHistory is a ring that has removed some of its workers, and has then overwritten a key that the first of them has cached.
type lostHistory struct {
	*script
	removed, others []*worker
	key             *keyHistory
	backup          *controlPrefix
	repairs         []func()
}

func (s *script) prepareLostHistory(removedCount int) *lostHistory {
	workers := slices.Clone(s.workers)
	s.random.Shuffle(len(workers), func(i, j int) { workers[i], workers[j] = workers[j], workers[i] })
	h := &lostHistory{script: s, removed: workers[:removedCount], others: workers[removedCount:]}
	h.backup, h.key = s.copyControlPrefix(), s.addKey("k")
	for index := 0; findOwner(h.key.path.Hash(), s.workers...) != h.removed[0]; index++ {
		h.key = s.addKey(fmt.Sprint("k", index))
	}
	s.putThrough(h.key)
	s.stat(h.key)
	return h
}

// pauseRemoved also keeps every message of the others from them.
func (h *lostHistory) pauseRemoved() {
	for _, w := range h.removed {
		h.repairs = append(h.repairs, h.applyEffect(effectDrop, matchCut(w)), h.pause(w))
	}
}

func (h *lostHistory) overwriteKey() {
	h.waitUntilSettledWithout(h.removed...)
	h.putThrough(h.key)
}

// restoreBackup leaves no worker that has seen the later epoch.
func (h *lostHistory) restoreBackup() {
	h.crash(false, h.others...)
	h.store.controlPrefix = *h.backup
}

func (h *lostHistory) repair() {
	for _, repair := range h.repairs {
		repair()
	}
}

// expectRecovery lets the oracle check the key before and after the workers serve again.
func (h *lostHistory) expectRecovery() {
	h.t.Helper()
	h.stat(h.key)
	h.waitUntil("the workers serve", 20*time.Second, h.isConverged)
	h.stat(h.key)
}

func TestScriptRemovedWorkersServeNoOldVersionAfterRestore(t *testing.T) {
	for _, test := range []struct {
		workerCount, removedCount int
		absence                   time.Duration
	}{
		{2, 1, 0}, {3, 1, 0}, {4, 1, 0}, {5, 1, 0}, {4, 2, 0}, {5, 2, 0}, {20, 8, 0},
		{2, 1, 11 * time.Second}, {5, 2, 11 * time.Second}, {3, 2, 11 * time.Second}, {5, 4, 11 * time.Second},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			for seed := range uint64(4) {
				h := startScript(t, seed, newProductionConfig(test.workerCount)).prepareLostHistory(test.removedCount)
				h.pauseRemoved()
				h.overwriteKey()
				h.wait(test.absence)
				h.restoreBackup()
				h.repair()
				h.expectRecovery()
			}
		})
	}
}

func TestScriptSoleMemberServesNoOldVersionAfterRestore(t *testing.T) {
	h := newScript(t, 1).prepareLostHistory(1)
	h.pauseRemoved()
	h.others = append(h.others, h.addWorker())
	h.startWorkers(h.others)
	h.overwriteKey()
	h.restoreBackup()
	h.repair()
	h.expectRecovery()
}

// The two go on confirming the epoch to each other, and are a majority.
func TestScriptPartitionedMajorityServesNoOldVersionAfterRestore(t *testing.T) {
	h := newScript(t, 3).prepareLostHistory(2)
	h.repairs = append(h.repairs, h.isolate(h.removed...))
	h.overwriteKey()
	h.wait(5 * time.Second)
	h.restoreBackup()
	h.repair()
	h.expectRecovery()
}

// The restore falls within the store lease of the removed workers, so their majority proves the epoch to them.
func TestScriptRemovedMajorityServesNoOldVersionWhileTheMinorityRuns(t *testing.T) {
	for _, workerCount := range []int{3, 5, 9} {
		for seed := range uint64(8) {
			h := startScript(t, seed, newProductionConfig(workerCount)).prepareLostHistory(workerCount/2 + 1)
			if workerCount > 3 || seed%2 == 0 {
				h.pauseRemoved()
			} else {
				h.repairs = append(h.repairs, h.isolate(h.removed...))
			}
			h.overwriteKey()
			h.store.controlPrefix = *h.backup
			h.repair()
			h.startAt(h.removed[0], h.newStat(h.key, true))
			h.waitUntil("the document is replaced", 3*time.Second, func() bool { return h.store.document.ClusterID != h.backup.document.ClusterID })
		}
	}
}

func TestSoleMemberWaitsForNoProof(t *testing.T) {
	runScenario(t, []int{1}, func(s *script) time.Duration {
		resume, epoch := s.pause(s.workers[0]), s.getEpoch()
		s.wait(11 * time.Second)
		resume()
		return s.waitUntil("the worker joins again", time.Second, func() bool { return s.getEpoch() > epoch })
	})
}

// The restarted worker holds a lease, and has the removed ones as members of its own epoch.
func TestScriptRemovedWorkersFollowNoJoinerAfterRestore(t *testing.T) {
	for seed := range uint64(8) {
		h := startScript(t, seed, newProductionConfig(2)).prepareLostHistory(1)
		h.pauseRemoved()
		h.overwriteKey()
		h.restoreBackup()
		h.startProcess(h.others[0])
		h.waitUntil("the restarted worker adds itself", 3*time.Second, func() bool { return h.store.document.BranchID != h.backup.document.BranchID })
		h.repair()
		h.expectRecovery()
	}
}

// The two are half of the ring, so they would remove the crashed workers at once, and then grant each other leases.
func TestScriptUnprovenWorkersWriteNoEpoch(t *testing.T) {
	for seed := range uint64(8) {
		h := startScript(t, seed, newProductionConfig(4)).prepareLostHistory(2)
		h.pauseRemoved()
		h.overwriteKey()
		h.restoreBackup()
		h.repair()
		h.waitWithoutEpoch(1900 * time.Millisecond)
		h.expectRecovery()
	}
}

// The store applies a put that the worker has sent before its removal.
func TestScriptRemovedWorkerServesNoOldVersionAfterItsLatePut(t *testing.T) {
	for seed := range uint64(8) {
		h := startScript(t, seed, newProductionConfig(2)).prepareLostHistory(1)
		removed, hasPut := h.removed[0], false
		releasePut := h.hold(func(t *transit) bool {
			isPut := t.from == removed && t.storeOperation == storePutDocument
			hasPut = hasPut || isPut
			return isPut
		})
		allowOther := h.applyEffect(effectRefuse, func(t *transit) bool { return t.from == h.others[0] && t.storeOperation == storePutDocument })
		h.applyEffect(effectDrop, matchCut(removed))
		h.waitUntil("the worker tries to remove the other", 5*time.Second, func() bool { return hasPut })
		resume := h.pause(removed)
		allowOther()
		h.overwriteKey()
		h.restoreBackup()
		releasePut()
		h.wait(time.Second)
		resume()
		h.expectRecovery()
	}
}

// The late put leaves a ring of only the removed workers, so all its members confirm it.
func TestScriptRemovedWorkersServeNoOldVersionAfterLatePutOfOne(t *testing.T) {
	for seed := range uint64(8) {
		h := startScript(t, seed, newProductionConfig(3)).prepareLostHistory(2)
		hasPut := false
		releasePut := h.hold(func(t *transit) bool {
			isPut := slices.Contains(h.removed, t.from) && t.storeOperation == storePutDocument
			hasPut = hasPut || isPut
			return isPut
		})
		h.applyEffect(effectDrop, matchCut(h.removed...))
		h.waitUntil("the majority tries to remove the third worker", 5*time.Second, func() bool { return hasPut })
		h.pauseRemoved()
		h.overwriteKey()
		h.wait(11 * time.Second)
		h.restoreBackup()
		releasePut()
		h.wait(time.Second)
		h.repair()
		h.expectRecovery()
	}
}

// The worker is unproven when the other answers with its lease, and is removed before it gets that answer.
func TestScriptDelayedConfirmationProvesNothing(t *testing.T) {
	h := newScript(t, 3).prepareLostHistory(1)
	removed := h.removed[0]
	release := h.hold(func(t *transit) bool { return t.to == removed && matchKind(membership.KindHeartbeat)(t) })
	repair := h.applyEffect(effectDrop, func(t *transit) bool {
		return matchStore(removed)(t) || (t.to == removed && t.message != nil && t.message.Kind != membership.KindHeartbeat)
	})
	h.wait(600 * time.Millisecond)
	cut := h.applyEffect(effectDrop, matchCut(removed))
	h.overwriteKey()
	h.restoreBackup()
	repair()
	cut()
	h.wait(1200 * time.Millisecond)
	release()
	h.expectRecovery()
}

// The worker that has seen the later epoch answers heartbeats, but cannot find the restore.
func TestScriptWorkerWithLaterEpochConfirmsNothing(t *testing.T) {
	h := newScript(t, 2).prepareLostHistory(1)
	h.pauseRemoved()
	h.overwriteKey()
	h.applyEffect(effectDrop, func(t *transit) bool {
		return matchStore(h.others...)(t) || (t.message != nil && t.message.Kind != membership.KindHeartbeat)
	})
	h.store.controlPrefix = *h.backup
	h.repair()
	h.wait(5 * time.Second) // The lease invariant is checked after each event.
}

// The backup has the joiner as a member, but the joiner has not learned that before its removal.
func TestScriptRemovedJoinerGetsNoLeaseAfterRestore(t *testing.T) {
	s := newScript(t, 2)
	members, joiner := slices.Clone(s.workers), s.addWorker()
	s.startProcess(joiner)
	s.waitUntil("the joiner is added", 3*time.Second, func() bool { return s.isMember(joiner) })
	backup := s.copyControlPrefix()
	repair := s.applyEffect(effectDrop, func(t *transit) bool { return t.from == joiner || t.to == joiner })
	s.waitUntilSettledWithout(joiner)
	s.wait(11 * time.Second)
	s.crash(false, members...)
	s.store.controlPrefix = *backup
	repair()
	s.waitUntil("the joiner serves alone", 25*time.Second, s.isConverged)
}

func TestCrashDuringShortStoreOutageDoesNotRestartTheRing(t *testing.T) {
	runScenario(t, []int{3, 9, 30}, func(s *script) time.Duration {
		failed := s.workers[:len(s.workers)/3]
		s.schedule(nil, time.Second, s.applyEffect(effectDrop, matchStore()))
		s.crash(s.drawChance(0.5), failed...)
		return s.waitUntil("the others take over", 5*time.Second, func() bool { return s.isSettledWithout(failed...) })
	})
}

func TestBlackoutDoesNotRestartTheRing(t *testing.T) {
	runScenario(t, []int{3, 20}, func(s *script) time.Duration {
		repair := s.applyEffect(effectDrop, func(*transit) bool { return true })
		s.wait(s.drawDuration(3*time.Second, 20*time.Second))
		repair()
		s.wait(3 * time.Second)
		return s.waitUntil("all workers serve", 5*time.Second, s.isConverged)
	})
}

func TestCrashDuringLongStoreOutageRestartsTheRing(t *testing.T) {
	runScenario(t, []int{2, 3, 20}, func(s *script) time.Duration {
		repair := s.applyEffect(effectDrop, matchStore())
		s.crash(s.drawChance(0.5), s.drawFaultTarget())
		s.wait(15 * time.Second)
		repair()
		return s.waitUntil("the others serve", 18*time.Second, s.isConverged)
	})
}

// No read of the ring document is fast enough for an arbitration lease.
func TestMostOfACrashedRingRestartsOnSlowStore(t *testing.T) {
	runScenario(t, []int{3}, func(s *script) time.Duration {
		s.crash(true, s.workers...)
		s.config.storeLatency = time.Second
		s.startWorkers(s.workers[:2])
		return s.waitUntil("the workers serve", 30*time.Second, s.isConverged)
	})
}
