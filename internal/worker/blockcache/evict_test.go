package blockcache

import (
	"archive/zip"
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// putText caches a block that repeats its path, so that a search of the files finds any part of it.
func putText(cache *Cache, key Key, generation, size int) {
	block := &Block{Key: key, Info: object.Info{Fingerprint: newVersion(generation, size)}}
	block.Data = bytes.Repeat([]byte(key.Path), size/len(key.Path)+1)[:size]
	cache.Put(block, AdmitAlways, nil)
}

func evictPrefix(t *testing.T, cache *Cache, prefix object.Path) error {
	return cache.Evict(t.Context(), func(key Key) bool { return key.Path.HasPrefix(prefix) }, func(Residence) {})
}

func findText(t *testing.T, directory, text string) []string {
	return slices.DeleteFunc(listFiles(t, directory, ""), func(name string) bool {
		content, _ := os.ReadFile(name)
		return !bytes.Contains(content, []byte(text))
	})
}

func expectErased(t *testing.T, cache *Cache, prefix string) {
	t.Helper()
	directory := cache.config.Directories[0]
	if len(findText(t, directory, prefix)) == 0 {
		t.Fatalf("no file has %q before the eviction", prefix)
	}
	requireNoError(t, evictPrefix(t, cache, object.Path(prefix)))
	if names := findText(t, directory, prefix); len(names) > 0 {
		t.Errorf("%q still have %q", names, prefix)
	}
}

func TestEvictErasesEveryVersionAndKeepsTheNeighbors(t *testing.T) {
	config := Config{MemoryLimit: withoutMemoryTier, DiskLimit: 1 << 30, Directories: []string{t.TempDir()}}
	cache, sizes := openCache(t, config), map[string]int{"small": 300, "medium": 300_000, "large": mebibyte}
	for prefix, size := range sizes {
		for number := range 3 {
			putText(cache, newKey("erased-early/"+prefix, number), 1, size)
			cache.Put(newBlock(newKey(prefix, number), newVersion(1, size)), AdmitAlways, nil)
			putText(cache, newKey("erased-late/"+prefix, number), 1, size)
			putText(cache, newKey("erased-early/"+prefix, number), 2, size)
		}
	}
	for _, erased := range []string{"bucket/erased-early/", "bucket/erased-late/"} {
		expectErased(t, cache, erased)
		for _, cache = range []*Cache{cache, openCache(t, config)} {
			for prefix, size := range sizes {
				if hitCount := countHits(t, cache, prefix, 3, size); hitCount != 3 || cache.GetStats().DiskErrorCount != 0 {
					t.Errorf("%d %s neighbors hit with stats %+v, expected 3 and no error", hitCount, prefix, cache.GetStats())
				}
			}
		}
	}
}

func TestEvictErasesRecordsThatHaveLostTheirRow(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		config := Config{MemoryLimit: withoutMemoryTier, DiskLimit: 32 * mebibyte, Directories: []string{t.TempDir()}}
		cache := openCache(t, config)
		putBlocks(cache, "kept", 1, 300)
		putText(cache, newKey("erased", 0), 1, 300)
		name := listFiles(t, config.Directories[0], indexSuffix)[0]
		status, err := os.Stat(name)
		requireNoError(t, err)
		requireNoError(t, os.Truncate(name, status.Size()-10))
		if isRestarted {
			cache = openCache(t, config)
		}
		expectErased(t, cache, "bucket/erased/")
		if _, ok := cache.Peek(newKey("erased", 0)); ok || (isRestarted && countHits(t, cache, "kept", 1, 300) != 1) {
			t.Errorf("isRestarted=%t: the erased block is cached (%t), or the other is not", isRestarted, ok)
		}
	}
}

