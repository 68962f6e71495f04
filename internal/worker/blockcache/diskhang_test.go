package blockcache

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

// frozenMedium blocks the creation and deletion of segments until isReleased is closed, as a frozen file system does.
type frozenMedium struct {
	medium
	hasStarted, isReleased chan struct{}
}

func (m frozenMedium) waitForRelease() {
	select {
	case m.hasStarted <- struct{}{}:
	default:
	}
	<-m.isReleased
}

func (m frozenMedium) createSegment(s *segment, firstRecordSize int) error {
	m.waitForRelease()
	return m.medium.createSegment(s, firstRecordSize)
}

func (m frozenMedium) destroySegment(s *segment) {
	m.waitForRelease()
	m.medium.destroySegment(s)
}

func freezeDisk(cache *Cache) frozenMedium {
	frozen := frozenMedium{cache.disks[0].medium, make(chan struct{}, 1), make(chan struct{})}
	cache.disks[0].medium = frozen
	return frozen
}

// expectReturn fails the test unless call returns while the disk is frozen. It then thaws the disk.
func (m frozenMedium) expectReturn(t *testing.T, call func()) {
	t.Helper()
	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		call()
	}()
	select {
	case <-isDone:
	case <-time.After(10 * diskReadTimeout):
		t.Error("the call waits for the frozen disk")
	}
	close(m.isReleased)
	<-isDone
}

func TestGrowWindowDoesNotWaitForFrozenDisk(t *testing.T) {
	t.Parallel()
	cache := openCache(t, Config{MemoryLimit: 32 * mebibyte, DiskLimit: 32 * mebibyte})
	frozen, isWritten := freezeDisk(cache), make(chan struct{})
	go func() {
		defer close(isWritten)
		putBlocks(cache, "block", 1, 4096)
	}()
	<-frozen.hasStarted
	frozen.expectReturn(t, func() {
		if cache.GrowWindow() {
			t.Error("GrowWindow returned true, expected false for a window that is not in use")
		}
	})
	<-isWritten
}

func TestSetMemoryLimitDoesNotWaitForFrozenDisk(t *testing.T) {
	t.Parallel()
	cache := openCache(t, Config{MemoryLimit: 32 * mebibyte, DiskLimit: 32 * mebibyte})
	putBlocks(cache, "block", 100, 4096)
	freezeDisk(cache).expectReturn(t, func() {
		for range 100 {
			cache.SetMemoryLimit(1)
		}
		if count := cache.GetStats().Memory.BlockCount; count != 0 {
			t.Errorf("the memory tier has %d blocks, expected 0", count)
		}
	})
}

// evictingFile calls evict before each read.
type evictingFile struct {
	segmentFile
	evict func()
}

func (f evictingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.evict()
	return f.segmentFile.ReadAt(buffer, offset)
}

func TestLastReaderOfEvictedSegmentDoesNotWaitForFrozenDisk(t *testing.T) {
	t.Parallel()
	cache := openCache(t, Config{MemoryLimit: withoutMemoryTier, DiskLimit: 32 * mebibyte})
	putBlocks(cache, "block", 1, 4096)
	s, frozen := cache.disks[0].segments[0], freezeDisk(cache)
	s.file = evictingFile{s.file, func() {
		cache.disks[0].mu.Lock()
		defer cache.disks[0].mu.Unlock()
		cache.disks[0].evictLocked(s, nil)
	}}
	frozen.expectReturn(t, func() {
		if count := countHits(t, cache, "block", 1, 4096); count != 1 {
			t.Errorf("got %d hits, expected 1", count)
		}
	})
	storetest.WaitUntil(t, "the segment is freed", func() bool { return cache.GetStats().Disk.UsedBytes == 0 })
}

func TestEvictOnFrozenDiskCountsAsStall(t *testing.T) {
	t.Parallel()
	cache := openCache(t, Config{MemoryLimit: 32 * mebibyte, DiskLimit: 32 * mebibyte})
	putBlocks(cache, "block", 1, 4096)
	frozen, done := freezeDisk(cache), make(chan error)
	go func() { done <- cache.Evict(t.Context(), func(Key) bool { return true }, func(Residence) {}) }()
	<-frozen.hasStarted
	time.Sleep(10 * time.Millisecond)
	stallTime := cache.GetDiskStallTime()
	close(frozen.isReleased)
	if err := <-done; err != nil || stallTime < 10*time.Millisecond || cache.GetDiskStallTime() != 0 {
		t.Errorf("Evict returned %v, with a stall time of %v and then %v, expected at least 10ms and then 0",
			err, stallTime, cache.GetDiskStallTime())
	}
}
