package faultsuite

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/netproxy"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

const (
	// warmUpDuration lets the workers cache attributes, which they do for objects at least 2 s old.
	warmUpDuration = 4 * time.Second
	// shortFault outlasts the peer lease and failure detection, and longFault the 10 s store lease too.
	shortFault, longFault = 4 * time.Second, 12 * time.Second
	crashDelayLimit       = 2 * time.Second
	silenceDelayLimit     = 3 * time.Second
	diskErrorMetric       = "ringcache_cache_disk_errors_total"
)

// fault is one failure and its repair.
type fault struct {
	name   string
	inject func(h *harness, faultTarget *localcluster.Worker)
	// If maxReadDelay is not 0, no read may fail or take longer. maxCachedReadDelay covers unchanged keys only.
	maxReadDelay, maxCachedReadDelay time.Duration
	// endsEveryIncarnation is true if the workers other than the fault target rejoin too.
	endsEveryIncarnation bool
	// killsEveryWorker keeps a fault out of the sessions between which resources are compared.
	killsEveryWorker bool
}

var workerFaults = []fault{
	{name: "kill -9", maxReadDelay: crashDelayLimit, inject: func(h *harness, faultTarget *localcluster.Worker) {
		h.restart(faultTarget, func() { time.Sleep(shortFault) })
	}},
	{name: "pause past both leases", maxReadDelay: silenceDelayLimit, inject: func(_ *harness, faultTarget *localcluster.Worker) {
		pause(faultTarget.Process, longFault)
	}},
	{name: "empty disk", maxReadDelay: crashDelayLimit, inject: func(h *harness, faultTarget *localcluster.Worker) {
		h.restart(faultTarget, func() { h.check(os.RemoveAll(faultTarget.DataDirectory)) })
	}},
	{name: "old disk", maxReadDelay: crashDelayLimit, inject: (*harness).restoreOldDisk},
	{name: "corrupt disk", maxReadDelay: crashDelayLimit, inject: (*harness).corruptDisk},
	{name: "failing disk writes", maxReadDelay: crashDelayLimit, inject: (*harness).limitFileSize},
}

// privilegedFaults need root.
var privilegedFaults = []fault{{name: "full disk", maxReadDelay: crashDelayLimit, inject: (*harness).restartOnFullDisk}}

// operatorFaults are errors of configuration, which the long run leaves out because load does not affect them.
var operatorFaults = []fault{{name: "second worker with one ID", inject: (*harness).startDuplicate}}

var networkFaults = []fault{
	newPartition("isolated worker", longFault, silenceDelayLimit, func(faultTarget, from, to int) bool { return from == faultTarget || to == faultTarget }),
	newPartition("worker cut off from peers", shortFault, silenceDelayLimit, func(faultTarget, from, to int) bool {
		return from >= 0 && to >= 0 && (from == faultTarget || to == faultTarget)
	}),
	newPartition("worker cannot send", shortFault, silenceDelayLimit, func(faultTarget, from, to int) bool { return from == faultTarget && to >= 0 }),
	newPartition("worker cannot receive", shortFault, silenceDelayLimit, func(faultTarget, from, to int) bool { return to == faultTarget && from >= 0 }),
	newPartition("one broken link", shortFault, silenceDelayLimit, func(faultTarget, from, to int) bool {
		return (from == faultTarget && to == 0) || (from == 0 && to == faultTarget)
	}),
	newPartition("worker cut off from store", longFault, 0, func(faultTarget, from, to int) bool { return from == faultTarget && to == netproxy.StoreNode }),
	{name: "worker refused by store", maxReadDelay: longFault, inject: func(h *harness, faultTarget *localcluster.Worker) {
		h.check(h.storeProxies[faultTarget.Index].Close())
		time.Sleep(longFault)
		h.checkRoutingFromOutside(faultTarget)
		h.openStoreProxy(faultTarget, h.StoreEndpoint)
	}},
}

