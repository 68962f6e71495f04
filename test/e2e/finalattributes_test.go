package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

const proxiedHeader = "x-amz-server-side-encryption"

// headerFixture has a proxy in front of the store, which changes a header of old objects without a write.
type headerFixture struct {
	*fixture
	keys  []string
	value atomic.Pointer[string]
	// requestCount counts the HEADs and GETs of keys.
	requestCount atomic.Int64
}

func startHeaderFixture(t *testing.T) *headerFixture {
	t.Parallel()
	f := new(headerFixture)
	f.value.Store(new("first"))
	f.fixture = newFixture(t, clustertest.Start(t, localcluster.Options{
		WorkerCount: 3, EmulatorArguments: emulator.Settings{}.Arguments(),
		ConfigureWorker: func(cluster *localcluster.Cluster, worker *localcluster.Worker) {
			target, _ := url.Parse(cluster.StoreEndpoint)
			reverseProxy := httputil.NewSingleHostReverseProxy(target)
			reverseProxy.ModifyResponse = func(response *http.Response) error {
				if strings.Contains(response.Request.URL.Path, "/d/") {
					f.requestCount.Add(1)
				}
				response.Header.Set(proxiedHeader, *f.value.Load())
				return nil
			}
			proxy := httptest.NewServer(reverseProxy)
			t.Cleanup(proxy.Close)
			worker.Arguments = append(worker.Arguments, "--store-endpoint", proxy.URL, "--store-name", cluster.StoreEndpoint)
		},
	}))
	return f
}

func (f *headerFixture) syncHeader(changed string) {
	f.value.Store(&changed)
	f.syncPrefix("d/")
}

// expectHeader returns the number of store requests that it has taken.
func (f *headerFixture) expectHeader() (requestCount int64) {
	f.T.Helper()
	before := f.requestCount.Load()
	f.native.List(f.native.NewListRequest("d/", "")) // so that no lookup needs a HEAD
	for _, key := range f.keys {
		if actual := f.workers[0].Head(key).Attributes.Get(proxiedHeader); actual != *f.value.Load() {
			f.T.Errorf("%s has %s: %q, expected %q", key, proxiedHeader, actual, *f.value.Load())
		}
	}
	return f.requestCount.Load() - before
}

func (f *headerFixture) startWorker(worker *localcluster.Worker) {
	f.check(worker.Start())
	f.check(f.cluster.WaitUntilReady(f.ctx))
}

func TestPrefixSyncEndsFinalAttributes(t *testing.T) {
	f := startHeaderFixture(t)
	f.keys = getKeys(f.addCachedFiles())
	f.expectHeader()
	f.syncHeader("second")
	f.expectHeader()

	absent := f.cluster.Workers[1]
	absent.Kill()
	f.syncHeader("third")
	f.startWorker(absent)
	f.expectHeader()
}

func TestFinalAttributesOutlastARestartButNoSyncDuringIt(t *testing.T) {
	longtest.Require(t)
	f := startHeaderFixture(t)
	d := f.addDataset("prefix=d/,count=300,size=1KiB")
	f.keys = getKeys(d)
	for index := range d.Count / 2 { // The others have attributes without bytes.
		expectObject(f.native, d, index)
	}
	f.expectHeader()
	for _, worker := range f.cluster.Workers[1:] {
		f.check(worker.Stop(f.ctx))
		f.startWorker(worker)
		if count := f.expectHeader(); count*10 > int64(len(f.keys)/3) {
			t.Errorf("after the restart of %s, %d files took %d store requests, expected a tenth of its files at most", worker.Name, len(f.keys), count)
		}
	}

	absent := f.cluster.Workers[1]
	f.check(absent.Stop(f.ctx))
	f.syncHeader("second")
	f.startWorker(absent)
	f.expectHeader()

	f.check(absent.Stop(f.ctx))
	f.value.Store(new("third"))
	for _, key := range f.keys {
		f.syncPath(key)
	}
	f.startWorker(absent)
	f.expectHeader()
}
