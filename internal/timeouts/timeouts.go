// Package timeouts derives every timeout that depends on the store lease or on the duration of a takeover. A takeover
// is the time from the failure of a worker until other workers answer for its keys.
package timeouts

import "time"

// The durations from which the others follow.
const (
	// StoreLease is how long a read of the ring document lets a worker serve. It is not a setting: a ring that replaces a
	// deleted document waits for this long, and could not learn that its predecessor had a longer lease.
	StoreLease = 10 * time.Second
	// UsualTakeover covers a takeover in which the witnesses of the failed worker answer.
	UsualTakeover = 2 * time.Second
	// LongestTakeover covers the detection of failures without witnesses, and then the wait for a store lease.
	LongestTakeover = StoreLease + 5*UsualTakeover/2
)

// Timeouts of the connections to the store.
const (
	// IdleStoreConnection is well below the store lease: on a store with few connections, another worker may need this
	// one for its polls.
	IdleStoreConnection = StoreLease * 2 / 5
	// ControlRequest bounds a request under the control prefix. A renewal of the store lease is useless once it is that late.
	ControlRequest = StoreLease / 2
	// StoreReconnect is how long a worker keeps dialing the store for a request. If it alone cannot connect, it has left
	// the ring by then, and its misses have gone to other workers.
	StoreReconnect = StoreLease + UsualTakeover
)

// Timeouts of a request, from the innermost to the outermost.
const (
	// Relay is how long a relay tries to reach an owner.
	Relay = UsualTakeover
	// RefusedRead is the age until which a client's refused request is repeated. A worker's queues hold a call as long.
	RefusedRead = 18 * time.Second
	// OverloadRetry is how long any other request is repeated if it has had nothing but refusals. Until a takeover begins, held
	// requests can fill a worker's limit on calls in flight.
	OverloadRetry = UsualTakeover
	// SuccessorVerdict outlasts the removal of a paused successor, so that the read guard does not take a busy one for failed.
	SuccessorVerdict = UsualTakeover * 5 / 2
	// S3KeepAlive separates the bytes that keep a slow S3 response open. A request that only waits for a takeover gets its
	// status code first.
	S3KeepAlive = LongestTakeover
	// Request bounds a metadata request in a worker. It covers the longest takeover, and the store's retries after it.
	Request = 2 * LongestTakeover
	// ClientRetry is the default time for which a client repeats a request while its worker is unreachable.
	ClientRetry = 2 * LongestTakeover
	// WriteSync bounds the sync that follows a write. It outlasts a takeover and a request that starts at its end.
	WriteSync = LongestTakeover + Request
	// NativeRead is the longest that a worker holds a stat, a read or a page, for a lease or for the store.
	NativeRead = 2 * Request
)

// FinishRequests is how long a stopping worker or gateway waits for the requests that it has accepted. It covers a PUT of 5 GiB
// at 6 MB/s.
const FinishRequests = 15 * time.Minute
