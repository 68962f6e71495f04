package scheduler

import (
	"container/list"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// resource is what a gate allocates.
type resource interface {
	// isAvailable reports whether one more request may pass. If not, a timer or a response dispatches the gate later.
	isAvailable(s *Scheduler) bool
	acquire(r *Request)
}

// gate holds the requests that wait for one resource.
type gate struct {
	resource resource
	flows    flow
	// arrivals has each *Request, oldest first.
	arrivals list.List
	trend
}

// trend describes the current backlog of a gate.
type trend struct {
	// The counts are since countedAt, when countedLength requests waited. The flags describe the previous trendPeriod.
	arrivedCount, dispatchedCount, countedLength int
	countedAt                                    clock.Time
	hasExcess, isOverloaded, isDraining          bool
	// overloadedAt is the latest time at which an overload made new requests pass the backlog.
	overloadedAt clock.Time
}

// getDelay returns how long the oldest request has waited.
func (g *gate) getDelay(now clock.Time) time.Duration {
	if g.arrivals.Len() == 0 {
		return 0
	}
	return now.Sub(g.arrivals.Front().Value.(*Request).submittedAt)
}

// stage is the index of a gate in the order in which requests pass them.
type stage int

const (
	stagePrefixRate stage = iota
	stageSharedRate
	stageUnanswered
	stageQuota
	stageConcurrency
	stageCount
)

// getGate returns the gate of r's stage, or nil if r skips it.
func (s *Scheduler) getGate(r *Request) *gate {
	switch {
	case r.stage == stagePrefixRate && !r.isBurst:
		return &r.prefixLimit.gate
	case r.stage == stageSharedRate && r.usesSharedLimit():
		return &r.sharedLimit.gate
	case r.IsResumption:
	case r.stage == stageUnanswered && r.prefixLimit.unansweredCount >= minHangingCount:
		return &s.unanswered.gate
	case r.stage == stageQuota && r.Kind == KindTransfer:
		return &s.transfers.gate
	case r.stage == stageQuota && r.Kind == KindGet && s.memory.bufferSize > 0:
		return &s.memory.gate
	case r.stage == stageQuota && r.Kind == KindList && r.Demand.IsPaced:
		return &s.pacer.gate
	case r.stage == stageConcurrency:
		return &s.concurrency.gate
	}
	return nil
}

func (r *Request) usesSharedLimit() bool { return r.prefixLimit.remainingTrial > 0 }

// passGates takes r through the gates from first on, until it has to wait or is admitted.
func (s *Scheduler) passGates(r *Request, first stage) {
	for r.stage = first; r.stage < stageCount; r.stage++ {
		g := s.getGate(r)
		if g == nil {
			continue
		}
		if g.arrivals.Len() > 0 || !g.resource.isAvailable(s) {
			if g.arrivals.Len() == 0 {
				g.trend = trend{countedAt: s.now}
			}
			r.gate, r.enteredGateAt, r.gateArrival = g, s.now, g.arrivals.PushBack(r)
			// An old request keeps its turn when it returns for a new token.
			if s.now.Sub(r.submittedAt) > max(g.getDelay(s.now), agingDelay) {
				g.arrivals.MoveToFront(r.gateArrival)
			}
			g.arrivedCount++
			g.flows.insert(r)
			return
		}
		g.resource.acquire(r)
	}
	s.admit(r)
}

func (r *Request) leaveGate(cost float64) {
	r.leaf.remove(cost)
	r.gate.arrivals.Remove(r.gateArrival)
	r.gate, r.gateArrival = nil, nil
}

// dispatch passes requests through g while its resource lasts.
func (s *Scheduler) dispatch(g *gate) {
	if s.now.Sub(g.countedAt) >= trendPeriod && g.dispatchedCount >= minTrendCount {
		s.shedExcess(g)
		g.updateTrend(s.now)
	}
	for g.arrivals.Len() > 0 && g.resource.isAvailable(s) {
		r := s.selectRequest(g)
		if r.hasOutdatedToken() {
			r.leaveGate(0)
			s.releaseResources(r)
			r.isBurst = false
			s.passGates(r, stagePrefixRate)
			continue
		}
		g.dispatchedCount++
		r.leaveGate(s.getCost(r))
		g.resource.acquire(r)
		s.passGates(r, r.stage+1)
	}
}

// getCost returns the charge for passing r's gate. Concurrency is used for as long as a request takes, and a LIST that
// no client waits for usually returns a full page.
func (s *Scheduler) getCost(r *Request) float64 {
	cost := r.Demand.getCost()
	if r.stage == stageConcurrency && r.Kind == KindList && r.Demand.Class != ClassForeground {
		page, head := s.concurrency.getLatencies()
		cost *= max(float64(page)/float64(head), 1)
	}
	return cost
}

// hasOutdatedToken reports whether a rate that r has passed was lowered while r waited at a later gate. Without a new
// token, that gate's backlog would be sent regardless of 503s.
func (r *Request) hasOutdatedToken() bool {
	return r.stage > stagePrefixRate && r.prefixLimit.throttledAt > r.enteredGateAt ||
		r.stage > stageSharedRate && r.sharedLimit.throttledAt > r.enteredGateAt && r.usesSharedLimit()
}

func (d *Demand) isOneClient() bool { return d.Class == ClassForeground && d.Weight <= 1 }

// shedExcess sheds the requests that an overload has passed over. They would keep the store saturated long after it.
func (s *Scheduler) shedExcess(g *gate) {
	cutoff := s.now.Add(-maxFIFODelay)
	for element := g.arrivals.Front(); element != nil && element.Value.(*Request).submittedAt <= cutoff; {
		r := element.Value.(*Request)
		element = element.Next()
		if r.Demand.isOneClient() && r.submittedAt <= max(g.overloadedAt, r.prefixLimit.excessAt[r.Demand.AccessKeyID]) {
			s.shedCount++
			s.reject(r, ErrQueueFull)
		}
	}
}

func (g *gate) updateTrend(now clock.Time) {
	arrived, departed := float64(g.arrivedCount), float64(g.arrivedCount+g.countedLength-g.arrivals.Len())
	hasExcess := arrived > excessLoad*float64(g.dispatchedCount)
	// One period of excess can be a burst, or a pause of the store.
	willTimeOut := now.Sub(g.countedAt).Seconds()*float64(g.arrivals.Len()) > MaxQueueDelay.Seconds()*float64(g.dispatchedCount)
	g.isOverloaded, g.hasExcess = g.hasExcess && hasExcess && (willTimeOut || g.isOverloaded), hasExcess
	g.isDraining = arrived < drainingLoad*departed
	g.arrivedCount, g.dispatchedCount, g.countedLength, g.countedAt = 0, 0, g.arrivals.Len(), now
}

// selectRequest returns the next request in fair order, or the newest if that is more useful: while requests time
// out anyway, and while the backlog of an overload that has ended drains. A fixed number of clients causes neither,
// and is served in fair order, or by age once a request is at risk of being shed.
func (s *Scheduler) selectRequest(g *gate) *Request {
	if oldest := g.arrivals.Front().Value.(*Request); g.dispatchedCount%agingPeriod == 0 && !g.isOverloaded &&
		g.getDelay(s.now) > agingDelay && oldest.Demand.Class == ClassForeground {
		return oldest
	}
	flows := &g.flows
	if g == &s.memory.gate {
		flows = s.memory.selectAccessKey()
	}
	next, newest := flows.getFirst(), g.arrivals.Back().Value.(*Request)
	switch delay := s.now.Sub(next.submittedAt); {
	case !next.Demand.isOneClient() || newest.Demand.Class != ClassForeground:
	case g.isOverloaded && delay > maxFIFODelay:
		g.overloadedAt = s.now
		return newest
	case g.isDraining && delay > backlogDelay && s.now.Sub(newest.submittedAt) < backlogDelay:
		return newest
	case s.lifoCredit > 0 && delay > s.clientTimeout/2:
		s.lifoCredit--
		return newest
	}
	return next
}
