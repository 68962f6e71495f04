package router_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// viewCluster has one view of the whole bucket, whose server is not the owner of testPath or testListing.
type viewCluster struct {
	*nativetest.Cluster
	routes                   *router.Router
	owner, pageOwner, server *nativetest.Worker
	// isDirty makes the view server refuse every request.
	isDirty atomic.Bool
	// isAwaitingReplica makes the owner redirect stats.
	isAwaitingReplica atomic.Bool
	// callCount counts the calls that only a view may answer, and redirectCount the redirects of the page's owner.
	callCount, redirectCount, answerCount atomic.Int32
	// isBusy means that no read loop can use the views.
	isBusy atomic.Bool
	// lateAnswerCount is the number of further stats that the view server answers too late to count as prompt.
	lateAnswerCount atomic.Int32
}

var testListing = object.ListRequest{Prefix: "test/", MaxKeys: 10}

type workerViews struct {
	*viewCluster
	worker *nativetest.Worker
}

func (v workerViews) findRedirect() error {
	switch {
	case v.worker != v.server:
		return &object.Redirect{Server: uint64(v.server.Member.Incarnation), Start: "test/", End: "test0"}
	case v.isDirty.Load():
		return new(object.Redirect)
	}
	v.answerCount.Add(1)
	return nil
}

func (v workerViews) TryList(request object.ListRequest, _ clock.Time) (page object.ListPage, ok bool, err error) {
	switch request.Routing {
	case object.ViaViewServer:
		v.callCount.Add(1)
	case object.ViaOwnerOrRedirect:
		v.redirectCount.Add(1)
	default:
		return page, false, nil
	}
	if err = v.findRedirect(); err == nil {
		page, err = v.Store.List(context.Background(), request)
	}
	return page, true, err
}

func (v workerViews) StatInViews(path object.Path, _ object.Caller, isOwner bool) (_ object.Fingerprint, ok bool, err error) {
	if isOwner && !v.isAwaitingReplica.Load() {
		return object.Fingerprint{}, false, nil
	}
	v.callCount.Add(1)
	if err := v.findRedirect(); err != nil {
		return object.Fingerprint{}, true, err
	}
	if v.lateAnswerCount.Add(-1) >= 0 {
		time.Sleep(30 * time.Millisecond)
	}
	info, err := v.Store.Head(context.Background(), path)
	return info.Fingerprint, true, err
}

func (v workerViews) TryStatInViews(path object.Path, caller object.Caller, isOwner bool, _ clock.Time) (_ object.Fingerprint, ok bool, err error) {
	if v.isBusy.Load() {
		return object.Fingerprint{}, false, nil
	}
	return v.StatInViews(path, caller, isOwner)
}

func startViewCluster(t *testing.T, configure ...func(*nativetest.Worker, *native.ServerConfig)) *viewCluster {
	c := new(viewCluster)
	c.Cluster = nativetest.Start(t, 4, append(configure, func(worker *nativetest.Worker, config *native.ServerConfig) {
		config.Views = workerViews{c, worker}
	})...)
	hash, err := testListing.Hash()
	check(t, err)
	c.owner, c.pageOwner = c.GetOwner(testPath.Hash()), c.GetOwner(hash)
	for _, worker := range c.Workers {
		if worker != c.owner && worker != c.pageOwner {
			c.server = worker
		}
	}
	storeObject(t, c.Cluster, 1, 100)
	c.routes = dialCluster(t, c.Cluster, router.Config{})
	return c
}

func (c *viewCluster) list(t *testing.T, count int) {
	t.Helper()
	for range count {
		if page, err := c.routes.List(t.Context(), testListing); err != nil || page.Count != 1 {
			t.Fatalf("List returned %d entries and %v, expected 1", page.Count, err)
		}
	}
}

func TestListingsGoStraightToTheViewServer(t *testing.T) {
	const count = 400
	c := startViewCluster(t)
	c.list(t, count)
	sampleCount := c.pageOwner.Server.GetStats().Calls["List"]
	if c.redirectCount.Load() != 1 || sampleCount == 0 || sampleCount > count/4 {
		t.Errorf("the owner redirected %d and answered %d of %d listings, expected 1 and a few samples", c.redirectCount.Load(), sampleCount, count)
	}

	c.isDirty.Store(true)
	c.callCount.Store(0)
	c.list(t, count)
	if callCount := c.callCount.Load(); callCount > count/10 {
		t.Errorf("%d of %d listings went to a view that refuses them, expected few", callCount, count)
	}
}

