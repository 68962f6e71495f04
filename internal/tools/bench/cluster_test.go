package bench

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func startCluster(t *testing.T, options localcluster.Options) Environment {
	cluster := clustertest.Start(t, options)
	environment := Environment{
		NativeEndpoints: cluster.NativeAddresses(), S3Endpoints: cluster.S3Endpoints(), StoreEndpoint: cluster.StoreEndpoint, Bucket: cluster.Bucket,
		AccessKeyID: cluster.AccessKeyID, SecretAccessKey: cluster.Secret, Region: localcluster.Region, StalenessBound: 30 * time.Second,
	}
	for _, worker := range cluster.Workers {
		environment.AdminEndpoints = append(environment.AdminEndpoints, worker.AdminEndpoint)
	}
	return environment
}

func TestEveryScenarioRunsOnAClusterWithoutAWrongAnswer(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	environment := startCluster(t, localcluster.Options{})
	t.Run("too many connections", func(t *testing.T) {
		options := getSmallOptions(Scenarios[0])
		options.Protocol, options.Clients, options.CallersPerConnection = ProtocolNative, math.MaxInt32, 1
		if _, err := runAndCollect(t, Scenarios[0], environment, options); err == nil || !strings.Contains(err.Error(), "--callers-per-connection") {
			t.Errorf("error is %v, expected it to name --callers-per-connection", err)
		}
	})
	for _, scenario := range Scenarios {
		if scenario == overloadSuite {
			continue // It has a test of its own.
		}
		t.Run(scenario.Name, func(t *testing.T) {
			options := getSmallOptions(scenario)
			options.Protocol, options.Duration = ProtocolBoth, 500*time.Millisecond
			if slices.Contains(patternScenarios, scenario) {
				options.Duration = 200 * time.Millisecond
			}
			if options.Clients == 1 {
				options.Protocol = ProtocolNative
			}
			reports, err := runAndCollect(t, scenario, environment, options)
			if err != nil || len(reports) == 0 {
				t.Fatalf("error is %v, with %d reports", err, len(reports))
			}
			first := reports[0]
			if len(first.Workers) != len(environment.AdminEndpoints) || first.Workers[0].ResidentBytes == 0 || (first.Summary.Operations == 0 && scenario.Name != "idle") {
				t.Errorf("expected operations and the usage of every worker:\n%s", first.FormatTable())
			}
		})
	}
}
