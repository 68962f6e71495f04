package blockcache

import (
	"math/rand/v2"
	"strings"
	"testing"
)

// countingFile adds the length of each read to byteCount.
type countingFile struct {
	segmentFile
	byteCount *int
}

func (f countingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	*f.byteCount += len(buffer)
	return f.segmentFile.ReadAt(buffer, offset)
}

func TestEveryRangeOfEveryRecordIsReadFromDisk(t *testing.T) {
	cache := openCache(t, Config{MemoryLimit: withoutMemoryTier, DiskLimit: 256 * mebibyte})
	random := rand.New(rand.NewPCG(1, 2))
	for number := range 150 {
		size := 1 + random.IntN(1<<random.IntN(21))
		if number%10 == 0 {
			size = mebibyte
		}
		key := newKey(strings.Repeat("p", random.IntN(16000>>random.IntN(10))), number)
		cache.Put(newBlock(key, newVersion(1, size)), AdmitAlways, nil)
		for range 10 {
			offset := random.IntN(size) >> random.IntN(8)
			length := (1 + random.IntN(size-offset)) >> random.IntN(4)
			if !readRangeAndVerify(t, cache, key, newVersion(1, size), offset, length) {
				t.Errorf("%d bytes at offset %d of %d missed, with a path of %d bytes", length, offset, size, len(key.Path))
			}
		}
	}
}

func TestOnlyBusyOrSequentialPiecesReadTheWholeBlock(t *testing.T) {
	const count, pieceSize = 40, 64 * kibibyte
	cache, version, byteCount := openCache(t, Config{MemoryLimit: 64 * mebibyte, DiskLimit: 256 * mebibyte}), newVersion(1, mebibyte), 0
	for number := range count {
		cache.Import(newBlock(newKey("large", number), version), false)
	}
	for _, s := range cache.disks[0].segments {
		s.file = countingFile{s.file, &byteCount}
	}
	for number := range count {
		for _, piece := range []int{9, 2, 14} {
			readRangeAndVerify(t, cache, newKey("large", number), version, piece*pieceSize, pieceSize)
		}
	}
	if limit := count * 3 * (pieceSize + 2*ioAlignment); byteCount > limit {
		t.Errorf("scattered pieces read %d bytes, expected at most %d", byteCount, limit)
	}
	for number, pieces := range [][]int{{3, 4}, {1, 1, 1, 1, 1, 1, 1, 1, 1}} {
		for _, piece := range pieces {
			readRangeAndVerify(t, cache, newKey("large", number), version, piece*pieceSize, pieceSize)
		}
		if _, ok := cache.memory.find(newKey("large", number).hash()); !ok {
			t.Errorf("after the pieces %v, the memory tier lacks the block", pieces)
		}
	}
	if countHits(t, cache, "large", 2, mebibyte) != 2 {
		t.Error("a block that was read whole is missing")
	}
}