var storeFaults = []fault{
	{name: "store paused for 5 s", maxCachedReadDelay: time.Second, inject: func(h *harness, _ *localcluster.Worker) { pause(h.Emulator, 5*time.Second) }},
	{name: "store paused past the lease", inject: func(h *harness, _ *localcluster.Worker) { pause(h.Emulator, longFault) }},
	{name: "store killed", maxCachedReadDelay: time.Second, inject: func(h *harness, _ *localcluster.Worker) {
		h.Emulator.Kill()
		time.Sleep(shortFault)
		h.check(h.Emulator.Restart(h.t.Context()))
	}},
	{name: "store loses and delays", inject: func(h *harness, _ *localcluster.Worker) {
		var faults []emulator.Fault
		for _, kind := range []emulator.FaultKind{
			emulator.FaultError, emulator.FaultErrorInBody, emulator.FaultLoseResponse, emulator.FaultApplyLate,
			emulator.FaultHoldResponse, emulator.FaultCutBody, emulator.FaultShortPage,
		} {
			faults = append(faults, emulator.Fault{Kind: kind, Prefix: h.workload.Prefix, Probability: 0.02, Delay: time.Second, Limit: 20})
		}
		h.injectStoreFaults(shortFault, faults...)
	}},
}

var ringFaults = []fault{
	{name: "ring document throttled", inject: func(h *harness, _ *localcluster.Worker) {
		h.injectStoreFaults(longFault, emulator.Fault{Kind: emulator.FaultError, Status: 503, Prefix: documentPath})
	}},
	{name: "ring document deleted", endsEveryIncarnation: true, inject: func(h *harness, _ *localcluster.Worker) {
		h.check(h.workload.Store.Delete(h.t.Context(), documentPath, object.MutationOptions{}))
	}},
	{name: "all workers killed", endsEveryIncarnation: true, killsEveryWorker: true, inject: func(h *harness, _ *localcluster.Worker) {
		for _, step := range []func(*localcluster.Worker){(*localcluster.Worker).Pause, h.kill, h.start} {
			for _, worker := range h.Workers {
				step(worker)
			}
		}
	}},
}

func pause(process *localcluster.Process, duration time.Duration) {
	process.Pause()
	time.Sleep(duration)
	process.Resume()
}

func newPartition(name string, duration, maxReadDelay time.Duration, isBlocked func(faultTarget, from, to int) bool) fault {
	return fault{name: name, maxReadDelay: maxReadDelay, inject: func(h *harness, faultTarget *localcluster.Worker) {
		var hasBlocked atomic.Bool
		defer h.network.Partition(func(from, to int) bool {
			if !isBlocked(faultTarget.Index, from, to) {
				return false
			}
			hasBlocked.Store(true)
			return true
		})()
		if time.Sleep(duration); !hasBlocked.Load() {
			h.t.Errorf("%s: no connection was blocked", name)
		}
	}}
}

func (h *harness) injectStoreFaults(duration time.Duration, faults ...emulator.Fault) {
	for _, f := range faults {
		_, err := h.control.AddFault(h.t.Context(), f)
		h.check(err)
	}
	time.Sleep(duration)
	h.check(h.control.ClearFaults(h.t.Context()))
}

// restart kills the worker, calls whileDown, starts the worker and waits for the recovery.
func (h *harness) restart(worker *localcluster.Worker, whileDown func()) {
	h.kill(worker)
	whileDown()
	h.start(worker)
	h.waitForRecovery()
}

func (h *harness) restoreOldDisk(faultTarget *localcluster.Worker) {
	snapshot := filepath.Join(h.t.TempDir(), "snapshot")
	h.restart(faultTarget, func() { h.check(os.CopyFS(snapshot, os.DirFS(faultTarget.DataDirectory))) })
	time.Sleep(time.Second)
	h.restart(faultTarget, func() {
		h.check(os.RemoveAll(faultTarget.DataDirectory))
		h.check(os.Rename(snapshot, faultTarget.DataDirectory))
	})
}

