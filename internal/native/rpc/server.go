package rpc

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/overload"
	"github.com/loxbridge/ringcache/internal/system/rawsocket"
	"github.com/loxbridge/ringcache/internal/system/tlsqueue"
	"github.com/loxbridge/ringcache/internal/usage"
)

// The default limits of a server.
const (
	DefaultMaxConnections   = 32768
	DefaultMaxInFlight      = 32768
	DefaultMaxBufferedBytes = 256 << 20
)

const (
	// maxCallsPerConnection limits the calls in Handler.Serve for one connection.
	maxCallsPerConnection = 4096
	maxIdleGoroutines     = 64
)

// Request is one call, as a Handler sees it.
type Request struct {
	Caller  *auth.Key
	Method  uint8
	Payload []byte
	// Now is a clock reading taken after the request arrived.
	Now clock.Time
	// IsFirst and IsLast give the position of the request among those that arrived in one read.
	IsFirst, IsLast bool
	// Body is nil unless the call is a stream. The first Read tells the client to send it.
	Body Body
	// AfterReply, if Handler.Serve sets it, runs once the response has been written.
	AfterReply func()
	// Usage is that of the connection, or nil for a peer. The handler notes the Path and BodySize that it has parsed, for it.
	Usage    *usage.Tally
	Path     object.Path
	BodySize int64
}

// IsFromPeer reports whether the caller proved the peer secret.
func (r *Request) IsFromPeer() bool { return r.Caller.IsPeer }

// SetForwardedKeyID names the access key for which a peer makes the call. It ignores that of a client.
func (r *Request) SetForwardedKeyID(keyID string) {
	if r.IsFromPeer() && keyID != "" {
		r.Caller = &auth.Key{ID: keyID, IsPeer: true, Grants: r.Caller.Grants}
	}
}

// Reply is a successful response.
type Reply struct {
	// Head is an empty buffer to which the handler appends under 64 KiB of metadata.
	Head []byte
	// Data is sent without a copy if it is large. Owner, if it is not nil, is released afterwards.
	Data  []byte
	Owner interface{ Release() }
	// Refusal, if Handler.TryServe sets it, is sent in place of a response.
	Refusal error
}

func (r *Reply) release() {
	if r.Owner != nil {
		r.Owner.Release()
	}
	r.Head, r.Data, r.Owner = r.Head[:0], nil, nil
}

// Handler serves calls.
type Handler interface {
	// TryServe runs in a read loop that many connections can share, so it must not keep its arguments, or block before
	// it has called Server.LeavePoller. If it returns false, it has left reply unchanged, and Serve gets the request.
	TryServe(request *Request, reply *Reply) bool
	// Serve runs on its own goroutine. ctx ends when the client cancels the call or disconnects.
	Serve(ctx context.Context, request *Request, reply *Reply) error
}

// Limits bound what clients can make a server hold. A zero field has its default.
type Limits struct {
	// MaxConnections limits the connections of clients. Those of peers have no limit.
	MaxConnections int
	// MaxInFlight limits the calls that TryServe did not answer. Further ones get ErrOverloaded.
	MaxInFlight int
	// MaxBufferedBytes limits large requests in flight plus responses that wait behind another on their connection.
	MaxBufferedBytes int64
	// WriteTimeout (default 15 s) is how long one write may block before the server closes the connection.
	WriteTimeout time.Duration
}

// ServerConfig is the configuration of a Server.
type ServerConfig struct {
	Keys auth.KeySource
	// PeerSecret authenticates other workers. If it is empty, the server accepts no peer.
	PeerSecret string
	// AcceptsCluster checks the DialConfig.Cluster of each caller that has one. If it is nil, they are all refused.
	AcceptsCluster func(ClusterIdentity) bool
	// WorkerIdentity is what the later connections of a caller without a DialConfig.Cluster expect.
	WorkerIdentity ClusterIdentity
	TLS            *tls.Config
	// OnPeerMessage runs in the read loop of the sender's connection, and owns payload.
	OnPeerMessage func(payload []byte)
	// TryPeerMessage, if it is not nil, can get a small message first. It must not block. If it returns false, it has
	// done nothing.
	TryPeerMessage func(payload []byte) bool
	// Overload, if it is not nil, refuses late calls of SheddableMethods with ErrOverloaded.
	Overload         *overload.Controller
	SheddableMethods []uint8
	// Usage can be nil.
	Usage *usage.Meter
	Limits
	Logger *slog.Logger
}

// Stats holds the gauges of a server and its counts since it started.
type Stats struct {
	Connections, InFlight, BufferedBytes int64
	// InlineCalls counts the calls answered by Handler.TryServe.
	InlineCalls, SentBytes                          int64
	ShedCalls, FailedHandshakes, StalledConnections int64
}

