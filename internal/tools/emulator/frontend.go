package emulator

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3server"
	"github.com/loxbridge/ringcache/internal/tools/emulator/storage"
)

const (
	shardDialTimeout = 3 * time.Second
	// shardPingTimeout replaces a connection that a partition has silenced, which TCP would resume long after it heals.
	shardPingTimeout  = 5 * time.Second
	shardPollInterval = 200 * time.Millisecond
)

// FrontendConfig is the configuration of a Frontend.
type FrontendConfig struct {
	// ShardAddresses are the host:port of every shard, in the order of their indexes.
	ShardAddresses []string
	// Key signs S3 requests, and authenticates the frontend to the shards.
	Key                 *auth.Key
	AllowAnonymousReads bool
	// MaxShardDelay is the queueing at a shard beyond which its requests get 503 SlowDown. 0 disables that.
	MaxShardDelay time.Duration
	// Control is the prefix whose requests MaxShardDelay does not refuse (default DefaultControl).
	Control object.Path
	Logger  *slog.Logger
}

// Frontend is a stateless S3 endpoint of a sharded store. Each request is decided by the shard that holds its top prefix,
// so every frontend serves the same state. The frontend only generates the procedural entries and bytes of the answer.
type Frontend struct {
	*s3server.Server
	config FrontendConfig
	// calls multiplexes the requests that wait out their latency on one connection to each shard. uploads has a
	// connection for each body, so that a held one cannot use up a shared flow-control window.
	calls, uploads *http.Transport
	// probes has one element for each shard.
	probes                 []backlogProbe
	failureLog, backlogLog rate.Sometimes
}

// NewFrontend waits until every shard answers, and returns an error if one has another key or index.
func NewFrontend(ctx context.Context, config FrontendConfig) (*Frontend, error) {
	for _, address := range config.ShardAddresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("shard address is %q, expected HOST:PORT", address)
		}
	}
	config.Control = cmp.Or(config.Control, DefaultControl)
	dial := (&net.Dialer{Timeout: shardDialTimeout}).DialContext
	f := &Frontend{
		config: config, probes: make([]backlogProbe, len(config.ShardAddresses)),
		failureLog: rate.Sometimes{Interval: 5 * time.Second}, backlogLog: rate.Sometimes{Interval: 5 * time.Second},
		uploads: &http.Transport{
			DialContext: dial, DisableCompression: true, MaxIdleConnsPerHost: 64, IdleConnTimeout: 10 * time.Second,
		},
		calls: &http.Transport{
			DialContext: dial, DisableCompression: true, MaxConnsPerHost: 1, Protocols: new(http.Protocols),
			HTTP2: &http.HTTP2Config{SendPingTimeout: shardPingTimeout, PingTimeout: shardPingTimeout},
		},
	}
	f.calls.Protocols.SetUnencryptedHTTP2(true)
	if err := f.runOnShards(func(shardIndex int) error { return f.waitForShard(ctx, shardIndex) }); err != nil {
		return nil, err
	}
	f.Server = s3server.New(s3server.Config{
		Backend: shardedBackend{f}, Keys: auth.Keyring{config.Key.ID: config.Key},
		AllowAnonymousReads: config.AllowAnonymousReads,
		BeforeOperation:     f.admitRequest, MaxActiveRequests: math.MaxInt, Logger: config.Logger,
		Routes: map[string]http.Handler{controlPath: f.newControlHandler()},
	})
	return f, nil
}

// Close drops every connection.
func (f *Frontend) Close() error {
	defer f.calls.CloseIdleConnections()
	defer f.uploads.CloseIdleConnections()
	return f.Server.Close()
}

func (f *Frontend) waitForShard(ctx context.Context, shardIndex int) error {
	for {
		_, err := f.callShard(ctx, shardIndex, shardCall{}, nil)
		if !errors.Is(err, s3server.ErrDropConnection) {
			return err
		}
		if err := clock.Sleep(ctx, shardPollInterval); err != nil {
			return err
		}
	}
}

// admitRequest counts DeleteObjects once. Every other request is counted with its call.
func (f *Frontend) admitRequest(ctx context.Context, operation s3server.Operation, path object.Path) (err error) {
	if operation == s3server.DeleteObjects {
		_, err = f.callOwningShard(ctx, shardCall{Path: path}, nil)
	}
	return err
}

func (f *Frontend) findShardIndex(path object.Path) int {
	return storage.FindShardIndex(path, len(f.config.ShardAddresses))
}

