package http1

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/loxbridge/ringcache/internal/system/descriptors"
	"github.com/loxbridge/ringcache/internal/system/rawsocket"
)

// Connection is one client connection.
type Connection struct {
	// OnClose, if the handler sets it, runs after the last request.
	OnClose func()

	server     *Server
	handler    Handler
	socket     *rawsocket.Conn
	raw        syscall.RawConn
	stream     net.Conn // socket, or TLS over it
	ctx        context.Context
	cancel     context.CancelFunc
	isRejected bool

	// deadline is the tick after which the sweeper closes the connection. While a handler runs and waits for no I/O,
	// it is minus the tick at which that began.
	deadline atomic.Int64
	// idleSince is 1 + the tick at which the last response ended, or 0 during a request.
	idleSince atomic.Int64

	// exchange is nil while no input is buffered.
	exchange *Exchange
	isDone   bool
	// descriptor is the socket while isInsideRead, during which it cannot be closed.
	descriptor   int
	isInsideRead bool
}

// Context is cancelled when the client disconnects, within two ticks or at once after Exchange.WatchDisconnect.
func (c *Connection) Context() context.Context { return c.ctx }

// GetRemoteIP returns the client's address.
func (c *Connection) GetRemoteIP() net.IP { return c.socket.RemoteAddr().(*net.TCPAddr).IP }

// GetRaw returns the socket.
func (c *Connection) GetRaw() syscall.RawConn { return c.raw }

// CountFreeConnections returns how many connections the server could still accept if c were closed.
func (c *Connection) CountFreeConnections() int {
	return min(c.server.MaxConnections-c.server.ConnectionCount(), descriptors.CountFreeForClients(c.raw)) + 1
}

// CheckDisconnect asks the kernel whether the client has disconnected, and cancels Context if so.
func (c *Connection) CheckDisconnect() {
	if c.raw.Control(func(descriptor uintptr) { c.cancelOnHangup(descriptor) }) != nil {
		c.cancel()
	}
}

func (c *Connection) cancelOnHangup(descriptor uintptr) (isCancelled bool) {
	if !rawsocket.PollHangup(descriptor) {
		return false
	}
	c.cancel()
	return true
}

func countTicks(duration time.Duration) int64 { return int64(duration/tickInterval) + 1 }

func (c *Connection) setTimeout(timeout time.Duration) {
	c.deadline.Store(c.server.tick.Load() + countTicks(timeout))
}

func (c *Connection) clearTimeout() { c.deadline.Store(-c.server.tick.Load()) }

// checkState runs on the sweeper's goroutine.
func (c *Connection) checkState(tick int64) {
	deadline, idleSince := c.deadline.Load(), c.idleSince.Load()
	switch {
	case deadline > 0 && tick > deadline,
		idleSince > 0 && c.server.isDraining.Load() && tick >= idleSince+int64(drainIdleTimeout/tickInterval):
		c.interrupt()
	case deadline <= 0 && tick > 1-deadline && c.ctx.Err() == nil:
		c.CheckDisconnect()
	}
}

// interrupt fails all current and future I/O. Unlike Close, it does not wait for a handler.
func (c *Connection) interrupt() {
	c.cancel()
	_ = c.socket.SetDeadline(time.Unix(1, 0)) // It fails only on a closed socket.
}

func (c *Connection) serve() {
	defer c.socket.TCPConn.Close()
	defer c.cancel()
	c.handler = c.server.NewHandler(c)
	c.idleSince.Store(c.server.tick.Load() + 1)
	if c.server.TLS != nil {
		session := tls.Server(c.socket, c.server.getInitialTLS())
		c.stream = session
		c.isDone = session.HandshakeContext(context.WithValue(context.Background(), connectionKey{}, c)) != nil
	}
	for !c.isDone && c.ctx.Err() == nil {
		if c.server.TLS != nil {
			c.readHead()
		} else if c.raw.Read(c.serveReadable) != nil {
			return
		}
		if !c.isDone {
			c.serveRequest()
		}
	}
	if c.exchange != nil && c.exchange.needsLinger && c.ctx.Err() == nil {
		c.linger()
	}
}

