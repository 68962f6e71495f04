package router_test

import (
	"io"
	"runtime"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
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

func TestIdleStreamReleasesItsBudgetButNotALentSlice(t *testing.T) {
	longtest.Require(t)
	const size = 4 * native.BlockSize
	cluster := nativetest.Start(t, 1)
	storeObject(t, cluster, 1, size)
	routes := dialCluster(t, cluster, router.Config{})
	version, err := routes.Stat(t.Context(), testPath)
	check(t, err)
	stream := routes.NewRangeStream(t.Context(), testPath, version, 0, size)
	defer stream.Close()
	lent, err := stream.ReadSlice(1000)
	check(t, err)
	waitUntil(t, "the budget is free", func() bool { return routes.GetHeldBytes() == 0 })
	if count, err := routes.NewRangeStream(t.Context(), testPath, version, native.BlockSize, size).WriteTo(io.Discard); err != nil {
		t.Fatalf("another stream, which reuses the released buffers, returned %d bytes and %v", count, err)
	}
	check(t, dataset.Verify(lent, 1, 0))
	if count, err := stream.WriteTo(&dataset.Verifier{Seed: 1, Offset: 1000}); err != nil || count != size-1000 {
		t.Errorf("the resumed stream returned %d bytes and %v, expected the other %d", count, err, size-1000)
	}
}
