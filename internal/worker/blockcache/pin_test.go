package blockcache

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestPinnedMemoryKeepsEveryPinnedBlock(t *testing.T) {
	for _, test := range []struct {
		diskLimit   int64
		count, size int
	}{{0, 20, mebibyte}, {0, 100, 200 * kibibyte}, {0, 15000, kibibyte}, {64 * mebibyte, 20000, 100}} {
		cache := openCache(t, Config{MemoryLimit: 64 * mebibyte, DiskLimit: test.diskLimit})
		for number := range test.count { // interleaved with other blocks
			cache.Put(newBlock(newKey("pinned", number), newVersion(1, test.size)), AdmitByPolicy, nil)
			cache.Put(newBlock(newKey("other", number), newVersion(1, test.size)), AdmitByPolicy, nil)
		}
		if err := cache.SetPinnedPrefixes(t.Context(), []object.Path{"bucket/pinned/"}); err != nil {
			t.Fatal(err)
		}
		limit := cache.GetPinnedMemory()
		cache.SetMemoryLimit(limit)
		if hitCount := countHits(t, cache, "pinned", test.count, test.size); hitCount != test.count || limit > 32*mebibyte {
			t.Errorf("%+v: %d pinned blocks hit under a limit of %d bytes, expected all under at most 32 MiB", test, hitCount, limit)
		}
	}
}
