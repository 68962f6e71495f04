// Package http1 is the HTTP/1.1 server under the S3 endpoint. A request without a body costs one read and one write
// system call, no allocation and no timer, and an idle plain connection holds no buffer. It never cleans a path, and
// it cancels a request's context when the client disconnects. journal/http-server.md compares it with other servers.
package http1

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/system/descriptors"
	"github.com/loxbridge/ringcache/internal/system/rawsocket"
)

// Handler serves the requests of one connection, one at a time.
type Handler interface {
	// Serve writes one response, or calls Exchange.Abort.
	Serve(exchange *Exchange)
	// Reject writes the response for ErrMalformed, ErrUnknownCoding, ErrHeadTooLarge or ErrTooManyConnections.
	Reject(exchange *Exchange, err error)
}

// Timeouts bound how long a client can hold a connection without progress.
type Timeouts struct {
	// Idle is the time between two requests, and Head the time to complete a request head or a TLS handshake.
	Idle, Head time.Duration
	// Transfer is the time that the server waits for each transferUnit of a request or response body.
	Transfer time.Duration
}

// DefaultTimeouts outlast the 90 s for which common clients keep an idle connection.
var DefaultTimeouts = Timeouts{Idle: 5 * time.Minute, Head: 10 * time.Second, Transfer: time.Minute}

const (
	// tickInterval is the resolution of timeouts. They count ticks, so a paused process does not expire its clients.
	tickInterval = 250 * time.Millisecond
	transferUnit = 1 << 20
	// lingerTimeout bounds the discarding of unread input before a close, which would otherwise reset the connection
	// and destroy the response.
	lingerTimeout = 5 * time.Second
	// drainIdleTimeout is how long an idle connection stays open during Shutdown, for a request already on its way.
	drainIdleTimeout = 500 * time.Millisecond
	// maxRejectedConnections is how many connections beyond MaxConnections get a response instead of a reset.
	maxRejectedConnections = 1024
)

// Server is an HTTP/1.1 server. Set every exported field except TLS before Serve.
type Server struct {
	NewHandler     func(connection *Connection) Handler
	TLS            *tls.Config
	MaxConnections int
	Timeouts       Timeouts
	Logger         *slog.Logger

	tick atomic.Int64
	// isDraining ends each connection after its next response. isShutDown also refuses new ones.
	isDraining, isShutDown atomic.Bool
	// acceptMutex is taken before mutex. Drain holds it to pause accepting.
	acceptMutex sync.Mutex
	goroutines  sync.WaitGroup
	tlsOnce     sync.Once
	initialTLS  *tls.Config

	mutex       sync.Mutex
	listeners   []net.Listener
	connections map[*Connection]struct{}
	isSweeping  bool
}

// Serve accepts TCP connections until Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	s.mutex.Lock()
	s.listeners = append(s.listeners, listener)
	s.mutex.Unlock()
	for !s.isShutDown.Load() {
		accepted, err := listener.Accept()
		switch socket, isTCP := accepted.(*net.TCPConn); {
		case isTCP:
			s.startConnection(socket)
		case err == nil:
			return errors.Join(fmt.Errorf("listener returned %T, expected *net.TCPConn", accepted), accepted.Close())
		case s.isDraining.Load() && errors.Is(err, net.ErrClosed):
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // for example, no file descriptor is free
			s.Logger.Warn("accept failed", "address", listener.Addr(), "error", err)
			time.Sleep(tickInterval)
		}
	}
	return nil
}

func (s *Server) startConnection(socket *net.TCPConn) {
	s.acceptMutex.Lock()
	defer s.acceptMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	raw, err := socket.SyscallConn()
	class := descriptors.Reserved
	if err == nil {
		class = descriptors.ClassifySocket(raw)
	}
	if class == descriptors.Reserved || s.isShutDown.Load() || len(s.connections) >= s.MaxConnections+maxRejectedConnections {
		socket.Close()
		return
	}
	connection := &Connection{server: s, socket: rawsocket.Wrap(socket), raw: raw}
	connection.stream = connection.socket
	connection.ctx, connection.cancel = context.WithCancel(context.Background())
	connection.isRejected = class != descriptors.Client || len(s.connections) >= s.MaxConnections
	connection.setTimeout(s.Timeouts.Head)
	if s.connections == nil {
		s.connections = map[*Connection]struct{}{}
	}
	s.connections[connection] = struct{}{}
	if !s.isSweeping {
		s.isSweeping = true
		go s.runSweeper()
	}
	s.goroutines.Go(func() {
		connection.serve()
		if connection.OnClose != nil {
			connection.OnClose()
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, connection)
	})
}

// runSweeper enforces timeouts and detects disconnected clients until no connection is left.
func (s *Server) runSweeper() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for isSweeping := true; isSweeping; {
		<-ticker.C
		tick := s.tick.Add(1)
		rawsocket.Sweep(&s.mutex, s.connections, func(connection *Connection) { connection.checkState(tick) })
		s.mutex.Lock()
		isSweeping = len(s.connections) > 0
		s.isSweeping = isSweeping
		s.mutex.Unlock()
	}
}

// ConnectionCount returns the number of open connections.
func (s *Server) ConnectionCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}

// Shutdown stops accepting, closes each connection after its next response or once it is idle, and waits for the
// handlers. When ctx ends it closes the remaining connections, which cancels their requests, and returns ctx's error.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mutex.Lock()
	s.isDraining.Store(true)
	s.isShutDown.Store(true)
	for _, listener := range s.listeners {
		listener.Close()
	}
	s.mutex.Unlock()
	stop := context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for connection := range s.connections {
			connection.interrupt()
		}
	})
	s.goroutines.Wait()
	if stop() {
		return nil
	}
	return ctx.Err()
}
