package admission

import (
	"context"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// The clients' usual latency is 1.75 s.
func TestClientsNearTheirTimeoutRecoverFromAStall(t *testing.T) {
	const timeout = 2 * time.Second
	var lateFailureCount int64
	runModel(t, func(_ *testing.T, m *model) {
		failureCount := m.startClosedLoop(350, 20*timeout, timeout)
		time.Sleep(timeout)
		m.eventLoop <- struct{}{}
		time.Sleep(timeout)
		<-m.eventLoop
		time.Sleep(10 * time.Second)
		failureCount.Store(0)
		m.clients.Wait()
		lateFailureCount = failureCount.Load()
	})
	if lateFailureCount != 0 {
		t.Errorf("%d calls failed from 10 s after a stall, expected none", lateFailureCount)
	}
}

func TestVeryLowCapacityStaysUseful(t *testing.T) {
	const slowdown, seconds, timeout = 4, 10, 2 * time.Second
	var successCount int64
	runModel(t, func(_ *testing.T, m *model) {
		serve := func(ctx context.Context) (err error) {
			for range slowdown {
				err = m.runEvents(ctx)
			}
			return err
		}
		m.offerLoad(2*capacity, seconds*time.Second, timeout, serve)
		m.successCount.Store(0)
		m.offerLoad(2*capacity, seconds*time.Second, timeout, serve)
		successCount = m.successCount.Load()
	})
	if expected := int64(seconds * capacity / slowdown * 8 / 10); successCount < expected {
		t.Errorf("%d calls succeeded, expected %d", successCount, expected)
	}
}

func TestCallsThatAreAlwaysSlowAreNotLimited(t *testing.T) {
	const rate, seconds = 1500, 5
	hasRecovered := true
	for _, runTime := range []time.Duration{500 * time.Millisecond, time.Second} {
		runModel(t, func(_ *testing.T, m *model) {
			serve := func(ctx context.Context) error { return clock.Sleep(ctx, runTime) }
			_, _ = m.runCall("busy", minClientTimeout, hang)
			m.shedCall() // An abandoned call alone starts no overload.
			m.offerLoad(rate, 30*time.Second, time.Minute, serve)
			m.successCount.Store(0)
			m.offerLoad(rate, seconds*time.Second, time.Minute, serve)
			hasRecovered = hasRecovered && m.successCount.Load() >= rate*seconds*99/100 && !m.isOverloaded()
		})
	}
	if !hasRecovered {
		t.Error("slow calls are limited 30 s after one call was abandoned and one was shed, expected all to succeed")
	}
}

func TestAbandonedCallStartsNoOverloadWithoutAQueue(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		_, _ = m.runCall("busy", time.Second, hang)
		if m.isOverloaded() {
			t.Error("isOverloaded is true, expected false")
		}
	})
}

func TestBurstBeyondTheQueueLengthIsNotRefused(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.config.MaxWaiting = capacity
		m.shedCall()
		time.Sleep(time.Millisecond)
		m.offerLoad(3*capacity, time.Second, noTimeout, m.runEvents)
		m.clients.Wait()
		if count := m.successCount.Load(); count != 3*capacity {
			t.Errorf("%d calls succeeded, expected %d", count, 3*capacity)
		}
	})
}

// Without a timeout, the excess leaves a backlog of 15 s, which never overflows.
func TestNewCallsPassTheBacklogOfAnExcess(t *testing.T) {
	for _, timeout := range []time.Duration{2 * time.Second, noTimeout} {
		runModel(t, func(t *testing.T, m *model) {
			m.offerLoad(2*capacity, 5*time.Second, timeout, m.runEvents)
			m.successCount.Store(0)
			m.offerLoad(2*capacity, 10*time.Second, timeout, m.runEvents)
			share := float64(m.successCount.Load()) / 10 / capacity
			m.offerLoad(capacity/4, 4*time.Second, timeout, m.runEvents)
			if latency, err := m.runCall("busy", timeout, m.runEvents); share < 0.9 || err != nil || latency > 2*minTargetDelay {
				t.Errorf("with timeout %v, %.2f of the capacity was useful and a later call returned %v after %v, expected 0.9 and nil within %v",
					timeout, share, err, latency, 2*minTargetDelay)
			}
		})
	}
}

func TestDeferredCallOfAClientWithALongerTimeoutIsServed(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.offerLoad(2*capacity, 5*time.Second, time.Second, m.runEvents)
		m.clients.Go(func() { m.offerLoad(2*capacity, 10*time.Second, time.Second, m.runEvents) })
		for range 5 {
			if latency, err := m.runCall("busy", noTimeout, m.runEvents); err != nil || latency > 2*time.Second {
				t.Errorf("the call returned %v after %v, expected nil within 2s", err, latency)
			}
		}
	})
}
