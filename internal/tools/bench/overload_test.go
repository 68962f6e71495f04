package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// The scheduler's own tests check the targets for throughput and recovery, in virtual time.
func TestOverloadChangesNoRingAndLeavesNoWork(t *testing.T) {
	longtest.Require(t)
	if testing.Short() {
		t.Skip("takes 45 s")
	}
	t.Parallel()
	environment := startCluster(t, localcluster.Options{WorkerArguments: []string{"--memory-limit=256MiB"}, WaitsForStoreLease: true})
	options := overloadSuite.Defaults
	options.Duration, options.Clients = 1500*time.Millisecond, 2048
	options.Phases = []string{phaseThrottled, phaseSaturated, phaseSlow, phaseFewConnections}
	reports, err := runAndCollect(t, overloadSuite, environment, options)
	if err != nil {
		t.Fatal(err)
	}
	for _, report := range reports {
		if report.RingChanges > 0 || (strings.HasSuffix(report.Name, "/excess") && report.Figures["useful_operations_per_second"] == 0) {
			t.Errorf("expected progress and no ring change:\n%s", report.FormatTable())
		}
	}
	storetest.WaitUntil(t, "no store request waits or holds a connection", func() bool {
		r := &run{Environment: environment}
		return r.sumMetric(t.Context(), "ringcache_store_queued_requests")+r.sumMetric(t.Context(), "ringcache_store_active_connections") == 0
	})
}
