package coherence

import (
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/freshness"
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
	// Under the rules uniformRules, every path of the view has uniformRule, so a hit need not search for it.
	uniformRules *freshness.Policy
	uniformRule  *freshness.Rule
}

// canServeRecord reports whether r may serve its record of path to a client's lookup (R1, R19).
func (s *sharer) canServeRecord(r *replica, path object.Path, now clock.Time) bool {
	if s.rules == nil {
		return now < r.expiresAt
	}
	return s.canServeRecordByRule(r, path, now)
}

func (s *sharer) canServeRecordByRule(r *replica, path object.Path, now clock.Time) bool {
	rule := r.uniformRule
	if r.uniformRules != s.rules {
		rule = s.rules.FindRule(path)
	}
	if now < r.expiresAt {
		return s.isWithinRule(rule, r.expiresAt, now)
	}
	return now < r.extendedUntil && s.isExtendedBy(rule, path) && now.Sub(r.listedAt) < s.getStaleness(rule) // R21
}

func (s *sharer) findUniformRule(w *watch) {
	if r := w.replica; r != nil && r.uniformRules != s.rules {
		for names, rule := range getRuleRanges(s.rules, w.bounds) {
			if names.End == w.bounds.End {
				r.uniformRules, r.uniformRule = s.rules, rule
			}
			return
		}
	}
}

// applyExtension follows the renewal of w by a fetch that was sent at sentAt. The view server has applied R22 to its own
// rules, so those must be this worker's.
func (s *sharer) applyExtension(w *watch, granted *lifeExtension, sentAt clock.Time) {
	s.findUniformRule(w)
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
