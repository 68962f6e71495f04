package faultsuite

import (
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// This is the long run's first kind of fault and its load, beside a busy process on each core.
func TestKnownIssueCrashWithoutSpareCPUExceedsTheDelayLimit(t *testing.T) {
	if *longDuration == 0 {
		t.Skip("set -long to run it")
	}
	h := startHarness(t, harnessOptions{workerCount: 5, readerCount: *readerCount, stalenessBound: 30 * time.Second})
	waitForBenchmark, selectFaultTarget := h.startBenchmark(*longDuration, *benchRate), h.newFaultTargetRotation()
	h.startBusyProcesses()
	var slowestRead time.Duration
	for end := time.Now().Add(*longDuration); time.Now().Before(end); {
		h.runSession(slices.Repeat(workerFaults[:1], faultsPerSession), selectFaultTarget, func(f fault, w *window) {
			t.Logf("%-28s %v", f.name, w.impact)
			slowestRead = max(slowestRead, w.slowestRead.Duration)
		})
	}
	waitForBenchmark()
	knownissue.CheckRace(t, slowestRead <= crashDelayLimit, "no read takes over 2 s after a crash")
}
