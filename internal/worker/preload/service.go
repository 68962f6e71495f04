// Package preload lets operators load, evict, pin and measure cached data, and set its freshness rules. Service runs on
// each worker, and the other functions drive every worker from a client. Object bytes never pass through that client.
package preload

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
	"github.com/loxbridge/ringcache/internal/worker/datapath"
)

const (
	loadCall, usageCall, evictCall         = "preload", "cache-usage", "evict"
	pinCall, listPinsCall, refreshPinsCall = "pin", "list-pins", "refresh-pins"

	// A worker loads at most loadSlots small objects at once. A full run takes fullRunSlots of them.
	loadSlots, fullRunSlots = 256, 16
	// maxRunsPerCall keeps a call with the longest keys under the protocol's limit.
	maxRunsPerCall = 2048
)

// Service answers this package's calls on a worker.
type Service struct {
	reads   *datapath.Service
	cache   *blockcache.Cache
	workers *router.Router
	pins    *Pins

	getDiskStallTime func() time.Duration

	loadSlots *semaphore.Weighted
	// walkSlot lets one call at a time walk the whole cache.
	walkSlot *semaphore.Weighted
	// appliedPrefixes are the pins of the cache. walkSlot guards them.
	appliedPrefixes []object.Path
	// searchedRefusalCount is the cache's count of refused pins at the last search for deleted objects.
	searchedRefusalCount atomic.Int64

	cancel     context.CancelFunc
	background sync.WaitGroup
}

// StartService adds the calls to server, before Serve, and starts polling the pins. cache has those of pins.
func StartService(
	server *native.Server, reads *datapath.Service, cache *blockcache.Cache, workers *router.Router, pins *Pins,
) *Service {
	s := &Service{
		reads: reads, cache: cache, workers: workers, pins: pins, loadSlots: semaphore.NewWeighted(loadSlots),
		walkSlot: semaphore.NewWeighted(1), appliedPrefixes: pins.GetPrefixes(), getDiskStallTime: cache.GetDiskStallTime,
	}
	native.RegisterMethod(server, loadCall, auth.Read, withDiskTimeout(s, s.serveLoad))
	native.RegisterMethod(server, usageCall, auth.Read, withDiskTimeout(s, s.serveUsage))
	native.RegisterMethod(server, evictCall, auth.Read, withDiskTimeout(s, s.serveEvict))
	native.RegisterMethod(server, pinCall, auth.Read, withDiskTimeout(s, s.servePin))
	native.RegisterMethod(server, listPinsCall, auth.Read, s.serveListPins)
	native.RegisterMethod(server, refreshPinsCall, native.PeerOnly, withDiskTimeout(s, s.serveRefreshPins))
	s.registerFreshnessCalls(server)
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(context.Background())
	s.background.Go(func() { s.pollPinsPeriodically(ctx) })
	s.background.Go(func() { s.freePinnedSpacePeriodically(ctx) })
	return s
}

// Close stops the background work.
func (s *Service) Close() {
	s.cancel()
	s.background.Wait()
}

type loadRequest struct {
	Runs        []datapath.Run
	IsCheckOnly bool
}

// loadResult has a version only if the run had none.
type loadResult struct {
	Version object.Fingerprint `cbor:",omitzero"`
	Error   *object.Error      `cbor:",omitempty"`
}

func (s *Service) serveLoad(ctx context.Context, caller *auth.Key, request loadRequest) ([]loadResult, error) {
	if len(request.Runs) > maxRunsPerCall {
		return nil, object.ErrInvalidArgument.Withf("the call has %d runs, the limit is %d", len(request.Runs), maxRunsPerCall)
	}
	serveRun := s.reads.LoadRun
	if request.IsCheckOnly {
		s.freePinnedSpace(ctx)
		serveRun = s.reads.CheckRun
	}
	results := make([]loadResult, len(request.Runs))
	var group sync.WaitGroup
	defer group.Wait()
	for i, run := range request.Runs {
		if results[i].Error = object.ToError(native.AuthorizePrefix(caller, auth.Read, run.Path)); results[i].Error != nil {
			continue
		}
		slotCount := min(max(run.Length()*fullRunSlots/native.RunSize, 1), fullRunSlots)
		if err := s.loadSlots.Acquire(ctx, slotCount); err != nil {
			return nil, err
		}
		group.Go(func() {
			defer s.loadSlots.Release(slotCount)
			run.Caller = caller.GetCaller()
			results[i].Error = object.ToError(serveRun(ctx, &run))
			if !request.Runs[i].Version.Exists() {
				results[i].Version = run.Version
			}
		})
	}
	return results, nil
}

