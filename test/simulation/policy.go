package simulation

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// This file has the freshness rules: the operator who changes them, and the oracle's staleness for each key.

// never is the requiredAt of a version that only a rule can require.
const never = time.Duration(math.MaxInt64)

// policies is the state of a run with freshness rules.
type policies struct {
	// storedPolicy is that of the policy object.
	storedPolicy *freshness.Policy
	// policyPeriods has the policies of the ring documents, in the order of their writes.
	policyPeriods []policyPeriod
	pins          []object.Path
}

// policyPeriod is the time in which a worker may answer under a policy.
type policyPeriod struct {
	policy     *freshness.Policy
	start, end time.Duration
}

// findRule returns the rule of k without its prefix. The checks do not share this with the code that they test.
func (s *simulation) findRule(policy *freshness.Policy, k *keyHistory) freshness.Rule {
	found := freshness.Rule{Staleness: s.config.node.StalenessBound}
	for _, rule := range policy.GetRules() {
		if k.path.HasPrefix(rule.Prefix) && len(rule.Prefix) > len(found.Prefix) {
			found = rule
		}
	}
	found.Prefix = ""
	return found
}

// recordPolicy follows each change of the ring document.
func (s *simulation) recordPolicy(document *ring.Document) {
	if last := len(s.policyPeriods) - 1; last < 0 || s.policyPeriods[last].policy != document.Policy || s.policyPeriods[last].end != never {
		s.policyPeriods = append(s.policyPeriods, policyPeriod{document.Policy, s.now, never})
	}
}

// getStaleness returns how long a write of k at writtenAt may stay invisible to a request that arrived at arrivedAt. That is the
// loosest rule in force during the request. It exceeds the staleness bound only if mayExtend, and for a write under that rule.
func (s *simulation) getStaleness(k *keyHistory, writtenAt, arrivedAt time.Duration, mayExtend bool) (staleness time.Duration) {
	bound := s.config.node.StalenessBound
	if !s.config.hasPolicies {
		return bound
	}
	_, isMarker := s.config.node.Markers.MatchKey(k.key)
	var previous freshness.Rule
	var ruleStart time.Duration
	for index, period := range s.policyPeriods {
		rule := s.findRule(period.policy, k)
		if index == 0 || rule != previous {
			previous, ruleStart = rule, period.start
		}
		allowed := rule.GetStaleness(bound)
		if !mayExtend || isMarker || writtenAt < ruleStart {
			allowed = min(allowed, bound)
		}
		if period.end >= arrivedAt {
			staleness = max(staleness, allowed)
		}
	}
	return staleness
}

// isImmutableAt reports whether p refuses overwrites and deletes of k. Without its leases it reads the policy object, here at once.
func (s *simulation) isImmutableAt(p *process, k *keyHistory) bool {
	_, isMarker := s.config.node.Markers.MatchKey(k.key)
	var policy *freshness.Policy
	if document := p.node.Network.Ring; document != nil {
		policy = document.Policy
	}
	if !p.node.Network.HoldsLeases(p.Now()) {
		policy = policy.SelectNewer(s.storedPolicy)
	}
	return !isMarker && s.findRule(policy, k).IsImmutable
}

// checkImmutableChange checks that a worker reports only what has happened: the store had earlier, and then current.
func (s *simulation) checkImmutableChange(path object.Path, earlier, current object.Fingerprint) {
	k := s.store.searchKeys(path.Key())[0]
	first := slices.IndexFunc(k.versions, func(v version) bool { return v.Fingerprint == earlier })
	if first < 1 || !slices.ContainsFunc(k.versions[first+1:], func(v version) bool { return v.Fingerprint == current }) {
		s.failf("a worker reports that %q has changed from %s to %s%s", k.key, describeVersion(earlier), describeVersion(current), k.describe())
	}
}

