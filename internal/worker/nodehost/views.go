package nodehost

import (
	"context"
	"strings"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/admission"
)

// TryList implements native.ViewService. now is as for TryLookup.
func (r *Runtime) TryList(request object.ListRequest, now clock.Time) (page object.ListPage, ok bool, err error) {
	if !r.tryLockShared() {
		return page, false, nil
	}
	defer r.mutex.RUnlock()
	return r.listCached(request, max(now, r.unlockedAt))
}

func (r *Runtime) listCached(request object.ListRequest, now clock.Time) (page object.ListPage, ok bool, err error) {
	hit, ok := r.node.Coherence.TryList(request, now)
	switch {
	case hit.RecordUse == nil:
	case request.Token == "" && hit.Page.NextToken == "":
		r.queue.pushDeferred(hit.RecordUse)
	default: // The read-ahead of later pages waits for it.
		r.queue.push(routine, hit.RecordUse)
	}
	if hit.Redirect != nil {
		return page, true, hit.Redirect
	}
	return hit.Page, ok, nil
}

// List implements native.MetadataService.
func (r *Runtime) List(ctx context.Context, request object.ListRequest) (page object.ListPage, err error) {
	isHit := false
	r.readNode(r.tryLockForPage, func(now clock.Time) { page, isHit, err = r.listCached(request, now) })
	if isHit {
		return page, err
	}
	request.Prefix, request.Delimiter = request.Prefix.Clone(), strings.Clone(request.Delimiter)
	request.StartAfter, request.Token = strings.Clone(request.StartAfter), strings.Clone(request.Token)
	return awaitAdmitted(ctx, r, request.Caller, admission.KindList, request.Prefix, func(done func(object.ListPage, error)) func() {
		return r.node.Coherence.List(request, getPriority(request.Caller), done)
	})
}

// StatInViews implements native.ViewService.
func (r *Runtime) StatInViews(path object.Path, caller object.Caller, isOwner bool) (version object.Fingerprint, ok bool, err error) {
	ok, err = !isOwner, new(object.Redirect) // The Runtime can be closed.
	r.readNode(r.tryLockShared, func(now clock.Time) { version, ok, err = r.statInViewsLocked(path, caller, isOwner, now) })
	return version, ok, err
}

// TryStatInViews implements native.ViewService.
func (r *Runtime) TryStatInViews(path object.Path, caller object.Caller, isOwner bool, now clock.Time) (version object.Fingerprint, ok bool, err error) {
	if !r.tryLockShared() {
		return version, false, nil
	}
	defer r.mutex.RUnlock()
	return r.statInViewsLocked(path, caller, isOwner, max(now, r.unlockedAt))
}

func (r *Runtime) statInViewsLocked(path object.Path, caller object.Caller, isOwner bool, now clock.Time) (version object.Fingerprint, ok bool, err error) {
	if isOwner && !r.node.Coherence.IsAwaitingReplica(path, now) {
		return version, false, nil
	}
	version, redirect := r.node.Coherence.LookUpInViews(path, caller, now)
	if redirect != nil {
		return version, !isOwner || redirect.Server != 0, redirect
	}
	return version, true, nil
}

// HandOverViews waits for coherence.Engine.HandOverViews, or until ctx ends.
func (r *Runtime) HandOverViews(ctx context.Context) {
	start := wrapSync(func(done func(error)) { r.node.Coherence.HandOverViews(func() { done(nil) }) })
	_, _ = awaitResult(ctx, r, shared, start) // Without it, the successors open the views after the drain.
}
