package rpc_test

import (
	"context"
	"sync"
	"testing"

	"github.com/loxbridge/ringcache/internal/native/rpc"
)

func TestSmallCallsSpillByTheirExpectedBytes(t *testing.T) {
	const heldCount = 32
	for responseSize, expectedCount := range map[int]int{4 << 10: 1, 100 << 10: 4} {
		_, address := startServer(t, rpc.ServerConfig{})
		client := newClient(t, address, user)
		for range 50 {
			check(t, callMethod(t.Context(), client, methodEcho, make([]byte, responseSize)))
		}
		ctx, cancel := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		for index := range heldCount {
			callers.Go(func() { _ = callMethod(ctx, client, methodHold, nil) })
			waitUntil(t, "the call is in flight", func() bool { _, callCount := client.CountSmallClass(); return callCount > index })
		}
		if count, _ := client.CountSmallClass(); count != expectedCount {
			t.Errorf("after responses of %d bytes, %d calls use %d connections, expected %d", responseSize, heldCount, count, expectedCount)
		}
		cancel()
		callers.Wait()
	}
}
