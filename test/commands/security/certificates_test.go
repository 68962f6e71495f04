package security

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestWorkerExitsWhenItsAuthorityExpires(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, EmulatorArguments: clustertest.FastStoreArguments})
	worker := cluster.Workers[0]
	clustertest.RequireNoError(t, worker.Stop(t.Context()))
	worker.Arguments = append(worker.Arguments, clustertest.NewAuthorityWithLifetime(t, 5*time.Second).WriteCertificate(time.Hour)...)
	// A slow start can miss the authority's lifetime, and then gives the second message twice.
	for _, message := range []string{"expired at", `"CN=test authority" in the chain of --tls-cert and --tls-ca expired`} {
		clustertest.RequireNoError(t, worker.Start())
		clustertest.WaitForLog(t, worker.Process, message)
		if err := worker.Wait(); err == nil {
			t.Error("the worker has exited with status 0, expected a failure")
		}
	}
}

func TestWorkerLeavesWhenItsCertificateExpires(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	authority := clustertest.NewAuthority(t)
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 2, EmulatorArguments: clustertest.FastStoreArguments, WorkerArguments: authority.WriteCertificate(time.Hour),
	})
	expiring := cluster.Workers[1]
	clustertest.RequireNoError(t, expiring.Stop(t.Context()))
	expiring.Arguments = append(expiring.Arguments, authority.WriteCertificate(15*time.Second)...)
	clustertest.RequireNoError(t, expiring.Start())
	clustertest.WaitForLog(t, expiring.Process, "ringcache: the certificate of --tls-cert expired")
	if err := expiring.Wait(); err == nil {
		t.Error("the worker has exited with status 0, expected a failure")
	}
	source := clustertest.WriteTemporaryFile(t, []byte("content"))
	for index := range 5 {
		clustertest.RunCommand(t, cluster, "cp", "--tls-ca", authority.Path, source, fmt.Sprint("s3://sample/", index))
	}
	clustertest.RequireNoError(t, expiring.Start())
	clustertest.WaitForLog(t, expiring.Process, ".pem expired at")
}

// startWriteAtExpiringWorker starts a slow write at one of two workers, whose certificate ends at expiry. The certificate of
// the other is valid for successorLifetime.
func startWriteAtExpiringWorker(t *testing.T, successorLifetime time.Duration) (_ *localcluster.Worker, expiry time.Time, finishWrite func()) {
	const lifetime = 25 * time.Second
	authority := clustertest.NewAuthority(t)
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, EmulatorArguments: clustertest.FastStoreArguments, WorkerArguments: authority.WriteCertificate(successorLifetime),
		ConfigureWorker: func(_ *localcluster.Cluster, worker *localcluster.Worker) {
			if worker.Index == 1 {
				worker.Arguments, expiry = append(worker.Arguments, authority.WriteCertificate(lifetime)...), time.Now().Add(lifetime)
			}
		},
	})
	expiring, err := cluster.AddWorker()
	clustertest.RequireNoError(t, err)
	clustertest.RequireNoError(t, expiring.WaitUntilReady(t.Context()))
	clientTLS, err := config.LoadClientTLS(authority.Path)
	clustertest.RequireNoError(t, err)
	writer := native.NewRemote(expiring.NativeAddress, rpc.DialConfig{KeyID: cluster.AccessKeyID, Secret: cluster.Secret, TLS: clientTLS})
	t.Cleanup(writer.Close)
	release := make(chan struct{})
	var group errgroup.Group
	group.Go(func() error {
		body := clustertest.NewSlowBody(make(chan struct{}, 1), release)
		_, err := writer.Put(t.Context(), "sample/file", object.Body{Reader: body, Size: clustertest.SlowBodySize}, object.PutOptions{Confirmer: object.LocalCaller})
		return err
	})
	return expiring, expiry, func() {
		close(release)
		clustertest.RequireNoError(t, group.Wait())
	}
}

func TestLongWriteDoesNotKeepExpiredWorkerInRing(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	const drainTimeout = 20 * time.Second
	expiring, expiry, finishWrite := startWriteAtExpiringWorker(t, time.Hour)
	clustertest.WaitForLog(t, expiring.Process, "msg=drained")
	if delay := time.Since(expiry); delay > drainTimeout*3/4 {
		t.Errorf("the worker left the ring %v after the expiry, expected about 2 s", delay)
	}
	finishWrite()
}

