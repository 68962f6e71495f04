package coherence

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
)

// This file divides the new views of a cold start among the members by their speed. Any member may serve any view, so none of it
// affects safety.

// handleOpen opens a prefetched view at the one of the first two members for its hash that would list it sooner.
func (vs *viewServer) handleOpen(from peer.Worker, request *OpenRequest, reply func(*OpenReply, error)) {
	backlog := vs.backlog.EstimateDuration(vs.CountPages(request.ExpectedCount), &vs.timing, vs.network.Now())
	if request.OwnerBacklog != 0 && backlog >= request.OwnerBacklog {
		reply(nil, object.ErrThrottled.Withf("the view would take %v here, and %v at the owner of its hash", backlog, request.OwnerBacklog))
		return
	}
	current, isOpen := vs.network.Ring, vs.viewsByStart[viewStart{request.Query, request.Start, request.Kind}] != nil
	mayOffer := request.isBulk() && request.IsPrefetched && request.OwnerBacklog == 0 && !isOpen
	if !mayOffer || !vs.backlog.IsLong() || current == nil || len(current.Members) == 1 {
		vs.serveOpen(from, request, reply)
		return
	}
	offer, second := *request, peer.GetWorker(current, current.RankMembers(request.HashSection(request.Start))[1])
	offer.OwnerBacklog = backlog
	OpenMethod.Call(vs.network, second, &offer, vs.network.NewDeadline(), func(opened *OpenReply, err error) {
		if err != nil {
			vs.serveOpen(from, request, reply)
		} else {
			reply(opened, nil)
		}
	})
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
