package router_test

import (
	"context"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

func TestStalledClientWatchesTheRingInsteadOfPolling(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	var relays []*router.Router
	cluster := nativetest.Start(t, 4, func(worker *nativetest.Worker, config *native.ServerConfig) {
		relay := newLocalRouter(t, worker)
		relays, config.Relay = append(relays, relay), relay
	})
	publishRing := func() {
		for _, relay := range relays {
			relay.SetRing(cluster.Ring())
		}
	}
	countRingRequests := func() (count int64) {
		for _, worker := range cluster.Workers {
			count += worker.Server.GetStats().Calls["GetRing"]
		}
		return count
	}
	publishRing()
	storeObject(t, cluster, 1, 100)
	routes, owner := dialCluster(t, cluster, router.Config{}), cluster.GetOwner(testPath.Hash())
	owner.SetHook(func(context.Context, string, any) error { return object.ErrNotOwner })
	done := runInBackground(func() error { _, err := routes.Head(t.Context(), testPath); return err })

	// Polling asks every 100 ms. A watch is held for longer than this period.
	waitUntil(t, "the client has asked for no ring during a second", func() bool {
		count := countRingRequests()
		time.Sleep(time.Second)
		return countRingRequests() == count
	})
	count := countRingRequests()
	cluster.SetMembership(owner, false)
	publishRing()
	check(t, <-done)
	var watchCount int64
	for _, worker := range cluster.Workers {
		watchCount += worker.Server.GetStats().Calls["Admin"]
	}
	if count = countRingRequests() - count; watchCount == 0 || count > 4 {
		t.Errorf("the new ring took %d watches and %d further requests, expected a watch and at most 4 requests", watchCount, count)
	}
}

func TestRingWatchEndsWithTheEpochOrTheLeases(t *testing.T) {
	t.Parallel()
	var relay *router.Router
	cluster := nativetest.Start(t, 1, func(worker *nativetest.Worker, config *native.ServerConfig) {
		relay = router.NewLocal(router.Config{Dial: nativetest.Peer},
			router.Local{Address: worker.Member.Address, Service: worker, HoldsLeases: func() bool { return false }})
		t.Cleanup(relay.Close)
		config.Relay = relay
	})
	relay.SetRing(cluster.Ring())
	remote := native.NewRemote(cluster.GetAddresses()[0], nativetest.Unrestricted)
	defer remote.Close()
	known := cluster.Ring().Document
	ctx, cancel := context.WithTimeout(t.Context(), native.RingWatchTimeout)
	defer cancel()
	if hasChanged, err := remote.WatchRing(ctx, &known); hasChanged || err != nil {
		t.Errorf("a watch at a worker without leases returned %t and %v, expected false before its timeout", hasChanged, err)
	}
	time.AfterFunc(20*time.Millisecond, func() {
		editRing(cluster, func(document *ring.Document) { document.Epoch++ })
		relay.SetRing(cluster.Ring())
	})
	if hasChanged, err := remote.WatchRing(t.Context(), &known); !hasChanged || err != nil {
		t.Errorf("a watch across a new epoch returned %t and %v, expected true", hasChanged, err)
	}
}

func TestRingPollUsesAnOpenConnection(t *testing.T) {
	t.Parallel()
	cluster := nativetest.Start(t, 16)
	connected := cluster.Workers[7].Member.Address
	routes, err := router.Dial(t.Context(), []string{connected}, router.Config{Dial: nativetest.Unrestricted})
	check(t, err)
	defer routes.Close()
	_, err = routes.GetRemote(connected).GetRing(t.Context())
	check(t, err)
	for range 10 {
		routes.PollRing()
	}
	for _, address := range cluster.GetAddresses() {
		if address != connected && routes.GetRemote(address).IsConnected() {
			t.Errorf("a poll has connected to %s, expected only the connection to %s", address, connected)
		}
	}
}

func TestWatchesContinueAfterARingChange(t *testing.T) {
	t.Parallel()
	var relays []*router.Router
	cluster := nativetest.Start(t, 2, func(worker *nativetest.Worker, config *native.ServerConfig) {
		relay := newLocalRouter(t, worker)
		relays, config.Relay = append(relays, relay), relay
	})
	publishEpoch := func() {
		editRing(cluster, func(document *ring.Document) { document.Epoch++ })
		for _, relay := range relays {
			relay.SetRing(cluster.Ring())
		}
	}
	publishEpoch()
	routes := dialCluster(t, cluster, router.Config{RingPollInterval: time.Hour})
	// An attempt fails if a slow machine lets a watch end first. The router has no other reason to ask for the ring.
	waitUntil(t, "the router has followed five epochs", func() bool {
		routes.RequestRefresh()
		for range 5 {
			deadline := time.Now().Add(native.RingWatchTimeout)
			for routes.Ring().Epoch != cluster.Ring().Epoch || !routes.IsRingWatched() {
				if time.Sleep(time.Millisecond); time.Now().After(deadline) {
					return false
				}
			}
			publishEpoch()
		}
		return true
	})
}
