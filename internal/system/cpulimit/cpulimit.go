// Package cpulimit keeps bursts of bulk computation from taking every processor. A large listing's store pages arrive by
// the hundred, and Go polls the network only every 10 ms while no processor is idle, so hits would wait that long.
package cpulimit

import (
	"runtime"
	"sync/atomic"
)

var (
	slots = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/4))
	// callCount counts the calls of Run that wait or run.
	callCount atomic.Int64
)

// Run calls work, which must not block, once fewer than a quarter of the processors, or two, are in such calls.
func Run(work func()) {
	callCount.Add(1)
	slots <- struct{}{}
	defer func() {
		<-slots
		callCount.Add(-1)
	}()
	Yield()
	work()
	Yield()
}

// Yield yields the CPU, because the kernel can queue a woken thread behind a running one although a CPU is idle, and
// then switches only at a timer tick, 4 ms later. Long work calls it between its steps. A yield can cost the rest of the
// thread's time slice, so there is none while calls of Run wait.
func Yield() {
	if callCount.Load() <= int64(cap(slots)) {
		yieldThread()
	}
}
