package faultsuite

import (
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/verify"
)

func selectFaults(t *testing.T, names ...string) []fault {
	faults := slices.DeleteFunc(slices.Concat(workerFaults, networkFaults, storeFaults, ringFaults), func(f fault) bool { return !slices.Contains(names, f.name) })
	if len(faults) != len(names) {
		t.Fatalf("found %d of the faults %q", len(faults), names)
	}
	return faults
}

// Strict readers reveal direct writes early, so they would weaken TestFaults. The checker gives them a bound of zero.
func TestStrictReadsUnderFaults(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	faults := selectFaults(t, "kill -9", "pause past both leases", "worker cut off from peers", "store loses and delays")
	h := startHarness(t, harnessOptions{workerCount: 3, readerCount: 2, stalenessBound: 8 * time.Second, readInterval: 10 * time.Millisecond})
	h.workload.StrictReaderCount = 4
	report := h.runSession(faults, h.newFaultTargetRotation(), func(fault, *window) {})
	for _, operation := range []verify.Operation{verify.OperationStrictStat, verify.OperationStrictGet, verify.OperationStrictList} {
		if stats := report.Operations[operation]; stats.Count == stats.ErrorCount {
			t.Errorf("no %s has succeeded", operation)
		}
	}
	t.Log(report)
}
