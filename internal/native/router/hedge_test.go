package router_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

const slowBlockDelay = 200 * time.Millisecond

// missingWorker reports every block as fetched from the store.
type missingWorker struct{ *nativetest.Worker }

func (w missingWorker) ReadBlock(ctx context.Context, request native.BlockRequest) (native.Buffer, error) {
	data, err := w.Worker.ReadBlock(ctx, request)
	data.WasFetched = true
	return data, err
}

// slowBlockOwnerTest has a block owner of testPath that answers block reads after slowBlockDelay.
type slowBlockOwnerTest struct {
	cluster    *nativetest.Cluster
	routes     *router.Router
	blockOwner *nativetest.Worker
	version    object.Fingerprint
	hedgeCount atomic.Int32
	readBlock  func()
}

func startSlowBlockOwnerTest(t *testing.T, configure ...func(*nativetest.Worker, *native.ServerConfig)) *slowBlockOwnerTest {
	cluster := nativetest.Start(t, 3, configure...)
	storeObject(t, cluster, 1, 4096)
	routes := dialCluster(t, cluster, router.Config{})
	test := &slowBlockOwnerTest{cluster: cluster, routes: routes, blockOwner: cluster.GetOwner(testPath.Hash())}
	cluster.SetHook(func(_ context.Context, _ string, argument any) error {
		if request, _ := argument.(native.BlockRequest); request.IsForwarded && !request.IsCachedOnly {
			test.hedgeCount.Add(1)
		}
		return nil
	})
	test.blockOwner.SetHook(func(ctx context.Context, _ string, _ any) error { return clock.Sleep(ctx, slowBlockDelay) })
	version, err := routes.Stat(t.Context(), testPath)
	check(t, err)
	test.version = version
	test.readBlock = func() {
		buffer := make([]byte, 100)
		_, err := routes.ReadAt(t.Context(), testPath, version, buffer, 7)
		check(t, err)
		check(t, dataset.Verify(buffer, 1, 7))
	}
	t.Cleanup(func() { waitForBuffers(t, cluster) })
	return test
}

func (s *slowBlockOwnerTest) readUntilHedged(t *testing.T) {
	waitUntil(t, "a read is hedged", func() bool { s.readBlock(); return s.hedgeCount.Load() > 0 })
}

func TestBlockReadsAreHedgedAroundASlowBlockOwner(t *testing.T) {
	t.Parallel()
	test := startSlowBlockOwnerTest(t)
	test.readUntilHedged(t)
	holdMethod(test.blockOwner, "ReadBlock")
	for range 20 {
		test.readBlock()
	}
}

func TestBlockReaderLearnsThatASlowBlockOwnerHasLeft(t *testing.T) {
	t.Parallel()
	test := startSlowBlockOwnerTest(t)
	test.cluster.SetMembership(test.blockOwner, false)
	waitUntil(t, "the router has the new ring", func() bool { test.readBlock(); return len(test.routes.Ring().Members) == 2 })
}

func TestMissAtASlowBlockOwnerIsFetchedThere(t *testing.T) {
	t.Parallel()
	test := startSlowBlockOwnerTest(t)
	test.readUntilHedged(t)
	var hasMissed, hasFetched atomic.Bool
	test.blockOwner.SetHook(func(_ context.Context, _ string, argument any) error {
		if argument.(native.BlockRequest).IsCachedOnly {
			hasMissed.Store(true)
			return native.ErrBlockNotCached
		}
		hasFetched.Store(hasMissed.Load())
		return nil
	})
	waitUntil(t, "the block owner fetches a block that it has missed", func() bool { test.readBlock(); return hasFetched.Load() })
}

func TestOneStallCausesNoHedge(t *testing.T) {
	t.Parallel()
	test := startSlowBlockOwnerTest(t)
	for _, readCount := range []int32{20, 1} {
		heldCount, release := holdMethod(test.blockOwner, "ReadBlock")
		var readers sync.WaitGroup
		for range readCount {
			readers.Go(test.readBlock)
		}
		waitUntil(t, "the block owner has every read", func() bool { return heldCount.Load() == readCount })
		time.Sleep(slowBlockDelay)
		close(release)
		readers.Wait()
	}
	if count := test.hedgeCount.Load(); count > 0 {
		t.Errorf("%d reads were hedged after one stall, expected 0", count)
	}
}

func TestSlowStoreCausesNoHedge(t *testing.T) {
	t.Parallel()
	test := startSlowBlockOwnerTest(t, func(worker *nativetest.Worker, config *native.ServerConfig) { config.Service = missingWorker{worker} })
	for range 8 {
		test.readBlock()
	}
	if count := test.hedgeCount.Load(); count > 0 {
		t.Errorf("%d misses were hedged, expected 0", count)
	}
}

func TestIgnoredSlowWorkerCausesNoHedge(t *testing.T) {
	t.Parallel()
	test := startSlowBlockOwnerTest(t)
	routes := dialCluster(t, test.cluster, router.Config{IgnoresSlowWorkers: true})
	for range 8 {
		_, err := routes.ReadAt(t.Context(), testPath, test.version, make([]byte, 100), 0)
		check(t, err)
	}
	if count := test.hedgeCount.Load(); count > 0 {
		t.Errorf("%d reads were hedged, expected 0", count)
	}
}
