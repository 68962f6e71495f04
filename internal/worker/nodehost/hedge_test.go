package nodehost

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// measureHedged runs one request whose calls take the given latencies, the last repeatedly.
func measureHedged(h *hedger, latencies ...time.Duration) (elapsed time.Duration, callCount int) {
	var started atomic.Int64
	startedAt := time.Now()
	_, _ = runHedged(context.Background(), h, func(ctx context.Context) (struct{}, error) {
		select {
		case <-time.After(latencies[min(int(started.Add(1)), len(latencies))-1]):
		case <-ctx.Done():
		}
		return struct{}{}, nil
	})
	return time.Since(startedAt), int(started.Load())
}

func TestSlowRequestIsHedgedWithinBudget(t *testing.T) {
	const usual, slow = 20 * time.Millisecond, time.Second
	synctest.Test(t, func(t *testing.T) {
		var h hedger
		for i := range 100 {
			if _, callCount := measureHedged(&h, usual); callCount != 1 {
				t.Fatalf("request %d of the usual latency took %d calls, expected 1", i, callCount)
			}
		}
		if elapsed, callCount := measureHedged(&h, slow, usual); elapsed != 3*usual || callCount != 2 {
			t.Errorf("a slow request took %v and %d calls, expected %v and 2", elapsed, callCount, 3*usual)
		}
		// A quarter of these take over twice the mean.
		const requestCount = 1000
		for i := range requestCount {
			measureHedged(&h, []time.Duration{usual, usual, usual, slow}[i%4])
		}
		if hedgeCount, limit := h.hedgeCount.Load(), uint64((requestCount+101)/hedgeCost); hedgeCount > limit || hedgeCount < limit/2 {
			t.Errorf("%d requests were hedged, expected close to and at most %d", hedgeCount, limit)
		}
	})
}

func TestHedgedRequestFailsOnlyIfEveryCallFails(t *testing.T) {
	type call struct {
		latency time.Duration
		err     error
	}
	const usual = 20 * time.Millisecond
	failure := errors.New("the store failed")
	for name, c := range map[string]struct {
		calls           []call
		expectedElapsed time.Duration
		expectedError   error
	}{
		"the second fails at once":     {[]call{{5 * usual, nil}, {0, failure}}, 5 * usual, nil},
		"the first fails meanwhile":    {[]call{{3 * usual, failure}, {2 * usual, nil}}, 4 * usual, nil},
		"both fail":                    {[]call{{5 * usual, failure}, {0, failure}}, 5 * usual, failure},
		"the first fails before hedge": {[]call{{usual, failure}}, usual, failure},
	} {
		synctest.Test(t, func(t *testing.T) {
			var started atomic.Int64
			startedAt := time.Now()
			_, err := runHedged(t.Context(), &hedger{meanLatency: usual, credit: hedgeCost}, func(context.Context) (struct{}, error) {
				next := c.calls[started.Add(1)-1]
				time.Sleep(next.latency)
				return struct{}{}, next.err
			})
			if elapsed := time.Since(startedAt); !errors.Is(err, c.expectedError) || elapsed != c.expectedElapsed {
				t.Errorf("%s: returned %v after %v, expected %v after %v", name, err, elapsed, c.expectedError, c.expectedElapsed)
			}
		})
	}
}
