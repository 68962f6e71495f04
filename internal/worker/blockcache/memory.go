package blockcache

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"
)

// memorySegmentCapacity is a multiple of the page size on every platform.
const memorySegmentCapacity = MaxBlockSize + 64<<10

// zeroCopyThreshold is how many bytes of a segment are copied to sockets before the rest are sent by reference. That
// rules out the reuse of its pages, which is worth about as much as those copies.
const zeroCopyThreshold = 4 * MaxBlockSize

// memoryMedium keeps segments outside the Go heap, each at a fixed offset of one sparse arena.
type memoryMedium struct {
	arena *arena
	// sentBytes counts, for each slot, the bytes of large writes to sockets since the segment was created.
	sentBytes []atomic.Int64

	// spareSlots are up to spareLimit free slots that still have the pages of a full block, oldest first. Reusing pages
	// costs a tenth of returning them to the kernel and faulting new ones in.
	mu         sync.Mutex
	spareSlots []uint32
	spareLimit int
	// detachedCount is the number of segments outside the tier. Up to its recent maximum, bufferCount, their slots stay
	// spare too.
	detachedCount, bufferCount int
}

// newMemoryMedium keeps spare slots in at most 1/128 of limit.
func newMemoryMedium(limit int64) (m *memoryMedium, err error) {
	slotCount := countSlots(limit, memorySegmentCapacity)
	m = &memoryMedium{sentBytes: make([]atomic.Int64, slotCount), spareLimit: int(min(limit/128/memorySegmentCapacity, 16))}
	m.arena, err = newArena(slotCount*memorySegmentCapacity, func(offset, length int) bool {
		return m.sentBytes[offset/memorySegmentCapacity].Add(int64(length)) > zeroCopyThreshold
	})
	return m, err
}

func (m *memoryMedium) createSegment(s *segment, firstRecordSize int) error {
	m.mapSegment(s, firstRecordSize)
	return nil
}

// mapSegment reports whether s has the pages of a full block.
func (m *memoryMedium) mapSegment(s *segment, firstRecordSize int) (hasPages bool) {
	s.memory = m.arena.bytes[int(s.slot)*memorySegmentCapacity:][:memorySegmentCapacity]
	m.mu.Lock()
	defer m.mu.Unlock()
	position := slices.Index(m.spareSlots, s.slot)
	if position < 0 {
		return false
	}
	m.spareSlots = slices.Delete(m.spareSlots, position, position+1)
	if firstRecordSize < MaxBlockSize {
		m.discardSlot(s.slot)
	}
	return firstRecordSize >= MaxBlockSize
}

// createDetached is createSegment for a segment outside the tier, whose length is set.
func (m *memoryMedium) createDetached(s *segment) {
	if !m.mapSegment(s, s.length) {
		populatePages(s.memory[:s.length])
	}
	m.setDetached(s, true)
}

func (m *memoryMedium) setDetached(s *segment, isDetached bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if isDetached {
		m.detachedCount++
	} else if s.isDetached {
		m.detachedCount--
	}
	s.isDetached, m.bufferCount = isDetached, max(m.bufferCount, m.detachedCount)
}

func (m *memoryMedium) hasDetached() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.detachedCount > 0
}

func (m *memoryMedium) getBufferBytes() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return int64(m.bufferCount) * memorySegmentCapacity
}

// decayBuffers returns the pages of some idle buffers to the kernel.
func (m *memoryMedium) decayBuffers() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.bufferCount = max(m.bufferCount*15/16, m.detachedCount)
	m.trimSparesLocked()
}

func (m *memoryMedium) trimSparesLocked() {
	for len(m.spareSlots) > m.spareLimit+m.bufferCount-m.detachedCount {
		m.discardSlot(m.spareSlots[0])
		m.spareSlots = slices.Delete(m.spareSlots, 0, 1)
	}
}

func (m *memoryMedium) writeRecord(s *segment, offset int, stored content) error {
	if stored.buffer == s {
		m.setDetached(s, false)
		return nil
	}
	copy(s.memory[offset:], stored.header)
	copy(s.memory[offset+len(stored.header):], stored.data)
	return nil
}

func (m *memoryMedium) readRecord(s *segment, e entry) record {
	return s.memory[e.offset : e.offset+e.size : e.offset+e.size]
}

// listRecords goes through the index, because a record that is not in it may be incomplete.
func (m *memoryMedium) listRecords(s *segment) (iter.Seq[listedRecord], error) {
	s.tier.mu.Lock()
	hashes := s.hashes
	s.tier.mu.Unlock()
	return func(yield func(listedRecord) bool) {
		visited := make(map[uint32]bool, len(hashes))
		for i, needsMore := 0, true; i < len(hashes) && needsMore; i++ {
			e, owner, _ := s.tier.acquire(hashes[i], false)
			if owner == nil {
				continue
			}
			if owner == s && !visited[e.offset] {
				visited[e.offset] = true
				whole := m.readRecord(s, e)
				needsMore = yield(listedRecord{whole.key(), e, whole.dataLength()})
			}
			owner.Release()
		}
	}, nil
}

func (m *memoryMedium) eraseDeadRecords(*segment) error { return nil }

func (m *memoryMedium) removeRecord(*segment, Key, entry) {}

func (m *memoryMedium) destroySegment(s *segment) {
	m.setDetached(s, false)
	isSentByReference := m.sentBytes[s.slot].Swap(0) > zeroCopyThreshold
	if isSentByReference || s.length < MaxBlockSize || s.length > MaxBlockSize+segmentOverhead/2 {
		m.discardSlot(s.slot)
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.spareSlots = append(m.spareSlots, s.slot)
	m.trimSparesLocked()
}

func (m *memoryMedium) discardSlot(slot uint32) {
	m.arena.discard(int(slot)*memorySegmentCapacity, memorySegmentCapacity)
}

func (m *memoryMedium) getRecordOverhead(record) int64 { return indexEntryMemory }
