package cpulimit

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

// idleSampleInterval spans a dozen of the kernel's ticks.
const idleSampleInterval = 125 * time.Millisecond

// IdleMeter measures the idle part of the processors that this process may use, while its result is in demand.
type IdleMeter struct {
	busyShareBits atomic.Uint64
	requests      chan struct{}
	readTimes     func() (idle, total float64)
}

// NewIdleMeter returns a meter that reports 1 until Run has measured, and where the system has no such figures.
func NewIdleMeter() *IdleMeter {
	return &IdleMeter{requests: make(chan struct{}, 1), readTimes: readProcessorTimes}
}

// GetIdleShare returns the latest measurement, from 0 to 1, and requests the next. It does not block.
func (m *IdleMeter) GetIdleShare() float64 {
	select {
	case m.requests <- struct{}{}:
	default:
	}
	return 1 - math.Float64frombits(m.busyShareBits.Load())
}

// Run measures one interval for each request, until ctx ends.
func (m *IdleMeter) Run(ctx context.Context) {
	var idle, total float64
	var readAt time.Time
	for {
		select {
		case <-m.requests:
		case <-ctx.Done():
			return
		}
		if time.Since(readAt) > idleSampleInterval {
			idle, total = m.readTimes()
		}
		select {
		case <-time.After(idleSampleInterval):
		case <-ctx.Done():
			return
		}
		nextIdle, nextTotal := m.readTimes()
		if nextTotal > total {
			m.busyShareBits.Store(math.Float64bits(1 - min(max(nextIdle-idle, 0)/(nextTotal-total), 1)))
		}
		idle, total, readAt = nextIdle, nextTotal, time.Now()
	}
}
