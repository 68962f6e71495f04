package rpc_test

import (
	"context"
	"errors"
	"testing"

	"github.com/loxbridge/ringcache/internal/native/rpc"
)

func callOnClass(ctx context.Context, client *rpc.Client, class rpc.ConnectionClass, method uint8) error {
	call := rpc.NewCall(method)
	defer call.Release()
	return client.Call(ctx, class, call)
}

func TestClassesShareAConnectionUntilTheirCallsOverlap(t *testing.T) {
	classes := []rpc.ConnectionClass{rpc.BulkClass, rpc.SmallClass}
	for _, overlap := range [][2]rpc.ConnectionClass{{rpc.BulkClass, rpc.SmallClass}, {rpc.SmallClass, rpc.BulkClass}, {rpc.BulkClass, rpc.BulkClass}} {
		server, address := startServer(t, rpc.ServerConfig{})
		client := newClient(t, address, user)
		for _, class := range append(classes, classes...) {
			check(t, callOnClass(t.Context(), client, class, methodEchoInline))
		}
		if count := server.GetStats().Connections; count != 1 {
			t.Fatalf("calls in turn have opened %d connections, expected 1", count)
		}

		holdCall := func(class rpc.ConnectionClass) (release func()) {
			ctx, cancel := context.WithCancel(t.Context())
			done := make(chan error)
			go func() { done <- callOnClass(ctx, client, class, methodHold) }()
			waitUntil(t, "the server holds the call", func() bool { return server.GetStats().InFlight == 1 })
			return func() {
				cancel()
				if err := <-done; !errors.Is(err, context.Canceled) {
					t.Errorf("the held call returned %v, expected context.Canceled", err)
				}
				waitUntil(t, "the server has ended the call", func() bool { return server.GetStats().InFlight == 0 })
			}
		}
		release := holdCall(overlap[0])
		check(t, callOnClass(t.Context(), client, overlap[1], methodEchoInline))
		release()
		waitUntil(t, "the bulk class has its own connection", func() bool { return server.GetStats().Connections == 2 })
		release = holdCall(rpc.BulkClass)
		if _, count := client.CountSmallClass(); count != 0 {
			t.Errorf("after an overlap of classes %v, the small class has %d bulk calls, expected 0", overlap, count)
		}
		release()
	}
}
