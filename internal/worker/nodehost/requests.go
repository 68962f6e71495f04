package nodehost

import (
	"context"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/coherence"
	"github.com/loxbridge/ringcache/internal/protocol/node"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/system/cpucache"
	"github.com/loxbridge/ringcache/internal/worker/admission"
)

// TryLookup returns the version of path if it can be served without waiting. now is a clock reading taken after the
// request arrived. It does not allocate.
func (r *Runtime) TryLookup(path object.Path, now clock.Time) (version object.Fingerprint, class object.StorageClass, ok bool) {
	if !r.tryLockShared() {
		return version, class, false
	}
	// The leases must hold at a time when the state was what it is now, so an older reading does not count.
	version, class, ok = r.node.Coherence.TryLookup(path, max(now, r.unlockedAt))
	r.mutex.RUnlock()
	if ok && clock.Time(r.pacedUntil.Load()).Sub(now) < pacingDuration/2 {
		r.pacedUntil.Store(int64(now.Add(pacingDuration)))
	}
	return version, class, ok
}

// Prefetch starts loading the entries for the path hashes into the CPU cache, unless an event is running.
func (r *Runtime) Prefetch(paths cpucache.Batch) {
	if r.mutex.TryRLock() {
		r.node.Coherence.Prefetch(paths.GetHashes())
		r.mutex.RUnlock()
	}
}

// readNode calls read under the shared lock or, if it misses the gap between two batches, ahead of the queued events.
// A hit would otherwise wait for admission, and behind every miss.
func (r *Runtime) readNode(tryLock func() bool, read func(now clock.Time)) {
	if tryLock() {
		defer r.mutex.RUnlock()
		read(max(clock.Now(), r.unlockedAt))
		return
	}
	r.Inspect(func(*node.Node) { read((*host)(r).Now()) })
}

// startFunc starts a request of the node, which calls done once unless it is cancelled.
type startFunc[Result any] = func(done func(Result, error)) (cancel func())

// awaitResult starts a request as one event, and waits for its callback. The event can run after awaitResult has returned, so start
// must not refer to the caller's request buffer. The request is cancelled if ctx ends first.
func awaitResult[Result any](ctx context.Context, r *Runtime, level priority, start startFunc[Result]) (Result, error) {
	type outcome struct {
		result Result
		err    error
	}
	var zero Result
	if r.document.Load() == nil { // A worker can be out of the ring for minutes.
		return zero, object.ErrNotOwner
	}
	outcomes := make(chan outcome, 1)
	var cancel func() // stays nil if the client leaves before the event runs
	r.runOrQueue(level, func() {
		if ctx.Err() == nil {
			cancel = start(func(result Result, err error) { outcomes <- outcome{result, err} })
		}
	})
	select {
	case o := <-outcomes:
		return o.result, o.err
	case <-ctx.Done():
		r.queue.push(shared, func() {
			if cancel != nil {
				cancel()
			}
		})
		return zero, ctx.Err()
	case <-r.ctx.Done():
		return zero, object.ErrNotOwner
	}
}

// awaitAdmitted is awaitResult for a routine event, which is queued once Config.Admission has admitted the call.
func awaitAdmitted[Result any](
	ctx context.Context, r *Runtime, caller object.Caller, kind admission.Kind, path object.Path, start startFunc[Result],
) (Result, error) {
	return admission.Run(ctx, r.config.Admission, caller, kind, path, func(ctx context.Context) (Result, error) {
		return awaitResult(ctx, r, routine, start)
	})
}

// RunEmptyEvent returns once an event has waited as long as the start of a request would.
func (r *Runtime) RunEmptyEvent() {
	_, _ = awaitResult(r.ctx, r, routine, wrapSync(func(done func(error)) { done(nil) }))
}

// wrapSync adapts a request that has no result and cannot be cancelled.
func wrapSync(start func(done func(error))) startFunc[struct{}] {
	return func(done func(struct{}, error)) func() {
		start(func(err error) { done(struct{}{}, err) })
		return func() {}
	}
}

func getPriority(caller object.Caller) scheduler.Priority {
	return scheduler.Priority{AccessKeyID: caller.KeyID}
}

// Lookup returns the version of path, as coherence.Engine.Lookup or LookupStrictly does.
func (r *Runtime) Lookup(
	ctx context.Context, caller object.Caller, path object.Path, hint *scheduler.ObserveHint,
) (version object.Fingerprint, class object.StorageClass, payload scheduler.Payload, err error) {
	lookUp := (*coherence.Engine).LookupStrictly
	if !caller.IsStrict {
		isHit := false
		r.readNode(r.tryLockShared, func(now clock.Time) { version, class, isHit = r.node.Coherence.TryLookup(path, now) })
		if isHit {
			return version, class, nil, nil
		}
		lookUp = (*coherence.Engine).Lookup
	}
	type answer struct {
		version object.Fingerprint
		class   object.StorageClass
		payload scheduler.Payload
	}
	owned := path.Clone()
	result, err := awaitAdmitted(ctx, r, caller, admission.KindRead, owned, func(done func(answer, error)) func() {
		return lookUp(r.node.Coherence, owned, hint, getPriority(caller), func(version object.Fingerprint, class object.StorageClass, payload scheduler.Payload, err error) {
			done(answer{version, class, payload}, err)
		})
	})
	return result.version, result.class, result.payload, err
}

