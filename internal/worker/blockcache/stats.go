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
	// BufferBytes is the memory of Buffers, in use or kept for reuse. It is outside both the Go heap and Memory.UsedBytes.
	BufferBytes int64 `json:"buffer_bytes"`
}

// GetStats returns current sizes, and counts since Open.
func (c *Cache) GetStats() Stats {
	return Stats{
		Memory: c.memory.getStats(), Disk: c.disk.getStats(), DiskErrorCount: c.diskErrorCount.Load(),
		HeapBytes: c.getIndexBytes() + c.memory.entryCount.Load()*indexEntryMemory, BufferBytes: c.slotPool.getBufferBytes(),
	}
}

func (t *tier) getStats() TierStats {
	if t == nil {
		return TierStats{}
	}
	return TierStats{
		UsedBytes: t.chargedBytes.Load() + t.getExternalBytes(), LimitBytes: t.limit.Load(), PinnedBytes: t.pinnedBytes.Load(),
		BlockCount: t.entryCount.Load(), EvictionCount: t.evictionCount.Load(), RejectionCount: t.rejectionCount.Load(),
	}
}
