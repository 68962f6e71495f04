package admission

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
)

const (
	// The model's event loop completes capacity calls a second, each of which takes eventsPerCall events in series.
	capacity, eventsPerCall = 200, 4
	eventDuration           = time.Second / capacity / eventsPerCall
	noTimeout               = time.Hour
)

// model is a worker in virtual time.
type model struct {
	*Controller
	eventLoop                  chan struct{}
	clients                    sync.WaitGroup
	isInTakeover               atomic.Bool
	successCount, refusalCount atomic.Int64
	// The calls rotate through directoryCount directories.
	directoryCount         int64
	callCount, excessCount atomic.Int64
	// queuedEventCount is the number of calls in runEvents.
	queuedEventCount atomic.Int64
	// otherCPUDelay is the wait for the CPU that no call causes.
	storeQueueDelay, otherCPUDelay time.Duration
}

func runModel(t *testing.T, test func(*testing.T, *model)) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{eventLoop: make(chan struct{}, 1), directoryCount: 1}
		m.Controller = New(Config{
			OnExcess:      func(string, object.Path) { m.excessCount.Add(1) },
			IsRingSettled: func() bool { return !m.isInTakeover.Load() },
			MaxWaiting:    4096,
			GetStoreEstimate: func(object.Path) scheduler.Estimate {
				return scheduler.Estimate{HeadLatency: 20 * time.Millisecond, QueueDelay: m.storeQueueDelay}
			},
			GetCPUDelay: func() time.Duration {
				return min(time.Duration(m.queuedEventCount.Load())*eventDuration+m.otherCPUDelay, maxProbeSample)
			},
		})
		test(t, m)
		m.clients.Wait()
		if m.root.runningCount != 0 || m.getWaitingCount() != 0 || len(m.root.children) != 0 {
			t.Errorf("the root flow is %+v after the last call, expected it to be empty", m.root)
		}
	})
}

func (m *model) runEvents(ctx context.Context) error {
	m.queuedEventCount.Add(1)
	defer m.queuedEventCount.Add(-1)
	for range eventsPerCall {
		select {
		case m.eventLoop <- struct{}{}:
			time.Sleep(eventDuration)
			<-m.eventLoop
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func hang(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func (m *model) runCall(accessKeyID string, timeout time.Duration, serve func(context.Context) error) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	startedAt := time.Now()
	path := object.Path(fmt.Sprintf("bucket/table/%d/file", m.callCount.Add(1)%m.directoryCount))
	_, err := Run(ctx, m.Controller, object.Caller{KeyID: accessKeyID}, KindRead, path, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, serve(ctx)
	})
	if err == nil {
		m.successCount.Add(1)
	} else if errors.Is(err, object.ErrThrottled) {
		m.refusalCount.Add(1)
	}
	return time.Since(startedAt), err
}

func (m *model) offerLoad(rate int, duration, timeout time.Duration, serve func(context.Context) error) {
	for range rate * int(duration/time.Second) {
		m.clients.Go(func() { _, _ = m.runCall("busy", timeout, serve) })
		time.Sleep(time.Second / time.Duration(rate))
	}
}

func (m *model) shedCall() {
	_, _ = m.runCall("busy", noTimeout, func(context.Context) error { return scheduler.ErrQueueFull })
}

func TestThroughputStaysUsefulWhileClientsTimeOut(t *testing.T) {
	longtest.Require(t)
	const seconds = 20
	for _, directoryCount := range []int64{1, 1 << 20} {
		for _, loadFactor := range []int{2, 10} {
			for _, timeout := range []time.Duration{time.Second, 2 * time.Second, 5 * time.Second} {
				runModel(t, func(t *testing.T, m *model) {
					m.directoryCount = directoryCount
					m.offerLoad(loadFactor*capacity, 2*timeout, timeout, m.runEvents)
					m.successCount.Store(0)
					m.offerLoad(loadFactor*capacity, seconds*time.Second, timeout, m.runEvents)
					if share := float64(m.successCount.Load()) / seconds / capacity; share < 0.9 {
						t.Errorf("%.2f of the capacity is useful with %d directories, load factor %d and timeout %v, expected 0.9",
							share, directoryCount, loadFactor, timeout)
					}
				})
			}
		}
	}
}

func TestThroughputStaysUsefulWithManyAccessKeys(t *testing.T) {
	const seconds = 20
	for _, keyCount := range []int{128, 500, 10_000} {
		runModel(t, func(t *testing.T, m *model) {
			random := rand.New(rand.NewPCG(1, 1))
			for _, callCount := range []int{2 * capacity * 10, 2 * capacity * seconds} {
				m.successCount.Store(0)
				for range callCount {
					accessKeyID := strconv.Itoa(random.IntN(keyCount))
					m.clients.Go(func() { _, _ = m.runCall(accessKeyID, time.Second, m.runEvents) })
					time.Sleep(time.Second / (2 * capacity))
				}
			}
			if share := float64(m.successCount.Load()) / seconds / capacity; share < 0.8 {
				t.Errorf("%.2f of the capacity is useful with %d access keys, expected 0.8", share, keyCount)
			}
		})
	}
}

func TestNoCallWaitsOutsideAnOverload(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.shedCall()
		time.Sleep(overloadPeriod)
		_, _ = m.runCall("busy", minClientTimeout/2, hang)
		var runningCount atomic.Int64
		for range 10 * initialLimit {
			m.clients.Go(func() {
				_, _ = m.runCall("busy", time.Minute, func(ctx context.Context) error {
					runningCount.Add(1)
					return hang(ctx)
				})
			})
		}
		synctest.Wait()
		if count := runningCount.Load(); count != 10*initialLimit {
			t.Errorf("%d calls run, expected %d", count, 10*initialLimit)
		}
	})
}

