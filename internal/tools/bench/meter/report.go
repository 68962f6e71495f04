package meter

import (
	"maps"
	"time"

	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// TargetFigure is 1 if a scenario met its target, and else 0. A merged report meets it only if every generator did.
const TargetFigure = "meets_target"

// maxMergedMessages is the number of messages from which Merge keeps only those of generators with wrong answers.
const maxMergedMessages = 10

// Report is the result of one measured interval. Every field but the derived ones can be merged across generators.
type Report struct {
	Name           string    `json:"name"`
	Target         string    `json:"target"`
	StartedAt      time.Time `json:"started_at"`
	Seconds        float64   `json:"seconds"`
	GeneratorCount int       `json:"generators"`
	ClientCount    int       `json:"clients"`
	// OfferedRate is 0 for a closed loop. Unsent counts the operations that were due and not started at the end.
	OfferedRate float64 `json:"offered_rate"`
	Unsent      int64   `json:"unsent"`
	// WrongAnswers counts from the previous report, or from the start of the run, so it includes the warm-up.
	WrongAnswers int64 `json:"wrong_answers"`
	// RingChanges counts the ring's epochs since the start of the run. A change can empty a worker that was warm.
	RingChanges int64 `json:"ring_changes"`
	// Messages holds the first wrong answers and errors.
	Messages []string `json:"messages,omitempty"`

	Summary Summary `json:"summary"`
	Costs   Costs   `json:"store_costs"`
	// Figures are a scenario's own results. Merging keeps the highest value of each but TargetFigure.
	Figures    map[string]float64          `json:"figures,omitempty"`
	Operations map[string]*OperationCounts `json:"operations"`

	StoreRequests  map[string]int64 `json:"store_requests"`
	StoreThrottled int64            `json:"store_throttled"`
	// StoreSettings are the emulator's limits at the end of the interval.
	StoreSettings        emulator.Settings `json:"store_settings"`
	StoreBytes           int64             `json:"store_bytes"`
	StoreControlRequests int64             `json:"store_control_requests"`
	Workers              []Usage           `json:"workers"`
	GeneratorCPUSeconds  float64           `json:"generator_cpu_seconds"`
	Series               []Second          `json:"series"`
	PageSample           PageSample        `json:"demand"`
	Baseline             Baseline          `json:"baseline,omitzero"`
}

// OperationCounts is one row of a report. Latency holds the operations that succeeded and were verified.
type OperationCounts struct {
	Count       int64     `json:"count"`
	Errors      int64     `json:"errors"`
	Bytes       int64     `json:"bytes"`
	Entries     int64     `json:"entries"`
	LateRereads int64     `json:"late_rereads"`
	P50         float64   `json:"p50_ms"`
	P99         float64   `json:"p99_ms"`
	P999        float64   `json:"p999_ms"`
	Max         float64   `json:"max_ms"`
	Latency     Histogram `json:"histogram"`
	// Uncached is the cost of sending these operations straight to the store.
	Uncached Cost `json:"uncached_cost"`
}

// Summary holds the figures derived from the rest of a report. A ratio whose divisor is 0 is 0.
type Summary struct {
	Operations             int64   `json:"operations"`
	Errors                 int64   `json:"errors"`
	OperationsPerSecond    float64 `json:"operations_per_second"`
	OperationsPerCPUSecond float64 `json:"operations_per_worker_cpu_second"`
	BytesPerSecond         float64 `json:"bytes_per_second"`
	EntriesPerSecond       float64 `json:"entries_per_second"`
	WorkerCores            float64 `json:"worker_cores"`
	// BusiestWorkerRatio is the highest CPU time of a worker over the mean.
	BusiestWorkerRatio float64 `json:"busiest_worker_ratio"`
	// SmallP50 and SmallP99 cover stats and reads up to 64 KiB, first reads aside.
	SmallP50               float64 `json:"small_p50_ms"`
	SmallP99               float64 `json:"small_p99_ms"`
	LateRereadShare        float64 `json:"late_reread_share"`
	StoreRequestsPerSecond float64 `json:"store_requests_per_second"`
	StorePerThousand       float64 `json:"store_requests_per_1000"`
	// NetStorePerThousand sets aside the mutations and one GET for each first read.
	NetStorePerThousand float64 `json:"net_store_requests_per_1000"`
}

func (r *Report) addOperation(name string, counts OperationCounts) {
	if counts.Errors+counts.Latency.Count() == 0 {
		return
	}
	if r.Operations == nil {
		r.Operations = map[string]*OperationCounts{}
	}
	if r.Operations[name] == nil {
		r.Operations[name] = &OperationCounts{}
	}
	total := r.Operations[name]
	total.Errors += counts.Errors
	total.Bytes += counts.Bytes
	total.Entries += counts.Entries
	total.LateRereads += counts.LateRereads
	total.Uncached = total.Uncached.add(counts.Uncached)
	total.Latency.Merge(counts.Latency)
}

// GetCounts returns the row of an operation, which is zero if the operation did not occur.
func (r *Report) GetCounts(operation Operation) OperationCounts {
	if counts := r.Operations[operation.String()]; counts != nil {
		return *counts
	}
	return OperationCounts{}
}

// SetFigure sets one of Figures.
func (r *Report) SetFigure(name string, value float64) {
	if r.Figures == nil {
		r.Figures = map[string]float64{}
	}
	r.Figures[name] = value
}

// Merge adds the report of another generator for the same interval. One generator measures the store, and each
// its share of the workers.
func (r *Report) Merge(other *Report) {
	r.Seconds = max(r.Seconds, other.Seconds)
	r.GeneratorCount += other.GeneratorCount
	r.ClientCount += other.ClientCount
	r.OfferedRate += other.OfferedRate
	r.Unsent += other.Unsent
	r.WrongAnswers += other.WrongAnswers
	r.RingChanges = max(r.RingChanges, other.RingChanges)
	if len(r.Messages) < maxMergedMessages || other.WrongAnswers > 0 {
		r.Messages = append(r.Messages, other.Messages...)
	}
	r.GeneratorCPUSeconds += other.GeneratorCPUSeconds
	r.Workers = append(r.Workers, other.Workers...)
	r.Baseline.Seconds = max(r.Baseline.Seconds, other.Baseline.Seconds)
	r.Baseline.WorkerCores += other.Baseline.WorkerCores
	r.Baseline.ExtraMessages += other.Baseline.ExtraMessages
	r.PageSample.merge(other.PageSample)
	if other.StoreRequests != nil {
		r.StoreRequests, r.StoreThrottled = maps.Clone(other.StoreRequests), other.StoreThrottled
		r.StoreSettings = other.StoreSettings
		r.StoreBytes, r.StoreControlRequests = other.StoreBytes, other.StoreControlRequests
	}
	for name, value := range other.Figures {
		current, isSet := r.Figures[name]
		if isSet && name == TargetFigure {
			r.SetFigure(name, min(value, current))
		} else {
			r.SetFigure(name, max(value, current))
		}
	}
	for name, counts := range other.Operations {
		if counts != nil {
			r.addOperation(name, *counts)
		}
	}
	if r.StartedAt.IsZero() || other.StartedAt.Before(r.StartedAt) {
		r.Series, r.StartedAt = mergeSeries(nil, r.Series, r.StartedAt.Sub(other.StartedAt)), other.StartedAt
	}
	r.Series = mergeSeries(r.Series, other.Series, other.StartedAt.Sub(r.StartedAt))
	r.summarize()
}

// summarize computes every derived field.
func (r *Report) summarize() {
	var summary Summary
	var byteCount, entryCount, lateRereadCount int64
	for _, counts := range r.Operations {
		latency := counts.Latency
		counts.Count, counts.P50, counts.P99 = latency.Count(), latency.GetMilliseconds(50), latency.GetMilliseconds(99)
		counts.P999, counts.Max = latency.GetMilliseconds(99.9), latency.GetMilliseconds(100)
		summary.Operations += counts.Count
		summary.Errors += counts.Errors
		byteCount, entryCount, lateRereadCount = byteCount+counts.Bytes, entryCount+counts.Entries, lateRereadCount+counts.LateRereads
	}
	var small Histogram
	for _, operation := range []Operation{Stat, StatMissing, ReadSmall} {
		small.Merge(r.GetCounts(operation).Latency)
	}
	summary.SmallP50, summary.SmallP99 = small.GetMilliseconds(50), small.GetMilliseconds(99)
	var sampledMilliseconds int64
	for index := range r.Series {
		sampledMilliseconds += r.Series[index].WorkerCPUMilliseconds
		r.Series[index].SmallP99 = r.Series[index].SmallLatency.GetMilliseconds(99)
	}

	var cpuSeconds, busiestSeconds float64
	for _, usage := range r.Workers {
		cpuSeconds, busiestSeconds = cpuSeconds+usage.CPUSeconds, max(busiestSeconds, usage.CPUSeconds)
	}
	summary.BusiestWorkerRatio = Divide(busiestSeconds*float64(len(r.Workers)), cpuSeconds)
	// Only the series has the time that a worker used before it exited.
	cpuSeconds = max(cpuSeconds, float64(sampledMilliseconds)/1000)
	summary.OperationsPerSecond = Divide(summary.Operations, r.Seconds)
	summary.OperationsPerCPUSecond = Divide(summary.Operations, cpuSeconds)
	summary.BytesPerSecond, summary.EntriesPerSecond = Divide(byteCount, r.Seconds), Divide(entryCount, r.Seconds)
	summary.WorkerCores = Divide(cpuSeconds, r.Seconds)

	firstReadCount := r.GetCounts(ReadFirst).Count
	summary.LateRereadShare = Divide(lateRereadCount, firstReadCount+r.GetCounts(ReadSmall).Count+r.GetCounts(ReadLarge).Count)
	r.Costs = r.computeCosts()
	summary.StoreRequestsPerSecond = Divide(r.Costs.Measured.Requests, r.Seconds)
	summary.StorePerThousand = Divide(1000*r.Costs.Measured.Requests, summary.Operations)
	summary.NetStorePerThousand = Divide(1000*r.Costs.Measured.NetRequests, summary.Operations)
	r.Summary = summary
	if r.Baseline != (Baseline{}) {
		cores := summary.WorkerCores - r.Baseline.WorkerCores
		r.SetFigure("peer_messages_per_operation", Divide(r.Baseline.ExtraMessages, summary.Operations))
		r.SetFigure("worker_microseconds_per_operation", Divide(1e6*cores, summary.OperationsPerSecond))
		r.SetFigure("idle_cores_per_worker", Divide(r.Baseline.WorkerCores, len(r.Workers)))
	}
}

// Baseline compares the workers in an interval with the same workers when they were idle.
type Baseline struct {
	Seconds     float64 `json:"seconds"`
	WorkerCores float64 `json:"worker_cores"`
	// ExtraMessages counts the interval's peer messages above the idle rate.
	ExtraMessages float64 `json:"extra_messages"`
}

// SetBaseline adds the figures of what an operation costs the workers.
func (r *Report) SetBaseline(baseline Baseline) {
	r.Baseline = baseline
	r.summarize()
}

// Divide returns the quotient, or 0 if divisor is 0, because JSON has no infinity.
func Divide[A, B int | int64 | float64](dividend A, divisor B) float64 {
	if divisor == 0 {
		return 0
	}
	return float64(dividend) / float64(divisor)
}
