package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/netproxy"
)

// hardwareFlags are the defaults of the hardware scenario. The duration is one pass of its schedule.
var hardwareFlags = map[string]string{
	"workers": "6", "all-interfaces": "true", "strict": "true", "partitions": "true", "base-port": "19400", "duration": "285s",
}

var hardwareEvents = []string{
	formatDiskEvent("read", hungDisk), formatDiskEvent("write", hungDisk), formatDiskEvent("write", fullDisk),
	formatDiskEvent("read", failingDisk), "damaged file", "removed cache directory", "disk_error", "block_read_from_disk",
	"block_read_from_peer", "target_departed", "native abort", "native prefetch", "python prefetch", "cli preload", "cli evict",
	"native streamed write", "python streamed write", "cli streamed write", "mount streamed write", "s3 streamed write",
	"gateway streamed write", "version that needs a copy in the trash",
}

// newHardwareGroups has files that never change and exceed the memory tiers, checkpoints, files of several blocks that
// are replaced while they are read, and small files for the metadata.
func newHardwareGroups() []*group {
	return addKeys([]*group{
		{prefix: "steady/", keyCount: 160, minSize: 70_000, maxSize: 4 << 20, readDelay: 40 * time.Millisecond, isSteady: true, runJob: (*job).readSteadyFiles},
		{prefix: "checkpoints/", keyCount: 300, minSize: 9 << 20, maxSize: 18 << 20, activeCount: 3, readDelay: 1500 * time.Millisecond, runJob: (*job).saveAndReload},
		{prefix: "blocks/", keyCount: 300, minSize: 70_000, maxSize: 3 << 20, activeCount: 6, readDelay: 40 * time.Millisecond, runJob: (*job).replaceAndRead},
		{prefix: "arrivals/", readDelay: 300 * time.Millisecond, isSteady: true, runJob: (*job).listNewDirectories},
		{prefix: "dense/", keyCount: 4000, minSize: 16, maxSize: 2000, readerCount: 2, writerCount: 1, readDelay: 20 * time.Millisecond},
		{prefix: "tree/", keyCount: 600, minSize: 16, maxSize: 2000, readerCount: 1, writerCount: 1, readDelay: 50 * time.Millisecond, listDelay: time.Second, pageSize: 200},
	})
}

// addDataFaults affects the direct writer too, so it has no fault that minio-go takes for success.
func (c *cluster) addDataFaults() (err error) {
	for _, fields := range []string{
		`"kind": "error"`, `"kind": "error", "status": 503, "code": "SlowDown"`, `"kind": "drop-request"`, `"kind": "lose-response"`,
		`"kind": "hold-response", "delay_ns": 1000000000`, `"kind": "cut-body", "limit": 60000`,
		`"kind": "hold-body", "limit": 60000, "delay_ns": 1000000000`, `"kind": "short-page", "limit": 20`,
	} {
		err = errors.Join(err, c.sendFaultRequest(http.MethodPost, fmt.Sprintf(`{%s, "prefix": "%s/", "probability": 0.03}`, fields, bucket)))
	}
	return err
}

