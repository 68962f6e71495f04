package blockcache

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
)

func openCache(t testing.TB, config Config) *Cache {
	t.Helper()
	config.Logger = slog.Default().With("test", t.Name()) // A count of disk errors does not tell their cause.
	if config.DiskLimit > 0 && config.Directories == nil {
		config.Directories = []string{t.TempDir()}
	}
	cache, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cache.Close)
	return cache
}

func newKey(prefix string, number int) Key {
	return Key{Path: object.Path(fmt.Sprintf("bucket/%s/%09d", prefix, number))}
}

func newVersion(generation, size int) object.Fingerprint {
	return object.Fingerprint{ETag: object.ETag{Form: 1, Digest: [16]byte{byte(generation)}}, Size: int64(size), LastModified: 1000}
}

func getSeed(key Key, version object.Fingerprint) uint64 {
	return key.hash() + uint64(version.ETag.Digest[0])
}

func newBlock(key Key, version object.Fingerprint) *Block {
	block := &Block{Key: key, Info: object.Info{Fingerprint: version}, Data: make([]byte, version.Size)}
	dataset.Fill(block.Data, getSeed(key, version), 0)
	return block
}

// readRangeAndVerify reports whether either tier has the range, and fails the test if its bytes are wrong.
func readRangeAndVerify(t testing.TB, cache *Cache, key Key, version object.Fingerprint, offset, length int) bool {
	t.Helper()
	hit, ok := cache.TryGet(key, version, offset, length)
	if !ok {
		if hit, ok = cache.GetFromDisk(key, version, offset, length); !ok {
			return false
		}
	}
	defer hit.Owner.Release()
	if err := dataset.Verify(hit.Data, getSeed(key, version), int64(offset)); err != nil || len(hit.Data) != length {
		t.Errorf("%v: got %d bytes at offset %d, expected %d: %v", key, len(hit.Data), offset, length, err)
	}
	return true
}

func putBlocks(cache *Cache, prefix string, count, size int) {
	for number := range count {
		cache.Put(newBlock(newKey(prefix, number), newVersion(1, size)), AdmitByPolicy, nil)
	}
}

func countHits(t testing.TB, cache *Cache, prefix string, count, size int) (hitCount int) {
	t.Helper()
	for number := range count {
		if readRangeAndVerify(t, cache, newKey(prefix, number), newVersion(1, size), 0, size) {
			hitCount++
		}
	}
	return hitCount
}

func TestLookupNeedsTheExactKeyAndContent(t *testing.T) {
	cache := openCache(t, Config{MemoryLimit: 16 * mebibyte, DiskLimit: 16 * mebibyte})
	key, other, version := newKey("a", 1), newKey("a", 2), newVersion(1, 100)
	block := newBlock(key, version)
	// Storing the record under the hash of another key is what a collision does.
	for _, tier := range []*tier{cache.memory, cache.disks[0].tier} {
		if err := tier.put(other.hash(), content{header: cache.encodeHeader(block), data: block.Data}, AdmitAlways, false, nil); err != nil {
			t.Fatal(err)
		}
	}
	if _, ok := cache.Peek(other); ok || readRangeAndVerify(t, cache, other, version, 0, 100) {
		t.Error("a colliding hash returned another key's record")
	}
	cache.Put(block, AdmitByPolicy, nil)
	touched := version
	touched.LastModified++
	for candidate, expected := range map[object.Fingerprint]bool{version: true, touched: true, newVersion(2, 100): false, newVersion(1, 101): false} {
		if ok := readRangeAndVerify(t, cache, key, candidate, 0, 100); ok != expected {
			t.Errorf("hit for %+v = %t, expected %t", candidate, ok, expected)
		}
	}
}

func TestAttributesNeedTheWholeFingerprintAndHitsDoNotAllocate(t *testing.T) {
	cache := openCache(t, Config{MemoryLimit: 16 * mebibyte, DiskLimit: 16 * mebibyte})
	version := object.Fingerprint{ETag: object.ParseETag("opaque-etag"), Size: 4096, LastModified: 7}
	block := newBlock(newKey("a", 1), version)
	block.Info.Attributes, block.RequestedAt = "content-type: text/plain\r\n", 5
	cache.Put(block, AdmitByPolicy, nil)
	touched := version
	touched.LastModified++
	allocationCount := testing.AllocsPerRun(100, func() {
		hit, _ := cache.TryGet(block.Key, version, 0, 4096)
		defer hit.Owner.Release()
		if attributes, requestedAt := cache.GetAttributes(hit, version); requestedAt != block.RequestedAt || attributes != block.Info.Attributes {
			t.Fatalf("attributes = %q, %d", attributes, requestedAt)
		}
		if _, requestedAt := cache.GetAttributes(hit, touched); requestedAt != 0 {
			t.Fatal("attributes were returned for another Last-Modified")
		}
	})
	if allocationCount != 0 {
		t.Errorf("a hit allocates %v times, expected 0", allocationCount)
	}
}

func TestHitSurvivesEvictionAndLimitHolds(t *testing.T) {
	const limit = 16 * mebibyte
	cache := openCache(t, Config{MemoryLimit: limit})
	putBlocks(cache, "held", 40, mebibyte)
	var hits []Hit
	var expected [][]byte
	for number := range 40 {
		if hit, ok := cache.TryGet(newKey("held", number), newVersion(1, mebibyte), 0, mebibyte); ok {
			hits, expected = append(hits, hit), append(expected, bytes.Clone(hit.Data))
		}
	}
	putBlocks(cache, "other", 40, mebibyte)
	if used := cache.GetStats().Memory.UsedBytes; len(hits) < 10 || used > limit {
		t.Errorf("%d hits are held and %d bytes used, expected at least 10 and at most %d", len(hits), used, limit)
	}
	for i, hit := range hits {
		if !bytes.Equal(hit.Data, expected[i]) {
			t.Error("the bytes of a hit changed before its release")
		}
		hit.Owner.Release()
	}
	putBlocks(cache, "after", 8, mebibyte)
	if countHits(t, cache, "after", 8, mebibyte) != 8 {
		t.Error("released memory is not reused")
	}
}

