package blockcache

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// With a disk tier, an entry of the memory tier is pinned only while its pinned block waits for a disk that takes it.

// The interval between two attempts doubles while they fail.
const minRepairInterval, maxRepairInterval = 100 * time.Millisecond, 5 * time.Second

// keepForRetry follows a failed disk write. Such blocks take at most half of the memory tier.
func (c *Cache) keepForRetry(key Key) {
	if !c.isPinned(key) {
		return
	}
	c.memory.updateEntry(key.hash(), func(e *entry) bool {
		e.isPinned = e.isPinned || c.memory.pinnedBytes.Load()+int64(e.size) <= c.memory.limit.Load()/2
		return true
	})
	c.requestRepair()
}

func (c *Cache) requestRepair() {
	select {
	case c.repairRequests <- struct{}{}:
	default:
	}
}

// repairPinsOnRequest runs until Close. Each step of a repair that fails requests the next repair.
func (c *Cache) repairPinsOnRequest() {
	for interval := minRepairInterval; ; {
		select {
		case <-c.repairRequests:
		case <-c.ctx.Done():
			return
		}
		if clock.Sleep(c.ctx, interval) != nil {
			return
		}
		c.repairPins()
		if interval = min(2*interval, maxRepairInterval); len(c.repairRequests) == 0 {
			interval = minRepairInterval
		}
	}
}

// repairPins applies the pins to the disks that have missed an update, and writes the waiting blocks until one fails.
func (c *Cache) repairPins() {
	for _, d := range c.disks {
		if d.hasOutdatedPins.Swap(false) {
			_ = c.updatePinsOfTier(c.ctx, d.tier) // It fails only with c.ctx.
		}
	}
	if c.memory.pinnedCount.Load() == 0 {
		return
	}
	hasFailed := false
	_ = c.memory.walk(c.ctx, func(Key) bool { return !hasFailed }, func(found listedRecord) { // It fails only with c.ctx.
		if !found.isPinned {
			return
		}
		if hasFailed = c.isPinned(found.Key) && !c.retryWrite(found.Key); hasFailed {
			return
		}
		c.memory.updateEntry(found.hash(), func(e *entry) bool {
			e.isPinned = e.isPinned && !e.hasLocation(found.entry)
			return true
		})
	})
	if c.memory.pinnedCount.Load() > 0 {
		c.requestRepair()
	}
}

// retryWrite returns false if the block still waits for a disk.
func (c *Cache) retryWrite(key Key) bool {
	var version object.Fingerprint
	hit, ok := c.findWhole(key, func(r record) (ok bool) {
		version, ok = r.decodeVersion()
		return ok && r.key() == key
	})
	if !ok {
		return true
	}
	defer hit.Owner.Release()
	if isResident, _ := c.CheckResident(key, version); isResident {
		return true
	}
	stored, check := c.getContent(hit)
	return c.putOnDiskInOrder(stored, AdmitAlways, check)
}
