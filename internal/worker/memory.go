package worker

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/protocol/node"
)

// memoryBudget divides the worker's memory limit, in bytes.
type memoryBudget struct {
	total int64
	// fetches, readAhead and spool bound the buffers of store reads, of S3 responses and of uploads.
	fetches, readAhead, spool int64
	// pages bounds the XML of hot listing pages, and guard the records of what S3 clients were served.
	pages, guard int64
	// proofs bounds the records that exempt this worker's writes from the trash.
	proofs int64
	// cacheable is shared: metadata takes what it needs, up to its limit, and the memory tier has the rest.
	cacheable, metadata int64
}

// minEnforcedMemoryLimit is the lowest limit that holds in an overload. The executable, minWaitingRequests and the room for
// garbage do not shrink with the limit.
const minEnforcedMemoryLimit = 256 << 20

// maxBufferBudget is enough for each kind of buffer to fill a 100 Gbit/s link at the store's latency.
const maxBufferBudget = 1 << 30

func newMemoryBudget(total int64) memoryBudget {
	buffer := min(total/16, maxBufferBudget)
	pages, guard, proofs := buffer/8, buffer/4, total/128
	// The rest is for the runtime, connections and garbage.
	cacheable := total - 3*buffer - pages - guard - proofs - min(total/4, 64<<20+total/16)
	return memoryBudget{total, buffer, buffer, buffer, pages, guard, proofs, cacheable, cacheable * 3 / 4}
}

// divideCacheable returns the least memory of the block cache, and the most of metadata, while pins need pinnedBytes.
func (b memoryBudget) divideCacheable(pinnedBytes int64) (minBlockLimit, metadataLimit int64) {
	minBlockLimit = max(b.cacheable/8, min(pinnedBytes, b.cacheable*7/8))
	return minBlockLimit, min(b.metadata, (b.cacheable-minBlockLimit)*8/9)
}

// A request that waits holds about waitingRequestSize bytes, most of them in two goroutine stacks.
const waitingRequestSize, minWaitingRequests = 32 << 10, 2048

// getMaxWaitingRequests returns the number of requests in progress that fit in a quarter of the memory.
func (b memoryBudget) getMaxWaitingRequests() int {
	return int(min(max(b.total/4/waitingRequestSize, minWaitingRequests), rpc.DefaultMaxInFlight))
}

// bytesPerConnection is the memory limit for each connection of a native client. One with TLS takes about 50 KiB.
const bytesPerConnection = 64 << 10

// getMaxConnections returns the number of native clients' connections.
func (b memoryBudget) getMaxConnections() int {
	return int(max(b.total/bytesPerConnection, rpc.DefaultMaxConnections))
}

// getMaxQueueLength leaves half of those requests to clients that are not part of a backlog at the store.
func (b memoryBudget) getMaxQueueLength() int { return b.getMaxWaitingRequests() / 2 }

// measureHeap returns the memory that the Go runtime cannot free, and the memory that it needs in order not to collect
// garbage almost continuously, which adds as much as a collection scans.
func (b memoryBudget) measureHeap() (live, need int64) {
	samples := []metrics.Sample{
		{Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/metadata/other:bytes"},
		{Name: "/memory/classes/metadata/mspan/inuse:bytes"}, {Name: "/memory/classes/other:bytes"},
	}
	metrics.Read(samples)
	for _, sample := range samples[1:] {
		live += int64(sample.Value.Uint64())
	}
	need = live + min(int64(samples[0].Value.Uint64()), b.total/4)
	// Rounding up keeps small changes from resizing the memory tier.
	step := max(b.total/32, 1)
	return live, (need/step + 1) * step
}

// getHeapLimit returns availableBytes, or leaves up to maxHeadroom for garbage if the heap needs more. Collecting
// continuously would free no memory, and would stall the worker until it leaves the ring.
func getHeapLimit(availableBytes, liveBytes, neededBytes int64) int64 {
	const maxHeadroom = 32 << 20
	return max(availableBytes, min(neededBytes, liveBytes+maxHeadroom))
}

const (
	balanceInterval = 250 * time.Millisecond
	executableSize  = 32 << 20
)

// LimitHeap makes a process without a block cache collect garbage before it has more than availableBytes, until ctx ends.
func LimitHeap(ctx context.Context, availableBytes int64) {
	for heapLimit := int64(0); clock.Sleep(ctx, balanceInterval) == nil; {
		liveBytes, neededBytes := memoryBudget{total: availableBytes}.measureHeap()
		heapLimit = updateHeapLimit(heapLimit, getHeapLimit(availableBytes, liveBytes, neededBytes))
	}
}

// updateHeapLimit returns limit. Setting it stops the world, so an idle process leaves it alone.
func updateHeapLimit(previous, limit int64) int64 {
	if limit != previous {
		debug.SetMemoryLimit(limit)
	}
	return limit
}

// balanceMemory shrinks the memory tier, which is outside the Go heap, as metadata and requests in progress grow, and
// gives the heap the rest.
func (w *worker) balanceMemory(ctx context.Context) {
	var pacer gcPacer
	// The executable is resident too, and the heap can overshoot its limit during a collection.
	unmanagedBytes := min(w.budget.total/16, executableSize) + w.budget.total/32
	ticker := time.NewTicker(balanceInterval)
	defer ticker.Stop()
	for heapLimit := int64(0); ; {
		var metadataBytes int64
		minBlockLimit, metadataLimit := w.budget.divideCacheable(w.cache.GetPinnedMemory())
		w.runtime.Inspect(func(n *node.Node) {
			n.Coherence.SetMemoryLimit(metadataLimit)
			stats := n.Coherence.GetStats()
			metadataBytes = stats.EntryBytes + stats.ViewBytes
		})
		pacer.update(metadataBytes)
		// An eighth more covers the garbage of refreshes, and growth until the next tick.
		blockLimit := w.budget.cacheable - metadataBytes*9/8
		cacheStats := w.cache.GetStats()
		sharedBytes := w.budget.total + cacheStats.HeapBytes - cacheStats.BufferBytes - unmanagedBytes
		liveBytes, neededBytes := w.budget.measureHeap()
		blockLimit = max(min(blockLimit, sharedBytes-neededBytes), minBlockLimit)
		if liveBytes > (sharedBytes-minBlockLimit)*9/10 {
			w.admission.RecordFullMemory()
		}
		w.cache.SetMemoryLimit(blockLimit)
		heapLimit = updateHeapLimit(heapLimit, getHeapLimit(sharedBytes-blockLimit, liveBytes, neededBytes))
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
