package router_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

func TestGetRanges(t *testing.T) {
	const size = 2*native.RunSize + 77
	cluster := nativetest.Start(t, 3)
	storeObject(t, cluster, 1, size)
	content := dataset.Generate(1, size)
	local := newLocalRouter(t, cluster.Workers[0])
	local.SetRing(cluster.Ring())
	random := rand.New(rand.NewPCG(1, 1))
	drawOffset := func() int64 { return max(random.Int64N(18)*native.BlockSize+random.Int64N(3)-1, 0) }
	for index, routes := range []*router.Router{dialCluster(t, cluster, router.Config{}), dialCluster(t, cluster, router.Config{ReadAheadBytes: 1}), local} {
		if index == 1 {
			check(t, cluster.CachePath(t.Context(), testPath))
		}
		for range 20 {
			byteRange := object.Range{IsSet: random.IntN(8) > 0, IsSuffix: random.IntN(4) == 0, Offset: drawOffset(), Length: drawOffset()/(1+random.Int64N(20)) - 1}
			offset, length, expectedErr := byteRange.Resolve(size)
			data, err := getAll(t.Context(), routes, object.GetOptions{Range: byteRange})
			if !errors.Is(err, expectedErr) || !bytes.Equal(data, content[offset:offset+length]) {
				t.Fatalf("router %d, %+v: Get returned %d bytes and %v, expected %d and %v", index, byteRange, len(data), err, length, expectedErr)
			}
		}
	}
	waitForBuffers(t, cluster)
}

func TestGetSyncsBeforePreconditionFails(t *testing.T) {
	cluster := nativetest.Start(t, 2)
	routes := dialCluster(t, cluster, router.Config{})
	oldETag := storeObject(t, cluster, 1, 100)
	check(t, cluster.CachePath(t.Context(), testPath))
	newETag := storeObject(t, cluster, 2, 100)
	for _, test := range []struct {
		conditions object.ReadConditions
		expected   error
	}{
		{object.ReadConditions{IfMatch: newETag.Quoted()}, nil},
		{object.ReadConditions{IfMatch: oldETag.Quoted()}, object.ErrPreconditionFailed},
		{object.ReadConditions{IfNoneMatch: newETag.Quoted()}, object.ErrNotModified},
	} {
		if _, err := getAll(t.Context(), routes, object.GetOptions{Conditions: test.conditions}); !errors.Is(err, test.expected) {
			t.Errorf("Get with %+v returned %v, expected %v", test.conditions, err, test.expected)
		}
	}
	waitForBuffers(t, cluster)
}

func TestOverwriteIsNeverSpliced(t *testing.T) {
	cluster := nativetest.Start(t, 3)
	routes := dialCluster(t, cluster, router.Config{})
	overwriteAfterNextRead := func() {
		storeObject(t, cluster, 1, 5<<20)
		var once sync.Once
		cluster.SetHook(func(context.Context, string, any) error {
			once.Do(func() { storeObject(t, cluster, 2, 4<<20) })
			return nil
		})
	}

	overwriteAfterNextRead()
	footer, err := getAll(t.Context(), routes, object.GetOptions{Range: object.Range{IsSet: true, IsSuffix: true, Length: 8}})
	if err != nil || len(footer) != 8 || dataset.Verify(footer, 2, 4<<20-8) != nil {
		t.Errorf("Get of the footer returned %x and %v, expected the new version's", footer, err)
	}

	overwriteAfterNextRead()
	data, err := routes.ReadAll(t.Context(), testPath)
	if err != nil || !bytes.Equal(data, dataset.Generate(2, 4<<20)) {
		t.Errorf("ReadAll returned %d bytes and %v, expected the new version", len(data), err)
	}

	overwriteAfterNextRead()
	data, err = getAll(t.Context(), routes, object.GetOptions{Range: object.Range{IsSet: true, Length: 3 << 20}})
	if err != nil || !bytes.Equal(data, dataset.Generate(2, 3<<20)) {
		t.Errorf("Get of 3 MiB returned %d bytes and %v, expected the new version's", len(data), err)
	}

	overwriteAfterNextRead()
	data, err = getAll(t.Context(), routes, object.GetOptions{})
	if !errors.Is(err, object.ErrVersionChanged) || dataset.Verify(data, 1, 0) != nil {
		t.Errorf("the body returned %d bytes and %v, expected only old bytes and ErrVersionChanged", len(data), err)
	}
}

