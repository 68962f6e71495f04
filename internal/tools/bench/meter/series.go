package meter

import (
	"context"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// sampleTimeout limits the queries of one second. What a late server has done counts in a later second.
const sampleTimeout = time.Second / 2

// minLastSecond keeps the last second of an interval that ends just before a tick.
const minLastSecond = 950 * time.Millisecond

// Second holds the operations that ended in one second of the interval.
type Second struct {
	Operations    int64           `json:"operations"`
	Errors        int64           `json:"errors"`
	StoreRequests int64           `json:"store_requests"`
	SmallP99      float64         `json:"small_p99_ms"`
	SmallLatency  CoarseHistogram `json:"small_histogram"`
	ListLatency   CoarseHistogram `json:"list_histogram,omitzero"`

	StoreThrottled int64 `json:"store_throttled,omitempty"`
	// WorkerCPUMilliseconds and RingEpoch, the highest that a worker reports, need Monitor.SampledWorkers.
	WorkerCPUMilliseconds int64 `json:"worker_cpu_ms,omitempty"`
	RingEpoch             int64 `json:"ring_epoch,omitempty"`
}

func (s *Second) merge(other Second) {
	s.Operations += other.Operations
	s.Errors += other.Errors
	s.StoreRequests += other.StoreRequests
	s.StoreThrottled += other.StoreThrottled
	s.WorkerCPUMilliseconds += other.WorkerCPUMilliseconds
	s.RingEpoch = max(s.RingEpoch, other.RingEpoch)
	s.SmallLatency.Merge(other.SmallLatency.Histogram)
	s.ListLatency.Merge(other.ListLatency.Histogram)
}

func roundToSeconds(duration time.Duration) int {
	return int(duration.Round(time.Second) / time.Second)
}

// mergeSeries adds other, which started delay later, to series. delay must not be negative.
func mergeSeries(series, other []Second, delay time.Duration) []Second {
	offset := roundToSeconds(delay)
	for index, second := range other {
		for len(series) <= offset+index {
			series = append(series, Second{})
		}
		series[offset+index].merge(second)
	}
	return series
}

// CountSecondsUntil returns the start of the first five seconds in a row that satisfy isMet, or of a shorter run that
// ends the series, or else the length of the series.
func (r *Report) CountSecondsUntil(isMet func(*Second) bool) float64 {
	const stableSeconds = 5
	start := 0
	for index := range r.Series {
		if index < start+stableSeconds && !isMet(&r.Series[index]) {
			start = index + 1
		}
	}
	return float64(start)
}

// sampler holds the servers' counters as of their latest answers.
type sampler struct {
	*Monitor
	store                 emulator.Stats
	workerCPUMilliseconds []int64
}

// sampleSeconds returns one element for each whole second until done is closed.
func (m *Monitor) sampleSeconds(
	ctx context.Context, recorder *Recorder, stats emulator.Stats, done <-chan struct{},
) (series []Second) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	s := &sampler{m, stats, make([]int64, len(m.SampledWorkers))}
	s.sampleWorkers(ctx, new(Second))
	for sampledAt := time.Now(); ; {
		select {
		case <-done:
			if time.Since(sampledAt) < minLastSecond {
				return series
			}
		case <-ticker.C:
		}
		sampledAt = time.Now()
		second := recorder.takeSecond()
		var group sync.WaitGroup
		group.Go(func() { s.sampleWorkers(ctx, &second) })
		s.sampleStore(ctx, &second)
		group.Wait()
		series = append(series, second)
	}
}

func (s *sampler) sampleStore(ctx context.Context, second *Second) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	stats, err := queryStore(ctx, s.GetStoreStats)
	if err == nil {
		second.StoreRequests, second.StoreThrottled = stats.SumRequests()-s.store.SumRequests(), stats.Throttled-s.store.Throttled
		s.store = stats
	}
}

func (s *sampler) sampleWorkers(ctx context.Context, second *Second) {
	workers, _ := scrapeWorkers(ctx, s.SampledWorkers, sampleTimeout) // A run with faults has workers that do not answer.
	for index, metrics := range workers {
		if metrics == nil {
			continue
		}
		previous, current := s.workerCPUMilliseconds[index], int64(1000*metrics[cpuMetric])
		if previous > 0 {
			second.WorkerCPUMilliseconds += max(current-previous, 0)
		}
		s.workerCPUMilliseconds[index] = current
		second.RingEpoch = max(second.RingEpoch, int64(metrics[EpochMetric]))
	}
}
