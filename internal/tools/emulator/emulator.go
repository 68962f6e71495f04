// Package emulator is a stand-in for Amazon S3 with its latency, its limits, and faults that are switched at run time.
package emulator

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3server"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator/storage"
)

// DefaultControl is the default control location of a ring.
const DefaultControl object.Path = "ringcache-control/"

// Config is the configuration of an Emulator.
type Config struct {
	DataDirectory string
	Storage       storage.Options
	// Keys sign S3 requests. A key with write access to every bucket may also use the control endpoints.
	Keys auth.Keyring
	// AllowAnonymousReads gives unsigned requests read access, for HTTP caches that cannot sign.
	AllowAnonymousReads bool
	// Buckets are created at start. The first is the bucket of a dataset that names none.
	Buckets []string
	// Control is the prefix whose requests are counted apart (default DefaultControl). Its bucket is created at start.
	Control  object.Path
	Datasets []dataset.Spec
	Settings Settings
	Logger   *slog.Logger
}

// Server is an Emulator or a Frontend.
type Server interface {
	// Serve accepts connections until Close.
	Serve(net.Listener) error
	Close() error
}

// Emulator is an S3 endpoint over durable local storage. With Config.Storage.Shard, it serves frontends instead.
type Emulator struct {
	config  Config
	storage *storage.Storage
	server  Server
	limits  atomic.Pointer[limits]
	faults  faultTable
	closing chan struct{}

	requestCounts, trashCounts                   [s3server.OperationCount]atomic.Int64
	throttledCount, controlCount, bytesServedSum atomic.Int64
}

// New opens the storage, and creates the configured buckets and datasets.
func New(config Config) (*Emulator, error) {
	config.Control = cmp.Or(config.Control, DefaultControl)
	e := &Emulator{config: config, closing: make(chan struct{})}
	if err := config.Settings.validate(config.Storage.Shard); err != nil {
		return nil, err
	}
	var err error
	if e.storage, err = storage.Open(config.DataDirectory, config.Storage); err != nil {
		return nil, err
	}
	e.replaceLimits(config.Settings)
	for _, bucket := range append([]string{config.Control.Bucket()}, config.Buckets...) {
		err = errors.Join(err, e.storage.EnsureBucket(bucket))
	}
	for _, spec := range config.Datasets {
		err = errors.Join(err, e.addDataset(spec))
	}
	if err != nil {
		return nil, errors.Join(err, e.storage.Close())
	}
	if config.Storage.Shard.Count > 0 {
		e.server = e.newShardServer()
		return e, nil
	}
	e.server = s3server.New(s3server.Config{
		Backend: backend{e}, Keys: config.Keys, AllowAnonymousReads: config.AllowAnonymousReads,
		BeforeOperation: e.admitRequest,
		Routes:          map[string]http.Handler{controlPath: e.newControlHandler()}, Logger: config.Logger,
		CheckSessionToken: e.checkSessionToken,
		MaxActiveRequests: math.MaxInt, // Only Settings.RequestRate causes a 503.
	})
	return e, nil
}

// Storage returns the objects without the emulated latency, limits, faults and counters.
func (e *Emulator) Storage() *storage.Storage { return e.storage }

// Serve accepts connections on listener until Close.
func (e *Emulator) Serve(listener net.Listener) error { return e.server.Serve(listener) }

// Close drops every connection and closes the storage. It must be called once.
func (e *Emulator) Close() error {
	close(e.closing)
	e.replaceLimits(Settings{})
	err := e.server.Close()
	e.faults.removeAll()
	return errors.Join(err, e.storage.Close())
}

func (e *Emulator) setSettings(settings Settings) error {
	if err := settings.validate(e.config.Storage.Shard); err != nil {
		return err
	}
	e.replaceLimits(settings)
	return nil
}

func (e *Emulator) replaceLimits(settings Settings) {
	e.storage.IsEncrypting.Store(settings.EncryptsWithKMS)
	e.storage.KeepsETagOnCopy.Store(settings.KeepsETagOnCopy)
	previous := e.limits.Swap(newLimits(settings))
	if previous != nil {
		close(previous.replaced)
	}
}

func (e *Emulator) addDataset(spec dataset.Spec) error {
	if spec.Bucket == "" && len(e.config.Buckets) > 0 {
		spec.Bucket = e.config.Buckets[0]
	}
	return e.storage.AddDataset(spec)
}

func isInTrash(path object.Path) bool {
	return strings.Contains(string(path), "/"+object.TrashDirectory+"/")
}

// admitRequest counts and throttles a request.
func (e *Emulator) admitRequest(ctx context.Context, operation s3server.Operation, path object.Path) error {
	current, isControl := e.limits.Load(), path.HasPrefix(e.config.Control)
	if !current.acceptConnection(ctx) {
		return s3server.ErrDropConnection
	}
	isTrash := isInTrash(path)
	switch {
	case isTrash:
		e.trashCounts[operation].Add(1)
	case isControl:
		e.controlCount.Add(1)
	default:
		e.requestCounts[operation].Add(1)
	}
	partition := e.config.Control
	if !isControl {
		partition = cmp.Or(current.SharedPrefixes.findPrefix(path), path.TopPrefix())
	}
	isAllowed := current.allowRequest(partition)
	if !isAllowed || operation == s3server.DeleteObjects { // runRequest delays the others.
		e.sleep(current.sampleRequestDelay())
	}
	if isAllowed {
		return nil
	}
	if !isControl && !isTrash {
		e.throttledCount.Add(1)
	}
	return object.ErrThrottled
}

// sleep ignores the request's context: as on S3, a received write takes effect although its client has disconnected.
func (e *Emulator) sleep(duration time.Duration) { sleepUnlessCancelled(duration, e.closing) }

func sleepUnlessCancelled(duration time.Duration, cancelled <-chan struct{}) {
	if duration <= 0 {
		return
	}
	select {
	case <-time.After(duration):
	case <-cancelled:
	}
}

// Stats are the counts since the emulator started.
type Stats struct {
	// Requests counts the authenticated requests outside the control location by S3 operation, throttled ones included.
	Requests map[string]int64 `json:"requests"`
	// Throttled counts those of Requests that were answered with 503 SlowDown.
	Throttled       int64 `json:"throttled"`
	ControlRequests int64 `json:"control_requests"`
	// TrashRequests counts the requests on names in a trash by S3 operation. They are in no other count.
	TrashRequests map[string]int64 `json:"trash_requests"`
	// BytesServed counts the object bytes sent from outside the control location.
	BytesServed int64 `json:"bytes_served"`
}

// SumRequests returns the sum of Requests.
func (s Stats) SumRequests() (sum int64) {
	for _, count := range s.Requests {
		sum += count
	}
	return sum
}

// GetStats returns the current counts.
func (e *Emulator) GetStats() Stats {
	stats := Stats{
		Requests: map[string]int64{}, Throttled: e.throttledCount.Load(), ControlRequests: e.controlCount.Load(),
		BytesServed: e.bytesServedSum.Load(), TrashRequests: map[string]int64{},
	}
	for operation := range s3server.OperationCount {
		if count := e.requestCounts[operation].Load(); count > 0 || (operation != s3server.Unknown && operation < s3server.Sync) {
			stats.Requests[operation.String()] = count
		}
		if count := e.trashCounts[operation].Load(); count > 0 {
			stats.TrashRequests[operation.String()] = count
		}
	}
	return stats
}
