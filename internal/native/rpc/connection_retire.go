package rpc

import (
	"context"
	"net"
	"time"
)

// connect dials. It retires a connection with a temporary key before that expires.
func (c *connection) connect(config DialConfig) (net.Conn, error) {
	if config.Reload != nil {
		stop := context.AfterFunc(config.Reload(&config), c.retire)
		context.AfterFunc(c.ctx, func() { stop() })
	}
	if config.Session == nil {
		return dial(c.ctx, c.address, config)
	}
	stream, lifetime, err := config.Session.dial(c.ctx, c.address, config)
	if err == nil {
		timer := time.AfterFunc(lifetime, c.retire)
		context.AfterFunc(c.ctx, func() { timer.Stop() })
	}
	return stream, err
}

// retire makes new calls take another connection. The watchdog closes this one once it is idle.
func (c *connection) retire() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRetired.Store(true)
	if c.err == nil && !c.isTicking {
		c.isTicking, c.lastReadTick = true, c.tick
		c.watchdog.Reset(tickInterval)
	}
}

func (c *connection) acceptsCalls() bool { return !c.hasFailed() && !c.isRetired.Load() }
