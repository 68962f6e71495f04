package router_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

func TestHostCopy(t *testing.T) {
	const blockCount = 12
	cluster := nativetest.Start(t, 2)
	var readCount atomic.Int64
	var deniesLookups atomic.Bool
	cluster.SetHook(func(_ context.Context, method string, argument any) error {
		request, isBlock := argument.(native.BlockRequest)
		if !isBlock && deniesLookups.Load() {
			return object.ErrAccessDenied
		}
		if method == "Read" || request.Length > 0 {
			readCount.Add(1)
		}
		return nil
	})
	countReads := func(routes *router.Router, seed uint64) int64 {
		t.Helper()
		readCount.Store(0)
		content, err := getAll(t.Context(), routes, object.GetOptions{})
		check(t, errors.Join(err, dataset.Verify(content, seed, 0)))
		return readCount.Load()
	}
	storeObject(t, cluster, 1, blockCount*native.BlockSize)
	roomy, small := dialCluster(t, cluster, router.Config{}), dialCluster(t, cluster, router.Config{})
	roomy.EnableHostCopy(blockCount * native.BlockSize)
	small.EnableHostCopy(2 * native.BlockSize)
	for range 3 {
		countReads(roomy, 1)
		countReads(small, 1)
	}
	if count := countReads(roomy, 1); count != 0 {
		t.Errorf("a further reader took %d blocks from the workers, expected 0", count)
	}
	if count := countReads(small, 1); count < blockCount-2 {
		t.Errorf("a reader took %d of %d blocks from the workers, expected a copy of at most 2", count, blockCount)
	}
	deniesLookups.Store(true)
	if _, err := getAll(t.Context(), roomy, object.GetOptions{}); !errors.Is(err, object.ErrAccessDenied) {
		t.Errorf("a read whose lookup is denied returned %v, expected %v", err, object.ErrAccessDenied)
	}
	deniesLookups.Store(false)
	storeObject(t, cluster, 2, blockCount*native.BlockSize)
	countReads(roomy, 2)
}
