package datapath

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// ReadBlock implements native.ReadService.
func (s *Service) ReadBlock(ctx context.Context, request native.BlockRequest) (native.Buffer, error) {
	if !isValidBlockRequest(&request) {
		return native.Buffer{}, object.ErrInvalidArgument.Withf("%d bytes at offset %d are not within one block of an object of %d bytes",
			request.Length, request.Offset, request.Version.Size)
	}
	if request.Length == 0 {
		s.startPrefetch(ctx, &request)
		return native.Buffer{}, nil
	}
	data, _, err := s.readBlock(ctx, &request, func(blockcache.Hit) {})
	data.IsShared = err == nil && s.sharing.recordRead(&request)
	return data, err
}

// startPrefetch does nothing if too many prefetches are in progress, or if their blocks are being evicted unread.
func (s *Service) startPrefetch(ctx context.Context, request *native.BlockRequest) {
	if s.written.IsPending(blockcache.Key{Path: request.Path, Index: request.Offset / native.BlockSize}, request.Version) {
		return
	}
	if native.HasPages(request.Path, request.Version.Size) {
		if first, end, ok := s.selectPages(request); ok {
			s.prefetchPages(ctx, request, first, end)
			return
		}
		trimToWholeBlocks(request)
	}
	if s.speculation.isPaused(s.cache.FindQuotaIndex(request.Path)) || !s.skipPresentBlocks(request) || !s.speculation.prefetchSlots.TryAcquire(1) {
		return
	}
	release := func() { s.speculation.prefetchSlots.Release(1) }
	if _, isStarted, _ := s.joinFlight(request, blockcache.AdmitByPolicy, release); !isStarted {
		release()
	}
}

// skipPresentBlocks moves a prefetch to the first of its blocks that is neither cached nor in flight, if there is one.
func (s *Service) skipPresentBlocks(request *native.BlockRequest) bool {
	first := request.Offset / native.BlockSize
	_, end := getReadExtent(request)
	for index := first; index < min(getRunEnd(first), countBlocks(end)); index++ {
		s.mu.Lock()
		isInFlight := s.flights[newBlockKey(request.Path, request.Version, index)] != nil
		s.mu.Unlock()
		if !isInFlight && !s.isCachedOrPending(request.Path, request.Version, index) {
			distance := max(index*native.BlockSize-request.Offset, 0)
			request.Offset, request.ReadBehind, request.ReadAhead = request.Offset+distance, request.ReadBehind+distance, request.ReadAhead-distance
			return true
		}
	}
	return false
}

// readBlock calls onHit if the bytes are cached, and otherwise returns the flight that fetched them.
func (s *Service) readBlock(
	ctx context.Context, request *native.BlockRequest, onHit func(blockcache.Hit),
) (native.Buffer, *flight, error) {
	key, offset := blockcache.Key{Path: request.Path, Index: request.Offset / native.BlockSize}, request.Offset%native.BlockSize
	s.written.WaitForBlock(ctx, key, request.Version)
	for arrivedAt, hasWaited := clock.Now(), false; ; hasWaited = true {
		if hit, from, ok := s.findBlock(key, request.Version, offset, request.Length); ok {
			onHit(hit)
			data := s.serveHit(hit, from, request.Path, request.Version, key.Index)
			data.WasFetched = hasWaited
			return data, nil, nil
		}
		if first, end, ok := s.selectPages(request); ok {
			data, err := s.readPages(ctx, request, first, end, arrivedAt)
			if errors.Is(err, errRetryLookup) {
				continue
			}
			if !errors.Is(err, errNeedsWholeBlock) {
				return data, nil, err
			}
		}
		if request.IsCachedOnly {
			return native.Buffer{}, nil, native.ErrBlockNotCached
		}
		f, _, err := s.joinFlight(request, blockcache.AdmitByPolicy, func() {})
		var data native.Buffer
		if err == nil {
			data, err = s.waitForData(ctx, f, arrivedAt, offset, request.Length)
		}
		if err == nil {
			return data, f, nil
		}
		if !errors.Is(err, errRetryLookup) {
			return native.Buffer{}, nil, err
		}
	}
}

