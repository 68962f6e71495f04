package coherence

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// This file divides prefetched views among the members by their speed: those of a cold start, the replacements after a removal,
// and those that a server cannot keep fresh. Any member may serve any view, so none of it affects safety.

// handleOpen opens a prefetched view at the one of the first two members for its hash that has more time for it.
func (vs *viewServer) handleOpen(from peer.Worker, request *OpenRequest, reply func(*OpenReply, error)) {
	switch {
	case request.OwnerBacklog != 0 && !vs.acceptsOffer(request):
		reply(nil, object.ErrThrottled.Withf("the worker has no more time for a view of %d entries than the owner of its hash", request.ExpectedCount))
	case request.OwnerBacklog == 0 && vs.shouldOffer(request):
		vs.offerView(request, func(opened *OpenReply, err error) {
			if err != nil {
				vs.serveOpen(from, request, reply)
			} else {
				reply(opened, nil)
			}
		})
	default:
		vs.serveOpen(from, request, reply)
	}
}

func (vs *viewServer) estimateBacklog(request *OpenRequest) time.Duration {
	return vs.backlog.EstimateDuration(vs.CountPages(request.ExpectedCount), &vs.timing, vs.network.Now())
}

// A replacement adds to the refreshes of every period, so the whole load decides on it, and not the backlog of new views.
func (vs *viewServer) acceptsOffer(request *OpenRequest) bool {
	if request.IsReplacement {
		return request.Sequence != 0 || !vs.recovery.isOverloaded(request.Prefix)
	}
	return vs.estimateBacklog(request) < request.OwnerBacklog
}

func (vs *viewServer) shouldOffer(request *OpenRequest) bool {
	isOpen := vs.viewsByStart[viewStart{request.Query, request.Start, request.Kind}] != nil
	if !request.IsPrefetched || isOpen || !vs.canOffer() {
		return false
	}
	if request.IsReplacement {
		return vs.heldPageCount >= policy.MinLeveledPageCount && vs.recovery.isOverloaded(request.Prefix)
	}
	return request.isBulk() && vs.backlog.IsLong()
}

func (vs *viewServer) canOffer() bool {
	return vs.network.Ring != nil && len(vs.network.Ring.Members) > 1
}

// offerView sends request to the second member for its hash, which can refuse it.
func (vs *viewServer) offerView(request *OpenRequest, done func(*OpenReply, error)) {
	current, offer := vs.network.Ring, *request
	offer.OwnerBacklog = max(vs.estimateBacklog(request), 1)
	second := peer.GetWorker(current, current.RankMembers(request.HashSection(request.Start))[1])
	OpenMethod.Call(vs.network, second, &offer, vs.network.NewDeadline(), done)
}

// reserveOffer reports whether v should now be offered in place of its refresh, which would wait for longer than its lead.
func (vs *viewServer) reserveOffer(v *view, now clock.Time) bool {
	if vs.heldPageCount < policy.MinLeveledPageCount || !v.getPolicy().ExpectsLookups || !vs.isPrefetched(v) || !vs.canOffer() {
		return false
	}
	return !vs.network.IsOwnedElsewhere(v.HashSection(v.Start)) && vs.recovery.reserveOffer(v, now)
}

// reserveMove reports whether v should now move to the owner of its hash, which it does not if that has offered it.
func (vs *viewServer) reserveMove(v *view, now clock.Time) bool {
	isOfferedByOwner := v.offeredBy != 0 && v.offeredBy == vs.network.Ring.GetOwner(v.HashSection(v.Start)).Incarnation
	return !isOfferedByOwner && vs.recovery.reserveMove(v, now)
}

// addToBacklog counts the pages of v, which is new, until remove is first called or its update ends.
func (vs *viewServer) addToBacklog(v *view) (remove func()) {
	if !v.getPolicy().IsSpeculative {
		return func() {}
	}
	pageCount := v.pageCount
	vs.backlog.Add(pageCount)
	remove = func() {
		vs.backlog.Remove(pageCount, &vs.timing, vs.network.Now())
		pageCount = 0
	}
	v.update.waiters = append(v.update.waiters, func(error) { remove() })
	return remove
}
