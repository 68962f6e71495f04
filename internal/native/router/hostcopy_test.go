package router_test

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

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

func TestHostCopyOutlastsStalledAndCancelledReaders(t *testing.T) {
	const blockCount = 12
	cluster := nativetest.Start(t, 2)
	storeObject(t, cluster, 1, blockCount*native.BlockSize)
	routes := dialCluster(t, cluster, router.Config{})
	routes.EnableHostCopy(blockCount * native.BlockSize)
	read := func(ctx context.Context, offset int64) error {
		content, err := getAll(ctx, routes, object.GetOptions{Range: object.Range{IsSet: true, Offset: offset, Length: native.BlockSize}})
		if err == nil && len(content) != native.BlockSize {
			err = io.ErrUnexpectedEOF
		}
		return errors.Join(err, dataset.Verify(content, 1, offset))
	}
	stalled, err := routes.Get(t.Context(), testPath, object.GetOptions{Range: object.Range{IsSet: true, Length: 4 * native.BlockSize}})
	check(t, err)
	defer stalled.Body.Close()
	for range 2 { // The path becomes shared.
		_, err = getAll(t.Context(), routes, object.GetOptions{Range: object.Range{IsSet: true, Length: 4 * native.BlockSize}})
		check(t, err)
	}

	const offset = 10 * native.BlockSize
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isHeld atomic.Bool
	results := make(chan error, 1)
	cluster.SetHook(func(_ context.Context, _ string, argument any) error {
		if request, ok := argument.(native.BlockRequest); ok && request.Offset == offset && request.Length > 0 && !isHeld.Swap(true) {
			go func() { results <- read(t.Context(), offset) }()
			time.Sleep(20 * time.Millisecond) // The second reader waits for this request.
			cancel()
			<-t.Context().Done()
		}
		return nil
	})
	_ = read(ctx, offset) // It is cancelled, unless a hedged request answers first.
	check(t, <-results)
}
