package router

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// A detour asks a view server for a stat or a page in place of its owner. Any worker names that server. Neither waits
// for anything, so a detour takes two round trips, or fails as quickly.
//
// A request starts with the detour if its owner is unreachable or slow, and is hedged with one if the owner is late.
// See journal/routing-around-owners.md.

const (
	// A detour makes up to maxDetourCallCount calls, each within detourCallTimeout.
	maxDetourCallCount, detourCallTimeout = 3, 150 * time.Millisecond
	// maxDrawCount is the random draws for a worker that is in good health.
	maxDrawCount = 4
)

// viewQuery is the stat of path, or listing if path is empty.
type viewQuery struct {
	path    object.Path
	listing object.ListRequest
	caller  object.Caller
}

func (q *viewQuery) clone() viewQuery {
	return viewQuery{q.path.Clone(), cloneListRequest(q.listing), object.Caller{KeyID: strings.Clone(q.caller.KeyID)}}
}

type viewAnswer struct {
	version object.Fingerprint
	page    native.ListResult
}

// isSlow reports whether requests should avoid t. It reads no clock unless t has had slow hits.
func (t *target) isSlow() bool {
	creditEnd := t.hits.creditEnd.Load()
	if creditEnd == 0 {
		return false
	}
	now := clock.Now()
	if clock.Time(creditEnd) < now {
		t.hits.creditEnd.CompareAndSwap(creditEnd, 0)
	}
	return t.hits.isSlow(now)
}

// shouldAvoid reports whether the attempt on called, which is an owner or its relay, should follow a detour.
// previousErr is the result of the previous attempt, or nil.
func (r *Router) shouldAvoid(called *target, previousErr error) bool {
	if called.isSlow() {
		r.checkForDeparture(called, clock.Now())
		return true
	}
	return called.direct != nil || (previousErr != nil && isRoutingError(previousErr))
}

// drawHealthyTarget draws among count members from first on. It returns nil if it finds none but excluded, the local
// worker, and those that are unreachable, suspected or slow.
func (r *Router) drawHealthyTarget(routes *table, first, count int, excluded *target) *target {
	for range min(maxDrawCount, 2*count) {
		worker := routes.targets[(first+rand.N(count))%len(routes.targets)]
		isSuspected := worker.suspectedAt.Load() != 0 && worker.isSuspected()
		if worker != excluded && worker.remote != nil && r.isReachable(worker) && !isSuspected && !worker.isSlow() {
			return worker
		}
	}
	return nil
}

// findViewServer returns the reachable member with incarnation, or nil.
func (r *Router) findViewServer(incarnation uint64) *target {
	routes := r.table.Load()
	index := routes.FindMemberIndex(ring.Incarnation(incarnation))
	if index < 0 && incarnation != 0 {
		r.RequestRefresh()
	}
	if index < 0 || !r.isReachable(routes.targets[index]) {
		return nil
	}
	return routes.targets[index]
}

// takeDetour returns the answer of a view server other than the owner of hash.
func (r *Router) takeDetour(ctx context.Context, hash uint64, query *viewQuery) (answer viewAnswer, ok bool) {
	routes := r.table.Load()
	owner := routes.getOwner(hash)
	var worker *target
	for range maxDetourCallCount {
		if worker == nil {
			worker = r.drawDetourStart(routes, owner)
		}
		if worker == nil || worker == owner || worker.remote == nil {
			break
		}
		callCtx, cancel := context.WithTimeout(ctx, detourCallTimeout)
		answer, err := r.askViewServer(callCtx, worker, query)
		cancel()
		redirect, isRedirect := errors.AsType[*object.Redirect](err)
		switch {
		case err == nil:
			return answer, true
		case isRedirect:
			if worker = r.findViewServer(redirect.Server); worker == nil {
				return answer, false
			}
		case errors.Is(err, rpc.ErrDisconnected):
			worker = nil
		default:
			return answer, false
		}
	}
	return answer, false
}

// drawDetourStart returns a random member but owner, preferably one in good health, or nil. During a takeover, every
// member can be suspected for the calls that wait there.
func (r *Router) drawDetourStart(routes *table, owner *target) (worker *target) {
	count := len(routes.targets)
	if worker = r.drawHealthyTarget(routes, 0, count, owner); worker != nil || count == 0 {
		return worker
	}
	first := rand.N(count)
	for offset := range count {
		if worker = routes.targets[(first+offset)%count]; worker != owner && worker.remote != nil && r.isReachable(worker) {
			return worker
		}
	}
	return nil
}

// askViewServer makes one call, whose error can be an *object.Redirect.
func (r *Router) askViewServer(ctx context.Context, worker *target, query *viewQuery) (answer viewAnswer, err error) {
	if query.path != "" {
		answer.version, err = worker.remote.StatInViews(ctx, query.path, query.caller)
	} else {
		answer.page, err = r.listAt(ctx, worker, query.listing, object.ViaViewServer)
	}
	r.recordDisconnect(worker, err)
	return answer, err
}
