package datapath

import (
	"context"
	"errors"
	"strings"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// maxReadAttempts bounds the restarts of a read whose path keeps changing. The third attempt normally succeeds.
const maxReadAttempts = 16

// readOptions is what a request needs besides the version, and the hint of its lookup. IsCold is set when the request misses,
// because the owner's event loop must not wait for the disk. observePath looks again, because another fetch can come between.
type readOptions = scheduler.ObserveHint

// Stat implements native.ReadService.
func (s *Service) Stat(ctx context.Context, request native.StatRequest) (object.Info, error) {
	result, err := s.serveLookup(ctx, native.ReadRequest{StatRequest: request}, &readOptions{NeedsAttributes: request.NeedsAttributes})
	return result.Info, err
}

// Read implements native.ReadService.
func (s *Service) Read(ctx context.Context, request native.ReadRequest) (native.ReadResult, error) {
	needed := &readOptions{NeedsAttributes: request.NeedsAttributes, NeedsData: true, Range: request.Range}
	if request.CopyHolder != 0 {
		needed.CopyHolder, needed.KeyID = uint64(request.CopyHolder), strings.Clone(request.Caller.KeyID)
	}
	return s.serveLookup(ctx, request, needed)
}

// reader is the state of one Stat or Read.
type reader struct {
	*Service
	*readOptions
	caller          object.Caller
	path            object.Path
	arrivedAt       clock.Time
	omitsCopiedData bool
	// class is the owner's. A lifecycle rule can have changed it since the version's attributes were cached.
	class object.StorageClass
	// contention is set once the path has changed under this request.
	contention *contention
}

func (s *Service) serveLookup(
	ctx context.Context, request native.ReadRequest, needed *readOptions,
) (result native.ReadResult, err error) {
	path := request.Path
	r := reader{Service: s, readOptions: needed, caller: request.Caller, path: path, arrivedAt: clock.Now(), omitsCopiedData: request.OmitsCopiedData}
	s.pullForLookup(ctx, path, needed)
	for attempt := range maxReadAttempts {
		if result, err = r.attemptRead(ctx, attempt == 0, request.IsLatencyBound); !errors.Is(err, object.ErrVersionChanged) {
			return result, err
		}
		s.counters.restartCount.Add(1)
		if attempt == 0 {
			r.contention = s.joinContention(path, needed)
			defer s.leaveContention(r.contention)
		}
	}
	return result, err
}

// attemptRead returns object.ErrVersionChanged if the version that it looked up has left the store or the owner.
func (r *reader) attemptRead(ctx context.Context, isFirst, isLatencyBound bool) (result native.ReadResult, err error) {
	var observed *response
	isKnown := false
	if isFirst && !r.caller.IsStrict {
		result.Fingerprint, r.class, isKnown = r.owner.TryLookup(r.path, r.arrivedAt)
	}
	if !isKnown {
		var payload scheduler.Payload
		hint := *r.readOptions
		hint.IsLatencyBound = isLatencyBound
		hint.IsCold = r.needsBytesWithVersion(r.path, &hint) ||
			(hint.NeedsAttributes && !r.HasFinalAttributes(r.path, r.findSeenVersion(r.path)))
		if result.Fingerprint, r.class, payload, err = r.owner.Lookup(ctx, r.caller, r.path, &hint); err != nil {
			return native.ReadResult{}, err
		}
		if observed, _ = payload.(*response); observed != nil && observed.confirmation != nil {
			observed.confirmation.isDone.Store(true) // by the owner, before it has returned the payload
		}
		if observed == nil && r.contention != nil {
			observed = r.findResponse(r.contention, result.Fingerprint)
		}
	}
	if !result.Exists() {
		return native.ReadResult{}, object.ErrNotFound
	}
	hasAttributes, fromOwner := false, observed
	if r.NeedsData {
		if hasAttributes, observed, err = r.readFirstBlock(ctx, &result, observed); err != nil {
			return native.ReadResult{}, err
		}
	}
	if r.NeedsAttributes && (!hasAttributes || hasArchiveStatus(r.class)) {
		var needed *confirmation
		result.Attributes, needed, observed, err = r.getAttributes(ctx, result.Fingerprint, observed)
		if err == nil && needed != nil && (needed.isPending() || observed != fromOwner || !r.isAnsweredBy(observed, result.Fingerprint)) {
			err = r.confirmVersion(ctx, result.Fingerprint, needed)
		}
		if err != nil {
			result.Data.Release()
			return native.ReadResult{}, err
		}
	}
	if r.NeedsAttributes {
		result.Attributes = result.Attributes.WithStorageClass(r.class)
	}
	if r.NeedsData && observed != nil && observed.handover != nil {
		// The caller's next request goes to the block owner, which would otherwise fetch the same block.
		select {
		case <-observed.handover:
		case <-ctx.Done():
		}
	}
	return result, nil
}

// isAnsweredBy reports whether observed, which can be nil, has attributes of version that r may serve.
func (r *reader) isAnsweredBy(observed *response, version object.Fingerprint) bool {
	if observed == nil || observed.info.Fingerprint != version {
		return false
	}
	if observed.timing.StartedAt > r.arrivedAt {
		return true
	}
	return !r.caller.IsStrict && r.isFinalAndUnsynced(r.path, observed) && r.owner.CanServeFinalAttributes(r.path, observed.timing.StartedAt)
}

// confirmVersion follows provisional attributes that did not come with the lookup. The store can return to a fingerprint, so
// they can be those of a later write than the version that the owner now serves or is about to, and the path would go back.
func (r *reader) confirmVersion(ctx context.Context, version object.Fingerprint, needed *confirmation) (err error) {
	if needed.isPending() {
		if err := r.owner.SetWatermarks(ctx, r.path, &needed.result); err != nil {
			return err
		}
	}
	current, _, ok := r.owner.TryLookup(r.path, clock.Now())
	if !ok {
		current, _, _, err = r.owner.Lookup(ctx, object.Caller{KeyID: r.caller.KeyID}, r.path, new(readOptions))
	}
	if err != nil {
		return err
	}
	if current != version {
		return object.ErrVersionChanged
	}
	needed.isDone.Store(true)
	return nil
}

// readFirstBlock sets result.Data, and result.Attributes if they are needed and cached with the block.
// It returns the store response that supplied the bytes, unless it was given one.
func (r *reader) readFirstBlock(
	ctx context.Context, result *native.ReadResult, observed *response,
) (hasAttributes bool, _ *response, err error) {
	offset, length := (&native.ReadRequest{Range: r.Range, OmitsCopiedData: r.omitsCopiedData}).ResolveData(result.Size)
	if length == 0 || r.shouldOmitData(result.Fingerprint, observed) {
		return false, observed, nil
	}
	if observed != nil && observed.firstBlock != nil {
		if result.Data, err = r.waitForData(ctx, observed.firstBlock, r.arrivedAt, offset, length); err == nil {
			return false, observed, nil
		}
	}
	_, totalLength, _ := r.Range.Resolve(result.Size)
	request := native.BlockRequest{
		Path: r.path, Version: result.Fingerprint, Offset: offset, Length: length, ReadAhead: totalLength - length,
		IsForwarded: true, Caller: r.caller,
	}
	var fetched *flight
	result.Data, fetched, err = r.readBlock(ctx, &request, func(hit blockcache.Hit) {
		if r.NeedsAttributes && !r.caller.IsStrict {
			result.Attributes, hasAttributes = r.getFinalAttributes(r.path, hit, result.Fingerprint)
		}
	})
	if fetched != nil && observed == nil {
		observed = fetched.response
	}
	return hasAttributes, observed, err
}

// getAttributes tries observed, the cache, and then the store. It returns the confirmation of provisional attributes,
// and the response that it used, or observed.
func (r *reader) getAttributes(
	ctx context.Context, version object.Fingerprint, observed *response,
) (object.Attributes, *confirmation, *response, error) {
	// A shared probe can have started before this request arrived. The one after it cannot.
	for !r.isAnsweredBy(observed, version) {
		if attributes, needed, ok := r.findCachedAttributes(version); ok {
			return attributes, needed, observed, nil
		}
		probe, err := r.joinProbe(newFetch(r.caller, false), r.path, version, r.readOptions)
		if err == nil {
			err = probe.wait(ctx, r.arrivedAt)
		}
		if err == nil {
			observed = probe.response
		} else if !errors.Is(err, errRetryLookup) {
			return "", nil, nil, err
		}
	}
	return observed.info.Attributes, observed.confirmation, observed, nil
}

// findCachedAttributes returns final attributes, or provisional ones with their confirmation. A strict request gets neither.
func (r *reader) findCachedAttributes(version object.Fingerprint) (_ object.Attributes, _ *confirmation, ok bool) {
	if r.caller.IsStrict {
		return "", nil, false
	}
	if attributes, ok := r.findAttributes(r.path, version, true); ok && !hasArchiveStatus(r.class) {
		return attributes, nil, true
	}
	if record := r.findProvisionalAttributes(r.path, version, r.class, clock.Now()); record != nil {
		return record.attributes, record.confirmation, true
	}
	return "", nil, false
}

// joinProbe returns the flight that asks the store for the attributes of version. A new one sends request.
func (s *Service) joinProbe(request *fetch, path object.Path, version object.Fingerprint, needed *readOptions) (*flight, error) {
	key := flightKey{path: path, version: version, blockIndex: attributesIndex, needsData: needed.NeedsData}
	s.mu.Lock()
	defer s.mu.Unlock()
	if existing := s.flights[key]; existing != nil {
		return existing, nil
	}
	if len(s.flights) >= maxFlightCount {
		return nil, errTooManyFlights
	}
	key.path = path.Clone()
	probe := s.addFlightLocked(key)
	probe.fetch = request
	err := s.startTaskLocked(func(ctx context.Context) {
		probe.response, probe.err = s.observePath(ctx, request.handle, key.path, needed)
		if probe.err == nil && probe.response.info.Fingerprint != version {
			probe.err = s.syncChangedPath(ctx, key.path)
		}
		s.removeFlight(probe)
		close(probe.done)
	})
	if err != nil {
		delete(s.flights, key)
	}
	return probe, err
}
