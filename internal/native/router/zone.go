package router

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// A router with a zone reads the bytes of objects over native.MaxUncopiedSize from their zone owners. The version still comes
// only from the path's owner. See journal/zone-local-blocks.md.

const (
	// After smallReadStreak reads of small objects in a directory, the next read there asks only the path's owner.
	smallReadStreak = 4
	// After coldReadStreak reads in a directory for which the zone had no copy, only one in coldReadStreak asks for one first.
	coldReadStreak = 8
	// maxZoneAttempts is how many workers of the zone can fail to answer before a read leaves the zone.
	maxZoneAttempts = 2
)

// readStreaks counts consecutive reads in a directory. Concurrent updates can be lost.
type readStreaks struct {
	small atomic.Int32
	cold  atomic.Uint32
}

// streakTable is indexed by the hash of a directory.
type streakTable [1024]readStreaks

func (h *streakTable) findStreaks(path object.Path) *readStreaks {
	return &h[path[:strings.LastIndexByte(string(path), '/')+1].Hash()%uint64(len(h))]
}

func recordSize(streak *atomic.Int32, size int64) {
	switch count := streak.Load(); {
	case size > native.MaxUncopiedSize && count > 0:
		streak.Store(0)
	case size <= native.MaxUncopiedSize && count < smallReadStreak:
		streak.Store(count + 1)
	}
}

// shouldSkipCopy counts a read as cold if it returns true.
func (s *readStreaks) shouldSkipCopy() bool {
	count := s.cold.Load()
	return count > coldReadStreak && count%coldReadStreak != 0 && s.cold.CompareAndSwap(count, count+1)
}

func (s *readStreaks) recordCopy(isFound bool) {
	if !isFound {
		s.cold.Add(1)
	} else if s.cold.Load() != 0 {
		s.cold.Store(0)
	}
}

// Zone returns Config.Zone.
func (r *Router) Zone() string { return r.config.Zone }

// warnOfUnknownZone logs if no member is in the router's zone.
func (r *Router) warnOfUnknownZone() {
	if names := r.Ring().ListZoneNames(); r.config.Zone != "" && !slices.Contains(names, r.config.Zone) {
		slog.Warn("no worker is in the client's zone, so it reads from all zones", "zone", r.config.Zone, "known_zones", strings.Join(names, ","))
	}
}

// findZone returns nil if the router reads an object of the given size from the owners in the whole ring.
func (r *Router) findZone(routes *table, size int64) *ring.Zone {
	if size <= native.MaxUncopiedSize {
		return nil
	}
	return routes.FindZone(r.config.Zone)
}

// isOutsideZone reports whether the router has workers in its zone, and worker is not one of them.
func (r *Router) isOutsideZone(worker *target) bool {
	routes := r.table.Load()
	zone := routes.FindZone(r.config.Zone)
	return zone != nil && !slices.ContainsFunc(zone.Indexes, func(index int) bool { return routes.targets[index] == worker })
}

// copyHolder is the zone owner of the first block of a read, whose placement hash is hash.
type copyHolder struct {
	*target
	incarnation ring.Incarnation
	hash        uint64
}

// findCopyHolder returns false if the router has no zone, or the zone owner is the path's owner.
func (r *Router) findCopyHolder(request *native.ReadRequest) (_ copyHolder, ok bool) {
	routes := r.table.Load()
	zone := routes.FindZone(r.config.Zone)
	if zone == nil {
		return copyHolder{}, false
	}
	hash := native.HashBlock(request.Path, getStartOffset(request.Range)/native.BlockSize)
	index := zone.GetOwnerIndex(hash)
	return copyHolder{routes.targets[index], routes.Members[index].Incarnation, hash}, index != routes.GetOwnerIndex(request.Path.Hash())
}

// getStartOffset returns 0 for a suffix.
func getStartOffset(selected object.Range) int64 {
	if !selected.IsSet || selected.IsSuffix {
		return 0
	}
	return max(selected.Offset, 0)
}

// lookupInZone is lookup for a read whose first block has holder as its zone owner. The data starts at the range's first byte.
func (r *Router) lookupInZone(
	ctx context.Context, holder copyHolder, lookup *native.Lookup, destination []byte, result *native.LookupResult,
) (err error) {
	lookup.OmitsCopiedData = true
	streaks, hotHash := r.streaks.findStreaks(lookup.Path), hashHotBlock(lookup.Path, getStartOffset(lookup.Range))
	if streaks.small.Load() >= smallReadStreak || lookup.Range.IsSuffix || r.hotBlocks.contains(hotHash) || holder.isSlow() || !r.isReachable(holder.target) {
		err = r.lookup(ctx, lookup, destination, result)
	} else if streaks.shouldSkipCopy() {
		lookup.CopyHolder = holder.incarnation
		err = r.lookup(ctx, lookup, destination, result)
	} else {
		err = r.lookupWithCopy(ctx, holder, *lookup, destination, result, streaks)
		if result.Data.IsHot && len(result.Data.Bytes) >= minSpreadSize {
			r.hotBlocks.add(hotHash)
		}
	}
	if err == nil && result.Exists() {
		recordSize(&streaks.small, result.Size)
	}
	return err
}

