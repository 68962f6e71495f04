package worker

import (
	"context"
	"log/slog"
	"strings"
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
	const available = 100
	for _, mebibytes := range []struct{ live, needed, expected int64 }{{40, 80, available}, {95, 110, 110}, {95, 190, 127}} {
		if limit := getHeapLimit(available<<20, mebibytes.live<<20, mebibytes.needed<<20) >> 20; limit != mebibytes.expected {
			t.Errorf("the limit is %d MiB for %+v", limit, mebibytes)
		}
	}
}

func TestPinsTakeTheirMemoryFromMetadata(t *testing.T) {
	budget := newMemoryBudget(256 << 20)
	for _, pinnedBytes := range []int64{0, budget.cacheable / 2, budget.cacheable * 3 / 4} {
		minBlockLimit, metadataLimit := budget.divideCacheable(pinnedBytes)
		if minBlockLimit < pinnedBytes || minBlockLimit+metadataLimit > budget.cacheable || (pinnedBytes == 0 && metadataLimit != budget.metadata) {
			t.Errorf("pins of %d bytes leave blocks %d and metadata %d of %d bytes", pinnedBytes, minBlockLimit, metadataLimit, budget.cacheable)
		}
	}
}

func TestWorkerWarnsOfALimitThatAnOverloadCanExceed(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for limit, expectsWarning := range map[int64]bool{128 << 20: true, 256 << 20: false} {
		var log strings.Builder
		err := Run(ctx, Config{MemoryLimit: limit, DataDirectory: t.TempDir(), Logger: slog.New(slog.NewTextHandler(&log, nil))})
		if err != nil || strings.Contains(log.String(), "--memory-limit") != expectsWarning {
			t.Errorf("with a limit of %d bytes, Run returned %v and logged %q, expected a warning: %t", limit, err, log.String(), expectsWarning)
		}
	}
}
