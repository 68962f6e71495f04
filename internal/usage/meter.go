// Package usage counts requests by access key and by top-level prefix, in bounded memory, and writes the access log.
// A client's request is counted where it enters the cluster, and a store request where it leaves, so only sums over all
// workers can be compared.
package usage

import (
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// MaxKeyCount and MaxPrefixCount bound the names that one Meter counts apart.
const MaxKeyCount, MaxPrefixCount = 64, 128

// MaxPrefixLength is the limit on the bytes of a prefix with a row, its bucket included. Each scrape repeats the name eight times.
const MaxPrefixLength = 160

// The names that are no access key and no prefix.
const (
	// OtherName has the requests of the names past the bounds, and those without a prefix that their key may use.
	OtherName = "(other)"
	// WorkerName has the store requests that no client waits for, such as refreshes.
	WorkerName = "(worker)"
	// UnauthenticatedName has the S3 requests without a valid signature.
	UnauthenticatedName = "(unauthenticated)"
)

// Counter is an index of Counts.
type Counter int

// The counters. Bytes are those of objects, without headers or listings.
const (
	Requests Counter = iota
	SentBytes
	ReceivedBytes
	// Errors counts denied and throttled requests, and server errors.
	Errors
	// StoreReads, StoreWrites and StoreDeletes are the price classes of S3, in which a LIST is a write.
	StoreReads
	StoreWrites
	StoreDeletes
	StoreReadBytes
	CounterCount
)

// Counts has a value for each Counter.
type Counts [CounterCount]int64

// Add returns the sum of c and other.
func (c Counts) Add(other Counts) Counts {
	for counter, count := range other {
		c[counter] += count
	}
	return c
}

// stripeCount keeps the requests on different cores from writing to one cache line.
const stripeCount = 32

// Meter is safe for concurrent use. A nil Meter records nothing.
type Meter struct {
	keys, prefixes table
	hitLatencies   [stripeCount]Histogram
	log            *Log
	// stripes has stripe indexes. A pool tends to keep each on one core.
	stripes    sync.Pool
	nextStripe atomic.Uint32
}

// NewMeter returns a meter that also writes each client request to log, unless that is nil.
func NewMeter(log *Log) *Meter {
	m := &Meter{log: log}
	m.keys.initialize(MaxKeyCount)
	m.prefixes.initialize(MaxPrefixCount)
	m.stripes.New = func() any { return new(m.nextStripe.Add(1) % stripeCount) }
	return m
}

// Request is a client's request that has ended. Its strings can alias a request buffer.
type Request struct {
	// Interface is "s3" or "native", and Client is the remote host.
	Interface, Client, KeyID, Operation string
	// Path is the object or prefix. It can be empty.
	Path object.Path
	// Status is an HTTP status, or 0 if the response was cut.
	Status                   int
	SentBytes, ReceivedBytes int64
	Duration                 time.Duration
}

// refusalStatuses are those of requests that can end before the check of their grant, and so can name any prefix.
var refusalStatuses = []int{http.StatusBadRequest, http.StatusForbidden, http.StatusMethodNotAllowed, http.StatusNotImplemented}

// Record counts and logs request.
func (m *Meter) Record(request *Request) {
	if m == nil {
		return
	}
	counts, path := Counts{Requests: 1, SentBytes: request.SentBytes, ReceivedBytes: request.ReceivedBytes}, request.Path
	if request.Status == http.StatusForbidden || request.Status == 0 || request.Status >= http.StatusInternalServerError {
		counts[Errors] = 1
	}
	if slices.Contains(refusalStatuses, request.Status) || request.KeyID == UnauthenticatedName {
		path = ""
	}
	m.add(request.KeyID, path, &counts)
	m.log.write(request)
}

// RecordStore adds count to a counter of the store, for a request that keyID has caused.
func (m *Meter) RecordStore(keyID string, path object.Path, counter Counter, count int64) {
	if m == nil {
		return
	}
	if keyID == "" {
		keyID = WorkerName
	}
	var counts Counts
	counts[counter] = count
	m.add(keyID, path, &counts)
}

func (m *Meter) add(keyID string, path object.Path, counts *Counts) {
	prefix := string(path.TopPrefix())
	if len(prefix) > MaxPrefixLength {
		prefix = ""
	}
	stripe := m.stripes.Get().(*uint32)
	m.keys.add(keyID, *stripe, counts)
	m.prefixes.add(prefix, *stripe, counts)
	m.stripes.Put(stripe)
}

// RecordHitLatency adds hitCount native hits, which were read together and answered within duration.
func (m *Meter) RecordHitLatency(duration time.Duration, hitCount int64) {
	if m != nil && hitCount > 0 {
		stripe := m.stripes.Get().(*uint32)
		m.hitLatencies[*stripe].Record(duration, hitCount)
		m.stripes.Put(stripe)
	}
}

// GetHitLatencies returns what RecordHitLatency has added.
func (m *Meter) GetHitLatencies() (latencies Latencies) {
	for i := 0; m != nil && i < stripeCount; i++ {
		latencies.Add(m.hitLatencies[i].GetLatencies())
	}
	return latencies
}

// GetCounts returns the counts by access key and by top-level prefix. A name that regains its row starts again from zero.
func (m *Meter) GetCounts() (byKey, byPrefix map[string]Counts) {
	return m.keys.getCounts(), m.prefixes.getCounts()
}

// CountDroppedLogLines returns the number of requests that the access log lacks.
func (m *Meter) CountDroppedLogLines() int64 {
	if m.log == nil {
		return 0
	}
	return m.log.droppedCount.Load()
}
