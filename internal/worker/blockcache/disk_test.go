package blockcache

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// withoutMemoryTier is a memory limit that leaves room for the disk index and for no block.
const withoutMemoryTier = memorySegmentCapacity

func listFiles(t testing.TB, directory, suffix string) []string {
	t.Helper()
	names, err := filepath.Glob(filepath.Join(directory, "*"+suffix))
	if err != nil {
		t.Fatal(err)
	}
	return names
}

// Opening a second cache on a directory without closing the first is what a restart after kill -9 sees.
func TestDiskTierSurvivesRestartWithinItsLimit(t *testing.T) {
	config := Config{MemoryLimit: withoutMemoryTier, DiskLimit: 32 * mebibyte, Directories: []string{t.TempDir()}}
	cache := openCache(t, config)
	putBlocks(cache, "old", 60, mebibyte)
	putBlocks(cache, "small", 1000, 4096)
	putBlocks(cache, "evicted", 100, 4096)
	if err := cache.Evict(t.Context(), func(key Key) bool { return key.Path.HasPrefix("bucket/evicted/") }, func(Residence) {}); err != nil {
		t.Fatal(err)
	}
	for _, config.DiskLimit = range []int64{32 * mebibyte, 12 * mebibyte} {
		cache = openCache(t, config)
		if small, evicted := countHits(t, cache, "small", 1000, 4096), countHits(t, cache, "evicted", 100, 4096); small != 1000 || evicted != 0 {
			t.Errorf("%d small and %d evicted blocks hit, expected 1000 and 0", small, evicted)
		}
		var totalSize int64
		names := listFiles(t, config.Directories[0], "")
		for _, name := range names {
			status, err := os.Stat(name)
			if err != nil {
				t.Fatal(err)
			}
			totalSize += status.Size()
		}
		if totalSize > config.DiskLimit || len(names) > 100 {
			t.Errorf("%d files take %d bytes under a limit of %d", len(names), totalSize, config.DiskLimit)
		}
	}
}

func TestDamagedFilesCostOnlyMisses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	damages := map[string]func(content []byte) []byte{
		"deleted":       func([]byte) []byte { return nil },
		"emptied":       func(content []byte) []byte { return content[:0] },
		"truncated":     func(content []byte) []byte { return content[:len(content)*2/3] },
		"zeroed":        func(content []byte) []byte { return make([]byte, len(content)) },
		"shifted":       func(content []byte) []byte { return content[len(content)/7:] },
		"other version": func(content []byte) []byte { return bytes.Replace(content, []byte(" v1\n"), []byte(" v2\n"), 1) },
		"flipped bits": func(content []byte) []byte {
			for range 20 {
				content[random.IntN(len(content))] ^= 1 << random.IntN(8)
			}
			return content
		},
	}
	for name, damage := range damages {
		for _, suffix := range []string{dataSuffix, indexSuffix} {
			t.Run(name+suffix, func(t *testing.T) {
				config := Config{MemoryLimit: withoutMemoryTier, DiskLimit: 64 * mebibyte, Directories: []string{t.TempDir()}}
				running := openCache(t, config)
				sizes := map[string]int{"small": 3000, "large": 200_000}
				for prefix, size := range sizes {
					putBlocks(running, prefix, 20, size)
				}
				for _, file := range listFiles(t, config.Directories[0], suffix) {
					content, err := os.ReadFile(file)
					content = damage(content)
					if err == nil && content == nil {
						err = os.Remove(file)
					} else if err == nil {
						err = os.WriteFile(file, content, 0o600)
					}
					if err != nil {
						t.Fatal(err)
					}
				}
				for prefix, size := range sizes {
					countHits(t, running, prefix, 20, size)
				}
				restarted := openCache(t, config)
				for prefix, size := range sizes {
					for number := range 20 {
						readRangeAndVerify(t, restarted, newKey(prefix, number), newVersion(1, size), size/2, 100)
					}
					putBlocks(restarted, prefix, 20, size)
					if countHits(t, restarted, prefix, 20, size) != 20 {
						t.Errorf("%s blocks are not cached again", prefix)
					}
				}
			})
		}
	}
}

func TestWritesResumeAfterTheDirectoryIsDeleted(t *testing.T) {
	config := Config{MemoryLimit: withoutMemoryTier, DiskLimit: 16 * mebibyte, Directories: []string{filepath.Join(t.TempDir(), "blocks")}}
	cache := openCache(t, config)
	putBlocks(cache, "before", 10, 4096)
	if err := os.RemoveAll(config.Directories[0]); err != nil {
		t.Fatal(err)
	}
	putBlocks(cache, "after", 10, 4096)
	if hitCount := countHits(t, openCache(t, config), "after", 10, 4096); hitCount < 9 {
		t.Errorf("%d of 10 blocks reached the new directory, expected all but the first", hitCount)
	}
}

// fullMedium is a disk that has less space than the tier's limit.
type fullMedium struct {
	medium
	capacity int64
}

