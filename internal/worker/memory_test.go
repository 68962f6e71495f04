package worker

import (
	"sync"
	"testing"
)

func TestHeapNeedCountsTheStacksOfWaitingRequests(t *testing.T) {
	const goroutineCount, minStackSize = 20_000, 2 << 10
	budget, release := newMemoryBudget(128<<20), make(chan struct{})
	var group sync.WaitGroup
	for range goroutineCount {
		group.Go(func() { <-release })
	}
	_, need := budget.measureHeap()
	close(release)
	group.Wait()
	if need < goroutineCount*minStackSize {
		t.Errorf("the heap needs %d bytes with %d goroutines, expected at least %d", need, goroutineCount, goroutineCount*minStackSize)
	}
}

func TestHeapLimitLeavesRoomForGarbage(t *testing.T) {
	const availableBytes = 50 << 20
	for liveBytes, expected := range map[int64]int64{20 << 20: availableBytes, 49 << 20: 57 << 20, 60<<20 + 1: 68 << 20} {
		if limit := getHeapLimit(availableBytes, liveBytes); limit != expected {
			t.Errorf("the limit is %d with %d live bytes, expected %d", limit, liveBytes, expected)
		}
	}
}