// newHardwareFaults has the rows of "What a fault costs" in docs/consistency.md, and then several at once.
func newHardwareFaults(ctx context.Context, c *cluster, w *workload) []fault {
	// A statedDelay of 0 means that the documents allow failures. worker is a random index.
	newFault := func(name string, statedDelay, recoveryTime time.Duration, inject func(worker int) error) fault {
		f := fault{name: name, recoveryTime: recoveryTime, inject: func() error {
			w.setStatedDelay(statedDelay)
			return inject(rand.N(*workerCount))
		}}
		if statedDelay > 0 {
			f.unaffected = []string{"native read", "native list", healthyS3Class + "read", healthyS3Class + "list"}
		}
		return f
	}
	// selectDisks returns both disks of worker, and one of each other worker.
	selectDisks := func(worker int) []*disk {
		disks := slices.Clone(c.getDisks(worker))
		for index := range *workerCount {
			if index != worker {
				disks = append(disks, c.getDisks(index)[rand.N(disksPerWorker)])
			}
		}
		return disks
	}
	visitDisks := func(disks []*disk, visit func(*disk) error) (err error) {
		for _, d := range disks {
			err = errors.Join(err, visit(d))
		}
		return err
	}
	holdMode := func(disks []*disk, mode diskMode, duration time.Duration) error {
		setDiskMode(disks, mode)
		defer setDiskMode(disks, healthyDisk)
		sleepFor(ctx, duration)
		return nil
	}
	blockLinks := func(duration time.Duration, isBlocked func(from, to int) bool) error {
		defer c.network.Partition(isBlocked)()
		sleepFor(ctx, duration)
		return nil
	}
	signalWorker := func(worker int, signal syscall.Signal) {
		c.sendSignal(c.getList("RINGCACHE_WORKER_PIDS")[worker], signal)
	}
	getZone := func(worker int) (members []int) {
		for index := worker % zoneCount; index < *workerCount; index += zoneCount {
			members = append(members, index)
			c.markFaulted(index)
		}
		return members
	}
	removeStoreFaults := func() error { return c.sendFaultRequest(http.MethodDelete, "") }
	const second = time.Second
	return []fault{
		newFault("none", second, 20*second, func(int) error { return nil }),
		newFault("damage disks", 2*second, 8*second, func(worker int) error { return visitDisks(selectDisks(worker), (*disk).damageFiles) }),
		newFault("fill disks", 2*second, 2*second, func(worker int) error { return holdMode(selectDisks(worker), fullDisk, 6*second) }),
		newFault("fail reads and writes of disks", 2*second, 2*second, func(worker int) error { return holdMode(selectDisks(worker), failingDisk, 6*second) }),
		newFault("hang one disk of every worker but one", 2*second, 4*second, func(worker int) error {
			return holdMode(selectDisks(worker)[disksPerWorker:], hungDisk, 8*second)
		}),
		newFault("remove cache directories", 2*second, 8*second, func(worker int) error { return visitDisks(selectDisks(worker), (*disk).removeFiles) }),
		newFault("kill a worker, and damage its disks", second, 10*second, func(worker int) error {
			signalWorker(worker, syscall.SIGKILL)
			return visitDisks(c.getDisks(worker), (*disk).damageFiles)
		}),
		newFault("hang every disk of a worker", 2*second, 8*second, func(worker int) error { return holdMode(c.getDisks(worker), hungDisk, 15*second) }),
		newFault("partition a worker", 2*second, 8*second, func(worker int) error { c.partitionWorker(ctx, worker, 4*second); return nil }),
		newFault("terminate a worker while one of its disks hangs", 2*second, 10*second, func(worker int) error {
			defer time.AfterFunc(second, func() { signalWorker(worker, syscall.SIGTERM) }).Stop()
			return holdMode(c.getDisks(worker)[:1], hungDisk, 6*second)
		}),
		newFault("kill a zone", 2*second, 12*second, func(worker int) error {
			for _, member := range getZone(worker) {
				signalWorker(member, syscall.SIGKILL)
			}
			return nil
		}),
		newFault("break the link between two zones' workers", 2*second, 6*second, func(worker int) error {
			other := (worker + 1) % *workerCount
			c.markFaulted(worker)
			c.markFaulted(other)
			return blockLinks(4*second, func(from, to int) bool {
				return min(from, to) == min(worker, other) && max(from, to) == max(worker, other)
			})
		}),
		newFault("isolate a zone from the others and from native clients", 12*second, 10*second, func(worker int) error {
			members := getZone(worker)
			return blockLinks(5*second, func(from, to int) bool {
				return min(from, to) != netproxy.StoreNode && slices.Contains(members, from) != slices.Contains(members, to)
			})
		}),
		newFault("cut a worker off from the store", 0, 10*second, func(worker int) error {
			c.markFaulted(worker)
			return blockLinks(14*second, func(from, to int) bool { return from == worker && to == netproxy.StoreNode })
		}),
		newFault("errors, lost responses and cut bodies at the store", 0, 4*second, func(int) error {
			err := c.addDataFaults()
			sleepFor(ctx, 12*second)
			return errors.Join(err, removeStoreFaults())
		}),
		newFault("kill the store", 0, 10*second, func(int) error { c.sendSignal(c.getVariable("RINGCACHE_STORE_PID"), syscall.SIGKILL); return nil }),
		newFault("pause the store past the store lease", 0, 8*second, func(int) error {
			c.pauseProcess(ctx, c.getVariable("RINGCACHE_STORE_PID"), 12*second)
			return nil
		}),
		newFault("store errors, damaged, full and hung disks, a crash and a partition at once", 0, 14*second, func(worker int) error {
			disks := selectDisks(worker)
			err := errors.Join(c.addDataFaults(), visitDisks(disks, (*disk).damageFiles))
			defer setDiskMode(disks, healthyDisk)
			setDiskMode(disks[:1], fullDisk)
			setDiskMode(disks[disksPerWorker:][:2], hungDisk)
			sleepFor(ctx, 3*second)
			signalWorker(worker, syscall.SIGKILL)
			c.partitionWorker(ctx, (worker+1)%*workerCount, 6*second)
			sleepFor(ctx, 3*second)
			return errors.Join(err, removeStoreFaults())
		}),
		newFault("kill every worker, and damage disks", 0, time.Minute, func(worker int) error {
			c.killWorkers(len(c.workers))
			return visitDisks(selectDisks(worker), (*disk).damageFiles)
		}),
	}
}
