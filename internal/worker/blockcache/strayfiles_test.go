package blockcache

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestEvictErasesDiskThatWasUnusableAtTheStart(t *testing.T) {
	parent := t.TempDir()
	directory, unmounted := filepath.Join(parent, "disk"), filepath.Join(parent, "unmounted")
	config := Config{MemoryLimit: withoutMemoryTier, DiskLimit: 32 * mebibyte, Directories: []string{directory}}
	putText(openCache(t, config), newKey("erased", 0), 1, 300)
	requireNoError(t, os.WriteFile(filepath.Join(directory, "notes.data"), []byte("foreign"), 0o600))
	requireNoError(t, os.Rename(directory, unmounted))
	requireNoError(t, os.WriteFile(directory, nil, 0o600))
	cache := openCache(t, config)
	requireNoError(t, os.Remove(directory))
	requireNoError(t, os.Rename(unmounted, directory))
	expectErased(t, cache, "bucket/erased/")
	if len(findText(t, directory, "foreign")) != 1 {
		t.Error("Evict has deleted a file that the cache did not create")
	}
}

func TestEvictErasesEvictedSegmentThatAReaderReferences(t *testing.T) {
	cache, key := openCache(t, Config{MemoryLimit: withoutMemoryTier, DiskLimit: 32 * mebibyte}), newKey("erased", 0)
	putText(cache, key, 1, 300)
	d := cache.disks[0]
	_, s, _ := d.acquire(key.hash(), false)
	defer s.Release()
	d.mu.Lock()
	d.evictLocked(s, nil)
	d.mu.Unlock()
	expectErased(t, cache, "bucket/erased/")
}

// interceptedMedium calls beforeWrite for each record.
type interceptedMedium struct {
	medium
	beforeWrite func(*segment)
}

func (m interceptedMedium) writeRecord(s *segment, offset int, stored content) error {
	m.beforeWrite(s)
	return m.medium.writeRecord(s, offset, stored)
}

func TestWriteToSegmentThatEvictHasDeletedIsNoDiskError(t *testing.T) {
	cache := openCache(t, Config{MemoryLimit: withoutMemoryTier, DiskLimit: 32 * mebibyte})
	d := cache.disks[0]
	d.medium = interceptedMedium{d.medium, func(s *segment) {
		d.mu.Lock()
		d.evictLocked(s, nil)
		d.mu.Unlock()
		requireNoError(t, evictPrefix(t, cache, "bucket/other/"))
	}}
	putText(cache, newKey("written", 0), 1, 300)
	if stats := cache.GetStats(); stats.DiskErrorCount > 0 || stats.Disk.BlockCount > 0 {
		t.Errorf("stats = %+v, expected no error and no block", stats)
	}
}

func TestEvictFailsUntilAFileCanBeDeleted(t *testing.T) {
	cache := openCache(t, Config{MemoryLimit: withoutMemoryTier, DiskLimit: 32 * mebibyte})
	putText(cache, newKey("erased", 0), 1, 300)
	// Permissions do not stop root. A directory with a file can be neither written nor removed, like a file on a read-only disk.
	directory := cache.disks[0].directory
	name := listFiles(t, directory, dataSuffix)[0]
	requireNoError(t, os.Remove(name))
	requireNoError(t, os.MkdirAll(filepath.Join(name, "child"), 0o700))
	for attempt := range 2 {
		if err := evictPrefix(t, cache, "bucket/erased/"); err == nil || !strings.Contains(err.Error(), directory) {
			t.Errorf("attempt %d returned %v, expected an error that names %s", attempt, err, directory)
		}
	}
	requireNoError(t, os.Remove(filepath.Join(name, "child")))
	requireNoError(t, evictPrefix(t, cache, "bucket/erased/"))
	if files, _ := os.ReadDir(directory); len(files) > 0 {
		t.Errorf("%v remain, expected no file", files)
	}
}

func TestEvictErasesOnlyItsKeysFromUnusedDirectory(t *testing.T) {
	config := Config{MemoryLimit: withoutMemoryTier, DiskLimit: 1 << 30, Directories: []string{t.TempDir()}}
	earlier, sizes := openCache(t, config), map[string]int{"small": 300, "large": mebibyte}
	for prefix, size := range sizes {
		for number := range 3 {
			putText(earlier, newKey("erased/"+prefix, number), 1, size)
			earlier.Put(newBlock(newKey(prefix, number), newVersion(1, size)), AdmitAlways, nil)
			putText(earlier, newKey("erased/"+prefix, number), 2, size)
		}
	}
	// A crash has left bytes without a row, a damaged row, and a segment without an index.
	for _, name := range append(listFiles(t, config.Directories[0], ""), filepath.Join(config.Directories[0], "00000000000000ff"+dataSuffix)) {
		content, _ := os.ReadFile(name)
		requireNoError(t, os.WriteFile(name, append(content, "bucket/erased/unlisted"...), 0o600))
	}
	expectErased(t, openCache(t, Config{MemoryLimit: withoutMemoryTier, Directories: config.Directories, UnusedDirectories: config.Directories}), "bucket/erased/")
	later := openCache(t, config)
	for prefix, size := range sizes {
		if hitCount := countHits(t, later, prefix, 3, size); hitCount != 3 {
			t.Errorf("%d %s neighbors hit, expected 3", hitCount, prefix)
		}
	}
}
