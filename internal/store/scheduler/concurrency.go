package scheduler

import (
	"cmp"
	"math"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// concurrencyLimit bounds a worker's requests in flight to a store that saturates without sending 503s.
//
// The window counts the requests that await a response. It follows the ratio of latency to its baseline, as in FAST TCP.
// A saturated store and a slow one differ only in whether less load lowers the latency, and one worker of many cannot
// test that alone. So all workers that see a high latency halve their requests at the same wall-clock times, and the
// baseline rises only if that probe does not lower the latency.
// With unsynchronized clocks the windows grow until requests time out.
//
// The connection limit also counts bodies in transfer (connections.go).
type concurrencyLimit struct {
	limiter
	window, connectionLimit        float64
	awaitingCount, connectionCount int

	// answeredSentAt is the latest time at which an answered request was sent.
	answeredSentAt clock.Time
	// Until cautiousUntil, a baseline that has followed the store's queue cannot raise the target toward the timeout.
	cautiousUntil clock.Time
	// smallWindowSince is the first of the latest consecutive answers that found the window near its minimum, or 0.
	smallWindowSince clock.Time

	dials     dialHistory
	latencies [latencyClassCount]latencyEstimate
	// roundTrip is the smoothed latency of all classes, and queueing the part of it that is above the baselines.
	roundTrip, queueing time.Duration
	// probeIndex numbers the current probePeriod. probeWindow limits the window during its probe, and is 0 afterwards.
	probeIndex  int64
	probeWindow float64
	// owedProbeCount keeps a worker in the probes while its baseline is uncertain, at any latency.
	owedProbeCount int
	hasProbeTimer  bool
}

func (s *Scheduler) getInitialWindow() float64 {
	return float64(max(initialRingWindow/s.memberCount, minInitialWindow))
}

func (s *Scheduler) getMinWindow() float64 {
	return float64(max(minRingWindow/s.memberCount, minWindow))
}

func (l *concurrencyLimit) advanceProbe(s *Scheduler) {
	wallTime := s.host.GetWallTime()
	index, phase := wallTime.UnixNano()/int64(probePeriod)+1, time.Duration(wallTime.UnixNano())%probePeriod
	if index != l.probeIndex {
		l.probeIndex, l.probeWindow = index, MaxConnections
		for class := range l.latencies {
			l.latencies[class].atProbeStart = l.latencies[class].smoothed
		}
		isLatencyHigh := l.queueing > max(l.roundTrip/4, latencySlack/2)
		l.owedProbeCount = max(l.owedProbeCount-1, 0)
		if isLatencyHigh || l.owedProbeCount > 0 || (index%backlogProbeInterval == 0 && l.getDelay(s.now) > backlogDelay) {
			l.probeWindow = max(min(float64(l.awaitingCount), l.window), s.getMinWindow()) / 2
		}
	}
	if phase > min(max(probeRoundTrips*l.roundTrip, minProbeDuration), maxProbeDuration) {
		l.probeWindow = 0
	} else if l.probeWindow > 0 && float64(l.awaitingCount) >= l.probeWindow && !l.hasProbeTimer {
		// If all requests in flight hang, no response dispatches the limiter after the probe.
		l.hasProbeTimer = true
		s.startTimer(probeTimerPhase-phase, func() { l.hasProbeTimer = false })
	}
}

func (l *concurrencyLimit) isAvailable(s *Scheduler) bool {
	l.advanceProbe(s)
	window := l.window
	if l.probeWindow > 0 {
		window = min(window, l.probeWindow)
	}
	return float64(l.awaitingCount) < window && float64(l.connectionCount+1) <= l.connectionLimit
}

func (l *concurrencyLimit) acquire(r *Request) {
	l.connectionCount++
	r.holdsConnection, r.probeIndex, r.isProbe = true, l.probeIndex, l.probeWindow > 0
	if r.Kind != KindTransfer {
		l.awaitingCount++
		r.isAwaiting = true
	}
}

func (l *concurrencyLimit) recordResponse(s *Scheduler, r *Request, response Response) {
	l.updateConnectionLimit(s, r, response)
	if response.Outcome != OutcomeUnanswered {
		l.answeredSentAt = max(l.answeredSentAt, r.sentAt)
	}
	switch {
	case response.isTimeout(s.now.Sub(r.sentAt)) && !l.hasAnsweredAfter(r.sentAt):
		// No later request has been answered either, so the store's queue exceeds the timeout. A replacement would lengthen it.
		l.window, l.cautiousUntil = min(l.window, float64(l.awaitingCount)), s.now.Add(cautionPeriod)
		l.smallWindowSince = 0
		l.resizeWindow(s, -decreasePerError)
	case response.Outcome == OutcomeUnanswered && response.IsNewConnection:
	case response.Outcome == OutcomeUnanswered, response.Outcome == OutcomeServerError:
		l.resizeWindow(s, -decreasePerError)
	case response.Outcome == OutcomeAnswered && r.Kind != KindTransfer:
		latency, estimate := s.now.Sub(r.sentAt), &l.latencies[getLatencyClass(r.Kind, response)]
		latency -= min(response.LocalDuration, latency)
		if estimate.record(latency, r.probeIndex, r.isProbe) {
			l.owedProbeCount = confirmingProbeCount + 1
		}
		l.roundTrip += (latency - l.roundTrip) / latencySmoothing
		l.detectSlowStore(s, estimate)
		target := l.getTargetLatency(s.now, estimate.baseline)
		if s.now < l.cautiousUntil {
			target = min(target, max(minAttemptTimeout, 2*estimate.lowestBaseline))
		}
		l.queueing += (min(latency, 2*target) - estimate.baseline - l.queueing) / latencySmoothing
		l.resizeWindow(s, max(1-float64(latency)/float64(target), -maxDecreasePerResponse)+l.getUrgency()/l.window)
	}
}

// detectSlowStore accepts a latency that the smallest window has not lowered: the store is slow without a queue.
func (l *concurrencyLimit) detectSlowStore(s *Scheduler, estimate *latencyEstimate) {
	switch {
	case l.window >= 2*s.getMinWindow():
		l.smallWindowSince = 0
	case l.smallWindowSince == 0:
		l.smallWindowSince = s.now
	case s.now.Sub(l.smallWindowSince) > maxSmallWindowDuration:
		l.cautiousUntil = 0
		if estimate.smoothed > probePeriod { // The requests in flight outlast a probe, so it may never take a sample.
			estimate.baseline = estimate.smoothed
		}
	}
}

// hasAnsweredAfter reports whether the store has answered a request that was sent clearly later than sentAt.
func (l *concurrencyLimit) hasAnsweredAfter(sentAt clock.Time) bool {
	return l.answeredSentAt.Sub(sentAt) >= minAttemptTimeout/2
}

// getLatencies returns the smoothed latencies of a full LIST page and of a HEAD.
func (l *concurrencyLimit) getLatencies() (page, head time.Duration) {
	page = cmp.Or(l.latencies[KindList].smoothed, typicalPageLatency)
	return page, cmp.Or(l.latencies[KindHead].smoothed, l.latencies[KindGet].smoothed, typicalHeadLatency)
}

// getDrainDuration returns the nanoseconds that the backlog would take.
func (l *concurrencyLimit) getDrainDuration() float64 {
	return float64(l.arrivals.Len()) * float64(l.roundTrip) / min(l.window, l.connectionLimit)
}

func (l *concurrencyLimit) getUrgency() float64 {
	return min(max(l.getDrainDuration()/float64(urgentBacklog), 1), maxUrgency)
}

func (l *concurrencyLimit) getTargetLatency(now clock.Time, baseline time.Duration) time.Duration {
	if l.isDraining && !l.hasExcess && l.getDelay(now) > maxFIFODelay {
		return scaleDuration(baseline, latencyFactor) // what remains of an overload must not delay new requests
	}
	tolerance := min(backlogTolerance*math.Log2(1+l.getDrainDuration()/float64(backlogDelay)), maxBacklogTolerance)
	return scaleDuration(scaleDuration(baseline, latencyFactor)+latencySlack, 1+tolerance)
}

// resizeWindow adds change to the window. Growth beyond the initial window needs half of the window to be in use.
func (l *concurrencyLimit) resizeWindow(s *Scheduler, change float64) {
	if change > 0 && l.window > max(2*float64(l.awaitingCount), s.getInitialWindow()) {
		return
	}
	l.window = min(max(l.window+change, s.getMinWindow()), MaxConnections)
}
