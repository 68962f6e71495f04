package router

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/timeouts"
)

const (
	minBackoff = 2 * time.Millisecond
	// The backoff doubles up to maxBackoff, and then grows by getRepeatDelay. A ring change ends the wait.
	maxBackoff = 200 * time.Millisecond
	// A refusal costs an overloaded worker CPU time, so its backoff starts at maxBackoff, and doubles this often.
	maxRefusalDoublings = 2
	// overloadTimeout applies only to a request that has had nothing but refusals: one that has waited for a takeover
	// keeps waiting.
	overloadTimeout = timeouts.OverloadRetry
	// maxRefusedS3Requests limits the S3 requests that wait after a refusal, to a quarter of the least that an endpoint has in
	// progress. The rest is for hits.
	maxRefusedS3Requests = 512
)

var (
	errEmptyRing = object.ErrNotOwner.Withf("the ring has no member")
	errClosed    = object.ErrUnavailable.Withf("the client is closed")
)

// retrier holds the state of one request across its attempts.
type retrier struct {
	failureCount, refusalCount, failedRelayCount int
	// queueRefusalCount is the part of refusalCount that is from a worker's queues. A mutation returns to that worker, which
	// orders the writers of its path.
	queueRefusalCount int
	firstFailure      time.Time
	// routes is the ring of the last attempt, and faultStart the first failure under it.
	routes     *table
	faultStart time.Time
	// startedAt is zero for a worker's own request.
	startedAt time.Time
	// holdsRefusalSlot is true if the request counts toward maxRefusedS3Requests.
	holdsRefusalSlot bool
}

// newRetrier returns the state of a new request. finishRetries follows its last attempt.
//
// A client's request is repeated after a refusal, since its caller would otherwise send the next one at once, and renew the
// excess. That includes a mutation, which was not applied if it fails with object.ErrThrottled. A worker's own request passes
// the refusal on, so that only one router repeats it.
func (r *Router) newRetrier() (state retrier) {
	if r.local == nil || r.key != nil {
		state.startedAt = time.Now()
	}
	return state
}

func (r *Router) finishRetries(state *retrier) {
	if state.holdsRefusalSlot {
		r.refusalSlots.Release(1)
	}
}

// mayRepeatRefusal reports whether a request that a worker's queue has refused is sent again.
func (r *Router) mayRepeatRefusal(state *retrier) bool {
	if r.key == nil {
		return !state.startedAt.IsZero()
	}
	state.holdsRefusalSlot = state.holdsRefusalSlot || r.refusalSlots.TryAcquire(1)
	return state.holdsRefusalSlot
}

func isRoutingError(err error) bool {
	return errors.Is(err, rpc.ErrDisconnected) || errors.Is(err, object.ErrNotOwner) || errors.Is(err, native.ErrDraining)
}

// recordDisconnect makes worker unreachable if err, which is that of a call to it, is a disconnect.
func (r *Router) recordDisconnect(worker *target, err error) {
	if errors.Is(err, rpc.ErrDisconnected) {
		worker.isUnreachable.Store(worker.remote != nil)
		r.markSuspected(worker)
	}
}

// waitToRetry returns nil once the attempt that failed with err may be repeated, or else the request's final error.
func (r *Router) waitToRetry(ctx context.Context, state *retrier, routes *table, worker *target, err error) error {
	timeout, backoff := r.config.RetryTimeout, min(minBackoff<<min(state.failureCount, 16), maxBackoff)
	if state.failureCount == 0 {
		state.firstFailure = time.Now()
	}
	isNative, isQueueRefusal := r.local == nil && r.key == nil, object.IsRefusal(err)
	switch {
	case errors.Is(err, rpc.ErrCongested):
	case errors.Is(err, rpc.ErrOverloaded) || (isQueueRefusal && r.mayRepeatRefusal(state)):
		backoff = maxBackoff << min(state.refusalCount, maxRefusalDoublings)
		if state.refusalCount++; isQueueRefusal {
			state.queueRefusalCount++
		}
		switch hasOnlyRefusals := state.refusalCount > state.failureCount; {
		case isQueueRefusal || (isNative && hasOnlyRefusals):
			timeout = min(timeout, timeouts.RefusedRead-state.firstFailure.Sub(state.startedAt))
		case hasOnlyRefusals:
			timeout = min(timeout, overloadTimeout)
		}
	case errors.Is(err, rpc.ErrDisconnected):
		r.recordDisconnect(worker, err)
	case isRoutingError(err):
		r.RequestRefresh()
	default:
		return err
	}
	state.failureCount++
	if timeout <= 0 || (state.failureCount > 1 && time.Since(state.firstFailure) >= timeout) {
		if refusal := routes.refusal.Load(); refusal != nil && isRoutingError(err) {
			return object.ErrUnavailable.Withf("%s; %s", object.ToError(err).Message, *refusal)
		}
		return hideRoutingError(err)
	}
	// A congested connection carries the caller's other responses meanwhile, which is no fault.
	if state.routes != routes || (errors.Is(err, rpc.ErrCongested) && !errors.Is(err, rpc.ErrTakeover)) {
		state.routes, state.faultStart = routes, time.Now()
	}
	// The last attempt is made at the timeout.
	delay := min(getRepeatDelay(backoff, time.Since(state.faultStart)), timeout-time.Since(state.firstFailure))
	select {
	case <-time.After(delay):
	case <-routes.replaced:
	case <-ctx.Done():
		if refusal := routes.refusal.Load(); refusal != nil && isRoutingError(err) {
			return fmt.Errorf("%w; %s", ctx.Err(), *refusal)
		}
		return ctx.Err()
	case <-r.ctx.Done():
		return errClosed
	}
	return nil
}

