package e2e

import (
	"sync"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/worker/preload"
)

func TestBlocksMoveWithTheRing(t *testing.T) {
	longtest.Require(t)
	f := newFixture(t, startCluster(t, 3))
	datasets := []*dataset.Dataset{
		f.addDataset("prefix=pinned/large/,count=3,size=20MiB"), f.addDataset("prefix=pinned/small/,count=200,size=1KiB-64KiB"),
		f.addDataset("prefix=read/large/,count=2,size=20MiB"), f.addDataset("prefix=read/small/,count=200,size=1KiB-64KiB"),
	}
	readAll := func() {
		var readers sync.WaitGroup
		for _, d := range datasets {
			readers.Go(func() {
				for index := range d.Count {
					expectObject(f.native, d, index)
				}
			})
		}
		readers.Wait()
	}
	getPinnedBytes := func() int64 {
		usage, _ := preload.GetUsage(f.ctx, f.router, f.store.Path("pinned/"))
		return usage.PinnedBytes // It is too low during a ring change.
	}
	clustertest.RunCommand(t, f.cluster, "pin", "s3://"+string(f.store.Path("pinned/")))
	readAll()
	totalBytes, pinnedBytes := f.GetStats().BytesServed, getPinnedBytes()
	join := func() {
		_, err := f.cluster.AddWorker()
		f.check(err)
		f.check(f.cluster.WaitUntilReady(f.ctx))
	}
	for _, step := range []struct {
		name      string
		isReading bool
		change    func()
	}{
		{"a join", false, func() {
			join()
			storetest.WaitUntil(t, "the joiner has pinned blocks that nobody has read", func() bool {
				return clustertest.GetMetric(t, f.cluster.Workers[3], "ringcache_cache_pinned_bytes") > 0
			})
		}},
		{"a join under load", true, join},
		{"a drain under load", true, func() {
			clustertest.RunCommand(t, f.cluster, "drain", f.cluster.Workers[0].Name)
			f.cluster.Workers[0].Kill()
		}},
		{"SIGTERM to two workers", false, func() {
			waitForStop := storetest.Start(func() (int, error) { return 0, f.cluster.Workers[1].Stop(f.ctx) })
			f.check(f.cluster.Workers[2].Stop(f.ctx))
			_, err := waitForStop()
			f.check(err)
		}},
	} {
		servedBefore, changed := f.GetStats().BytesServed, make(chan struct{})
		var reader sync.WaitGroup
		reader.Go(func() {
			for step.isReading && !isClosed(changed) {
				readAll()
			}
		})
		func() {
			defer reader.Wait()
			defer close(changed)
			step.change()
		}()
		readAll()
		storetest.WaitUntil(t, "every pinned block is pinned at its owner after "+step.name, func() bool { return getPinnedBytes() == pinnedBytes })
		refetchedBytes := f.GetStats().BytesServed - servedBefore
		t.Logf("%s: the store served %d of %d bytes again", step.name, refetchedBytes, totalBytes)
		if refetchedBytes*20 >= totalBytes {
			t.Errorf("%s: the store served 5%% or more again", step.name)
		}
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