func (m fullMedium) writeRecord(s *segment, offset int, stored content) error {
	if s.tier.chargedBytes.Load() > m.capacity {
		return &os.PathError{Op: "write", Path: s.name, Err: syscall.ENOSPC}
	}
	return m.medium.writeRecord(s, offset, stored)
}

func TestFullDiskKeepsCachingRecentBlocks(t *testing.T) {
	cache := openCache(t, Config{MemoryLimit: withoutMemoryTier, DiskLimit: 1 << 30})
	cache.disks[0].medium = fullMedium{cache.disks[0].medium, 12 * mebibyte}
	putBlocks(cache, "old", 400, 64*kibibyte)
	putBlocks(cache, "new", 50, 64*kibibyte)
	if hitCount := countHits(t, cache, "new", 50, 64*kibibyte); hitCount < 45 || cache.GetStats().DiskErrorCount == 0 {
		t.Errorf("%d of 50 new blocks hit, stats = %+v", hitCount, cache.GetStats())
	}
}

func TestSmallRangeReadsOnlyItsChunks(t *testing.T) {
	config := Config{MemoryLimit: withoutMemoryTier, DiskLimit: 16 * mebibyte, Directories: []string{t.TempDir()}}
	cache := openCache(t, config)
	putBlocks(cache, "large", 1, mebibyte)
	if err := os.Truncate(listFiles(t, config.Directories[0], dataSuffix)[0], mebibyte/2); err != nil {
		t.Fatal(err)
	}
	if !readRangeAndVerify(t, cache, newKey("large", 0), newVersion(1, mebibyte), 5*chunkSize-10, 20) {
		t.Error("a range in the intact half of a block missed")
	}
}

func FuzzSegmentFiles(f *testing.F) {
	sizes := []int{10, 300, chunkSize + 1}
	directory := f.TempDir()
	seedCache := openCache(f, Config{MemoryLimit: withoutMemoryTier, DiskLimit: 16 * mebibyte, Directories: []string{directory}})
	for number, size := range sizes {
		seedCache.Put(newBlock(newKey("fuzz", number), newVersion(1, size)), AdmitByPolicy, nil)
	}
	data, dataErr := os.ReadFile(listFiles(f, directory, dataSuffix)[0])
	index, indexErr := os.ReadFile(listFiles(f, directory, indexSuffix)[0])
	if dataErr != nil || indexErr != nil {
		f.Fatal(dataErr, indexErr)
	}
	// The last arguments are a row with a valid checksum, which mutation of the index alone would not produce.
	f.Add(data[:1000], index, uint8(0), uint32(0), uint32(100))
	f.Add(data, index, uint8(1), uint32(0), uint32(maxRecordSize))
	f.Fuzz(func(t *testing.T, data, index []byte, number uint8, offset, size uint32) {
		config := Config{MemoryLimit: 4 * mebibyte, DiskLimit: 16 * mebibyte, Directories: []string{t.TempDir()}, Logger: seedCache.config.Logger}
		name := filepath.Join(config.Directories[0], "0000000000000001")
		index = encodeRow(bytes.Clone(index), newKey("fuzz", int(number%4)), entry{offset: offset, size: size}, 0)
		if os.WriteFile(name+dataSuffix, data, 0o600) != nil || os.WriteFile(name+indexSuffix, index, 0o600) != nil {
			t.Fatal("cannot write the segment")
		}
		cache := openCache(t, config)
		for number, size := range sizes {
			cache.Peek(newKey("fuzz", number))
			readRangeAndVerify(t, cache, newKey("fuzz", number), newVersion(1, size), size/2, size-size/2)
		}
		if err := cache.Evict(t.Context(), func(Key) bool { return true }, func(Residence) {}); err != nil {
			t.Fatal(err)
		}
	})
}

func TestReplacedVersionsStayRemovedAfterARestart(t *testing.T) {
	const count, size = 20, 4096
	config := Config{MemoryLimit: withoutMemoryTier, DiskLimit: 32 * mebibyte, Directories: []string{t.TempDir()}}
	cache := openCache(t, config)
	putBlocks(cache, "kept", count, size)
	putBlocks(cache, "evicted", count, size)
	cache = openCache(t, config) // so that the new versions go to another segment
	for number := range count {
		cache.Put(newBlock(newKey("evicted", number), newVersion(2, size)), AdmitByPolicy, nil)
	}
	if err := cache.Evict(t.Context(), func(key Key) bool { return key.Path.HasPrefix("bucket/evicted/") }, func(Residence) {}); err != nil {
		t.Fatal(err)
	}
	cache = openCache(t, config)
	if kept, evicted := countHits(t, cache, "kept", count, size), countHits(t, cache, "evicted", count, size); kept != count || evicted != 0 {
		t.Errorf("%d kept and %d evicted blocks hit, expected %d and 0", kept, evicted, count)
	}
}
