package fuse

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxPollTime is the longest time between a reply and the reader's next request for which polling is used.
const maxPollTime = 500 * time.Microsecond

// requestPoller keeps the thread that has answered a sequential reader awake for that reader's next request. Otherwise
// the kernel wakes the thread that has slept longest, on a processor whose caches hold none of the reader's buffer.
// At most one thread polls. The zero value never does.
type requestPoller struct {
	// device is the descriptor of /dev/fuse.
	device      int32
	isAvailable atomic.Bool
}

func (p *requestPoller) enable(device int) {
	p.device = int32(device)
	p.isAvailable.Store(runtime.GOMAXPROCS(0) > 1)
}

// waitForRequest returns once the kernel has queued any request, or after maxPollTime.
func (p *requestPoller) waitForRequest() {
	if !p.isAvailable.CompareAndSwap(true, false) {
		return
	}
	defer p.isAvailable.Store(true)
	descriptors := []unix.PollFd{{Fd: p.device, Events: unix.POLLIN}}
	for start := time.Now(); time.Since(start) < maxPollTime; {
		if readyCount, _ := unix.Poll(descriptors, 0); readyCount > 0 {
			return
		}
	}
}
