package store

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/system/rawsocket"
)

// listTransport sends LISTs and HEADs on the caller's goroutine. An http.Transport passes each request and response
// through two more goroutines, and its system calls wake the scheduler's monitor thread. For the steady trickle of a
// worker's refreshes, those wake-ups cost more than the pages do (journal/cost-of-an-operation.md).
type listTransport struct {
	// template has the settings, and sends the requests that need a proxy.
	template *http.Transport

	mutex sync.Mutex
	// idle is in order of idleSince. A timer is set while isExpiring.
	idle       []*listConnection
	isExpiring bool
}

// maxResponseSize bounds the head and the encoded body of a response together.
const maxResponseSize = 2 * maxListResponseSize

type listConnection struct {
	// origin is the scheme and the host. stream is socket, or TLS over it.
	origin         string
	socket, stream net.Conn
	limited        io.LimitedReader
	reader         *bufio.Reader
	writer         *bufio.Writer
	idleSince      time.Time
}

// RoundTrip implements http.RoundTripper, with the hooks GetConn and GotConn of httptrace.
func (t *listTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.template.Proxy != nil {
		if proxy, err := t.template.Proxy(request); proxy != nil || err != nil {
			return t.template.RoundTrip(request)
		}
	}
	ctx, origin := request.Context(), request.URL.Scheme+"://"+request.URL.Host
	trace := cmp.Or(httptrace.ContextClientTrace(ctx), new(httptrace.ClientTrace))
	for ctx.Err() == nil {
		if trace.GetConn != nil {
			trace.GetConn(request.URL.Host)
		}
		connection := t.takeIdle(origin)
		isReused := connection != nil
		if !isReused {
			var err error
			if connection, err = t.dial(ctx, origin, request.URL); err != nil {
				return nil, cmp.Or(context.Cause(ctx), err)
			}
		}
		if trace.GotConn != nil {
			trace.GotConn(httptrace.GotConnInfo{Conn: connection.stream, Reused: isReused})
		}
		body := &listBody{ctx: ctx, transport: t, connection: connection}
		body.stopCancellation = context.AfterFunc(ctx, func() { connection.socket.Close() })
		response, isAnswered, err := connection.exchange(request)
		if err == nil {
			body.source, body.isReusable, response.Body = response.Body, !response.Close, body
			return response, nil
		}
		body.release(false)
		// The store can close an idle connection while the request is on its way.
		if !isReused || isAnswered {
			return nil, cmp.Or(context.Cause(ctx), err)
		}
	}
	return nil, context.Cause(ctx)
}

func (t *listTransport) dial(ctx context.Context, origin string, location *url.URL) (*listConnection, error) {
	isSecure, port := location.Scheme == "https", "80"
	if isSecure {
		port = "443"
	}
	socket, err := t.template.DialContext(ctx, "tcp", net.JoinHostPort(location.Hostname(), cmp.Or(location.Port(), port)))
	if err != nil {
		return nil, err
	}
	if plain, ok := socket.(uploadConnection); ok {
		socket = rawsocket.Wrap(plain.TCPConn)
	}
	c := &listConnection{origin: origin, socket: socket, stream: socket}
	if isSecure {
		config := cmp.Or(t.template.TLSClientConfig.Clone(), new(tls.Config))
		config.ServerName = cmp.Or(config.ServerName, location.Hostname())
		secured := tls.Client(socket, config)
		if err := secured.HandshakeContext(ctx); err != nil {
			socket.Close()
			return nil, err
		}
		c.stream = secured
	}
	c.limited.R = c.stream
	c.reader, c.writer = bufio.NewReader(&c.limited), bufio.NewWriter(c.stream)
	return c, nil
}

// exchange returns the final response to request. isAnswered is true once a byte of any response has arrived.
func (c *listConnection) exchange(request *http.Request) (response *http.Response, isAnswered bool, err error) {
	c.limited.N = maxResponseSize
	if err := cmp.Or(request.Write(c.writer), c.writer.Flush()); err != nil {
		return nil, false, err
	}
	if _, err := c.reader.Peek(1); err != nil {
		return nil, false, err
	}
	for err == nil && (response == nil || response.StatusCode < http.StatusOK) {
		response, err = http.ReadResponse(c.reader, request)
	}
	return response, true, err
}

// takeIdle returns the connection to origin that was used last, or nil. Input on an idle connection is its end, or is no
// response to the next request.
func (t *listTransport) takeIdle(origin string) *listConnection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, connection := range slices.Backward(t.idle) {
		if connection.origin != origin {
			continue
		}
		t.idle = slices.Delete(t.idle, index, index+1)
		if plain, ok := connection.socket.(*rawsocket.Conn); !ok || !plain.DiscardInput() {
			return connection
		}
		connection.socket.Close()
	}
	return nil
}

func (t *listTransport) putIdle(connection *listConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	connection.idleSince, t.idle = time.Now(), append(t.idle, connection)
	if !t.isExpiring {
		t.isExpiring = true
		time.AfterFunc(t.template.IdleConnTimeout, t.expireIdle)
	}
}

// expiryBatchDivisor gives the part of the idle timeout by which a connection can be closed early, with older ones.
const expiryBatchDivisor = 8

func (t *listTransport) expireIdle() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	timeout := t.template.IdleConnTimeout
	t.closeIdleLocked(timeout - timeout/expiryBatchDivisor)
	if t.isExpiring = len(t.idle) > 0; t.isExpiring {
		time.AfterFunc(timeout-time.Since(t.idle[0].idleSince), t.expireIdle)
	}
}

func (t *listTransport) closeIdleLocked(minIdleTime time.Duration) {
	t.idle = slices.DeleteFunc(t.idle, func(connection *listConnection) bool {
		isExpired := time.Since(connection.idleSince) >= minIdleTime
		if isExpired {
			connection.socket.Close()
		}
		return isExpired
	})
}

// CloseIdleConnections closes those of the template too.
func (t *listTransport) CloseIdleConnections() {
	t.template.CloseIdleConnections()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.closeIdleLocked(0)
}

// listBody is the body of a response. Its connection is reused only after all of it has been read.
type listBody struct {
	ctx              context.Context
	source           io.Reader
	transport        *listTransport
	stopCancellation func() bool
	isReusable       bool
	// connection is nil once it is released. err is then the result of every Read.
	connection *listConnection
	err        error
}

func (b *listBody) Read(buffer []byte) (count int, _ error) {
	if b.connection == nil {
		return 0, cmp.Or(b.err, http.ErrBodyReadAfterClose)
	}
	count, b.err = b.source.Read(buffer)
	if b.err != nil {
		isComplete := b.err == io.EOF //nolint:errorlint // as io.Reader specifies
		b.release(isComplete && b.isReusable)
		if !isComplete {
			b.err = cmp.Or(context.Cause(b.ctx), b.err)
		}
	}
	return count, b.err
}

func (b *listBody) Close() error {
	b.release(false)
	return nil
}

func (b *listBody) release(isReusable bool) {
	switch connection := b.connection; {
	case connection == nil:
	case b.stopCancellation() && isReusable && connection.reader.Buffered() == 0:
		b.transport.putIdle(connection)
	default:
		connection.socket.Close()
	}
	b.connection = nil
}
