package usage

import (
	"net/http"
	"unsafe"

	"github.com/loxbridge/ringcache/internal/object"
)

// NativeInterface is the Request.Interface of the native protocol.
const NativeInterface = "native"

// Tally sums the hits of one native connection until Flush, so that a hit writes no shared memory. It belongs to the
// connection's read loop, except for RecordCall. A nil Tally records nothing.
type Tally struct {
	meter         *Meter
	client, keyID string
	// sums[:usedCount] has one element for each top-level prefix. The buffers of the prefixes are reused.
	sums [4]struct {
		prefix              []byte
		hitCount, sentBytes int64
	}
	usedCount int
}

// NewTally returns the tally of a connection from the host client. It is nil if m is.
func (m *Meter) NewTally(client, keyID string) *Tally {
	if m == nil {
		return nil
	}
	return &Tally{meter: m, client: client, keyID: keyID}
}

// AddHit adds a request that was authorized and answered from memory.
func (t *Tally) AddHit(operation string, path object.Path, sentBytes int) {
	if t == nil {
		return
	}
	if t.meter.log != nil {
		t.RecordCall(Request{Operation: operation, Path: path, Status: http.StatusOK, SentBytes: int64(sentBytes)})
		return
	}
	prefix, index := string(path.TopPrefix()), 0
	for index < t.usedCount && string(t.sums[index].prefix) != prefix {
		index++
	}
	if index == len(t.sums) {
		t.Flush()
		index = 0
	}
	sum := &t.sums[index]
	if index == t.usedCount {
		sum.prefix, sum.hitCount, sum.sentBytes = append(sum.prefix[:0], prefix...), 0, 0
		t.usedCount++
	}
	sum.hitCount++
	sum.sentBytes += int64(sentBytes)
}

// Flush passes the hits to the meter.
func (t *Tally) Flush() {
	if t == nil {
		return
	}
	for i := range t.usedCount {
		sum := &t.sums[i]
		prefix := unsafe.String(unsafe.SliceData(sum.prefix), len(sum.prefix)) // The meter clones what it keeps.
		t.meter.add(t.keyID, object.Path(prefix), &Counts{Requests: sum.hitCount, SentBytes: sum.sentBytes})
	}
	t.usedCount = 0
}

// RecordCall is Meter.Record for a call on the connection. Any goroutine may call it.
func (t *Tally) RecordCall(request Request) {
	if t != nil {
		request.Interface, request.Client, request.KeyID = NativeInterface, t.client, t.keyID
		t.meter.Record(&request)
	}
}