// lookupWithCopy asks the path's owner for the version and holder for its bytes at once. If the owner has to ask the store, it
// sends a HEAD for an object that holder has, and has holder send the GET for any other.
func (r *Router) lookupWithCopy(
	ctx context.Context, holder copyHolder, lookup native.Lookup, destination []byte, result *native.LookupResult, streaks *readStreaks,
) error {
	r.applyCaller(&lookup.Caller)
	var found native.BlockCopy
	request, isDone := lookup.ReadRequest, make(chan struct{})
	readCopy := func() {
		defer close(isDone)
		found = r.readCopy(ctx, holder, &request, destination)
	}
	if holder.remote == nil {
		readCopy()
	} else {
		go readCopy()
	}
	var err error = native.ErrLookupMissed
	if lookup.IsHitOnly = !lookup.Caller.IsStrict; lookup.IsHitOnly {
		err = r.lookup(ctx, &lookup, nil, result)
	}
	<-isDone
	streaks.recordCopy(found.Version.Exists())
	if errors.Is(err, native.ErrLookupMissed) {
		if lookup.IsHitOnly = false; found.Version.Exists() {
			lookup.IsStat, lookup.Range = true, object.Range{}
		} else {
			lookup.CopyHolder = holder.incarnation
		}
		err = r.lookup(ctx, &lookup, nil, result)
	}
	if err != nil || !result.Exists() || result.ETag != found.Version.ETag || result.Size != found.Version.Size {
		found.Data.Release()
		return err
	}
	result.Data.Release()
	result.Data = found.Data
	return nil
}

// readCopy reports a failure as a miss, after which the read of the block finds another route.
func (r *Router) readCopy(ctx context.Context, holder copyHolder, request *native.ReadRequest, destination []byte) native.BlockCopy {
	if holder.remote == nil {
		return r.local.Copies.ReadCopy(request.Path, request.Range, true)
	}
	startedAt, earlierBytes := clock.Now(), holder.hits.receivedBytes.Load()
	found, err := holder.remote.ReadCopy(ctx, request, destination)
	r.recordDisconnect(holder.target, err)
	if byteCount := int64(len(found.Data.Bytes)); byteCount > 0 {
		r.recordHitLatency(holder.hash, holder.target, true, startedAt, holder.hits.receivedBytes.Add(byteCount)-earlierBytes)
	}
	return found
}

// readInZone reads a block from its zone owner, or from the next choice in the zone while that is unreachable. ok is false if
// the caller must ask the owner in the whole ring.
func (r *Router) readInZone(
	ctx context.Context, hash uint64, request native.BlockRequest, destination []byte,
) (data native.Buffer, ok bool, err error) {
	// The worker fetches the block even if its ring names another zone owner.
	request.IsZoneLocal, request.IsForwarded = true, true
	state := r.newRetrier()
	defer r.finishRetries(&state)
	for failureCount := 0; failureCount < maxZoneAttempts; {
		routes := r.table.Load()
		worker := r.selectZoneWorker(routes, hash, request.Version.Size)
		if worker == nil {
			break
		}
		if data, err = r.readHedged(ctx, hash, worker, &request, destination); err == nil {
			return data, true, nil
		}
		if isRoutingError(err) {
			r.recordDisconnect(worker, err)
			failureCount++
		} else if err = r.waitToRetry(ctx, &state, routes, worker, err); err != nil {
			return data, true, err
		}
	}
	return native.Buffer{}, false, nil
}

// selectZoneWorker returns the first reachable choice for hash in the router's zone, or nil.
func (r *Router) selectZoneWorker(routes *table, hash uint64, size int64) *target {
	zone := r.findZone(routes, size)
	if zone == nil {
		return nil
	}
	if worker := routes.targets[zone.GetOwnerIndex(hash)]; r.isReachable(worker) {
		return worker
	}
	for _, index := range routes.RankMembersFrom(r.config.Zone, hash)[:len(zone.Indexes)] {
		if r.isReachable(routes.targets[index]) {
			return routes.targets[index]
		}
	}
	return nil
}

// FindResponsiveRemote returns the connection to member, or nil if that is the local worker, unreachable or slow.
func (r *Router) FindResponsiveRemote(member ring.Member) *native.Remote {
	if worker := r.getTarget(member.Address); r.isReachable(worker) && !worker.isSlow() {
		return worker.remote
	}
	return nil
}
