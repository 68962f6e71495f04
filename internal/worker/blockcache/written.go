package blockcache

import (
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// A written block may never be read, so it evicts nothing that is in use. It takes free space, or that of idle segments, or that
// of the oldest written blocks that nobody has read. See journal/caching-written-bytes.md.
const (
	// An entry is idle after one to two idlePeriods without a hit.
	idlePeriod = 30 * time.Minute
	// Above 1/writtenDivisor of a tier, unread written blocks are the first victims of other blocks too.
	writtenDivisor = 4
)

// markIdlePeriod starts a new tick once in each idlePeriod, because a tier without misses would otherwise not age.
func (c *Cache) markIdlePeriod(now time.Time) {
	previous := c.idlePeriodStart.Load()
	if now.Unix()-previous < int64(idlePeriod.Seconds()) || !c.idlePeriodStart.CompareAndSwap(previous, now.Unix()) {
		return
	}
	for _, t := range c.lowestTiers {
		t.startIdlePeriod()
	}
	if c.hasDisks() {
		c.memory.startIdlePeriod()
	}
}

func (t *tier) startIdlePeriod() { t.idleTick.Store(t.periodTick.Swap(t.tick.Add(1))) }

// hasEntry reports whether any entry in s matches.
func (t *tier) hasEntry(s *segment, matches func(entry) bool) bool {
	for _, hash := range s.hashes {
		if e, ok := t.find(hash); ok && e.slot == s.slot && matches(e) {
			return true
		}
	}
	return false
}

// isKeptLocked reports whether e, an entry in s, is pinned or reserved.
func (t *tier) isKeptLocked(s *segment, e entry) bool {
	return e.isPinned || t.isReservedLocked(e.account, s.liveBytes.Load())
}

// findUnreadLocked returns the oldest segment of written blocks that have had no hit, or nil.
func (t *tier) findUnreadLocked() *segment {
	for t.written.Len() > 0 {
		s := t.written.Front().Value.(*segment)
		if s.writerCount.Load() > 0 {
			return nil
		}
		if !t.hasEntry(s, func(e entry) bool { return e.hitCount > 0 || t.isKeptLocked(s, e) }) {
			return s
		}
		t.unlistWrittenLocked(s)
	}
	return nil
}

func (t *tier) unlistWrittenLocked(s *segment) {
	if s.writtenElement != nil {
		t.written.Remove(s.writtenElement)
		s.writtenElement, t.writtenBytes = nil, t.writtenBytes-s.chargedBytes
	}
}

// findUnusedLocked returns a segment that a written block may replace, or nil.
func (t *tier) findUnusedLocked() *segment {
	idleTick := t.idleTick.Load()
	victim := t.sampleVictimLocked(false)
	if victim != nil && victim.writerCount.Load() == 0 && !t.hasEntry(victim, func(e entry) bool { return e.tick >= idleTick || t.isKeptLocked(victim, e) }) {
		return victim
	}
	return t.findUnreadLocked()
}

// evictUnusedLocked reports whether byteCount more bytes fit.
func (t *tier) evictUnusedLocked(byteCount int64) bool {
	t.updateReserveScaleLocked()
	for t.isFull(byteCount) {
		victim := t.findUnusedLocked()
		if victim == nil {
			return false
		}
		t.evictLocked(victim, nil)
	}
	return true
}

// CopyRange reports whether it has filled destination with the bytes at offset of a block. It does not count as an access.
func (c *Cache) CopyRange(key Key, version object.Fingerprint, destination []byte, offset int) bool {
	hit, ok := c.findWhole(key, func(r record) bool { return r.key() == key && r.hasContent(version) })
	if !ok {
		return false
	}
	defer hit.Owner.Release()
	return copy(destination, hit.Data[min(offset, len(hit.Data)):]) == len(destination)
}
