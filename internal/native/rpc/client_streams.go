package rpc

import (
	"container/list"
	"context"
	"errors"
	"io"
	"net"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	maxIdleStreams = 64
	// maxStreamDials limits the handshakes in progress. Further streams wait for one of those to end, or for an idle connection.
	maxStreamDials = 2
)

// streamPool has the connections of streams, one for each. Client.mutex guards it.
type streamPool struct {
	idleStreams   []*connection
	activeStreams map[*connection]struct{}
	dialCount     int
	// streamWaiters has a chan streamGrant for each waiting stream, oldest first.
	streamWaiters list.List
}

type streamGrant struct {
	stream *connection
	err    error
}

// Stream sends call with body, which may be nil. It reads body only after the server has accepted the call, and
// returns an error of body unchanged. object.ErrInternal means that the outcome is unknown. ErrDisconnected,
// ErrOverloaded and ctx.Err() mean that the server did not get the end of the body. confirmer answers the server's
// requests for confirmation; nil refuses them.
func (c *Client) Stream(ctx context.Context, call *Call, body io.Reader, confirmer object.Confirmer) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	stream, err := c.acquireStream(ctx)
	if err != nil {
		return err
	}
	defer c.releaseStream(stream)
	return stream.runStream(ctx, call, body, confirmer)
}

func (c *Client) acquireStream(ctx context.Context) (*connection, error) {
	granted := make(chan streamGrant, 1)
	c.mutex.Lock()
	element := c.streamWaiters.PushBack(granted)
	c.grantStreamsLocked()
	c.mutex.Unlock()
	select {
	case grant := <-granted:
		return grant.stream, grant.err
	case <-ctx.Done():
	}
	c.mutex.Lock()
	c.streamWaiters.Remove(element) // This does nothing after a grant.
	c.mutex.Unlock()
	if len(granted) > 0 {
		if grant := <-granted; grant.err == nil {
			c.releaseStream(grant.stream)
		}
	}
	return nil, ctx.Err()
}

// grantStreamsLocked gives the waiters idle connections, or new ones within maxStreamDials.
func (c *Client) grantStreamsLocked() {
	if c.isClosed {
		c.failStreamWaitersLocked(&disconnectError{c.address, errClientClosed})
	}
	for c.streamWaiters.Len() > 0 {
		var stream *connection
		switch last := len(c.idleStreams) - 1; {
		case last >= 0:
			if stream, c.idleStreams = c.idleStreams[last], c.idleStreams[:last]; !stream.acceptsCalls() {
				continue
			}
		case c.dialCount < maxStreamDials:
			c.dialCount++
			stream = newConnection(c.address, c.config, false, c.handleStall, c.finishStreamDial)
		default:
			return
		}
		if c.activeStreams == nil {
			c.activeStreams = map[*connection]struct{}{}
		}
		c.activeStreams[stream] = struct{}{}
		c.streamWaiters.Remove(c.streamWaiters.Front()).(chan streamGrant) <- streamGrant{stream: stream}
	}
}

// finishStreamDial passes a failure on to the waiters, which would otherwise each wait for a timeout of their own.
func (c *Client) finishStreamDial(_ net.Conn, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dialCount--
	if failure, isDisconnect := errors.AsType[*disconnectError](err); err != nil && (!isDisconnect || !errors.Is(failure.cause, errCancelled)) {
		c.failStreamWaitersLocked(err)
	}
	c.grantStreamsLocked()
}

func (c *Client) failStreamWaitersLocked(err error) {
	for c.streamWaiters.Len() > 0 {
		c.streamWaiters.Remove(c.streamWaiters.Front()).(chan streamGrant) <- streamGrant{err: err}
	}
}

func (c *Client) releaseStream(stream *connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.activeStreams, stream)
	if c.isClosed || len(c.idleStreams) >= maxIdleStreams {
		stream.fail(errIdle)
	} else if !stream.hasFailed() {
		c.idleStreams = append(c.idleStreams, stream)
		c.grantStreamsLocked()
	}
}

// closeIdleStreams follows a timeout. A firewall that has forgotten one idle connection has forgotten the others, and each would
// cost another timeout.
func (c *Client) closeIdleStreams() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, stream := range c.idleStreams {
		stream.fail(errIdle)
	}
	c.idleStreams = nil
}
