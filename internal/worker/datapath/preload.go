package datapath

import (
	"context"
	"errors"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// The errors of CheckRun.
var (
	ErrNotCached = &object.Error{
		Code: "NotCached", Status: 507, Message: "it was evicted or changed after it was loaded, or does not fit in the cache",
	}
	ErrNotPinned = (&object.Error{Code: "NotPinned", Status: 507}).Withf("it is cached but not pinned: pins may take at most %d%% of a worker's cache", blockcache.MaxPinnedPercent)
)

// Run is one run of blocks of one version. An empty object has one run with no block.
type Run struct {
	Path    object.Path
	Version object.Fingerprint
	Index   int64
	// IsZoneLocal means that the run is for its owner in the zone of the worker that gets it.
	IsZoneLocal bool `cbor:",omitempty"`
	// CopyHolder, unless 0, is the zone owner that gets this first run next. The path's owner then caches only the attributes,
	// or an object of at most native.MaxUncopiedSize.
	CopyHolder ring.Incarnation `cbor:",omitempty"`
	// Caller is set by the worker that serves the run.
	Caller object.Caller `cbor:"-"`
}

// CountRuns returns the number of runs of an object of size bytes.
func CountRuns(size int64) int64 { return max((size+native.RunSize-1)/native.RunSize, 1) }

// Hash returns the placement hash.
func (r *Run) Hash() uint64 { return native.HashBlock(r.Path, r.Index*native.BlocksPerRun) }

// Length returns the number of bytes.
func (r *Run) Length() int64 { return min(native.RunSize, r.Version.Size-r.Index*native.RunSize) }

// isCopied reports whether r, which has a version, is only cached at its CopyHolder.
func (r *Run) isCopied() bool { return r.CopyHolder != 0 && r.Version.Size > native.MaxUncopiedSize }

// getBlocks returns the block indexes [first, end) of run, or object.ErrNotOwner if another worker holds it.
func (s *Service) getBlocks(run *Run) (first, end int64, err error) {
	if run.Version.Size < 0 || run.Version.Size > maxObjectSize || run.Index < 0 || run.Index >= CountRuns(run.Version.Size) {
		return 0, 0, object.ErrInvalidArgument.Withf("an object of %d bytes has no run %d", run.Version.Size, run.Index)
	}
	first = run.Index * native.BlocksPerRun
	if !s.IsBlockOwner(blockcache.Key{Path: run.Path, Index: first}, run.IsZoneLocal) {
		return 0, 0, object.ErrNotOwner
	}
	if run.isCopied() {
		return 0, 0, nil
	}
	return first, min(getRunEnd(first), countBlocks(run.Version.Size)), nil
}

// IsBlockOwner reports whether reads of a block go to this worker: those from its zone if isZoneLocal, else those from none.
func (s *Service) IsBlockOwner(key blockcache.Key, isZoneLocal bool) bool {
	return s.getRemoteOwnerIn(key.Path, key.Index, isZoneLocal) == nil
}

// LoadRun caches run whatever the admission policy says, with the final attributes if it is the first. It makes no
// store request for what is cached. If run has no version, LoadRun sets the current one.
func (s *Service) LoadRun(ctx context.Context, run *Run) error {
	if !run.Version.Exists() {
		// A read, not a stat, so that the request that finds the version also fetches the run.
		result, err := s.Read(ctx, native.ReadRequest{
			StatRequest: native.StatRequest{Path: run.Path, Caller: run.Caller}, Range: object.Range{IsSet: true, Length: native.RunSize},
			OmitsCopiedData: run.CopyHolder != 0, CopyHolder: run.CopyHolder,
		})
		if err != nil {
			return err
		}
		result.Data.Release()
		run.Version = result.Fingerprint
	}
	first, end, err := s.getBlocks(run)
	for index := first; index < end && err == nil; index++ {
		err = s.loadBlock(ctx, run, index)
	}
	// Provisional attributes would expire long before the blocks.
	if err != nil || run.Index > 0 || run.IsZoneLocal || !s.selfCopyChangesVersion || time.Since(time.Unix(run.Version.LastModified, 0)) < minFinalAge {
		return err
	}
	r := reader{Service: s, readOptions: &readOptions{NeedsAttributes: true}, caller: run.Caller, path: run.Path, arrivedAt: clock.Now()}
	if run.isCopied() { // One GET gives this worker the attributes, and the zone owner the run.
		r.NeedsData, r.Range = true, object.Range{IsSet: true, Length: native.RunSize}
		r.CopyHolder, r.KeyID = uint64(run.CopyHolder), run.Caller.KeyID
	}
	_, _, _, err = r.getAttributes(ctx, run.Version, nil)
	s.cache.Retain(blockcache.Key{Path: run.Path, Index: attributesIndex}, run.Version)
	return err
}

func (s *Service) loadBlock(ctx context.Context, run *Run, index int64) error {
	// A Length of 0 gives the fetch the priority of a prefetch, below that of reads.
	request := native.BlockRequest{
		Path: run.Path, Version: run.Version, Offset: index * native.BlockSize, ReadAhead: native.RunSize, Caller: run.Caller,
		IsZoneLocal: run.IsZoneLocal,
	}
	arrivedAt := clock.Now()
	s.mu.Lock()
	f := s.flights[newBlockKey(run.Path, run.Version, index)]
	s.mu.Unlock()
	for hasFetched := false; ; {
		if f != nil {
			err := f.waitInBackground(ctx, arrivedAt)
			hasFetched = err == nil
			if !hasFetched && !errors.Is(err, errRetryLookup) {
				return err
			}
			// Waiting for the removal, not only for the bytes, keeps Retain from writing the block a second time.
			select {
			case <-f.removed:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		// A block that was fetched and is already gone does not fit, which CheckRun reports.
		if s.cache.Retain(blockcache.Key{Path: run.Path, Index: index}, run.Version) || hasFetched {
			return nil
		}
		var err error
		if f, _, err = s.joinFlight(&request, blockcache.AdmitAlways, func() {}); err != nil {
			return err
		}
	}
}

// CheckRun returns nil if every block of run is cached, and pinned if its prefix is. It fetches no bytes.
// If run has no version, CheckRun sets the current one.
func (s *Service) CheckRun(ctx context.Context, run *Run) error {
	if !run.Version.Exists() {
		info, err := s.Stat(ctx, native.StatRequest{Path: run.Path, Caller: run.Caller})
		if err != nil {
			return err
		}
		run.Version = info.Fingerprint
	}
	first, end, err := s.getBlocks(run)
	for index := first; index < end; index++ {
		switch isResident, isPinRefused := s.cache.CheckResident(blockcache.Key{Path: run.Path, Index: index}, run.Version); {
		case !isResident:
			return ErrNotCached
		case isPinRefused:
			return ErrNotPinned
		}
	}
	return err
}
