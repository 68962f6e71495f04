package router_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

func TestRelayCombinesListingsByStrictnessAndNeverJoinsOneInFlight(t *testing.T) {
	const callerCount = 20
	cluster := nativetest.Start(t, 2)
	hash, err := testListing.Hash()
	check(t, err)
	owner := cluster.GetOwner(hash)
	relay := newLocalRouter(t, cluster.Workers[2-owner.Member.Incarnation])
	relay.SetRing(cluster.Ring())
	var requestCount, strictCount atomic.Int32
	release := make(chan struct{})
	owner.SetHook(func(_ context.Context, _ string, argument any) error {
		if argument.(object.ListRequest).Caller.IsStrict {
			strictCount.Add(1)
		}
		requestCount.Add(1)
		<-release
		return nil
	})
	var callers sync.WaitGroup
	startCaller := func(isStrict bool, expectedCount int) {
		callers.Go(func() {
			page, err := relay.ForCaller(object.Caller{IsStrict: isStrict}).List(native.MarkRelayed(t.Context()), testListing)
			if err != nil || page.Count != expectedCount {
				t.Errorf("List returned %d entries and %v, expected %d", page.Count, err, expectedCount)
			}
		})
	}
	startCaller(false, 0)
	startCaller(true, 0)
	waitUntil(t, "the owner has listed the empty bucket twice", func() bool { return requestCount.Load() == 2 })
	storeObject(t, cluster, 1, 100)
	for index := range callerCount {
		startCaller(index%2 == 0, 1)
	}
	waitUntil(t, "every caller waits", func() bool { return relay.CountRelayWaiters() == callerCount })
	close(release)
	callers.Wait()
	if requestCount.Load() != 4 || strictCount.Load() != 2 {
		t.Errorf("the owner got %d requests, of which %d were strict, expected 4 and 2", requestCount.Load(), strictCount.Load())
	}
}

func TestHotListingPassesAnyWorkerAndThenARelay(t *testing.T) {
	t.Parallel()
	const workerCount, expectedRelayCount = 16, 4
	var ownerCount atomic.Int64
	var mutex sync.Mutex
	// The workers that have passed on the request of a client, and that of another worker.
	firstWorkers, relays := map[*nativetest.Worker]bool{}, map[*nativetest.Worker]bool{}
	cluster := startRelayingCluster(t, workerCount, func(worker *nativetest.Worker, config *native.ServerConfig) {
		config.Relay = observedRelay{config.Relay, func(ctx context.Context) {
			mutex.Lock()
			defer mutex.Unlock()
			if native.IsAtFirstWorker(ctx) {
				firstWorkers[worker] = true
			} else {
				relays[worker] = true
			}
		}}
	})
	cluster.SetHook(func(context.Context, string, any) error { ownerCount.Add(1); return nil })
	routes := dialCluster(t, cluster, router.Config{}).ForCaller(object.Caller{IsStrict: true}) // It has no hedges.
	waitUntil(t, "the owner gets under half of the listings", func() bool {
		const callerCount = 1000
		ownerCount.Store(0)
		var callers errgroup.Group
		for range callerCount {
			callers.Go(func() error { _, err := routes.List(t.Context(), testListing); return err })
		}
		check(t, callers.Wait())
		mutex.Lock()
		defer mutex.Unlock()
		return ownerCount.Load() < callerCount/2 && len(firstWorkers) == workerCount-1 && len(relays) > 1
	})
	mutex.Lock()
	defer mutex.Unlock()
	if len(relays) > expectedRelayCount {
		t.Errorf("%d workers got the requests of others, expected at most %d", len(relays), expectedRelayCount)
	}
}

// observedRelay calls onList for each listing that it relays.
type observedRelay struct {
	native.Relay
	onList func(context.Context)
}

func (r observedRelay) BindRelay(caller object.Caller) native.Relay {
	return observedRelay{r.Relay.BindRelay(caller), r.onList}
}

func (r observedRelay) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	r.onList(ctx)
	return r.Relay.List(ctx, request)
}