func TestStatFollowsTheRedirectOfAnOwnerWithoutItsReplica(t *testing.T) {
	for _, test := range []struct{ isDirty, isBusy bool }{{false, false}, {true, false}, {false, true}} {
		c, isDirty := startViewCluster(t), test.isDirty
		c.isAwaitingReplica.Store(true)
		c.isDirty.Store(isDirty)
		c.isBusy.Store(test.isBusy)
		if version, err := c.routes.Stat(t.Context(), testPath); err != nil || version.Size != 100 {
			t.Errorf("Stat returned %+v and %v, expected 100 bytes", version, err)
		}
		if isAnswered := c.answerCount.Load() > 0; c.callCount.Load() < 2 || isAnswered == isDirty {
			t.Errorf("after %d calls, a view that is dirty (%t) has answered: %t, expected 2 calls and the opposite", c.callCount.Load(), isDirty, isAnswered)
		}
	}
}

// The owner stays in the ring, so only a detour can answer.
func TestRequestsTakeADetourAroundTheirOwner(t *testing.T) {
	for name, fault := range map[string]func(*nativetest.Worker){
		"crash": func(w *nativetest.Worker) { w.Server.Close() },
		"pause": func(w *nativetest.Worker) { w.Proxy.SetSilent(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startViewCluster(t)
			fault(c.owner)
			fault(c.pageOwner)
			version, err := c.routes.Stat(t.Context(), testPath)
			if err != nil || version.Size != 100 {
				t.Errorf("Stat returned %+v and %v, expected 100 bytes", version, err)
			}
			c.list(t, 1)
		})
	}
}

func TestStrictRequestsAndAttributesTakeNoDetour(t *testing.T) {
	t.Parallel()
	c := startViewCluster(t)
	c.isAwaitingReplica.Store(true)
	c.SetHook(func(ctx context.Context, _ string, _ any) error { return clock.Sleep(ctx, 100*time.Millisecond) })
	strict := c.routes.ForCaller(object.Caller{IsStrict: true})
	_, statErr := strict.Stat(t.Context(), testPath)
	_, listErr := strict.List(t.Context(), testListing)
	_, headErr := c.routes.Head(t.Context(), testPath)
	check(t, errors.Join(statErr, listErr, headErr))
	if count := c.callCount.Load() + c.redirectCount.Load(); count > 0 {
		t.Errorf("%d calls have asked for a view, expected 0", count)
	}
}

func TestHedgesThatFailAreFew(t *testing.T) {
	t.Parallel()
	const callerCount, statCount = 10, 20
	c := startViewCluster(t)
	c.isDirty.Store(true)
	c.SetHook(func(ctx context.Context, _ string, _ any) error { return clock.Sleep(ctx, 40*time.Millisecond) })
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			for range statCount {
				if _, err := c.routes.Stat(t.Context(), testPath); err != nil {
					t.Error(err)
				}
			}
		})
	}
	callers.Wait()
	if count := c.callCount.Load(); count == 0 || count > callerCount*statCount/2 {
		t.Errorf("%d late stats caused %d further calls, expected some, and at most half as many", callerCount*statCount, count)
	}
}

func TestHedgedStatEndsWithItsContext(t *testing.T) {
	t.Parallel()
	c := startViewCluster(t)
	c.isDirty.Store(true)
	heldCount, _ := holdMethod(c.owner, "Stat")
	ctx, cancel := context.WithCancel(t.Context())
	done := runInBackground(func() error { _, err := c.routes.Stat(ctx, testPath); return err })
	waitUntil(t, "the owner has the stat", func() bool { return heldCount.Load() == 1 })
	cancel()
	if err := <-done; !errors.Is(err, context.Canceled) {
		t.Errorf("Stat returned %v, expected context.Canceled", err)
	}
}

// slowHits delays every hit of a worker, as a shortage of CPU time does.
type slowHits struct {
	*nativetest.Worker
	readCount *atomic.Int32
}

func (w slowHits) TryRead(request native.ReadRequest, now clock.Time) (native.ReadResult, bool) {
	w.readCount.Add(1)
	time.Sleep(80 * time.Millisecond)
	return w.Worker.TryRead(request, now)
}

