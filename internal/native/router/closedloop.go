package router

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// loopSampleInterval is the shortest time between two samples, and loopSampleCount the samples of one decision.
	loopSampleInterval, loopSampleCount = time.Millisecond, 16
	// minLoopSpeedup is how many times faster a lone caller would be without latency, if it counts as latency-bound.
	minLoopSpeedup = 5
)

// loopDetector finds out whether a router's callers are latency-bound: each request starts as soon as another has
// finished, so their request rate understates their demand.
//
// A sample is the delay from a response to the next request, and the interval from that request to the one after it.
// Their means are equal for Poisson arrivals, and in a closed loop the delay is near 0. Outside a sample, a request
// reads the clock once and writes no shared memory.
type loopDetector struct {
	isLatencyBound, isSampling atomic.Bool
	nextSampleAt               atomic.Int64 // a time.Duration

	mutex sync.Mutex
	// finishedAt and startedAt are those of the current sample. startedAt is 0 until its first request.
	finishedAt, startedAt time.Duration
	delaySum, intervalSum time.Duration
	sampleCount           int
}

// getUptime reads the monotonic clock without the system call of clock.Now.
func (r *Router) getUptime() time.Duration { return time.Since(r.createdAt) }

func (r *Router) recordStart() {
	if r.loop.isSampling.Load() && !r.isInBatch {
		r.loop.continueSample(r.getUptime())
	}
}

func (r *Router) recordFinish() {
	now := r.getUptime()
	if r.loop.isSampleDue(now) && !r.isInBatch {
		r.loop.startSample(now)
	}
}

func (d *loopDetector) isSampleDue(now time.Duration) bool {
	return int64(now) >= d.nextSampleAt.Load() && !d.isSampling.Load()
}

func (d *loopDetector) startSample(now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isSampleDue(now) {
		d.finishedAt, d.startedAt = now, 0
		d.isSampling.Store(true)
	}
}

func (d *loopDetector) continueSample(now time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isSampling.Load() {
		return
	}
	if d.startedAt == 0 {
		d.startedAt = now
		return
	}
	d.delaySum += d.startedAt - d.finishedAt
	d.intervalSum += now - d.startedAt
	d.sampleCount++
	d.nextSampleAt.Store(int64(now + loopSampleInterval))
	d.isSampling.Store(false)
	if d.sampleCount == loopSampleCount {
		d.isLatencyBound.Store(minLoopSpeedup*d.delaySum < d.intervalSum)
		d.delaySum, d.intervalSum, d.sampleCount = 0, 0, 0
	}
}
