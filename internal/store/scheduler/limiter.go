package scheduler

import (
	"container/list"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// resource is what a limiter allocates.
type resource interface {
	// isAvailable reports whether one more request may pass. If not, a timer or a response dispatches the limiter later.
	isAvailable(s *Scheduler) bool
	acquire(r *Request)
}

// limiter holds the requests that wait for one resource.
type limiter struct {
	resource resource
	flows    flow
	// arrivals has each *Request, oldest first.
	arrivals list.List
	trend
}

// trend describes the current backlog of a limiter.
type trend struct {
	// The counts are since countedAt, when countedLength requests waited. The flags describe the previous trendPeriod.
	arrivedCount, dispatchedCount, countedLength int
	countedAt                                    clock.Time
	hasExcess, isOverloaded, isDraining          bool
	// overloadedAt is the latest time at which an overload made new requests pass the backlog.
	overloadedAt clock.Time
}

// getDelay returns how long the oldest request has waited.
func (l *limiter) getDelay(now clock.Time) time.Duration {
	if l.arrivals.Len() == 0 {
		return 0
	}
	return now.Sub(l.arrivals.Front().Value.(*Request).submittedAt)
}

// stage is the index of a limiter in the order in which requests pass them.
type stage int

const (
	stagePrefixRate stage = iota
	stageSharedRate
	stageHang
	stageUnanswered
	stageQuota
	stageConcurrency
	stageCount
)

// getLimiter returns the limiter of r's stage, or nil if r skips it.
func (s *Scheduler) getLimiter(r *Request) *limiter {
	switch {
	case r.stage == stagePrefixRate && !r.isBurst:
		return &r.prefixLimit.limiter
	case r.stage == stageSharedRate && r.usesSharedLimit():
		return &r.sharedLimit.limiter
	case r.IsResumption:
	case r.stage == stageHang && r.prefixLimit.hang.isLimiting(s.now) && r.prefixLimit.hang.covers(r, s.now):
		return &r.prefixLimit.hang.limiter
	case r.stage == stageUnanswered && r.prefixLimit.hang.isSilentFor(0, s.now) && r.prefixLimit.hang.covers(r, s.now):
		return &s.unanswered.limiter
	case r.stage == stageQuota && r.Kind == KindTransfer:
		return &s.transfers.limiter
	case r.stage == stageQuota && r.Kind == KindGet && s.memory.bufferSize > 0:
		return &s.memory.limiter
	case r.stage == stageQuota && r.Kind == KindList && r.Priority.IsPaced:
		return &s.pacer.limiter
	case r.stage == stageConcurrency:
		return &s.concurrency.limiter
	}
	return nil
}

func (r *Request) usesSharedLimit() bool { return r.prefixLimit.remainingTrial > 0 }

// passLimiters takes r through the limiters from first on, until it has to wait or is admitted.
func (s *Scheduler) passLimiters(r *Request, first stage) {
	for r.stage = first; r.stage < stageCount; r.stage++ {
		l := s.getLimiter(r)
		if l == nil {
			continue
		}
		if l.arrivals.Len() > 0 || !l.resource.isAvailable(s) {
			if l.arrivals.Len() == 0 {
				l.trend = trend{countedAt: s.now}
			}
			r.limiter, r.enteredLimiterAt, r.limiterArrival = l, s.now, l.arrivals.PushBack(r)
			// An old request keeps its turn when it returns for a new token.
			if s.now.Sub(r.submittedAt) > max(l.getDelay(s.now), agingDelay) {
				l.arrivals.MoveToFront(r.limiterArrival)
			}
			l.arrivedCount++
			l.flows.insert(r)
			return
		}
		l.resource.acquire(r)
	}
	s.admit(r)
}

func (r *Request) leaveLimiter(cost float64) {
	r.leaf.remove(cost)
	r.limiter.arrivals.Remove(r.limiterArrival)
	r.limiter, r.limiterArrival = nil, nil
}

// dispatch passes requests through l while its resource lasts.
func (s *Scheduler) dispatch(l *limiter) {
	if s.now.Sub(l.countedAt) >= trendPeriod && l.dispatchedCount >= minTrendCount {
		s.shedExcess(l)
		l.updateTrend(s.now)
	}
	for l.arrivals.Len() > 0 && l.resource.isAvailable(s) {
		r := s.selectRequest(l)
		if r.hasOutdatedToken() {
			r.leaveLimiter(0)
			s.releaseResources(r)
			r.isBurst = false
			s.passLimiters(r, stagePrefixRate)
			continue
		}
		l.dispatchedCount++
		r.leaveLimiter(s.getCost(r))
		l.resource.acquire(r)
		s.passLimiters(r, r.stage+1)
	}
}

// getCost returns the charge for passing r's limiter. Concurrency is used for as long as a request takes, and a LIST that
// no client waits for usually returns a full page.
func (s *Scheduler) getCost(r *Request) float64 {
	cost := r.Priority.getCost()
	if r.stage == stageConcurrency && r.Kind == KindList && r.Priority.Class != ClassForeground {
		page, head := s.concurrency.getLatencies()
		cost *= max(float64(page)/float64(head), 1)
	}
	return cost
}

// hasOutdatedToken reports whether a rate that r has passed was lowered while r waited at a later limiter. Without a new
// token, that limiter's backlog would be sent regardless of 503s.
func (r *Request) hasOutdatedToken() bool {
	return (r.stage > stagePrefixRate && r.prefixLimit.throttledAt > r.enteredLimiterAt) ||
		(r.stage > stageSharedRate && r.sharedLimit.throttledAt > r.enteredLimiterAt && r.usesSharedLimit())
}

func (d *Priority) isOneClient() bool { return d.Class == ClassForeground && d.Weight <= 1 }

// shedExcess sheds the requests that an overload has passed over. They would keep the store saturated long after it.
func (s *Scheduler) shedExcess(l *limiter) {
	cutoff := s.now.Add(-maxFIFODelay)
	for element := l.arrivals.Front(); element != nil && element.Value.(*Request).submittedAt <= cutoff; {
		r := element.Value.(*Request)
		element = element.Next()
		if r.Priority.isOneClient() && r.submittedAt <= max(l.overloadedAt, r.prefixLimit.excessAt[r.Priority.AccessKeyID]) {
			s.shedCount++
			s.reject(r, ErrQueueFull)
		}
	}
}

func (l *limiter) updateTrend(now clock.Time) {
	arrived, departed := float64(l.arrivedCount), float64(l.arrivedCount+l.countedLength-l.arrivals.Len())
	hasExcess := arrived > excessLoad*float64(l.dispatchedCount)
	// One period of excess can be a burst, or a pause of the store.
	willTimeOut := now.Sub(l.countedAt).Seconds()*float64(l.arrivals.Len()) > MaxQueueDelay.Seconds()*float64(l.dispatchedCount)
	l.isOverloaded, l.hasExcess = l.hasExcess && hasExcess && (willTimeOut || l.isOverloaded), hasExcess
	l.isDraining = arrived < drainingLoad*departed
	l.arrivedCount, l.dispatchedCount, l.countedLength, l.countedAt = 0, 0, l.arrivals.Len(), now
}

// selectRequest returns the next request in fair order, or the newest if that is more useful: while requests time
// out anyway, and while the backlog of an overload that has ended drains. A fixed number of clients causes neither,
// and is served in fair order, or by age once a request is at risk of being shed.
func (s *Scheduler) selectRequest(l *limiter) *Request {
	if oldest := l.arrivals.Front().Value.(*Request); l.dispatchedCount%agingPeriod == 0 && !l.isOverloaded &&
		l.getDelay(s.now) > agingDelay && oldest.Priority.Class == ClassForeground {
		return oldest
	}
	flows := &l.flows
	if l == &s.memory.limiter {
		flows = s.memory.selectAccessKey()
	}
	next, newest := flows.getFirst(), l.arrivals.Back().Value.(*Request)
	switch delay := s.now.Sub(next.submittedAt); {
	case !next.Priority.isOneClient() || newest.Priority.Class != ClassForeground:
	case l.isOverloaded && delay > maxFIFODelay:
		l.overloadedAt = s.now
		return newest
	case l.isDraining && delay > backlogDelay && s.now.Sub(newest.submittedAt) < backlogDelay:
		return newest
	case s.lifoCredit > 0 && delay > s.clientTimeout/2:
		s.lifoCredit--
		return newest
	}
	return next
}
