package simulation

import (
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/ring"
)

// membershipBranches are the rare outcomes of membership that some seed must reach.
var membershipBranches = []string{"document_from_peer", "epoch_settled_by_fencing", "earlier_epoch_restored", "outage_lease_used"}

// failSeveralWorkers kills, pauses or isolates two workers, or one zone, at once.
func (s *simulation) failSeveralWorkers(duration time.Duration) {
	faultTargets := []*worker{s.drawWorker(), pick(s.random, s.workers...)}
	if zoneCount := s.config.zoneCount; zoneCount > 1 && s.drawChance(0.5) {
		zone := faultTargets[0].index % zoneCount
		faultTargets = slices.DeleteFunc(slices.Clone(s.workers), func(w *worker) bool { return w.index%zoneCount != zone })
	}
	var side uint64
	fail := pick(s.random, s.crashWorker, s.pauseWorker, func(w *worker, _ time.Duration) { side |= 1 << w.index })
	for _, w := range faultTargets {
		fail(w, duration)
	}
	if side != 0 {
		s.cutBetween(side, s.drawChance(0.5), duration)
	}
}

func (c *config) getLongestLease() time.Duration {
	return max(c.node.Membership.StoreLease, c.node.Membership.Settings.OutageLease)
}

// injectOutages keeps cutting the running workers off from the store, for up to more than an outage lease. Workers that start
// later can still reach it, so they replace a ring that goes on serving.
func (s *simulation) injectOutages() {
	longest := s.config.node.Membership.Settings.OutageLease * 3 / 2
	s.schedule(nil, s.drawDuration(0, longest), func() {
		if s.now >= s.faultsEndAt {
			return
		}
		var side uint64
		for _, w := range s.workers {
			if w.process != nil && s.drawChance(0.95) {
				side |= 1 << w.index
			}
		}
		duration, isInside := s.drawDuration(0, longest), func(w *worker) bool { return w != nil && side>>w.index&1 != 0 }
		if s.drawChance(0.5) {
			s.cutBetween(side, true, duration)
			s.endFaultAfter(s.drawDuration(0, duration), func() { s.joinWorker() })
		} else {
			s.injectLinkFault(duration, s.drawCutEffect(), func(t *transit) bool {
				return t.storeOperation != storeNone && (isInside(t.from) || isInside(t.to))
			})
		}
		s.schedule(nil, duration*9/10, func() {
			holdsLeases := func(w *worker) bool { return isInside(w) && w.process != nil && w.process.holdsLeases() }
			if isLong := duration > 2*s.config.node.Membership.StoreLease; isLong && s.now < s.faultsEndAt && slices.ContainsFunc(s.workers, holdsLeases) {
				s.count("outage_lease_used")
			}
			s.injectOutages()
		})
	})
}

// restoreDocumentLater takes a backup of the control prefix, and hides the later epochs from some workers until it has restored
// that backup. It waits until the restore is within the assumption of docs/consistency.md.
func (s *simulation) restoreDocumentLater(delay time.Duration) {
	backup, side, isPaused := s.copyControlPrefix(), s.random.Uint64(), s.drawChance(0.5)
	if backup.document == nil {
		return
	}
	isHidden := func(w *worker) bool { return w != nil && side>>w.index&1 != 0 }
	cut := s.addLinkFault(&linkFault{
		matches: func(t *transit) bool { return isHidden(t.from) != isHidden(t.to) }, effect: pick(s.random, effectDrop, effectHold),
	})
	repairs := []func(){func() { s.removeLinkFault(cut) }}
	for _, w := range s.workers {
		if p := w.process; p != nil && isPaused && isHidden(w) {
			p.pauseCount++
			repairs = append(repairs, p.resume)
		}
	}
	var tryRestore func()
	tryRestore = func() {
		if s.now < s.faultsEndAt {
			if !s.canRestore(backup.document) {
				s.endFaultAfter(100*time.Millisecond, tryRestore)
				return
			}
			s.restoreControlPrefix(backup)
			if s.drawChance(0.5) { // No worker is left to find the restore.
				for _, w := range slices.DeleteFunc(slices.Clone(s.workers), isHidden) {
					s.crashWorker(w, delay)
				}
			}
		}
		for _, repair := range repairs {
			s.endFaultAfter(pick(s.random, 0, s.drawScaledDuration(3*time.Second)), repair)
		}
	}
	s.endFaultAfter(delay/4, tryRestore)
}

// canRestore reports whether a restore of backup is within the assumption of docs/consistency.md.
func (s *simulation) canRestore(backup *ring.Document) bool {
	if s.now-s.store.epochTimes[s.store.latestRank] < clock.AddDrift(s.config.getLongestLease()) {
		return false
	}
	hasMovedOn := func(member ring.Member) bool {
		return !slices.ContainsFunc(s.workers, func(w *worker) bool {
			return w.process != nil && w.process.incarnation == member.Incarnation && w.process.leases.adoptedEpoch <= backup.Epoch
		})
	}
	return s.store.ranks[backup.EpochID] == s.store.latestRank || slices.ContainsFunc(backup.Members, hasMovedOn)
}

func (s *simulation) restoreControlPrefix(backup *controlPrefix) {
	if s.store.ranks[backup.document.EpochID] != s.store.latestRank {
		s.count("earlier_epoch_restored")
	}
	s.store.controlPrefix = *backup
	s.recordPolicy(backup.document)
	if restored := backup.document.Policy; restored.GetVersion() < s.storedPolicy.GetVersion() { // Its rules can return.
		s.history.BeginPolicy(&freshness.Policy{Version: s.storedPolicy.Version, Rules: restored.GetRules()})
	}
	s.tracef("store: %s is restored", describeDocument(backup.document))
}
