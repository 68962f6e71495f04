package admission

import (
	"context"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// The clients' usual latency is 1.75 s.
func TestKnownIssueClientsNearTheirTimeoutKeepFailing(t *testing.T) {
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
	knownissue.Check(t, lateFailureCount == 0, "no call fails 10 s after a stall")
}

func TestKnownIssueVeryLowCapacityIsWasted(t *testing.T) {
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
	knownissue.Check(t, successCount >= seconds*capacity/slowdown*8/10, "80% of a capacity of 50 calls a second is useful in an overload")
}

func TestKnownIssueSlowCallsKeepTheLimitAtItsMinimum(t *testing.T) {
	const rate, seconds = 1500, 5
	hasRecovered := true
	for _, runTime := range []time.Duration{500 * time.Millisecond, time.Second} {
		runModel(t, func(_ *testing.T, m *model) {
			serve := func(ctx context.Context) error { return clock.Sleep(ctx, runTime) }
			_, _ = m.runCall("busy", minClientTimeout, hang)
			m.offerLoad(rate, 30*time.Second, time.Minute, serve)
			m.successCount.Store(0)
			m.offerLoad(rate, seconds*time.Second, time.Minute, serve)
			hasRecovered = hasRecovered && m.successCount.Load() >= rate*seconds*99/100 && !m.isOverloaded()
		})
	}
	knownissue.Check(t, hasRecovered, "1,500 slow calls a second succeed again 30 s after one call was abandoned")
}