// runOnShards calls run for every shard at once, and returns the first error.
func (f *Frontend) runOnShards(run func(shardIndex int) error) error {
	var group errgroup.Group
	for shardIndex := range f.config.ShardAddresses {
		group.Go(func() error { return run(shardIndex) })
	}
	return group.Wait()
}

// callOwningShard sends the S3 request of ctx to the shard that holds call.Path.
func (f *Frontend) callOwningShard(ctx context.Context, call shardCall, upload io.Reader) (shardReply, error) {
	call.Operation = s3server.GetOperation(ctx)
	return f.callShard(ctx, f.findShardIndex(call.Path), call, upload)
}

// callOthers sends call to the shards that do not hold call.Path. The other element of the result is zero.
func (f *Frontend) callOthers(ctx context.Context, call shardCall, ignored error) ([]shardReply, error) {
	replies := make([]shardReply, len(f.config.ShardAddresses))
	return replies, f.runOnShards(func(shardIndex int) (err error) {
		if shardIndex != f.findShardIndex(call.Path) {
			replies[shardIndex], err = f.callShard(ctx, shardIndex, call, nil)
		}
		if errors.Is(err, ignored) {
			return nil
		}
		return err
	})
}

func (f *Frontend) callShard(ctx context.Context, shardIndex int, call shardCall, upload io.Reader) (shardReply, error) {
	reply, download, err := f.openCall(ctx, shardIndex, call, upload)
	if err == nil {
		discardBody(download)
	}
	return reply, err
}

// discardBody reads to the end, so that the stream is not reset. The reply before it is complete, so errors do not matter.
func discardBody(body io.ReadCloser) {
	_, _ = io.Copy(io.Discard, body)
	_ = body.Close()
}

// readCloser is a reader with any Close function.
type readCloser struct {
	io.Reader
	close func() error
}

func (r readCloser) Close() error { return r.close() }

// openCall returns the reply and, unless there is an error, the bytes after it. If the shard does not answer, the S3
// client gets no answer either.
func (f *Frontend) openCall(
	ctx context.Context, shardIndex int, call shardCall, upload io.Reader,
) (reply shardReply, download io.ReadCloser, err error) {
	if err := f.checkBacklog(shardIndex, &call); err != nil {
		return reply, nil, err
	}
	sentAt := clock.Now()
	request, err := f.newCallRequest(ctx, shardIndex, call)
	if err != nil {
		return reply, nil, err
	}
	transport := f.calls
	if upload != nil {
		released := make(chan struct{})
		transport, request.ContentLength = f.uploads, -1 // The last chunk confirms that upload ended without an error.
		request.Body = readCloser{upload, sync.OnceValue(func() error { close(released); return nil })}
		defer func() { <-released }() // The transport can still be reading when RoundTrip returns.
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return reply, nil, f.dropRequest(request, err)
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(response.Body, 500)) // The status is the error.
		return reply, nil, fmt.Errorf("shard %s answered %s: %s", request.Host, response.Status, bytes.TrimSpace(text))
	}
	decoder := callDecoder.NewDecoder(response.Body)
	if err := decoder.Decode(&reply); err != nil {
		return reply, nil, f.dropRequest(request, errors.Join(err, response.Body.Close()))
	}
	f.probes[shardIndex].recordAnswer(sentAt)
	if err := reply.getError(); err != nil {
		discardBody(response.Body)
		return reply, nil, err
	}
	return reply, readCloser{io.MultiReader(decoder.Buffered(), response.Body), response.Body.Close}, nil
}

func (f *Frontend) newCallRequest(ctx context.Context, shardIndex int, call shardCall) (*http.Request, error) {
	call.Shard = storage.Shard{Index: shardIndex, Count: len(f.config.ShardAddresses)}
	encoded, err := cbor.Marshal(&call)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost,
		"http://"+f.config.ShardAddresses[shardIndex]+callPath, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set(callHeader, base64.StdEncoding.EncodeToString(encoded))
	request.SetBasicAuth(f.config.Key.ID, f.config.Key.Secret)
	return request, nil
}

func (f *Frontend) dropRequest(request *http.Request, cause error) error {
	// An object.Error is that of the client's upload, such as a wrong checksum.
	if _, isUploadError := errors.AsType[*object.Error](cause); request.Context().Err() == nil && !isUploadError {
		f.failureLog.Do(func() { f.config.Logger.Warn("shard did not answer", "address", request.Host, "error", cause) })
	}
	return s3server.ErrDropConnection
}
