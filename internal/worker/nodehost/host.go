package nodehost

import (
	"context"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/membership"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/system/cpulimit"
)

// host is the node.Host of every incarnation. Its methods run during events.
type host Runtime

func (h *host) Now() clock.Time {
	h.lastTime = max(clock.Now(), h.lastTime+1)
	return h.lastTime
}

func (h *host) AfterFunc(delay time.Duration, callback func()) {
	if delay <= 0 {
		h.queue.push(shared, callback)
	} else {
		h.timers.schedule(delay, callback)
	}
}

func (h *host) StartMembershipTimer(delay time.Duration, callback func()) {
	if delay <= 0 {
		h.queue.push(heartbeat, callback)
	} else {
		h.membershipTimers.schedule(delay, callback)
	}
}

func (h *host) CountEvent(name string) { h.eventCounts[name]++ }

// storeTimeout bounds a store request with its retries and its wait in the scheduler.
const storeTimeout = 20 * time.Second

// startTask runs work on its own goroutine, then the function that it returns as an event.
func (h *host) startTask(level priority, work func(context.Context) (done func())) {
	ctx, cancel := context.WithTimeout(h.ctx, storeTimeout)
	h.group.Go(func() {
		defer cancel()
		growStack(false)
		(*Runtime)(h).runOrQueue(level, work(ctx))
	})
}

var _ scheduler.Store = (*host)(nil)

// SubmitObserve hedges the HEADs that have no hint, which are those for the dirty keys of pages and for early refreshes,
// unless the store's capacity is scarce.
func (h *host) SubmitObserve(
	path object.Path, hint *scheduler.ObserveHint, requestPriority scheduler.Priority, done func(scheduler.ObserveResult, error),
) scheduler.Handle {
	handle, submittedAt := store.NewRequestHandle(requestPriority), h.Now()
	observe := func(ctx context.Context) (scheduler.ObserveResult, error) {
		result, err := h.config.Observe(ctx, handle, path, hint)
		result.StartedAt = max(result.StartedAt, submittedAt)
		return result, err
	}
	h.startTask(shared, func(ctx context.Context) func() {
		var result scheduler.ObserveResult
		var err error
		if hint != nil || h.GetEstimate(path).IsScarce {
			result, err = observe(ctx)
		} else {
			result, err = runHedged(ctx, &h.hedger, observe)
		}
		return func() { done(result, err) }
	})
	return handle
}

// pacingDuration is how long after a hit a worker paces its read-ahead.
const pacingDuration = time.Second

func (h *host) SubmitList(
	request object.ListRequest, requestPriority scheduler.Priority, done func(scheduler.ListResult, error),
) scheduler.Handle {
	submittedAt := h.Now()
	requestPriority.IsPaced = requestPriority.Class == scheduler.ClassSpeculative && submittedAt < clock.Time(h.pacedUntil.Load())
	handle := store.NewRequestHandle(requestPriority)
	h.startTask(shared, func(ctx context.Context) func() {
		page, timing, err := h.config.List(ctx, handle, request)
		timing.StartedAt = max(timing.StartedAt, submittedAt)
		return func() { done(scheduler.ListResult{Timing: timing, Page: page}, err) }
	})
	return handle
}

func (h *host) GetEstimate(path object.Path) scheduler.Estimate { return h.config.GetEstimate(path) }

func (h *host) Compute(work, done func()) {
	h.group.Go(func() {
		cpulimit.Run(work)
		(*Runtime)(h).runOrQueue(shared, done)
	})
}

func (h *host) GetDocument(knownETag object.ETag, done func(ring.Document, object.ETag, error)) {
	h.startTask(heartbeat, func(ctx context.Context) func() {
		document, etag, err := h.config.Document.get(ctx, knownETag)
		return func() { done(document, etag, err) }
	})
}

func (h *host) PutDocument(document ring.Document, expectedETag object.ETag, done func(object.ETag, error)) {
	h.startTask(heartbeat, func(ctx context.Context) func() {
		etag, err := h.config.Document.put(ctx, document, expectedETag)
		return func() { done(etag, err) }
	})
}

func (h *host) PutJoinToken(self membership.Endpoint, done func(error)) {
	h.startTask(heartbeat, func(ctx context.Context) func() {
		err := h.config.Document.putJoinToken(ctx, self.Address, self.Incarnation)
		return func() { done(err) }
	})
}

func (h *host) GetJoinToken(address string, done func(ring.Incarnation, error)) {
	h.startTask(heartbeat, func(ctx context.Context) func() {
		incarnation, err := h.config.Document.getJoinToken(ctx, address)
		return func() { done(incarnation, err) }
	})
}

func (h *host) HandleRing(current *ring.Ring) {
	h.document.Store(&current.Document)
	h.policy.Store(current.Policy)
	h.config.OnRing(current)
	h.group.Go(func() {
		h.config.Logger.Info("adopted a ring epoch", "epoch", current.Epoch, "members", len(current.Members))
	})
}

func (h *host) HandleRemoved() {
	h.document.Store(nil)
	if h.isDraining {
		close(h.drained)
		return
	}
	status := h.node.Membership.GetStatus()
	h.group.Go(func() {
		h.config.Logger.Warn("removed from the ring; joining again without metadata",
			append([]any{"reason", status.EndReason}, describeSlowness(status.Slowness)...)...)
	})
	h.eventCounts["incarnation_ended"]++
	(*Runtime)(h).createNode()
	h.AfterFunc(0, h.node.Membership.Start)
}
