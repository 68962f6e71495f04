package router

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// Any worker serves any block, and keeps a copy. A hot block is read from a random one. Readers in lockstep read each block
// only once, so they cannot learn in time that it is hot, and all wait for the owners of the same two runs. For such a shared
// object, consecutive blocks are read from consecutive workers, in a few lanes. See journal/readers-in-lockstep.md.
const (
	// minSharingWorkers is the fewest workers whose links the runs in flight leave idle.
	minSharingWorkers = 4
	// maxLaneCount bounds the copies of each block of a shared object.
	maxLaneCount = 8
)

// sharedObjectSet is a lossy set of path hashes. Unlike in a hotSet, each addition renews a hash, because readers that all
// returned to the owners would wait there for a window of blocks.
type sharedObjectSet [64]struct {
	hash      atomic.Uint64
	expiresAt atomic.Int64
}

func (s *sharedObjectSet) contains(hash uint64) bool {
	slot := &s[hash%uint64(len(s))]
	return slot.hash.Load() == hash && clock.Now() < clock.Time(slot.expiresAt.Load())
}

func (s *sharedObjectSet) add(hash uint64) {
	slot := &s[hash%uint64(len(s))]
	slot.expiresAt.Store(int64(clock.Now().Add(hotPeriod)))
	slot.hash.Store(hash)
}

// hashHotBlock returns the key of a block in Router.hotBlocks. That of block 0 is the path's hash.
func hashHotBlock(path object.Path, offset int64) uint64 {
	return path.Hash() + uint64(offset/native.BlockSize)*0x9e3779b97f4a7c15
}

// readBlockSpread reads a hot block or one of a shared object from a copy, and others from their owner.
// The data may or may not be in destination.
func (r *Router) readBlockSpread(ctx context.Context, request *native.BlockRequest, destination []byte) (data native.Buffer, err error) {
	r.applyCaller(&request.Caller)
	routes, hash := r.table.Load(), hashHotBlock(request.Path, request.Offset)
	isFromCopy := false
	if isHot := r.hotBlocks.contains(hash); isHot || r.sharedObjects.contains(request.Path.Hash()) {
		data, isFromCopy = r.readFromCopy(ctx, routes, isHot, *request, destination)
	}
	if !isFromCopy {
		if data, err = r.readAtBlockOwner(ctx, request, destination); data.IsHot {
			r.hotBlocks.add(hash)
		}
	}
	if data.IsShared {
		r.sharedObjects.add(request.Path.Hash())
	}
	return data, err
}

// readFromCopy makes at most one attempt.
func (r *Router) readFromCopy(
	ctx context.Context, routes *table, isHot bool, request native.BlockRequest, destination []byte,
) (_ native.Buffer, ok bool) {
	zone := r.findZone(routes, request.Version.Size)
	workerCount := len(routes.targets)
	if request.IsZoneLocal = zone != nil; request.IsZoneLocal {
		workerCount = len(zone.Indexes)
	}
	var worker *target
	switch {
	case isHot && r.local != nil:
		worker = &target{service: r.local.Service}
	case isHot:
		for draw := 0; draw < maxDrawCount && worker == nil; draw++ {
			worker = r.findHealthyTarget(routes, zone, rand.N(workerCount))
		}
	case workerCount >= minSharingWorkers:
		worker = r.findHealthyTarget(routes, zone, selectLanePosition(&request, workerCount, r.lane))
	}
	if worker == nil {
		return native.Buffer{}, false
	}
	data, err := r.readAndMeasure(ctx, native.HashBlock(request.Path, request.Offset/native.BlockSize), worker, &request, destination)
	r.recordDisconnect(worker, err)
	return data, err == nil
}

// selectLanePosition returns a number below workerCount. The lanes together cover that range with maxBlocksAhead blocks.
func selectLanePosition(request *native.BlockRequest, workerCount int, lane uint32) int {
	laneCount := uint64(min((workerCount+maxBlocksAhead-1)/maxBlocksAhead, maxLaneCount))
	position := request.Path.Hash()>>1 + uint64(request.Offset/native.BlockSize)*laneCount + uint64(lane)%laneCount
	return int(position % uint64(workerCount))
}

// findHealthyTarget returns the member at position in zone, or in the ring if zone is nil. It returns nil for one in bad health.
func (r *Router) findHealthyTarget(routes *table, zone *ring.Zone, position int) *target {
	if zone != nil {
		position = zone.Indexes[position]
	}
	if worker := routes.targets[position]; r.isReachable(worker) && !worker.isSuspected() && !worker.isSlow() {
		return worker
	}
	return nil
}
