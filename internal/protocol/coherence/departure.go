package coherence

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// This file is R9: what a round does in place of a target that has departed.

// publication is the directory of a view, and an epoch that was settled before the view was published. The view's first
// round reaches every worker that shared the directory then.
type publication struct {
	_         struct{} `cbor:",toarray"`
	Directory object.Path
	Epoch     uint64
}

// findPublications returns those of the views whose first rounds have revoked names.
func (e *Engine) findPublications(names span.Set) (found []publication) {
	for v := range e.viewTree.OverlappingSet(names) {
		if v.isOpened && v.extent.Covers(names...) {
			found = append(found, v.publication)
		}
	}
	return found
}

// replaceDepartedTarget assumes the worst of the target's floors, and has the replicas of its views recalled.
func (e *Engine) replaceDepartedTarget(r *round, t target, departedAt clock.Time) {
	e.network.CountEvent("target_departed")
	if departedAt >= r.startedAt {
		r.conflicts.AddAll(t.names)
		if r.isOpening {
			r.conflicts.Add(r.view.bounds)
		}
	}
	if r.isOwnPath {
		e.applyRecall(t.names)
	} else {
		r.departed = append(r.departed, t)
	}
}

// recallForDeparted runs once the other targets of r have replied. It calls done, possibly at once, when no member has
// a replica of r's names from a departed one.
func (e *Engine) recallForDeparted(r *round, done func(error)) {
	var names span.Set
	for _, t := range r.departed {
		publications := slices.Concat(r.publications, e.findPublications(t.names))
		if r.isOpening {
			publications = append(publications, r.view.publication)
		}
		if !slices.ContainsFunc(publications, func(p publication) bool { return e.reachesEveryRecipient(p, r, t) }) {
			names.AddAll(t.names)
		}
	}
	if len(names) == 0 {
		done(nil)
		return
	}
	e.network.CountEvent("ring_recalled")
	e.batchRound(func() {
		for _, member := range peer.GetWorkers(e.network.Settled) {
			e.queueRecall(member, names...)
		}
		e.waitForRecalls(names, done)
	})
}

// reachesEveryRecipient reports whether the first round after p revokes every replica of the departed target's views. A
// recipient of a view in p's directory, or below it, shared that directory before the departure, so a later publication
// finds it.
func (e *Engine) reachesEveryRecipient(p publication, r *round, t target) bool {
	// This worker does not watch the views below r's directory.
	directory := getDirectory(r.names.GetBounds().Start)
	if r.view != nil {
		directory = r.view.registration.directory
	}
	if !directory.HasPrefix(p.Directory) {
		return false
	}
	if settled := e.ownership.findEpoch(p.Epoch); settled == nil || !t.IsAbsentFrom(settled.Ring) {
		return false
	}
	for w := range e.watchTree.OverlappingSet(t.names) {
		if w.Holder.Incarnation == t.Incarnation && !w.Prefix.HasPrefix(p.Directory) {
			return false
		}
	}
	return true
}

// waitForReopening reports whether r now waits for the view that replaces a departed holder's at its position. A LIST of
// its own would take a recall from every member, which is faster only in a small ring. This affects only speed.
func (e *Engine) waitForReopening(r *pageRead, now clock.Time) bool {
	isSmallRing := e.getPollInterval() < e.timing.Margin/2
	if isSmallRing || !r.isClient || r.hasAwaitedReopening || r.needsStore || slices.ContainsFunc(r.refused, e.isLive) {
		return false
	}
	for w := range e.watchTree.Containing(r.position) {
		departedAt := e.network.GetDepartureTime(w.Holder)
		isRecent := e.network.HasLeft(w.Holder) && (departedAt == 0 || now.Sub(departedAt) < e.timing.MaxWait)
		if !isRecent || !w.IsRangeSync || !w.isWorthReopening(now, &e.timing) || !r.query.Prefix.HasPrefix(w.Prefix) {
			continue
		}
		e.network.CountEvent("reopening_awaited")
		resume := func() {
			if r.awaitsReopening {
				r.awaitsReopening, r.refused = false, nil
				e.continuePage(r)
			}
		}
		r.awaitsReopening, r.hasAwaitedReopening, w.reopeningWaiters = true, true, append(w.reopeningWaiters, resume)
		e.network.AfterFunc(e.timing.MaxWait, resume)
		return true
	}
	return false
}

// resumeReopeningWaiters ends the waits for the views that opened overlaps.
func (e *Engine) resumeReopeningWaiters(opened *watch) {
	for w := range e.watchTree.Overlapping(opened.bounds) {
		for _, resume := range w.reopeningWaiters {
			e.network.AfterFunc(0, resume)
		}
		w.reopeningWaiters = nil
	}
}
