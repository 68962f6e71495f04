package faultsuite

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

var hotDuration = flag.Duration("hot", 0, "length of TestHotKeysUnderFaults, which is skipped by default")

// hotKey is a file that only grows, so its size orders its versions. Each of its bytes is the low byte of its size.
type hotKey struct {
	directory, path object.Path
	// minSize is the largest size that an acknowledged write or a finished read has had.
	minSize                            atomic.Int64
	checkedCount, failedCount, written atomic.Int64
}

func (k *hotKey) recordSize(size int64) {
	for previous := k.minSize.Load(); size > previous && !k.minSize.CompareAndSwap(previous, size); {
		previous = k.minSize.Load()
	}
}

// write alternates between the cluster, and the store followed by a sync.
func (k *hotKey) write(h *harness, routes *router.Router) error {
	size, writer := k.written.Add(1), object.Writer(routes)
	isDirect := size%2 == 0
	if isDirect {
		writer = h.workload.Store
	}
	err := clustertest.PutObject(h.t, writer, k.path, string(bytes.Repeat([]byte{byte(size)}, int(size))))
	if err == nil && isDirect {
		err = routes.Sync(h.t.Context(), k.path)
	}
	if err == nil {
		k.recordSize(size)
	}
	return err
}

// hotReads return the size of the key, or -1 for an absence or for bytes of another version.
var hotReads = map[string]func(context.Context, *router.Router, *hotKey) (int64, error){
	"stat": func(ctx context.Context, routes *router.Router, k *hotKey) (int64, error) {
		version, err := routes.Stat(ctx, k.path)
		if err == nil && !version.Exists() {
			return -1, nil
		}
		return version.Size, err
	},
	"read": func(ctx context.Context, routes *router.Router, k *hotKey) (int64, error) {
		data, err := routes.ReadAll(ctx, k.path)
		if bytes.Count(data, []byte{byte(len(data))}) != len(data) {
			return -1, err
		}
		return int64(len(data)), err
	},
	"list": func(ctx context.Context, routes *router.Router, k *hotKey) (int64, error) {
		page, err := routes.List(ctx, object.ListRequest{Prefix: k.directory, MaxKeys: 100})
		for entry := range page.Entries.All() {
			if entry.Key == k.path.Key() {
				return entry.Size, err
			}
		}
		return -1, err
	},
}

func (h *harness) dialRouter() *router.Router {
	routes, err := router.Dial(h.t.Context(), h.NativeAddresses(), router.Config{Dial: rpc.DialConfig{KeyID: h.AccessKeyID, Secret: h.Secret}})
	h.check(err)
	h.t.Cleanup(routes.Close)
	return routes
}

// startHotKey reads one file and its directory in closed loops, while it is overwritten. Each reader has its own connections,
// because a path that shares batches never counts as hot.
func (h *harness) startHotKey() (stop func()) {
	const readersPerKind = 4
	directory := object.NewPath(h.Bucket, "hot/")
	k, writerRoutes := &hotKey{directory: directory, path: directory + "file"}, h.dialRouter()
	h.check(k.write(h, writerRoutes))
	ctx, cancel := context.WithCancel(h.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
			_ = k.write(h, writerRoutes) // A fault can fail it.
		}
	})
	for kind, read := range hotReads {
		for range readersPerKind {
			routes := h.dialRouter()
			group.Go(func() {
				for ctx.Err() == nil {
					minSize := k.minSize.Load()
					switch size, err := read(ctx, routes, k); {
					case err != nil && object.ToError(err).Code != object.ErrNotFound.Code:
						k.failedCount.Add(1)
					case err != nil || size < minSize:
						h.t.Errorf("a %s of %s returned the size %d and the error %v, expected at least %d", kind, k.path, size, err, minSize)
						return
					default:
						k.recordSize(size)
						k.checkedCount.Add(1)
					}
				}
			})
		}
	}
	return func() {
		cancel()
		group.Wait()
		h.t.Logf("%s: %d writes, %d reads checked, %d failed", k.path, k.written.Load(), k.checkedCount.Load(), k.failedCount.Load())
	}
}

var drainFault = fault{name: "drain", inject: func(h *harness, faultTarget *localcluster.Worker) {
	h.check(faultTarget.Stop(h.t.Context()))
	h.restart(faultTarget, func() {})
}}

// describeEvents returns the sums of protocol events over the running workers.
func (h *harness) describeEvents(names ...string) string {
	var parts []string
	for _, name := range names {
		sum := 0.0
		for _, worker := range h.Workers {
			sum += clustertest.GetMetric(h.t, worker, "ringcache_protocol_events_total", name)
		}
		parts = append(parts, fmt.Sprintf("%s %.0f", name, sum))
	}
	return strings.Join(parts, ", ")
}

// Smaller rings relay neither hot keys nor renewals. The benchmark's views give every worker some to serve and to renew.
func TestHotKeysUnderFaults(t *testing.T) {
	if *hotDuration == 0 {
		t.Skip("set -hot to run it")
	}
	h := startHarness(t, harnessOptions{workerCount: 11, readerCount: 1, stalenessBound: 8 * time.Second, readInterval: 20 * time.Millisecond})
	faults := append(selectFaults(t, "kill -9", "pause past both leases", "worker cut off from peers", "worker cannot send"), drainFault)
	defer h.startBenchmark(*hotDuration, *benchRate)()
	defer h.startHotKey()()
	faultCount := 0
	selectFaultTarget := func() *localcluster.Worker { // It includes the workers that relay renewals.
		faultCount++
		return h.Workers[faultCount%len(h.Workers)]
	}
	for end := time.Now().Add(*hotDuration); time.Now().Before(end); {
		report := h.runSession(faults, selectFaultTarget, func(f fault, w *window) { t.Logf("%-28s %v", f.name, w.impact) })
		t.Logf("%d requests checked; %s", report.CheckedCount, h.describeEvents("renewal_relayed", "replica_restored", "replica_extended"))
	}
}
