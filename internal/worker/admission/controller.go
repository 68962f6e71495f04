// Package admission decides when a worker starts a client's miss, listing, prefix sync or small write.
//
// A started call costs peer messages, protocol events and memory, even if its client leaves. So there is one rule:
// the worker starts only as many calls as keep its queues for the CPU and the store short (limit.go). The others wait
// here, in fair order (flow.go), where a timeout or a refusal wastes no work. A call that is slow for another reason,
// such as a takeover or a slow store, limits nothing. journal/admission-by-queueing.md has the measurements.
package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

const (
	// A queue that has not been empty for maxBurstDuration is an excess if it overflows. Its calls then wait no longer.
	maxBurstDuration = 4 * time.Second
	// A call that has waited for starvationDelay can start until starvedLimit calls run. Slots expire, so that allows about 300 calls
	// a second, which a fraction of a core serves.
	starvationDelay, starvedLimit = scheduler.MaxQueueDelay / 2, 256
	// An access key is no part of an excess if another has over minorKeyRatio times as many waiting calls.
	minorKeyRatio = 8
	// reserveShare is the part of the limit by which access keys without another call can exceed it.
	reserveShare = 0.125
)

// ErrRefused is the error of a call that was never started.
var ErrRefused = object.ErrAdmissionRefused

// Kind separates the calls of one access key into flows with equal shares.
type Kind string

// The kinds of calls. A prefix sync counts as a listing.
const (
	KindRead  Kind = "read"
	KindList  Kind = "list"
	KindWrite Kind = "write"
)

// Config is the configuration of a Controller.
type Config struct {
	// MaxWaiting is the number of waiting calls beyond which the oldest of the access key with the most is refused.
	MaxWaiting int
	// OnExcess receives the access key and path of each such call. It must not call the Controller.
	OnExcess func(accessKeyID string, path object.Path)
	// IsRingSettled is false while calls can wait for a takeover or a lease. They must not be refused, so all are started,
	// unless the worker already has a backlog.
	IsRingSettled func() bool
	// GetStoreEstimate returns the store's latencies, and how long requests for path wait in the store scheduler.
	GetStoreEstimate func(path object.Path) scheduler.Estimate
	// GetCPUDelay returns how long one step of a call waits for the CPU and the event loop. It must not block.
	GetCPUDelay func() time.Duration
}

// Controller admits the calls of one worker. It is safe for concurrent use.
type Controller struct {
	config Config
	// hasExcess is true from overflowedAt until RefuseEarly finds that excessPeriod has passed.
	hasExcess atomic.Bool

	mutex sync.Mutex
	limit slotLimit
	root  flow
	// busiestKey is the access key that had the most waiting calls when the latest arrived.
	busiestKey *flow
	// deferredCount calls are in no queue until their client's timeout has passed (timeout.go).
	deferredCount int
	// emptyAt is the latest time at which a call arrived and found none waiting.
	emptyAt time.Time
	trend   queueTrend
	peak    queuePeak
	// shedAt is the latest time at which a call was shed for lack of capacity, here or after its start.
	shedAt time.Time
	// overflowedAt is the latest time at which a call was refused for Config.MaxWaiting.
	overflowedAt time.Time
	// shedBacklog is the number of waiting calls of busiestKey at shedAt.
	shedBacklog  int
	refusedCount int64
}

// New returns a Controller that is not overloaded.
func New(config Config) *Controller { return &Controller{config: config, busiestKey: &flow{}} }

type admittedKey struct{}

// Run calls serve once c admits it, or returns ErrRefused or the error of ctx. Calls with the context that serve gets
// are part of the same call, so they do not wait again.
func Run[Result any](
	ctx context.Context, c *Controller, caller object.Caller, kind Kind, path object.Path, serve func(context.Context) (Result, error),
) (result Result, err error) {
	if ctx.Value(admittedKey{}) != nil {
		return serve(ctx)
	}
	if !c.isOverloaded() {
		startedAt := time.Now()
		result, err = serve(ctx)
		c.detectOverload(kind, path, time.Since(startedAt), err)
		return result, err
	}
	queued := c.submitCall(caller, kind, path)
	defer func() { c.finishCall(queued, err, ctx.Err() != nil) }()
	select {
	case err = <-queued.decision:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return result, err
	}
	releaseSlot := func() { c.releaseSlot(queued, true) }
	defer time.AfterFunc(slotTimeFactor*queued.targetDelay, releaseSlot).Stop()
	return serve(context.WithValue(ctx, admittedKey{}, releaseSlot))
}

