package rpc_test

import (
	"io"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

// A firewall drops the packets of the flows that it has forgotten, and passes new ones.
func TestOneTimeoutClosesAllIdleStreams(t *testing.T) {
	t.Parallel()
	const idleStreamCount = 3
	server, upstream := startServer(t, rpc.ServerConfig{})
	oldFlows := nativetest.StartProxy(t, upstream)
	firewall := nativetest.StartProxy(t, oldFlows.Address)
	client := newClient(t, firewall.Address, user)
	body, bodyWriter := io.Pipe()
	var streams errgroup.Group
	for range idleStreamCount {
		streams.Go(func() error { return client.Stream(t.Context(), rpc.NewCall(methodEcho), body, nil) })
	}
	waitUntil(t, "each stream has its connection", func() bool { return server.GetStats().InFlight == idleStreamCount })
	check(t, bodyWriter.Close())
	check(t, streams.Wait())
	oldFlows.SetSilent(true)
	defer oldFlows.SetSilent(false)
	firewall.Redirect(upstream)
	_ = client.Stream(t.Context(), rpc.NewCall(methodEcho), nil, nil) // This one may time out.
	check(t, client.Stream(t.Context(), rpc.NewCall(methodEcho), nil, nil))
}
