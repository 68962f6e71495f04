package coherence

import (
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// This file is the owner's side of R21.

// replicaExtension is the latest extension that the view server has granted for a replica.
type replicaExtension struct {
	extendedUntil clock.Time
	// listedAt is not after the start of the view's LISTs.
	listedAt clock.Time
	// extendedMissCount is the replica's missCount for the paths under long rules.
	extendedMissCount atomic.Int32
}

// canServeRecord reports whether r may serve its record of path to a client's lookup (R1, R19).
func (s *sharer) canServeRecord(r *replica, path object.Path, now clock.Time) bool {
	if s.rules == nil {
		return now < r.expiresAt
	}
	return s.canServeRecordByRule(r, path, now)
}

func (s *sharer) canServeRecordByRule(r *replica, path object.Path, now clock.Time) bool {
	if now < r.expiresAt {
		return s.isWithinRule(path, r.expiresAt, now)
	}
	rule := s.findLongRule(path)
	return now < r.extendedUntil && rule != nil && now.Sub(r.listedAt) < s.getStaleness(rule) // R21
}

// applyExtension follows the renewal of w by a fetch that was sent at sentAt. The view server has applied R22 to its own
// rules, so those must be this worker's.
func (s *sharer) applyExtension(w *watch, granted *lifeExtension, sentAt clock.Time) {
	if granted == nil || granted.PolicyVersion != s.policyVersion { // R22
		return
	}
	w.expiresAt = max(w.expiresAt, sentAt.Add(granted.Life))
	if r := w.replica; r != nil {
		r.extendedUntil, r.listedAt = sentAt.Add(granted.Life), sentAt.Add(-granted.Age)
	}
}

// endExtensions follows a change of the rules of names (R22).
func (s *sharer) endExtensions(names span.Set) {
	for w := range s.findWatchesIn(names...) {
		if w.replica != nil {
			w.replica.extendedUntil, w.pollAt = 0, 0
		}
	}
}

// releaseDirectory removes a reference that retainRegistration has added.
func (s *sharer) releaseDirectory(directory object.Path) {
	r, _ := s.registrations.Get(directory)
	r.referenceCount--
}
