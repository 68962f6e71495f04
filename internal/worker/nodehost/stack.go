package nodehost

import "runtime"

// taskFrameSize makes a stack of 16 KiB, which fits a store request or an event.
const taskFrameSize = 12 << 10

// growStack gives a new goroutine its stack in one step, while that is nearly empty. Doubling it on demand copies and
// unwinds many frames, which took 2% of a steady worker's CPU time. Its callers pass false, so the frame is never written.
//
//go:noinline
func growStack(usesFrame bool) {
	if usesFrame {
		var frame [taskFrameSize]byte
		runtime.KeepAlive(&frame)
	}
}
