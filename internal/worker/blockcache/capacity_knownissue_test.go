package blockcache

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

func pinPrefix(t *testing.T, cache *Cache, prefix string) {
	t.Helper()
	requireNoError(t, cache.SetPinnedPrefixes(t.Context(), []object.Path{newRule(prefix, 0, 0).Prefix}))
}

// A worker lowers the limit to GetPinnedMemory when its heap grows.
func TestKnownIssueReadersOfOtherBlocksEvictPinnedOnes(t *testing.T) {
	const pinnedCount, readerCount = 10, 30
	cache := openCache(t, Config{MemoryLimit: 64 * mebibyte})
	pinPrefix(t, cache, "pinned")
	putBlocks(cache, "pinned", pinnedCount, mebibyte)
	putBlocks(cache, "other", readerCount, mebibyte)
	for number := range readerCount {
		hit, ok := cache.TryGet(newKey("other", number), newVersion(1, mebibyte), 0, 16*kibibyte)
		if !ok {
			t.Fatalf("block %d is not cached", number)
		}
		defer hit.Owner.Release()
	}
	for range readerCount {
		cache.SetMemoryLimit(cache.GetPinnedMemory())
	}
	hitCount := countHits(t, cache, "pinned", pinnedCount, mebibyte)
	t.Logf("%d of %d pinned blocks remain", hitCount, pinnedCount)
	knownissue.Check(t, hitCount == pinnedCount, "pinned blocks stay while slow readers hold other blocks")
}

func TestKnownIssueAddedDisksEvictPinnedBlocks(t *testing.T) {
	const count, size = 320, 64 * kibibyte
	config := Config{MemoryLimit: withoutMemoryTier, DiskLimit: 128 * mebibyte}
	open := func(addedDiskCount int) *Cache {
		for range addedDiskCount {
			config.Directories = append(config.Directories, t.TempDir())
		}
		cache := openCache(t, config)
		requireNoError(t, cache.SetCapacity(t.Context(), []CapacityRule{newRule("team", 64, 0)}, 1))
		pinPrefix(t, cache, "team")
		return cache
	}
	cache := open(1)
	putBlocks(cache, "team", count, size)
	cache.Close()
	cache = open(0)
	if hitCount := countHits(t, cache, "team", count, size); hitCount != count {
		t.Fatalf("%d of %d pinned blocks remain after a restart with the same disk", hitCount, count)
	}
	cache.Close()
	hitCount := countHits(t, open(3), "team", count, size)
	t.Logf("%d of %d pinned blocks remain", hitCount, count)
	knownissue.Check(t, hitCount == count, "pinned blocks within their quota stay when disks are added")
}

func TestKnownIssueWrittenBlocksExceedQuota(t *testing.T) {
	const quotaUnits = 64
	f := &capacityFixture{T: t, Cache: openCache(t, Config{MemoryLimit: 128 * mebibyte, DiskLimit: 128 * mebibyte})}
	f.setRules(newRule("team", quotaUnits, 0))
	putBlocks(f.Cache, "team/read", quotaUnits, MaxBlockSize)
	putWrittenBlocks(f.Cache, "team/written", quotaUnits*3/4)
	cachedUnits, _ := f.measure("team")
	t.Logf("%.0f units are cached under a quota of %d", cachedUnits, quotaUnits)
	knownissue.Check(t, cachedUnits <= quotaUnits, "writes leave a prefix within its quota")
}
