package verify_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/tools/verify"
)

func TestCommand(t *testing.T) {
	longtest.Require(t)
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 2})
	arguments := []string{"verify", "--readers=1", "--s3-endpoints", cluster.Workers[0].S3Endpoint + ",http://" + clustertest.StartGateway(t, cluster)}

	var report verify.Report
	output := clustertest.RunCommand(t, cluster, append(arguments, "--duration=3s", "--json")...)
	if err := json.Unmarshal([]byte(output), &report); err != nil ||
		report.Operations[verify.OperationGet].Count == 0 || report.Operations[verify.OperationStrictGet].Count == 0 {
		t.Errorf("output is %q (%v), expected a report with cached and strict reads", output, err)
	}

	// The cluster's bound is 30 s, so it cannot keep a shorter one.
	failure, err := clustertest.NewCommand(t, cluster, append(arguments, "--duration=3s", "--staleness-bound=500ms")...).CombinedOutput()
	if err == nil || !strings.Contains(string(failure), "P3 violated") || !strings.Contains(string(failure), "the store kept every promise") {
		t.Errorf("error is %v, expected a violation of P3 by the cache alone in:\n%s", err, failure)
	}
}
