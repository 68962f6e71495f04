package blockcache

import (
	"math/rand/v2"
	"testing"
)

// Extents of random sizes outlast their chunks, so the dense region runs out, and later recovers.
func TestExtentsNeverOverlapAndChunksAreReused(t *testing.T) {
	const extentCount = 300
	a, err := newArena(minHugePageLimit, extentCount)
	requireNoError(t, err)
	defer a.close()
	random, sparseCount := rand.New(rand.NewPCG(1, 2)), 0
	var live []extent
	for step := range 3000 {
		size := alignTo(memorySegmentCapacity/4+random.IntN(memorySegmentCapacity*3/4), pageSize)
		allocated, ok := a.allocate(size)
		if !ok || allocated.size < size {
			t.Fatalf("allocate(%d) = %+v, %t", size, allocated, ok)
		}
		for _, other := range live {
			if other.offset < allocated.offset+allocated.size && allocated.offset < other.offset+other.size {
				t.Fatalf("%+v overlaps %+v", allocated, other)
			}
		}
		if allocated.offset >= a.getDenseSize() {
			sparseCount++
		}
		if step%16 == 0 {
			live = append(live, allocated)
		} else {
			a.free(allocated)
		}
	}
	for _, e := range live {
		a.free(e)
	}
	if allocated, _ := a.allocate(memorySegmentCapacity); sparseCount == 0 || allocated.offset >= a.getDenseSize() || len(a.freeChunks) != len(a.chunks)-1 {
		t.Errorf("%d extents were sparse, the last is %+v, and %d of %d chunks are free", sparseCount, allocated, len(a.freeChunks), len(a.chunks))
	}
}
