package blockcache

import (
	"sync"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func putWrittenBlocks(cache *Cache, prefix string, count int) {
	for number := range count {
		cache.Put(newBlock(newKey(prefix, number), newVersion(1, MaxBlockSize)), AdmitIfUnused, nil)
	}
}

func TestWrittenBlocksReplaceOnlyUnusedOnes(t *testing.T) {
	for name, config := range map[string]Config{"memory": {MemoryLimit: 48 << 20}, "disk": {MemoryLimit: 4 << 20, DiskLimit: 48 << 20}} {
		t.Run(name, func(t *testing.T) {
			cache := openCache(t, config)
			expectHits := func(prefix string, count, minimum int) {
				t.Helper()
				if actual := countHits(t, cache, prefix, count, MaxBlockSize); actual < minimum {
					t.Errorf("%d of %d blocks of %q are cached, expected at least %d", actual, count, prefix, minimum)
				}
			}
			putBlocks(cache, "dataset", 24, MaxBlockSize)
			putWrittenBlocks(cache, "unread", 64)
			putWrittenBlocks(cache, "reloaded", 8)
			expectHits("reloaded", 8, 8)
			putWrittenBlocks(cache, "large", 64)
			expectHits("reloaded", 8, 8)
			expectHits("dataset", 24, 24)

			cache.markIdlePeriod(time.Now().Add(idlePeriod))
			expectHits("reloaded", 8, 8)
			cache.markIdlePeriod(time.Now().Add(2 * idlePeriod))
			putWrittenBlocks(cache, "later", 24)
			expectHits("later", 24, 24)
			expectHits("reloaded", 8, 8)
		})
	}
}

func TestReadsEvictUnreadWrittenBlocksFirst(t *testing.T) {
	cache := openCache(t, Config{MemoryLimit: 48 << 20})
	putBlocks(cache, "dataset", 12, MaxBlockSize)
	putWrittenBlocks(cache, "unread", 64)
	putBlocks(cache, "more", 12, MaxBlockSize)
	if hitCount := countHits(t, cache, "dataset", 12, MaxBlockSize); hitCount != 12 {
		t.Errorf("%d blocks of the dataset are cached, expected 12", hitCount)
	}
}

func TestConcurrentWritesStayWithinThePinLimit(t *testing.T) {
	const limit = 32 << 20
	cache := openCache(t, Config{MemoryLimit: 64 << 20, DiskLimit: limit, PinnedPrefixes: []object.Path{"bucket/"}})
	putBlocks(cache, "earlier", 20, MaxBlockSize)
	var writes sync.WaitGroup
	cache.disks[0].mu.Lock() // Each write decides on its pin, and then waits here.
	for number := range maxDiskWriters {
		writes.Go(func() { cache.Put(newBlock(newKey("pinned", number), newVersion(1, MaxBlockSize)), AdmitIfUnused, nil) })
	}
	for len(cache.disks[0].writers.tokens) < maxDiskWriters {
		time.Sleep(time.Millisecond)
	}
	cache.disks[0].mu.Unlock()
	writes.Wait()
	if pinnedBytes := cache.GetStats().Disk.PinnedBytes; pinnedBytes > limit/100*MaxPinnedPercent {
		t.Errorf("%d bytes are pinned, expected at most %d%% of %d", pinnedBytes, MaxPinnedPercent, limit)
	}
}
