package blockcache

import (
	"bytes"
	"io"
	"testing"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// openPausedCache returns a cache whose queued writes wait for the returned function.
func openPausedCache(t *testing.T, config Config) (_ *Cache, runWrites func()) {
	config.DiskLimit = 64 * mebibyte
	cache := openCache(t, config)
	cache.writeQueue.writerCount = maxDiskWriters
	runWrites = func() {
		cache.writeQueue.writerCount++
		cache.runQueuedWrites()
	}
	t.Cleanup(runWrites)
	return cache, runWrites
}

func putBuffer(t *testing.T, cache *Cache, block *Block, admission Admission) {
	data := block.Data
	buffer := cache.NewBuffer(block, len(data))
	defer buffer.Release()
	requireNoError(t, buffer.Fill(bytes.NewReader(data)))
	buffer.Put(admission, nil)
}

func putBuffers(t *testing.T, cache *Cache, prefix string, count int, admission Admission) {
	for number := range count {
		putBuffer(t, cache, newBlock(newKey(prefix, number), newVersion(1, mebibyte)), admission)
	}
}

func expectDiskBlockCount(t *testing.T, cache *Cache, expected int64) {
	t.Helper()
	if actual := cache.GetStats().Disk.BlockCount; actual != expected {
		t.Errorf("the disk has %d blocks, expected %d", actual, expected)
	}
}

func TestQueuedBlocksStayReadableAndOverflowIsWrittenAtOnce(t *testing.T) {
	cache, runWrites := openPausedCache(t, Config{MemoryLimit: 16 * mebibyte})
	putBuffers(t, cache, "queued", 10, AdmitByPolicy)
	expectDiskBlockCount(t, cache, 3)
	for number := range 10 {
		cache.memory.updateEntry(newKey("queued", number).hash(), func(*entry) bool { return false })
	}
	if _, ok := cache.GetFromDisk(newKey("queued", 0), newVersion(2, mebibyte), 0, 1); ok {
		t.Error("the queue returned another version")
	}
	if hitCount := countHits(t, cache, "queued", 10, mebibyte); hitCount != 10 {
		t.Errorf("%d blocks were found, expected 10", hitCount)
	}
	runWrites()
	expectDiskBlockCount(t, cache, 10)
}

func TestPinnedAndPreloadedBlocksAreNotQueued(t *testing.T) {
	cache, _ := openPausedCache(t, Config{MemoryLimit: 16 * mebibyte, PinnedPrefixes: []object.Path{"bucket/pinned/"}})
	putBuffers(t, cache, "pinned", 1, AdmitByPolicy)
	putBuffers(t, cache, "preloaded", 1, AdmitAlways)
	expectDiskBlockCount(t, cache, 2)
}

func TestEvictionAndReplacementCancelQueuedWrites(t *testing.T) {
	cache, runWrites := openPausedCache(t, Config{MemoryLimit: 16 * mebibyte})
	for _, prefix := range []string{"evicted", "replaced", "kept"} {
		putBuffers(t, cache, prefix, 1, AdmitByPolicy)
	}
	requireNoError(t, cache.Evict(t.Context(), func(key Key) bool { return key == newKey("evicted", 0) }, func(Residence) {}))
	replacement := newBlock(newKey("replaced", 0), newVersion(2, 100))
	cache.Put(replacement, AdmitByPolicy, nil)
	runWrites()
	expectDiskBlockCount(t, cache, 2)
	if isResident, _ := cache.CheckResident(replacement.Key, replacement.Info.Fingerprint); !isResident {
		t.Error("the earlier version has replaced the later one on disk")
	}
}

func TestQueuedWriteKeepsOnlyTheAttributesThatMemoryHas(t *testing.T) {
	cache, runWrites := openPausedCache(t, Config{MemoryLimit: 16 * mebibyte})
	for number := range 2 {
		block := newBlock(newKey("attributes", number), newVersion(1, mebibyte))
		block.RequestedAt = clock.Now()
		putBuffer(t, cache, block, AdmitByPolicy)
	}
	cache.memory.updateEntry(newKey("attributes", 1).hash(), func(*entry) bool { return false })
	runWrites()
	for number, expected := range []bool{true, false} {
		if d, e := cache.findOnDisk(newKey("attributes", number).hash()); d == nil || e.hasAttributes != expected {
			t.Errorf("block %d has the disk entry %+v, expected hasAttributes = %t", number, e, expected)
		}
	}
}

func TestLoanTakesOnlyUnusedMemoryAndKeepsItsBytes(t *testing.T) {
	const limit, size = 32 * mebibyte, 10*mebibyte + 1
	cache := openCache(t, Config{MemoryLimit: limit, DiskLimit: 64 * mebibyte})
	loan, content := cache.Borrow(size), newBlock(newKey("loan", 0), newVersion(1, size)).Data
	if _, err := io.CopyBuffer(loan, struct{ io.Reader }{bytes.NewReader(content)}, make([]byte, 300_001)); err != nil {
		t.Fatal(err)
	}
	putBlocks(cache, "used", 40, mebibyte)
	if stats := cache.GetStats().Memory; cache.Borrow(4*mebibyte) != nil || cache.GetStats().Memory != stats || stats.BlockCount > (limit-size)/mebibyte {
		t.Errorf("a loan was granted, has evicted blocks or is not counted in %+v", stats)
	}
	actual, err := io.ReadAll(io.NewSectionReader(loan, 7, 2*size))
	if err != nil || !bytes.Equal(actual, content[7:]) {
		t.Errorf("the loan returned %d bytes and error %v, expected its content", len(actual), err)
	}
	if cache.SetMemoryLimit(size); !cache.NeedsLoansBack() {
		t.Error("NeedsLoansBack is false for a limit below the loan")
	}
	if minLimit := cache.GetPinnedMemory(); minLimit < size {
		t.Errorf("GetPinnedMemory = %d, expected at least the %d bytes of the loan", minLimit, size)
	}
	if loan.Release(); cache.NeedsLoansBack() {
		t.Error("NeedsLoansBack is true without a loan")
	}
}
