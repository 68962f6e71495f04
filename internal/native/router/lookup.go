package router

import (
	"context"
	"math/rand/v2"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

const (
	// A relayed lookup costs the cluster several direct ones, so a path is relayed only where its owner would otherwise
	// have twice the mean load. With a fifth of all requests on one path, that takes 5 workers if the path is heavy,
	// and 10 at lower rates, where every worker's CPU time is mostly thread wake-ups. See journal/hot-paths.md.
	minMembersToRelayHeavy = 5
	minMembersToRelayHot   = 10
	// minSpreadSize is the smallest read of a hot block 0 that is worth a second round trip to offload its owner.
	minSpreadSize = 32 << 10
)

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
	if worker := r.selectRandomTarget(); worker != nil {
		relayed := *lookup
		if worker != r.table.Load().getOwner(hash) {
			relayed.Reader = native.Reader{} // A relay combines the lookups that have none.
		}
		if worker.relay.remote.Lookup(ctx, &relayed, destination, result) == nil {
			return nil
		}
	}
	return r.lookupAtOwner(ctx, hash, lookup, destination, result)
}

// selectRandomTarget returns nil if it drew an unreachable or suspected worker.
func (r *Router) selectRandomTarget() *target {
	if targets := r.table.Load().targets; len(targets) > 0 {
		if worker := targets[rand.N(len(targets))]; r.isReachable(worker) &&
			(worker.suspectedAt.Load() == 0 || !worker.isSuspected()) {
			return worker
		}
	}
	return nil
}

func (r *Router) lookupAtOwner(
	ctx context.Context, hash uint64, lookup *native.Lookup, destination []byte, result *native.LookupResult,
) error {
	err := r.callOwner(ctx, hash, func(worker *target) (err error) {
		if worker.remote != nil {
			return worker.remote.Lookup(ctx, lookup, destination, result)
		}
		var ok bool
		if result.ReadResult, ok = lookup.TryOn(r.local.Cached, clock.Now()); !ok {
			ctx, cancel := worker.limitLocalWait(ctx)
			defer cancel()
			result.ReadResult, err = lookup.CallOn(ctx, worker.service)
		}
		return err
	})
	memberCount := len(r.table.Load().targets)
	if (result.LoadLevel == native.Heavy && memberCount >= minMembersToRelayHeavy) ||
		(result.LoadLevel == native.Hot && memberCount >= minMembersToRelayHot) {
		r.hotPaths.add(hash)
	}
	if result.Data.IsHot && len(result.Data.Bytes) >= minSpreadSize && memberCount > 1 {
		r.hotBlocks.add(hash)
	}
	return err
}

// ReadBlock reads from the block's owner, and follows ring changes.
func (r *Router) ReadBlock(ctx context.Context, request native.BlockRequest) (native.Buffer, error) {
	return r.readAtBlockOwner(ctx, &request, nil)
}

// ReadBlockFrom makes one attempt on member.
func (r *Router) ReadBlockFrom(ctx context.Context, member ring.Member, request native.BlockRequest) (native.Buffer, error) {
	return r.readFromTarget(ctx, r.getTarget(member.Address), &request, nil)
}

func (r *Router) readAtBlockOwner(
	ctx context.Context, request *native.BlockRequest, destination []byte,
) (data native.Buffer, err error) {
	r.applyCaller(&request.Caller)
	hash := native.HashBlock(request.Path, request.Offset/native.BlockSize)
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

// hashHotBlock returns the key of a block in Router.hotBlocks. That of block 0 is the path's hash.
func hashHotBlock(path object.Path, offset int64) uint64 {
	return path.Hash() + uint64(offset/native.BlockSize)*0x9e3779b97f4a7c15
}

// readBlockSpread reads a hot block from the local or a random worker, which keeps a copy, and others from their owner.
// The data may or may not be in destination.
func (r *Router) readBlockSpread(ctx context.Context, request *native.BlockRequest, destination []byte) (native.Buffer, error) {
	r.applyCaller(&request.Caller)
	hash := hashHotBlock(request.Path, request.Offset)
	if r.hotBlocks.contains(hash) {
		worker := r.selectRandomTarget()
		if r.local != nil {
			worker = &target{service: r.local.Service}
		}
		if worker != nil {
			if data, err := r.readFromTarget(ctx, worker, request, destination); err == nil {
				return data, nil
			}
		}
	}
	data, err := r.readAtBlockOwner(ctx, request, destination)
	if data.IsHot {
		r.hotBlocks.add(hash)
	}
	return data, err
}
