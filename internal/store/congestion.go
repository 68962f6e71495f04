package store

import (
	"container/list"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// lateDelay is half of the interval between the polls of the ring document, and five times a LIST's latency.
	lateDelay = time.Second
	// Over one round trip, a window grows by half or shrinks to a quarter.
	windowIncrease, windowDecrease = 0.5, 0.75
	// After recoveryPollCount timely polls without a decrease, about 16 s, each further one quadruples a window.
	recoveryPollCount = 8
)

// congestionControl keeps a worker's reads from costing it, or other workers, the store lease. A saturated store or
// link sends no 503, so the rate limiter does not see it: it only delays every request, the polls too.
//
// Each kind of read has a window of requests in flight, which is unlimited until both such a read and a poll are late.
type congestionControl struct {
	createdAt time.Time
	// controlDeadline is when the first control request since the last timely answer becomes late, or 0. It is a
	// time.Duration from createdAt.
	controlDeadline atomic.Int64
	windows         map[operation]*window
}

type window struct {
	mutex         sync.Mutex
	limit         float64
	inFlightCount int
	// timelyPollCount counts from the last decrease.
	timelyPollCount int
	// queue holds a chan struct{} for each waiting request.
	queue list.List
}

func newCongestionControl() *congestionControl {
	c := &congestionControl{createdAt: time.Now(), windows: map[operation]*window{}}
	for _, op := range []operation{operationHead, operationGet, operationList} {
		c.windows[op] = &window{limit: math.Inf(1)}
	}
	return c
}

// trackControlRequest records the start of a control request. The caller calls recordAnswer after a definite answer.
func (c *congestionControl) trackControlRequest() (recordAnswer func()) {
	deadline := time.Since(c.createdAt) + lateDelay
	c.controlDeadline.CompareAndSwap(0, int64(deadline))
	return func() {
		if time.Since(c.createdAt) > deadline {
			return
		}
		c.controlDeadline.Store(0)
		// Reads alone do not reopen a window: they can be rare, slow, or lost in an outage and waiting for long timeouts.
		for _, w := range c.windows {
			w.mutex.Lock()
			if w.timelyPollCount++; w.timelyPollCount > recoveryPollCount {
				w.limit *= 4
			} else if w.queue.Len() > 0 {
				w.limit++
			}
			w.admitLocked()
			w.mutex.Unlock()
		}
	}
}

func (c *congestionControl) isControlLate() bool {
	deadline := c.controlDeadline.Load()
	return deadline != 0 && int64(time.Since(c.createdAt)) > deadline
}

// acquire waits for room in the window of op. The caller calls release when the request has ended.
func (c *congestionControl) acquire(ctx context.Context, op operation) (release func(), err error) {
	w := c.windows[op]
	if w == nil {
		return func() {}, nil
	}
	if err := w.enter(ctx); err != nil {
		return nil, err
	}
	startedAt := time.Now()
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		switch isLate := time.Since(startedAt) > lateDelay; {
		case isLate && c.isControlLate():
			w.limit = max(min(w.limit, float64(w.inFlightCount))-windowDecrease, 1)
			w.timelyPollCount = 0
		case !isLate && w.limit <= 2*float64(w.inFlightCount):
			w.limit += windowIncrease
		}
		w.inFlightCount--
		w.admitLocked()
	}, nil
}

func (w *window) enter(ctx context.Context) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if float64(w.inFlightCount) < w.limit {
		w.inFlightCount++
		return nil
	}
	admitted := make(chan struct{})
	queued := w.queue.PushBack(admitted)
	w.mutex.Unlock()
	select {
	case <-admitted:
	case <-ctx.Done():
	}
	w.mutex.Lock()
	select {
	case <-admitted:
		return nil
	default:
		w.queue.Remove(queued)
		return ctx.Err()
	}
}

func (w *window) admitLocked() {
	for ; w.queue.Len() > 0 && float64(w.inFlightCount) < w.limit; w.inFlightCount++ {
		close(w.queue.Remove(w.queue.Front()).(chan struct{}))
	}
}
