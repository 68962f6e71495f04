package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

var abandonedWriteCount = flag.Int("abandoned-writes", 100, "tries of each schedule of TestAbandonedWrites")

// faultCount is the number of pauses or partitions that share the tries. A worker waits longer to rejoin after each pause.
const faultCount = 2

func TestAbandonedWrites(t *testing.T) {
	longtest.Require(t)
	runInOrder(t, startCluster(t, 3),
		testCase{"AtPausedWorker", func(f *fixture) { checkAbandonedWrites(f, abandonAtPausedWorker) }},
		testCase{"InPartition", func(f *fixture) { checkAbandonedWrites(f, abandonInPartition) }})
}

// A schedule returns once the client has abandoned a write of each key to worker. deliver lets them reach the worker.
type schedule func(f *fixture, worker *localcluster.Worker, keys []string) (deliver func())

func checkAbandonedWrites(f *fixture, abandon schedule) {
	worker, expected := f.cluster.Workers[0], map[string]object.ETag{}
	for len(expected) < *abandonedWriteCount {
		keys := make([]string, max(*abandonedWriteCount/faultCount, 1))
		for index := range keys {
			keys[index] = fmt.Sprint("d/", len(expected)+index)
			if index%3 > 0 {
				f.workers[1].Put(keys[index], "earlier")
			}
		}
		deliver := abandon(f, worker, keys)
		for _, key := range keys {
			f.stat(key) // It waits for any takeover.
			expected[key] = f.workers[1].Put(key, "later")
		}
		deliver()
		f.restoreCluster()
	}
	time.Sleep(deliveryDelay)
	var replacedKeys []string
	for key, etag := range expected {
		if stored, _ := f.store.Backend.Head(f.ctx, f.store.Path(key)); stored.ETag != etag {
			replacedKeys = append(replacedKeys, key)
		}
	}
	if len(replacedKeys) > 0 {
		f.T.Errorf("%d of %d abandoned writes replaced a later write, such as that of %q", len(replacedKeys), len(expected), replacedKeys[0])
	}
}

// abandonAtPausedWorker sends S3 PUTs that exceed the worker's socket buffer, so that each FIN is queued behind a body.
func abandonAtPausedWorker(f *fixture, worker *localcluster.Worker, keys []string) (deliver func()) {
	f.workers[worker.Index].Put("first", "The metric exists after one request.")
	countPuts := func() float64 { return clustertest.GetMetric(f.T, worker, "ringcache_s3_requests_total") }
	expectedCount, content := countPuts()+float64(len(keys)), strings.Repeat("abandoned ", 150_000)
	worker.Pause()
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	var writers sync.WaitGroup
	for _, key := range keys {
		writers.Go(func() {
			if _, err := f.workers[worker.Index].WithContext(ctx).TryPut(key, content, unconditional); err == nil {
				f.T.Errorf("a paused worker acknowledged the PUT of %q", key)
			}
		})
	}
	writers.Wait()
	return func() {
		f.restoreCluster()
		// On a busy machine, a PUT can time out before its first byte is sent.
		for deadline := time.Now().Add(5 * time.Second); countPuts() < expectedCount && time.Now().Before(deadline); {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// abandonInPartition cuts each native PUT or DELETE off after the worker has accepted it. Only the direction towards the
// worker heals, and since that carries no acknowledgment back, TCP does not get as far as resending the FIN.
func abandonInPartition(f *fixture, worker *localcluster.Worker, keys []string) (deliver func()) {
	defer clustertest.FreezeRing(f.T, f.cluster)() // A removed worker would refuse the writes.
	var links []*partitionedLink
	for index, key := range keys {
		link, err := writeInPartition(f, worker, index, key)
		if !errors.Is(err, object.ErrInternal) && !errors.Is(err, context.Canceled) {
			f.T.Fatalf("the write of %q in a partition returned %v, expected an unknown outcome", key, err)
		}
		links = append(links, link)
	}
	return func() {
		for _, link := range links {
			_, err := link.upstream.Write(<-link.heldBytes)
			f.check(err)
		}
		time.Sleep(deliveryDelay)
	}
}

func writeInPartition(f *fixture, worker *localcluster.Worker, index int, key string) (*partitionedLink, error) {
	ctx, cancel := context.WithCancel(f.ctx)
	link, address := startPartitionedLink(f, worker.NativeAddress, key, cancel)
	remote := native.NewRemote(address, rpc.DialConfig{KeyID: f.cluster.AccessKeyID, Secret: f.cluster.Secret})
	var err error
	if index%2 == 0 {
		err = remote.Delete(ctx, f.store.Path(key), object.MutationOptions{Conditions: unconditional, Confirmer: object.LocalCaller})
	} else {
		_, err = remote.Put(ctx, f.store.Path(key), storetest.NewBody(strings.Repeat("abandoned ", index*1000)), object.PutOptions{Confirmer: object.LocalCaller})
	}
	remote.Close()
	return link, err
}