// startClosedLoop runs clientCount clients for duration, and counts their failed calls.
func (m *model) startClosedLoop(clientCount int, duration, timeout time.Duration) (failureCount *atomic.Int64) {
	failureCount, endAt := new(atomic.Int64), time.Now().Add(duration)
	for range clientCount {
		m.clients.Go(func() {
			for time.Now().Before(endAt) {
				if _, err := m.runCall("busy", timeout, m.runEvents); err != nil {
					failureCount.Add(1)
				}
			}
		})
	}
	return failureCount
}

func TestFixedNumberOfClientsIsServedBesideOneThatTimesOut(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, 15 * time.Second} {
		runModel(t, func(t *testing.T, m *model) {
			failureCount := m.startClosedLoop(10*capacity, time.Minute, noTimeout)
			m.offerLoad(1, time.Minute, timeout, hang)
			m.clients.Wait()
			if count := failureCount.Load(); count != 0 {
				t.Errorf("%d calls failed beside a timeout of %v, expected none", count, timeout)
			}
		})
	}
}

func TestFixedNumberOfClientsRecoversFromItsTimeouts(t *testing.T) {
	const timeout = 2 * time.Second
	for _, directoryCount := range []int64{1, 1 << 20} {
		runModel(t, func(t *testing.T, m *model) {
			m.directoryCount = directoryCount
			failureCount := m.startClosedLoop(capacity, 20*timeout, timeout)
			_, _ = m.runCall("busy", timeout, hang)
			time.Sleep(timeout)
			m.eventLoop <- struct{}{}
			time.Sleep(2 * timeout)
			<-m.eventLoop
			time.Sleep(2 * timeout)
			stallFailureCount := failureCount.Swap(0)
			m.clients.Wait()
			if count := failureCount.Load(); count != 0 || stallFailureCount == 0 {
				t.Errorf("with %d directories, %d calls failed in a stall and %d after it, expected some and none",
					directoryCount, stallFailureCount, count)
			}
		})
	}
}

func TestOtherAccessKeyIsServedDuringAnOverload(t *testing.T) {
	for name, isHanging := range map[string]bool{"busy event loop": false, "hanging calls": true} {
		runModel(t, func(t *testing.T, m *model) {
			serve := m.runEvents
			if isHanging {
				serve = hang
			}
			m.shedCall()
			m.clients.Go(func() { m.offerLoad(10*capacity, 10*time.Second, 10*time.Second, serve) })
			for range 8 {
				time.Sleep(500 * time.Millisecond)
				latency, err := m.runCall("other", noTimeout, m.runEvents)
				if limit := (slotTimeFactor + 1) * minTargetDelay; err != nil || latency > limit {
					t.Errorf("%s: the call took %v with error %v, expected success within %v", name, latency, err, limit)
				}
			}
		})
	}
}

// The excess never times out itself, so the overload ends as soon as the other key is served again.
func TestEndOfAnOverloadDoesNotStartItsBacklogAtOnce(t *testing.T) {
	const callCount = 200
	runModel(t, func(t *testing.T, m *model) {
		m.shedCall()
		time.Sleep(time.Millisecond)
		m.startClosedLoop(5*capacity, 20*time.Second, noTimeout)
		var failureCount atomic.Int64
		for range callCount {
			m.clients.Go(func() {
				if _, err := m.runCall("other", time.Second, m.runEvents); err != nil {
					failureCount.Add(1)
				}
			})
			time.Sleep(20 * time.Second / callCount)
		}
		m.clients.Wait()
		if count := failureCount.Load(); count > callCount/4 {
			t.Errorf("%d of the other key's %d calls failed, expected at most a quarter", count, callCount)
		}
	})
}

