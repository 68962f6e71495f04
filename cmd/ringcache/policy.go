package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/preload"
)

func newPolicyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "policy", Short: "Set, list or remove the freshness rules of prefixes",
		Long: "A path has the rule of its longest prefix that has one, or else the workers' --staleness-bound. " +
			"A change needs an access key with a read-write grant for every bucket, and returns once it holds at every worker.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newPolicySetCommand(), newPolicyLsCommand(), newPolicyRmCommand())
	return command
}

// ruleRecord is the JSON form of a freshness.Rule.
type ruleRecord struct {
	Prefix           string   `json:"prefix"`
	StalenessSeconds *float64 `json:"staleness_seconds,omitempty"`
	IsImmutable      bool     `json:"immutable"`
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

func printRule(command *cobra.Command, rule *freshness.Rule) error {
	return printResult(command, newRuleRecord(rule), "%s  %v", formatPath(rule.Prefix), rule)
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
		Use: "set s3://BUCKET/PREFIX (--staleness DURATION | --immutable)", Short: "Give a prefix a freshness rule", Args: cobra.ExactArgs(1),
	}
	var rule freshness.Rule
	command.Flags().DurationVar(&rule.Staleness, "staleness", 0,
		"how long a direct overwrite or delete may stay invisible, up to 24h; 0 makes every read strict")
	command.Flags().BoolVar(&rule.IsImmutable, "immutable", false,
		"promise that existing files never change, and refuse overwrites and deletes through the cache")
	return runWithPrefixes(command, func(cluster *router.Router, prefixes []object.Path) error {
		if command.Flags().Changed("staleness") == rule.IsImmutable {
			return errors.New("expected either --staleness or --immutable; `ringcache policy rm` removes a rule")
		}
		rule.Prefix = prefixes[0]
		if err := preload.SetFreshness(command.Context(), cluster, rule.Prefix, &rule); err != nil {
			return err
		}
		return printRule(command, &rule)
	})
}

func newPolicyLsCommand() *cobra.Command {
	command := &cobra.Command{Use: "ls", Short: "List the freshness rules", Args: cobra.NoArgs}
	return runWithPrefixes(command, func(cluster *router.Router, _ []object.Path) error {
		rules, err := preload.ListFreshness(command.Context(), cluster)
		for index := 0; err == nil && index < len(rules); index++ {
			err = printRule(command, &rules[index])
		}
		return err
	})
}

func newPolicyRmCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rm s3://BUCKET/PREFIX", Short: "Remove the freshness rule of a prefix; its pin stays", Args: cobra.ExactArgs(1),
	}
	return runWithPrefixes(command, func(cluster *router.Router, prefixes []object.Path) error {
		rules, err := preload.ListFreshness(command.Context(), cluster)
		if err == nil { // An earlier attempt can have removed the rule without bringing that into force.
			err = preload.SetFreshness(command.Context(), cluster, prefixes[0], nil)
		}
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(rules, func(rule freshness.Rule) bool { return rule.Prefix == prefixes[0] }) {
			return wrapPathError(prefixes[0], errors.New("no rule has exactly this prefix: `ringcache policy ls` lists them"))
		}
		return printPrefixes(command, prefixes, "removed the rule of ")
	})
}