// ReleaseSlot frees the slot of the call of ctx, if it has one, before a wait whose length does not depend on the load.
func ReleaseSlot(ctx context.Context) {
	if release, ok := ctx.Value(admittedKey{}).(func()); ok {
		release()
	}
}

func (c *Controller) isOverloaded() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isLimiting(time.Now())
}

// isLimiting is false in a takeover, unless more calls wait than the limit or the queue has just overflowed. Starting a backlog
// at once delays the heartbeats until the worker is removed, and that takeover would start the backlog of every other worker.
func (c *Controller) isLimiting(now time.Time) bool {
	hasBacklog := float64(c.getWaitingCount()) > c.limit.slotCount || now.Sub(c.overflowedAt) < excessPeriod
	return c.hasLimit(now) && (hasBacklog || c.config.IsRingSettled())
}

func (c *Controller) hasLimit(now time.Time) bool {
	return now.Sub(c.limit.queuedAt) < overloadPeriod || c.getWaitingCount() > 0
}

func (c *Controller) getWaitingCount() int { return c.root.waiting.Len() + c.deferredCount }

// getQueueDelay returns how long a call for path would wait in the queues behind admission.
func (c *Controller) getQueueDelay(path object.Path) time.Duration {
	return stepsPerCall*c.config.GetCPUDelay() + c.config.GetStoreEstimate(path).QueueDelay
}

// detectOverload starts an overload if a call that had no slot was shed, or has queued for longer than its target.
func (c *Controller) detectOverload(kind Kind, path object.Path, runTime time.Duration, err error) {
	isShed := scheduler.IsShed(err)
	hasQueued := runTime > minTargetDelay &&
		min(runTime, c.getQueueDelay(path)) > getTargetDelay(kind, c.config.GetStoreEstimate(path))
	if (!isShed && !hasQueued) || !c.config.IsRingSettled() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.extendOverload(now)
	if isShed {
		c.recordShed(now)
	}
}

func (c *Controller) extendOverload(now time.Time) {
	if !c.hasLimit(now) {
		c.limit.slotCount, c.root.clientTimeout = initialLimit, 0
	}
	c.limit.queuedAt = now
}

// RecordFullMemory starts or extends an overload, and halves the limit. A call that waits takes a fraction of the memory
// of one that has started.
func (c *Controller) RecordFullMemory() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.extendOverload(now)
	c.limit.recordFullMemory(now)
}

