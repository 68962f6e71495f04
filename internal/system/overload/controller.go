// Package overload decides when a server refuses requests because they wait too long for its CPU.
//
// Requests queue in socket buffers, so the queueing delay is the age of a socket's input when the server reads it.
// journal/overload.md has the measurements behind the constants.
package overload

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/loxbridge/ringcache/internal/timeouts"
)

// DefaultMaxDelay is well below the peer lease, whose heartbeats wait in the same queue as requests.
const DefaultMaxDelay = 100 * time.Millisecond

const (
	// The server is overloaded once lateSampleLimit consecutive samples are late, which takes a second or more.
	// A burst, or the backlog after a pause of the process, is served before that.
	sampleInterval  = 10 * time.Millisecond
	lateSampleLimit = 100
	// overloadPeriod is how long the server stays overloaded after a late sample.
	overloadPeriod = time.Second
	// A refusal takes the same two system calls as a hit, and 20 to 30 µs in all, however many requests share them.
	// This limit keeps refusals under 5% of the CPU. Past it, late requests are served.
	maxRefusalsPerCoreSecond = 1500
	// An overload is taken for the backlog of a takeover if it begins at most detectionPeriod before a ring change, while
	// requests are retried, or at most takeoverPeriod after one, which covers a takeover that waits for a store lease.
	detectionPeriod, takeoverPeriod = timeouts.UsualTakeover, timeouts.LongestTakeover
	// backlogPeriod is how long such an overload is served without refusals. Later ring changes do not extend it.
	backlogPeriod = 10 * time.Second
)

// Controller is shared by the servers of one process. A nil Controller refuses nothing.
type Controller struct {
	maxDelay, refusalInterval time.Duration
	startedAt                 time.Time

	// These times are nanoseconds since startedAt.
	nextSampleAt, overloadedSince, overloadedUntil, takeoverUntil atomic.Int64
	lateSampleCount                                               atomic.Int64
	// isBacklog is true if the latest overload began with a takeover.
	isBacklog atomic.Bool
}

// NewController returns a controller that keeps the queueing delay near maxDelay.
func NewController(maxDelay time.Duration) *Controller {
	return &Controller{
		maxDelay: maxDelay, refusalInterval: time.Second / time.Duration(maxRefusalsPerCoreSecond*runtime.GOMAXPROCS(0)), startedAt: time.Now(),
	}
}

// ShouldRefuse reports whether to refuse the requests that were read from socket at now. idleSince is when the server
// finished the connection's previous requests: waiting behind those, as for a slow reader, is not overload.
func (c *Controller) ShouldRefuse(socket syscall.RawConn, idleSince, now time.Time) bool {
	if c == nil {
		return false
	}
	elapsed := now.Sub(c.startedAt)
	return c.claimSample(elapsed) &&
		c.recordSample(elapsed, now.Sub(idleSince) > c.maxDelay && getInputAge(socket) > c.maxDelay)
}

// HandleRingChange lets the server work off the backlog of the takeover. It does not affect an established overload.
func (c *Controller) HandleRingChange() { c.recordRingChange(time.Since(c.startedAt)) }

// IsInTakeover reports whether requests can still be waiting for the latest ring change.
func (c *Controller) IsInTakeover() bool {
	return c != nil && int64(time.Since(c.startedAt)) < c.takeoverUntil.Load()
}

func (c *Controller) recordRingChange(now time.Duration) {
	c.takeoverUntil.Store(int64(now + takeoverPeriod))
	if c.getOverloadAge(now) < detectionPeriod {
		c.isBacklog.Store(true)
	}
}

// getOverloadAge returns the time since the latest overload began.
func (c *Controller) getOverloadAge(now time.Duration) time.Duration {
	return now - time.Duration(c.overloadedSince.Load())
}

func (c *Controller) isOverloaded(now time.Duration) bool {
	return int64(now) < c.overloadedUntil.Load()
}

// claimSample returns true to one caller per interval.
func (c *Controller) claimSample(now time.Duration) bool {
	dueAt := c.nextSampleAt.Load()
	if int64(now) < dueAt {
		return false
	}
	interval := sampleInterval
	if c.isOverloaded(now) {
		interval = c.refusalInterval
	}
	return c.nextSampleAt.CompareAndSwap(dueAt, int64(now+interval))
}

// recordSample reports whether to refuse the sampled requests.
func (c *Controller) recordSample(now time.Duration, isLate bool) bool {
	if !isLate {
		c.lateSampleCount.Store(0)
		return false
	}
	if !c.isOverloaded(now) {
		if c.lateSampleCount.Add(1) < lateSampleLimit {
			return false
		}
		c.overloadedSince.Store(int64(now))
		c.isBacklog.Store(int64(now) < c.takeoverUntil.Load())
	}
	c.lateSampleCount.Store(0)
	c.overloadedUntil.Store(int64(now + overloadPeriod))
	return !c.isBacklog.Load() || c.getOverloadAge(now) >= backlogPeriod
}