// waitForData returns errRetryLookup if f has already released its buffer.
func (s *Service) waitForData(ctx context.Context, f *flight, arrivedAt clock.Time, offset, length int64) (native.Buffer, error) {
	hasReference := f.tryAcquire()
	if hasReference {
		defer f.Release()
	}
	if err := f.wait(ctx, arrivedAt); err != nil {
		return native.Buffer{}, err
	}
	if f.buffer != nil && !hasReference {
		return native.Buffer{}, errRetryLookup
	}
	return s.serveFetched(f, offset, length), nil
}

// serveFetched needs a reference to f, unless f has no buffer.
func (s *Service) serveFetched(f *flight, offset, length int64) native.Buffer {
	from := sourceStore
	if f.key.isFromPeer || f.isFromOtherZone {
		from = sourcePeer
	}
	s.counters.countRead(from, int(length))
	s.speculation.recordRead(hashBlockVersion(f.key.path, f.key.version, f.key.blockIndex))
	data := f.data[offset : offset+length : offset+length]
	if len(data) < len(f.data)/2 { // A slow reader would keep the whole block, and be charged only for these bytes.
		return native.Buffer{Bytes: slices.Clone(data), WasFetched: true}
	}
	if f.buffer != nil {
		f.referenceCount.Add(1)
		return native.Buffer{Bytes: data, Owner: f, WasFetched: true}
	}
	return native.Buffer{Bytes: data, WasFetched: true}
}

