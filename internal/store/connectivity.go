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

// connectivity holds clock.Times.
type connectivity struct {
	// answeredAt is the latest response, and failedAt the latest attempt that got no connection or lost it.
	answeredAt, failedAt atomic.Int64
	// dialedAt is the start of the request that was last answered on a new connection.
	dialedAt atomic.Int64
}

func (c *connectivity) recordAttempt(finished *attempt) {
	if finished.response.Outcome != scheduler.OutcomeUnanswered {
		c.answeredAt.Store(int64(clock.Now()))
		if !finished.isConnectionReused.Load() {
			c.dialedAt.Store(int64(finished.startedAt))
		}
	} else if !finished.hasConnected.Load() || finished.hasLostConnection() {
		c.failedAt.Store(int64(clock.Now()))
	}
}

// hasDialedSince reports whether a request that started after since was answered on a new connection.
func (c *connectivity) hasDialedSince(since clock.Time) bool {
	return clock.Time(c.dialedAt.Load()) > since
}

// LacksConnections reports whether requests have lately failed to connect or lost their connections, while none was
// answered. A request that hangs on its connection does not count.
func (c *Client) LacksConnections() bool {
	times := &c.counters.connectivity
	failedAt, answeredAt := clock.Time(times.failedAt.Load()), clock.Time(times.answeredAt.Load())
	return failedAt.Sub(answeredAt) > connectionSilence && clock.Now().Sub(failedAt) < connectionFailureRetention
}

// HeadOnNewConnection sends one HEAD for path on a connection of its own, outside the scheduler.
func (c *Client) HeadOnNewConnection(ctx context.Context, path object.Path) error {
	control := c.NewControlClient()
	defer control.Close()
	startedAt := clock.Now()
	_, err := control.Head(ctx, path)
	if err == nil {
		c.counters.connectivity.dialedAt.Store(int64(startedAt))
	}
	return err
}
