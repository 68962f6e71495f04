package admission

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	probeInterval = 20 * time.Millisecond
	// A probe stops after maxUnreadSampleCount samples that nobody has read, so that a worker without slow calls has none.
	maxUnreadSampleCount = 100
	// Under idleProbeDelay it stops after maxIdleSampleCount. Each sample wakes three threads of an idle worker.
	maxIdleSampleCount, idleProbeDelay = 10, 3 * time.Millisecond
	// A sample has a weight of 1/probeSmoothing, and counts as at most maxProbeSample. So one pause of the process is no overload.
	probeSmoothing, maxProbeSample = 4, 100 * time.Millisecond
)

// CPUProbe measures how long a new task waits for the operating system, the Go scheduler and the event loop together.
type CPUProbe struct {
	// RunEvent returns once the event loop has run an event of the priority that starts a call.
	RunEvent func()

	delay     atomic.Int64 // a time.Duration
	isRunning atomic.Bool
	// unreadCount is the number of samples since the latest call of GetDelay.
	unreadCount atomic.Int32
}

// GetDelay returns the smoothed delay, which is 0 until a first call has started the measurement.
func (p *CPUProbe) GetDelay() time.Duration {
	p.unreadCount.Store(0)
	if p.isRunning.CompareAndSwap(false, true) {
		go p.run()
	}
	return time.Duration(p.delay.Load())
}

func getUnreadLimit(delay time.Duration) int32 {
	if delay < idleProbeDelay {
		return maxIdleSampleCount
	}
	return maxUnreadSampleCount
}

func (p *CPUProbe) run() {
	defer p.isRunning.Store(false)
	defer p.delay.Store(0)
	for delay := time.Duration(0); p.unreadCount.Add(1) <= getUnreadLimit(delay); {
		dueAt := time.Now().Add(probeInterval)
		time.Sleep(probeInterval)
		runtime.Gosched() // A goroutine that a timer wakes passes the run queue.
		p.RunEvent()
		delay += (min(time.Since(dueAt), maxProbeSample) - delay) / probeSmoothing
		p.delay.Store(int64(delay))
	}
}
