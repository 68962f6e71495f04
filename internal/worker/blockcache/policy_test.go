package blockcache

import (
	"container/list"
	"math/rand/v2"
	"slices"
	"testing"
)

// discardingMedium lets a test run the policy of a large tier without its bytes.
type discardingMedium struct {
	memoryMedium
	header record
}

func (*discardingMedium) createSegment(*segment, int) error        { return nil }
func (*discardingMedium) destroySegment(*segment)                  {}
func (*discardingMedium) writeRecord(*segment, int, content) error { return nil }
func (m *discardingMedium) readRecord(*segment, entry) record      { return m.header }

// trace replays accesses to numbered blocks of one size.
type trace struct {
	tier     *tier
	header   record
	data     []byte
	capacity int // the tier's limit, in blocks
	random   *rand.Rand
}

func newTrace(capacity, blockSize int) *trace {
	block := newBlock(newKey("a-directory-name-that-makes-the-key-60-bytes-long", 0), newVersion(1, blockSize))
	block.Info.Attributes, block.RequestedAt = "content-type: application/octet-stream\r\n", 1
	header := new(Cache).encodeHeader(block)
	t := newTier(&discardingMedium{header: header}, int64(capacity*blockSize), memorySegmentCapacity, memorySegmentCapacity/4)
	t.getExternalBytes = t.history.memoryBytes.Load
	return &trace{t, header, block.Data, capacity, rand.New(rand.NewPCG(1, 2))}
}

func (r *trace) replay(numbers []int) (hitRate float64) {
	hitCount := 0
	for _, number := range numbers {
		hash := rand.NewPCG(uint64(number), 0).Uint64()
		if _, s, _ := r.tier.acquire(hash, true); s != nil {
			s.Release()
			hitCount++
		} else if err := r.tier.put(hash, content{header: r.header, data: r.data}, AdmitByPolicy, false, nil); err != nil {
			panic(err)
		}
	}
	return float64(hitCount) / float64(len(numbers))
}

// replayEpochs reads dataset number datasetIndex, of relativeSize times the capacity, and returns each epoch's hit rate.
func (r *trace) replayEpochs(datasetIndex int, relativeSize float64, epochCount int) (hitRates []float64) {
	for range epochCount {
		numbers := r.random.Perm(int(relativeSize * float64(r.capacity)))
		for i := range numbers {
			numbers[i] += datasetIndex << 32
		}
		hitRates = append(hitRates, r.replay(numbers))
	}
	return hitRates
}

// drawZipf draws from ten times the capacity.
func (r *trace) drawZipf(count int) []int {
	zipf, numbers := rand.NewZipf(r.random, 1.01, 1, uint64(10*r.capacity)), make([]int, count)
	for i := range numbers {
		numbers[i] = int(zipf.Uint64())
	}
	return numbers
}

func runTraces(t *testing.T, test func(t *testing.T, r *trace)) {
	t.Run("4KiB", func(t *testing.T) { t.Parallel(); test(t, newTrace(65536, 4096)) })
	t.Run("1MiB", func(t *testing.T) { t.Parallel(); test(t, newTrace(4096, mebibyte)) })
}

func expectHitRate(t *testing.T, description string, hitRate, minimum float64) {
	t.Helper()
	t.Logf("%s: %.3f (minimum %.3f)", description, hitRate, minimum)
	if hitRate < minimum {
		t.Errorf("%s: hit rate = %.3f, expected at least %.2f", description, hitRate, minimum)
	}
}

func TestEpochsOverTwiceTheCapacity(t *testing.T) {
	runTraces(t, func(t *testing.T, r *trace) {
		for _, hitRate := range r.replayEpochs(0, 2, 5)[1:] {
			expectHitRate(t, "epoch", hitRate, 0.45)
		}
	})
}

func TestChangedWorkingSet(t *testing.T) {
	runTraces(t, func(t *testing.T, r *trace) {
		r.replayEpochs(0, 0.9, 4)
		expectHitRate(t, "second pass over 0.6 of the capacity", r.replayEpochs(1, 0.6, 4)[1], 0.95)
		hitRates := r.replayEpochs(2, 0.85, 5)
		expectHitRate(t, "second pass over 0.85 of the capacity", hitRates[1], 0.7)
		expectHitRate(t, "fifth pass over 0.85 of the capacity", hitRates[4], 0.95)
		expectHitRate(t, "fifth pass after the return to the first dataset", r.replayEpochs(0, 0.8, 5)[4], 0.95)
	})
}

// replayOnLRU returns the hit rate after warmup of an exact LRU cache without any overhead.
func replayOnLRU(capacity int, warmup, measured []int) (hitRate float64) {
	order, elements, hitCount := list.New(), map[int]*list.Element{}, 0
	for i, number := range slices.Concat(warmup, measured) {
		if element := elements[number]; element != nil {
			order.MoveToFront(element)
			if i >= len(warmup) {
				hitCount++
			}
		} else if elements[number] = order.PushFront(number); order.Len() > capacity {
			delete(elements, order.Remove(order.Back()).(int))
		}
	}
	return float64(hitCount) / float64(len(measured))
}

func TestZipfTrafficBeatsLRUInSteadyState(t *testing.T) {
	r := newTrace(4096, mebibyte)
	warmup, measured := r.drawZipf(120*r.capacity), r.drawZipf(8*r.capacity)
	r.replay(warmup)
	expectHitRate(t, "Zipf", r.replay(measured), replayOnLRU(r.capacity, warmup, measured))
}

func TestZipfTrafficIsNearLRUAndSurvivesAScan(t *testing.T) {
	runTraces(t, func(t *testing.T, r *trace) {
		// Until every block has a history, first accesses are preferred to repeated ones, which costs two points.
		warmup, measured := r.drawZipf(20*r.capacity), r.drawZipf(4*r.capacity)
		r.replay(warmup)
		before := r.replay(measured)
		expectHitRate(t, "Zipf while warming up", before, replayOnLRU(r.capacity, warmup, measured)-0.025)
		r.replayEpochs(1, 3, 1)
		expectHitRate(t, "Zipf right after a scan", r.replay(r.drawZipf(r.capacity/20)), 0.75*before)
	})
}

func TestWindowGrowsUntilItHoldsTheReadAhead(t *testing.T) {
	r := newTrace(1024, mebibyte)
	cache, distance, lostCount := &Cache{lowestTiers: []*tier{r.tier}}, r.capacity/8, 0
	if cache.GrowWindow() {
		t.Error("a window that is not in use grew")
	}
	for range 3 {
		lostCount = 0
		for number := range 4 * r.capacity {
			r.replay([]int{number + distance})
			if r.replay([]int{number}) == 0 && number >= distance {
				lostCount++
				cache.GrowWindow()
			}
		}
	}
	if lostCount > r.capacity/8 {
		t.Errorf("%d of %d blocks were evicted between their prefetch and their read", lostCount, 4*r.capacity)
	}
}
