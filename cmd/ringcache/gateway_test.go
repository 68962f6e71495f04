package main

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestGatewayLimitsItsHeap(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1})
	adminAddress, err := cluster.ReserveAddress()
	requireNoError(t, err)
	gateway := clustertest.NewProcess(t, cluster, "gateway", "gateway", "--listen=127.0.0.1:0", "--admin-listen", adminAddress, "--read-ahead-limit=64MiB")
	gateway.ReadyURL = "http://" + adminAddress + "/readyz"
	requireNoError(t, gateway.Restart(t.Context()))
	metrics := &localcluster.Worker{Process: gateway, AdminEndpoint: "http://" + adminAddress}
	storetest.WaitUntil(t, "the heap limit is under 272 MiB", func() bool {
		return clustertest.GetMetric(t, metrics, "go_gc_gomemlimit_bytes") < 272<<20
	})
}
