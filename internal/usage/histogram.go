package usage

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// Bucket i counts the durations below 2^(firstBucketExponent+i) ns: 33 µs to 69 s. The last has the rest.
const firstBucketExponent, bucketCount = 15, 23

// Histogram counts durations. It is safe for concurrent use.
type Histogram struct {
	totalNanoseconds atomic.Int64
	counts           [bucketCount]atomic.Int64
}

// Record adds duration count times.
func (h *Histogram) Record(duration time.Duration, count int64) {
	h.totalNanoseconds.Add(int64(duration) * count)
	h.counts[min(bits.Len64(uint64(duration)>>firstBucketExponent), bucketCount-1)].Add(count)
}

// GetLatencies returns the current counts.
func (h *Histogram) GetLatencies() Latencies {
	latencies := Latencies{Total: time.Duration(h.totalNanoseconds.Load())}
	for i := range h.counts {
		latencies.Counts[i] = h.counts[i].Load()
	}
	return latencies
}

// Latencies is the content of a Histogram.
type Latencies struct {
	Total  time.Duration
	Counts [bucketCount]int64
}

// Add adds other to l.
func (l *Latencies) Add(other Latencies) {
	l.Total += other.Total
	for i, count := range other.Counts {
		l.Counts[i] += count
	}
}

// Subtract returns what has been added to l since it was earlier.
func (l Latencies) Subtract(earlier Latencies) Latencies {
	l.Total -= earlier.Total
	for i, count := range earlier.Counts {
		l.Counts[i] -= count
	}
	return l
}

// Count returns the number of durations.
func (l Latencies) Count() (total uint64) {
	for _, count := range l.Counts {
		total += uint64(count)
	}
	return total
}

func getBucketLimit(bucket int) time.Duration { return 1 << (firstBucketExponent + bucket) }

// GetCumulativeBuckets returns the counts by upper bound in seconds, as Prometheus has them.
func (l Latencies) GetCumulativeBuckets() map[float64]uint64 {
	buckets, total := map[float64]uint64{}, uint64(0)
	for bucket, count := range l.Counts[:bucketCount-1] {
		total += uint64(count)
		buckets[getBucketLimit(bucket).Seconds()] = total
	}
	return buckets
}

// EstimateQuantile interpolates within a bucket. It returns 0 if l is empty.
func (l Latencies) EstimateQuantile(quantile float64) time.Duration {
	rank, lower := quantile*float64(l.Count()), time.Duration(0)
	for bucket, count := range l.Counts {
		upper := getBucketLimit(bucket)
		if count > 0 && rank <= float64(count) {
			return lower + time.Duration(float64(upper-lower)*rank/float64(count))
		}
		rank, lower = rank-float64(count), upper
	}
	return 0
}
