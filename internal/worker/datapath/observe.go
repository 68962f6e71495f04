package datapath

import (
	"context"
	"errors"
	"io"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// maxHandoverBlocks is the most blocks that a path's owner fetches for another worker.
const maxHandoverBlocks = 2

// response is what one store request said about a path. It is immutable.
type response struct {
	info   object.Info
	timing store.Timing
	// isFinal means that the attributes can no longer change under this fingerprint.
	isFinal bool
	// isPromised means that a write which breaks an immutable rule could change them all the same.
	isPromised bool
	// confirmation is nil unless they are provisional.
	confirmation *confirmation
	// firstBlock is set if an observation fetches block 0.
	firstBlock *flight
	// bodyLength is the number of bytes that an observation fetches.
	bodyLength int64
	// handover, if not nil, is closed once the blocks that other workers hold have been sent to them.
	handover chan struct{}
}

// recordResponse returns the response for a path that exists. It ends the cached attributes that differ from those of
// info, and keeps these if they are provisional.
func (s *Service) recordResponse(path object.Path, info object.Info, timing store.Timing) *response {
	observed := &response{info: info, timing: timing}
	observed.isFinal, observed.isPromised = s.areAttributesFinal(path, info, timing)
	if observed.isFinal {
		observed.info.Attributes = info.Attributes.WithoutMutableEncryption()
	}
	if hasChanged := s.provisional.recordResponse(path, observed); hasChanged && s.owner.IsPromised(path, timing.StartedAt) {
		s.endFinalAttributes(path) // A block with the other attributes can still be on its way to the cache.
	}
	s.removeContradictedAttributes(path, observed)
	return observed
}

// Observe makes the store request of the metadata owner. needed is the hint of a Lookup, or nil for a HEAD.
// It returns with the response's headers; a body is received in the background.
func (s *Service) Observe(ctx context.Context, handle *store.RequestHandle, path object.Path, needed *scheduler.ObserveHint) (_ scheduler.ObserveResult, err error) {
	s.mu.Lock()
	contended := s.contentions[path]
	if contended != nil && (needed == nil || !needed.NeedsData) {
		needed = new(contended.needed)
	}
	s.mu.Unlock()
	if needed == nil {
		needed = new(readOptions)
	}
	var observed *response
	path = path.Clone()
	if contended != nil && needed.NeedsData {
		observed, err = s.observeByGet(ctx, handle, path, needed, object.ReadConditions{})
	} else {
		observed, err = s.observePath(ctx, handle, path, needed)
	}
	if err != nil {
		return scheduler.ObserveResult{}, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	contended = s.contentions[path]
	if contended != nil {
		copy(contended.recent[1:], contended.recent[:])
		contended.recent[0] = observed
	}
	result := observed.describe()
	result.Payload = observed
	return result, nil
}

// GetVersion implements scheduler.Payload.
func (r *response) GetVersion() object.Fingerprint { return r.info.Fingerprint }

func (r *response) describe() scheduler.ObserveResult {
	return scheduler.ObserveResult{Timing: r.timing, Version: r.info.Fingerprint, StorageClass: r.info.Attributes.GetStorageClass()}
}

// observePath makes the one request that is most likely to supply everything that is needed and not cached.
// It revalidates cached bytes with a HEAD, because a 304 has neither the attributes, the storage class nor the size.
// After a sync of the path they are probably outdated, so the HEAD only follows a 304.
func (s *Service) observePath(ctx context.Context, handle *store.RequestHandle, path object.Path, needed *readOptions) (*response, error) {
	var conditions object.ReadConditions
	switch isSynced := s.synced.remove(path); {
	case s.needsBytesWithVersion(path, needed):
		if observed, err := s.observeInZone(ctx, handle, path, needed); observed != nil || err != nil {
			return observed, err
		}
	case isSynced && needed.NeedsData && !isColumnRange(path, needed.Range) && !s.written.WasWritten(path):
		if cached := s.findCachedVersion(path, needed.Range); cached.Exists() {
			conditions.IfNoneMatch = cached.ETag.Quoted()
		}
	default:
		return s.observeByHead(ctx, handle, path)
	}
	return s.observeByGet(ctx, handle, path, needed, conditions)
}

// needsBytesWithVersion reports whether the request that finds the version of path should be a GET.
func (s *Service) needsBytesWithVersion(path object.Path, needed *readOptions) bool {
	return needed.NeedsData && !isColumnRange(path, needed.Range) && !s.findCachedVersion(path, needed.Range).Exists() &&
		!s.written.WasWritten(path)
}

// HasFinalAttributes implements rebalance.DataPath.
func (s *Service) HasFinalAttributes(path object.Path, version object.Fingerprint) bool {
	_, ok := s.findAttributes(path, version, true)
	return ok
}

// findSeenVersion returns the version of a cached record that can hold attributes, or zero.
func (s *Service) findSeenVersion(path object.Path) object.Fingerprint {
	version, ok := s.cache.Peek(blockcache.Key{Path: path, Index: attributesIndex})
	if !ok {
		version, _ = s.cache.Peek(blockcache.Key{Path: path})
	}
	return version
}

// findCachedVersion returns the version whose bytes at the start of selected are cached, or zero. For a block that
// another worker holds it returns any version that this worker has seen, since that one was probably read.
func (s *Service) findCachedVersion(path object.Path, selected object.Range) object.Fingerprint {
	var index int64
	if selected.IsSet && !selected.IsSuffix {
		index = selected.Offset / native.BlockSize
	}
	if version, ok := s.cache.Peek(blockcache.Key{Path: path, Index: index}); ok {
		return version
	}
	version := s.findSeenVersion(path)
	offset, length, _ := selected.Resolve(version.Size)
	index = offset / native.BlockSize
	if length == 0 || s.getRemoteBlockOwner(path, index) != nil || s.isCached(path, version, index) {
		return version
	}
	return object.Fingerprint{}
}

func (s *Service) observeByHead(ctx context.Context, handle *store.RequestHandle, path object.Path) (*response, error) {
	info, timing, err := s.store.ObserveHead(ctx, handle, path)
	if errors.Is(err, object.ErrNotFound) {
		return &response{timing: timing}, nil
	}
	if err != nil {
		return nil, err
	}
	return s.recordHeaders(path, info, timing), nil
}

// recordHeaders is recordResponse for an observation whose body, if it has one, this worker does not receive.
func (s *Service) recordHeaders(path object.Path, info object.Info, timing store.Timing) *response {
	observed := s.recordResponse(path, info, timing)
	if observed.isFinal {
		s.keepAttributes(path, observed)
	}
	return observed
}

// selectObservedRange returns the whole blocks to GET when the size is unknown, or false if a HEAD is better.
func (s *Service) selectObservedRange(path object.Path, selected object.Range, isDelegated bool) (object.Range, bool) {
	if !selected.IsSet {
		return object.Range{IsSet: true, Length: s.getObservedBlockLimit(selected) * native.BlockSize}, true
	}
	if selected.IsSuffix {
		// Wherever the range starts, this suffix includes the start of that block.
		return object.Range{IsSet: true, IsSuffix: true, Length: selected.Length + native.BlockSize - 1}, selected.Length > 0 && selected.Length <= native.BlockSize
	}
	if selected.Offset < 0 || selected.Offset > maxObjectSize || selected.Length == 0 {
		return object.Range{}, false
	}
	first := selected.Offset / native.BlockSize
	end := min(getRunEnd(first), first+s.getObservedBlockLimit(selected))
	if selected.Length > 0 {
		end = min(end, countBlocks(selected.Offset+min(selected.Length, native.RunSize)))
	}
	blocks := object.Range{IsSet: true, Offset: first * native.BlockSize, Length: (end - first) * native.BlockSize}
	return blocks, isDelegated || end-first <= maxHandoverBlocks || s.getRemoteBlockOwner(path, first) == nil
}

// observeByGet fetches the needed blocks.
func (s *Service) observeByGet(
	ctx context.Context, handle *store.RequestHandle, path object.Path, needed *readOptions, conditions object.ReadConditions,
) (*response, error) {
	blocks, ok := s.selectObservedRange(path, needed.Range, false)
	if !ok {
		return s.observeByHead(ctx, handle, path)
	}
	bodyCtx, cancelBody := context.WithTimeout(s.ctx, fetchTimeout)
	result, timing, err := s.openObservedBody(ctx, bodyCtx, cancelBody, handle, path, object.GetOptions{Range: blocks, Conditions: conditions})
	switch {
	case err == nil:
		return s.receiveObservedBody(bodyCtx, cancelBody, path, result, timing, false)
	case errors.Is(err, object.ErrNotFound):
		return &response{timing: timing}, nil
	case errors.Is(err, object.ErrInvalidRange), errors.Is(err, object.ErrNotModified):
		return s.observeByHead(ctx, handle, path)
	}
	return nil, err
}

// openObservedBody sends a GET under bodyCtx, which ctx cancels only until the headers have arrived. An error cancels it too.
func (s *Service) openObservedBody(
	ctx, bodyCtx context.Context, cancelBody context.CancelFunc, handle *store.RequestHandle, path object.Path, options object.GetOptions,
) (object.GetResult, store.Timing, error) {
	detach := context.AfterFunc(ctx, cancelBody)
	submittedAt := clock.Now()
	result, timing, err := s.store.ObserveGet(bodyCtx, handle, path, options)
	s.splitter.recordQueueDelay(submittedAt, timing.StartedAt)
	if !detach() && err == nil {
		result.Body.Close()
		err = ctx.Err()
	}
	if err != nil {
		cancelBody()
	}
	return result, timing, err
}

// receiveObservedBody registers a flight for each whole block in the body, and receives them in the background. With isDelegated,
// this worker keeps all of them, and is not the path's owner.
func (s *Service) receiveObservedBody(
	ctx context.Context, cancel context.CancelFunc, path object.Path, result object.GetResult, timing store.Timing, isDelegated bool,
) (*response, error) {
	observed := s.recordResponse(path, result.Info, timing)
	// A flight's response must not refer back to block 0, or it would keep those bytes from the garbage collector.
	bodyResponse := new(*observed)
	first, end := countBlocks(result.Offset), countBlocks(result.Offset+result.Length)
	hasStreamSlot := end-first > 1 && s.streamSlots.TryAcquire(1)
	if !hasStreamSlot {
		end = min(end, first+1) // the other blocks are fetched when they are requested
	}
	if !isDelegated && (first > 0 || end == 0) {
		s.keepAttributes(path, observed)
	}
	if !isDelegated && first > 0 && first < end && (s.getRemoteBlockOwner(path, first) != nil || s.getRemoteBlockOwner(path, end-1) != nil) {
		observed.handover = make(chan struct{})
	}
	var flights []*flight
	s.mu.Lock()
	defer s.mu.Unlock()
	for index := first; index < end; index++ {
		flights = append(flights, s.addFlightLocked(newBlockKey(path, result.Fingerprint, index)))
	}
	if first == 0 && end > 0 {
		observed.firstBlock, observed.bodyLength = flights[0], result.Length
		flights[0].keepsData = s.contentions[path] != nil
	}
	handover := observed.handover
	err := s.startTaskLocked(func(context.Context) {
		defer cancel()
		defer result.Body.Close()
		if hasStreamSlot {
			defer s.streamSlots.Release(1)
		}
		_, err := io.CopyN(io.Discard, result.Body, min(first*native.BlockSize-result.Offset, result.Length))
		if err == nil {
			flights, err = s.receiveBlocks(ctx, result.Body, flights, bodyResponse, blockcache.AdmitByPolicy, handover != nil)
		}
		s.failFlights(ctx, flights, err)
		if handover != nil {
			close(handover)
		}
	})
	if err != nil {
		cancel()
		result.Body.Close()
		for _, f := range flights {
			f.err = err
			close(f.done)
			close(f.removed)
		}
	}
	return observed, err
}
