package rpc_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/loxbridge/ringcache/internal/native/rpc"
)

func TestOneAccessKeyCannotTakeEveryCall(t *testing.T) {
	const limit = 16
	server, address := startServer(t, rpc.ServerConfig{Limits: rpc.Limits{MaxInFlight: limit}})
	ctx, cancel := context.WithCancel(t.Context())
	client := newClient(t, address, user)
	var callers sync.WaitGroup
	for range limit {
		callers.Go(func() { _ = callMethod(ctx, client, methodHold, nil) })
	}
	waitUntil(t, "each call is held or shed", func() bool { stats := server.GetStats(); return stats.InFlight+stats.ShedCalls == limit })
	relay := newClient(t, address, peer)
	if err := callForKey(ctx, relay, user.KeyID, methodEcho, nil); !errors.Is(err, rpc.ErrOverloaded) {
		t.Errorf("a forwarded call of the same key returned %v, expected ErrOverloaded", err)
	}
	check(t, callMethod(ctx, newClient(t, address, otherUser), methodEcho, nil))
	cancel()
	callers.Wait()
	waitUntil(t, "the calls have ended", func() bool { return server.GetStats().InFlight == 0 })
	check(t, callMethod(t.Context(), client, methodEcho, nil))
}

func TestOneAccessKeyCannotTakeEveryConnection(t *testing.T) {
	const limit = 16
	server, address := startServer(t, rpc.ServerConfig{Limits: rpc.Limits{MaxConnections: limit}})
	// The second round shows that closed connections no longer count.
	for range 2 {
		var connected []*rpc.Client
		for range limit {
			client := newClient(t, address, user)
			if err := callMethod(t.Context(), client, methodEchoInline, nil); err == nil {
				connected = append(connected, client)
			} else if !errors.Is(err, rpc.ErrOverloaded) {
				t.Fatalf("a connection failed with %v, expected ErrOverloaded", err)
			}
			waitUntil(t, "refused connections are closed", func() bool { return server.GetStats().Connections == int64(len(connected)) })
		}
		other := newClient(t, address, otherUser)
		if err := callMethod(t.Context(), other, methodEchoInline, nil); err != nil || len(connected) != limit*7/8 {
			t.Fatalf("another key got %v beside %d connections, expected nil and %d", err, len(connected), limit*7/8)
		}
		for _, client := range append(connected, other) {
			client.Close()
		}
		waitUntil(t, "all connections are closed", func() bool { return server.GetStats().Connections == 0 })
	}
}