// hideRoutingError turns an error that tells a router to send a request again into a plain S3 error. If a worker passed
// one on from a step of a mutation, its client's router would take the whole mutation for not applied.
func hideRoutingError(err error) error {
	if errors.Is(err, rpc.ErrOverloaded) {
		return object.ToError(err)
	}
	if isRoutingError(err) {
		return object.ErrUnavailable.Withf("%s", object.ToError(err).Message)
	}
	return err
}

// callOwner runs an idempotent call on the owner of hash until it gets an answer.
func (r *Router) callOwner(ctx context.Context, hash uint64, call func(worker *target) error) error {
	state := r.newRetrier()
	defer r.finishRetries(&state)
	for {
		routes := r.table.Load()
		worker, called := r.selectRoute(ctx, routes, hash, state.failedRelayCount)
		if worker != nil && worker.isUnreachable.Load() && native.IsRelayed(ctx) && r.waitForProbe(ctx, routes, worker) {
			continue
		}
		var err error = errEmptyRing
		if called != nil {
			if err = call(called); err == nil {
				return nil
			}
		}
		if finalErr := r.waitToRetry(ctx, &state, routes, worker, err); finalErr != nil {
			return finalErr
		}
		switch {
		case called != worker && errors.Is(err, errOwnerUnreachable):
			state.failedRelayCount++
		case native.IsRelayed(ctx) && errors.Is(err, rpc.ErrDisconnected) && routes == r.table.Load() &&
			time.Since(state.firstFailure) >= timeouts.Relay:
			return errOwnerUnreachable
		}
	}
}

// CallOwner runs an idempotent call on the owner of path until it gets an answer, or on another worker while the owner is
// unreachable. That worker answers by itself, unless its handler uses native.ServeAtOwner. remote is nil for the local worker.
func (r *Router) CallOwner(ctx context.Context, path object.Path, call func(remote *native.Remote) error) error {
	return r.callOwner(ctx, path.Hash(), func(worker *target) error {
		if worker.remote == nil && !r.HoldsLeases() {
			return object.ErrNotOwner
		}
		return call(worker.remote.ChargeTo(r.caller))
	})
}

// callAny runs a call that any worker serves. It starts at the owner of hash, or at the local worker if isLocalFirst,
// and moves to the next member after each attempt that is proven not applied. rewind, if it is not nil, prepares
// another attempt and reports whether one is possible.
func (r *Router) callAny(
	ctx context.Context, hash uint64, isLocalFirst bool, rewind func() bool, call func(service native.Service) error,
) error {
	if isLocalFirst && r.local != nil {
		return hideRoutingError(call(native.BindService(r.local.Service, r.caller)))
	}
	state := r.newRetrier()
	defer r.finishRetries(&state)
	for {
		routes := r.table.Load()
		worker, err := r.selectAny(routes, hash, state.failureCount-state.queueRefusalCount), error(errEmptyRing)
		if worker != nil {
			if err = call(r.bindService(worker)); err == nil {
				return nil
			}
		}
		if rewind != nil && !rewind() {
			return hideRoutingError(err)
		}
		if err = r.waitToRetry(ctx, &state, routes, worker, err); err != nil {
			return err
		}
	}
}

// limitLocalWait gives a call to the local worker the timeout that a remote worker applies itself.
func (t *target) limitLocalWait(ctx context.Context) (context.Context, context.CancelFunc) {
	if t.remote != nil {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, native.ReadTimeout)
}