func TestConcurrentUseReturnsOnlyCorrectBytes(t *testing.T) {
	const memoryLimit, diskLimit = 12 * mebibyte, 24 * mebibyte
	cache := openCache(t, Config{MemoryLimit: memoryLimit, DiskLimit: diskLimit})
	sizes := []int{1, 4096, 4096, 4096, 20000, 70000, 300000, mebibyte}
	var group sync.WaitGroup
	for seed := range uint64(6) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 1500 {
				number := random.IntN(1 + random.IntN(400))
				size := sizes[number%len(sizes)]
				key, version, offset := newKey("mixed", number), newVersion(1+random.IntN(20)/19, size), random.IntN(size)
				if !readRangeAndVerify(t, cache, key, version, offset, 1+random.IntN(size-offset)) {
					cache.Put(newBlock(key, version), AdmitByPolicy, nil)
				}
				switch random.IntN(300) {
				case 0:
					cache.SetMemoryLimit(memoryLimit / int64(1+random.IntN(3)))
				case 1:
					_ = cache.Evict(t.Context(), func(key Key) bool { return key.hash()%8 == 0 }, func(Residence) {})
				}
				if stats := cache.GetStats(); stats.Memory.UsedBytes > memoryLimit || stats.Disk.UsedBytes > diskLimit || stats.DiskErrorCount > 0 {
					t.Errorf("stats = %+v", stats)
					return
				}
			}
		})
	}
	group.Wait()
	if err := cache.Evict(t.Context(), func(Key) bool { return true }, func(Residence) {}); err != nil {
		t.Fatal(err)
	}
	for _, tier := range []*tier{cache.memory, cache.disks[0].tier} {
		if tier.entryCount.Load() != 0 || tier.frequentBytes.Load() != 0 {
			t.Errorf("an empty tier has %d entries and %d frequent bytes", tier.entryCount.Load(), tier.frequentBytes.Load())
		}
	}
}

func TestPinnedBlocksOutliveOtherTrafficAndRestart(t *testing.T) {
	for _, diskLimit := range []int64{0, 32 * mebibyte} {
		config := Config{MemoryLimit: 32 * mebibyte, DiskLimit: diskLimit, Directories: []string{t.TempDir()}}
		cache := openCache(t, config)
		const count, size = 200, 32 * kibibyte
		for number := range count / 2 { // cached before the pin, and interleaved with other blocks
			cache.Put(newBlock(newKey("pinned", number), newVersion(1, size)), AdmitByPolicy, nil)
			cache.Put(newBlock(newKey("pinned-not", number), newVersion(1, size)), AdmitByPolicy, nil)
		}
		config.PinnedPrefixes = []object.Path{"bucket/pinned/0000", "bucket/pinned/", "bucket/a"}
		if err := cache.SetPinnedPrefixes(t.Context(), config.PinnedPrefixes); err != nil {
			t.Fatal(err)
		}
		for number := count / 2; number < count; number++ {
			cache.Put(newBlock(newKey("pinned", number), newVersion(1, size)), AdmitByPolicy, nil)
		}
		putBlocks(cache, "scan", 3000, size)
		if diskLimit > 0 {
			cache = openCache(t, config)
			putBlocks(cache, "second-scan", 3000, size)
		}
		keptCount := 0
		if err := cache.Evict(t.Context(), func(Key) bool { return true }, func(block Residence) {
			if block.IsPinned {
				keptCount++
			}
		}); err != nil {
			t.Fatal(err)
		}
		if hitCount := countHits(t, cache, "pinned", count, size); hitCount != count || keptCount != count || countHits(t, cache, "pinned-not", count, size) > 0 {
			t.Errorf("disk limit %d: %d pinned blocks hit and %d were reported, expected %d and no others", diskLimit, hitCount, keptCount, count)
		}
	}
}

func TestPinsLeaveCapacityAndYieldToTheMemoryLimit(t *testing.T) {
	cache := openCache(t, Config{MemoryLimit: 64 * mebibyte, PinnedPrefixes: []object.Path{"bucket/pinned/"}})
	putBlocks(cache, "pinned", 100, mebibyte)
	if _, isPinRefused := cache.CheckResident(newKey("pinned", 99), newVersion(1, mebibyte)); !isPinRefused {
		t.Error("a block over the limit on pinned bytes is not reported")
	}
	putBlocks(cache, "other", 5, mebibyte)
	if countHits(t, cache, "other", 5, mebibyte) != 5 {
		t.Error("pins leave no capacity for other blocks")
	}
	cache.SetMemoryLimit(16 * mebibyte)
	if cache.GetStats().Memory.UsedBytes > 16*mebibyte {
		t.Errorf("stats = %+v", cache.GetStats())
	}
}

func BenchmarkMemoryHit(b *testing.B) {
	const count, size = 500_000, 4096
	cache := openCache(b, Config{MemoryLimit: 3 << 30})
	putBlocks(cache, "files", count, size)
	keys := make([]Key, count)
	for number := range keys {
		keys[number] = newKey("files", number)
	}
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			hit, _ := cache.TryGet(keys[rand.IntN(count)], newVersion(1, size), 0, size)
			hit.Owner.Release()
		}
	})
}
