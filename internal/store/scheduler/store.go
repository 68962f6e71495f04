package scheduler

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// Class says why a store request is made.
type Class uint8

// The classes of a Priority.
const (
	// ClassForeground is a request for which a client waits.
	ClassForeground Class = iota
	// ClassRefresh renews cached state that expires at Priority.Deadline.
	ClassRefresh
	// ClassSpeculative is a request whose result a client will probably need.
	ClassSpeculative
)

// Priority describes the value of a store request. The zero value is that of one waiting client.
type Priority struct {
	Class Class
	// Weight is the number of client requests that the response is expected to unblock or save. 0 means 1.
	Weight float64
	// Deadline is when the response to a ClassRefresh request is needed, on the worker's clock.
	Deadline clock.Time
	// AccessKeyID is that of the client that caused the request, or empty for the worker's own requests.
	AccessKeyID string
	// IsPaced means that a LIST may be delayed to leave the worker's CPU to hits.
	IsPaced bool
}

// Timing dates a response, object.ErrNotFound included.
type Timing struct {
	// StartedAt is a time after all queueing and just before the attempt that was answered.
	StartedAt clock.Time
	// Date is the response's Date header in Unix seconds, or 0.
	Date int64
}

// ObserveResult is the response to a HEAD or GET.
type ObserveResult struct {
	Timing
	// Version is zero for an absent path.
	Version      object.Fingerprint
	StorageClass object.StorageClass
	// Payload can be nil.
	Payload Payload
}

// Payload is the rest of the response in an ObserveResult: its attributes and its body. Only the host can read those.
type Payload interface {
	GetVersion() object.Fingerprint
}

// ObserveHint is what a lookup needs besides the version. The host selects the store request by it.
type ObserveHint struct {
	NeedsAttributes, NeedsData bool
	// Range selects the needed data.
	Range object.Range
	// IsCold means that no version of the needed data or attributes is cached, so a view would not save the store request.
	IsCold bool
	// IsLatencyBound means that the caller sends its next request as soon as this one has finished.
	IsLatencyBound bool
	// CopyHolder, unless 0, is the incarnation of the worker that should send a GET, on behalf of the access key KeyID.
	CopyHolder uint64
	KeyID      string
}

// ListResult is the response to a LIST.
type ListResult struct {
	Timing
	Page object.ListPage
}

// Estimate is the state of the store's capacity for one path.
type Estimate struct {
	// PageLatency and HeadLatency are the smoothed latencies of a full LIST page and of a HEAD, without queueing.
	// They are S3's typical values until they have been measured.
	PageLatency, HeadLatency time.Duration
	// QueueDelay is how long requests now wait before they are sent.
	QueueDelay time.Duration
	// IsScarce is true while one more request would displace another.
	IsScarce bool
}

// Handle controls a submitted request. Its methods do nothing once the request has finished.
type Handle interface {
	// Cancel drops the request unless it has been sent. Its callback still runs, with a result or any error.
	Cancel()
	// SetPriority replaces the request's Priority, as when a client starts to wait for a speculative request.
	SetPriority(priority Priority)
}

// Store is the protocol's interface to the scheduled store, in the worker and in the simulator. No method blocks, and
// each callback runs once, in a later event, after any retries. A result's StartedAt is later than every time that
// the host's Now returned before the request was submitted. A request that the scheduler sheds fails with
// object.ErrThrottled, and must not be submitted again without a delay.
type Store interface {
	// SubmitObserve reads the current version of path. A nil hint asks for a HEAD.
	SubmitObserve(path object.Path, hint *ObserveHint, priority Priority, done func(ObserveResult, error)) Handle
	// SubmitList reads one page.
	SubmitList(request object.ListRequest, priority Priority, done func(ListResult, error)) Handle
	// GetEstimate takes a mutex and two map lookups. path can be a prefix.
	GetEstimate(path object.Path) Estimate
}
