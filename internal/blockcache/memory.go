package blockcache

// memorySegmentCapacity is a multiple of the page size on every platform.
const memorySegmentCapacity = MaxBlockSize + 64<<10

// memoryMedium keeps segments outside the Go heap, each at a fixed offset of one sparse arena.
type memoryMedium struct {
	arena *arena
}

func (m *memoryMedium) createSegment(s *segment) error {
	s.memory = m.arena.bytes[int(s.slot)*memorySegmentCapacity:][:memorySegmentCapacity]
	return nil
}

func (m *memoryMedium) writeRecord(s *segment, offset int, header record, data []byte) error {
	copy(s.memory[offset:], header)
	copy(s.memory[offset+len(header):], data)
	return nil
}

func (m *memoryMedium) readRecord(s *segment, e entry) record {
	return s.memory[e.offset : e.offset+e.size : e.offset+e.size]
}

// visitRecords goes through the index, because a record that is not in it may be incomplete.
func (m *memoryMedium) visitRecords(s *segment, visit func(key Key, e entry, dataLength int)) {
	s.tier.mu.Lock()
	hashes := s.hashes
	s.tier.mu.Unlock()
	visited := make(map[uint32]bool, len(hashes))
	for _, hash := range hashes {
		e, owner, _ := s.tier.acquire(hash, false)
		if owner == nil {
			continue
		}
		if owner == s && !visited[e.offset] {
			visited[e.offset] = true
			whole := m.readRecord(s, e)
			visit(whole.key(), e, whole.dataLength())
		}
		owner.Release()
	}
}

func (m *memoryMedium) destroySegment(s *segment) {
	m.arena.discard(int(s.slot)*memorySegmentCapacity, memorySegmentCapacity)
}

func (m *memoryMedium) getRecordOverhead(record) int64 { return indexEntryMemory }