func TestEvictErasesRecordThatWouldMoveDuringItsWalk(t *testing.T) {
	cache := openCache(t, Config{MemoryLimit: withoutMemoryTier, DiskLimit: 32 * mebibyte})
	putText(cache, newKey("erased", 0), 1, 300)
	putText(cache, newKey("erased", 1), 1, mebibyte)
	d := cache.disks[0]
	requireNoError(t, cache.Evict(t.Context(), func(Key) bool { return true }, func(Residence) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.evictLocked(d.segments[len(d.segments)-1], func(entries []hashedEntry) []hashedEntry { return entries })
	}))
	if names := findText(t, d.directory, "bucket/erased/"); len(names) > 0 {
		t.Errorf("%q still have an evicted block", names)
	}
}

func TestErasureKeepsNeighborThatIsBeingWritten(t *testing.T) {
	cache := openCache(t, Config{MemoryLimit: withoutMemoryTier, DiskLimit: 32 * mebibyte})
	putText(cache, newKey("erased", 0), 1, 300)
	hasStarted, isReleased := make(chan struct{}), make(chan struct{})
	cache.disks[0].medium = lateMedium{cache.disks[0].medium, hasStarted, isReleased}
	var writer sync.WaitGroup
	writer.Go(func() { putBlocks(cache, "kept", 1, 300) })
	<-hasStarted
	time.AfterFunc(50*time.Millisecond, func() { close(isReleased) })
	expectErased(t, cache, "bucket/erased/")
	writer.Wait()
	if countHits(t, cache, "kept", 1, 300) != 1 {
		t.Error("the erasure has removed another block")
	}
}

// lateMedium returns from a completed write only once isReleased is closed.
type lateMedium hangingMedium

func (m lateMedium) writeRecord(s *segment, offset int, stored content) error {
	err := m.medium.writeRecord(s, offset, stored)
	m.hasStarted <- struct{}{}
	<-m.isReleased
	return err
}

func TestWriteZerosErasesExactlyItsRange(t *testing.T) {
	const start, end = 3, mebibyte + 5000
	name, expected := filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte{1}, 2*mebibyte)
	requireNoError(t, os.WriteFile(name, expected, 0o600))
	file, err := os.OpenFile(name, os.O_WRONLY, 0)
	requireNoError(t, err)
	defer file.Close()
	requireNoError(t, writeZeros(file, start, end))
	clear(expected[start:end])
	if actual, err := os.ReadFile(name); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the file does not have zeros from %d to %d only: %v", start, end, err)
	}
}

// A worker of the release with format 1 wrote testdata/format-1.zip. Each object repeats its path and a newline.
// That worker overwrote data/replaced, and evicted data/evicted without erasing it.
func TestTierOfFormatOneOpensWholeAndIsErased(t *testing.T) {
	archive, err := zip.OpenReader("testdata/format-1.zip")
	requireNoError(t, err)
	defer archive.Close()
	config := Config{MemoryLimit: withoutMemoryTier, DiskLimit: 256 * mebibyte, Directories: []string{t.TempDir()}}
	requireNoError(t, os.CopyFS(config.Directories[0], archive))
	sizes := map[object.Path]int{
		"data/small-1": 10, "data/small-2": 4096, "data/replaced": 3001, "data/medium": 100_001, "data/large": 2_400_000, "data/last": 70_001,
	}
	for _, erased := range []string{"data/evicted", "data/medium", "data/large"} {
		cache := openCache(t, config)
		for path, size := range sizes {
			expected := []byte(strings.Repeat(string(path)+"\n", size/len(path)+1)[:size])
			for index, data := range slices.Collect(slices.Chunk(expected, MaxBlockSize)) {
				key := Key{path, int64(index)}
				version, _ := cache.Peek(key)
				for _, offset := range []int{0, len(data) / 2, len(data) - 1} {
					if hit, ok := cache.GetFromDisk(key, version, offset, MaxBlockSize); !ok || !bytes.Equal(hit.Data, data[offset:]) {
						t.Errorf("%v at offset %d: hit = %t with %d bytes, expected the object's %d", key, offset, ok, len(hit.Data), len(data)-offset)
					}
				}
			}
		}
		expectErased(t, cache, erased)
		delete(sizes, object.Path(erased))
	}
}
