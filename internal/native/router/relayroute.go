package router

import (
	"context"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// A worker can be unreachable from here and still be in the ring, because one link is broken. Until a probe gets
// through, its reads go through another member, and its mutations to another member.

const (
	// probeInterval is the initial pause between two probes.
	probeInterval = 200 * time.Millisecond
	// maxRelayedWait is how long a relayed call waits for a probe before it tries the unreachable owner itself.
	maxRelayedWait = 3 * probeInterval
)

// errOwnerUnreachable makes the caller of a relay try the next one.
var errOwnerUnreachable = object.ErrNotOwner.Withf("neither this client nor its relay can reach the owner")

// isReachable reports whether worker may be called. If not, it makes sure that a probe is on its way.
func (r *Router) isReachable(worker *target) bool {
	if !worker.isUnreachable.Load() {
		return true
	}
	if worker.isProbing.CompareAndSwap(false, true) {
		r.markSuspected(worker)
		go func() {
			defer worker.isProbing.Store(false)
			ctx, cancel := context.WithTimeout(r.ctx, refreshTimeout)
			defer cancel()
			if _, err := worker.remote.GetRingUpdate(ctx, &r.Ring().Document); err == nil {
				worker.firstFailedProbe = time.Time{}
				worker.isUnreachable.Store(false)
				close(*worker.probeSucceeded.Swap(new(make(chan struct{}))))
			} else {
				if worker.firstFailedProbe.IsZero() {
					worker.firstFailedProbe = time.Now()
				}
				_ = clock.Sleep(r.ctx, getRepeatDelay(probeInterval, time.Since(worker.firstFailedProbe)))
			}
		}()
	}
	return false
}

// waitForProbe holds a relayed call, which has no other route, while owner is unreachable. When a worker crashes, every
// waiting request is relayed, and their retries would keep the relay from running the takeover.
func (r *Router) waitForProbe(ctx context.Context, routes *table, owner *target) (hasRingChanged bool) {
	if probeSucceeded := *owner.probeSucceeded.Load(); !r.isReachable(owner) {
		select {
		case <-routes.replaced:
			return true
		case <-probeSucceeded:
		case <-ctx.Done():
		case <-time.After(maxRelayedWait):
		}
	}
	return false
}

// selectRoute returns the worker to connect to for the owner of hash, and the target to call: the owner itself, or a
// relay if the owner is unreachable. Both are nil if the ring is empty. failedRelayCount relays have not reached the owner.
func (r *Router) selectRoute(ctx context.Context, routes *table, hash uint64, failedRelayCount int) (worker, called *target) {
	owner := routes.getOwner(hash)
	if owner == nil || r.isReachable(owner) || native.IsRelayed(ctx) {
		return owner, owner
	}
	// The next member in rank inherits the path if the owner has crashed.
	var skipped []*target
	for _, index := range routes.RankMembers(hash) {
		if worker := routes.targets[index]; worker.relay != nil && r.isReachable(worker) {
			if len(skipped) == failedRelayCount {
				return worker, worker.relay
			}
			skipped = append(skipped, worker)
		}
	}
	if len(skipped) > 0 {
		worker = skipped[failedRelayCount%len(skipped)]
		return worker, worker.relay
	}
	return owner, owner
}

// HoldsLeases implements native.Relay. A worker does not adopt the epoch that removes it, so the router's ring cannot tell.
func (r *Router) HoldsLeases() bool { return r.local.HoldsLeases == nil || r.local.HoldsLeases() }

// IsOwner reports whether the local worker owns path in the router's ring.
func (r *Router) IsOwner(path object.Path) bool {
	owner := r.table.Load().getOwner(path.Hash())
	return owner != nil && owner.remote == nil
}

// GetSuccessor returns the worker that inherits path from the local one. It returns nil if the local worker is not the
// owner, or if no other is reachable.
func (r *Router) GetSuccessor(path object.Path) *native.Remote {
	routes, hash := r.table.Load(), path.Hash()
	if owner := routes.getOwner(hash); owner == nil || owner.remote != nil {
		return nil
	}
	for _, index := range routes.RankMembers(hash)[1:] {
		if worker := routes.targets[index]; r.isReachable(worker) {
			return worker.remote
		}
	}
	return nil
}

// selectAny returns the first reachable member in the rank of hash after skipping skipCount, or nil if the ring is empty.
func (r *Router) selectAny(routes *table, hash uint64, skipCount int) *target {
	owner := routes.getOwner(hash)
	if owner == nil || (skipCount == 0 && r.isReachable(owner)) {
		return owner
	}
	ranks := routes.RankMembers(hash)
	for rank := range ranks {
		if worker := routes.targets[ranks[(skipCount+rank)%len(ranks)]]; r.isReachable(worker) {
			return worker
		}
	}
	return routes.targets[ranks[skipCount%len(ranks)]]
}
