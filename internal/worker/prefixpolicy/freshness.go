package prefixpolicy

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
)

// Every epoch of the ring document has all freshness rules, so they have these limits.
const (
	MaxFreshnessRuleCount   = 1024
	MaxFreshnessPrefixBytes = 64 << 10
)

// parseFreshness returns the freshness field of r, or nil if it has none.
func (r Rule) parseFreshness(prefix object.Path) (rule *freshness.Rule, err error) {
	if r.Staleness == "" && !r.IsImmutable {
		return nil, nil
	}
	rule = &freshness.Rule{Prefix: prefix, IsImmutable: r.IsImmutable}
	if rule.Staleness, err = time.ParseDuration(cmp.Or(r.Staleness, "0")); err != nil {
		return nil, err
	}
	return rule, rule.Validate()
}

// GetFreshness returns the freshness rules, or nil if there has never been one.
func (d Document) GetFreshness() *freshness.Policy {
	policy := &freshness.Policy{Version: d.FreshnessVersion}
	for escaped, fields := range d.Rules {
		prefix, _ := escaped.unescape() // decodeDocument has checked the rule.
		if rule, _ := fields.parseFreshness(prefix); rule != nil {
			policy.Rules = append(policy.Rules, *rule)
		}
	}
	if policy.Version == 0 {
		return nil
	}
	slices.SortFunc(policy.Rules, func(a, b freshness.Rule) int { return cmp.Compare(a.Prefix, b.Prefix) })
	return policy
}

// reconcile makes the ring adopt the rules of a Document that was restored from a backup or edited by hand. inForce is the ring's
// policy from before the read of d. A Document that was deleted gets those rules, because it would otherwise end strict ones.
func (d *Document) reconcile(inForce *freshness.Policy, exists bool) {
	if d.FreshnessVersion > inForce.GetVersion() {
		return
	}
	if !exists {
		for _, kept := range inForce.GetRules() {
			d.setFreshnessField(escapePrefix(kept.Prefix), &kept)
		}
	}
	d.FreshnessVersion = inForce.GetVersion()
	if !slices.Equal(d.GetFreshness().GetRules(), inForce.GetRules()) {
		d.FreshnessVersion++
	}
}

// SetFreshness gives prefix the rule, or removes its rule if that is nil. d is of no use after an error.
func (d *Document) SetFreshness(prefix object.Path, rule *freshness.Rule) error {
	escaped := escapePrefix(prefix)
	previous := d.Rules[escaped]
	if d.setFreshnessField(escaped, rule); d.Rules[escaped] != previous {
		d.FreshnessVersion++
	}
	rules, size := d.GetFreshness().GetRules(), 0
	for _, kept := range rules {
		size += len(escapePrefix(kept.Prefix))
	}
	if rule != nil && (len(rules) > MaxFreshnessRuleCount || size > MaxFreshnessPrefixBytes) {
		return object.ErrInvalidArgument.Withf("there would be %d freshness rules with %d bytes of prefixes, the limits are %d and %d",
			len(rules), size, MaxFreshnessRuleCount, MaxFreshnessPrefixBytes)
	}
	return nil
}

// VerifyFreshness follows the ring's adoption of a SetFreshness, and fails unless both the ring and the Document have its result. A
// Document that was deleted and written again before that adoption lacks it, and would undo it. One written later has it.
func (s *Store) VerifyFreshness(ctx context.Context, prefix object.Path, rule *freshness.Rule) error {
	return s.Update(ctx, func(document *Document) error {
		if hasFreshnessRule(document.GetFreshness(), prefix, rule) && hasFreshnessRule(s.GetInForce(), prefix, rule) {
			return nil
		}
		return ErrRuleReplaced.Withf("another command, or a deletion or restore of %s, has replaced the change of s3://%s: "+
			"check `ringcache policy ls`, and repeat the command", ObjectName, prefix)
	})
}

// ErrRuleReplaced means that a change of a rule was replaced before its command had returned.
var ErrRuleReplaced = &object.Error{Code: "RuleReplaced", Status: 409}

// hasFreshnessRule reports whether prefix itself has expected, or no rule if that is nil.
func hasFreshnessRule(policy *freshness.Policy, prefix object.Path, expected *freshness.Rule) bool {
	actual := policy.FindRule(prefix)
	if actual == nil || actual.Prefix != prefix {
		return expected == nil
	}
	return expected != nil && *actual == *expected
}

func (d *Document) setFreshnessField(prefix escapedPrefix, rule *freshness.Rule) {
	d.editRule(prefix, func(fields *Rule) {
		fields.Staleness, fields.IsImmutable = "", rule != nil && rule.IsImmutable
		if rule != nil && !rule.IsImmutable {
			fields.Staleness = rule.Staleness.String()
		}
	})
}
