package prefixpolicy

import (
	"cmp"
	"slices"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// GetCapacityRules returns the quotas and reserves in the order of their prefixes.
func (d Document) GetCapacityRules() (rules []blockcache.CapacityRule) {
	for escaped, rule := range d.Rules {
		if rule.QuotaBytes != 0 || rule.ReserveBytes != 0 {
			prefix, _ := escaped.unescape() // decodeDocument has checked it.
			rules = append(rules, blockcache.CapacityRule{Prefix: prefix, Quota: rule.QuotaBytes, Reserve: rule.ReserveBytes})
		}
	}
	slices.SortFunc(rules, func(a, b blockcache.CapacityRule) int { return cmp.Compare(a.Prefix, b.Prefix) })
	return rules
}

// SetCapacity sets the fields that are not nil, and removes those that are 0. d is of no use after an error.
func (d *Document) SetCapacity(prefix object.Path, quota, reserve *int64) error {
	d.editRule(escapePrefix(prefix), func(rule *Rule) {
		rule.QuotaBytes, rule.ReserveBytes = *cmp.Or(quota, &rule.QuotaBytes), *cmp.Or(reserve, &rule.ReserveBytes)
	})
	return d.validateCapacity()
}

func (d Document) validateCapacity() error {
	rules := d.GetCapacityRules()
	if len(rules) > blockcache.MaxCapacityRuleCount {
		return object.ErrInvalidArgument.Withf("%d prefixes have a quota or a reserve, the limit is %d", len(rules), blockcache.MaxCapacityRuleCount)
	}
	for _, rule := range rules {
		if rule.Quota < 0 || rule.Reserve < 0 || (rule.Quota > 0 && rule.Reserve > rule.Quota) {
			return object.ErrInvalidArgument.Withf("prefix %q has a quota of %d bytes and a reserve of %d, expected no negative size and no reserve above the quota",
				rule.Prefix, rule.Quota, rule.Reserve)
		}
	}
	return nil
}
