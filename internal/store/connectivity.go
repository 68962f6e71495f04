package store

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

const (
	// connectionSilence is how long no request must have been answered for a failure to connect to count.
	connectionSilence = time.Second
	// connectionFailureRetention outlasts the interval between the failures of one read that is retried.
	connectionFailureRetention = dialTimeout + 2*maxRetryDelay
)

// connectivity has the clock.Times of the latest response, and of the latest attempt that got no connection.
type connectivity struct{ answeredAt, failedAt atomic.Int64 }

func (c *connectivity) recordAttempt(finished *attempt) {
	if finished.response.Outcome != scheduler.OutcomeUnanswered {
		c.answeredAt.Store(int64(clock.Now()))
	} else if !finished.hasConnected.Load() {
		c.failedAt.Store(int64(clock.Now()))
	}
}

// LacksConnections reports whether requests have lately failed to connect, while none was answered. A request that hangs
// on its connection does not count.
func (c *Client) LacksConnections() bool {
	times := &c.counters.connectivity
	failedAt, answeredAt := clock.Time(times.failedAt.Load()), clock.Time(times.answeredAt.Load())
	return failedAt.Sub(answeredAt) > connectionSilence && clock.Now().Sub(failedAt) < connectionFailureRetention
}

// HeadOnNewConnection sends one HEAD for path on a connection of its own, outside the scheduler.
func (c *Client) HeadOnNewConnection(ctx context.Context, path object.Path) error {
	control := c.NewControlClient()
	defer control.Close()
	_, err := control.Head(ctx, path)
	return err
}
