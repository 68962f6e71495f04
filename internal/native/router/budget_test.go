package router_test

import (
	"io"
	"runtime"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

func measureLiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // A pool keeps its buffers through one collection.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestUnreadBodiesStayWithinTheBudget(t *testing.T) {
	const budget, bodyCount, size = 4 << 20, 200, 2 * native.BlockSize
	cluster := nativetest.Start(t, 1)
	storeObject(t, cluster, 1, size)
	routes := dialCluster(t, cluster, router.Config{ReadAheadBytes: budget})
	for _, selected := range []object.Range{
		{}, {IsSet: true, Length: native.BlockSize}, {IsSet: true, Offset: native.BlockSize, Length: native.BlockSize},
	} {
		initialBytes := measureLiveHeap()
		var results []object.GetResult
		for range bodyCount {
			result, err := routes.Get(t.Context(), testPath, object.GetOptions{Range: selected})
			check(t, err)
			results = append(results, result)
		}
		if heldBytes, limit := measureLiveHeap()-initialBytes, int64(3*budget+bodyCount*32<<10); heldBytes > limit {
			t.Errorf("%+v: %d unread bodies hold %d bytes, expected at most %d", selected, bodyCount, heldBytes, limit)
		}
		for index, result := range results {
			if index%20 == 0 {
				if count, err := io.Copy(&dataset.Verifier{Seed: 1, Offset: result.Offset}, result.Body); err != nil || count != result.Length {
					t.Errorf("%+v: body %d has %d bytes, expected %d: %v", selected, index, count, result.Length, err)
				}
			}
			result.Body.Close()
		}
		waitUntil(t, "the budget is free", func() bool { return routes.GetHeldBytes() == 0 })
	}
	waitForBuffers(t, cluster)
}
