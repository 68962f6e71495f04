package admission

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// The small keys' usual latency is 5 s, which exceeds the wait after which the backlog of an excess is refused.
func TestExcessOfOneAccessKeyRefusesNoCallOfOthers(t *testing.T) {
	const duration = 20 * time.Second
	runModel(t, func(t *testing.T, m *model) {
		m.shedCall()
		time.Sleep(time.Millisecond)
		var failureCount atomic.Int64
		endAt := time.Now().Add(duration)
		for index := range 5 * capacity {
			m.clients.Go(func() {
				for time.Now().Before(endAt) {
					if _, err := m.runCall(strconv.Itoa(index), noTimeout, m.runEvents); err != nil {
						failureCount.Add(1)
					}
				}
			})
		}
		m.offerLoad(5*capacity, duration, 15*time.Second, m.runEvents)
		time.Sleep(overloadPeriod + time.Second)
		m.mutex.Lock()
		if backlog := m.root.children["busy"]; backlog != nil && backlog.waiting.Len() > 0 {
			t.Errorf("%d calls of the excess still wait, expected none", backlog.waiting.Len())
		}
		m.mutex.Unlock()
		m.clients.Wait()
		if count := failureCount.Load(); count != 0 || m.excessCount.Load() == 0 {
			t.Errorf("%d calls of other keys failed in %d overflows, expected none in some", count, m.excessCount.Load())
		}
	})
}

func TestBacklogOfOneOfTwoAccessKeysDoesNotReorderTheKeys(t *testing.T) {
	var root flow
	var calls [10]call
	for index := range calls {
		calls[index].joinFlows(&root, [flowDepth]string{strconv.Itoa(min(index, 1))})
	}
	if flows := calls[1].getCreditedFlows(); flows[0] == &root {
		t.Error("a call of the key with 9 of 10 waiting calls credits the root, expected only its key")
	}
	if flows := calls[0].getCreditedFlows(); flows[0] != &root {
		t.Error("the only call of the other key credits only its key, expected the root too")
	}
}

func TestLimitGrowsForSlowCallsThatOverflowTheQueue(t *testing.T) {
	const rate, seconds = 1500, 5
	for _, runTime := range []time.Duration{500 * time.Millisecond, time.Second} {
		runModel(t, func(t *testing.T, m *model) {
			serve := func(ctx context.Context) error { return clock.Sleep(ctx, runTime) }
			_, _ = m.runCall("busy", minClientTimeout, hang)
			m.offerLoad(rate, 30*time.Second, time.Minute, serve)
			m.successCount.Store(0)
			m.offerLoad(rate, seconds*time.Second, time.Minute, serve)
			if count := m.successCount.Load(); count < rate*seconds*99/100 || m.isOverloaded() {
				t.Errorf("%d of %d calls of %v succeeded and isOverloaded is %t, expected all and false",
					count, rate*seconds, runTime, m.isOverloaded())
			}
		})
	}
}

// The model's capacity is halved, so its calls exceed the target at the minimum limit because they queue.
func TestBaselineKeepsTheLimitOfASaturatedWorker(t *testing.T) {
	const seconds = 20
	for _, timeout := range []time.Duration{time.Second, noTimeout} {
		runModel(t, func(t *testing.T, m *model) {
			serve := func(ctx context.Context) error {
				_ = m.runEvents(ctx) // The second call returns the error of ctx too.
				return m.runEvents(ctx)
			}
			m.shedCall()
			m.offerLoad(5*capacity, 10*time.Second, timeout, serve)
			m.successCount.Store(0)
			m.offerLoad(5*capacity, seconds*time.Second, timeout, serve)
			m.mutex.Lock()
			defer m.mutex.Unlock()
			if share := float64(m.successCount.Load()) / seconds / (capacity / 2); share < 0.9 || m.limit > 2*minLimit {
				t.Errorf("%.2f of the capacity is useful at a limit of %.0f with timeout %v, expected 0.9 and at most %d",
					share, m.limit, timeout, 2*minLimit)
			}
		})
	}
}

// The clients' usual latency is about two thirds of their timeout.
func TestReleaseDoesNotStartTheNextOverload(t *testing.T) {
	for clientCount, timeout := range map[int]time.Duration{400: 3 * time.Second, 700: 5 * time.Second} {
		runModel(t, func(t *testing.T, m *model) {
			failureCount := m.startClosedLoop(clientCount, 80*time.Second, timeout)
			_, _ = m.runCall("busy", timeout, hang)
			time.Sleep(40 * time.Second)
			failureCount.Store(0)
			m.clients.Wait()
			if count := failureCount.Load(); count != 0 {
				t.Errorf("%d calls of %d clients failed over 40 s after one was abandoned, expected none", count, clientCount)
			}
		})
	}
}
