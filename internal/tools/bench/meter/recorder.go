// Package meter measures a benchmark run: latencies, store requests and server CPU, as reports that can be merged.
package meter

import (
	"runtime"
	"sync"
	"time"
)

// Operation is a row of a report.
type Operation uint8

// The operations. The first three are the small operations, to which the latency target applies.
const (
	Stat Operation = iota
	StatMissing
	// ReadSmall is a read of at most SmallReadLimit bytes that is not a ReadFirst.
	ReadSmall
	ReadLarge
	// ReadFirst is the generator's first read of a version, of any length.
	ReadFirst
	List
	WriteThrough
	WriteDirect
	// Sync is the sync of a path or of a prefix.
	Sync
	// Probe is a request that only tests a write's visibility.
	Probe
	// Unrecorded is the outcome of a workload that records its requests itself.
	Unrecorded
)

const operationCount = int(Unrecorded)

// SmallReadLimit is the length of the largest ReadSmall.
const SmallReadLimit = 64 << 10

var operationNames = [operationCount]string{
	"stat", "stat_missing", "read_small", "read_large", "read_first", "list", "write_through", "write_direct", "sync", "probe",
}

func (o Operation) String() string { return operationNames[o] }

// Outcome describes one finished operation.
type Outcome struct {
	Operation Operation
	// IsLateReread is true for a read of a file that was last read longer ago than the staleness bound.
	IsLateReread          bool
	ByteCount, EntryCount int64
	// KeyNumber identifies the key that was looked up, or the first that was listed. Keys that are consecutive in the
	// store have consecutive numbers. 0 leaves the operation out of the PageSample.
	KeyNumber uint64
	Err       error
}

// Recorder accumulates outcomes. It is safe for concurrent use.
type Recorder struct{ shards []recorderShard }

type recorderShard struct {
	mu         sync.Mutex
	operations [operationCount]OperationCounts
	second     Second
	_          [64]byte // keeps the next shard's mutex off this cache line
}

// NewRecorder returns an empty recorder.
func NewRecorder() *Recorder { return &Recorder{make([]recorderShard, 2*runtime.GOMAXPROCS(0))} }

// Record adds an outcome. callerIndex spreads the callers over locks.
func (r *Recorder) Record(callerIndex int, outcome *Outcome, latency time.Duration) {
	shard := &r.shards[callerIndex%len(r.shards)]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	counts := &shard.operations[outcome.Operation]
	if outcome.Err != nil {
		counts.Errors++
		shard.second.Errors++
		return
	}
	counts.Latency.Record(latency)
	counts.Bytes += outcome.ByteCount
	counts.Entries += outcome.EntryCount
	counts.Uncached = counts.Uncached.add(outcome.computeUncachedCost())
	if outcome.IsLateReread {
		counts.LateRereads++
	}
	shard.second.Operations++
	if outcome.Operation <= ReadSmall {
		shard.second.SmallLatency.Record(latency)
	} else if outcome.Operation == List {
		shard.second.ListLatency.Record(latency)
	}
}

// takeSecond returns what was recorded since the previous call.
func (r *Recorder) takeSecond() (total Second) {
	for index := range r.shards {
		shard := &r.shards[index]
		shard.mu.Lock()
		second := shard.second
		shard.second = Second{}
		shard.mu.Unlock()
		total.merge(second)
	}
	return total
}

// addTotals adds everything recorded to report.
func (r *Recorder) addTotals(report *Report) {
	for index := range r.shards {
		shard := &r.shards[index]
		shard.mu.Lock()
		for operation, counts := range shard.operations {
			report.addOperation(operationNames[operation], counts)
		}
		shard.mu.Unlock()
	}
}
