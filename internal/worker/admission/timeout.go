package admission

import "time"

const (
	// A client that leaves before minClientTimeout has cancelled its call.
	minClientTimeout = 250 * time.Millisecond
	// The bounds of timeoutEstimate.waitShare, and its changes. Their ratio leaves about 3% of the started calls late.
	minWaitShare, initialWaitShare         = 0.25, 0.75
	waitShareDecrease, waitShareIncrease   = 1.0 / 64, 1.0 / 2048
	safeTimeoutShare, deferredTimeoutShare = 0.9, 1.1
)

// timeoutEstimate is the timeout of clients, which they do not send. It is learned from those that leave.
type timeoutEstimate struct {
	// duration is the age at which the latest call that was started too late was abandoned, or 0.
	duration time.Duration
	// waitShare is the part of duration for which a call can wait and still finish in time.
	waitShare float64
}

// updateTimeouts records the end of the started call c in the estimates of its access key and of all keys.
func (c *call) updateTimeouts(now time.Time, isAbandoned bool) {
	age := now.Sub(c.arrivedAt)
	wasStartedLate := age >= minClientTimeout && float64(c.startedAt.Sub(c.arrivedAt)) > minWaitShare*float64(age)
	for _, estimate := range [...]*timeoutEstimate{&c.flows[0].timeout, &c.getKey().timeout} {
		switch {
		case isAbandoned && wasStartedLate && estimate.duration == 0:
			*estimate = timeoutEstimate{age, initialWaitShare}
		case isAbandoned && wasStartedLate:
			*estimate = timeoutEstimate{age, max(estimate.waitShare-waitShareDecrease, minWaitShare)}
		case !isAbandoned && float64(age) < safeTimeoutShare*float64(estimate.duration):
			estimate.waitShare = min(estimate.waitShare+waitShareIncrease, 1)
		}
	}
}

// deferCall takes waiting out of the queues if its client is expected to leave before it could finish, and reports
// whether it did. If the client stays beyond that timeout, the call returns to the front.
//
// Starting the newest call instead would delay all others, whose timeouts would then keep that order in force.
func (c *Controller) deferCall(waiting *call, now time.Time) bool {
	estimate := waiting.getKey().timeout
	if estimate.duration == 0 {
		estimate = c.root.timeout
	}
	age, timeout := float64(now.Sub(waiting.arrivedAt)), float64(estimate.duration)
	if waiting.deferral != nil || age <= estimate.waitShare*timeout || age >= deferredTimeoutShare*timeout {
		return false
	}
	waiting.leaveQueues()
	waiting.isDeferred = true
	c.deferredCount++
	waiting.deferral = time.AfterFunc(time.Duration(deferredTimeoutShare*timeout-age), func() {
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
