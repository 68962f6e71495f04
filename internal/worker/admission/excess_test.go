package admission

import (
	"errors"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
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
