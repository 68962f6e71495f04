package store

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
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
// worker's refreshes, those wake-ups cost more than the pages do (journal/shared-store-connections.md).
//
// Its connections and those of others are one pool: neither dials while the other has an idle connection. So a store that
// refuses new connections affects all kinds of request alike (journal/bugs/worker-without-store-connections.md).
type listTransport struct {
	// template has the settings, and dials only new connections.
	template *http.Transport
	// others sends all other requests, and those that need a proxy. It keeps the connections that it takes.
	others *http.Transport

	mutex sync.Mutex
	// idle is in order of idleSince. A timer is set while isExpiring.
	idle       []*listConnection
	isExpiring bool
}

func newListTransport(template *http.Transport) *listTransport {
	t := &listTransport{template: template, others: template.Clone()}
	t.others.Proxy = t.getProxy
	t.others.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		return t.dialForOthers(ctx, origin{address, false})
	}
	t.others.DialTLSContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		return t.dialForOthers(ctx, origin{address, true})
	}
	return t
}

// idleOnlyKey is in the context of a request that fails with errNoIdleConnection instead of dialing.
type idleOnlyKey struct{}

var errNoIdleConnection = errors.New("no connection is idle")

type origin struct {
	address  string
	isSecure bool
}

// listSocket is a socket that a listTransport has dialed.
type listSocket struct {
	net.Conn
	// transfers is Conn, or for TCP a rawsocket.Conn, whose system calls do not wake the scheduler's monitor thread.
	transfers io.ReadWriter
}

func (s listSocket) Read(buffer []byte) (int, error)  { return s.transfers.Read(buffer) }
func (s listSocket) Write(buffer []byte) (int, error) { return s.transfers.Write(buffer) }

// ReadFrom keeps that of an uploadConnection.
func (s listSocket) ReadFrom(source io.Reader) (int64, error) { return io.Copy(s.Conn, source) }

// maxResponseSize bounds the head and the encoded body of a response together.
const maxResponseSize = 2 * maxListResponseSize

type listConnection struct {
	origin origin
	// stream is socket, or TLS over it.
	socket    listSocket
	stream    net.Conn
	limited   io.LimitedReader
	reader    *bufio.Reader
	writer    *bufio.Writer
	idleSince time.Time
}

// RoundTrip implements http.RoundTripper, with the hooks GetConn and GotConn of httptrace. It gives the latter no Conn.
func (t *listTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if proxy, err := t.getProxy(request); proxy != nil || err != nil {
		return t.others.RoundTrip(request)
	}
	ctx, target := request.Context(), getOrigin(request.URL)
	trace := cmp.Or(httptrace.ContextClientTrace(ctx), new(httptrace.ClientTrace))
	for ctx.Err() == nil {
		if trace.GetConn != nil {
			trace.GetConn(request.URL.Host)
		}
		connection := t.takeIdle(target)
		isReused := connection != nil
		if !isReused {
			response, err := t.others.RoundTrip(request.WithContext(context.WithValue(ctx, idleOnlyKey{}, true)))
			if !errors.Is(err, errNoIdleConnection) {
				return response, err
			}
			if connection, err = t.dial(ctx, target); err != nil {
				return nil, cmp.Or(context.Cause(ctx), err)
			}
		}
		if trace.GotConn != nil {
			trace.GotConn(httptrace.GotConnInfo{Reused: isReused})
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

// wasUsedForListing reports whether a connection that net/http takes for new has come from the idle ones of a listTransport.
func wasUsedForListing(stream net.Conn) bool {
	if secured, ok := stream.(*tls.Conn); ok {
		stream = secured.NetConn()
	}
	_, ok := stream.(listSocket)
	return ok
}

func (t *listTransport) getProxy(request *http.Request) (proxy *url.URL, err error) {
	if t.template.Proxy != nil {
		proxy, err = t.template.Proxy(request)
	}
	return proxy, err
}

func getOrigin(location *url.URL) origin {
	isSecure, port := location.Scheme == "https", "80"
	if isSecure {
		port = "443"
	}
	return origin{net.JoinHostPort(location.Hostname(), cmp.Or(location.Port(), port)), isSecure}
}

// dialForOthers is the dial function of others, which has no idle connection.
func (t *listTransport) dialForOthers(ctx context.Context, target origin) (net.Conn, error) {
	if ctx.Value(idleOnlyKey{}) != nil {
		return nil, errNoIdleConnection
	}
	if connection := t.takeIdle(target); connection != nil {
		return connection.stream, nil
	}
	socket, err := t.template.DialContext(ctx, "tcp", target.address)
	if err != nil {
		return nil, err
	}
	return t.secureSocket(ctx, target, socket)
}

func (t *listTransport) dial(ctx context.Context, target origin) (*listConnection, error) {
	dialed, err := t.template.DialContext(ctx, "tcp", target.address)
	if err != nil {
		return nil, err
	}
	c := &listConnection{origin: target, socket: listSocket{dialed, dialed}}
	if plain, ok := dialed.(uploadConnection); ok {
		c.socket.transfers = rawsocket.Wrap(plain.TCPConn)
	}
	if c.stream, err = t.secureSocket(ctx, target, c.socket); err != nil {
		return nil, err
	}
	c.limited.R = c.stream
	c.reader, c.writer = bufio.NewReader(&c.limited), bufio.NewWriter(c.stream)
	return c, nil
}

// secureSocket returns TLS over socket if target needs that, and otherwise socket. It closes socket after an error.
func (t *listTransport) secureSocket(ctx context.Context, target origin, socket net.Conn) (net.Conn, error) {
	if !target.isSecure {
		return socket, nil
	}
	host, _, _ := net.SplitHostPort(target.address)
	config := cmp.Or(t.template.TLSClientConfig.Clone(), new(tls.Config))
	config.ServerName = cmp.Or(config.ServerName, host)
	if timeout := t.template.TLSHandshakeTimeout; timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	secured := tls.Client(socket, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return secured, nil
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

// takeIdle returns the connection to target that was used last, or nil. Input on an idle connection is its end, or is no
// response to the next request.
func (t *listTransport) takeIdle(target origin) *listConnection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, connection := range slices.Backward(t.idle) {
		if connection.origin != target {
			continue
		}
		t.idle = slices.Delete(t.idle, index, index+1)
		if plain, ok := connection.socket.transfers.(*rawsocket.Conn); !ok || !plain.DiscardInput() {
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

// CloseIdleConnections closes those of others too.
func (t *listTransport) CloseIdleConnections() {
	t.others.CloseIdleConnections()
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
