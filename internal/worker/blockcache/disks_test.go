package blockcache

import (
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func newThreeDiskConfig(t *testing.T) Config {
	return Config{MemoryLimit: withoutMemoryTier, DiskLimit: 32 * mebibyte, Directories: []string{t.TempDir(), t.TempDir(), t.TempDir()}}
}

func countWalked(t *testing.T, cache *Cache) (blockCount int) {
	requireNoError(t, cache.Walk(t.Context(), func(Key) bool { return true }, func(Residence) { blockCount++ }))
	return blockCount
}

func TestAddingOrRemovingADiskKeepsTheOtherBlocks(t *testing.T) {
	const count, size = 300, 1000
	config := newThreeDiskConfig(t)
	all, cache := config.Directories, openCache(t, config)
	putBlocks(cache, "block", count, size)
	firstCount := int(cache.disks[0].entryCount.Load())
	if firstCount < count/5 || firstCount > count/2 {
		t.Errorf("the first of 3 disks has %d of %d blocks", firstCount, count)
	}
	config.Directories = []string{all[2], all[1]}
	cache = openCache(t, config)
	if hitCount := countHits(t, cache, "block", count, size); hitCount != count-firstCount {
		t.Errorf("%d blocks hit without the first disk, expected %d", hitCount, count-firstCount)
	}
	putBlocks(cache, "block", count, size)
	config.Directories = append(all, t.TempDir())
	cache = openCache(t, config)
	if hitCount, walkedCount := countHits(t, cache, "block", count, size), countWalked(t, cache); hitCount != count || walkedCount != count {
		t.Errorf("with 4 disks, %d blocks hit and Walk found %d, expected %d", hitCount, walkedCount, count)
	}
	for number := range count {
		cache.Put(newBlock(newKey("block", number), newVersion(2, size)), AdmitByPolicy, nil)
		if !readRangeAndVerify(t, cache, newKey("block", number), newVersion(2, size), 0, size) {
			t.Fatalf("an old version on another disk hides block %d", number)
		}
	}
}

// failingMedium fails writes with its errno, unless that is 0.
type failingMedium struct {
	medium
	errno *atomic.Uintptr
}

func (m failingMedium) writeRecord(s *segment, offset int, stored content) error {
	if errno := syscall.Errno(m.errno.Load()); errno != 0 {
		return &os.PathError{Op: "write", Path: s.name, Err: errno}
	}
	return m.medium.writeRecord(s, offset, stored)
}

func failWrites(d *disk, errno syscall.Errno) (repair func()) {
	failing := failingMedium{d.medium, new(atomic.Uintptr)}
	failing.errno.Store(uintptr(errno))
	d.medium = failing
	return func() { failing.errno.Store(0) }
}

func TestOtherDisksTakeTheWritesOfAFailedOrFullOne(t *testing.T) {
	cache := openCache(t, newThreeDiskConfig(t))
	failWrites(cache.disks[0], syscall.EIO)
	failWrites(cache.disks[2], syscall.ENOSPC)
	putBlocks(cache, "block", 50, 1000)
	if hitCount := countHits(t, cache, "block", 50, 1000); hitCount != 50 || cache.GetStats().DiskErrorCount == 0 {
		t.Errorf("%d of 50 blocks hit, stats = %+v", hitCount, cache.GetStats())
	}
}

func TestHungDiskCostsOnlyItsOwnBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, size = 90, 1000
		cache := openCache(t, newThreeDiskConfig(t))
		putBlocks(cache, "block", count, size)
		hung, isReleased := cache.disks[1], make(chan struct{})
		release := sync.OnceFunc(func() { close(isReleased) })
		defer release()
		ownCount := int(hung.entryCount.Load())
		hung.segments[0].file = hangingFile{hung.segments[0].file, isReleased, func() {}}
		startedAt := time.Now()
		if hitCount := countHits(t, cache, "block", count, size); hitCount != count-ownCount || time.Since(startedAt) > diskReadTimeout {
			t.Errorf("%d blocks hit within %v, expected %d within %v", hitCount, time.Since(startedAt), count-ownCount, diskReadTimeout)
		}
		putBlocks(cache, "later", count, size)
		time.Sleep(diskHangTimeout)
		if hitCount, delay := countHits(t, cache, "later", count, size), cache.MeasureDiskDelay(); hitCount != count || delay != 0 || cache.GetDiskStallTime() != 0 {
			t.Errorf("%d of %d later blocks hit, with a delay of %v, expected all and no delay", hitCount, count, delay)
		}
		requireNoError(t, cache.SetPinnedPrefixes(t.Context(), []object.Path{"bucket/block/"}))
		err := evictPrefix(t, cache, "bucket/later/")
		if !errors.Is(err, errDiskHangs) || !strings.Contains(err.Error(), hung.directory) || countWalked(t, cache) != count-ownCount {
			t.Errorf("Evict returned %v and left %d blocks, expected the name of the hung disk and %d", err, countWalked(t, cache), count-ownCount)
		}
		release()
		time.Sleep(2 * maxRepairInterval)
		if hitCount := countHits(t, cache, "block", count, size); hitCount != count || int(hung.pinnedCount.Load()) != ownCount {
			t.Errorf("after the hang, %d blocks hit and the disk has %d pins, expected %d and %d", hitCount, hung.pinnedCount.Load(), count, ownCount)
		}
	})
}

func TestWalkContinuesWithoutDiskThatHangsDuringIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := openCache(t, newThreeDiskConfig(t))
		putBlocks(cache, "block", 30, 1000)
		frozen := freezeDisk(cache)
		defer close(frozen.isReleased)
		if err := evictPrefix(t, cache, "bucket/"); !errors.Is(err, errDiskHangs) || cache.GetStats().Disk.BlockCount != 0 {
			t.Errorf("Evict returned %v with stats %+v, expected %v and no block", err, cache.GetStats(), errDiskHangs)
		}
	})
}

func TestPinnedBlockIsWrittenAgainAfterAFailedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, size = 4, mebibyte
		config := Config{
			MemoryLimit: 16 * mebibyte, DiskLimit: 64 * mebibyte, Directories: []string{t.TempDir()}, PinnedPrefixes: []object.Path{"bucket/pinned/"},
		}
		cache := openCache(t, config)
		repair := failWrites(cache.disks[0], syscall.ENOSPC)
		putBlocks(cache, "pinned", count, size)
		putBlocks(cache, "scan", 40, size)
		time.Sleep(time.Minute)
		repair()
		time.Sleep(2 * maxRepairInterval)
		if stats := cache.GetStats(); stats.Memory.PinnedBytes != 0 || stats.Disk.PinnedBytes < count*size {
			t.Errorf("stats = %+v, expected %d pinned bytes on disk and none in memory", stats, count*size)
		}
		if hitCount := countHits(t, openCache(t, config), "pinned", count, size); hitCount != count {
			t.Errorf("%d of %d pinned blocks are on disk", hitCount, count)
		}
	})
}
