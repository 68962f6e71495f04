package e2e

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/worker/nodehost"
)

type openedInFaultKey struct{}

func TestReadsOutlastProxyThatClosesStoreConnections(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	// The ring's polls use connections that stay open, so they go on if only new connections are closed.
	for name, keepsPolls := range map[string]bool{"All": false, "ExceptOpenPollConnections": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkReadsOutlastClosingProxy(t, keepsPolls)
		})
	}
}

func checkReadsOutlastClosingProxy(t *testing.T, keepsPolls bool) {
	var isClosing atomic.Bool
	f := newFixture(t, clustertest.Start(t, localcluster.Options{
		EmulatorArguments: emulator.Settings{}.Arguments(),
		ConfigureWorker: func(cluster *localcluster.Cluster, worker *localcluster.Worker) {
			if worker.Index > 0 {
				return
			}
			target, _ := url.Parse(cluster.StoreEndpoint)
			reverseProxy := httputil.NewSingleHostReverseProxy(target)
			proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				isKept := keepsPolls && request.Context().Value(openedInFaultKey{}) == false && strings.HasSuffix(request.URL.Path, nodehost.DocumentName)
				if isClosing.Load() && !isKept {
					panic(http.ErrAbortHandler)
				}
				reverseProxy.ServeHTTP(response, request)
			}))
			proxy.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
				return context.WithValue(ctx, openedInFaultKey{}, isClosing.Load())
			}
			proxy.Start()
			t.Cleanup(proxy.Close)
			worker.Arguments = append(worker.Arguments, "--store-endpoint", proxy.URL, "--store-name", cluster.StoreEndpoint)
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
	if err := reads.Wait(); err != nil {
		t.Errorf("a read failed instead of waiting for the takeover of the worker behind the proxy: %v", err)
	}
}
