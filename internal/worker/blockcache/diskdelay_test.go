package blockcache

import (
	"sync"
	"testing"
	"time"
)

func TestDiskDelayIncludesTheWaitForASlot(t *testing.T) {
	const delay = 50 * time.Millisecond
	cache := openCache(t, Config{MemoryLimit: withoutMemoryTier, DiskLimit: 32 * mebibyte, Directories: []string{t.TempDir()}})
	putBlocks(cache, "block", 1, 4096)
	for range cap(cache.disks[0].readers.tokens) {
		cache.disks[0].readers.tokens <- struct{}{}
	}
	time.AfterFunc(4*delay, func() { <-cache.disks[0].readers.tokens })
	countHits(t, cache, "block", 1, 4096)
	first, second := cache.MeasureDiskDelay(), cache.MeasureDiskDelay()
	if first < delay || second != 0 {
		t.Fatalf("MeasureDiskDelay returned %v and %v, expected at least %v and then 0", first, second, delay)
	}
}

// hangingMedium blocks writes until isReleased is closed.
type hangingMedium struct {
	medium
	hasStarted, isReleased chan struct{}
}

func (m hangingMedium) writeRecord(s *segment, offset int, stored content) error {
	m.hasStarted <- struct{}{}
	<-m.isReleased
	return m.medium.writeRecord(s, offset, stored)
}

func TestHungWritesCountAsDelayAndBlockNoPut(t *testing.T) {
	cache := openCache(t, Config{MemoryLimit: 32 * mebibyte, DiskLimit: 32 * mebibyte})
	hanging := hangingMedium{cache.disks[0].medium, make(chan struct{}, maxDiskWriters), make(chan struct{})}
	cache.disks[0].medium = hanging
	var writers sync.WaitGroup
	for number := range maxDiskWriters {
		writers.Go(func() { cache.Put(newBlock(newKey("hung", number), newVersion(1, 4096)), AdmitByPolicy, nil) })
		<-hanging.hasStarted
	}
	time.Sleep(diskQueueTimeout)
	for range 2 {
		if delay := cache.MeasureDiskDelay(); delay < diskQueueTimeout {
			t.Errorf("MeasureDiskDelay returned %v during hung writes, expected at least %v", delay, diskQueueTimeout)
		}
	}
	const putCount = 20
	startedAt := time.Now()
	putBlocks(cache, "later", putCount, 4096)
	if elapsed := time.Since(startedAt); elapsed >= putCount*diskQueueTimeout/2 {
		t.Errorf("%d further puts took %v, expected none to wait %v", putCount, elapsed, diskQueueTimeout)
	}
	close(hanging.isReleased)
	writers.Wait()
	if delay := cache.MeasureDiskDelay(); delay != 0 {
		t.Errorf("MeasureDiskDelay returned %v after the writes had ended, expected 0", delay)
	}
}
