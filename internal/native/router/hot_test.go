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

func TestHotListingGoesToItsRelaysOnly(t *testing.T) {
	const workerCount, expectedRelayCount = 25, 20
	cluster := startRelayingCluster(t, workerCount)
	routes := dialCluster(t, cluster, router.Config{}).ForCaller(object.Caller{IsStrict: true}) // It has no hedges.
	hash, err := testListing.Hash()
	check(t, err)
	routes.MarkListingHot(hash)
	var callers errgroup.Group
	callers.SetLimit(200)
	for range 1000 {
		callers.Go(func() error { _, err := routes.List(t.Context(), testListing); return err })
	}
	check(t, callers.Wait())
	usedCount := 0
	for _, worker := range cluster.Workers {
		if worker.Server.GetStats().Calls["List"] > 0 {
			usedCount++
		}
	}
	if usedCount < expectedRelayCount/2 || usedCount > expectedRelayCount+1 {
		t.Errorf("%d of %d workers got the listing, expected its owner and about %d relays", usedCount, workerCount, expectedRelayCount)
	}
}