func (c *Controller) submitCall(caller object.Caller, kind Kind, path object.Path) *call {
	// An allocation can wait for the garbage collector, so the first ones are made without the mutex.
	submitted := &call{
		// The slot's timer can run after the caller has reused its buffer.
		path:        path.Clone(),
		decision:    make(chan error, 1),
		targetDelay: getTargetDelay(kind, c.config.GetStoreEstimate(path)),
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if c.getWaitingCount() == 0 {
		c.emptyAt = now
	}
	c.trend.arrivedCount++
	submitted.arrivedAt = now
	submitted.joinFlows(&c.root, getFlowNames(caller.KeyID, kind, path))
	if key := submitted.getKey(); key.waiting.Len() > c.busiestKey.waiting.Len() {
		c.busiestKey = key
	}
	if c.canUseReserve(submitted.getKey()) {
		c.startCall(submitted, now)
	}
	c.startWaitingCalls(now)
	if c.getWaitingCount() > c.config.MaxWaiting && c.root.waiting.Len() > 0 && now.Sub(c.emptyAt) > maxBurstDuration {
		oldest := c.getOldestOfExcess()
		c.config.OnExcess(oldest.getKey().name, oldest.path)
		c.refuseCall(oldest)
		c.recordShed(now)
		c.overflowedAt = now
		c.hasExcess.Store(true)
	}
	return submitted
}

// getOldestOfExcess returns the oldest waiting call, unless its access key has a minor part of them.
func (c *Controller) getOldestOfExcess() *call {
	oldest := c.root.getOldest()
	if c.busiestKey.waiting.Len() > minorKeyRatio*oldest.getKey().waiting.Len() {
		return c.busiestKey.getOldest()
	}
	return oldest
}

func (c *Controller) recordShed(now time.Time) {
	c.shedAt, c.shedBacklog = now, c.busiestKey.waiting.Len()
}

func (c *Controller) refuseCall(refused *call) {
	refused.leaveQueues()
	c.refusedCount++
	refused.decision <- ErrRefused
}

// finishCall records the result of a call that arrived during an overload. hasClientLeft is true if its context has ended.
func (c *Controller) finishCall(finished *call, err error, hasClientLeft bool) {
	c.releaseSlot(finished, err != nil && hasClientLeft)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch now := time.Now(); {
	case finished.startedAt.IsZero():
	case scheduler.IsShed(err):
		c.extendOverload(now)
		c.recordShed(now)
	case err != nil && hasClientLeft:
		finished.recordTimeout(now)
	default:
		c.trend.finishedCount++
	}
}

// releaseSlot frees the slot or the queue position of ended, unless an earlier call of it has done so. isUnfinished
// means that the call would have run for longer.
func (c *Controller) releaseSlot(ended *call, isUnfinished bool) {
	queueDelay := c.getQueueDelay(ended.path)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if ended.hasEnded {
		return
	}
	now := time.Now()
	if !ended.startedAt.IsZero() {
		runTime := now.Sub(ended.startedAt)
		if !isUnfinished {
			queueDelay = min(queueDelay, runTime)
		}
		c.limit.resize(now, runTime, queueDelay, ended.targetDelay, c.root.waiting.Len() > 0)
	}
	c.stopDeferral(ended)
	ended.leaveFlows()
	c.startWaitingCalls(now)
}

// findExpiredCall returns a call that has waited too long, or nil. The backlog of an excess would keep the store saturated
// long after it. A fixed number of clients is no excess, and neither is an access key with a minor part of that backlog.
func (c *Controller) findExpiredCall(now time.Time) *call {
	for _, f := range [...]*flow{&c.root, c.busiestKey} {
		if f.waiting.Len() == 0 {
			continue
		}
		oldest := f.getOldest()
		isExcess := !oldest.arrivedAt.After(c.shedAt) && minorKeyRatio*oldest.getKey().maxWaitingCount >= c.shedBacklog
		if age := now.Sub(oldest.arrivedAt); age > scheduler.MaxQueueDelay || (age > maxBurstDuration && isExcess) {
			return oldest
		}
	}
	return nil
}

// isStarved reports whether waiting starts beyond the limit. Other work, such as a recovery or a busy host, can keep the CPU's
// queue long however few calls run, and the limit at its minimum. A steady queue has a fixed number of clients, which must
// not fail for that. More calls would not help against an excess, the store's queue or full memory.
func (c *Controller) isStarved(waiting *call, now time.Time) bool {
	if now.Sub(waiting.arrivedAt) < starvationDelay || c.root.runningCount >= starvedLimit || c.peak.isGrowing(now) || c.trend.isDraining {
		return false
	}
	return waiting.arrivedAt.After(c.shedAt) && waiting.arrivedAt.After(c.limit.memoryFullAt) &&
		c.config.GetStoreEstimate(waiting.path).QueueDelay < minTargetDelay/4
}

func (c *Controller) startWaitingCalls(now time.Time) {
	c.trend.update(now)
	c.peak.update(c.getWaitingCount(), now)
	for c.root.waiting.Len() > 0 {
		if expired := c.findExpiredCall(now); expired != nil {
			c.refuseCall(expired)
			continue
		}
		if oldest := c.root.getOldest(); c.isStarved(oldest, now) {
			c.startCall(oldest, now)
			continue
		}
		isLimiting := c.isLimiting(now)
		if isLimiting && c.root.runningCount >= int(c.limit.slotCount) {
			return
		}
		next := c.root.selectCall(c.trend.shouldPassBacklog(now, &c.root))
		if isLimiting && c.root.waiting.Len() > 1 && c.deferCall(next, now) {
			continue
		}
		c.startCall(next, now)
	}
}

func (c *Controller) startCall(started *call, now time.Time) {
	c.trend.startedCount++
	started.markStarted(now)
	started.decision <- nil
}

// canUseReserve reports whether the only call of key can start beyond the limit, because another key has most slots.
func (c *Controller) canUseReserve(key *flow) bool {
	return key.callCount == 1 && 2*c.busiestKey.runningCount > c.root.runningCount &&
		float64(c.root.runningCount) < (1+reserveShare)*c.limit.slotCount
}
