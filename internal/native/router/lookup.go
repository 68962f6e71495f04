package router

import (
	"context"
	"errors"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// minSpreadSize is the smallest read of a hot block 0 that is worth a second round trip to offload its owner.
const minSpreadSize = 32 << 10

// redirectTimeout is about as long as an owner waits for a view server before it asks the store.
const redirectTimeout = time.Second

// lookup makes a stat or a read. The data may or may not be in destination.
func (r *Router) lookup(ctx context.Context, lookup *native.Lookup, destination []byte, result *native.LookupResult) (err error) {
	r.recordStart()
	defer r.recordFinish()
	r.applyCaller(&lookup.Caller)
	hash := lookup.Path.Hash()
	if !r.hotPaths.contains(hash) {
		lookup.IsLatencyBound = r.loop.isLatencyBound.Load()
		return r.lookupAtOwner(ctx, hash, lookup, destination, result)
	}
	if r.local != nil {
		*result, err = r.RelayLookup(ctx, *lookup)
		return err
	}
	if r.lookupAtRelay(ctx, hash, *lookup, destination, result) {
		return nil
	}
	return r.lookupAtOwner(ctx, hash, lookup, destination, result)
}

// lookupAtRelay makes one attempt.
func (r *Router) lookupAtRelay(ctx context.Context, hash uint64, lookup native.Lookup, destination []byte, result *native.LookupResult) bool {
	relay := r.selectRelay(hash)
	if relay == nil {
		return false
	}
	lookup.Reader = native.Reader{} // A relay combines the lookups that have none.
	err := r.lookupHedged(ctx, relay, hash, &lookup, lookup.IsStat && canDetour(&lookup), destination, result)
	r.recordDisconnect(relay.direct, err)
	return err == nil
}

// canDetour reports whether a view server may answer lookup. A read then gets only its version.
func canDetour(lookup *native.Lookup) bool { return !lookup.Caller.IsStrict && !lookup.NeedsAttributes }

func setVersion(result *native.LookupResult, version object.Fingerprint) {
	*result = native.LookupResult{}
	result.Fingerprint = version
}

func (r *Router) lookupByDetour(ctx context.Context, hash uint64, lookup *native.Lookup, result *native.LookupResult) bool {
	answer, ok := r.takeDetour(ctx, hash, &viewQuery{path: lookup.Path, caller: lookup.Caller})
	if ok {
		setVersion(result, answer.version)
	}
	return ok
}

// lookupHedged calls another worker, with a hedge if mayHedge. A late read is usually a miss, whose GET a second route would
// repeat, so its hedge only finds out whether the owner is slow.
func (r *Router) lookupHedged(
	ctx context.Context, called *target, hash uint64, lookup *native.Lookup, mayHedge bool, destination []byte, result *native.LookupResult,
) error {
	if !mayHedge || !r.canHedge(ctx, called) {
		return called.remote.Lookup(ctx, lookup, destination, result)
	}
	effect := keepsCall
	if lookup.IsStat || lookup.IsHitOnly {
		effect = endsCall
	}
	call := r.startHedgedCall(ctx, called, hash, viewQuery{path: lookup.Path, caller: lookup.Caller}, effect)
	err := called.remote.Lookup(call, lookup, destination, result)
	isSmallHit := err == nil && !result.Data.WasFetched && len(result.Data.Bytes) <= native.MaxSmallSize
	if answer := call.finish(err, effect == keepsCall && !isSmallHit); answer != nil && err != nil {
		setVersion(result, answer.version)
		return nil
	}
	return err
}

// lookupAtRemoteOwner follows the redirect of a stat, and asks the owner again if the view server has no answer.
func (r *Router) lookupAtRemoteOwner(
	ctx context.Context, called *target, hash uint64, lookup *native.Lookup, mayDetour bool, destination []byte, result *native.LookupResult,
) error {
	lookup.MayRedirect = mayDetour && lookup.IsStat && called.direct == nil
	err := r.lookupHedged(ctx, called, hash, lookup, mayDetour, destination, result)
	lookup.MayRedirect = false
	redirect, isRedirect := errors.AsType[*object.Redirect](err)
	if !isRedirect {
		return err
	}
	if server := r.findViewServer(redirect.Server); server != nil && server.remote != nil && !server.isSlow() {
		callCtx, cancel := context.WithTimeout(ctx, redirectTimeout)
		answer, err := r.askViewServer(callCtx, server, &viewQuery{path: lookup.Path, caller: lookup.Caller})
		cancel()
		if err == nil {
			setVersion(result, answer.version)
			return nil
		}
	}
	return r.lookupHedged(ctx, called, hash, lookup, false, destination, result)
}

func (r *Router) lookupLocally(ctx context.Context, local *target, lookup *native.Lookup, result *native.LookupResult) (err error) {
	var ok bool
	if result.ReadResult, ok = lookup.TryOn(r.local.Cached, clock.Now()); !ok {
		ctx, cancel := local.limitLocalWait(ctx)
		defer cancel()
		result.ReadResult, err = lookup.CallOn(ctx, local.service)
	}
	return err
}

func (r *Router) lookupAtOwner(
	ctx context.Context, hash uint64, lookup *native.Lookup, destination []byte, result *native.LookupResult,
) error {
	mayDetour := canDetour(lookup) && !native.IsRelayed(ctx)
	var attemptErr error
	err := r.callOwner(ctx, hash, func(called *target) error {
		if mayDetour && r.shouldAvoid(called, attemptErr) {
			if mayDetour = false; r.lookupByDetour(ctx, hash, lookup, result) {
				return nil
			}
		}
		if called.remote == nil {
			attemptErr = r.lookupLocally(ctx, called, lookup, result)
		} else {
			attemptErr = r.lookupAtRemoteOwner(ctx, called, hash, lookup, mayDetour, destination, result)
		}
		return attemptErr
	})
	if r.shouldRelay(result.LoadLevel) {
		r.hotPaths.add(hash)
	}
	if result.Data.IsHot && len(result.Data.Bytes) >= minSpreadSize && len(r.table.Load().targets) > 1 {
		r.hotBlocks.add(hash)
	}
	return err
}

// ReadBlock reads from the block's owner, and follows ring changes.
func (r *Router) ReadBlock(ctx context.Context, request native.BlockRequest) (native.Buffer, error) {
	return r.readAtBlockOwner(ctx, &request, nil)
}

// ReadBlockInto makes one attempt on member to fill destination, whose length is that of request.
func (r *Router) ReadBlockInto(ctx context.Context, member ring.Member, request native.BlockRequest, destination []byte) error {
	worker := r.getTarget(member.Address)
	data, err := r.readFromTarget(ctx, worker, &request, destination)
	r.recordDisconnect(worker, err)
	if err == nil {
		moveData(destination, data)
	}
	return err
}

func (r *Router) readAtBlockOwner(
	ctx context.Context, request *native.BlockRequest, destination []byte,
) (data native.Buffer, err error) {
	r.applyCaller(&request.Caller)
	hash := native.HashBlock(request.Path, request.Offset/native.BlockSize)
	if r.config.Zone != "" {
		if data, ok, err := r.readInZone(ctx, hash, *request, destination); ok {
			return data, err
		}
	}
	err = r.callOwner(ctx, hash, func(worker *target) (err error) {
		data, err = r.readHedged(ctx, hash, worker, request, destination)
		return err
	})
	return data, err
}

func (r *Router) readFromTarget(
	ctx context.Context, worker *target, request *native.BlockRequest, destination []byte,
) (native.Buffer, error) {
	if worker.remote != nil {
		return worker.remote.ReadBlockInto(ctx, request, destination)
	}
	if request.Length > 0 {
		if data, ok := r.local.Cached.TryReadBlock(*request); ok {
			return data, nil
		}
	}
	ctx, cancel := worker.limitLocalWait(ctx)
	defer cancel()
	return worker.service.ReadBlock(ctx, *request)
}