// readPolicy is the membership.Config.ReadPolicy of p.
func (p *process) readPolicy(done func(*freshness.Policy, error)) {
	var policy *freshness.Policy
	p.callStore(storeJoinToken, "", func() error { policy = p.s.storedPolicy; return nil }, func(err error) { done(policy, err) })
}

// storeRules writes the policy object.
func (s *simulation) storeRules(rules ...freshness.Rule) {
	slices.SortStableFunc(rules, func(a, b freshness.Rule) int { return cmp.Compare(a.Prefix, b.Prefix) })
	rules = slices.CompactFunc(rules, func(a, b freshness.Rule) bool { return a.Prefix == b.Prefix })
	s.storedPolicy = &freshness.Policy{Version: s.storedPolicy.GetVersion() + 1, Rules: rules}
	s.history.BeginPolicy(s.storedPolicy)
	s.tracef("the policy object becomes %+v", *s.storedPolicy)
}

// newPolicyChange returns the command that brings the policy object into force.
func (s *simulation) newPolicyChange() operation {
	policy := s.storedPolicy
	return operation{name: "policy change", path: bucket + "/", serve: func(p *process, reply func(error, func(time.Duration))) {
		p.node.ApplyPolicy(policy, func(err error) {
			reply(err, func(time.Duration) {
				s.count("policy_changed")
				s.endEarlierPolicies(policy.Version)
				s.history.EndPolicy(policy)
			})
		})
	}}
}

// endEarlierPolicies ends the periods before the first of version. A later one with a lower version is that of a restore.
func (s *simulation) endEarlierPolicies(version uint64) {
	for index := range s.policyPeriods {
		period := &s.policyPeriods[index]
		if period.policy.GetVersion() >= version {
			return
		}
		period.end = min(period.end, s.now)
	}
}

func (s *simulation) drawRule() freshness.Rule {
	bound := s.config.node.StalenessBound
	rule := freshness.Rule{Prefix: object.NewPath(bucket, s.drawPrefix()), IsImmutable: s.drawChance(0.3)}
	if !rule.IsImmutable {
		rule.Staleness = pick(s.random, 0, bound/20, bound/3, bound, bound*3/2, 3*bound, 3*bound, time.Hour)
	}
	return rule
}

// changePolicies adds, replaces and removes nested rules and pins until the faults end.
func (s *simulation) changePolicies() {
	if s.now >= s.faultsEndAt {
		return
	}
	rules := slices.DeleteFunc(slices.Clone(s.storedPolicy.GetRules()), func(freshness.Rule) bool { return s.drawChance(0.2) })
	if len(rules) == 0 && s.drawChance(0.7) { // The others are nested in a long one.
		rules = append(rules, freshness.Rule{Prefix: bucket + "/", Staleness: pick(s.random, 3*s.config.node.StalenessBound, time.Hour)})
	}
	for range s.random.IntN(3) {
		rules = slices.Insert(rules, 0, s.drawRule())
	}
	s.storeRules(rules...)
	if s.drawChance(0.3) {
		s.setPins(object.NewPath(bucket, s.drawPrefix()))
	}
	(&router{s: s}).route(s.newPolicyChange(), min(s.now+5*time.Second, s.faultsEndAt), func(error) {})
	s.schedule(nil, s.drawDuration(0, pick(s.random, s.config.faultDuration/8, s.config.faultDuration, 2*s.config.faultDuration)), s.changePolicies)
}

func (s *simulation) setPins(pins ...object.Path) {
	s.pins = pins
	for _, w := range s.workers {
		if p := w.process; p != nil {
			s.schedule(p, 0, func() { p.node.SetPinnedPrefixes(pins) })
		}
	}
}

// removePolicies lets the state that only rules keep expire.
func (s *simulation) removePolicies() {
	s.storeRules()
	s.setPins()
	(&router{s: s}).route(s.newPolicyChange(), s.now+time.Minute, func(error) {})
	s.runUntil(s.now+20*s.config.node.StalenessBound, nil)
}
