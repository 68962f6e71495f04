package admission

import (
	"context"
	"testing"
	"time"
)

// measureSaturation halves the model's capacity, so its calls exceed the target at the minimum limit because they queue.
func measureSaturation(t *testing.T, timeout time.Duration) (usefulShare, limit float64) {
	const seconds = 20
	runModel(t, func(_ *testing.T, m *model) {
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
		usefulShare, limit = float64(m.successCount.Load())/seconds/(capacity/2), m.limit.slotCount
	})
	return usefulShare, limit
}

func TestSaturatedWorkerKeepsItsLimitAndStaysUseful(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, noTimeout} {
		if share, limit := measureSaturation(t, timeout); share < 0.9 || limit > 2*initialLimit {
			t.Errorf("with timeout %v, %.2f of the capacity is useful at a limit of %.0f, expected 0.9 and at most %d", timeout, share, limit, 2*initialLimit)
		}
	}
}
