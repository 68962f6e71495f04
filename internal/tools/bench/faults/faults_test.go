package faults

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/bench"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestDefaultLoadOn72WorkersIsTheReferenceLoad(t *testing.T) {
	config := Config{Scenario: ScenarioPeak, Cluster: localcluster.Options{WorkerCount: 72}}
	expected := strings.Fields("--prefixes=20 --write-rate=48 --clients=1200 --callers-per-connection=32 --rate=96000 --files=100000000")
	if arguments := config.listLoadArguments(); !slices.Equal(arguments, expected) {
		t.Errorf("arguments are %v, expected %v", arguments, expected)
	}
}

func TestTimelineKillsAndRestartsAZoneUnderLoad(t *testing.T) {
	longtest.Require(t)
	clustertest.AcquireSlot(t)
	binary, directory := clustertest.BuildBinary(t), t.TempDir()
	result, err := Run(t.Context(), Config{
		Cluster: localcluster.Options{
			Binary: binary, WorkerCount: 3, ZoneCount: 3, DataDirectory: directory, WorkerArguments: []string{"--memory-limit=256MiB", "--disk-limit=0"},
		},
		Binary: binary, WorkerThreadCount: 2, Scenario: ScenarioPeak, Protocol: bench.ProtocolS3, GatewayCount: 1, Rate: 400, Files: 2000,
		Ramp: 2 * time.Second, Phases: []meter.Phase{{Name: "zone", Duration: 3 * time.Second}, {Name: "rejoin", Duration: 3 * time.Second}},
	})
	clustertest.RequireNoError(t, err)
	if last := result.Phases[len(result.Phases)-1]; len(result.Phases) != 3 || last.MeanPercent == 0 || last.WorkerCores == 0 {
		t.Errorf("expected three phases, and operations and CPU time in the last:\n%s", meter.FormatPhases(result.Phases))
	}
	for name, expected := range map[string]int{"worker-1": 1, "worker-2": 2} {
		log := (&localcluster.Process{LogPath: directory + "/logs/" + name + ".log"}).ReadLogTail(1 << 30)
		if count := strings.Count(log, "worker started"); count != expected {
			t.Errorf("%s has started %d times, expected %d:\n%s", name, count, expected, log)
		}
	}
}
