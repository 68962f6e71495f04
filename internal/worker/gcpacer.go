package worker

import (
	"runtime/debug"
	"runtime/metrics"
)

const (
	// maxGCPercent applies while most of the heap is buffers of fetches. The memory limit, not the live heap, should decide
	// when those are collected.
	maxGCPercent = 400
	// The garbage may be the allocations of collectionSpacing balance intervals, minGarbageBytes, or the live heap divided
	// by liveHeapDivisor.
	collectionSpacing, minGarbageBytes, liveHeapDivisor = 8, 24 << 20, 16
	// A burst in a heap of metadata may leave only minBurstBytes, or the live heap divided by metadataHeapDivisor. Loading
	// a file allocates three times what stays.
	minBurstBytes, metadataHeapDivisor = 56 << 20, 8
)

// gcPacer bounds the garbage by the cost of a collection and by the allocation rate, not by the live heap. Snapshots and
// replicas have no pointers, so they cost a collection nothing, and a fixed percentage would let a steady worker grow to
// several times their size.
type gcPacer struct {
	percent        int
	allocatedBytes uint64
	// peakBytes is the most that a recent balance interval has allocated.
	peakBytes uint64
}

// update runs once per balanceInterval.
func (p *gcPacer) update(metadataBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	if p.selectPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), uint64(metadataBytes)) {
		debug.SetGCPercent(p.percent)
	}
}

// selectPercent reports whether it has changed p.percent. It ignores small changes, because each stops the world.
func (p *gcPacer) selectPercent(allocatedBytes, liveBytes, scannedBytes, metadataBytes uint64) (isChanged bool) {
	p.peakBytes = max(allocatedBytes-p.allocatedBytes, p.peakBytes-p.peakBytes/collectionSpacing)
	p.allocatedBytes = allocatedBytes
	otherBytes := liveBytes - min(metadataBytes*5/4, liveBytes)
	burstBytes := min(p.peakBytes*collectionSpacing, max(otherBytes*maxGCPercent/100, minBurstBytes, liveBytes/metadataHeapDivisor))
	garbageBytes := max(scannedBytes*maxGCPercent/100, burstBytes, minGarbageBytes, liveBytes/liveHeapDivisor)
	percent := int(min(100*garbageBytes/max(liveBytes, 1), maxGCPercent))
	isChanged = percent > p.percent*3/2 || percent < p.percent*2/3
	if isChanged {
		p.percent = percent
	}
	return isChanged
}
