package store

import "math"

// Tuning of the pacer. Times are in seconds and rates in requests per second.
const (
	// AssumedPrefixLimit is S3's documented limit for one prefix. It only sets the starting rate.
	AssumedPrefixLimit = 3500
	// decreaseFraction is the share of the rate that one 503 removes.
	decreaseFraction = 0.05
	// Within decreaseWindow, a series of 503s at most halves the rate: they were in flight together.
	decreaseWindow = 0.1
	// requestsPerCycle is how many requests a worker sends between a 503 and the return to the rate that caused it.
	requestsPerCycle = 400
	minCycleDuration = 2.0
	// A queue that would take longer than maxDrainDuration divides the cycle further, by up to maxCycleDivisor.
	maxDrainDuration, maxCycleDivisor = 8.0, 8
	// fastWindow and slowWindow are the time constants of the two averages of the sending rate.
	fastWindow, slowWindow = 0.25, 1.2
	// A holder lists a whole section at once, which in a large ring is many seconds of its share. So views also have a
	// bucket of their own, of two full sections, and the other requests back off from the 503s that it causes.
	viewBurst            = 128
	viewDecreaseFraction = 0.2
	minBurst             = 4
)

// pacer is the token bucket of one prefix at one worker, without clock or lock.
//
// Workers do not coordinate. Each lowers its rate on a 503 and then follows a cubic curve, as TCP CUBIC does: back to
// the earlier rate after one cycle, flat around it, then ever faster. A cycle is a number of requests instead of a
// time, so the throttled fraction is about the same at 3 workers as at 300. The rate is also capped at the worker's
// share or twice its recent sending rate, which makes it double quickly, not jump, while the store has room.
type pacer struct {
	share      float64
	tokens     float64
	viewTokens float64
	updatedAt  float64
	// fastRate and slowRate are exponential moving averages of the sending rate.
	fastRate, slowRate float64
	// baseRate is the rate set by the last 503, at throttledAt. It is 0 before the first.
	baseRate, throttledAt float64
	cycle                 float64
	// The current decreaseWindow ends at windowEnd. peakRate is the sustained rate at its start.
	windowEnd, peakRate float64
	// isBoosted is true while overdue requests wait. They get up to twice a rate that is below the share, which a holder's
	// often is after its LISTs, because they have no time to wait for the curve.
	isBoosted bool
}

func newPacer(now, share float64) pacer {
	return pacer{share: share, updatedAt: now, tokens: math.Inf(1), viewTokens: viewBurst}
}

// getRate returns the permitted rate, and whether it still follows from a 503.
func (p *pacer) getRate() (rate float64, isBackingOff bool) {
	rate = max(p.share, 2*p.fastRate)
	if p.baseRate == 0 {
		return rate, false
	}
	phase := (p.updatedAt-p.throttledAt)/p.cycle - 1
	steepness := decreaseFraction
	if phase < 0 {
		steepness = math.Log(p.peakRate / p.baseRate)
	}
	curve := p.peakRate * math.Exp(steepness*phase*phase*phase)
	return min(rate, curve), curve < rate
}

func (p *pacer) advance(now float64) (rate float64) {
	elapsed := max(now-p.updatedAt, 0)
	p.updatedAt += elapsed
	p.fastRate *= math.Exp(-elapsed / fastWindow)
	p.slowRate *= math.Exp(-elapsed / slowWindow)
	rate, isBackingOff := p.getRate()
	burst := max(minBurst, rate/4)
	if isBackingOff {
		burst = 2 + rate/100
	}
	if p.isBoosted {
		rate = max(rate, min(2*rate, p.share))
	}
	p.tokens = min(p.tokens+elapsed*rate, burst)
	p.viewTokens = min(p.viewTokens+elapsed*min(rate, p.share)/2, viewBurst)
	return rate
}

// takeViewToken takes a token from the views' own bucket, if it has one. In a small ring the worker's share is larger
// than that bucket, and is used alone.
func (p *pacer) takeViewToken(now float64) bool {
	if p.advance(now); p.viewTokens < 1 || p.share > viewBurst {
		return false
	}
	p.viewTokens--
	return true
}

// takeToken takes a token and returns 0, or returns the delay until the next one.
func (p *pacer) takeToken(now float64) (delay float64) {
	rate := p.advance(now)
	if p.tokens < 1 {
		return (1 - p.tokens) / rate
	}
	p.tokens--
	p.fastRate += 1 / fastWindow
	p.slowRate += 1 / slowWindow
	return 0
}

// shortenCycle continues the curve from its current phase at a faster pace, which rises with the time that queueLength
// requests would take. Clients pile up at the few workers that have the misses, and an equal share would time them out.
func (p *pacer) shortenCycle(queueLength int) {
	rate, _ := p.getRate()
	cycle := minCycleDuration / min(max(float64(queueLength)/rate/maxDrainDuration, 1), maxCycleDivisor)
	if p.cycle > cycle {
		phase := (p.updatedAt - p.throttledAt) / p.cycle
		p.cycle, p.throttledAt = cycle, p.updatedAt-phase*cycle
	}
}

func (p *pacer) recordThrottle(now float64) {
	// A rate above the share that the worker has not sustained was never accepted by the store. A rate below the share
	// only shows that the worker was idle.
	p.advance(now)
	rate, wasBackingOff := p.getRate()
	rate = min(rate, max(p.slowRate, p.share))
	minRate := max(p.share/50, 1)
	if now >= p.windowEnd {
		p.windowEnd, p.peakRate = now+decreaseWindow, max(rate, minRate)
	}
	p.baseRate = max(rate*(1-decreaseFraction), p.peakRate/2, minRate)
	requestCount := float64(requestsPerCycle)
	if !wasBackingOff && p.baseRate > p.share {
		requestCount /= 4 // the average of a rate that was doubling is a poor estimate
	}
	p.cycle = max(minCycleDuration, requestCount/max(p.baseRate, p.share))
	p.throttledAt, p.tokens = now, min(p.tokens, 1)
}
