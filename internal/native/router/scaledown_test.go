package router_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

// Each client has a ring from before the scale-down, in which only its seed still answers. One client can select that member
// at random, but not all clientCount of them.
func TestClientAsksItsSeedAfterScaleDown(t *testing.T) {
	t.Parallel()
	const removedCount, clientCount, retryTimeout = 200, 16, 5 * time.Second
	cluster := nativetest.Start(t, 1)
	remaining := slices.Clone(cluster.Ring().Members)
	editRing(cluster, func(document *ring.Document) {
		document.Epoch++
		for index := range removedCount {
			document.Members = append(document.Members, ring.Member{
				ID: fmt.Sprint("removed-", index), Incarnation: ring.Incarnation(index + 2), DirectoryID: uint64(index + 1),
				Address: startCountingListener(t, false, new(atomic.Int64)),
			})
		}
	})
	var failureCount atomic.Int64
	var calls sync.WaitGroup
	scaledDown := make(chan struct{})
	for index := range clientCount {
		routes := dialSeeds(t, retryTimeout, cluster.GetAddresses()...)
		calls.Go(func() {
			<-scaledDown
			if _, err := routes.Stat(t.Context(), object.Path(fmt.Sprint("test/", index))); !errors.Is(err, object.ErrNotFound) {
				t.Logf("Stat returned %v, expected %v", err, object.ErrNotFound)
				failureCount.Add(1)
			}
		})
	}
	editRing(cluster, func(document *ring.Document) { document.Epoch, document.Members = document.Epoch+1, remaining })
	close(scaledDown)
	calls.Wait()
	if failureCount.Load() > 0 {
		t.Errorf("%d of %d clients have not found the new ring at their seed", failureCount.Load(), clientCount)
	}
}
