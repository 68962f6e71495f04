package router_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

func TestBatchesShareOneLimitOnGoroutines(t *testing.T) {
	const batchCount, expectedCount = 40, 40 + router.MaxParallelGoroutines
	cluster := nativetest.Start(t, 1)
	routes := dialCluster(t, cluster, router.Config{})
	// The server's count of calls in flight would include the ring queries that the stalled calls cause.
	heldCount, release := holdMethod(cluster.Workers[0], "Stat")
	var batches errgroup.Group
	for batchIndex := range batchCount {
		paths := make([]object.Path, 250)
		for index := range paths {
			paths[index] = object.Path(fmt.Sprint("test/", batchIndex, "/", index))
		}
		batches.Go(func() error {
			_, err := routes.StatBatch(t.Context(), paths)
			return err
		})
	}
	waitUntil(t, "the limit is used", func() bool { return heldCount.Load() >= router.MaxParallelGoroutines })
	time.Sleep(100 * time.Millisecond) // lets further calls arrive; a correct router passes with any value
	if count := heldCount.Load(); count > expectedCount {
		t.Errorf("%d stats are in flight, expected at most %d", count, expectedCount)
	}
	close(release)
	check(t, batches.Wait())
}

func TestRingQueryDoesNotWaitBehindCalls(t *testing.T) {
	const callsPerClass, stepSize = 14336, 128
	cluster := nativetest.Start(t, 1)
	routes := dialCluster(t, cluster, router.Config{})
	storeObject(t, cluster, 1, 100)
	strict := routes.ForCaller(object.Caller{IsStrict: true})
	_, release := holdMethod(cluster.Workers[0], "Stat")
	var callers errgroup.Group
	for index := range callsPerClass + 100 {
		callers.Go(func() error {
			_, err := strict.Stat(t.Context(), testPath)
			return err
		})
		// The server shares this process. A burst of callers, or a hedge for each, would delay its heartbeats.
		if count := index + 1; count%stepSize == 0 {
			waitUntil(t, "the worker holds every call", func() bool { return int(cluster.Workers[0].Server.GetStats().InFlight) >= count })
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err := routes.GetRemote(cluster.Workers[0].Member.Address).GetRing(ctx)
	close(release)
	check(t, callers.Wait())
	check(t, err)
}
