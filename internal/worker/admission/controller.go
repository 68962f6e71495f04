// Package admission decides when an overloaded worker starts a client's miss, listing, prefix sync or small write.
//
// A started call costs peer messages, protocol events and memory, even if its client leaves or the store scheduler
// sheds it. Once that happens, the worker starts only as many calls as it finishes promptly. The others wait here,
// where a refusal wastes no work. journal/admission.md has the measurements behind the constants.
package admission

import (
	"context"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

const (
	// An overload lasts for overloadPeriod after a call was shed, or abandoned after at least minClientTimeout.
	overloadPeriod, minClientTimeout = 4 * time.Second, 250 * time.Millisecond
	// The limit keeps the run time of calls near minTargetRunTime, or storeLatencyFactor times the store's latency if
	// that is longer. It starts at minLimit, and at most doubles in one target run time.
	minTargetRunTime, storeLatencyFactor, minLimit = 400 * time.Millisecond, 3, 64
	// A call loses its slot after slotTimeFactor times the target. Calls that wait for a takeover, a hanging prefix or a
	// slow client would otherwise come to hold every slot.
	slotTimeFactor = 2
	// maxDecrease is the part of the limit that late calls remove in one target run time. It is under 1, so that a
	// hanging prefix with half of the slots does not stop the limit from growing for the other half.
	maxDecrease = 0.5
	// After an overload, each call raises the limit by at least releaseStep until none waits. If all were started at once,
	// every access key's calls would run long, and their timeouts would start the next overload.
	releaseStep = 0.125
	// A limit under minEffectiveLimit has not brought calls to their target, and ends with the overload. Otherwise calls that
	// are slow at any concurrency would time out during its release, and renew it without end.
	minEffectiveLimit = minLimit * 9 / 8
	// maxLIFOCredit is the number of calls that can pass older ones after one was refused, or started too late. It delays
	// the queue by less than a run time, so a fixed number of clients returns to being served in order.
	maxLIFOCredit = minLimit / 2
	// An access key is no part of an excess if another has over minorKeyRatio times as many waiting calls.
	minorKeyRatio = 8
)

// ErrRefused is the error of a call that was never started. Unlike after rpc.ErrOverloaded, a router does not retry.
var ErrRefused = object.ErrThrottled.Withf("the worker has more requests than it can serve")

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
	// IsRingSettled is false while calls can wait for a takeover or a lease. They then take long and are abandoned without
	// any excess, and must not be refused, so every call is started.
	IsRingSettled func() bool
	// GetStoreLatency returns the latency of a typical store request of a call, without the worker's queueing.
	GetStoreLatency func(kind Kind, path object.Path) time.Duration
}