func TestStalledStreamsShareOneBudget(t *testing.T) {
	const budget, streamCount = 8 << 20, 40
	cluster := nativetest.Start(t, 1)
	storeObject(t, cluster, 1, 16<<20)
	worker := cluster.Workers[0]
	routes := router.NewLocal(router.Config{ReadAheadBytes: budget}, router.Local{Address: worker.Member.Address, Service: worker, Cached: worker})
	routes.SetRing(cluster.Ring())
	var requestedBytes, prefetchedBytes atomic.Int64
	worker.SetHook(func(_ context.Context, _ string, argument any) error {
		if block, ok := argument.(native.BlockRequest); ok {
			requestedBytes.Add(block.Length)
			if block.Length == 0 {
				prefetchedBytes.Add(native.RunSize)
			}
		}
		return nil
	})
	var bodies []io.ReadCloser
	for range streamCount {
		result, err := routes.Get(t.Context(), testPath, object.GetOptions{Range: object.Range{IsSet: true, Offset: native.BlockSize, Length: -1}})
		check(t, err)
		bodies = append(bodies, result.Body)
	}
	// The first stream's idle blocks may have been dropped and reused meanwhile, hence twice the budget.
	if limit := int64(2*budget + streamCount*128<<10); requestedBytes.Load() > limit {
		t.Errorf("%d stalled streams requested %d bytes, expected at most %d", streamCount, requestedBytes.Load(), limit)
	}
	waitUntil(t, "idle streams hold no buffer", func() bool { return worker.OpenBuffers.Load() == 0 && routes.GetHeldBytes() == 0 })
	if prefetchedBytes.Load() > streamCount/2*native.RunSize {
		t.Errorf("%d streams prefetched %d bytes, expected most of them to prefetch nothing", streamCount, prefetchedBytes.Load())
	}
	for _, body := range []io.Reader{bodies[0], bodies[streamCount-1]} {
		count, err := io.Copy(&dataset.Verifier{Seed: 1, Offset: native.BlockSize}, body)
		if err != nil || count != 15<<20 {
			t.Errorf("a resumed stream returned %d bytes and %v, expected the rest of the object", count, err)
		}
	}
	for _, body := range bodies {
		body.Close()
	}
	waitForBuffers(t, cluster)
}

func TestHotBlockIsSpread(t *testing.T) {
	cluster := nativetest.Start(t, 3)
	storeObject(t, cluster, 1, 64<<10)
	routes := dialCluster(t, cluster, router.Config{})
	cluster.GetOwner(testPath.Hash()).AreBlocksHot.Store(true)
	for _, worker := range cluster.Workers {
		waitUntil(t, "every worker serves the block", func() bool {
			data, err := getAll(t.Context(), routes, object.GetOptions{})
			if err != nil || !bytes.Equal(data, dataset.Generate(1, 64<<10)) {
				t.Fatalf("Get returned %d bytes and %v, expected the object", len(data), err)
			}
			return worker.Server.GetStats().Calls["ReadBlock"] > 0
		})
	}
}

func TestHotPathIsRelayed(t *testing.T) {
	cluster := startRelayingCluster(t, 10)
	etag := storeObject(t, cluster, 1, 100)
	check(t, cluster.CachePath(t.Context(), testPath))
	routes, owner := dialCluster(t, cluster, router.Config{}), cluster.GetOwner(testPath.Hash())
	for _, worker := range cluster.Workers {
		waitUntil(t, "every other worker relays the path", func() bool {
			var callers errgroup.Group
			for range 2000 {
				callers.Go(func() error {
					version, err := routes.Stat(t.Context(), testPath)
					if err == nil && version.ETag != etag {
						t.Errorf("Stat returned %+v, expected ETag %s", version, etag)
					}
					return err
				})
			}
			check(t, callers.Wait())
			return worker == owner || worker.Server.GetStats().Calls["Stat"] > 0
		})
	}
}

func TestRelayNeverJoinsARequestInFlight(t *testing.T) {
	const callerCount = 20
	cluster := nativetest.Start(t, 2)
	owner := cluster.GetOwner(testPath.Hash())
	relay := newLocalRouter(t, cluster.Workers[2-owner.Member.Incarnation])
	relay.SetRing(cluster.Ring())
	heldCount, release := holdMethod(owner, "Read")
	var callers sync.WaitGroup
	startCaller := func(seed uint64) {
		callers.Go(func() {
			lookup := native.Lookup{}
			lookup.Path = testPath
			result, err := relay.RelayLookup(t.Context(), lookup)
			if err != nil || !bytes.Equal(result.Data.Bytes, dataset.Generate(seed, 100)) {
				t.Errorf("RelayLookup returned %+v and %v, expected version %d", result.Info, err, seed)
			}
			result.Data.Release()
		})
	}
	storeObject(t, cluster, 1, 100)
	startCaller(1)
	waitUntil(t, "the owner has read the old version", func() bool { return heldCount.Load() == 1 })
	storeObject(t, cluster, 2, 100)
	for range callerCount {
		startCaller(2)
	}
	waitUntil(t, "every caller waits", func() bool { return relay.CountRelayWaiters() == callerCount })
	close(release)
	callers.Wait()
	if heldCount.Load() != 2 {
		t.Errorf("the owner got %d requests, expected 2", heldCount.Load())
	}
}

func TestCongestionSlowsReadersWithoutFailingThem(t *testing.T) {
	cluster := nativetest.Start(t, 1, func(_ *nativetest.Worker, config *native.ServerConfig) { config.MaxBufferedBytes = 1 })
	storeObject(t, cluster, 1, native.BlockSize)
	routes, worker := dialCluster(t, cluster, router.Config{}), cluster.Workers[0]
	heldCount, release := holdMethod(worker, "Read")
	var readers errgroup.Group
	for range 50 {
		readers.Go(func() error {
			data, err := routes.ReadAll(t.Context(), testPath)
			return errors.Join(err, dataset.Verify(data, 1, 0))
		})
	}
	waitUntil(t, "every read has its response", func() bool { return heldCount.Load() == 50 })
	worker.Proxy.SetSilent(true)
	close(release)
	waitUntil(t, "responses are shed", func() bool { return worker.Server.GetStats().ShedCalls > 0 })
	worker.Proxy.SetSilent(false)
	check(t, readers.Wait())
}
