package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// A proxy changes a header of old objects without a write.
func TestPrefixSyncEndsFinalAttributes(t *testing.T) {
	t.Parallel()
	const header = "x-amz-server-side-encryption"
	var value atomic.Pointer[string]
	value.Store(new("first"))
	f := newFixture(t, clustertest.Start(t, localcluster.Options{
		WorkerCount: 3, EmulatorArguments: emulator.Settings{}.Arguments(),
		ConfigureWorker: func(cluster *localcluster.Cluster, worker *localcluster.Worker) {
			target, _ := url.Parse(cluster.StoreEndpoint)
			reverseProxy := httputil.NewSingleHostReverseProxy(target)
			reverseProxy.ModifyResponse = func(response *http.Response) error {
				response.Header.Set(header, *value.Load())
				return nil
			}
			proxy := httptest.NewServer(reverseProxy)
			t.Cleanup(proxy.Close)
			worker.Arguments = append(worker.Arguments, "--store-endpoint", proxy.URL, "--store-name", cluster.StoreEndpoint)
		},
	}))
	keys := getKeys(f.addCachedFiles())
	syncHeader := func(changed string) {
		value.Store(&changed)
		f.syncPrefix("d/")
	}
	expectHeader := func() {
		t.Helper()
		f.native.List(f.native.NewListRequest("d/", "")) // so that no lookup needs a HEAD
		for _, key := range keys {
			if actual := f.workers[0].Head(key).Attributes.Get(header); actual != *value.Load() {
				t.Errorf("%s has %s: %q, expected %q", key, header, actual, *value.Load())
			}
		}
	}
	expectHeader()
	syncHeader("second")
	expectHeader()

	absent := f.cluster.Workers[1]
	absent.Kill()
	syncHeader("third")
	f.check(absent.Start())
	f.check(f.cluster.WaitUntilReady(f.ctx))
	expectHeader()
}
