package blockcache

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"
	"time"
)

// receiveBlock returns a filled buffer, and the block whose Data it holds.
func receiveBlock(t *testing.T, cache *Cache, key Key, size int) (*Buffer, *Block) {
	block := newBlock(key, newVersion(1, size))
	data := block.Data
	buffer := cache.NewBuffer(block, size)
	requireNoError(t, buffer.Fill(iotest.HalfReader(bytes.NewReader(data))))
	return buffer, block
}

func TestMemoryTierAdoptsLargeBufferWithoutCopy(t *testing.T) {
	config := Config{MemoryLimit: 16 * mebibyte, DiskLimit: 16 * mebibyte, Directories: []string{t.TempDir()}}
	cache := openCache(t, config)
	for prefix, size := range map[string]int{"empty": 0, "small": 4097, "medium": 300_001, "full": mebibyte} {
		buffer, block := receiveBlock(t, cache, newKey(prefix, 0), size)
		buffer.Put(AdmitByPolicy, nil)
		buffer.Release()
		hit, ok := cache.TryGet(block.Key, block.Info.Fingerprint, 0, size)
		if !ok || (size > 300_000 && &hit.Data[0] != &block.Data[0]) {
			t.Fatalf("size %d: hit = %t, expected a hit with the memory of a large buffer", size, ok)
		}
		hit.Owner.Release()
		requireNoError(t, cache.writeQueue.flush(t.Context(), time.Minute))
		if countHits(t, cache, prefix, 1, size) != 1 || countHits(t, openCache(t, config), prefix, 1, size) != 1 {
			t.Errorf("size %d: a tier lacks the block", size)
		}
	}
}

func TestFillRejectsShortSource(t *testing.T) {
	buffer := openCache(t, Config{MemoryLimit: 16 * mebibyte}).NewBuffer(newBlock(newKey("short", 0), newVersion(1, 0)), mebibyte)
	defer buffer.Release()
	if err := buffer.Fill(bytes.NewReader(make([]byte, mebibyte-1))); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("Fill returned %v, expected %v", err, io.ErrUnexpectedEOF)
	}
}

func TestBufferOutlivesEvictionAndReturnsItsMemory(t *testing.T) {
	const limit, bufferCount = 8 * mebibyte, 40 // more buffers than the arena has slots
	cache := openCache(t, Config{MemoryLimit: limit})
	blocks := map[*Buffer]*Block{}
	for number := range bufferCount {
		buffer, block := receiveBlock(t, cache, newKey("held", number), mebibyte)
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
	if stats := cache.GetStats(); peakBytes < limit || stats.BufferBytes != 0 || len(cache.slotPool.spares) != 0 || stats.Memory.UsedBytes > limit {
		t.Errorf("buffers took %d bytes, and then stats = %+v, expected at least %d and then none", peakBytes, stats, limit)
	}
}

func TestHugeBuffersAreDistinctAndReturnTheirMemory(t *testing.T) {
	pool := newHugeBufferPool(5 * memorySegmentCapacity)
	defer pool.close()
	var buffers []*hugeBuffer
	for buffer := pool.tryAcquire(); buffer != nil; buffer = pool.tryAcquire() {
		buffers = append(buffers, buffer)
		copy(buffer.bytes, bytes.Repeat([]byte{byte(len(buffers))}, memorySegmentCapacity))
	}
	for len(buffers) > 0 {
		for range 5 {
			pool.decay()
		}
		last := buffers[len(buffers)-1]
		if count := bytes.Count(last.bytes, []byte{byte(len(buffers))}); count != memorySegmentCapacity || pool.residentCount != len(buffers) {
			t.Errorf("buffer %d has kept %d bytes, and %d buffers are resident", len(buffers), count, pool.residentCount)
		}
		last.Release()
		buffers = buffers[:len(buffers)-1]
	}
	if pool.decay(); len(pool.buffers) != 5 || pool.getResidentBytes() != 0 {
		t.Errorf("%d idle buffers take %d bytes, expected 5 and 0", len(pool.buffers), pool.getResidentBytes())
	}
}
