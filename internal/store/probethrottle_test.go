package store_test

import (
	"context"
	"flag"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

var (
	probeClientCount = flag.Int("probe-clients", 30, "number of clients of TestSimultaneousProbesPassAThrottlingStore")
	probeRequestRate = flag.Int("probe-request-rate", 350, "requests per second that the store of that test allows")
)

// The defaults are a tenth of 300 workers that start at once, on a tenth of a prefix's request rate.
func TestSimultaneousProbesPassAThrottlingStore(t *testing.T) {
	if testing.Short() {
		t.Skip("the probes take at least 8 s at the store's request rate")
	}
	t.Parallel()
	server := emulatortest.Start(t)
	if err := server.SetSettings(t.Context(), emulator.Settings{Latency: 20 * time.Millisecond, RequestRate: *probeRequestRate}); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	var group sync.WaitGroup
	var failedCount atomic.Int64
	startedAt := time.Now()
	for range *probeClientCount {
		client, err := store.New(ctx, store.Config{
			Endpoint: server.Endpoint, Region: emulatortest.Region,
			AccessKeyID: emulatortest.AccessKeyID, SecretAccessKey: emulatortest.SecretAccessKey,
		})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		group.Go(func() {
			capabilities, err := store.Probe(ctx, client, object.Path(server.Bucket+"/control/"))
			if (err != nil || capabilities != store.Capabilities{}) && failedCount.Add(1) == 1 {
				t.Errorf("Probe returned %+v, %v, expected every capability", capabilities, err)
			}
		})
	}
	group.Wait()
	stats, err := server.GetStats(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d of %d probes failed; %.1f s, %d requests, %d throttled",
		failedCount.Load(), *probeClientCount, time.Since(startedAt).Seconds(), stats.SumRequests(), stats.Throttled)
	page, err := server.Store.List(t.Context(), object.ListRequest{Prefix: object.Path(server.Bucket + "/control/"), MaxKeys: object.StorePageSize})
	if err != nil || page.Count > 0 {
		t.Errorf("the probes left %d objects, expected none; error: %v", page.Count, err)
	}
}
