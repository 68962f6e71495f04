package router

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
)

const (
	minRunsAhead = native.InitialWindowSize / native.RunSize
	maxRunsAhead = 64
	// Prefetched runs take space in the workers' caches, where they would evict each other unread if every stream had
	// its full window. All streams together prefetch at most prefetchFactor times Config.ReadAheadBytes.
	prefetchFactor = 4
	// maxPrefetchCalls bounds the goroutines of prefetches, which pile up while a worker hangs.
	maxPrefetchCalls = 4096
	// slowWait is the wait for one block that is taken for a store request, and doubles the runs ahead.
	slowWait = 5 * time.Millisecond
)

// prefetcher asks block owners to fetch the runs ahead of a sequential reader. It holds no data.
type prefetcher struct {
	runsAhead, prefetchedTo int64
}

func (p *prefetcher) recordWait(wait time.Duration) {
	if wait > slowWait {
		p.runsAhead = min(2*max(p.runsAhead, minRunsAhead), maxRunsAhead)
	}
}

// prefetchRuns covers the runs of selected that start after position and before horizon.
func (p *prefetcher) prefetchRuns(ctx context.Context, r *Router, selected span, position, horizon int64) {
	if native.HasPages(selected.path, selected.version.Size) {
		horizon -= native.BlockSize - 1 // A prefetch fetches whole blocks.
	}
	nextRun := (position/native.RunSize + 1) * native.RunSize
	limit := min(horizon, nextRun+min(max(p.runsAhead, minRunsAhead), r.getPrefetchShare())*native.RunSize)
	for p.prefetchedTo = max(p.prefetchedTo, nextRun); p.prefetchedTo < limit; p.prefetchedTo += native.RunSize {
		r.startPrefetch(ctx, selected.newRequest(p.prefetchedTo, 0))
	}
}

// taskCounter limits optional background tasks.
type taskCounter struct{ count atomic.Int32 }

func (c *taskCounter) tryEnter(limit int32) bool {
	if c.count.Add(1) > limit {
		c.leave()
		return false
	}
	return true
}

func (c *taskCounter) leave() { c.count.Add(-1) }

// startPrefetch sends a request of no bytes in the background.
func (r *Router) startPrefetch(ctx context.Context, request native.BlockRequest) {
	if !r.predictor.prefetchCalls.tryEnter(maxPrefetchCalls) {
		return
	}
	request.Path = request.Path.Clone() // It can alias the buffer of a request that ends first.
	go func() {
		defer r.predictor.prefetchCalls.leave()
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		// A failure costs only time: the read of the block itself reports it.
		if data, err := r.readAtBlockOwner(ctx, &request, nil); err == nil {
			data.Release()
		}
	}()
}

// getShareOfBudget divides Config.ReadAheadBytes among the streams that are being read.
func (r *Router) getShareOfBudget() int64 {
	return r.config.ReadAheadBytes / max(r.activeStreamCount.Load(), 1)
}

// getPrefetchShare returns the most runs that one reader may have requested ahead.
func (r *Router) getPrefetchShare() int64 {
	return r.getShareOfBudget() * prefetchFactor / native.RunSize
}
