package scheduler

import "math"

// rateController is the token bucket of one request limit at one worker. Times are in seconds.
//
// Each worker lowers its rate on a 503 and then follows a cubic curve, as TCP CUBIC does: back to the earlier rate
// after one cycle, flat around it, then ever faster. A cycle is a number of requests instead of a time, so the
// throttled fraction is about the same at 3 workers as at 300. The rate is also capped at the worker's share or twice
// its recent sending rate, which makes it double quickly, not jump, while the store has room.
type rateController struct {
	share              float64
	tokens, listTokens float64
	updatedAt          float64
	// fastRate and slowRate are exponential moving averages of the sending rate.
	fastRate, slowRate float64
	// baseRate is the rate set by the last 503, at throttledAt. It is 0 before the first.
	baseRate, throttledAt float64
	cycle                 float64
	// The current decreaseWindow ends at windowEnd. peakRate is the sustained rate at its start.
	windowEnd, peakRate float64
}

func newRateController(now float64) rateController {
	return rateController{updatedAt: now, tokens: math.Inf(1), listTokens: maxListBurst}
}

// getRate returns the permitted rate, and whether it still follows from a 503.
func (c *rateController) getRate() (rate float64, isBackingOff bool) {
	rate = max(c.share, 2*c.fastRate)
	if c.baseRate == 0 {
		return rate, false
	}
	phase := (c.updatedAt-c.throttledAt)/c.cycle - 1
	steepness := decreaseFraction
	if phase < 0 {
		steepness = math.Log(c.peakRate / c.baseRate)
	}
	curve := c.peakRate * math.Exp(steepness*phase*phase*phase)
	return min(rate, curve), curve < rate
}

func (c *rateController) isBackingOff() bool {
	_, isBackingOff := c.getRate()
	return isBackingOff
}

// isBinding reports whether the worker sends so much of the permitted rate that a decrease would soon slow it.
func (c *rateController) isBinding() bool {
	rate, _ := c.getRate()
	return 2*c.fastRate >= rate
}

// advance brings the state up to now. The other methods act at that time.
func (c *rateController) advance(now, share float64) {
	elapsed := max(now-c.updatedAt, 0)
	c.updatedAt, c.share = c.updatedAt+elapsed, share
	c.fastRate *= math.Exp(-elapsed / fastWindow)
	c.slowRate *= math.Exp(-elapsed / slowWindow)
	rate, isBackingOff := c.getRate()
	burst := max(minBurst, rate/4)
	if isBackingOff {
		burst = 2 + rate/100
	}
	c.tokens = min(c.tokens+elapsed*rate, burst)
	listBurst := min(max(AssumedPrefixLimit/share, minListBurst), maxListBurst)
	c.listTokens = min(c.listTokens+elapsed*min(rate, share)*listBurst/maxListBurst, listBurst)
}

// takeListToken takes one of the LISTs' own tokens, if there is one. In a small ring the worker's share is larger
// than that burst, and is used alone.
func (c *rateController) takeListToken() bool {
	if c.listTokens < 1 || c.share > minListBurst {
		return false
	}
	c.listTokens--
	return true
}

// getTokenDelay returns the time until there is a token.
func (c *rateController) getTokenDelay() float64 {
	rate, _ := c.getRate()
	return max(1-c.tokens, 0) / rate
}

func (c *rateController) recordSend() {
	c.fastRate += 1 / fastWindow
	c.slowRate += 1 / slowWindow
}

// shortenCycle continues the curve from its current phase at a faster pace, which rises with the time that queueLength
// requests would take. Clients accumulate at the few workers that have the misses, and would time out at an equal share.
func (c *rateController) shortenCycle(queueLength int) {
	rate, _ := c.getRate()
	cycle := minCycleDuration / min(max(float64(queueLength)/rate/maxDrainDuration, 1), maxCycleDivisor)
	if c.cycle > cycle {
		phase := (c.updatedAt - c.throttledAt) / c.cycle
		c.cycle, c.throttledAt = cycle, c.updatedAt-phase*cycle
	}
}

func (c *rateController) recordThrottle() {
	// A rate above the share that the worker has not sustained was never accepted by the store. A rate below the share
	// only shows that the worker was idle.
	now := c.updatedAt
	rate, wasBackingOff := c.getRate()
	rate = min(rate, max(c.slowRate, c.share))
	minRate := max(c.share/50, 1)
	if now >= c.windowEnd {
		c.windowEnd, c.peakRate = now+decreaseWindow, max(rate, minRate)
	}
	c.baseRate = max(rate*(1-decreaseFraction), c.peakRate/2, minRate)
	requestCount := float64(requestsPerCycle)
	if !wasBackingOff && c.baseRate > c.share {
		requestCount /= 4 // the average of a rate that was doubling is a poor estimate
	}
	c.cycle = max(minCycleDuration, requestCount/max(c.baseRate, c.share))
	c.throttledAt, c.tokens = now, min(c.tokens, 1)
}