// Server serves authenticated connections.
type Server struct {
	config  ServerConfig
	handler Handler
	ctx     context.Context
	cancel  context.CancelFunc
	tasks   sync.WaitGroup
	// idleGoroutines passes a task to a goroutine that has finished another.
	idleGoroutines chan func()
	idleCount      atomic.Int32

	// hasSmallWrites is true if a response without uncopied data was written since the last one with it.
	hasSmallWrites atomic.Bool

	inFlight, bufferedBytes                         atomic.Int64
	shedCalls, failedHandshakes, stalledConnections atomic.Int64

	callShares, connectionShares *auth.Shares

	// initialTLS selects config.TLS or queuedTLS for each handshake. It is nil for plain TCP.
	initialTLS *tls.Config
	queuedTLS  tlsqueue.Config

	poller          *rawsocket.Poller
	sweeper         sweeper
	versionLogLimit rate.Sometimes

	mutex       sync.Mutex
	connections map[*serverConnection]struct{}
	// unidentified has a *serverConnection for each such connection, oldest first. See connectionSlot.
	unidentified list.List
	clientCount  int
	closedStats  Stats // of the connections that have ended
}

// NewServer returns a server that runs until Close.
func NewServer(config ServerConfig, handler Handler) *Server {
	config.MaxConnections = cmp.Or(config.MaxConnections, DefaultMaxConnections)
	config.MaxInFlight = cmp.Or(config.MaxInFlight, DefaultMaxInFlight)
	config.MaxBufferedBytes = cmp.Or(config.MaxBufferedBytes, DefaultMaxBufferedBytes)
	config.WriteTimeout = cmp.Or(config.WriteTimeout, 15*time.Second)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	s := &Server{
		config: config, handler: handler, connections: map[*serverConnection]struct{}{}, idleGoroutines: make(chan func()),
		callShares: auth.NewShares(config.Keys), connectionShares: auth.NewShares(config.Keys),
		versionLogLimit: rate.Sometimes{Interval: 10 * time.Second},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if config.TLS != nil {
		s.config.TLS = shareTickets(config.TLS)
		s.initialTLS, s.queuedTLS = &tls.Config{GetConfigForClient: s.getTLSConfig}, tlsqueue.NewConfig(s.config.TLS)
	}
	s.poller = rawsocket.NewPoller()
	s.sweeper = sweeper{connections: map[*serverConnection]struct{}{}, wake: make(chan struct{}, 1)}
	s.tasks.Go(func() { s.sweeper.run(s.ctx) })
	return s
}

// Serve accepts plain TCP connections until Close, and then returns nil. It closes listener.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	defer context.AfterFunc(s.ctx, func() { listener.Close() })()
	for {
		s.waitForUnidentifiedSlot()
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.startConnection(rawsocket.Wrap(socket.(*net.TCPConn)))
		case s.ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // such as no free file descriptor
			s.config.Logger.Warn("cannot accept a native connection", "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (s *Server) logConnectionError(client net.Addr, err error) {
	_, hasOtherVersion := errors.AsType[*VersionError](err)
	switch {
	case hasOtherVersion: // A client of another release retries several times a second.
		s.versionLogLimit.Do(func() { s.config.Logger.Warn("native connection refused", "client", client, "error", err) })
	case errors.Is(err, object.ErrAccessDenied):
		s.config.Logger.Warn("native connection denied", "client", client, "error", err)
	case !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed):
		s.config.Logger.Debug("native connection failed", "client", client, "error", err)
	}
}

// startTask runs task on another goroutine. It reuses one if it can, because growing a new goroutine's stack costs
// more than serving a cached page.
func (s *Server) startTask(task func()) {
	select {
	case s.idleGoroutines <- task:
	default:
		s.tasks.Go(func() {
			for next := task; next != nil; {
				next()
				if s.idleCount.Add(1) > maxIdleGoroutines {
					next = nil
				} else {
					select {
					case next = <-s.idleGoroutines:
					case <-s.ctx.Done():
						next = nil
					}
				}
				s.idleCount.Add(-1)
			}
		})
	}
}

// GetStats returns the current counters.
func (s *Server) GetStats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := s.closedStats
	for connection := range s.connections {
		connection.addStats(&stats)
	}
	stats.Connections, stats.InFlight, stats.BufferedBytes = int64(len(s.connections)), s.inFlight.Load(), s.bufferedBytes.Load()
	stats.ShedCalls, stats.FailedHandshakes, stats.StalledConnections = s.shedCalls.Load(), s.failedHandshakes.Load(), s.stalledConnections.Load()
	return stats
}

// Close closes the listeners and connections, and waits for the handlers.
func (s *Server) Close() {
	s.mutex.Lock()
	s.cancel()
	for connection := range s.connections {
		connection.close()
	}
	s.mutex.Unlock()
	s.tasks.Wait()
	s.poller.Close()
}

// LeavePoller keeps other connections from waiting for a Handler.TryServe that is about to block. Any goroutine may call it.
func (s *Server) LeavePoller() { s.poller.Leave() }
