package coherence

import (
	"iter"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// This file is R19 and R22. Every expiresAt is that of the default staleness. A short rule ends a source earlier, and a long
// rule extends it for existing files. Both are judged when a version is served, so a change of the rules visits no entry.

// ruleSet is the freshness rules of the current epoch.
type ruleSet struct {
	// rules is nil while there is none, which is all that a hit then checks.
	rules         *freshness.Policy
	policyVersion uint64
	// ruleChanges has, for every path, a time that is not before this worker adopted the latest change of its rule.
	ruleChanges syncLog
	// OnImmutableChange, if it is not nil, receives each change of a file under an immutable rule that a store response reveals.
	OnImmutableChange func(path object.Path, earlier, current object.Fingerprint)
}

// getRuleRanges divides names into ranges with one rule each, which is nil for the default.
func getRuleRanges(rules *freshness.Policy, names span.Span) iter.Seq2[span.Span, *freshness.Rule] {
	return func(yield func(span.Span, *freshness.Rule) bool) {
		for position := names.Start; position < names.End; {
			rule, end := rules.FindRule(position), names.End
			if rule != nil {
				end = min(end, span.OfPrefix(rule.Prefix).End)
			}
			if later := rules.GetRulesAfter(position); len(later) > 0 {
				end = min(end, later[0].Prefix)
			}
			if !yield(span.New(position, end), rule) {
				return
			}
			position = end
		}
	}
}

// AdoptPolicy makes next the rules, before AdoptEpoch.
func (e *Engine) AdoptPolicy(next *freshness.Policy, hasSkipped bool) {
	if next.GetVersion() != e.policyVersion {
		e.owner.endPromisedAttributes(next)
		changed := e.replaceRules(next, hasSkipped)
		e.SetPinnedPrefixes(e.pinnedPrefixes)
		e.sharer.endExtensions(changed)
		e.viewServer.refreshChangedViews(changed)
	}
}

// replaceRules returns the paths that gain, lose or change a long rule. A skipped epoch can have had any rules (R22).
func (e *environment) replaceRules(next *freshness.Policy, hasSkipped bool) (changed span.Set) {
	for _, pair := range [...][2]*freshness.Policy{{e.rules, next}, {next, e.rules}} {
		for index := range pair[0].GetRules() {
			rule := &pair[0].Rules[index]
			for names, applied := range getRuleRanges(pair[0], span.OfPrefix(rule.Prefix)) {
				if applied != rule || !e.isLong(rule) {
					continue
				}
				for part, other := range getRuleRanges(pair[1], names) {
					if hasSkipped || e.getStaleness(other) != e.getStaleness(rule) || other.IsImmutable != rule.IsImmutable {
						changed.Add(part)
					}
				}
			}
		}
	}
	for _, part := range changed {
		e.ruleChanges.recordSync(part, e.network.Now())
	}
	e.rules, e.policyVersion = nil, next.GetVersion()
	if len(next.GetRules()) > 0 {
		e.rules = next
	}
	return changed
}

// getStaleness returns how long a store response may be served under rule, which can be nil.
func (e *environment) getStaleness(rule *freshness.Rule) time.Duration {
	return clock.SubtractDrift(rule.GetStaleness(e.config.StalenessBound))
}

func (e *environment) isLong(rule *freshness.Rule) bool {
	return e.getStaleness(rule) > e.timing.Staleness
}
func (e *environment) isShort(rule *freshness.Rule) bool {
	return e.getStaleness(rule) < e.timing.Staleness
}

// getStartTime returns the start of the store request of a source that expires at expiresAt.
func (e *environment) getStartTime(expiresAt clock.Time) clock.Time {
	return expiresAt.Add(-e.timing.Staleness)
}

// isFresh reports whether a source that expires at expiresAt may serve path, present or absent, to any request (R1, R19).
func (e *environment) isFresh(path object.Path, expiresAt, now clock.Time) bool {
	return now < expiresAt && (e.rules == nil || e.isWithinRule(e.rules.FindRule(path), expiresAt, now))
}

func (e *environment) isWithinRule(rule *freshness.Rule, expiresAt, now clock.Time) bool {
	return now.Sub(e.getStartTime(expiresAt)) < e.getStaleness(rule)
}

// isExtendedBy reports whether rule, which is that of path, extends it (R19).
func (e *environment) isExtendedBy(rule *freshness.Rule, path object.Path) bool {
	return rule != nil && e.isLong(rule) && !e.isMarkerKey(path.Key())
}

// findLongRule returns the rule of path if that extends it, or nil.
func (e *environment) findLongRule(path object.Path) *freshness.Rule {
	if e.rules == nil {
		return nil
	}
	if rule := e.rules.FindRule(path); e.isExtendedBy(rule, path) {
		return rule
	}
	return nil
}

// findExtendingRule is findLongRule for a store request of this worker that started at startedAt (R22).
func (e *environment) findExtendingRule(path object.Path, startedAt clock.Time) *freshness.Rule {
	if rule := e.findLongRule(path); rule != nil && startedAt > e.ruleChanges.getSyncTime(path) {
		return rule
	}
	return nil
}

// isExtended reports whether a response of this worker that started at startedAt may serve an existing path to a client's lookup.
func (e *environment) isExtended(path object.Path, startedAt, now clock.Time) bool {
	rule := e.findExtendingRule(path, startedAt)
	return rule != nil && now.Sub(startedAt) < e.getStaleness(rule)
}

// getResponseLifetime returns how long a response of this worker for an existing path may be served after startedAt.
func (e *environment) getResponseLifetime(path object.Path, startedAt clock.Time) time.Duration {
	if e.rules == nil {
		return e.timing.Staleness
	}
	if rule := e.findExtendingRule(path, startedAt); rule != nil {
		return e.getStaleness(rule)
	}
	return min(e.getStaleness(e.rules.FindRule(path)), e.timing.Staleness)
}

// getLatestChange returns a time that is not before the latest change of a rule in names.
func (e *environment) getLatestChange(names span.Span) (changedAt clock.Time) {
	for _, part := range e.ruleChanges[max(e.ruleChanges.countThrough(names.Start)-1, 0):] {
		if part.start >= names.End {
			break
		}
		changedAt = max(changedAt, part.syncedAt)
	}
	return changedAt
}

// getAuditAge returns the age from which a source in use is read again under a long rule.
func (e *environment) getAuditAge(rule *freshness.Rule) time.Duration {
	return e.timing.GetAuditAge(e.getStaleness(rule), rule.IsImmutable)
}

// GetMissWeight returns the demand for a view that one miss of path stands for. It is 0 if no view could be kept fresh enough.
func (e *Engine) GetMissWeight(path object.Path, kind MissKind) float64 {
	switch rule := e.rules.FindRule(path); {
	case e.isShort(rule):
		return 0
	case kind == ListingMiss || e.findLongRule(path) == nil:
		return 1
	default:
		return min(float64(e.getStaleness(rule))/float64(e.timing.Staleness), policy.MaxPredictedPeriods)
	}
}
