package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
	"github.com/loxbridge/ringcache/internal/worker/preload"
)

func newPolicyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "policy", Short: "Set, list or remove the freshness rules, quotas and reserves of prefixes",
		Long: "For each of freshness, quota and reserve, a path has the value of its longest prefix that has one. " +
			"A change needs an access key with a read-write grant for every bucket, and returns once it holds at every worker.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newPolicySetCommand(), newPolicyLsCommand(), newPolicyRmCommand())
	return command
}

// ruleRecord is the JSON form of a prefixRule.
type ruleRecord struct {
	Prefix           string   `json:"prefix"`
	StalenessSeconds *float64 `json:"staleness_seconds,omitempty"`
	IsImmutable      bool     `json:"immutable"`
	QuotaBytes       int64    `json:"quota_bytes,omitempty"`
	ReserveBytes     int64    `json:"reserve_bytes,omitempty"`
}

// newRuleRecord returns nil for nil.
func newRuleRecord(rule *freshness.Rule) *ruleRecord {
	if rule == nil {
		return nil
	}
	record := &ruleRecord{Prefix: config.FormatRemotePath(rule.Prefix), IsImmutable: rule.IsImmutable}
	if !rule.IsImmutable {
		record.StalenessSeconds = new(rule.Staleness.Seconds())
	}
	return record
}

// describeRule names rule, which can be nil, in the status of a path.
func describeRule(rule *freshness.Rule) string {
	if rule == nil {
		return "default"
	}
	return fmt.Sprintf("%v, set on %s", rule, formatPath(rule.Prefix))
}

// prefixRule has all fields of one prefix. freshness can be nil.
type prefixRule struct {
	blockcache.CapacityRule
	freshness *freshness.Rule
}

func (r prefixRule) print(command *cobra.Command) error {
	record := cmp.Or(newRuleRecord(r.freshness), &ruleRecord{Prefix: config.FormatRemotePath(r.Prefix)})
	record.QuotaBytes, record.ReserveBytes = r.Quota, r.Reserve
	var fields []string
	if r.freshness != nil {
		fields = append(fields, fmt.Sprint(r.freshness))
	}
	if r.Quota > 0 {
		fields = append(fields, "quota "+humanize.IBytes(uint64(r.Quota)))
	}
	if r.Reserve > 0 {
		fields = append(fields, "reserve "+humanize.IBytes(uint64(r.Reserve)))
	}
	return printResult(command, record, "%s  %s", formatPath(r.Prefix), cmp.Or(strings.Join(fields, ", "), "no quota or reserve"))
}

func listRules(ctx context.Context, cluster *router.Router) (map[object.Path]prefixRule, error) {
	freshnessRules, err := preload.ListFreshness(ctx, cluster)
	if err != nil {
		return nil, err
	}
	capacityRules, err := preload.ListCapacity(ctx, cluster)
	rules := map[object.Path]prefixRule{}
	for _, rule := range freshnessRules {
		rules[rule.Prefix] = prefixRule{blockcache.CapacityRule{Prefix: rule.Prefix}, &rule}
	}
	for _, rule := range capacityRules {
		rules[rule.Prefix] = prefixRule{rule, rules[rule.Prefix].freshness}
	}
	return rules, err
}

// runWithPrefixes makes command call run with its arguments, each of which is a prefix.
func runWithPrefixes(command *cobra.Command, run func(cluster *router.Router, prefixes []object.Path) error) *cobra.Command {
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		prefixes, err := parseRemotePaths(arguments)
		if err != nil {
			return err
		}
		return flags.runWithRouter(command.Context(), func(cluster *router.Router) error { return run(cluster, prefixes) })
	}
	return command
}

func newPolicySetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set s3://BUCKET/PREFIX [--staleness DURATION | --immutable] [--quota SIZE] [--reserve SIZE]",
		Short: "Set fields of a prefix's rule, and keep its others", Args: cobra.ExactArgs(1),
	}
	var rule freshness.Rule
	var quota, reserve config.ByteSize
	flags := command.Flags()
	flags.DurationVar(&rule.Staleness, "staleness", 0,
		"how long a direct overwrite or delete may stay invisible, up to 24h; 0 makes every read strict")
	flags.BoolVar(&rule.IsImmutable, "immutable", false,
		"promise that existing files never change, and refuse overwrites and deletes through the cache")
	flags.Var(&quota, "quota", "most cached and pinned bytes of the prefix in the cluster; 0 removes the quota")
	flags.Var(&reserve, "reserve", "cached bytes of the prefix that other prefixes cannot evict; 0 removes the reserve")
	return runWithPrefixes(command, func(cluster *router.Router, prefixes []object.Path) error {
		rule.Prefix = prefixes[0]
		change, changed := preload.CapacityChange{Prefix: rule.Prefix}, prefixRule{CapacityRule: blockcache.CapacityRule{Prefix: rule.Prefix}}
		if flags.Changed("quota") {
			change.Quota = new(int64(quota))
		}
		if flags.Changed("reserve") {
			change.Reserve = new(int64(reserve))
		}
		hasCapacity, hasFreshness := change.Quota != nil || change.Reserve != nil, flags.Changed("staleness") || rule.IsImmutable
		if (flags.Changed("staleness") && rule.IsImmutable) || (!hasCapacity && !hasFreshness) {
			return errors.New("expected either --staleness or --immutable, or --quota or --reserve; `ringcache policy rm` removes a rule")
		}
		if err := rule.Validate(); hasFreshness && err != nil {
			return err
		}
		if hasCapacity {
			result, err := preload.SetCapacity(command.Context(), cluster, change)
			if err != nil {
				return err
			}
			if changed.CapacityRule = result.Rule; result.AreReservesReduced {
				printError(command.ErrOrStderr(), errors.New("warning: the reserves exceed what some workers can protect, and are all reduced in proportion there"))
			}
		}
		if hasFreshness {
			if err := preload.SetFreshness(command.Context(), cluster, rule.Prefix, &rule); err != nil {
				return err
			}
			changed.freshness = &rule
		}
		return changed.print(command)
	})
}

func newPolicyLsCommand() *cobra.Command {
	command := &cobra.Command{Use: "ls", Short: "List the rules", Args: cobra.NoArgs}
	return runWithPrefixes(command, func(cluster *router.Router, _ []object.Path) error {
		rules, err := listRules(command.Context(), cluster)
		for _, prefix := range slices.Sorted(maps.Keys(rules)) {
			if err == nil {
				err = rules[prefix].print(command)
			}
		}
		return err
	})
}

func newPolicyRmCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rm s3://BUCKET/PREFIX", Short: "Remove the freshness rule, quota and reserve of a prefix; its pin stays", Args: cobra.ExactArgs(1),
	}
	return runWithPrefixes(command, func(cluster *router.Router, prefixes []object.Path) error {
		rules, err := listRules(command.Context(), cluster)
		if err == nil { // An earlier attempt can have removed the rule without bringing that into force.
			err = preload.SetFreshness(command.Context(), cluster, prefixes[0], nil)
		}
		rule, hasRule := rules[prefixes[0]]
		if err == nil && (rule.Quota > 0 || rule.Reserve > 0) {
			_, err = preload.SetCapacity(command.Context(), cluster, preload.CapacityChange{Prefix: prefixes[0], Quota: new(int64), Reserve: new(int64)})
		}
		if err != nil {
			return err
		}
		if !hasRule {
			return wrapPathError(prefixes[0], errors.New("no rule has exactly this prefix: `ringcache policy ls` lists them"))
		}
		return printPrefixes(command, prefixes, "removed the rule of ")
	})
}
