package blockcache

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

func openTransferCache(t *testing.T) *Cache {
	cache, err := Open(Config{MemoryLimit: 64 << 20, DiskLimit: 64 << 20, Directories: []string{t.TempDir()}, PinnedPrefixes: []object.Path{"b/"}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cache.Close)
	return cache
}

func newTransferBlock(etag string, size int) Block {
	version := object.Fingerprint{ETag: object.ParseETag(etag), Size: int64(size), LastModified: 7}
	return Block{Key: Key{Path: "b/k"}, Info: object.Info{Fingerprint: version}, Data: bytes.Repeat([]byte(etag[:1]), size)}
}

func TestExportReturnsTheImportedBlock(t *testing.T) {
	cache := openTransferCache(t)
	for _, size := range []int{1, chunkSize + 1, MaxBlockSize} {
		for _, tierName := range []string{"memory", "disk"} {
			expected := newTransferBlock(tierName, size)
			cache.Import(&expected, tierName == "memory")
			if actual, _ := cache.Export(expected.Key, func(object.Fingerprint) bool { return true }); !reflect.DeepEqual(actual, expected) {
				t.Errorf("the %s tier exported %+v with %d bytes, expected %+v", tierName, actual.Info, len(actual.Data), expected.Info)
			}
			if _, ok := cache.Export(expected.Key, func(object.Fingerprint) bool { return false }); ok {
				t.Errorf("the %s tier exported a version that was not accepted", tierName)
			}
			if isInMemory := cache.GetStats().Memory.BlockCount > 0; isInMemory != (tierName == "memory") {
				t.Errorf("after an import to the %s tier and an export, isInMemory is %v", tierName, isInMemory)
			}
		}
	}
}

func TestPinsFollowTheBlockOwner(t *testing.T) {
	cache := openTransferCache(t)
	cache.Import(new(newTransferBlock("a", 100)), false)
	for _, isHeld := range []bool{false, true} {
		cache.LimitPins(func(Key) bool { return isHeld })
		err := cache.RefreshPins(t.Context())
		if pinnedBytes := cache.GetStats().Disk.PinnedBytes; err != nil || (pinnedBytes > 0) != isHeld {
			t.Errorf("with isHeld %v, %d bytes are pinned: %v", isHeld, pinnedBytes, err)
		}
	}
}
