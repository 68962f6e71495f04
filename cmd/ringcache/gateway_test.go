package main

import (
	"testing"
	"time"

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

func TestGatewayWatchesItsCertificate(t *testing.T) {
	t.Parallel()
	cluster, authority := clustertest.Start(t, localcluster.Options{WorkerCount: 1}), clustertest.NewAuthority(t)
	adminAddress, err := cluster.ReserveAddress()
	requireNoError(t, err)
	newGateway := func(lifetime time.Duration) *localcluster.Process {
		serverArguments := authority.WriteCertificate(lifetime)[1:] // --tls-ca would apply to the worker, which has no TLS.
		return clustertest.NewProcess(t, cluster, "gateway",
			append([]string{"gateway", "--listen=127.0.0.1:0", "--admin-listen", adminAddress}, serverArguments...)...)
	}
	gateway := newGateway(time.Hour)
	gateway.ReadyURL = "http://" + adminAddress + "/readyz"
	requireNoError(t, gateway.Restart(t.Context()))
	metrics := &localcluster.Worker{Process: gateway, AdminEndpoint: "http://" + adminAddress}
	expiry := time.Unix(int64(clustertest.GetMetric(t, metrics, "ringcache_tls_certificate_expiry_timestamp_seconds")), 0)
	if remaining := time.Until(expiry); remaining < 50*time.Minute || remaining > time.Hour {
		t.Errorf("the metric gives the certificate %v, expected about an hour", remaining)
	}
	gateway.Kill()

	gateway = newGateway(5 * time.Second)
	requireNoError(t, gateway.Start())
	waitForLog(t, gateway, "expired at")
	if err := gateway.Wait(); err == nil {
		t.Error("the gateway has exited with status 0, expected a failure")
	}
}
