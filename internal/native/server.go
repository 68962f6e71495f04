package native

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/overload"
	"github.com/loxbridge/ringcache/internal/timeouts"
	"github.com/loxbridge/ringcache/internal/usage"
)

// ReadTimeout is the longest that a worker holds a stat, a read or a page, for a lease or for the store.
const ReadTimeout = timeouts.NativeRead

// ErrDraining means that the worker did nothing, and that another worker must get the mutation.
var ErrDraining = &object.Error{Code: "Draining", Status: 503, Message: "the worker is draining and accepts no mutation"}

// ServerConfig is the configuration of a Server.
type ServerConfig struct {
	Service Service
	Cached  CachedService
	// Views and Copies can be nil.
	Views  ViewService
	Copies CopyService
	// Relay is the worker's router. If it is nil, relayed calls are served like others.
	Relay Relay
	Keys  auth.KeySource
	// PeerSecret authenticates other workers, which may make every call. If it is empty, no peer is accepted.
	PeerSecret string
	Cluster    rpc.ClusterIdentity
	// DirectoryID is that of the worker's ring.Member.
	DirectoryID uint64
	TLS         *tls.Config
	// OnPeerMessage runs in the read loop of the sender's connection, and owns payload.
	OnPeerMessage func(payload []byte)
	// TryPeerMessage is that of rpc.ServerConfig.
	TryPeerMessage func(payload []byte) bool
	// Overload, if it is not nil, refuses late stats and reads. It exempts the later blocks of a read, listings and
	// mutations, whose refusal would waste work already done.
	Overload *overload.Controller
	// RefuseMiss, if it is not nil, returns the error of a stat or read that the worker has no capacity for, or nil. It must not block.
	RefuseMiss func(path object.Path, caller object.Caller, now clock.Time) error
	// Usage can be nil.
	Usage *usage.Meter
	rpc.Limits
	Logger *slog.Logger
}

// Server serves a worker over the native protocol.
type Server struct {
	config        ServerConfig
	transport     *rpc.Server
	adminHandlers map[string]adminHandler
	hotPaths      hotPathDetector
	branches      branchSet
	rings         ringHistory

	latencies   [methodCount]usage.Histogram
	errorCounts [methodCount]atomic.Int64

	drainMutex sync.RWMutex
	isDraining bool
	mutations  sync.WaitGroup
}

// NewServer returns a server that runs until Close.
func NewServer(config ServerConfig) *Server {
	s := &Server{config: config, adminHandlers: map[string]adminHandler{}}
	s.transport = rpc.NewServer(rpc.ServerConfig{
		Keys: config.Keys, PeerSecret: config.PeerSecret, TLS: config.TLS, OnPeerMessage: config.OnPeerMessage,
		Overload: config.Overload, SheddableMethods: []uint8{methodStat, methodRead, methodReadHits, methodStatInViews},
		AcceptsCluster: s.acceptsCluster, WorkerIdentity: config.Cluster.Narrow(config.DirectoryID),
		TryPeerMessage: config.TryPeerMessage, Usage: config.Usage, Limits: config.Limits, Logger: config.Logger,
	}, (*handler)(s))
	s.registerStoreQuery()
	if config.Relay != nil {
		s.registerRingWatch()
	}
	return s
}

// Serve accepts plain TCP connections until Close, and then returns nil.
func (s *Server) Serve(listener net.Listener) error { return s.transport.Serve(listener) }

// LeavePoller is that of rpc.Server.
func (s *Server) LeavePoller() { s.transport.LeavePoller() }

// Drain refuses new mutations with ErrDraining, and waits until the accepted ones have been answered.
// Reads and peer messages continue.
func (s *Server) Drain(ctx context.Context) error {
	s.drainMutex.Lock()
	s.isDraining = true
	s.drainMutex.Unlock()
	drained := make(chan struct{})
	go func() {
		s.mutations.Wait()
		close(drained)
	}()
	select {
	case <-drained:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// admitMutation counts a mutation until its response has been written. A worker that is out of the ring refuses it,
// since it may lack the store or a route to the owner.
func (s *Server) admitMutation(request *rpc.Request) error {
	_, err := s.config.Service.GetRing(context.Background())
	if err != nil {
		return ErrDraining
	}
	s.drainMutex.RLock()
	defer s.drainMutex.RUnlock()
	if s.isDraining {
		return ErrDraining
	}
	s.mutations.Add(1)
	request.AfterReply = s.mutations.Done
	return nil
}

// Close closes the listeners and connections, cancels the calls in flight and waits for them.
func (s *Server) Close() { s.transport.Close() }

// Stats holds the gauges of a Server and its counts since it started.
type Stats struct {
	rpc.Stats
	// Calls and Errors are by method name. They leave out the hits, which InlineCalls counts.
	Calls, Errors map[string]int64
	// Latencies has the methods that have been called, and HitMethodName.
	Latencies map[string]usage.Latencies
}

// GetStats returns the current counters.
func (s *Server) GetStats() Stats {
	stats := Stats{Stats: s.transport.GetStats(), Calls: map[string]int64{}, Errors: map[string]int64{}}
	stats.Latencies = map[string]usage.Latencies{HitMethodName: s.config.Usage.GetHitLatencies()}
	for method, name := range methodNames {
		latencies := s.latencies[method].GetLatencies()
		if stats.Calls[name], stats.Errors[name] = int64(latencies.Count()), s.errorCounts[method].Load(); stats.Calls[name] > 0 {
			stats.Latencies[name] = latencies
		}
	}
	return stats
}
