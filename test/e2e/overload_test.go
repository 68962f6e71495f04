package e2e

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

const memoryLimit = 512 << 20

func TestOverload(t *testing.T) {
	longtest.Require(t)
	runInOrder(t, startCluster(t, 1, fmt.Sprint("--memory-limit=", memoryLimit), "--disk-limit=0"),
		testCase{"P5/ManyReadersShareStoreRequests", checkManyReaders},
		testCase{"StalledReadersStayWithinMemoryLimit", checkStalledReaders})
}

func checkManyReaders(f *fixture) {
	const clientCount = 1000
	d := f.addDataset("prefix=d/,count=5000,size=10")
	before := f.GetStats()
	f.SetSettings(emulator.Settings{RequestRate: 100})
	defer f.SetSettings(emulator.Settings{})
	throttle := f.inject(emulator.Fault{Kind: emulator.FaultError, Status: 503, Count: 3})
	var group errgroup.Group
	for index := range clientCount {
		group.Go(func() error {
			cache := f.native
			if index%10 == 0 {
				cache = f.workers[0]
			}
			if err := listDataset(cache, d, object.StorePageSize, func(int64) {}); err != nil {
				return err
			}
			return f.statDataset(d)
		})
	}
	f.check(group.Wait())
	throttle.Wait(3)
	if requestCount := f.GetStats().SumRequests() - before.SumRequests(); requestCount > clientCount/10 {
		f.T.Errorf("the store got %d requests for 5 pages, expected at most %d", requestCount, clientCount/10)
	}
}

func (f *fixture) getGauge(name string) float64 {
	f.T.Helper()
	return clustertest.GetMetric(f.T, f.cluster.Workers[0], name)
}

func checkStalledReaders(f *fixture) {
	large, small := f.addDataset("prefix=large/,count=500,size=1GiB"), f.addDataset("prefix=small/,count=1,size=4KiB")
	idleGoroutineCount := f.getGauge("go_goroutines")
	streams := make([]*stream, large.Count)
	var group errgroup.Group
	for index := range large.Count {
		group.Go(func() (err error) {
			if streams[index], err = openStream(f.workers[0], large.Key(index), object.GetOptions{}); err != nil {
				return err
			}
			return streams[index].read(f.T, 8<<20)
		})
	}
	f.check(group.Wait())
	expectObject(f.workers[0], small, 0)
	// The race detector's shadow memory is resident too.
	if resident := f.getGauge("process_resident_memory_bytes"); resident > 1.2*memoryLimit && !clustertest.IsRaceEnabled() {
		f.T.Errorf("resident memory is %.0f MiB, expected at most 20%% above the limit of %d MiB", resident/(1<<20), memoryLimit>>20)
	}
	for _, body := range streams {
		f.check(body.Body.Close())
	}
	storetest.WaitUntil(f.T, "the readers' goroutines have ended", func() bool { return f.getGauge("go_goroutines") < idleGoroutineCount+float64(large.Count)/2 })
	expectObject(f.workers[0], f.addDataset("prefix=after/,count=1,size=64MiB"), 0)
}
