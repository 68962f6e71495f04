package blockcache

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"
)

// memorySegmentCapacity is a multiple of the page size on every platform.
const memorySegmentCapacity = MaxBlockSize + 64<<10

// memoryMedium keeps segments outside the Go heap, each in an extent of one arena.
type memoryMedium struct {
	arena *arena
	// offsets has the offset of each slot's extent, so that a prefetch need not wait for the segment.
	offsets []atomic.Int64

	// spares are up to spareLimit free extents that still have their pages, oldest first. Reusing pages costs a tenth of
	// returning them to the kernel and faulting new ones in.
	mu         sync.Mutex
	spares     []extent
	spareLimit int
	// detachedCount is the number of segments outside the tier. Up to its recent maximum, bufferCount, their extents stay
	// spare too.
	detachedCount, bufferCount int
}

// newMemoryMedium keeps spare extents in at most 1/128 of limit.
func newMemoryMedium(limit int64) (m *memoryMedium, err error) {
	slotCount := countSlots(limit, memorySegmentCapacity)
	m = &memoryMedium{offsets: make([]atomic.Int64, slotCount), spareLimit: int(min(limit/128/memorySegmentCapacity, 64))}
	m.arena, err = newArena(limit, slotCount+m.spareLimit)
	return m, err
}

func (m *memoryMedium) hasHugePages() bool { return m.arena.getDenseSize() > 0 }

// getReservedBytes bounds the pages without a record: those of spares, of open segments and of the last huge page.
func (m *memoryMedium) getReservedBytes() int64 {
	if m.hasHugePages() {
		return int64(m.spareLimit+int(streamCount))*memorySegmentCapacity + hugePageSize
	}
	return int64(m.spareLimit) * memorySegmentCapacity
}

func (m *memoryMedium) createSegment(s *segment, firstRecordSize int) error {
	if firstRecordSize > s.tier.largeRecordSize {
		return m.mapSegment(s, firstRecordSize, false)
	}
	err := m.mapSegment(s, memorySegmentCapacity, false)
	if err == nil && !m.hasHugePages() {
		m.arena.truncate(&s.extent, 0)
		s.extent.residentSize = memorySegmentCapacity
	}
	return err
}

// closeSegment frees the pages that no record will take.
func (m *memoryMedium) closeSegment(s *segment) {
	if s.extent.residentSize-s.length > segmentOverhead {
		m.arena.truncate(&s.extent, alignTo(s.length, pageSize))
	}
}

func (m *memoryMedium) mapSegment(s *segment, size int, shouldPopulate bool) error {
	var ok bool
	if s.extent, ok = m.acquireExtent(size, shouldPopulate); !ok {
		return errNoSpace
	}
	s.memory = m.arena.getBytes(s.extent)
	m.offsets[s.slot].Store(int64(s.extent.offset))
	return nil
}

// acquireExtent returns an extent that has no pages after size bytes.
func (m *memoryMedium) acquireExtent(size int, shouldPopulate bool) (e extent, ok bool) {
	size = alignTo(size, pageSize)
	populatedSize := 0
	if e, ok = m.takeSpare(size); ok {
		m.arena.truncate(&e, size)
		populatedSize = e.residentSize
	} else if e, ok = m.arena.allocate(size); !ok {
		return e, false
	}
	if e.residentSize = size; shouldPopulate && populatedSize < size {
		populatePages(m.arena.getBytes(e)[populatedSize:size])
	}
	return e, true
}

// takeSpare returns the spare with room for size bytes whose resident size is the nearest.
func (m *memoryMedium) takeSpare(size int) (selected extent, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	best, bestDistance := -1, memorySegmentCapacity+1
	for index := len(m.spares) - 1; index >= 0 && bestDistance > 0; index-- {
		spare := m.spares[index]
		if distance := max(spare.residentSize-size, size-spare.residentSize); spare.size >= size && distance < bestDistance {
			best, bestDistance = index, distance
		}
	}
	if best < 0 {
		return extent{}, false
	}
	selected = m.spares[best]
	m.spares = slices.Delete(m.spares, best, best+1)
	return selected, true
}

func (m *memoryMedium) releaseExtent(e extent) {
	if m.arena.resetSendCounts(e) {
		m.arena.free(e)
		return
	}
	m.mu.Lock()
	m.spares = append(m.spares, e)
	m.mu.Unlock()
	m.trimSpares()
}

// createDetached is createSegment for a segment outside the tier, whose length is set.
func (m *memoryMedium) createDetached(s *segment) error {
	err := m.mapSegment(s, s.length, true)
	if err == nil {
		m.setDetached(s, true)
	}
	return err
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
	m.bufferCount = max(m.bufferCount*15/16, m.detachedCount)
	m.mu.Unlock()
	m.trimSpares()
}

func (m *memoryMedium) trimSpares() {
	m.mu.Lock()
	excessCount := max(len(m.spares)-(m.spareLimit+m.bufferCount-m.detachedCount), 0)
	excess := slices.Clone(m.spares[:excessCount])
	m.spares = slices.Delete(m.spares, 0, excessCount)
	m.mu.Unlock()
	for _, e := range excess {
		m.arena.free(e)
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
	m.releaseExtent(s.extent)
}

func (m *memoryMedium) getRecordOverhead(record) int64 { return indexEntryMemory }
