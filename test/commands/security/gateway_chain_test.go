package security

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestGatewayReportsFirstExpiryOfItsChain(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1})
	issuer := clustertest.NewAuthorityWithLifetime(t, time.Hour)
	serverArguments := issuer.WriteCertificate(24 * time.Hour)[1:] // --tls-ca would apply to the worker, which has no TLS.
	chainPath := strings.TrimPrefix(serverArguments[0], "--tls-cert=")
	clustertest.RequireNoError(t, os.WriteFile(chainPath, append(must.Get(os.ReadFile(chainPath)), must.Get(os.ReadFile(issuer.Path))...), 0o600))
	adminAddress := must.Get(cluster.ReserveAddress())
	gateway := clustertest.NewProcess(t, cluster, "gateway",
		append([]string{"gateway", "--listen=127.0.0.1:0", "--admin-listen", adminAddress}, serverArguments...)...)
	gateway.ReadyURL = "http://" + adminAddress + "/readyz"
	clustertest.RequireNoError(t, gateway.Restart(t.Context()))
	metrics := &localcluster.Worker{Process: gateway, AdminEndpoint: "http://" + adminAddress}
	expiry := time.Unix(int64(clustertest.GetMetric(t, metrics, "ringcache_tls_certificate_expiry_timestamp_seconds")), 0)
	if remaining := time.Until(expiry); remaining < 50*time.Minute || remaining > time.Hour {
		t.Errorf("the metric gives the chain %v, expected about an hour", remaining)
	}
}