func TestLimitEndsForCallsThatAreAlwaysSlow(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.shedCall()
		time.Sleep(time.Millisecond)
		endAt := time.Now().Add(30 * time.Second)
		for range 10 * initialLimit {
			m.clients.Go(func() {
				for time.Now().Before(endAt) {
					_, _ = m.runCall("busy", 6*time.Second, func(ctx context.Context) error { return clock.Sleep(ctx, time.Second) })
				}
			})
		}
		time.Sleep(time.Until(endAt))
		if m.isOverloaded() || m.refusalCount.Load() > 1 {
			t.Errorf("isOverloaded is %t after %d refusals, expected false and 1", m.isOverloaded(), m.refusalCount.Load())
		}
	})
}

func TestBacklogIsRefusedAfterAnExcess(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.shedCall()
		m.offerLoad(10*capacity, 10*time.Second, noTimeout, m.runEvents)
		time.Sleep(overloadPeriod + time.Second)
		if latency, err := m.runCall("busy", noTimeout, m.runEvents); err != nil || latency > time.Second/capacity {
			t.Errorf("the call took %v with error %v, expected an idle worker", latency, err)
		}
		if m.excessCount.Load() == 0 {
			t.Error("OnExcess was not called")
		}
	})
}

func TestFullMemoryBoundsStartedCallsAndRefusesNone(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.RecordFullMemory()
		var runningCount atomic.Int64
		for range 10 * initialLimit {
			m.clients.Go(func() {
				_, err := m.runCall("busy", noTimeout, func(context.Context) error {
					defer runningCount.Add(-1)
					if count := runningCount.Add(1); count > 2*initialLimit {
						t.Errorf("%d calls run, expected at most %d", count, 2*initialLimit)
					}
					time.Sleep(20 * time.Millisecond)
					m.RecordFullMemory()
					return nil
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
	})
}

func TestLimitIgnoresCallsThatPassTheQueue(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.storeQueueDelay = 2 * time.Second
		m.shedCall()
		var callCount atomic.Int64
		m.offerLoad(10*capacity, 10*time.Second, 2*time.Second, func(ctx context.Context) error {
			if callCount.Add(1)%3 == 0 {
				return hang(ctx)
			}
			return nil
		})
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.limit.slotCount > 2*initialLimit {
			t.Errorf("the limit is %.0f while a third of the calls time out, expected at most %d", m.limit.slotCount, 2*initialLimit)
		}
	})
}

func TestFastCallsDoNotLengthenTheQueueOfSlowOnes(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.shedCall()
		var callCount atomic.Int64
		m.offerLoad(10*capacity, 10*time.Second, 2*time.Second, func(ctx context.Context) error {
			if callCount.Add(1)%2 == 0 {
				return m.runEvents(ctx)
			}
			return nil
		})
		if latency, err := m.runCall("other", noTimeout, m.runEvents); err != nil || latency > minTargetDelay*5/4 {
			t.Errorf("the call took %v with error %v, expected success within %v", latency, err, minTargetDelay*5/4)
		}
	})
}

func TestTakeoverRefusesNoCall(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.shedCall()
		m.isInTakeover.Store(true)
		settledAt := time.Now().Add(10 * time.Second)
		m.clients.Go(func() { m.offerLoad(1, 9*time.Second, minClientTimeout, hang) })
		m.offerLoad(1000, 10*time.Second, noTimeout, func(context.Context) error {
			time.Sleep(time.Until(settledAt))
			return nil
		})
		m.isInTakeover.Store(false)
		synctest.Wait()
		if count := m.successCount.Load(); count != 10_000 || m.isOverloaded() {
			t.Errorf("%d calls have succeeded and isOverloaded is %v, expected 10000 and false", count, m.isOverloaded())
		}
	})
}

func TestNestedCallNeedsNoSlot(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.shedCall()
		for range 2 * initialLimit {
			m.clients.Go(func() {
				latency, err := m.runCall("busy", noTimeout, func(ctx context.Context) error {
					time.Sleep(time.Millisecond)
					_, err := Run(ctx, m.Controller, object.Caller{}, KindRead, "bucket/file", func(context.Context) (int, error) { return 0, nil })
					return err
				})
				if err != nil || latency > 2*time.Millisecond {
					t.Errorf("the call took %v with error %v, expected success within 2ms", latency, err)
				}
			})
		}
	})
}
