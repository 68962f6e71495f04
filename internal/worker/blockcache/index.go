package blockcache

import (
	"sync"

	"github.com/loxbridge/ringcache/internal/system/hashtable"
)

const (
	shardCount = 256
	// indexEntryMemory is the most heap memory that one entry takes: a table slot at the lowest load factor, and its hash
	// in segment.hashes.
	indexEntryMemory = 84
	maxHitCount      = 15
	// An entry is frequent from frequentHitCount hits on.
	frequentHitCount = 2
)

// entry locates a record. It has no pointers, so the garbage collector does not scan the index.
type entry struct {
	slot         uint32 // of the segment
	offset, size uint32
	tick         uint32 // of the last access
	hitCount     uint8
	isPinned     bool
	// hasAttributes means that the record has attributes which have not ended.
	hasAttributes bool
	account       accountID
}

func (e entry) isFrequent() bool { return e.hitCount >= frequentHitCount }

func (e entry) hasLocation(other entry) bool { return e.slot == other.slot && e.offset == other.offset }

// shard is one part of a tier's index. While a segment has an entry in a shard, the tier holds a reference to it.
type shard struct {
	mu      sync.Mutex
	entries hashtable.Table[indexValue]
	_       [24]byte // fills the cache line
}

// indexValue is an entry with the half of its hash that the table does not keep.
type indexValue struct {
	lowHash uint32
	entry
}

// findLocked returns the entry for hash, or nil. The pointer is valid until an insertion or a removal.
func (s *shard) findLocked(hash uint64) *entry {
	for value := range s.entries.GetCandidates(hash) {
		if value.lowHash == uint32(hash) {
			return &value.entry
		}
	}
	return nil
}

func (t *tier) getShard(hash uint64) *shard { return &t.shards[hash%shardCount] }

// acquire returns the entry for hash with a reference to its segment, or a nil segment.
// If isAccess is true it records a hit, and hasAged reports whether the previous access was in an earlier tick.
func (t *tier) acquire(hash uint64, isAccess bool) (found entry, owner *segment, hasAged bool) {
	shard := t.getShard(hash)
	shard.mu.Lock()
	e := shard.findLocked(hash)
	if e == nil {
		shard.mu.Unlock()
		return entry{}, nil, false
	}
	found = *e
	owner = t.slots[found.slot].Load()
	owner.referenceCount.Add(1)
	if tick := t.tick.Load(); isAccess && (found.tick != tick || found.hitCount < maxHitCount) {
		hasAged = found.tick != tick
		t.recordHit(owner, &found, tick)
		*e = found
	}
	shard.mu.Unlock()
	return found, owner, hasAged
}

func (t *tier) find(hash uint64) (entry, bool) {
	shard := t.getShard(hash)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if e := shard.findLocked(hash); e != nil {
		return *e, true
	}
	return entry{}, false
}

func (t *tier) recordHit(owner *segment, e *entry, tick uint32) {
	size := int64(e.size)
	if e.tick != tick {
		owner.tickSum.Add(size * (int64(tick) - int64(e.tick)))
		e.tick = tick
	}
	if e.hitCount < maxHitCount {
		e.hitCount++
		if e.hitCount == frequentHitCount {
			owner.frequentBytes.Add(size)
			t.frequentBytes.Add(size)
		}
	}
}

// updateUsage adds e to the totals of its segment and tier if sign is 1, and subtracts it if sign is -1.
func (t *tier) updateUsage(e entry, sign int64) {
	owner, size := t.slots[e.slot].Load(), sign*int64(e.size)
	t.entryCount.Add(sign)
	if e.account != 0 {
		t.updateAccount(e, sign)
	}
	owner.liveBytes.Add(size)
	owner.tickSum.Add(size * int64(e.tick))
	if e.isFrequent() {
		owner.frequentBytes.Add(size)
		t.frequentBytes.Add(size)
	}
	if e.isPinned {
		owner.pinnedBytes.Add(size)
		t.pinnedBytes.Add(size)
		t.pinnedCount.Add(sign)
	}
}

// publish makes e, a record in owner, the entry for hash. It returns the entry that it replaced, if any, and its segment.
// check is nil for a record without attributes.
func (t *tier) publish(hash uint64, e entry, owner *segment, check attributeCheck) (previous entry, replaced *segment) {
	shard := t.getShard(hash)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if owner.isEvicted.Load() {
		return entry{}, nil
	}
	e.hasAttributes = check != nil && check()
	if old := shard.findLocked(hash); old != nil {
		t.updateUsage(*old, -1)
		previous, replaced, *old = *old, t.slots[old.slot].Load(), e
	} else {
		shard.entries.Insert(hash, indexValue{uint32(hash), e})
	}
	t.updateUsage(e, 1)
	return previous, replaced
}

// updateEntry calls update with the entry for hash, if there is one, and removes the entry if update returns false.
func (t *tier) updateEntry(hash uint64, update func(e *entry) (isKept bool)) {
	shard := t.getShard(hash)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	current := shard.findLocked(hash)
	if current == nil {
		return
	}
	old, updated := *current, *current
	if update(&updated) {
		if updated != old {
			t.updateUsage(updated, 1)
			t.updateUsage(old, -1)
			*current = updated
		}
		return
	}
	t.updateUsage(old, -1)
	shard.entries.Remove(hash, indexValue{uint32(hash), old})
}

// remove deletes the entry for hash if it still has the location of e.
func (t *tier) remove(hash uint64, e entry) {
	t.updateEntry(hash, func(current *entry) bool { return !current.hasLocation(e) })
}
