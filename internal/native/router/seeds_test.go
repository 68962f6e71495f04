package router_test

import (
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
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
