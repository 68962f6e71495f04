package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
)

// policyPeriod is the time in which the cache may answer under a policy.
type policyPeriod struct {
	policy     *freshness.Policy
	start, end time.Duration
}

// policyHistory gives each path its staleness. The starts and the ends of its periods do not decrease.
type policyHistory struct {
	stalenessBound time.Duration
	periods        []policyPeriod
}

// BeginPolicy starts a change of the freshness rules. Until EndPolicy, a request has the loosest of the rules that can be in force.
// The version of policy must not be below an earlier one.
func (c *Checker) BeginPolicy(policy *freshness.Policy) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.policies.periods = append(c.policies.periods, policyPeriod{policy, c.tickLocked(), never})
}

// EndPolicy records that the change to policy has been acknowledged, which ends the earlier ones.
func (c *Checker) EndPolicy(policy *freshness.Policy) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.tickLocked()
	for index := range c.policies.periods {
		if period := &c.policies.periods[index]; period.policy.GetVersion() < policy.GetVersion() {
			period.end = min(period.end, now)
		}
	}
}

// findFirstPeriod returns the index of the first period that can apply to a request that started at start.
func (p *policyHistory) findFirstPeriod(start time.Duration) int {
	index, _ := slices.BinarySearchFunc(p.periods, start, func(period policyPeriod, start time.Duration) int {
		return cmp.Compare(period.end, start)
	})
	return index
}

// getStaleness returns how long a write that the store had applied by appliedAt may stay invisible to the request served.
func (h *pathHistory) getStaleness(served Event, appliedAt time.Duration) (staleness time.Duration) {
	bound := h.policies.stalenessBound
	canExtend := served.Kind == KindRead && served.Version != Absent && !h.isMarker
	for index := h.policies.findFirstPeriod(served.Start); index < len(h.policies.periods); index++ {
		rule := h.policies.periods[index].policy.FindRule(h.path)
		allowed := rule.GetStaleness(bound)
		switch {
		case rule != nil && served.commonPrefix != "" && rule.Prefix.HasPrefix(served.commonPrefix):
			allowed = bound // The rule is wholly below a name of the listing.
		case allowed > bound && (!canExtend || h.isBeforeRule(appliedAt, index)):
			allowed = bound
		}
		staleness = max(staleness, allowed)
	}
	return staleness
}

// isBeforeRule reports whether the path's staleness in the period at index has changed since appliedAt.
func (h *pathHistory) isBeforeRule(appliedAt time.Duration, index int) bool {
	periods := h.policies.periods
	getStaleness := func(index int) time.Duration {
		return periods[index].policy.FindRule(h.path).GetStaleness(h.policies.stalenessBound)
	}
	for staleness := getStaleness(index); periods[index].start > appliedAt; index-- {
		// The cache can skip a policy that was not acknowledged before the next one began.
		wasInForce := index == 1 || periods[index-2].end < periods[index].start
		if wasInForce && getStaleness(index-1) != staleness {
			return true
		}
	}
	return false
}

// findImmutability reports whether some, and whether all, of the rules since start forbid replacing the path.
func (h *pathHistory) findImmutability(start time.Duration) (isPossible, isCertain bool) {
	isCertain = true
	for _, period := range h.policies.periods[h.policies.findFirstPeriod(start):] {
		rule := period.policy.FindRule(h.path)
		isImmutable := rule != nil && rule.IsImmutable && !h.isMarker
		isPossible, isCertain = isPossible || isImmutable, isCertain && isImmutable
	}
	return isPossible, isCertain
}

// CanBeImmutable reports whether an immutable rule of path can have been in force since r began.
func (r Request) CanBeImmutable(path object.Path) bool {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	isPossible, _ := r.checker.getPathLocked(path).findImmutability(r.event.Start)
	return isPossible
}

// checkImmutability requires that the store can have lacked an immutable path during an acknowledged write through the cache.
func (h *pathHistory) checkImmutability(written *versionState) *Violation {
	wasAbsent := func(state *versionState) bool {
		return state != written && state.write.Version == Absent && state.overwritten.at >= written.write.Start
	}
	if _, isCertain := h.findImmutability(written.write.Start); !isCertain || slices.ContainsFunc(h.versions, wasAbsent) {
		return nil
	}
	violation := &Violation{Promise: Immutability, Path: h.path, Summary: fmt.Sprintf("an existing file was replaced by %v", written.write.Version)}
	for _, state := range h.versions[max(len(h.versions)-timelineWriteCount, 0):] {
		violation.Timeline = append(violation.Timeline, state.write)
	}
	return violation
}
