// Package preload lets operators load, evict, pin and measure cached data, and set the rules of prefixes. Service runs on
// each worker, and the other functions drive every worker from a client. Object bytes never pass through that client.
package preload

import (
	"context"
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
	shares  ShareSource

	erasures erasureState

	getDiskStallTime func() time.Duration

	loadSlots *semaphore.Weighted
	// walkSlot lets one call at a time walk the whole cache.
	walkSlot *semaphore.Weighted
	// appliedPrefixes are the pins of the cache. walkSlot guards them.
	appliedPrefixes []object.Path
	// share is the part of each quota and reserve that the cache has. walkSlot guards it.
	share float64
	// searchedRefusalCount is the cache's count of refused pins at the last search for deleted objects.
	searchedRefusalCount atomic.Int64

	cancel     context.CancelFunc
	background sync.WaitGroup
}

// StartService adds the calls to server, before Serve, applies the erasures that cache has missed, and starts polling the pins.
// cache has those of pins.
func StartService(
	server *native.Server, reads *datapath.Service, cache *blockcache.Cache, workers *router.Router, pins *Pins, shares ShareSource,
) *Service {
	s := &Service{
		reads: reads, cache: cache, workers: workers, pins: pins, shares: shares, loadSlots: semaphore.NewWeighted(loadSlots),
		walkSlot: semaphore.NewWeighted(1), appliedPrefixes: pins.GetPrefixes(), getDiskStallTime: cache.GetDiskStallTime, share: 1,
	}
	native.RegisterMethod(server, loadCall, auth.Read, withDiskTimeout(s, s.serveLoad))
	native.RegisterMethod(server, usageCall, auth.Read, withDiskTimeout(s, s.serveUsage))
	native.RegisterMethod(server, evictCall, auth.Read, withDiskTimeout(s, s.serveEvict))
	native.RegisterMutation(server, pinCall, auth.Read, withDiskTimeout(s, s.servePin))
	native.RegisterMethod(server, listPinsCall, auth.Read, s.serveListPins)
	native.RegisterMethod(server, refreshPinsCall, native.PeerOnly, withDiskTimeout(s, s.serveRefreshPins))
	native.RegisterMutation(server, setCapacityCall, auth.Read, withDiskTimeout(s, s.serveSetCapacity))
	native.RegisterMethod(server, listCapacityCall, auth.Read, s.serveListCapacity)
	s.registerFreshnessCalls(server)
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(context.Background())
	s.erasures.objects, s.erasures.pending = pins.policy.GetObjects(), map[string]pendingErasure{}
	s.pollErasureLog(ctx)
	s.background.Go(func() { s.pollErasureLogPeriodically(ctx) })
	s.background.Go(func() { s.pollPinsPeriodically(ctx) })
	s.background.Go(func() { pins.writeSnapshots(ctx) })
	s.background.Go(func() { s.freePinnedSpacePeriodically(ctx) })
	s.background.Go(func() { s.followRingPeriodically(ctx) })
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
		if results[i].Error = object.ToError(native.AuthorizeName(caller, auth.Read, run.Path)); results[i].Error != nil {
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
