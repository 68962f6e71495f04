package router

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

const (
	// hedgeDelay is also the latency up to which an answer counts as prompt.
	hedgeDelay = 25 * time.Millisecond
	// A hedge that neither ends its call nor shows a slow hit takes hedgeCost prompt answers of owners to repay. An overloaded ring and a cold
	// dataset have few of those, and two round trips seldom overtake one there, so they get few hedges.
	hedgeCost, maxHedgeDebt = 20, 32 * hedgeCost
	// When the whole ring stalls, every client spends its credit, which is maxHedgeDebt less its debt. So that must follow the
	// client's rate, or 15,000 idle ones would have 480,000 hedges. It halves in each maxRepeatDelay, down to minHedgeCredit.
	minHedgeCredit = hedgeCost
	// A detour that is not prompt shows a slow owner if that has been silent for silenceFactor times its latency.
	silenceFactor = 2
)

// hedgeEffect is what the answer of a hedge does to its call.
type hedgeEffect uint8

const (
	endsCall hedgeEffect = iota
	// endsSilentCall is for a call whose replacement is costly. The hedge must have shown that the owner is slow.
	endsSilentCall
	// keepsCall only finds out whether the owner is slow.
	keepsCall
)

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
	effect      hedgeEffect
	// lateAt is the time of the first attempt at a hedge. hasBorrowed means that hedgeDebt has its cost, which covers all attempts.
	lateAt      clock.Time
	hasBorrowed bool
	// hasDetourTimedOut is true after an attempt whose detour has timed out.
	hasDetourTimedOut bool

	mutex sync.Mutex
	// query can alias the caller's buffer until startHedge has cloned it.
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
func (r *Router) startHedgedCall(ctx context.Context, called *target, hash uint64, query viewQuery, effect hedgeEffect) *hedgedCall {
	c := hedgedCallPool.Get().(*hedgedCall)
	c.Context, c.router, c.called, c.hash, c.query, c.effect = ctx, r, cmp.Or(called.direct, called), hash, query, effect
	c.answerCount = c.called.answerCount.Load()
	if delay := r.getHedgeDelay(called); c.timer == nil {
		c.timer = time.AfterFunc(delay, c.startHedge)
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

func (c *hedgedCall) startHedge() {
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
	c.query, c.lateAt = c.query.clone(), clock.Now()
	c.mutex.Unlock()
	c.runHedge()
}

// runHedge calls tryHedge until that is done.
func (c *hedgedCall) runHedge() {
	if !c.tryHedge() {
		time.AfterFunc(getRepeatDelay(2*hedgeDelay, clock.Now().Sub(c.lateAt)), c.runHedge)
	}
}

// tryHedge is not done if the router has too many hedges, since those of a burst are soon repaid. Nor is it if the owner is
// still silent after a detour that was too slow, since one stall of this process would otherwise end all hedging. A second
// timeout ends the hedge: the other workers are overloaded too.
func (c *hedgedCall) tryHedge() (isDone bool) {
	r := c.router
	c.mutex.Lock()
	isFinished := c.isFinished
	c.mutex.Unlock()
	if isFinished {
		return true
	}
	if c.hasBorrowed = c.hasBorrowed || r.hedgeDebt.tryBorrow(); !c.hasBorrowed {
		return false
	}
	startedAt := clock.Now()
	answer, ok := r.takeDetour(r.ctx, c.hash, &c.query)
	latency := clock.Now().Sub(startedAt)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isPrompt, isSilent := latency < hedgeDelay, c.called.answerCount.Load() == c.answerCount
	if !ok || c.isFinished {
		isDone, c.hasDetourTimedOut = !isSilent || latency < detourCallTimeout || c.hasDetourTimedOut, true
		return isDone
	}
	if isPrompt && isSilent {
		c.slowSince = startedAt.Add(-hedgeDelay)
	}
	isOwnerSlower := isSilent && (isPrompt || silenceFactor*latency < startedAt.Sub(c.lateAt))
	switch {
	case c.effect == keepsCall:
		return true
	case c.effect == endsSilentCall && !isOwnerSlower:
		return !isSilent
	}
	c.answer = &answer
	c.cancelLocked(context.Canceled)
	r.hedgeDebt.repay(hedgeCost)
	return true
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
		c.router.recordSlowHit(&c.called.hits, c.slowSince, clock.Now())
		if c.answer == nil { // Otherwise tryHedge has repaid it.
			c.router.hedgeDebt.repay(hedgeCost)
		}
	}
	return c.answer
}

// hedgeDebt is the prompt answers that hedges have yet to be paid with. It can overshoot its bounds by concurrent updates.
type hedgeDebt struct{ atomic.Int32 }

func (d *hedgeDebt) tryBorrow() bool {
	canBorrow := d.Load()+hedgeCost <= maxHedgeDebt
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

// expireHedgeCredit runs until Close.
func (r *Router) expireHedgeCredit() {
	for clock.Sleep(r.ctx, maxRepeatDelay) == nil {
		credit := maxHedgeDebt - r.hedgeDebt.Load()
		r.hedgeDebt.Add(credit - max(credit/2, minHedgeCredit))
	}
}
