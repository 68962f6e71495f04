package router

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// A request for a hot path or listing goes to any worker, which combines its callers. That worker asks one of the key's
// √N relays, which combines its callers in turn. So each relay and the owner get at most maxCombinedRate requests a
// second, in a ring of any size. See journal/hot-paths.md.

const (
	// A relayed request costs the cluster several direct ones, so it is relayed only where its worker would otherwise
	// have twice the mean load. With a fifth of all requests on one path, that takes 5 workers if the path is heavy,
	// and 10 at lower rates, where every worker's CPU time is mostly thread wake-ups.
	minMembersToRelayHeavy = 5
	minMembersToRelayHot   = 10
	// hotPeriod is how long a hash stays hot. Requests then go to the owner again, which marks it anew if it still is.
	hotPeriod       = 5 * time.Second
	hotSetSize      = 256
	maxCombinedRate = 2000
)

func countRelays(memberCount int) int { return int(math.Sqrt(float64(memberCount))) }

// getCombineInterval returns the shortest time between two requests of a worker for a key that has concurrent callers.
func (t *table) getCombineInterval() time.Duration {
	return time.Duration(countRelays(len(t.targets))) * time.Second / maxCombinedRate
}

// getRelays returns the members that relay hash: count of them from the index first on, cyclically.
func (t *table) getRelays(hash uint64) (first, count int) {
	return int(hash % uint64(max(len(t.targets), 1))), countRelays(len(t.targets))
}

// selectRelay returns the next worker for a hot hash, as a relay, or nil if it finds none in good health.
func (r *Router) selectRelay(hash uint64) *target {
	routes := r.table.Load()
	first, count := 0, len(routes.targets)
	if r.local != nil {
		first, count = routes.getRelays(hash)
	}
	if worker := r.drawHealthyTarget(routes, first, count, routes.getOwner(hash)); worker != nil {
		return worker.relay
	}
	return nil
}

// needsRelay reports whether the local worker's combined request for hash should pass a relay. That of another worker's
// call never does, so that two workers with different rings cannot wait for each other.
func (r *Router) needsRelay(ctx context.Context, isHot bool, hash uint64) bool {
	if !isHot || !native.IsAtFirstWorker(ctx) {
		return false
	}
	routes := r.table.Load()
	first, count := routes.getRelays(hash)
	for offset := range count {
		if routes.targets[(first+offset)%len(routes.targets)].remote == nil {
			return false
		}
	}
	return true
}

func (r *Router) shouldRelay(level native.LoadLevel) bool {
	memberCount := len(r.table.Load().targets)
	return (level == native.Heavy && memberCount >= minMembersToRelayHeavy) || (level == native.Hot && memberCount >= minMembersToRelayHot)
}

// hotSet is a lossy set of hashes: a hash whose slot is taken is not added.
type hotSet [hotSetSize]atomic.Uint64

func (s *hotSet) contains(hash uint64) bool { return s[hash%hotSetSize].Load() == hash }

func (s *hotSet) add(hash uint64) {
	if slot := &s[hash%hotSetSize]; slot.Load() == 0 && slot.CompareAndSwap(0, hash) {
		time.AfterFunc(hotPeriod, func() { slot.Store(0) })
	}
}

// combinedLookup is the key of the lookups that can share a request.
type combinedLookup struct {
	native.Lookup
	needsRelay bool
}

func (k combinedLookup) clone() combinedLookup {
	k.Path = k.Path.Clone()
	return k
}

func (combinedLookup) release(result *native.LookupResult) { result.Data.Release() }

// send makes one attempt.
func (k combinedLookup) send(r *Router) (result native.LookupResult, err error) {
	hash := k.Path.Hash()
	if k.needsRelay && r.lookupAtRelay(r.ctx, hash, k.Lookup, nil, &result) {
		return result, nil
	}
	owner, mayDetour := r.table.Load().getOwner(hash), k.IsStat && canDetour(&k.Lookup)
	if owner == nil || owner.remote == nil {
		return result, object.ErrNotOwner
	}
	isReachable := r.isReachable(owner)
	if shouldAvoid := !isReachable || r.shouldAvoid(owner, nil); mayDetour && shouldAvoid && r.lookupByDetour(r.ctx, hash, &k.Lookup, &result) {
		return result, nil
	}
	if !isReachable {
		return result, object.ErrNotOwner
	}
	err = r.lookupHedged(r.ctx, owner, hash, &k.Lookup, mayDetour, nil, &result)
	if r.shouldRelay(result.LoadLevel) {
		r.hotPaths.add(hash)
	}
	return result, err
}

// RelayLookup implements native.Relay. If a shared request fails, each caller retries by itself.
func (r *Router) RelayLookup(ctx context.Context, lookup native.Lookup) (result native.LookupResult, err error) {
	hash := lookup.Path.Hash()
	var shared *round[native.LookupResult]
	// A round has no Reader, and only for a hot path may the owner miss one.
	if (lookup.Reader.EndpointID == 0 || r.hotPaths.contains(hash)) && !r.IsOwner(lookup.Path) {
		key := combinedLookup{lookup, r.needsRelay(ctx, r.hotPaths.contains(hash), hash)}
		key.Reader, key.Caller.KeyID = native.Reader{}, "" // A round is for many clients.
		shared = r.lookupCombiner.share(ctx, r, key)
	}
	if shared == nil {
		err = r.lookupAtOwner(ctx, hash, &lookup, nil, &result)
		return result, err
	}
	result = shared.result
	if len(result.Data.Bytes) > 0 {
		result.Data.Owner = shared
	} else {
		result.Data.Owner = nil
		shared.Release()
	}
	return result, nil
}

// getRemoteOwner returns nil unless the owner of hash is another, reachable worker.
func (r *Router) getRemoteOwner(hash uint64) *target {
	if owner := r.table.Load().getOwner(hash); owner != nil && owner.remote != nil && r.isReachable(owner) {
		return owner
	}
	return nil
}

// combinedListing is the key of the page requests that can share a request.
type combinedListing struct {
	object.ListRequest
	hash       uint64
	needsRelay bool
}

func (k combinedListing) clone() combinedListing {
	k.ListRequest = cloneListRequest(k.ListRequest)
	return k
}

func (combinedListing) release(*object.ListPage) {}

func (k combinedListing) send(r *Router) (object.ListPage, error) {
	ctx, cancel := context.WithTimeout(native.MarkRelayed(r.ctx), native.ReadTimeout)
	defer cancel()
	if k.needsRelay {
		if page, ok := r.listAtRelay(ctx, k.hash, k.ListRequest); ok {
			return page, nil
		}
	}
	return r.routePage(ctx, k.hash, k.ListRequest)
}

// combineListing is RelayLookup for a page.
func (r *Router) combineListing(ctx context.Context, hash uint64, request object.ListRequest) (object.ListPage, error) {
	if r.getRemoteOwner(hash) != nil {
		needsRelay := r.needsRelay(ctx, r.hotListings.contains(request.HashListing()), hash)
		if shared := r.listingCombiner.share(ctx, r, combinedListing{request, hash, needsRelay}); shared != nil {
			defer shared.Release()
			return shared.result, nil
		}
	}
	return r.routePage(ctx, hash, request)
}
