//go:build peers

package compare

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/bench"
	"github.com/loxbridge/ringcache/internal/bench/meter"
	"github.com/loxbridge/ringcache/internal/localcluster/clustertest"
)

// A peer whose configuration did not cache would make every comparison look better than it is.
func TestPeersServeTheMixFromTheirCaches(t *testing.T) {
	clustertest.AcquireSlot(t)
	config := Config{
		Scenario: bench.Scenarios[0], Options: bench.Scenarios[0].Defaults, Servers: []string{ServerNginx, ServerVarnish, ServerStore}, Rounds: 1,
		Binary: clustertest.BuildBinary(t), WorkerCount: 1, CacheSize: 512 << 20, DataDirectory: t.TempDir(), PeerDirectory: t.TempDir(),
	}
	options := &config.Options
	options.Files, options.Rate, options.WriteRate, options.Clients, options.Ramp, options.Duration = 200, 500, 0, 32, 0, time.Second
	result, err := Run(t.Context(), config, func(*meter.Report) {})
	if err != nil || len(result.Rows) != len(config.Servers) {
		t.Fatalf("error is %v and result is %+v, expected one row per server", err, result)
	}
	for _, row := range result.Rows {
		isCaching := row.StorePerThousand[0] < 100
		if row.PerSecond[0] == 0 || row.Errors+row.WrongAnswers != 0 || isCaching != (row.Server != ServerStore) {
			t.Errorf("server %s: expected verified operations, and hits unless it is the store:\n%s", row.Server, result.FormatTable())
		}
	}
}
