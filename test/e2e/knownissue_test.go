package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// TestKnownIssuesOfStores has one worker with --allow-unconditional-writes, behind a proxy, on a store that ignores the
// conditions of DELETE.
func TestKnownIssuesOfStores(t *testing.T) {
	t.Parallel()
	var editResponse atomic.Pointer[func(*http.Response)]
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, EmulatorArguments: emulator.Settings{}.Arguments(),
		ConfigureWorker: func(cluster *localcluster.Cluster, worker *localcluster.Worker) {
			fault := emulator.Fault{Kind: emulator.FaultIgnoreConditions, Operations: []string{"DeleteObject"}}
			if _, err := emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret).AddFault(t.Context(), fault); err != nil {
				t.Fatal(err)
			}
			target, _ := url.Parse(cluster.StoreEndpoint)
			reverseProxy := httputil.NewSingleHostReverseProxy(target)
			reverseProxy.ModifyResponse = func(response *http.Response) error {
				if edit := editResponse.Load(); edit != nil {
					(*edit)(response)
				}
				return nil
			}
			proxy := httptest.NewServer(reverseProxy)
			t.Cleanup(proxy.Close)
			worker.Arguments = append(worker.Arguments, "--store-endpoint", proxy.URL, "--allow-unconditional-writes")
		},
	})
	runInOrder(t, cluster,
		testCase{"LateDelete", func(f *fixture) {
			f.native.Put("key", "old")
			late := f.inject(emulator.Fault{Kind: emulator.FaultApplyLate, Count: 1}, "DeleteObject")
			f.native.ExpectError("DELETE", f.native.TryDelete("key", unconditional), object.ErrInternal)
			f.native.Put("key", "new")
			late.Remove()
			_, content, _ := f.store.TryGet("key", object.GetOptions{})
			knownissue.Check(f.T, content == "new", "an abandoned DELETE leaves a later acknowledged write")
		}},
		testCase{"RangeAtEarlierListedSize", func(f *fixture) {
			client, content := f.workers[0], generateContent(1, 150)
			f.addDataset("prefix=d/,count=1,size=100")
			client.List(client.NewListRequest("d/", "/"))
			f.store.Put("d/0", content)
			f.syncPrefix("d/")
			client.List(client.NewListRequest("d/", "/"))
			client.ExpectContent("d/0", content)
			_, _, err := client.TryGet("d/0", object.GetOptions{Range: object.Range{IsSet: true, Offset: 50, Length: 50}})
			knownissue.Check(f.T, err == nil, "a client that has listed and read the new version can read any range of it")
		}},
		testCase{"FasterDirectWriter", func(f *fixture) {
			var writeCount atomic.Int64
			writeDirectly := func() { _, _ = f.store.TryPut("key", strconv.FormatInt(writeCount.Add(1), 10), unconditional) }
			writeDirectly()
			editResponse.Store(new(func(response *http.Response) {
				if response.Request.Method == http.MethodHead {
					writeDirectly()
				}
			}))
			defer editResponse.Store(nil)
			_, err := f.native.TryPut("key", strings.Repeat("a", 1<<20), unconditional)
			knownissue.Check(f.T, err == nil, "an unconditional PUT succeeds beside a direct writer of its key")
		}})
}
