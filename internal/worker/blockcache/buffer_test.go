package blockcache

import (
	"bytes"
	"testing"
)

// receiveBlock returns a filled buffer, and the block whose Data it holds.
func receiveBlock(cache *Cache, key Key, size int) (*Buffer, *Block) {
	block := newBlock(key, newVersion(1, size))
	data := block.Data
	buffer := cache.NewBuffer(block, size)
	copy(block.Data, data)
	return buffer, block
}

func TestMemoryTierAdoptsLargeBufferWithoutCopy(t *testing.T) {
	config := Config{MemoryLimit: 16 * mebibyte, DiskLimit: 16 * mebibyte, Directory: t.TempDir()}
	cache := openCache(t, config)
	for prefix, size := range map[string]int{"empty": 0, "small": 4097, "medium": 300_001, "full": mebibyte} {
		buffer, block := receiveBlock(cache, newKey(prefix, 0), size)
		buffer.Put(AdmitByPolicy, nil)
		buffer.Release()
		hit, ok := cache.TryGet(block.Key, block.Info.Fingerprint, 0, size)
		if !ok || (size > 300_000 && &hit.Data[0] != &block.Data[0]) {
			t.Fatalf("size %d: hit = %t, expected a hit with the memory of a large buffer", size, ok)
		}
		hit.Owner.Release()
		if countHits(t, cache, prefix, 1, size) != 1 || countHits(t, openCache(t, config), prefix, 1, size) != 1 {
			t.Errorf("size %d: a tier lacks the block", size)
		}
	}
}

func TestBufferOutlivesEvictionAndReturnsItsMemory(t *testing.T) {
	const limit, bufferCount = 8 * mebibyte, 40 // more buffers than the arena has slots
	cache := openCache(t, Config{MemoryLimit: limit})
	blocks := map[*Buffer]*Block{}
	for number := range bufferCount {
		buffer, block := receiveBlock(cache, newKey("held", number), mebibyte)
		blocks[buffer] = block
		if number%2 == 0 {
			buffer.Put(AdmitByPolicy, nil)
		}
	}
	putBlocks(cache, "other", 20, mebibyte)
	for buffer, block := range blocks {
		if !bytes.Equal(block.Data, newBlock(block.Key, block.Info.Fingerprint).Data) {
			t.Errorf("the bytes of %v changed before their release", block.Key)
		}
		buffer.Release()
	}
	peakBytes := cache.GetStats().BufferBytes
	for range bufferCount {
		cache.SetMemoryLimit(limit)
	}
	if stats := cache.GetStats(); peakBytes < limit || stats.BufferBytes != 0 || len(cache.slotPool.spareSlots) != 0 || stats.Memory.UsedBytes > limit {
		t.Errorf("buffers took %d bytes, and then stats = %+v, expected at least %d and then none", peakBytes, stats, limit)
	}
}
