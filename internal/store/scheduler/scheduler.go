package scheduler

import (
	"cmp"
	"container/list"
	"errors"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// Host gives a Scheduler its clocks and timers.
type Host interface {
	Now() clock.Time
	AfterFunc(delay time.Duration, callback func())
	// GetWallTime aligns the workers' latency probes. It affects no result.
	GetWallTime() time.Time
}

// Kind is the type of a store request.
type Kind uint8

// The kinds of a Request.
const (
	KindHead Kind = iota
	KindGet
	KindList
	// KindWrite is a mutation with at most a small body.
	KindWrite
	// KindTransfer is a request whose duration depends on an object's size or on a client.
	KindTransfer
	kindCount
)

// Outcome classifies the end of an attempt.
type Outcome uint8

// The outcomes of a Response.
const (
	// OutcomeAnswered is any definite answer, such as 200, 404 or 412.
	OutcomeAnswered Outcome = iota
	OutcomeThrottled
	OutcomeServerError
	// OutcomeUnanswered is a timeout or a failed connection.
	OutcomeUnanswered
)

// Response is what an attempt has shown about the store's capacity.
type Response struct {
	Outcome Outcome
	// IsNewConnection is true unless the attempt's connection had carried an earlier request.
	IsNewConnection bool
	// IsRefused is true if the attempt's dial failed before its timeout.
	IsRefused bool
	// EntryCount and IsFullPage describe the page of a LIST.
	EntryCount int
	IsFullPage bool
	// BodySize is that of a GET.
	BodySize int64
	// LocalDuration is the time that the worker has spent on the response, which is not the store's latency.
	LocalDuration time.Duration
}

// isTimeout tells a timeout from a connection that failed at once.
func (r Response) isTimeout(latency time.Duration) bool {
	return r.Outcome == OutcomeUnanswered && !r.IsRefused && latency >= minAttemptTimeout
}

// Request is one store request. It is submitted once for each attempt, and keeps its position across them.
type Request struct {
	Path object.Path
	Kind Kind
	// BodySize is the size of a GET's response body, or 0 if it is not known.
	BodySize int64
	// IsResumption means that a GET continues the body of a request which is not yet released. It uses that request's
	// memory and connection, and waits only for the rates.
	IsResumption bool
	// Priority is changed only by Scheduler.SetPriority once the request has been submitted.
	Priority Priority
	// OnAdmit is called once per submission, possibly within Submit. It must not block or call the Scheduler.
	// After a nil error, the caller sends one attempt and calls Release.
	OnAdmit func(error)
	// MinTimeout is set before each admission. The attempt must not time out sooner (hang.go).
	MinTimeout time.Duration

	prefixLimit, sharedLimit                                *rateLimit
	firstSubmittedAt, submittedAt, enteredLimiterAt, sentAt clock.Time
	// limiter is where the request waits, or nil. arrival and limiterArrival are its elements in the arrival lists.
	stage                   stage
	limiter                 *limiter
	leaf                    flow
	arrival, limiterArrival *list.Element
	probeIndex              int64
	// isBurst is true for a LIST that has one of the LISTs' own tokens.
	isBurst, isProbe, isCancelled bool
	holdsConnection, isAwaiting   bool
	heldTransfers, heldBytes      int64
	// chargedKeyID is the access key that heldBytes counts for.
	chargedKeyID   string
	heldUnanswered int64
}

// ErrCancelled is the error of a request that was cancelled before it was sent.
var ErrCancelled = &object.Error{
	Code: "RequestCancelled", Status: object.ErrUnavailable.Status, Message: "the store request was cancelled",
}

// The errors of a request that was shed.
var (
	ErrQueueFull    = object.ErrStoreQueueFull
	ErrQueueTimeout = object.ErrThrottled.Withf("the request has waited %v for the store's capacity", MaxQueueDelay)
)

// IsShed reports whether err is the object.ErrThrottled of a request that was shed, as opposed to the store's. Sending
// such a request again would only lengthen the queue.
func IsShed(err error) bool {
	failure, _ := errors.AsType[*object.Error](err)
	return failure == ErrQueueFull || failure == ErrQueueTimeout
}

// Scheduler admits the store requests of one worker. It is safe for concurrent use, and no method blocks.
type Scheduler struct {
	host Host

	mutex sync.Mutex
	// now is the time at which mutex was locked.
	now                         clock.Time
	memberCount, maxQueueLength int
	limits                      limitTable
	transfers                   quota
	unanswered                  unansweredQuota
	memory                      bodyMemory
	pacer                       pacer
	concurrency                 concurrencyLimit
	// arrivals has each waiting *Request, oldest first.
	arrivals       list.List
	hasExpiryTimer bool
	// clientTimeout is the wait of the latest request whose client left while it was being sent.
	clientTimeout time.Duration
	lifoCredit    int
	shedCount     int64
}

// New returns a Scheduler in which at most maxQueueLength requests wait, or DefaultMaxQueueLength if that is 0.
func New(host Host, maxQueueLength int) *Scheduler {
	s := &Scheduler{host: host, maxQueueLength: cmp.Or(maxQueueLength, DefaultMaxQueueLength), memberCount: 1}
	s.initializeQuotas()
	s.pacer.resource, s.concurrency.resource = &s.pacer, &s.concurrency
	s.concurrency.window, s.concurrency.connectionLimit = s.getInitialWindow(), MaxConnections
	return s
}

func (s *Scheduler) lock() {
	s.mutex.Lock()
	s.now = s.host.Now()
}

// unlock first passes on the resources that were released.
func (s *Scheduler) unlock() {
	s.dispatch(&s.concurrency.limiter)
	s.dispatch(&s.transfers.limiter)
	s.dispatch(&s.memory.limiter)
	s.dispatch(&s.unanswered.limiter)
	s.mutex.Unlock()
}

func (s *Scheduler) startTimer(delay time.Duration, callback func()) {
	s.host.AfterFunc(delay, func() {
		s.lock()
		defer s.unlock()
		callback()
	})
}

// SetMemberCount sets the number of workers that share the store.
func (s *Scheduler) SetMemberCount(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.getInitialWindow()
	s.memberCount = max(count, 1)
	s.concurrency.window = min(max(s.concurrency.window*s.getInitialWindow()/previous, minWindow), MaxConnections)
}

// RecordExcess reports that the worker has refused a call of accessKeyID for path for lack of capacity, before its store
// request. The limiters cannot see such an excess, and would serve that key's backlog in the top-level prefix long after its end.
func (s *Scheduler) RecordExcess(accessKeyID string, path object.Path) {
	s.lock()
	defer s.mutex.Unlock()
	if limit := s.limits.find(path.TopPrefix()); limit != nil {
		if limit.excessAt == nil {
			limit.excessAt = map[string]clock.Time{}
		}
		limit.excessAt[accessKeyID], limit.excessAt[""] = s.now, s.now
	}
}

// Submit requests the admission of r's next attempt. If the queue is full it sheds the oldest request, which fair
// ordering makes one of the most backlogged flow.
func (s *Scheduler) Submit(r *Request) {
	s.lock()
	defer s.unlock()
	if r.isCancelled {
		r.OnAdmit(ErrCancelled)
		return
	}
	r.submittedAt, r.firstSubmittedAt = s.now, cmp.Or(r.firstSubmittedAt, s.now)
	r.prefixLimit = s.limits.findOrCreate(r.Path.TopPrefix(), s.now)
	r.sharedLimit = s.limits.findOrCreate(getSharedName(r.Path), s.now)
	r.prefixLimit.advance(s)
	r.isBurst = r.Kind == KindList && r.prefixLimit.controller.takeListToken()
	s.passLimiters(r, stagePrefixRate)
	if r.limiter == nil {
		return
	}
	r.arrival = s.arrivals.PushBack(r)
	r.prefixLimit.waitingCount++
	if s.arrivals.Len() > s.maxQueueLength {
		s.shedCount++
		s.reject(s.arrivals.Front().Value.(*Request), ErrQueueFull)
	}
	if !s.hasExpiryTimer {
		s.shedExpired()
	}
}

// shedExpired sheds the requests that have waited MaxQueueDelay, and runs again while others wait.
func (s *Scheduler) shedExpired() {
	s.hasExpiryTimer = false
	for s.arrivals.Len() > 0 {
		oldest := s.arrivals.Front().Value.(*Request)
		if remaining := MaxQueueDelay - s.now.Sub(oldest.submittedAt); remaining > 0 {
			s.hasExpiryTimer = true
			s.startTimer(max(remaining, maxTimerDelay), s.shedExpired)
			return
		}
		s.shedCount++
		s.reject(oldest, ErrQueueTimeout)
	}
}

func (s *Scheduler) admit(r *Request) {
	if !r.isBurst {
		r.prefixLimit.advance(s)
		r.prefixLimit.controller.recordSend()
	}
	if r.usesSharedLimit() {
		r.sharedLimit.advance(s)
		r.sharedLimit.recordSharedSend(r.prefixLimit, s.now)
		if backlog := r.sharedLimit.arrivals.Len(); backlog > 0 &&
			r.prefixLimit.waitingCount > minTrialBacklog+backlog/maxTrialCount {
			r.prefixLimit.remainingTrial--
		}
	}
	r.sentAt, r.MinTimeout = s.now, r.prefixLimit.hang.selectMinTimeout(r, s.now)
	s.endWait(r, nil)
}

func (s *Scheduler) reject(r *Request, err error) {
	r.leaveLimiter(0)
	s.releaseResources(r)
	s.endWait(r, err)
}

func (s *Scheduler) endWait(r *Request, err error) {
	if r.arrival != nil {
		s.arrivals.Remove(r.arrival)
		r.arrival = nil
		r.prefixLimit.waitingCount--
	}
	r.OnAdmit(err)
}

// Cancel rejects r with ErrCancelled if it waits, and likewise its later submissions. It does not end an attempt.
func (s *Scheduler) Cancel(r *Request) {
	s.lock()
	defer s.unlock()
	if r.limiter != nil {
		s.reject(r, ErrCancelled)
	} else if delay := r.sentAt.Sub(r.submittedAt); r.isAwaiting && !r.isCancelled && delay >= minClientTimeout {
		s.clientTimeout, s.lifoCredit = delay, min(s.lifoCredit+lifoCreditPerTimeout, maxLIFOCredit)
	}
	r.isCancelled = true
}

// SetPriority replaces r's Priority.
func (s *Scheduler) SetPriority(r *Request, priority Priority) {
	s.lock()
	defer s.mutex.Unlock()
	previous := r.Priority
	r.Priority = priority
	switch {
	case r.limiter == nil:
	case r.limiter == &s.pacer.limiter && !priority.IsPaced:
		r.leaveLimiter(0)
		s.passLimiters(r, r.stage+1)
	case priority.Class == previous.Class && priority.AccessKeyID == previous.AccessKeyID:
		r.leaf.setTag(r.getRank())
	default:
		r.leaf.remove(0)
		r.limiter.flows.insert(r)
	}
}

// RecordResponse reports the outcome of r's attempt, as soon as it is known. An aborted attempt has none.
// If it returns true, the caller closes its idle connections, which other workers or the ring's polls can need.
func (s *Scheduler) RecordResponse(r *Request, response Response) (shouldCloseIdle bool) {
	s.lock()
	defer s.unlock()
	r.sharedLimit.recordSharedResponse(r, response.Outcome)
	if response.Outcome == OutcomeThrottled {
		s.recordThrottle(r)
	}
	if r.IsResumption {
		return false
	}
	if response.Outcome == OutcomeAnswered && r.Kind == KindGet {
		s.memory.recordBodySize(r, response.BodySize)
	}
	if response.Outcome == OutcomeAnswered && r.Kind == KindList {
		s.pacer.recordParse(response.LocalDuration)
	}
	s.unanswered.resize(&r.heldUnanswered, 0)
	s.concurrency.recordResponse(s, r, response)
	releaseUnit(&r.isAwaiting, &s.concurrency.awaitingCount)
	r.prefixLimit.hang.recordResponse(s, r, response)
	return s.concurrency.dials.takeIdleClosing(s.now, response)
}

// Release reports that r's attempt no longer uses its connection.
func (s *Scheduler) Release(r *Request) {
	s.lock()
	defer s.unlock()
	s.releaseResources(r)
}

func (s *Scheduler) releaseResources(r *Request) {
	releaseUnit(&r.isAwaiting, &s.concurrency.awaitingCount)
	releaseUnit(&r.holdsConnection, &s.concurrency.connectionCount)
	s.transfers.resize(&r.heldTransfers, 0)
	s.memory.setShare(r, 0)
	s.unanswered.resize(&r.heldUnanswered, 0)
}

func releaseUnit(isHeld *bool, count *int) {
	if *isHeld {
		*isHeld = false
		*count--
	}
}

// GetEstimate returns the state of the store's capacity for path, which can be a prefix.
func (s *Scheduler) GetEstimate(path object.Path) Estimate {
	s.lock()
	defer s.mutex.Unlock()
	estimate := Estimate{QueueDelay: s.concurrency.getDelay(s.now)}
	estimate.PageLatency, estimate.HeadLatency = s.concurrency.getLatencies()
	for _, name := range [...]object.Path{path.TopPrefix(), getSharedName(path)} {
		limit := s.limits.find(name)
		if limit == nil {
			continue
		}
		limit.advance(s)
		estimate.QueueDelay = max(estimate.QueueDelay, limit.getDelay(s.now))
		estimate.IsScarce = estimate.IsScarce || (limit.controller.isBackingOff() && limit.controller.isBinding())
		if limit.remainingTrial == 0 {
			break
		}
	}
	estimate.IsScarce = estimate.IsScarce || estimate.QueueDelay > estimate.HeadLatency
	return estimate
}

// Stats holds the gauges of a Scheduler, and the number of requests that it has shed.
type Stats struct {
	QueuedCount, ConnectionCount, ConnectionLimit, Window int
	ShedCount                                             int64
}

// GetStats returns the current Stats.
func (s *Scheduler) GetStats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := &s.concurrency
	return Stats{s.arrivals.Len(), c.connectionCount, int(c.connectionLimit), int(c.window), s.shedCount}
}
