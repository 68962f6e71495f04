package faultsuite

import (
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/history"
	"github.com/loxbridge/ringcache/internal/tools/verify"
)

// The workload must tell workers that keep the default bound from workers whose bound is half as long again.
func TestWorkloadChecksTheStalenessBound(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	const checkedBound, duration = 30 * time.Second, 50 * time.Second
	for _, workerBound := range []time.Duration{checkedBound, 45 * time.Second} {
		t.Run(workerBound.String(), func(t *testing.T) {
			t.Parallel()
			h := startHarness(t, harnessOptions{workerCount: 3, readerCount: 2, stalenessBound: workerBound, readInterval: 10 * time.Millisecond})
			h.workload.StalenessBound = checkedBound
			h.openWindow(nil)
			session, err := verify.Start(t.Context(), h.workload)
			h.check(err)
			time.Sleep(duration)
			report, err := session.Stop(t.Context())
			h.check(err)
			t.Logf("%d violations in %d requests", report.ViolationCount, report.CheckedCount)
			hasOtherViolation := slices.ContainsFunc(report.Violations, func(v history.Violation) bool { return v.Promise != history.P3 })
			if isExpected := workerBound > checkedBound; hasOtherViolation || (report.ViolationCount > 0) != isExpected {
				t.Errorf("expected violations of P3 only, and only for a bound above %v:\n%v", checkedBound, report)
			}
		})
	}
}
