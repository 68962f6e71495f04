package router

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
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
	// hedgeDelay is also the latency up to which an answer counts as prompt.
	hedgeDelay = 25 * time.Millisecond
	// A detour makes up to maxDetourCallCount calls, each within detourCallTimeout.
	maxDetourCallCount, detourCallTimeout = 3, 150 * time.Millisecond
	// A hedge that is not answered promptly takes hedgeCost prompt answers of owners to repay. An overloaded ring and a
	// cold dataset have few of those, and so get few hedges.
	hedgeCost, maxHedgeDebt = 20, 32 * hedgeCost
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

// hedgedCall is the context of one call to an owner, which ends when the hedge has an answer. A prompt call costs only
// a timer, and allocates nothing. The caller's context is watched from hedgeDelay on.
type hedgedCall struct {
	context.Context //nolint:containedctx // the parent
	router          *Router
	timer           *time.Timer
	done            chan struct{}
	called          *target
	hash            uint64
	// answerCount is that of called at the start.
	answerCount uint32
	// isProbe means that the call continues after the hedge's answer, which only shows that the owner is slow.
	isProbe bool

	mutex sync.Mutex
	// query can alias the caller's buffer, so it is not read once isFinished.
	query      viewQuery
	isFinished bool
	err        error
	stopWatch  func() bool
	answer     *viewAnswer
	// slowSince is not 0 if called has answered nothing since then, until the hedge's prompt answer.
	slowSince clock.Time
}

var hedgedCallPool = sync.Pool{New: func() any { return &hedgedCall{done: make(chan struct{})} }}

// getHedgeDelay allows for the time that relays hold a request.
func (r *Router) getHedgeDelay(called *target) time.Duration {
	if called.direct == nil {
		return hedgeDelay
	}
	return hedgeDelay + 3*r.table.Load().getCombineInterval()
}

// canHedge reports whether a call to called can use a hedgedCall.
func (r *Router) canHedge(ctx context.Context, called *target) bool {
	deadline, hasDeadline := ctx.Deadline()
	return called.remote != nil && (!hasDeadline || time.Until(deadline) > r.getHedgeDelay(called))
}

// startHedgedCall returns the context for one call to called. finish follows the call.
func (r *Router) startHedgedCall(ctx context.Context, called *target, hash uint64, query viewQuery, isProbe bool) *hedgedCall {
	c := hedgedCallPool.Get().(*hedgedCall)
	c.Context, c.router, c.called, c.hash, c.query, c.isProbe = ctx, r, cmp.Or(called.direct, called), hash, query, isProbe
	c.answerCount = c.called.answerCount.Load()
	if delay := r.getHedgeDelay(called); c.timer == nil {
		c.timer = time.AfterFunc(delay, c.runHedge)
	} else {
		c.timer.Reset(delay)
	}
	return c
}

// Done implements context.Context.
func (c *hedgedCall) Done() <-chan struct{} { return c.done }

// Err implements context.Context.
func (c *hedgedCall) Err() error {
	select {
	case <-c.done:
		return c.err
	default:
		return c.Context.Err()
	}
}

func (c *hedgedCall) cancelLocked(err error) {
	if c.err == nil {
		c.err = err
		close(c.done)
	}
}

func (c *hedgedCall) runHedge() {
	c.mutex.Lock()
	if c.isFinished {
		c.mutex.Unlock()
		return
	}
	c.stopWatch = context.AfterFunc(c.Context, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.cancelLocked(c.Context.Err())
	})
	r, query := c.router, c.query.clone()
	c.mutex.Unlock()
	if !r.hedgeDebt.tryBorrow() {
		return
	}
	startedAt := clock.Now()
	answer, ok := r.takeDetour(r.ctx, c.hash, &query)
	isPrompt := clock.Now().Sub(startedAt) < hedgeDelay
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !ok || c.isFinished {
		return
	}
	if isPrompt && c.called.answerCount.Load() == c.answerCount {
		c.slowSince = startedAt.Add(-hedgeDelay)
	}
	if !c.isProbe {
		c.answer = &answer
		c.cancelLocked(context.Canceled)
		if isPrompt {
			r.hedgeDebt.repay(hedgeCost)
		}
	}
}

// finish returns the hedge's answer, or nil. err is the result of the call, and isMiss means that the owner has waited
// for something before it answered.
func (c *hedgedCall) finish(err error, isMiss bool) *viewAnswer {
	if err == nil {
		c.called.answerCount.Add(1)
	}
	if c.timer.Stop() {
		if err == nil {
			c.router.hedgeDebt.repay(1)
		}
		c.Context, c.router, c.called, c.query = nil, nil, nil, viewQuery{}
		hedgedCallPool.Put(c)
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isFinished = true
	if c.stopWatch != nil {
		c.stopWatch()
	}
	if c.slowSince != 0 && !isMiss {
		c.called.hits.recordSlowHit(c.slowSince, clock.Now())
	}
	return c.answer
}

// hedgeDebt is the prompt answers that hedges have yet to be paid with. It can overshoot its bounds by concurrent updates.
type hedgeDebt struct{ atomic.Int32 }

func (d *hedgeDebt) tryBorrow() bool {
	canBorrow := d.Load() < maxHedgeDebt
	if canBorrow {
		d.Add(hedgeCost)
	}
	return canBorrow
}

func (d *hedgeDebt) repay(amount int32) {
	if debt := d.Load(); debt > 0 {
		d.Add(-min(amount, debt))
	}
}
