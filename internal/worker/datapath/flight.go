package datapath

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

var (
	errTooManyFlights = object.ErrThrottled.Withf("%d fetches are already in progress on this worker", maxFlightCount)
	// errRetryLookup ends a flight that fetched nothing, because the block is cached or was not needed.
	errRetryLookup = errors.New("datapath: repeat the cache lookup of the block")
)

type flightKey struct {
	path object.Path
	// version has no Last-Modified, except in the key of a probe for attributes.
	version    object.Fingerprint
	blockIndex int64
	// isFromPeer keeps a forwarded request from waiting for a copy, so that two workers whose rings differ never wait
	// for each other.
	isFromPeer bool
	// needsData keeps a stat from sharing the GET of a probe, which the store can refuse where it would answer a HEAD.
	needsData bool
}

func newBlockKey(path object.Path, version object.Fingerprint, blockIndex int64) flightKey {
	version.LastModified = 0
	return flightKey{path: path, version: version, blockIndex: blockIndex}
}

// flight is the shared fetch of one block. Its other fields may be read once done is closed.
// It stays in Service.flights until both tiers have been offered the block.
type flight struct {
	key       flightKey
	createdAt clock.Time
	// fetch is nil if the flight waits for no queued store request.
	fetch *fetch
	done  chan struct{}
	// removed is closed when the flight leaves Service.flights.
	removed  chan struct{}
	data     []byte
	response *response // nil for a copy from a peer
	err      error
	// isFromStore is set once no other zone is asked for a flight with a fetch.
	isFromStore     atomic.Bool
	isFromOtherZone bool
	// keepsData rules out a buffer. The readers of a contended path take data at any later time, when the cache has another version.
	keepsData bool
	// buffer, if not nil, owns data, which is then valid only with a reference. The flight has one until its removal.
	buffer         *blockcache.Buffer
	referenceCount atomic.Int32
}

// tryAcquire adds a reference, unless the last one has been released.
func (f *flight) tryAcquire() bool {
	for count := f.referenceCount.Load(); count > 0; count = f.referenceCount.Load() {
		if f.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

// Release drops one reference.
func (f *flight) Release() {
	if f.referenceCount.Add(-1) == 0 && f.buffer != nil {
		f.buffer.Release()
	}
}

// wait is waitInBackground for a client, which makes the fetch a foreground request.
func (f *flight) wait(ctx context.Context, arrivedAt clock.Time) error {
	if f.fetch != nil {
		f.fetch.waitUntilDone(ctx, f.done)
	}
	return f.waitInBackground(ctx, arrivedAt)
}

// waitInBackground returns errRetryLookup for the failure of a flight from before arrivedAt, whose cause can be
// over, and for one that all other waiters had left.
func (f *flight) waitInBackground(ctx context.Context, arrivedAt clock.Time) error {
	select {
	case <-f.done:
		if errors.Is(f.err, scheduler.ErrCancelled) {
			return cmp.Or(ctx.Err(), errRetryLookup)
		}
		if f.err != nil && f.createdAt < arrivedAt && !errors.Is(f.err, object.ErrVersionChanged) {
			return errRetryLookup
		}
		return f.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// addFlightLocked replaces any other flight of key, which still ends by itself.
func (s *Service) addFlightLocked(key flightKey) *flight {
	f := &flight{key: key, createdAt: clock.Now(), done: make(chan struct{}), removed: make(chan struct{})}
	f.referenceCount.Store(1)
	s.flights[key] = f
	return f
}

func (s *Service) removeFlight(f *flight) {
	defer f.Release()
	s.mu.Lock()
	defer s.mu.Unlock()
	close(f.removed)
	if s.flights[f.key] == f {
		delete(s.flights, f.key)
	}
}

// failFlights ends flights with err. If the version has left the store, it syncs the path first.
func (s *Service) failFlights(ctx context.Context, flights []*flight, err error) {
	if len(flights) > 0 && errors.Is(err, object.ErrVersionChanged) && !flights[0].key.isFromPeer {
		err = s.syncChangedPath(ctx, flights[0].key.path)
	}
	for _, f := range flights {
		f.err = err
		s.removeFlight(f)
		close(f.done)
	}
}

// syncChangedPath returns object.ErrVersionChanged once path is synced.
func (s *Service) syncChangedPath(ctx context.Context, path object.Path) error {
	s.counters.versionChangeCount.Add(1)
	if err := s.cluster.Sync(ctx, path); err != nil {
		return object.ErrUnavailable.Withf("the object changed in the store, and its sync failed: %v", err)
	}
	return object.ErrVersionChanged
}
