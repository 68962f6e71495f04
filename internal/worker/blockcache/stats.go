package blockcache

// TierStats describes one tier.
type TierStats struct {
	UsedBytes     int64 `json:"used_bytes"`
	LimitBytes    int64 `json:"limit_bytes"`
	PinnedBytes   int64 `json:"pinned_bytes"`
	BlockCount    int64 `json:"block_count"`
	EvictionCount int64 `json:"eviction_count"`
	// RejectionCount counts the blocks that the admission policy rejected.
	RejectionCount int64 `json:"rejection_count"`
}

// Stats describes a Cache. Memory.UsedBytes includes the indexes of both tiers.
type Stats struct {
	Memory         TierStats `json:"memory"`
	Disk           TierStats `json:"disk"`
	DiskErrorCount int64     `json:"disk_error_count"`
	// HeapBytes is the part of Memory.UsedBytes that is in the Go heap.
	HeapBytes int64 `json:"heap_bytes"`
	// BufferBytes is the memory for fetches and disk reads that is outside both the Go heap and Memory.UsedBytes.
	BufferBytes int64 `json:"buffer_bytes"`
}

// GetStats returns current sizes, and counts since Open.
func (c *Cache) GetStats() Stats {
	stats := Stats{
		DiskErrorCount: c.diskErrorCount.Load(), BufferBytes: c.slotPool.getBufferBytes() + c.hugeBuffers.getResidentBytes(),
		HeapBytes: c.getIndexBytes() + c.memory.entryCount.Load()*indexEntryMemory,
	}
	stats.Memory.add(c.memory)
	for _, d := range c.disks {
		stats.Disk.add(d.tier)
	}
	return stats
}

func (s *TierStats) add(t *tier) {
	s.UsedBytes += t.chargedBytes.Load() + t.getExternalBytes()
	s.LimitBytes += t.limit.Load()
	s.PinnedBytes += t.pinnedBytes.Load()
	s.BlockCount += t.entryCount.Load()
	s.EvictionCount += t.evictionCount.Load()
	s.RejectionCount += t.rejectionCount.Load()
}
