package nodehost

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// hedgeLatencyFactor is the multiple of the mean latency after which a request is sent a second time.
	hedgeLatencyFactor = 2
	// Each request earns one credit and a second one costs hedgeCost, so a slow or throttling store gets 5% more at most.
	hedgeCost      = 20
	maxHedgeCredit = 16 * hedgeCost
	// latencySmoothing is the inverse of a sample's weight in the mean.
	latencySmoothing = 32
)

// hedger repeats the slowest store requests. A page with dirty keys waits for the slowest of their HEADs, so the
// store's rare delays would otherwise be the usual latency of a directory that is being written.
type hedger struct {
	mutex       sync.Mutex
	meanLatency time.Duration
	credit      int
	hedgeCount  atomic.Uint64
}

// runHedged returns the first success of one or two concurrent calls of request, or else the last error. Their ctx ends
// when it returns. Both calls start after runHedged does, so either result is an observation from then.
func runHedged[Result any](ctx context.Context, h *hedger, request func(context.Context) (Result, error)) (Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	type outcome struct {
		result Result
		err    error
	}
	outcomes, startedAt, pendingCount := make(chan outcome, 2), time.Now(), 1
	send := func() {
		result, err := request(ctx)
		outcomes <- outcome{result, err}
	}
	calls.Go(send)
	for timeout := time.After(h.getDelay()); ; {
		select {
		case <-timeout:
			if h.spendCredit() {
				pendingCount++
				calls.Go(send)
			}
		case o := <-outcomes:
			if pendingCount--; o.err == nil || pendingCount == 0 {
				h.recordLatency(time.Since(startedAt))
				return o.result, o.err
			}
		}
	}
}

func (h *hedger) getDelay() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return hedgeLatencyFactor * h.meanLatency
}

func (h *hedger) spendCredit() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.credit < hedgeCost {
		return false
	}
	h.credit -= hedgeCost
	h.hedgeCount.Add(1)
	return true
}

func (h *hedger) recordLatency(latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.credit = min(h.credit+1, maxHedgeCredit)
	if h.meanLatency == 0 {
		h.meanLatency = latency
	}
	h.meanLatency += (latency - h.meanLatency) / latencySmoothing
}
