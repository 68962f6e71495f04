package history

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
)

func changeRule(policy *freshness.Policy, prefix object.Path, value string) *freshness.Policy {
	rules := slices.DeleteFunc(slices.Clone(policy.GetRules()), func(rule freshness.Rule) bool { return rule.Prefix == prefix })
	if value != "none" {
		rules = append(rules, freshness.Rule{Prefix: prefix, Staleness: time.Duration(parseVersion(value)) * time.Second, IsImmutable: value == "immutable"})
	}
	slices.SortFunc(rules, func(a, b freshness.Rule) int { return cmp.Compare(a.Prefix, b.Prefix) })
	return &freshness.Policy{Version: policy.GetVersion() + 1, Rules: rules}
}

func TestEachPathHasItsOwnRule(t *testing.T) {
	const overwritten = "rule d/ 100; put d/k 1; direct d/k 2; "
	for _, test := range []struct {
		name     string
		expected Promise
		script   string
	}{
		{"within a long rule", "", overwritten + "wait 99; read d/k 1"},
		{"past a long rule", P3, overwritten + "wait 100; read d/k 1"},
		{"outside the prefix", P3, "rule d/ 100; put e 1; direct e 2; wait 30; read e 1"},
		{"nested rule", P3, overwritten + "rule d/k 5; wait 5; read d/k 1"},
		{"listing under a long rule", P3, overwritten + "wait 30; list d/ - -; last d/k=1"},
		{"directory under a long rule", P3, "rule d/ 100; put d/k 1; direct d/k 0; wait 30; list - / -; last d/"},
		{"new file under a long rule", P3, "rule d/ 100; direct d/k 1; wait 30; read d/k 0"},
		{"marker under a long rule", P3, "rule d/ 100; put d/_SUCCESS 1; direct d/_SUCCESS 2; wait 30; read d/_SUCCESS 1"},
		{"sync under a long rule", P3, overwritten + "sync d/k; read d/k 1"},
		{"going back under a long rule", P2, overwritten + "read d/k 2; read d/k 1"},
		{"long rule orders no concurrent writes", "", "rule d/ 100; beginput d/k 1; direct d/k 2; wait 40; read d/k 1; read d/k 2"},
		{"write before the rule", P3, "put d/k 1; direct d/k 2; rule d/ 100; wait 30; read d/k 1"},
		{"change of another prefix", "", overwritten + "rule e/ 0; wait 40; read d/k 1"},
		{"rule removed", P3, overwritten + "wait 30; rule d/ none; read d/k 1"},
		{"removal in progress", "", overwritten + "wait 30; beginrule d/ none; read d/k 1; begin; endrule; end d/k 1"},
		{"rule removed and set again", P3, overwritten + "wait 30; rule d/ none; rule d/ 100; read d/k 1"},
		{"removal that can have been skipped", "", overwritten + "wait 30; beginrule d/ none; rule d/ 100; read d/k 1"},
		{"old version among many writes", "", overwritten + "wait 40; " + strings.Repeat("direct d/k 3; ", 99) + "read d/k 1"},

		{"strict rule", P3, "rule d/ 0; put d/k 1; direct d/k 2; read d/k 1"},
		{"strict rule in progress", "", "put d/k 1; beginrule d/ 0; direct d/k 2; read d/k 1"},
		{"within a short rule", "", "rule d/ 5; direct d/k 1; wait 4; list d/ - -; last"},
		{"past a short rule", P3, "rule d/ 5; direct d/k 1; wait 5; list d/ - -; last"},
		{"short rule below a common prefix", "", "rule d/ 0; direct d/k 1; list - / -; last; put d/k 2; direct d/k 0; list - / -; last d/"},
		{"short rule above an omitted common prefix", P3, "rule d/ 0; direct d/e/k 1; list d/ / -; last"},
		{"short rule above a listed common prefix", P3, "rule d/ 0; put d/e/k 1; direct d/e/k 0; list d/ / -; last d/e/"},

		{"immutable file overwritten", Immutability, "rule d/ immutable; put d/k 1; put d/k 2"},
		{"immutable file deleted", Immutability, "rule d/ immutable; direct d/k 1; put d/k 0"},
		{"absent immutable file deleted and created", "", "rule d/ immutable; direct d/k 1; direct d/k 0; put d/k 0; put d/k 2"},
		{"immutable marker overwritten", "", "rule d/ immutable; put d/_SUCCESS 1; put d/_SUCCESS 2"},
		{"overwrite that began before the rule", "", "put d/k 1; beginput d/k 2; rule d/ immutable; ack 2"},
	} {
		t.Run(test.name, func(t *testing.T) { checkScript(t, test.script, test.expected) })
	}
}
