package blockcache

import (
	"unsafe"

	"github.com/loxbridge/ringcache/internal/system/cpucache"
)

// maxPrefetchedBytes covers the header of a typical record and the start of its data.
const maxPrefetchedBytes = 384

// PrefetchIndex starts loading the index slot for block 0 of the path that has pathHash.
func (c *Cache) PrefetchIndex(pathHash uint64) {
	shard := c.memory.getShard(pathHash)
	shard.mu.Lock()
	shard.entries.Prefetch(pathHash)
	shard.mu.Unlock()
}

// PrefetchRecord starts loading the record of that block, or else the path's record with a negative index, if the
// memory tier has one. It does not count as an access.
func (c *Cache) PrefetchRecord(pathHash uint64) {
	const pageSize = 4096
	var e entry
	shard := c.memory.getShard(pathHash)
	shard.mu.Lock()
	for value := range shard.entries.GetCandidates(pathHash) {
		e = value.entry
		if value.lowHash == uint32(pathHash) {
			break
		}
	}
	shard.mu.Unlock()
	if e.size == 0 {
		return
	}
	cpucache.PrefetchValue(c.memory.slots[e.slot].Load())
	start := int(c.slotPool.offsets[e.slot].Load()) + int(e.offset)
	cpucache.Prefetch(unsafe.Pointer(&c.arena.bytes[start]), min(int(e.size), maxPrefetchedBytes))
	// The hardware prefetcher stops at the end of a page, and the next page costs another TLB miss.
	if skipped := pageSize - start%pageSize; skipped < int(e.size) {
		cpucache.Prefetch(unsafe.Pointer(&c.arena.bytes[start+skipped]), min(int(e.size)-skipped, maxPrefetchedBytes))
	}
}
