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

// The calls take runTime at any concurrency, which is 18% of the clients' timeout.
func TestAbandonedCallsOfAnotherKeyFailNoSlowCall(t *testing.T) {
	const clientCount, runTime, timeout = 1000, 1800 * time.Millisecond, 10 * time.Second
	runModel(t, func(t *testing.T, m *model) {
		var failureCount atomic.Int64
		endAt := time.Now().Add(time.Minute)
		for range clientCount {
			m.clients.Go(func() {
				for time.Now().Before(endAt) {
					if _, err := m.runCall("busy", timeout, func(ctx context.Context) error { return clock.Sleep(ctx, runTime) }); err != nil {
						failureCount.Add(1)
					}
				}
			})
			time.Sleep(runTime / clientCount)
		}
		for range 2 {
			_, _ = m.runCall("other", 500*time.Millisecond, hang)
			time.Sleep(2500 * time.Millisecond)
		}
		m.clients.Wait()
		if count := failureCount.Load(); count != 0 || m.isOverloaded() {
			t.Errorf("%d calls failed and isOverloaded is %t, expected none and false", count, m.isOverloaded())
		}
	})
}

func TestHangingCallsHoldSlotsBrieflyAfterSlowCalls(t *testing.T) {
	const maxWait = slotTimeFactor * minTargetDelay
	runModel(t, func(t *testing.T, m *model) {
		m.shedCall()
		m.offerLoad(1500, 8*time.Second, time.Minute, func(ctx context.Context) error { return clock.Sleep(ctx, 2*time.Second) })
		m.clients.Go(func() { m.offerLoad(500, 10*time.Second, time.Minute, hang) })
		for range 10 {
			time.Sleep(time.Second)
			if latency, err := m.runCall("other", noTimeout, func(context.Context) error { return nil }); err != nil || latency > maxWait {
				t.Errorf("another key's call returned %v after %v, expected nil within %v", err, latency, maxWait)
			}
		}
	})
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

// Without a queue, the limit would grow quickly enough even if it applied in a takeover.
func TestTakeoverWithAStoreQueueRefusesNoCall(t *testing.T) {
	const rate, seconds = 1000, 10
	runModel(t, func(t *testing.T, m *model) {
		m.storeQueueDelay = 2 * time.Second
		m.shedCall()
		m.isInTakeover.Store(true)
		m.offerLoad(rate, seconds*time.Second, noTimeout, func(ctx context.Context) error { return clock.Sleep(ctx, 5*time.Second) })
		m.clients.Wait()
		if count := m.successCount.Load(); count != rate*seconds {
			t.Errorf("%d calls succeeded, expected %d", count, rate*seconds)
		}
	})
}

// During a recovery, the event loop is busy with replicas, and misses wait for other workers.
func TestFixedNumberOfClientsIsNotRefusedForTheCPUTimeOfOtherWork(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.otherCPUDelay = maxProbeSample
		endAt := time.Now().Add(time.Minute)
		for index := range 2000 {
			m.clients.Go(func() {
				for time.Sleep(time.Duration(index) * time.Millisecond); time.Now().Before(endAt); {
					_, _ = m.runCall("busy", noTimeout, func(context.Context) error {
						time.Sleep(time.Second)
						return nil
					})
				}
			})
		}
		time.Sleep(time.Until(endAt))
		if count := m.refusalCount.Load(); count > 0 {
			t.Errorf("%d calls were refused and %d succeeded, expected no refusal", count, m.successCount.Load())
		}
	})
}
