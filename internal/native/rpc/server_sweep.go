package rpc

import (
	"context"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/system/rawsocket"
)

// sweepInterval is the period of heartbeats and of the check for stalled readers.
const sweepInterval = 250 * time.Millisecond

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
		rawsocket.Sweep(&s.mutex, s.connections, func(c *serverConnection) {
			// With the flag cleared first, either checkProgress sees what has started, or add sees the flag.
			c.isSwept.Store(false)
			if c.checkProgress() {
				c.isSwept.Store(true)
				s.scheduleSweep()
			} else {
				delete(s.connections, c)
			}
		})
	}
}

// checkProgress runs once per sweepInterval. It closes the connection if one write has blocked for WriteTimeout, and
// sends a heartbeat if calls are in flight and nothing was written, so that the client can tell slow from silent.
func (c *serverConnection) checkProgress() (isInUse bool) {
	sequence := c.writeSequence.Load()
	switch {
	case sequence != c.sweptSequence:
		c.sweptSequence, c.stalledFor = sequence, 0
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
		c.server.tasks.Go(func() { c.send(header{frameType: frameHeartbeat}, nil, nil) })
	}
	return true
}
