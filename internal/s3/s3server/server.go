package s3server

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/http1"
	"github.com/loxbridge/ringcache/internal/s3/s3api"
)

const defaultRegion = "us-east-1"

// Server is an S3 endpoint. It is also a prometheus.Collector.
type Server struct {
	config Config
	http   http1.Server

	keepAliveInterval               time.Duration
	calls                           sync.Pool
	documentBudget, versionBudget   *memoryBudget
	owners                          ownerTable
	parts                           partTable
	pages                           pageCache
	activeCount                     atomic.Int64
	requestShares, connectionShares *auth.Shares
	nextShard                       atomic.Uint32
	shards                          [statisticsShardCount]statistics
}

// New returns a server that is not yet listening.
func New(config Config) *Server {
	config.Region = cmp.Or(config.Region, defaultRegion)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.MaxActiveRequests = cmp.Or(config.MaxActiveRequests, DefaultMaxActiveRequests)
	config.VersionBufferBytes = max(config.VersionBufferBytes, 2*object.MaxQueryLength)
	config.Domains = append([]string{"localhost"}, config.Domains...)
	s := &Server{
		config: config, keepAliveInterval: defaultKeepAliveInterval,
		documentBudget: newMemoryBudget("XML request bodies", documentBudgetSize, keyBudgetSize),
		versionBudget:  newMemoryBudget("reads of earlier versions", config.VersionBufferBytes, config.VersionBufferBytes/2),
		requestShares:  auth.NewShares(config.Keys), connectionShares: auth.NewShares(config.Keys),
	}
	s.pages.pages, s.pages.freeBytes = map[pageKey]*encodedPage{}, config.PageCacheBytes
	signingKeys := new(s3api.SigningKeyCache)
	s.calls.New = func() any {
		shard := &s.shards[s.nextShard.Add(1)%statisticsShardCount]
		return &call{server: s, statistics: shard, verifier: s3api.Verifier{Keys: config.Keys, Cache: signingKeys}}
	}
	s.http = http1.Server{
		NewHandler:     s.newHandler,
		TLS:            config.TLS,
		MaxConnections: maxConnections,
		Timeouts:       http1.DefaultTimeouts,
		Logger:         config.Logger,
	}
	return s
}

// Serve accepts connections on a plain TCP listener until Shutdown or Close, and then returns nil.
func (s *Server) Serve(listener net.Listener) error { return s.http.Serve(listener) }

// Shutdown stops accepting, and waits for the requests in progress. When ctx ends it closes their connections.
func (s *Server) Shutdown(ctx context.Context) error { return s.http.Shutdown(ctx) }

// Drain is Shutdown, but keeps accepting while any request is in progress. From its call of onStart on, the caller may close a listener.
func (s *Server) Drain(ctx context.Context, onStart func()) error { return s.http.Drain(ctx, onStart) }

// Close closes every listener and connection, and waits for the handlers to return. It returns nil.
func (s *Server) Close() error {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = s.Shutdown(ctx) // The error can only be ctx's.
	return nil
}
