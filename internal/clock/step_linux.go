package clock

import (
	"sync"
	"sync/atomic"
	"time"
)

// Some hypervisors stop CLOCK_BOOTTIME with the virtual machine. The only local sign of such a pause is that the wall
// clock is then stepped forward. Slewing affects both clocks alike, so their offset changes only in a step.

// maxIgnoredStep is far above the error of a measurement, and below ntpd's smallest step.
const maxIgnoredStep = 100 * time.Millisecond

// stepDetector counts the forward steps of a wall clock against a boot clock.
type stepDetector struct {
	readBootTime func() Time
	readWallTime func() int64

	mutex sync.Mutex
	// offset is the wall time less the boot time, or 0 before the first reading.
	offset    atomic.Int64
	stepCount atomic.Uint64
}

// readTime returns the boot time. stepCount then includes every step before the call.
func (d *stepDetector) readTime() Time {
	now := d.readBootTime()
	if time.Duration(d.readWallTime()-int64(now)-d.offset.Load()).Abs() > maxIgnoredStep {
		d.measureOffset()
	}
	return now
}

// measureOffset tells a step from a preemption between the readings of the two clocks.
func (d *stepDetector) measureOffset() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for {
		before, wallTime, after := d.readBootTime(), d.readWallTime(), d.readBootTime()
		if after.Sub(before) > maxIgnoredStep/10 {
			continue
		}
		offset, previous := wallTime-int64(before), d.offset.Load()
		if previous != 0 && time.Duration(offset-previous) > maxIgnoredStep {
			d.stepCount.Add(1)
		}
		d.offset.Store(offset)
		return
	}
}
