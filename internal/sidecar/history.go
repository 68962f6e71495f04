package sidecar

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
	"github.com/loxbridge/ringcache/internal/transfer"
)

const (
	// readHistorySize is the least number of paths whose last read is remembered.
	readHistorySize = 1 << 17
	// maxClockSkewSeconds is how far the store's Date may be behind its Last-Modified.
	maxClockSkewSeconds = 3
	checkParallelism    = 32
)

var errUnreadVersion = object.ErrVersionChanged.Withf(
	"the last read of the file missed a direct write, so nothing has been deleted: read the file again first")

// WriteQuery reports whether version of path is known to come from a write through the cache that ended after since.
type WriteQuery func(ctx context.Context, path object.Path, version object.Fingerprint, since time.Time) bool

type readRecord struct {
	versionHash uint64
	// readAt is 0 in a cleared record.
	readAt clock.Time
	// lookupStartedAt is the start of a lookup that has returned the version to a read, or the zero time.
	lookupStartedAt time.Time
}

// readHistory has the version that was last read of each path, by the path's hash. A read can miss a direct write, and a
// deletion acts on the store, so a read and a deletion would otherwise remove a version that nobody has read.
type readHistory struct {
	wasWrittenThrough WriteQuery
	mutex             sync.Mutex
	records           *recentmap.Map[uint64, readRecord]
}

func newReadHistory(wasWrittenThrough WriteQuery) *readHistory {
	return &readHistory{wasWrittenThrough: wasWrittenThrough, records: recentmap.New[uint64, readRecord](readHistorySize)}
}

func (h *readHistory) recordRead(path object.Path, version object.Fingerprint, readAt clock.Time, lookupStartedAt time.Time) {
	record := readRecord{object.HashVersion(path, version.ETag), readAt, lookupStartedAt}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if lookupStartedAt.IsZero() { // The caller has named the version, as it does for a file that a batch had no room for.
		if previous := h.records.Get(path.Hash()); previous.versionHash == record.versionHash {
			record.lookupStartedAt = previous.lookupStartedAt
		}
	}
	h.records.Set(path.Hash(), record)
}

// clearRecord follows a write, a copy or a deletion of path, which has acted on the version in the store.
func (h *readHistory) clearRecord(path object.Path) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if _, isRecorded := h.records.Lookup(path.Hash()); isRecorded {
		h.records.Set(path.Hash(), readRecord{})
	}
}

func (h *readHistory) recordResults(results []*transfer.Result) {
	for _, result := range results {
		if result.IsSourceDeleted || !result.CopyETag.IsZero() {
			h.clearRecord(result.Source)
			h.clearRecord(result.Destination)
		}
	}
}

// checkDeletions returns a *transfer.PairError if the last read of one of paths has missed the version in the store.
func (h *readHistory) checkDeletions(ctx context.Context, cache *client.Client, paths []object.Path) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(checkParallelism)
	for _, path := range paths {
		h.mutex.Lock()
		record := h.records.Get(path.Hash())
		h.mutex.Unlock()
		if record.readAt == 0 {
			continue
		}
		group.Go(func() error {
			if err := h.checkDeletion(ctx, cache, path, record); err != nil && !errors.Is(err, object.ErrNotFound) {
				return &transfer.PairError{Pair: transfer.Pair{Source: path}, Err: err}
			}
			return nil
		})
	}
	return group.Wait()
}

// checkDeletion admits a version that was written after the read, as the store itself would.
func (h *readHistory) checkDeletion(ctx context.Context, cache *client.Client, path object.Path, record readRecord) error {
	if err := cache.Sync(ctx, path); err != nil {
		return err
	}
	current, err := cache.Stat(ctx, path)
	if err != nil || object.HashVersion(path, current.ETag) == record.versionHash {
		return err
	}
	_, readAt, err := transfer.EstimateStoreTime(ctx, cache, path, record.readAt)
	// The lookup would have returned a write that had ended before it, unless that was replaced and restored directly.
	if err == nil && current.LastModified > readAt+maxClockSkewSeconds || h.wasWrittenThrough(ctx, path, current, record.lookupStartedAt) {
		return nil
	}
	return errUnreadVersion
}
