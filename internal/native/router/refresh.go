package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/ring"
)

// A client asks for the ring while one of its requests is failing or stalled. All requests share that question, and an
// unchanged ring is answered without its members. A member that has given that answer then holds a watch, which it
// answers when its ring changes. While watcherCount members do, the client asks nobody.
const (
	// defaultRingPollInterval keeps the known data directories current. No request need fail while workers are replaced one at
	// a time, and a client that had missed all those changes would take the next restart of the ring for another cluster.
	defaultRingPollInterval = time.Minute

	// refreshInterval and seedInterval are the initial pauses between two questions to members, and to seeds.
	refreshInterval, seedInterval = 100 * time.Millisecond, time.Second
	// faultEndPeriod exceeds the watch of a member without leases, and is shorter than that of a member with them.
	faultEndPeriod = native.RingWatchTimeout / 2
	refreshTimeout = 2 * time.Second
	// Each request asks refreshSourceCount random members in turn, since a third of them can be silent or have an old ring.
	refreshSourceCount = 2
	watcherCount       = 2
	// refusedWatchDelay is how long a worker that has too many watches counts as holding this one.
	refusedWatchDelay = time.Second
	// suspicionPeriod is how long a worker is not asked for the ring after a disconnect, a stalled call or a failed question.
	suspicionPeriod = time.Second
)

func (r *Router) markSuspected(worker *target) {
	worker.suspectedAt.Store(time.Now().UnixNano())
	r.RequestRefresh()
}

func (t *target) isSuspected() bool {
	return time.Since(time.Unix(0, t.suspectedAt.Load())).Abs() < suspicionPeriod
}

// RequestRefresh makes the router ask for the ring in the background, as it does by itself when one of its calls fails.
func (r *Router) RequestRefresh() {
	select {
	case r.refreshRequests <- struct{}{}:
	default:
	}
}

// refreshOnRequest does not wait for an answer before it asks the next worker, so a silent one delays nothing.
func (r *Router) refreshOnRequest() {
	// A fault lasts from its first question until a member holds a full watch, or no question has been needed for faultEndPeriod.
	// A new ring does not end it: an overloaded ring changes every few seconds.
	var faultStart, lastDelayEnd time.Time
	for {
		sourceCount := refreshSourceCount
		select {
		case <-r.refreshRequests:
		case <-time.After(r.config.RingPollInterval):
			sourceCount = 1
		case <-r.ctx.Done():
			return
		}
		for range sourceCount {
			known := r.table.Load()
			if r.isMember() || known.isWatched() {
				_ = clock.Sleep(r.ctx, refreshInterval)
				continue
			}
			if r.hasFullWatchEnded.Swap(false) || time.Since(lastDelayEnd) >= faultEndPeriod {
				faultStart = time.Now()
			}
			faultDuration := time.Since(faultStart)
			r.tasks.Go(func() { r.refreshRing(sourceCount > 1, faultDuration) })
			select {
			case <-time.After(getRepeatDelay(refreshInterval, faultDuration)):
			case <-known.replaced:
			case <-r.ctx.Done():
			}
			lastDelayEnd = time.Now()
		}
	}
}

// refreshRing asks a member, and a seed if members keep giving no ring. Seeds find a cluster whose addresses have all changed.
func (r *Router) refreshRing(shouldWatch bool, faultDuration time.Duration) {
	// The few connected members can be cut off with an old ring, so a longer fault asks any.
	known, source := r.table.Load(), r.selectRingSource(faultDuration < suspicionPeriod)
	if source == nil || !source.isAskedForRing.CompareAndSwap(false, true) {
		return
	}
	update, err := queryMember(r.ctx, source, known)
	if err != nil && !errors.Is(err, rpc.ErrOverloaded) {
		source.suspectedAt.Store(time.Now().UnixNano())
	}
	if errors.Is(err, rpc.ErrOtherCluster) { // After a restart of all workers, the address has a ring of another branch.
		r.refreshFromAddress(known, source.address)
	}
	source.isAskedForRing.Store(false)
	switch {
	case err == nil:
		r.failedQueryCount.Store(0)
		r.isStrictKey.Store(update.IsStrictKey)
		r.expireDepartures()
		r.applyUpdate(known, &update, true)
		if current := r.table.Load(); shouldWatch && update.Epoch == current.Epoch && (len(update.Members) == 0 || current != known) {
			r.followRing(source)
		}
	case errors.Is(err, rpc.ErrOverloaded):
	case int(r.failedQueryCount.Add(1)) >= min(refreshSourceCount, len(known.targets)) && r.table.Load() == known:
		r.refreshFromSeed(known, faultDuration)
	}
}

// isWatched reports whether as many members as are needed will report the successor of t.
func (t *table) isWatched() bool {
	for index := range min(watcherCount, len(t.targets)) {
		if t.watchers[index].Load() == nil {
			return false
		}
	}
	return len(t.targets) > 0
}

func (t *table) isWatchedBy(member *target) bool {
	for index := range t.watchers {
		if t.watchers[index].Load() == member {
			return true
		}
	}
	return false
}

// followRing watches one ring after another at source, until one lasts for a whole watch. A large fault takes several epochs, and
// a random member would then be silent too often, at a pause of up to maxRepeatDelay each.
func (r *Router) followRing(source *target) {
	for known := r.table.Load(); slices.Contains(known.targets, source) && !r.isMember(); {
		r.watchRing(known, source)
		previous := known
		if known = r.table.Load(); known == previous {
			return
		}
	}
}

