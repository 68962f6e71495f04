package store

import (
	"net/http"
	"sync/atomic"
	"time"
)

// reservedConnectionCount covers a poll, a concurrent write of the ring document, and one lost connection.
const reservedConnectionCount = 3

// reservedIdleTimeout is below S3's 20 s: a mutation sent on a connection that the store is closing has an unknown outcome.
const reservedIdleTimeout = 15 * time.Second

// connectionReserve uses its transports in turn, so that the ring's polls keep a connection of each open. A single
// transport would keep one, and a store that has run out of connections would not accept another when it is needed.
type connectionReserve struct {
	transports [reservedConnectionCount]*http.Transport
	// activeCounts has the requests of each transport that await a response.
	activeCounts [reservedConnectionCount]atomic.Int32
	requestCount atomic.Uint64
}

func newConnectionReserve(template *http.Transport) *connectionReserve {
	reserve := new(connectionReserve)
	for index := range reserve.transports {
		reserve.transports[index] = template.Clone()
		reserve.transports[index].IdleConnTimeout = reservedIdleTimeout
	}
	return reserve
}

// RoundTrip implements http.RoundTripper. It skips a transport that is busy, unless all are.
func (r *connectionReserve) RoundTrip(request *http.Request) (*http.Response, error) {
	var index uint64
	for range reservedConnectionCount {
		index = r.requestCount.Add(1) % reservedConnectionCount
		if r.activeCounts[index].Load() == 0 {
			break
		}
	}
	r.activeCounts[index].Add(1)
	defer r.activeCounts[index].Add(-1)
	return r.transports[index].RoundTrip(request)
}

// CloseIdleConnections closes those of every transport.
func (r *connectionReserve) CloseIdleConnections() {
	for _, transport := range r.transports {
		transport.CloseIdleConnections()
	}
}
