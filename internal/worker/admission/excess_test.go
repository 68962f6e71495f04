package admission

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/timeouts"
)

func TestOnlyTheFlowsOfAnExcessAreRefusedEarly(t *testing.T) {
	for _, directoryCount := range []int64{1, 1 << 20} {
		runModel(t, func(t *testing.T, m *model) {
			m.directoryCount = directoryCount
			expectRefusal := func(isExpected bool, keyID string, kind Kind, path object.Path) {
				t.Helper()
				if err := m.RefuseEarly(object.Caller{KeyID: keyID}, kind, path); errors.Is(err, ErrRefused) != isExpected {
					t.Errorf("at %v, a %s of %s by %s returned %v, expected a refusal: %t", time.Now(), kind, path, keyID, err, isExpected)
				}
			}
			m.shedCall()
			m.offerLoad(10*capacity, maxBurstDuration/2, noTimeout, m.runEvents)
			expectRefusal(false, "busy", KindRead, "bucket/table/0/file")
			m.offerLoad(10*capacity, maxBurstDuration, noTimeout, m.runEvents)
			expectRefusal(true, "busy", KindRead, "bucket/table/0/file")
			expectRefusal(false, "other", KindRead, "bucket/table/0/file")
			expectRefusal(false, "busy", KindList, "bucket/table/0/file")
			expectRefusal(false, "busy", KindRead, "bucket/other/0/file")
			time.Sleep(excessPeriod)
			// This backlog is long, and does not overflow.
			m.offerLoad(2*capacity, maxBurstDuration, noTimeout, m.runEvents)
			expectRefusal(false, "busy", KindRead, "bucket/table/0/file")
			if m.MayHaveExcess() {
				t.Error("MayHaveExcess is true after excessPeriod, expected false")
			}
		})
	}
}

func TestLapseOfTheLeaseDoesNotStartTheQueueOfAnExcess(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.shedCall()
		m.offerLoad(10*capacity, maxBurstDuration+time.Second, noTimeout, m.runEvents)
		m.isInTakeover.Store(true)
		m.offerLoad(capacity, time.Second, noTimeout, m.runEvents)
		if count := m.queuedEventCount.Load(); count > 2*initialLimit {
			t.Errorf("%d calls wait for the event loop, expected at most %d", count, 2*initialLimit)
		}
	})
}

func TestTakeoverDoesNotStartABacklogAtOnce(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.shedCall()
		m.offerLoad(5*capacity, 2*time.Second, noTimeout, m.runEvents)
		m.isInTakeover.Store(true)
		m.offerLoad(capacity, 2*time.Second, noTimeout, m.runEvents)
		if count := m.queuedEventCount.Load(); count > 2*initialLimit || m.excessCount.Load() > 0 {
			t.Errorf("%d calls wait for the event loop after %d overflows, expected at most %d and none", count, m.excessCount.Load(), 2*initialLimit)
		}
	})
}

// The clients' usual wait and the takeover together exceed scheduler.MaxQueueDelay.
func TestLongTakeoverRefusesNoCallOfAFixedNumberOfClients(t *testing.T) {
	runModel(t, func(t *testing.T, m *model) {
		m.shedCall()
		time.Sleep(time.Millisecond)
		takeoverAt := time.Now().Add(15 * time.Second)
		settledAt := takeoverAt.Add(timeouts.LongestTakeover)
		serve := func(ctx context.Context) error {
			if m.isInTakeover.Load() {
				time.Sleep(time.Until(settledAt))
			}
			return m.runEvents(ctx)
		}
		for range 10 * capacity {
			m.clients.Go(func() {
				for time.Since(settledAt) < 15*time.Second {
					_, _ = m.runCall("busy", noTimeout, serve)
				}
			})
		}
		time.Sleep(time.Until(takeoverAt))
		m.refusalCount.Store(0)
		m.isInTakeover.Store(true)
		time.Sleep(time.Until(settledAt))
		m.isInTakeover.Store(false)
		m.clients.Wait()
		if count := m.refusalCount.Load(); count > 0 {
			t.Errorf("%d calls were refused, expected none", count)
		}
	})
}
