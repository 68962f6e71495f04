package faultsuite

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/verify"
)

// A change of the rules ends sources early, so it would weaken TestFaults. The checker gives each path its own rule.
func TestRulesChangeUnderFaults(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	faults := selectFaults(t, "kill -9", "pause past both leases", "worker cut off from peers", "ring document deleted")
	h := startHarness(t, harnessOptions{workerCount: 3, readerCount: 2, stalenessBound: 4 * time.Second, readInterval: 10 * time.Millisecond})
	h.workload.ChangesRules = true
	report := h.runSession(faults, h.newFaultTargetRotation(), func(fault, *window) {})
	if stats := report.Operations[verify.OperationRuleChange]; stats.Count == stats.ErrorCount {
		t.Error("no change of a rule has succeeded")
	}
	if rules, err := h.workload.Rules.ListRules(t.Context()); err != nil || len(rules) > 0 {
		t.Errorf("the session has left the rules %v (%v), expected none", rules, err)
	}
	t.Log(report)
}
