package rpc

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
)

// ConnectionClass selects the connections of a call, so that no small response waits behind bulk data.
type ConnectionClass int

// The connection classes of a Client.
const (
	SmallClass ConnectionClass = iota
	BulkClass
	classCount
)

const (
	connectionsPerClass = 4
	// maxCallsPerClass stays under the server's limit, which also counts calls that the client has abandoned.
	maxCallsPerClass = connectionsPerClass * maxCallsPerConnection * 7 / 8
)

// A call of the small class takes the next connection once spillCallCount calls are in flight, or responses of about spillSize
// bytes. Sharing a connection saves system calls, but one core of the server writes all of its hits.
const spillCallCount, spillSize = 128, 512 << 10

var errClientClosed = errors.New("the client is closed")

// Client calls one server. It connects on demand and closes idle connections, so an unused Client holds no resources.
type Client struct {
	address string
	config  DialConfig
	onStall func()
	classes [classCount][connectionsPerClass]atomic.Pointer[connection]
	// permits holds one value for each call in flight.
	permits [classCount]chan struct{}
	// averageDataSize is a moving average over the responses of the small class. Concurrent updates can be lost.
	averageDataSize atomic.Int32
	// hasLoneBulkCall is true while a call of the bulk class is on a connection of the small class. See tryStartLoneBulkCall.
	hasLoneBulkCall atomic.Bool

	mutex    sync.Mutex
	isClosed bool
	streamPool
}

// NewClient returns a client of address. onStall, if it is not nil, is called every 200 ms while a call has been in
// flight for about half a second. It must not block.
func NewClient(address string, config DialConfig, onStall func()) *Client {
	if config.Cluster.IsZero() {
		config.binding = new(workerBinding)
	}
	c := &Client{address: address, config: config.WithResumption(), onStall: onStall}
	for class := range c.permits {
		c.permits[class] = make(chan struct{}, maxCallsPerClass)
	}
	return c
}

// Call sends call and waits for its response. While the connection class is full, it first waits for its turn.
// The server's error is an *object.Error.
func (c *Client) Call(ctx context.Context, class ConnectionClass, call *Call) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	select {
	case c.permits[class] <- struct{}{}:
	default: // a select with one case is several times cheaper
		select {
		case c.permits[class] <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer func() { <-c.permits[class] }()
	return c.CallAhead(ctx, class, call)
}

// CallAhead is Call without the wait for a turn. It is for the few calls on which the waiting ones depend.
func (c *Client) CallAhead(ctx context.Context, class ConnectionClass, call *Call) error {
	if c.config.KeyID == "" && c.config.Session == nil && len(call.Request) <= MaxInlineRequestSize {
		call.KeyID = call.KeyID[:min(len(call.KeyID), maxRequestHeadSize)]
	} else {
		call.KeyID = ""
	}
	var best *connection
	if class == BulkClass && c.tryStartLoneBulkCall() {
		defer c.hasLoneBulkCall.Store(false)
		best = c.openConnection(SmallClass, 0)
	} else {
		if c.hasLoneBulkCall.Load() {
			c.openConnection(BulkClass, 0) // The next bulk call takes it.
		}
		best = c.selectConnection(class)
	}
	if best == nil {
		return &disconnectError{c.address, errClientClosed}
	}
	err := best.roundTrip(ctx, call)
	if err == nil && class == SmallClass {
		// An unchanged average is not stored, so that cores do not contend for it.
		average := c.averageDataSize.Load()
		if change := (int32(min(len(call.Data), spillSize)) - average) / 16; change != 0 {
			c.averageDataSize.Store(average + change)
		}
	}
	return err
}

// tryStartLoneBulkCall reports whether a bulk call may use the first connection of the small class, because it is the only call
// and its own class has no connection. A client whose calls never overlap thus needs one connection to each worker.
func (c *Client) tryStartLoneBulkCall() bool {
	if bulk := c.classes[BulkClass][0].Load(); bulk != nil && bulk.acceptsCalls() {
		return false
	}
	return len(c.permits[SmallClass]) == 0 && c.hasLoneBulkCall.CompareAndSwap(false, true)
}

// selectConnection returns nil if c is closed.
func (c *Client) selectConnection(class ConnectionClass) (best *connection) {
	spillThreshold := c.getSpillThreshold(class)
	for index := range c.classes[class] {
		candidate := c.openConnection(class, index)
		if candidate == nil {
			return nil
		}
		if best == nil || candidate.callCount.Load() < best.callCount.Load() {
			best = candidate
		}
		if best.callCount.Load() < spillThreshold {
			break
		}
	}
	return best
}

// openConnection returns the connection of class at index, which can still be connecting, or nil if c is closed.
func (c *Client) openConnection(class ConnectionClass, index int) *connection {
	slot := &c.classes[class][index]
	open := slot.Load()
	if open == nil || !open.acceptsCalls() {
		return c.replaceConnection(class, slot, open)
	}
	return open
}

// IsConnected reports whether a call of the small class needs no new connection.
func (c *Client) IsConnected() bool {
	open := c.classes[SmallClass][0].Load()
	return open != nil && open.acceptsCalls()
}

// getSpillThreshold returns the number of calls in flight at which the next connection of class is used.
func (c *Client) getSpillThreshold(class ConnectionClass) int32 {
	if class == BulkClass {
		return 1
	}
	return spillSize / max(c.averageDataSize.Load(), spillSize/spillCallCount)
}

// replaceConnection returns nil if c is closed.
func (c *Client) replaceConnection(class ConnectionClass, slot *atomic.Pointer[connection], previous *connection) *connection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil
	}
	if slot.Load() == previous {
		slot.Store(newConnection(c.address, c.config, class == SmallClass, c.handleStall, nil))
	}
	return slot.Load()
}

// handleStall fails the calls that wait for a handshake once an open connection has timed out. Their longer timeout is for a server
// that is busy with other handshakes, which still sends heartbeats.
func (c *Client) handleStall(isSilent bool) {
	if c.onStall != nil {
		c.onStall()
	}
	if isSilent {
		c.closeIdleStreams()
		c.visitClassConnections(func(open *connection) { open.timeOutCallsIfConnecting() })
	}
}

func (c *Client) visitClassConnections(visit func(*connection)) {
	for class := range c.classes {
		for index := range c.classes[class] {
			if open := c.classes[class][index].Load(); open != nil {
				visit(open)
			}
		}
	}
}

// Close fails the calls in flight with ErrDisconnected. Streams that the server has accepted run to their end, because
// a draining worker leaves the ring before it has finished them.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.grantStreamsLocked()
	c.visitClassConnections(func(open *connection) { open.fail(errClientClosed) })
	for _, stream := range c.idleStreams {
		stream.fail(errClientClosed)
	}
	for stream := range c.activeStreams {
		stream.abortUnlessContinued(errClientClosed)
	}
}