// watchRing has source hold a watch of known, unless it or enough other members do.
func (r *Router) watchRing(known *table, source *target) {
	if known.isWatchedBy(source) {
		return
	}
	var slot *atomic.Pointer[target]
	for index := 0; slot == nil; index++ {
		if index == watcherCount {
			return
		}
		if known.watchers[index].CompareAndSwap(nil, source) {
			slot = &known.watchers[index]
		}
	}
	defer slot.Store(nil)
	ctx, cancel := context.WithTimeout(r.ctx, native.RingWatchTimeout+refreshTimeout)
	defer cancel()
	startedAt := time.Now()
	hasChanged, err := source.remote.WatchRing(ctx, &known.Document)
	switch {
	case err == nil && !hasChanged && time.Since(startedAt) >= native.RingWatchTimeout:
		r.hasFullWatchEnded.Store(true)
	case errors.Is(err, rpc.ErrOverloaded):
		_ = clock.Sleep(ctx, refusedWatchDelay)
	case hasChanged && r.table.Load() == known:
		if update, err := queryMember(ctx, source, known); err == nil {
			r.applyUpdate(known, &update, true)
		}
	}
}

// WaitForRingChange implements native.Relay.
func (r *Router) WaitForRingChange(ctx context.Context, epoch uint64) bool {
	for routes := r.table.Load(); routes.Epoch == epoch; routes = r.table.Load() {
		select {
		case <-routes.replaced:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// FetchRing implements native.Relay. The router's own ring is no answer: the document can have been restored or deleted since.
func (r *Router) FetchRing(ctx context.Context) (ring.Document, error) {
	r.RequestRefresh()
	source := r.selectRingSource(false)
	if source == nil {
		return ring.Document{}, errEmptyRing
	}
	ctx, cancel := context.WithTimeout(ctx, detourCallTimeout)
	defer cancel()
	return source.remote.GetRing(ctx)
}

// refreshFromSeed asks one seed at a time, since all clients have the same few seeds: first one outside the ring, which takes a
// handshake, and then a member over its own connection.
func (r *Router) refreshFromSeed(known *table, faultDuration time.Duration) {
	if len(r.seeds) == 0 || !r.isAskingSeed.CompareAndSwap(false, true) {
		return
	}
	defer r.isAskingSeed.Store(false)
	if others := slices.DeleteFunc(slices.Clone(r.seeds), func(seed string) bool { return hasAddress(&known.Document, seed) }); len(others) > 0 {
		r.refreshFromAddress(known, others[rand.N(len(others))])
	}
	members := slices.DeleteFunc(slices.Clone(known.targets), func(member *target) bool {
		return member.remote == nil || !slices.Contains(r.seeds, member.address)
	})
	if len(members) > 0 && r.table.Load() == known {
		if member := members[rand.N(len(members))]; member.isAskedForRing.CompareAndSwap(false, true) {
			update, err := queryMember(r.ctx, member, known)
			if member.isAskedForRing.Store(false); err == nil {
				r.applyUpdate(known, &update, true)
			} else if errors.Is(err, rpc.ErrOtherCluster) {
				r.refreshFromAddress(known, member.address)
			}
		}
	}
	_ = clock.Sleep(r.ctx, getRepeatDelay(seedInterval, faultDuration))
}

func (r *Router) refreshFromAddress(known *table, address string) {
	ctx, cancel := context.WithTimeout(r.ctx, refreshTimeout)
	defer cancel()
	update, err := r.querySeed(ctx, address, &known.Document)
	if err != nil {
		return
	}
	if difference := findClusterDifference(r.describeKnownCluster(known), &update); difference != "" && len(update.Members) > 0 {
		known.refusal.Store(new(fmt.Sprintf(
			"%s belongs to another cluster, with %s: restart this client to use that cluster", address, difference)))
	}
	r.applyUpdate(known, &update, false)
}

// applyUpdate processes the answer to a question about known. isFromMember is true if a member of known has given it.
func (r *Router) applyUpdate(known *table, update *native.RingUpdate, isFromMember bool) {
	if len(update.Members) > 0 && !r.adoptSuccessor(update, isFromMember) && findClusterDifference(r.describeKnownCluster(known), update) == "" {
		r.replaceRing(known, update)
	}
}

func queryMember(ctx context.Context, member *target, known *table) (native.RingUpdate, error) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	return member.remote.GetRingUpdate(ctx, &known.Document)
}

// adoptSuccessor reports whether update is a later epoch of the router's ring, and if so adopts it. Only a member can prove
// that another branch continues that ring, and is not on a copy of the store.
func (r *Router) adoptSuccessor(update *native.RingUpdate, isFromMember bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.table.Load()
	isSuccessor := update.ClusterID == current.ClusterID && update.Epoch > current.Epoch &&
		update.Cluster == current.cluster && (isFromMember || update.BranchID == current.BranchID)
	if isSuccessor {
		r.setRingLocked(ring.New(update.Document), update.Cluster)
	}
	return isSuccessor
}

// selectRingSource returns a random member that is neither suspected nor being asked, or else any member, or nil. With
// prefersConnected it avoids a handshake, which costs many times what the question does, unless only watchers are connected.
func (r *Router) selectRingSource(prefersConnected bool) (source *target) {
	var unconnected *target
	known := r.table.Load()
	members := known.targets
	for _, index := range rand.Perm(len(members)) {
		if members[index].remote == nil {
			continue
		}
		if source = members[index]; source.isSuspected() || source.isAskedForRing.Load() {
			continue
		}
		if !prefersConnected || (source.remote.IsConnected() && !known.isWatchedBy(source)) {
			return source
		}
		unconnected = source
	}
	return cmp.Or(unconnected, source)
}

// isMember reports whether the router is that of a worker in the ring, whose epochs come from SetRing.
func (r *Router) isMember() bool {
	if r.local == nil {
		return false
	}
	_, err := r.local.Service.GetRing(r.ctx)
	return err == nil
}