// readHead blocks until a request is ready or the connection is done.
func (c *Connection) readHead() {
	for !c.parseHead() && !c.isDone {
		size, err := c.stream.Read(c.getInputSpace())
		c.exchange.input = c.exchange.input[:len(c.exchange.input)+size]
		c.isDone = err != nil && size == 0
	}
}

// serveReadable serves GET and HEAD requests until the socket is drained, and then returns false to wait for input.
// It returns true when the connection is done or has a request that may read from the socket.
//
// Staying inside one RawConn.Read saves the read that ends in EAGAIN: the poller is edge-triggered and forgets no edge
// during the call, so after a short read it is safe to wait without reading again.
func (c *Connection) serveReadable(descriptor uintptr) bool {
	c.descriptor, c.isInsideRead = int(descriptor), true
	defer func() { c.isInsideRead = false }()
	for isDrained := false; ; {
		for c.parseHead() {
			if request := &c.exchange.Request; request.hasBody() || (request.Method != "GET" && request.Method != "HEAD") {
				return true
			}
			c.serveRequest()
			if c.isDone {
				break
			}
		}
		if c.isDone {
			return true
		}
		if isDrained {
			if len(c.exchange.input) == 0 {
				exchangePool.Put(c.exchange)
				c.exchange = nil
			}
			return false
		}
		space := c.getInputSpace()
		size, errno := rawsocket.Receive(int(descriptor), space)
		c.exchange.input = c.exchange.input[:len(c.exchange.input)+size]
		c.isDone = size == 0 && errno != syscall.EAGAIN && errno != syscall.EINTR
		isDrained = size < len(space) && errno != syscall.EINTR
	}
}

func (c *Connection) getInputSpace() []byte {
	if c.exchange == nil {
		c.exchange = exchangePool.Get().(*Exchange)
	}
	input := &c.exchange.input
	if len(*input) == cap(*input) {
		*input = append(make([]byte, 0, MaxHeadSize), *input...)
	}
	return (*input)[len(*input):cap(*input)]
}

// parseHead reports whether the buffered input holds a request to serve. It answers an invalid one itself.
func (c *Connection) parseHead() bool {
	e := c.exchange
	if e == nil || len(e.input) == 0 {
		return false
	}
	var err error
	e.consumedSize, err = e.parse(e.input)
	switch {
	case err != nil:
	case e.consumedSize > 0 && c.isRejected:
		err = ErrTooManyConnections
	case e.consumedSize > 0:
		return true
	case len(e.input) >= MaxHeadSize:
		err = ErrHeadTooLarge
	default:
		if c.idleSince.Swap(0) != 0 {
			c.setTimeout(c.server.Timeouts.Head)
		}
		return false
	}
	// Without unread input, a refused connection frees its descriptor at once.
	hasUnreadInput := err != ErrTooManyConnections || e.hasBody() || e.consumedSize < len(e.input) //nolint:errorlint // set above
	e.Request = Request{Method: e.Method, isLast: true}
	e.begin(c)
	c.handler.Reject(e, err)
	e.finish()
	c.isDone, e.needsLinger = true, hasUnreadInput
	return false
}

func (c *Connection) serveRequest() {
	defer func() {
		if value := recover(); value != nil {
			c.server.Logger.Error("panic in an HTTP handler", "value", value, "stack", string(debug.Stack()))
			c.isDone = true
			c.interrupt()
		}
	}()
	e := c.exchange
	c.idleSince.Store(0)
	c.clearTimeout()
	e.begin(c)
	c.handler.Serve(e)
	c.isDone = !e.finish()
	e.input = e.input[:copy(e.input, e.input[e.consumedSize:])]
	c.setTimeout(c.server.Timeouts.Idle)
	c.idleSince.Store(c.server.tick.Load() + 1)
}

func (c *Connection) writePair(head, content []byte) (err error) {
	if len(content) == 0 && c.isInsideRead {
		// Nearly every small response fits in the socket's buffer. The write below waits, or reports the error.
		count, _ := rawsocket.Send(c.descriptor, head)
		head = head[count:]
		if len(head) == 0 {
			return nil
		}
	}
	return rawsocket.WriteMessage(c.stream, head, content, false)
}

func (c *Connection) linger() {
	c.idleSince.Store(0)
	c.setTimeout(lingerTimeout)
	if c.stream.(interface{ CloseWrite() error }).CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, c.socket) // It ends when the client closes or the timeout expires.
	}
}