func TestSmallReadsAvoidAnOwnerWhoseHitsAreSlow(t *testing.T) {
	t.Parallel()
	var readCount atomic.Int32
	c := startViewCluster(t, func(worker *nativetest.Worker, config *native.ServerConfig) {
		config.Cached = slowHits{worker, &readCount}
	})
	check(t, c.CachePath(t.Context(), testPath))
	waitUntil(t, "a read passes the owner by", func() bool {
		previousCount := readCount.Load()
		data, err := c.routes.ReadAll(t.Context(), testPath)
		if err != nil || !bytes.Equal(data, dataset.Generate(1, 100)) {
			t.Fatalf("ReadAll returned %d bytes and %v, expected the object", len(data), err)
		}
		return readCount.Load() == previousCount
	})
}

func TestLateReadsThatMissStayAtTheirOwner(t *testing.T) {
	t.Parallel()
	const count = 8
	c := startViewCluster(t)
	c.SetHook(func(ctx context.Context, _ string, _ any) error { return clock.Sleep(ctx, 60*time.Millisecond) })
	for range count {
		_, err := c.routes.ReadAll(t.Context(), testPath)
		check(t, err)
	}
	if readCount := c.owner.Server.GetStats().Calls["Read"]; readCount != count || c.answerCount.Load() == 0 {
		t.Errorf("the owner got %d of %d reads and the view server %d hedges, expected all and some", readCount, count, c.answerCount.Load())
	}
}

// The paths of the silent owner are many times the hedges that a router may have at once.
func TestBatchTakesADetourAroundAPausedOwner(t *testing.T) {
	t.Parallel()
	c := startViewCluster(t)
	paths := slices.Repeat([]object.Path{testPath}, 500)
	_, err := c.routes.StatBatch(t.Context(), paths[:1])
	check(t, err)
	c.owner.Proxy.SetSilent(true)
	versions, err := c.routes.StatBatch(t.Context(), paths)
	check(t, err)
	if slices.ContainsFunc(versions, func(version object.Fingerprint) bool { return version.Size != 100 }) {
		t.Error("a version has another size than 100 bytes")
	}
	if c.routes.IsUnreachable(c.owner.Member.Address) {
		t.Error("the batch has waited until the connection to its owner timed out")
	}
}

// A new router has credit for one hedge, which the paths of a silent owner would have to share.
func TestBatchAddsHedgeCreditForItsPaths(t *testing.T) {
	t.Parallel()
	c := startViewCluster(t)
	check(t, c.CachePath(t.Context(), testPath))
	_, err := c.routes.StatBatch(t.Context(), slices.Repeat([]object.Path{testPath}, 500))
	check(t, err)
	if count := c.routes.CountAvailableHedges(); count < 4 {
		t.Errorf("a batch of 500 hits has left credit for %d hedges, expected at least 4", count)
	}
}

// Without a second detour, the batch's call for hits would wait until its connection times out.
func TestBatchRepeatsALateDetourAroundAPausedOwner(t *testing.T) {
	c, paths := startViewCluster(t), []object.Path{testPath}
	c.lateAnswerCount.Store(1)
	_, err := c.routes.StatBatch(t.Context(), paths)
	check(t, err)
	c.owner.Proxy.SetSilent(true)
	_, err = c.routes.StatBatch(t.Context(), paths)
	check(t, err)
	if count := c.answerCount.Load(); count < 3 {
		t.Errorf("the view server has answered %d stats, expected at least two for the batch and one for its path", count)
	}
}

// Thousands of such clients stall together. A slow machine lets the credit grow by one hedge in 4 s.
func TestIdleClientHasCreditForOneHedge(t *testing.T) {
	t.Parallel()
	const callerCount, maxCallsPerHedge = 20, 2
	startedAt := time.Now()
	c := startViewCluster(t)
	c.isDirty.Store(true)
	c.SetHook(func(ctx context.Context, _ string, _ any) error { return clock.Sleep(ctx, 300*time.Millisecond) })
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() { _, _ = c.routes.Stat(t.Context(), testPath) })
	}
	callers.Wait()
	// A hedge whose detour times out makes a second attempt.
	if count, limit := c.callCount.Load(), 2*maxCallsPerHedge*int32(1+time.Since(startedAt)/(4*time.Second)); count > limit {
		t.Errorf("%d late stats caused %d further calls, expected at most %d", callerCount, count, limit)
	}
}

func TestUnusedHedgeCreditExpires(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	c := startViewCluster(t)
	waitUntil(t, "prompt answers have earned credit", func() bool {
		for range 100 {
			_, err := c.routes.Stat(t.Context(), testPath)
			check(t, err)
		}
		return c.routes.CountAvailableHedges() >= 4
	})
	waitUntil(t, "one hedge remains", func() bool { return c.routes.CountAvailableHedges() == 1 })
}
