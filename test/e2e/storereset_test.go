package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestKnownIssueProxyThatClosesStoreConnectionsFailsReads(t *testing.T) {
	t.Parallel()
	var isClosing atomic.Bool
	f := newFixture(t, clustertest.Start(t, localcluster.Options{
		EmulatorArguments: emulator.Settings{}.Arguments(),
		ConfigureWorker: func(cluster *localcluster.Cluster, worker *localcluster.Worker) {
			if worker.Index > 0 {
				return
			}
			target, _ := url.Parse(cluster.StoreEndpoint)
			reverseProxy := httputil.NewSingleHostReverseProxy(target)
			proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				if isClosing.Load() {
					panic(http.ErrAbortHandler)
				}
				reverseProxy.ServeHTTP(response, request)
			}))
			t.Cleanup(proxy.Close)
			worker.Arguments = append(worker.Arguments, "--store-endpoint", proxy.URL)
		},
	}))
	keys := getKeys(f.addDataset("prefix=d/,count=60,size=100"))
	isClosing.Store(true)
	var reads errgroup.Group
	for _, key := range keys {
		reads.Go(func() error {
			_, _, err := f.workers[1].TryGet(key, object.GetOptions{})
			return err
		})
	}
	knownissue.Check(t, reads.Wait() == nil, "reads wait for the takeover of a worker whose store connections are accepted and closed")
}
