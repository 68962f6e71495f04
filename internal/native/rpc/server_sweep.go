package rpc

import (
	"context"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/system/rawsocket"
)

const (
	// sweepInterval is the resolution of heartbeats and of the check for stalled readers.
	sweepInterval = 250 * time.Millisecond
	// A heartbeat costs as much as a hit, so a client that waits would otherwise cost more than one that is served.
	minHeartbeatInterval, maxHeartbeatInterval = 2 * sweepInterval, 2 * time.Second
)

// getHeartbeatInterval returns the longest time from one write of the server to the next, if a call has been in flight for
// callAge at the first.
func getHeartbeatInterval(callAge time.Duration) time.Duration {
	return min(max(callAge, minHeartbeatInterval), maxHeartbeatInterval)
}

// sweeper checks the progress of the connections that are in use. An idle one costs nothing: a worker has up to three from
// each peer, and one from each client.
type sweeper struct {
	mutex       sync.Mutex // is taken before serverConnection.mutex
	connections map[*serverConnection]struct{}
	wake        chan struct{}
}

// add follows the start of a write that can block, of a call or of a payload's read.
func (s *sweeper) add(c *serverConnection) {
	if c.isSwept.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.isSwept.Store(true)
	s.connections[c] = struct{}{}
	s.scheduleSweep()
}

func (s *sweeper) scheduleSweep() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *sweeper) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		}
		if clock.Sleep(ctx, sweepInterval) != nil {
			return
		}
		now := clock.Now()
		rawsocket.Sweep(&s.mutex, s.connections, func(c *serverConnection) {
			// With the flag cleared first, either checkProgress sees what has started, or add sees the flag.
			c.isSwept.Store(false)
			if c.checkProgress(now) {
				c.isSwept.Store(true)
				s.scheduleSweep()
			} else {
				delete(s.connections, c)
			}
		})
	}
}

// checkProgress runs once per sweepInterval. It closes the connection if one write has blocked for WriteTimeout, and
// sends a heartbeat if calls are in flight and nothing was written for getHeartbeatInterval,
// so that the client can tell slow from silent.
func (c *serverConnection) checkProgress(now clock.Time) (isInUse bool) {
	sequence := c.writeSequence.Load()
	switch {
	case sequence != c.sweptSequence:
		// The write can be a whole sweep old.
		c.sweptSequence, c.stalledFor, c.writtenAt = sequence, 0, now.Add(-sweepInterval)
	case sequence%2 == 1:
		c.stalledFor += sweepInterval
		if c.stalledFor >= c.server.config.WriteTimeout {
			c.server.stalledConnections.Add(1)
			c.close()
		}
	default:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if len(c.cancels) == 0 && !c.isReadingPayload.Load() {
			return false
		}
		interval := getHeartbeatInterval(c.writtenAt.Sub(c.lastCallAt))
		if c.isReadingPayload.Load() || now.Sub(c.writtenAt) >= interval {
			c.server.tasks.Go(func() { c.send(header{frameType: frameHeartbeat}, nil, nil) })
		}
	}
	return true
}