func TestKnownIssueExpiredWorkerHasNoSuccessor(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	expiring, expiry, finishWrite := startWriteAtExpiringWorker(t, 10*time.Minute)
	time.Sleep(time.Until(expiry.Add(10 * time.Second)))
	hasLeft := strings.Contains(expiring.ReadLogTail(1<<20), "msg=drained")
	finishWrite()
	knownissue.Check(t, hasLeft, "a worker leaves the ring at its certificate's expiry, also if the others expire within 15 minutes")
}

func TestStaggeredCertificateExpiriesFailNoAcceptedWrite(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	const firstLifetime, interval, workerCount, writeCount = 25 * time.Second, 4 * time.Second, 4, 6
	authority := clustertest.NewAuthority(t)
	var firstExpiry time.Time
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: workerCount, EmulatorArguments: clustertest.FastStoreArguments,
		ConfigureWorker: func(_ *localcluster.Cluster, worker *localcluster.Worker) {
			if worker.Index == 0 {
				firstExpiry = time.Now().Add(firstLifetime)
			}
			worker.Arguments = append(worker.Arguments, authority.WriteCertificate(time.Until(firstExpiry)+time.Duration(worker.Index)*interval)...)
		},
	})
	clientTLS, err := config.LoadClientTLS(authority.Path)
	clustertest.RequireNoError(t, err)
	transport := &http.Transport{TLSClientConfig: clientTLS}
	defer transport.CloseIdleConnections()
	release := make(chan struct{})
	var group errgroup.Group
	for _, worker := range cluster.Workers {
		for index := range writeCount {
			url := fmt.Sprintf("%s/sample/d%d/%s", strings.Replace(worker.S3Endpoint, "http:", "https:", 1), index, worker.Name)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, clustertest.NewSlowBody(make(chan struct{}, 1), release))
			clustertest.RequireNoError(t, err)
			request.ContentLength = clustertest.SlowBodySize
			request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
			credentials := aws.Credentials{AccessKeyID: cluster.AccessKeyID, SecretAccessKey: cluster.Secret}
			clustertest.RequireNoError(t, v4.NewSigner().SignHTTP(t.Context(), credentials, request, "UNSIGNED-PAYLOAD", "s3", localcluster.Region, time.Now()))
			group.Go(func() error {
				response, err := transport.RoundTrip(request)
				if err != nil {
					return err
				}
				defer response.Body.Close()
				if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
					return fmt.Errorf("PUT %s returned %s: %s", url, response.Status, body)
				}
				return nil
			})
		}
	}
	time.Sleep(time.Until(firstExpiry.Add(workerCount * interval)))
	close(release)
	clustertest.RequireNoError(t, group.Wait())
}

func TestGatewayWatchesItsCertificate(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster, authority := clustertest.Start(t, localcluster.Options{WorkerCount: 1}), clustertest.NewAuthority(t)
	adminAddress, err := cluster.ReserveAddress()
	clustertest.RequireNoError(t, err)
	newGateway := func(lifetime time.Duration) *localcluster.Process {
		serverArguments := authority.WriteCertificate(lifetime)[1:] // --tls-ca would apply to the worker, which has no TLS.
		return clustertest.NewProcess(t, cluster, "gateway",
			append([]string{"gateway", "--listen=127.0.0.1:0", "--admin-listen", adminAddress}, serverArguments...)...)
	}
	gateway := newGateway(time.Hour)
	gateway.ReadyURL = "http://" + adminAddress + "/readyz"
	clustertest.RequireNoError(t, gateway.Restart(t.Context()))
	metrics := &localcluster.Worker{Process: gateway, AdminEndpoint: "http://" + adminAddress}
	expiry := time.Unix(int64(clustertest.GetMetric(t, metrics, "ringcache_tls_certificate_expiry_timestamp_seconds")), 0)
	if remaining := time.Until(expiry); remaining < 50*time.Minute || remaining > time.Hour {
		t.Errorf("the metric gives the certificate %v, expected about an hour", remaining)
	}
	gateway.Kill()

	gateway = newGateway(5 * time.Second)
	clustertest.RequireNoError(t, gateway.Start())
	clustertest.WaitForLog(t, gateway, "expired at")
	if err := gateway.Wait(); err == nil {
		t.Error("the gateway has exited with status 0, expected a failure")
	}
}
