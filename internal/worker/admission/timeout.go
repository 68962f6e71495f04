package admission

import (
	"cmp"
	"time"
)

const (
	// A client that leaves before minClientTimeout has cancelled its call.
	minClientTimeout = 250 * time.Millisecond
	// One late call lowers the estimate of a timeout to at least timeoutDecay of it. A call's age lacks its time in
	// the client and in socket buffers, so many samples are too short.
	timeoutDecay = 0.98
	// Calls are deferred only if serving all in order would take over safeTimeoutShare of the timeout.
	safeTimeoutShare = 0.92
	// maxTimeoutError bounds the time for which a call stays deferred beyond the estimate.
	maxTimeoutError = time.Second
)

// recordTimeout learns the timeout of c's client, which clients do not send, if c was started and has been abandoned.
func (c *call) recordTimeout(now time.Time) {
	if age := now.Sub(c.arrivedAt); age >= minClientTimeout && c.startedAt.Sub(c.arrivedAt) > age/4 {
		for _, f := range [...]*flow{c.flows[0], c.getKey()} {
			f.clientTimeout = max(age, time.Duration(timeoutDecay*float64(f.clientTimeout)))
		}
	}
}

// deferCall takes waiting out of the queues if its client is expected to leave before it could finish, and reports
// whether it did. If the client stays beyond that timeout, the call returns to the front.
//
// Starting the newest call instead would delay all others, whose timeouts would then keep that order in force.
func (c *Controller) deferCall(waiting *call, now time.Time) bool {
	timeout, age := cmp.Or(waiting.getKey().clientTimeout, c.root.clientTimeout), now.Sub(waiting.arrivedAt)
	maxWait, maxTimeout := max(timeout/4, timeout/2-waiting.targetDelay), timeout+min(timeout/4, maxTimeoutError)
	canServeAll := float64(c.root.runningCount+c.getWaitingCount()) < safeTimeoutShare*timeout.Seconds()*c.trend.finishRate
	if waiting.deferral != nil || age <= maxWait || age >= maxTimeout || (canServeAll && age < timeout-waiting.targetDelay) {
		return false
	}
	waiting.leaveQueues()
	waiting.isDeferred = true
	c.deferredCount++
	waiting.deferral = time.AfterFunc(maxTimeout-age, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if waiting.isDeferred {
			c.stopDeferral(waiting)
			waiting.rejoinQueues()
			c.startWaitingCalls(time.Now())
		}
	})
	return true
}

func (c *Controller) stopDeferral(deferred *call) {
	if deferred.isDeferred {
		deferred.isDeferred = false
		deferred.deferral.Stop()
		c.deferredCount--
	}
}