// Controller admits the calls of one worker. It is safe for concurrent use.
type Controller struct {
	config Config

	mutex sync.Mutex
	root  flow
	// busiestKey is the access key that had the most waiting calls when the latest arrived.
	busiestKey *flow
	// limit is the number of slots.
	limit float64
	// memoryFullAt is the latest call of RecordFullMemory.
	memoryFullAt time.Time
	// shedAt is the latest time at which a call was shed for lack of capacity, here or after its start.
	shedAt, overloadedUntil time.Time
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
	arrivedAt := time.Now()
	queued := c.submitCall(caller, kind, path)
	defer func() { c.recordWaste(ctx, arrivedAt, queued, err) }()
	if queued != nil {
		defer func() {
			if err != nil && ctx.Err() != nil {
				c.recordLateStart(queued)
			}
			c.endCall(queued, err != nil)
		}()
		select {
		case err = <-queued.decision:
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return result, err
		}
		releaseSlot := func() { c.endCall(queued, true) }
		defer time.AfterFunc(slotTimeFactor*queued.targetRunTime, releaseSlot).Stop()
		ctx = context.WithValue(ctx, admittedKey{}, releaseSlot)
	}
	return serve(ctx)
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

func (c *Controller) isLimiting(now time.Time) bool {
	isReleasing := c.root.waiting.Len() > 0 && c.limit >= minEffectiveLimit
	return (!now.After(c.overloadedUntil) || isReleasing) && c.config.IsRingSettled()
}

// submitCall returns nil outside an overload.
func (c *Controller) submitCall(caller object.Caller, kind Kind, path object.Path) *call {
	if !c.isOverloaded() {
		return nil
	}
	// An allocation can wait for the garbage collector, so the first ones are made without the mutex.
	submitted := &call{
		path:          path,
		decision:      make(chan error, 1),
		targetRunTime: max(minTargetRunTime, storeLatencyFactor*c.config.GetStoreLatency(kind, path)),
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	submitted.arrivedAt = now
	submitted.joinFlows(&c.root, getFlowNames(caller.KeyID, kind, path))
	if key := submitted.getKey(); key.waiting.Len() > c.busiestKey.waiting.Len() {
		c.busiestKey = key
	}
	c.startWaitingCalls(now)
	if c.root.waiting.Len() > c.config.MaxWaiting {
		oldest := c.getOldestOfExcess()
		c.config.OnExcess(oldest.getKey().name, oldest.path)
		c.refuseCall(oldest)
		c.recordShed(now)
		c.extendOverload(now)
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

// recordWaste starts or extends an overload if the call that ended with err was abandoned, or shed after its start.
// queued is nil if it arrived outside an overload.
func (c *Controller) recordWaste(ctx context.Context, arrivedAt time.Time, queued *call, err error) {
	now := time.Now()
	isAbandoned := err != nil && ctx.Err() != nil && now.Sub(arrivedAt) >= minClientTimeout
	if (!isAbandoned && !scheduler.IsShed(err)) || !c.config.IsRingSettled() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The last calls of a release add their wait to a run time without a limit. If their timeouts began an overload, its
	// release would cause the next ones.
	if isAbandoned && queued != nil && queued.startedAt.After(c.overloadedUntil) && queued.wasStartedLate(now) {
		return
	}
	c.extendOverload(now)
	if !isAbandoned {
		c.recordShed(now)
	}
}

func (c *Controller) recordShed(now time.Time) {
	c.shedAt, c.shedBacklog = now, c.busiestKey.waiting.Len()
}

// recordLateStart lets new calls go first if abandoned was started after a long wait. A call that
// is abandoned in the queue does not count: that order causes those, and would sustain itself.
func (c *Controller) recordLateStart(abandoned *call) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if age := now.Sub(abandoned.arrivedAt); age >= minClientTimeout && abandoned.wasStartedLate(now) {
		for _, f := range abandoned.getCreditedFlows() {
			f.clientTimeout, f.lifoCredit = age, maxLIFOCredit
		}
	}
}

// RecordFullMemory starts or extends an overload, and halves the limit. A call that waits takes a fraction of the memory
// of one that has started.
func (c *Controller) RecordFullMemory() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.extendOverload(now)
	c.limit, c.memoryFullAt = max(c.limit/2, minLimit), now
}

func (c *Controller) extendOverload(now time.Time) {
	if now.After(c.overloadedUntil) && c.root.waiting.Len() == 0 {
		c.limit = minLimit
	}
	c.overloadedUntil = now.Add(overloadPeriod)
}

func (c *Controller) refuseCall(refused *call) {
	refused.leaveQueues()
	for _, f := range refused.getCreditedFlows() {
		f.lifoCredit = maxLIFOCredit
	}
	c.refusedCount++
	refused.decision <- ErrRefused
}

// endCall frees the slot or the queue position of ended, unless an earlier call of it has done so.
func (c *Controller) endCall(ended *call, hasFailed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if ended.hasEnded {
		return
	}
	now := time.Now()
	if !ended.startedAt.IsZero() {
		c.resizeLimit(ended, hasFailed, now)
	}
	ended.leaveFlows()
	c.startWaitingCalls(now)
}

// resizeLimit weights each call by the time for which it held its slot. Some calls are fast however long the store's queue
// is, such as syncs and those that the scheduler serves first. By count they would outweigh the late ones. A failed call
// shows only that it would have taken at least as long.
func (c *Controller) resizeLimit(sample *call, hasFailed bool, now time.Time) {
	runTimeRatio := min(float64(now.Sub(sample.startedAt))/float64(sample.targetRunTime), slotTimeFactor)
	change := runTimeRatio * max(1-runTimeRatio, -maxDecrease)
	if now.After(c.overloadedUntil) {
		c.limit += max(change, releaseStep)
	} else if change < 0 || (!hasFailed && c.root.waiting.Len() > 0 && now.Sub(c.memoryFullAt) > overloadPeriod) {
		c.limit = max(c.limit+change, minLimit)
	}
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
		if age := now.Sub(oldest.arrivedAt); age > scheduler.MaxQueueDelay || (age > overloadPeriod && isExcess) {
			return oldest
		}
	}
	return nil
}

func (c *Controller) startWaitingCalls(now time.Time) {
	for c.root.waiting.Len() > 0 {
		if expired := c.findExpiredCall(now); expired != nil {
			c.refuseCall(expired)
			continue
		}
		if c.root.runningCount >= int(c.limit) && c.isLimiting(now) {
			return
		}
		next := c.root.selectCall(now)
		next.markStarted(now)
		next.decision <- nil
	}
}
