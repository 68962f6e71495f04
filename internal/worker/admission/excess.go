package admission

import (
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// A call that waits and is then refused has cost a goroutine, its stack and a write of its own, which the started calls lack.
// So after an overflow, the busiest flows are refused on arrival.

const (
	// excessPeriod is how long an overflow counts. Early refusals do not extend it, or a fixed number of clients could keep it going.
	excessPeriod = 2 * maxBurstDuration
	// excessQueueDuration is the backlog that is kept meanwhile, at the rate at which calls finish.
	excessQueueDuration = time.Second
)

// MayHaveExcess is false if RefuseEarly would refuse no call. It takes no lock.
func (c *Controller) MayHaveExcess() bool { return c.hasExcess.Load() }

// RefuseEarly returns ErrRefused for a new call of the busiest access key in an excess, unless the call's kind or directory
// has a minor part of that. Otherwise it returns nil, and the call goes to Run.
func (c *Controller) RefuseEarly(caller object.Caller, kind Kind, path object.Path) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, key, names := time.Now(), c.busiestKey, getFlowNames(caller.KeyID, kind, path)
	c.hasExcess.Store(now.Sub(c.overflowedAt) < excessPeriod)
	isFull := float64(key.waiting.Len()) > max(c.trend.finishRate*excessQueueDuration.Seconds(), c.limit.slotCount)
	if !c.hasExcess.Load() || key.name != caller.KeyID || !isFull || !c.isLimiting(now) || !key.hasShare(names[1:]) {
		return nil
	}
	c.trend.arrivedCount++
	c.refusedCount++
	return ErrRefused
}

// hasShare reports whether each descendant of f along names would, with another call, have half of its siblings' mean queue.
func (f *flow) hasShare(names []string) bool {
	for _, name := range names {
		child := f.children[name]
		if child == nil {
			return 2*len(f.children) >= f.waiting.Len()
		}
		if 2*(child.waiting.Len()+1)*len(f.children) < f.waiting.Len() {
			return false
		}
		f = child
	}
	return true
}
