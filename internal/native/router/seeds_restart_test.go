package router_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

// addStoppedMembers adds count members that close every connection to the ring of cluster, and returns their addresses.
func addStoppedMembers(t *testing.T, cluster *nativetest.Cluster, count int) (addresses []string) {
	editRing(cluster, func(document *ring.Document) {
		document.Epoch++
		for index := range count {
			addresses = append(addresses, startCountingListener(t, false, new(atomic.Int64)))
			document.Members = append(document.Members, ring.Member{
				ID: fmt.Sprint("stopped-", index), Incarnation: ring.Incarnation(index + 2), DirectoryID: uint64(index + 1), Address: addresses[index],
			})
		}
	})
	return addresses
}

// countFailedClients dials 16 clients, calls changeRing, and returns how many of them then get no answer to a lookup.
func countFailedClients(t *testing.T, seeds []string, changeRing func()) int64 {
	const clientCount, retryTimeout = 16, 5 * time.Second
	var failureCount atomic.Int64
	var calls sync.WaitGroup
	changed := make(chan struct{})
	for index := range clientCount {
		routes := dialSeeds(t, retryTimeout, seeds...)
		calls.Go(func() {
			<-changed
			if _, err := routes.Stat(t.Context(), object.Path(fmt.Sprint("test/", index))); !errors.Is(err, object.ErrNotFound) {
				failureCount.Add(1)
			}
		})
	}
	changeRing()
	close(changed)
	calls.Wait()
	return failureCount.Load()
}

// One client can select the restarted member at random, but not all of them.
func TestClientAsksItsSeedAfterRestartOfFewerWorkers(t *testing.T) {
	t.Parallel()
	cluster, restarted := startBranch(t, 1, 10), startBranch(t, 1, 20)
	inheritDirectory(cluster.Workers[0], restarted)
	addStoppedMembers(t, cluster, 200)
	failureCount := countFailedClients(t, cluster.GetAddresses(), func() { reuseAddress(cluster.Workers[0], restarted.Workers[0]) })
	if failureCount > 0 {
		t.Errorf("%d clients have failed, expected that a client finds the restarted ring at a seed that was a member", failureCount)
	}
}

// One client can select the new address at random, but not all of them.
func TestClientAsksItsSeedOutsideTheRing(t *testing.T) {
	t.Parallel()
	cluster, restarted := startBranch(t, 1, 10), startBranch(t, 1, 20)
	inheritDirectory(cluster.Workers[0], restarted)
	seeds := append(addStoppedMembers(t, cluster, 64), cluster.GetAddresses()[0], restarted.GetAddresses()[0])
	upstream := restarted.Workers[0].Proxy.Upstream
	restarted.Workers[0].Proxy.Redirect(seeds[0]) // The new worker has not started yet.
	failureCount := countFailedClients(t, seeds, func() {
		cluster.Workers[0].Server.Close()
		restarted.Workers[0].Proxy.Redirect(upstream)
	})
	if failureCount > 0 {
		t.Errorf("%d clients have failed, expected that a client finds the ring at the one seed that was no member", failureCount)
	}
}
