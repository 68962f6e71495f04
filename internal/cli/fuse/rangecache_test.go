package fuse

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"
)

func TestRangeCacheIsBoundedAndRemovesUnusedRanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache rangeCache
		data := bytes.Repeat([]byte{1}, blockSize)
		newKey := func(index int64) rangeKey {
			return rangeKey{path: "bucket/a", offset: index * blockSize, length: blockSize}
		}
		const capacity = maxCachedRangeBytes/blockSize - 1
		for index := range int64(capacity + 1) {
			cache.add(newKey(index), data)
		}
		if cache.find(newKey(capacity-1)) == nil || cache.find(newKey(capacity)) != nil {
			t.Fatalf("the cache has %d ranges, expected the first %d", len(cache.byKey), capacity)
		}
		clear(data)
		for range 5 {
			time.Sleep(rangeSweepInterval * 3 / 4)
			if found := cache.find(newKey(0)); bytes.Count(found, []byte{1}) != blockSize {
				t.Fatalf("a range in use has %d of its %d bytes", bytes.Count(found, []byte{1}), blockSize)
			}
		}
		if cache.add(newKey(capacity), data); cache.find(newKey(1)) != nil || cache.find(newKey(capacity)) == nil {
			t.Error("the unused ranges have not made room for a new one")
		}
		time.Sleep(2 * rangeSweepInterval)
		synctest.Wait()
		if cache.byteCount != 0 || cache.byKey != nil {
			t.Errorf("an idle cache has %d ranges and %d bytes, expected none", len(cache.byKey), cache.byteCount)
		}
	})
}
