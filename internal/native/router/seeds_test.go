package router_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

func TestDialWaitsForRestartingSeed(t *testing.T) {
	t.Parallel()
	var ringQueryCount, connectionCount atomic.Int64
	cluster := nativetest.Start(t, 1, func(worker *nativetest.Worker, _ *native.ServerConfig) {
		worker.OnGetRing = func() { ringQueryCount.Add(1) }
	})
	seed := cluster.Workers[0]
	seed.Proxy.Redirect(startCountingListener(t, false, &connectionCount))
	seed.IsOutOfRing.Store(true)
	done := runInBackground(func() error {
		routes, err := router.Dial(t.Context(), cluster.GetAddresses(), router.Config{Dial: nativetest.Unrestricted})
		if err == nil {
			routes.Close()
		}
		return err
	})
	waitUntil(t, "the stopped seed has had two connections", func() bool { return connectionCount.Load() >= 2 || len(done) > 0 })
	seed.Proxy.Redirect(seed.Proxy.Upstream)
	waitUntil(t, "the joining seed has had two questions", func() bool { return ringQueryCount.Load() >= 2 || len(done) > 0 })
	seed.IsOutOfRing.Store(false)
	check(t, <-done)
}

// RetryTimeout is longer than the timeout of a call and the pause after it, and shorter than maxSeedConnectionAge.
func TestDialKeepsASlowHandshake(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	var connectionCount atomic.Int64
	seed := startCountingListener(t, true, &connectionCount)
	if _, err := router.Dial(t.Context(), []string{seed}, router.Config{Dial: nativetest.Unrestricted, RetryTimeout: 4900 * time.Millisecond}); !errors.Is(err, rpc.ErrTimeout) {
		t.Errorf("Dial returned %v, expected a timeout", err)
	}
	if count := connectionCount.Load(); count != 1 {
		t.Errorf("Dial has opened %d connections, expected 1", count)
	}
}

// The proxies hold every handshake until Dial has asked both seeds, and the second until Dial has returned.
func TestSeedConnectionsServeTheMembersCalls(t *testing.T) {
	t.Parallel()
	cluster := nativetest.Start(t, 2)
	first, second := cluster.Workers[0], cluster.Workers[1]
	first.Proxy.SetSilent(true)
	second.Proxy.SetSilent(true)
	var routes *router.Router
	done := runInBackground(func() (err error) {
		routes, err = router.Dial(t.Context(), cluster.GetAddresses(), router.Config{Dial: nativetest.Unrestricted})
		return err
	})
	waitUntil(t, "both seeds have a connection", func() bool {
		return first.Server.GetStats().Connections > 0 && second.Server.GetStats().Connections > 0
	})
	// Any further connection fails.
	var connectionCount atomic.Int64
	for _, worker := range cluster.Workers {
		worker.Proxy.Redirect(startCountingListener(t, false, &connectionCount))
	}
	first.Proxy.SetSilent(false)
	check(t, <-done)
	defer routes.Close()
	second.Proxy.SetSilent(false)
	for _, address := range cluster.GetAddresses() {
		_, err := routes.GetRemote(address).GetRing(t.Context())
		check(t, err)
	}
}

// Dial knows the first seed's ring before the second has answered the handshake.
func TestSeedConnectionChecksTheMembersCluster(t *testing.T) {
	t.Parallel()
	cluster, other := nativetest.Start(t, 2), nativetest.Start(t, 1, func(_ *nativetest.Worker, config *native.ServerConfig) {
		config.Cluster = rpc.NewClusterIdentity("other", "other")
	})
	first, second := cluster.Workers[0], cluster.Workers[1]
	first.Proxy.SetSilent(true)
	second.Proxy.SetSilent(true)
	second.Proxy.Redirect(other.Workers[0].Proxy.Upstream)
	var routes *router.Router
	done := runInBackground(func() (err error) {
		routes, err = router.Dial(t.Context(), cluster.GetAddresses(), router.Config{Dial: nativetest.Unrestricted})
		return err
	})
	waitUntil(t, "both seeds have a connection", func() bool {
		return first.Server.GetStats().Connections > 0 && other.Workers[0].Server.GetStats().Connections > 0
	})
	first.Proxy.SetSilent(false)
	check(t, <-done)
	defer routes.Close()
	second.Proxy.SetSilent(false)
	if _, err := routes.GetRemote(second.Member.Address).GetRing(t.Context()); !errors.Is(err, rpc.ErrOtherCluster) {
		t.Errorf("GetRing returned %v, expected ErrOtherCluster", err)
	}
}
