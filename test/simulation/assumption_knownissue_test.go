package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// Each test breaks an assumption of docs/consistency.md. journal/assumptions.md shows why no worker can notice that.

func TestKnownIssueResumedMachineWithBothClocksStopped(t *testing.T) {
	s, _ := startStepScript(t, 3)
	k, _ := s.pauseWithClock(s.workers[0])
	knownissue.Check(t, !s.hasHit(s.workers[0], k), "a worker that is resumed with both of its clocks stopped shows no old version")
}

// Until the next put under the control prefix, the copy gives the answers of the original.
func TestKnownIssueStoreReplacedUnderRunningWorker(t *testing.T) {
	s := newScript(t, 3)
	s.store.copies = map[*worker]*controlPrefix{s.workers[0]: s.copyControlPrefix()}
	s.wait(30 * time.Second)
	knownissue.Check(t, !s.workers[0].process.holdsLeases(), "workers on two stores share no ring")
}

// Each store shows every put under the other's control prefix, and both have one name.
func TestKnownIssueReplicaWithTheSameNameJoinsTwoStores(t *testing.T) {
	s := newScript(t, 3)
	backup, visitor := s.copyControlPrefix(), s.addWorker()
	backup.joinTokens = s.store.joinTokens
	s.startOnCopy(visitor, backup)
	for range 100 {
		s.wait(50 * time.Millisecond)
		backup.document, backup.documentETag = s.store.document, s.store.documentETag
	}
	knownissue.Check(t, !visitor.process.holdsLeases(), "workers on two stores share no ring")
}

// The store shows the new worker what it would show at a first start with the shorter lease.
func TestKnownIssueLostControlPrefixHidesTheOutageLease(t *testing.T) {
	s := newOutageScript(t, 2, outageLease)
	s.restartWithOutageLease(func(w *worker) { w.process.drain() })
	s.cutOffAll()
	s.deleteDocument()
	s.store.outageLease, s.config.node.Membership.Settings.OutageLease = 0, 0
	s.startNewWorker()
	s.runUntil(s.now+outageLease, nil)
	t.Log(s.failure)
	knownissue.Check(t, s.failure == nil, "no worker holds a lease under an epoch before a settled one")
}

// The old members see what they would see after an outage of the store.
func TestKnownIssueRestoreThatNoMemberHasNoticed(t *testing.T) {
	s := newScript(t, 2)
	old, backup := slices.Clone(s.workers), s.copyControlPrefix()
	k := s.addKeyOwnedBy("", old[0])
	s.putThrough(k)
	s.stat(k)
	repairs := []func(){s.applyEffect(effectDrop, matchCut(old...)), s.pause(old[0]), s.pause(old[1])}
	successor := s.startNewWorker()
	s.waitUntilSettledWithout(old...)
	s.putThrough(k)
	s.crash(false, successor)
	s.restoreControlPrefix(backup)
	for _, repair := range repairs {
		repair()
	}
	s.start(s.newStat(k, true))
	s.runUntil(s.now+20*time.Second, nil)
	t.Log(s.failure)
	knownissue.Check(t, s.failure == nil, "removed workers show no old version under a restored ring document")
}