// corruptDisk overwrites bytes throughout the disk tier and truncates some files: once under a worker that has just
// loaded their index and has nothing in memory, and once before a start.
func (h *harness) corruptDisk(faultTarget *localcluster.Worker) {
	corrupt := func() {
		paths, _ := filepath.Glob(filepath.Join(faultTarget.DataDirectory, "blocks", "*"))
		if len(paths) == 0 {
			h.t.Fatal("the disk tier has no file to corrupt")
		}
		for index, path := range paths {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			if err != nil {
				continue // evicted
			}
			info, err := file.Stat()
			for offset := int64(100); err == nil && offset < info.Size(); offset += 20_000 {
				_, err = file.WriteAt([]byte(rand.Text()), offset)
			}
			if err == nil && index%5 == 0 {
				err = file.Truncate(info.Size() / 2)
			}
			_ = file.Close()
			h.check(err)
		}
	}
	h.restart(faultTarget, func() {})
	corrupt()
	time.Sleep(time.Second)
	h.restart(faultTarget, corrupt)
}

// limitFileSize makes a running worker's file writes fail, through a size limit that still fits its log.
func (h *harness) limitFileSize(faultTarget *localcluster.Worker) {
	log, err := os.Stat(faultTarget.LogPath)
	h.check(err)
	limit := unix.Rlimit{Cur: uint64(log.Size()) + 16<<10, Max: unix.RLIM_INFINITY}
	h.check(unix.Prlimit(faultTarget.PID(), unix.RLIMIT_FSIZE, &limit, nil))
	time.Sleep(shortFault)
	limit.Cur = limit.Max
	h.check(unix.Prlimit(faultTarget.PID(), unix.RLIMIT_FSIZE, &limit, nil))
}

// restartOnFullDisk restarts the worker on a tmpfs without a free block, and then on its own disk again.
func (h *harness) restartOnFullDisk(faultTarget *localcluster.Worker) {
	unmount := func() error { return unix.Unmount(faultTarget.DataDirectory, unix.MNT_DETACH) }
	h.restart(faultTarget, func() {
		h.check(unix.Mount("tmpfs", faultTarget.DataDirectory, "tmpfs", 0, "size=64k"))
		h.t.Cleanup(func() { _ = unmount() }) // fails unless the test ended early
		h.check(os.WriteFile(filepath.Join(faultTarget.DataDirectory, "filler"), make([]byte, 64<<10), 0o600))
	})
	time.Sleep(shortFault)
	h.waitUntil("a write to the full disk to fail", func() bool { return clustertest.GetMetric(h.t, faultTarget, diskErrorMetric) > 0 })
	h.restart(faultTarget, func() { h.check(unmount()) })
}

// checkRoutingFromOutside checks that a worker which has left the ring sends native writers elsewhere, and that its S3
// endpoint answers for its former paths.
func (h *harness) checkRoutingFromOutside(worker *localcluster.Worker) {
	if h.readIncarnations()[worker.Name] != 0 {
		h.t.Errorf("%s is still a member", worker.Name)
	}
	remote := native.NewRemote(worker.NativeAddress, rpc.DialConfig{KeyID: h.AccessKeyID, Secret: h.Secret})
	defer remote.Close()
	err := remote.Delete(h.t.Context(), object.NewPath(h.Bucket, "absent/0"), object.MutationOptions{Confirmer: object.LocalCaller})
	if !errors.Is(err, native.ErrDraining) {
		h.t.Errorf("a native delete at %s returned %v, expected %v", worker.Name, err, native.ErrDraining)
	}
	client := storetest.Dial(h.t, worker.S3Endpoint, h.AccessKeyID, h.Secret)
	for index := range 4 * len(h.Workers) {
		_, err := client.Head(h.t.Context(), object.NewPath(h.Bucket, fmt.Sprint("absent/", index)))
		if !errors.Is(err, object.ErrNotFound) {
			h.t.Fatalf("a HEAD through %s returned %v, expected %v", worker.Name, err, object.ErrNotFound)
		}
	}
}