// Selection is every object under one of Prefixes, and the objects at Paths.
type Selection struct {
	Prefixes, Paths []object.Path
	// Zone makes a Usage count the blocks at the owners that a client in that zone reads from.
	Zone string `cbor:",omitempty"`
}

// newMatcher checks that caller has access to all of selection.
func newMatcher(caller *auth.Key, access auth.Access, selection Selection) (func(blockcache.Key) bool, error) {
	paths := make(map[object.Path]bool, len(selection.Paths))
	for _, path := range selection.Paths {
		paths[path] = true
	}
	for _, path := range slices.Concat(selection.Prefixes, selection.Paths) {
		if err := native.AuthorizePrefix(caller, access, path); err != nil {
			return nil, err
		}
	}
	prefixes := blockcache.NewPrefixSet(selection.Prefixes)
	return func(key blockcache.Key) bool { return paths[key.Path] || prefixes.Matches(key.Path) }, nil
}

// Usage is the cached part of a selection. It counts each block at its owner only, whatever its version, except in CopyBytes.
type Usage struct {
	// ObjectCount is the number of objects whose first block is cached.
	ObjectCount int64 `json:"objects"`
	Bytes       int64 `json:"bytes"`
	MemoryBytes int64 `json:"memory_bytes"`
	DiskBytes   int64 `json:"disk_bytes"`
	PinnedBytes int64 `json:"pinned_bytes"`
	// CopyBytes counts the blocks at the other zones' owners.
	CopyBytes int64 `json:"zone_copy_bytes"`
}

func (u *Usage) add(other Usage) {
	u.ObjectCount += other.ObjectCount
	u.Bytes += other.Bytes
	u.MemoryBytes += other.MemoryBytes
	u.DiskBytes += other.DiskBytes
	u.PinnedBytes += other.PinnedBytes
	u.CopyBytes += other.CopyBytes
}

type walkFunction func(ctx context.Context, match func(blockcache.Key) bool, visit func(blockcache.Residence)) error

func (s *Service) sumUsage(
	ctx context.Context, caller *auth.Key, access auth.Access, selection Selection, walk walkFunction,
) (usage Usage, err error) {
	match, err := newMatcher(caller, access, selection)
	if err == nil {
		err = s.walkSlot.Acquire(ctx, 1)
	}
	if err != nil {
		return usage, err
	}
	defer s.walkSlot.Release(1)
	hasZone := s.workers.Ring().FindZone(selection.Zone) != nil
	err = walk(ctx, match, func(block blockcache.Residence) {
		length, isOwner := int64(block.DataLength), s.reads.IsBlockOwner(block.Key, false)
		isZoneOwner := isOwner || s.reads.IsBlockOwner(block.Key, true)
		if isSmall := block.Index == 0 && length <= native.MaxUncopiedSize; hasZone && !isSmall {
			isOwner = isZoneOwner && selection.Zone == s.workers.Zone()
		}
		if !isOwner {
			if isZoneOwner {
				usage.CopyBytes += length
			}
			return
		}
		usage.Bytes += length
		if block.Index == 0 {
			usage.ObjectCount++
		}
		if block.IsInMemory {
			usage.MemoryBytes += length
		}
		if block.IsOnDisk {
			usage.DiskBytes += length
		}
		if block.IsPinned {
			usage.PinnedBytes += length
		}
	})
	return usage, err
}

func (s *Service) serveUsage(ctx context.Context, caller *auth.Key, selection Selection) (Usage, error) {
	return s.sumUsage(ctx, caller, auth.Read, selection, s.cache.Walk)
}

func (s *Service) serveEvict(ctx context.Context, caller *auth.Key, selection Selection) (Usage, error) {
	return s.sumUsage(ctx, caller, auth.Write, selection, func(
		ctx context.Context, match func(blockcache.Key) bool, visit func(blockcache.Residence),
	) error {
		s.reads.EraseStagedBytes(ctx, match)
		_, _ = s.removeDeletedBlocks(ctx, s.selectPinned(selection)) // After a failure, they are reported as pinned.
		return s.cache.Evict(ctx, match, visit)
	})
}