// joinFlight returns the flight of the requested block. A new one also claims the neighboring blocks of its run that
// no other flight has, so that concurrent requests for them share one store request.
// If it starts a fetch from the store, onEnd runs after the last block of that fetch.
func (s *Service) joinFlight(
	request *native.BlockRequest, admission blockcache.Admission, onEnd func(),
) (_ *flight, isStarted bool, _ error) {
	index := request.Offset / native.BlockSize
	key := newBlockKey(request.Path, request.Version, index)
	var blockOwner *ring.Member
	if !request.IsForwarded && request.Length > 0 {
		blockOwner = s.getRemoteOwnerIn(request.Path, index, request.IsZoneLocal)
		key.isFromPeer = blockOwner != nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if existing := s.flights[key]; existing != nil {
		return existing, false, nil
	}
	if s.ctx.Err() != nil {
		return nil, false, errClosed
	}
	if len(s.flights) >= maxFlightCount {
		return nil, false, errTooManyFlights
	}
	owned := *request
	owned.Path = request.Path.Clone()
	key.path = owned.Path
	if blockOwner != nil {
		f := s.addFlightLocked(key)
		return f, false, s.startTaskLocked(func(ctx context.Context) { s.copyFromBlockOwner(ctx, *blockOwner, owned, f) })
	}
	getNextFetch := s.getFetchPlanLocked(request, admission)
	if native.HasPages(owned.Path, owned.Version.Size) {
		trimToWholeBlocks(&owned)
	}
	isUnclaimed := func(index int64) bool {
		key.blockIndex = index
		return s.flights[key] == nil
	}
	runEnd := getRunEnd(index)
	lowest := max(runEnd-native.BlocksPerRun, (owned.Offset-min(max(owned.ReadBehind, 0), owned.Offset))/native.BlockSize)
	first := index
	for first > lowest && isUnclaimed(first-1) {
		first--
	}
	var claimed []*flight
	for next := first; next < min(runEnd, countBlocks(owned.Version.Size)) && isUnclaimed(next); next++ {
		f := s.addFlightLocked(key)
		f.fetch, claimed = getNextFetch(), append(claimed, f)
	}
	requested := claimed[index-first]
	return requested, true, s.startTaskLocked(func(ctx context.Context) {
		defer onEnd()
		s.pullForFlights(ctx, claimed)
		s.fillFlights(ctx, &owned, s.releaseUnneeded(ctx, &owned, claimed, admission), admission)
	})
}

// releaseUnneeded ends the claimed flights that the store request will not cover, and returns the others.
// Looking in the cache after the claim, not before, is what makes the store serve each block once.
func (s *Service) releaseUnneeded(
	ctx context.Context, request *native.BlockRequest, claimed []*flight, admission blockcache.Admission,
) []*flight {
	index, base := request.Offset/native.BlockSize, claimed[0].key.blockIndex
	runEnd := min(getRunEnd(index), countBlocks(request.Version.Size))
	runStart := index / native.BlocksPerRun * native.BlocksPerRun
	limit := countBlocks(request.Offset + max(request.Length, 1) + min(max(request.ReadAhead, 0), native.RunSize))
	if s.isCached(request.Path, request.Version, index) { // Each look at a block on disk is a read.
		s.failFlights(ctx, claimed, errRetryLookup)
		return nil
	}
	var isCached [native.BlocksPerRun]bool
	for other := runStart; other < runEnd; other++ {
		isCached[other-runStart] = other != index && s.isCachedOrPending(request.Path, request.Version, other)
		if isCached[other-runStart] && !native.HasPages(request.Path, request.Version.Size) {
			limit = runEnd // the second miss in a run predicts more
		}
	}
	blockLimit := int64(native.BlocksPerRun)
	if admission == blockcache.AdmitByPolicy {
		quotaIndex := s.cache.FindQuotaIndex(request.Path)
		s.speculation.recordMiss(hashBlockVersion(request.Path, request.Version, index), quotaIndex, s.cache)
		blockLimit = s.speculation.getFetchBlockLimit(quotaIndex)
	}
	first, end := index, index
	for end < min(limit, index+blockLimit, base+int64(len(claimed))) && !isCached[end-runStart] {
		end++
	}
	for end > index && end-first < blockLimit && first > base && !isCached[first-1-runStart] {
		first--
	}
	s.failFlights(ctx, claimed[:first-base], errRetryLookup)
	s.failFlights(ctx, claimed[end-base:], errRetryLookup)
	return claimed[first-base : end-base]
}

// fetchBlocks completes flights, which are consecutive, with one store request.
func (s *Service) fetchBlocks(
	ctx context.Context, handle *store.RequestHandle, request *native.BlockRequest, flights []*flight, admission blockcache.Admission,
) {
	body, from, err := s.openBlocks(ctx, handle, request.Path, request.Version, flights)
	if err == nil {
		defer body.Close()
		flights, err = s.receiveBlocks(ctx, body, flights, from, admission, false)
	}
	s.failFlights(ctx, flights, err)
}

// openBlocks returns the store's bytes for flights, which are consecutive blocks or pages of version.
func (s *Service) openBlocks(
	ctx context.Context, handle *store.RequestHandle, path object.Path, version object.Fingerprint, flights []*flight,
) (io.ReadCloser, *response, error) {
	offset, _ := native.GetBlockExtent(version.Size, flights[0].key.blockIndex)
	lastOffset, lastLength := native.GetBlockExtent(version.Size, flights[len(flights)-1].key.blockIndex)
	submittedAt := clock.Now()
	result, timing, err := s.store.ObserveGet(ctx, handle, path, object.GetOptions{
		Range:      object.Range{IsSet: true, Offset: offset, Length: lastOffset + lastLength - offset},
		Conditions: object.ReadConditions{IfMatch: version.ETag.Quoted()},
	})
	s.splitter.recordQueueDelay(submittedAt, timing.StartedAt)
	switch {
	case errors.Is(err, object.ErrPreconditionFailed), errors.Is(err, object.ErrNotFound), errors.Is(err, object.ErrInvalidRange):
		return nil, nil, object.ErrVersionChanged
	case err != nil:
		return nil, nil, err
	case !hasSameContent(result.Fingerprint, version): // Another Last-Modified is no error: the same bytes were written again.
		result.Body.Close()
		return nil, nil, object.ErrVersionChanged
	}
	return result.Body, s.recordResponse(path, result.Info, timing), nil
}
