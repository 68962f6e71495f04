package rpc

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/rawsocket"
)

const (
	clientReadBufferSize = 256 << 10
	// maxQueuedBytes limits the frames that wait for a connection's writer.
	maxQueuedBytes = 2 * MaxMessageSize
	// cancelTimeout is how long a cancelled call waits for the rest of its response before it closes the connection.
	cancelTimeout = time.Second
)

var (
	errSilent    = errors.New("it has stopped answering")
	errIdle      = errors.New("idle connection closed")
	errCancelled = errors.New("a cancelled call closed the connection")
)

// connection is the client's side of one connection. It accepts frames while it is still connecting, and is never
// reused after a failure.
type connection struct {
	address string
	onStall func(isSilent bool) // may be nil
	ctx     context.Context
	cancel  context.CancelFunc
	wake    chan struct{}

	callCount atomic.Int32
	readCount atomic.Uint32
	// isReceiving is true while the data of a claimed call is being read.
	isReceiving atomic.Bool
	isRetired   atomic.Bool

	mutex  sync.Mutex
	stream rawsocket.Stream // nil while connecting
	err    error
	calls  map[uint32]*Call
	nextID uint32
	outbox
	// isContinued is true from the continue frame of a stream until the connection is reused.
	isContinued bool

	// staysOpen exempts the connection from idleTimeout.
	staysOpen          bool
	watchdog           *time.Timer
	isTicking, wasUsed bool
	tick, lastReadTick uint32
	readCountAtTick    uint32
	// hasTimedOut is true from a timeout of the calls until the next read, or the end of the handshake. timedOutTick is its start.
	hasTimedOut  bool
	timedOutTick uint32
}

// newConnection connects in the background. onConnect, if it is not nil, gets the stream, or the error of the calls.
func newConnection(
	address string, config DialConfig, canPace bool, onStall func(isSilent bool), onConnect func(net.Conn, error),
) *connection {
	c := &connection{
		address: address, onStall: onStall, wake: make(chan struct{}, 1), calls: map[uint32]*Call{},
		outbox: outbox{isWriting: true, canPace: canPace},
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.watchdog = time.AfterFunc(idleTimeout, c.checkProgress)
	go func() {
		stream, err := c.connect(config)
		if err != nil {
			c.fail(err)
			err = c.err // It is constant from here on.
		}
		if onConnect != nil {
			onConnect(stream, err)
		}
		if err == nil {
			c.run(stream)
		}
	}()
	return c
}

func (c *connection) run(stream net.Conn) {
	defer getSocket(stream).Close()
	c.mutex.Lock()
	c.stream, c.lastReadTick, c.hasTimedOut = rawsocket.NewStream(stream), c.tick, false
	c.mutex.Unlock()
	go func() { c.fail(c.readResponses()) }()
	for c.ctx.Err() == nil {
		for c.writeQueued() {
		}
		select {
		case <-c.wake:
			runtime.Gosched() // lets the callers that are already runnable join the batch
		case <-c.ctx.Done():
		}
	}
}

func (c *connection) hasFailed() bool { return c.ctx.Err() != nil }

// fail closes the connection and completes its calls.
func (c *connection) fail(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failLocked(cause)
}

func (c *connection) failLocked(cause error) {
	if c.err != nil {
		return
	}
	c.err = &disconnectError{c.address, cause}
	if _, isRejection := errors.AsType[*object.Error](cause); isRejection {
		c.err = cause
	}
	c.cancel()
	c.watchdog.Stop()
	if c.stream != nil {
		c.stream.Close()
	}
	for _, call := range c.calls {
		call.complete(c.err)
	}
	c.calls, c.queued = nil, nil
}

func (c *connection) startCall(call *Call, frameType frameType) error {
	if len(call.Request) > MaxRequestSize {
		return object.ErrInvalidArgument.Withf("request has %d bytes, the limit is %d", len(call.Request), MaxRequestSize)
	}
	c.mutex.Lock()
	if err := c.err; err != nil || len(c.queued) > maxQueuedBytes {
		c.mutex.Unlock()
		if err == nil {
			return ErrOverloaded
		}
		return err
	}
	for c.nextID++; c.calls[c.nextID] != nil; c.nextID++ {
	}
	call.id, call.startTick, c.isContinued = c.nextID, c.tick, false
	c.calls[call.id] = call
	c.recentCallCount++
	c.callCount.Store(int32(len(c.calls)))
	if !c.isTicking {
		c.isTicking, c.lastReadTick = true, c.tick
		c.watchdog.Reset(tickInterval)
	}
	isAlone := (len(c.calls) == 1 || c.canPace) && c.lastFrameCount <= 1 && len(call.Request) <= MaxInlineRequestSize
	c.queueFrameWithHead(header{frameType: frameType, callID: call.id, method: call.Method}, call.KeyID, call.Request)
	c.flushAndUnlock(isAlone)
	return nil
}

// claimCall removes a call from the table. Whoever gets it completes it.
func (c *connection) claimCall(id uint32) *Call {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := c.calls[id]
	delete(c.calls, id)
	c.callCount.Store(int32(len(c.calls)))
	return call
}

func (c *connection) roundTrip(ctx context.Context, call *Call) error {
	if err := c.startCall(call, frameRequest); err != nil {
		return err
	}
	if cancelled := ctx.Done(); cancelled == nil {
		<-call.done
	} else {
		select {
		case <-call.done:
		case <-cancelled:
			c.abandonCall(call)
			return ctx.Err()
		}
	}
	return call.err
}

// abandonCall returns once the read loop can no longer touch call or its Destination.
func (c *connection) abandonCall(call *Call) {
	if c.claimCall(call.id) != nil {
		c.mutex.Lock()
		c.sendAndUnlock(header{frameType: frameCancel, callID: call.id}, nil, false)
		return
	}
	defer time.AfterFunc(cancelTimeout, func() { c.fail(errCancelled) }).Stop()
	<-call.done
}