// GuessVersion returns the version of path, as coherence.Engine.GuessVersion does.
func (r *Runtime) GuessVersion(ctx context.Context, caller object.Caller, path object.Path) (object.Fingerprint, error) {
	owned := path.Clone()
	return awaitAdmitted(ctx, r, caller, admission.KindRead, owned, func(done func(object.Fingerprint, error)) func() {
		return r.node.Coherence.GuessVersion(owned, getPriority(caller), func(version object.Fingerprint, _ object.StorageClass, _ scheduler.Payload, err error) {
			done(version, err)
		})
	})
}

// Sync implements native.MetadataService.
func (r *Runtime) Sync(ctx context.Context, path object.Path, isRemoval bool) error {
	owned := path.Clone()
	_, err := awaitResult(ctx, r, shared, wrapSync(func(done func(error)) { r.node.Coherence.Sync(owned, isRemoval, done) }))
	return err
}

// SyncRevealed waits for coherence.Engine.SyncRevealed.
func (r *Runtime) SyncRevealed(ctx context.Context, caller object.Caller, revealed coherence.Revelation) error {
	revealed.Path = revealed.Path.Clone()
	_, err := awaitResult(ctx, r, shared, wrapSync(func(done func(error)) { r.node.Coherence.SyncRevealed(revealed, getPriority(caller), done) }))
	return err
}

// SyncPrefix implements native.MetadataService.
func (r *Runtime) SyncPrefix(ctx context.Context, prefix object.Path) error {
	return r.SyncPrefixFor(ctx, object.Caller{}, prefix)
}

// SyncPrefixFor is SyncPrefix, admitted as a call of caller.
func (r *Runtime) SyncPrefixFor(ctx context.Context, caller object.Caller, prefix object.Path) error {
	owned := prefix.Clone()
	start := wrapSync(func(done func(error)) { r.node.Coherence.SyncPrefix(owned, done) })
	_, err := awaitAdmitted(ctx, r, caller, admission.KindList, owned, start)
	return err
}

// SetWatermarks waits for coherence.Engine.SetWatermarks.
func (r *Runtime) SetWatermarks(ctx context.Context, path object.Path, result *scheduler.ObserveResult) error {
	owned := path.Clone()
	_, err := awaitResult(ctx, r, shared, wrapSync(func(done func(error)) { r.node.Coherence.SetWatermarks(owned, result, done) }))
	return err
}

// Peek implements native.MetadataService.
func (r *Runtime) Peek(_ context.Context, path object.Path) (version object.Fingerprint, isKnown bool, err error) {
	var status coherence.PathStatus
	r.readState(func(engine *coherence.Engine, now clock.Time) { status = engine.Peek(path, now) })
	return status.Version, status.IsKnown, nil
}

// CanServeResponse is coherence.Engine.CanServeResponse at the current time. Beside the hits it does not allocate.
func (r *Runtime) CanServeResponse(path object.Path, startedAt clock.Time, isLastWrite bool) (canServe, needsRefresh bool) {
	if r.tryLockShared() {
		defer r.mutex.RUnlock()
		return r.node.Coherence.CanServeResponse(path, startedAt, isLastWrite, max(clock.Now(), r.unlockedAt))
	}
	var result struct{ canServe, needsRefresh bool }
	r.Inspect(func(n *node.Node) {
		result.canServe, result.needsRefresh = n.Coherence.CanServeResponse(path, startedAt, isLastWrite, n.Network.Now())
	})
	return result.canServe, result.needsRefresh
}

// CanServeFinalAttributes is coherence.Engine.CanServeFinalAttributes. Beside the hits it does not allocate.
func (r *Runtime) CanServeFinalAttributes(path object.Path, startedAt clock.Time) bool {
	if r.tryLockShared() {
		defer r.mutex.RUnlock()
		return r.node.Coherence.CanServeFinalAttributes(path, startedAt)
	}
	canServe := false
	r.Inspect(func(n *node.Node) { canServe = n.Coherence.CanServeFinalAttributes(path, startedAt) })
	return canServe
}

// ExpectResponses runs coherence.Engine.ExpectResponses as a later event.
func (r *Runtime) ExpectResponses(path object.Path) {
	owned := path.Clone()
	r.queue.push(routine, func() { r.node.Coherence.ExpectResponses(owned) })
}

// HoldsLeases reports whether the worker is a member whose paths no other worker can have taken over.
func (r *Runtime) HoldsLeases() (holdsLeases bool) {
	r.readState(func(_ *coherence.Engine, now clock.Time) { holdsLeases = r.node.Network.HoldsLeases(now) })
	return holdsLeases
}

// readState calls read beside the hits if it can, and otherwise as an event.
func (r *Runtime) readState(read func(*coherence.Engine, clock.Time)) {
	if r.tryLockShared() {
		read(r.node.Coherence, max(clock.Now(), r.unlockedAt))
		r.mutex.RUnlock()
	} else {
		r.Inspect(func(n *node.Node) { read(n.Coherence, n.Network.Now()) })
	}
}

// GetRing implements native.MetadataService.
func (r *Runtime) GetRing(context.Context) (ring.Document, error) {
	if document := r.document.Load(); document != nil {
		withoutRules := *document // Their prefixes can be those of other access keys.
		withoutRules.Policy = nil
		return withoutRules, nil
	}
	return ring.Document{}, object.ErrUnavailable.Withf("the worker is not a member of a ring")
}
