package rpc

import (
	"errors"
	"net"
	"time"
)

const (
	// The watchdog counts ticks instead of reading a clock, so a pause of this process is not taken for a silent server.
	tickInterval = 200 * time.Millisecond
	// A call has stalled once stallTicks have passed since it started.
	stallTicks = 3
	// A server with a new call sends a byte within minHeartbeatInterval. After silenceTicks without one, the calls fail, so that
	// they can take another route. For an older call, the limit grows with getHeartbeatInterval.
	// A new connection may wait behind many handshakes, and an accepted stream cannot be sent
	// again, so those get longer.
	silenceTicks           = 7
	connectingSilenceTicks = 12
	continuedSilenceTicks  = 50
	// The connection or its handshake outlasts its calls by keptSilenceTicks. A silent server can be merely busy, and a new
	// handshake from each of its clients would keep it so.
	keptSilenceTicks = continuedSilenceTicks - silenceTicks
	idleTimeout      = 2 * time.Minute
)

// clientKeepAlive keeps a firewall from forgetting an idle connection, which would then delay its calls for 10 s.
var clientKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second}

// serverKeepAlive finds a connection whose client has vanished. Probes after 15 s from this side too would double the 2,000
// packets a second at a worker with 15,000 idle clients. A client closes its connection before this first probe.
var serverKeepAlive = net.KeepAliveConfig{Enable: true, Idle: idleTimeout + 30*time.Second}

func (c *connection) getSilenceLimit() uint32 {
	switch {
	case c.stream == nil:
		return connectingSilenceTicks
	case c.isContinued:
		return continuedSilenceTicks
	}
	return silenceTicks
}

// isSilentFor reports whether the server is overdue with its next byte for call.
func (c *connection) isSilentFor(call *Call) bool {
	ticksBeforeRead := int32(c.lastReadTick - call.startTick)
	extension := getHeartbeatInterval(time.Duration(ticksBeforeRead)*tickInterval) - minHeartbeatInterval
	return min(c.tick-c.lastReadTick, c.tick-call.startTick) >= c.getSilenceLimit()+uint32(extension/tickInterval)
}

// checkProgress is the watchdog. It ticks while the connection is in use, and otherwise waits for idleTimeout.
func (c *connection) checkProgress() {
	c.mutex.Lock()
	c.tick++
	c.recentCallCount /= 2
	isWaiting, readCount := len(c.calls) > 0 || c.isReceiving.Load(), c.readCount.Load()
	c.hasTimedOut = c.hasTimedOut && readCount == c.readCountAtTick
	if readCount != c.readCountAtTick || !isWaiting {
		c.readCountAtTick, c.lastReadTick = readCount, c.tick
	}
	hasStalled := c.isReceiving.Load() && c.tick-c.lastReadTick >= stallTicks
	isSilent := c.isReceiving.Load() && c.tick-c.lastReadTick >= c.getSilenceLimit()
	for _, call := range c.calls {
		isSilent = isSilent || c.isSilentFor(call)
		hasStalled = hasStalled || (c.tick-call.startTick >= stallTicks && !c.isContinued && !call.IsLongPoll)
	}
	silence := errSilent
	if c.stream == nil {
		silence = errHandshakeTimeout
	}
	var timeout error
	switch {
	case c.err != nil:
	case c.hasTimedOut && c.tick-c.timedOutTick >= keptSilenceTicks:
		c.failLocked(silence)
	case isSilent:
		timeout = silence
	case isWaiting || c.hasTimedOut || (c.isTicking && c.wasUsed):
		c.watchdog.Reset(tickInterval)
	case c.isRetired.Load():
		c.failLocked(errIdle)
	case c.isTicking || c.wasUsed:
		c.isTicking = false
		c.watchdog.Reset(idleTimeout)
	case !c.staysOpen:
		c.failLocked(errIdle)
	}
	c.wasUsed = false
	if timeout != nil {
		c.timeOutCallsAndUnlock(timeout)
	} else {
		c.mutex.Unlock()
	}
	if isSilent = errors.Is(timeout, errSilent); (hasStalled || isSilent) && c.onStall != nil {
		c.onStall(isSilent)
	}
}

// timeOutCallsIfConnecting fails the calls of a connection that has not finished its handshake.
func (c *connection) timeOutCallsIfConnecting() {
	c.mutex.Lock()
	if c.err == nil && c.stream == nil && len(c.calls) > 0 {
		c.timeOutCallsAndUnlock(errSilent)
	} else {
		c.mutex.Unlock()
	}
}

// timeOutCallsAndUnlock fails the calls with cause, and releases mutex. It closes the connection only if a caller could not
// return otherwise: that of a stream, or one whose request or response is partly transferred.
func (c *connection) timeOutCallsAndUnlock(cause error) {
	mustClose := c.isReceiving.Load() || (c.stream != nil && c.isWriting)
	for _, call := range c.calls {
		mustClose = mustClose || call.continued != nil
	}
	if mustClose {
		c.failLocked(cause)
		c.mutex.Unlock()
		return
	}
	err := &disconnectError{c.address, cause}
	for id, call := range c.calls {
		c.queueFrame(header{frameType: frameCancel, callID: id}, nil)
		call.complete(err)
	}
	clear(c.calls)
	c.callCount.Store(0)
	c.queueFrame(header{frameType: framePing}, nil) // Its pong ends hasTimedOut, also without a further call.
	if c.stream == nil {
		c.queued, c.frameCount = nil, 0
	}
	if !c.hasTimedOut {
		c.hasTimedOut, c.timedOutTick = true, c.tick
	}
	c.lastReadTick = c.tick
	c.watchdog.Reset(tickInterval)
	c.flushAndUnlock(false)
}
