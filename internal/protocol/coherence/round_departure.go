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

// replaceDepartedTarget assumes the worst of the target's watermarks, and has the replicas of its views recalled.
func (rr *roundRunner) replaceDepartedTarget(r *round, t target, departedAt clock.Time) {
	rr.network.CountEvent("target_departed")
	if departedAt >= r.startedAt {
		r.conflicts.AddAll(t.names)
		if r.isOpening {
			r.conflicts.Add(r.view.bounds)
		}
	}
	if r.isOwnPath {
		rr.sharer.applyRecall(t.names)
	} else {
		r.departed = append(r.departed, t)
	}
}

// recallForDeparted runs once the other targets of r have replied. It calls done, possibly at once, when no member has
// a replica of r's names from a departed one.
func (rr *roundRunner) recallForDeparted(r *round, done func(error)) {
	var names span.Set
	for _, t := range r.departed {
		publications := slices.Concat(r.publications, rr.viewServer.findPublications(t.names))
		if r.isOpening {
			publications = append(publications, r.view.publication)
		}
		if !slices.ContainsFunc(publications, func(p publication) bool { return rr.reachesEveryRecipient(p, r, t) }) {
			names.AddAll(t.names)
		}
	}
	if len(names) == 0 {
		done(nil)
		return
	}
	rr.network.CountEvent("ring_recalled")
	rr.batchRound(func() {
		for _, member := range peer.GetWorkers(rr.network.Settled) {
			rr.viewServer.queueRecall(member, names...)
		}
		rr.viewServer.waitForRecalls(names, done)
	})
}

// reachesEveryRecipient reports whether the first round after p revokes every replica of the departed target's views. A
// recipient of a view in p's directory, or below it, shared that directory before the departure, so a later publication
// finds it.
func (rr *roundRunner) reachesEveryRecipient(p publication, r *round, t target) bool {
	// This worker does not watch the views below r's directory.
	directory := getDirectory(r.names.GetBounds().Start)
	if r.view != nil {
		directory = r.view.registration.directory
	}
	if !directory.HasPrefix(p.Directory) {
		return false
	}
	if settled := rr.ownership.findEpoch(p.Epoch); settled == nil || !t.IsAbsentFrom(settled.Ring) {
		return false
	}
	for w := range rr.sharer.findWatchesIn(t.names...) {
		if w.Server.Incarnation == t.Incarnation && !w.Prefix.HasPrefix(p.Directory) {
			return false
		}
	}
	return true
}
