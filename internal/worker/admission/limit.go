package admission

import (
	"time"

	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

const (
	// The limit keeps the queueing of a call near minTargetDelay, or storeLatencyFactor times the store's latency if
	// that is longer.
	minTargetDelay, storeLatencyFactor = 400 * time.Millisecond, 3
	// stepsPerCall is an estimate of how often a call waits for a CPU, at this worker and at its peers.
	stepsPerCall = 12
	// An overload starts at initialLimit. It ends once no call waits and none has queued for overloadPeriod.
	initialLimit, minLimit, overloadPeriod = 64, 32, 4 * time.Second
	// A call loses its slot after slotTimeFactor times the target. Calls that wait for a failed worker, a hanging prefix
	// or a slow client would otherwise come to hold every slot.
	slotTimeFactor = 2
	// maxDecrease is the part of the limit that late calls remove in one target delay. It is under 1, so that a
	// hanging prefix with half of the slots does not stop the limit from growing for the other half.
	maxDecrease = 0.5
	// Under minQueueingRatio of its target, a call counts as not having queued.
	minQueueingRatio = 0.25
)

func getTargetDelay(kind Kind, estimate scheduler.Estimate) time.Duration {
	latency := estimate.HeadLatency
	if kind == KindList {
		latency = max(latency, estimate.PageLatency/2)
	}
	return max(minTargetDelay, storeLatencyFactor*latency)
}

// slotLimit is the number of calls that run at once during an overload.
type slotLimit struct {
	slotCount float64
	// queuedAt is the latest time at which a call was found to have queued behind admission.
	queuedAt, memoryFullAt time.Time
}

// resize applies one call, of whose runTime queueDelay was spent in queues. The limit grows only if hasDemand.
//
// Each call is weighted by the time for which it held its slot. Some calls are fast however long the store's queue is,
// such as syncs and those that the scheduler serves first. By count they would outweigh the late ones. While no call
// queues, the limit doubles in each run time, as in TCP's slow start.
func (l *slotLimit) resize(now time.Time, runTime, queueDelay, target time.Duration, hasDemand bool) {
	weight, queueingRatio := min(float64(runTime)/float64(target), slotTimeFactor), float64(queueDelay)/float64(target)
	if queueingRatio > minQueueingRatio {
		l.queuedAt = now
	}
	change := weight * max(1-queueingRatio, -maxDecrease)
	if now.Sub(l.queuedAt) > target {
		change = max(change, 1)
	}
	if canGrow := hasDemand && now.Sub(l.memoryFullAt) > overloadPeriod; change < 0 || canGrow {
		l.slotCount = max(l.slotCount+change, minLimit)
	}
}

func (l *slotLimit) recordFullMemory(now time.Time) {
	l.slotCount, l.memoryFullAt = max(l.slotCount/2, initialLimit), now
}
