package metadata

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/peer"
)

// RevokeRequest tells a holder to resolve Names at their owners from now on.
type RevokeRequest struct {
	Sequence uint64
	Names    Names
}

// RevokeMethod goes from an owner to the holder of a view.
var RevokeMethod = peer.Method[RevokeRequest, peer.Empty]{Name: "revoke", IsUrgent: true}

// revocation is one unacknowledged RevokeRequest. It ends when the holder acknowledges it, the watch expires, or an
// epoch without the holder is settled. It never ends on a timeout, because the holder could still serve the view.
type revocation struct {
	watch   *Watch
	names   Names
	waiters []func(error)
}

type revocations struct {
	pending, unsent []*revocation
	// byPath indexes the keys of the pending revocations, and ranged lists those that have more than keys.
	byPath map[object.Path][]*revocation
	ranged []*revocation
}

// find returns a pending revocation that covers path, or nil.
func (r *revocations) find(path object.Path) *revocation {
	if len(r.pending) == 0 {
		return nil
	}
	if found := r.byPath[path]; len(found) > 0 {
		return found[0]
	}
	for _, candidate := range r.ranged {
		if w := candidate.watch; path.HasPrefix(w.Prefix) && candidate.names.HasPrefix(path.Key()) {
			if name, _ := w.GetName(path.Key()); w.HasName(name) {
				return candidate
			}
		}
	}
	return nil
}

// revokePath marks path dirty in every served view that could show another version of it. Under a listed common
// prefix only a removal matters, because only a removal can make the prefix disappear.
func (o *Owner) revokePath(path object.Path, isRemoval bool) {
	o.watches.visitCovering(path, func(w *Watch, name string, isPrefix bool) {
		// In a range-sync view the path needs no mark either: its entry outlives the watch.
		if w.IsServed && (isRemoval || !isPrefix || !w.isListedPrefix(name)) && w.dirty.add(name, isPrefix) {
			o.getUnsentNames(w).add(name, isPrefix)
		}
	})
}

// revokeNames marks names dirty in w.
func (o *Owner) revokeNames(w *Watch, names Names) {
	if w.dirty.IsAll || !names.IsAll && w.dirty.HasPrefix(names.Prefixes[0]) {
		return
	}
	if w.dirty.AddAll(&names); w.IsServed {
		o.getUnsentNames(w).AddAll(&names)
	}
}

func (o *Owner) getUnsentNames(w *Watch) *Names {
	if w.unsent == nil {
		w.unsent = &revocation{watch: w}
		o.revocations.unsent = append(o.revocations.unsent, w.unsent)
	}
	return &w.unsent.names
}

// sendRevocations ends every event that can revoke.
func (o *Owner) sendRevocations() {
	for _, r := range o.revocations.unsent {
		w := r.watch
		if w.unsent = nil; o.isFenced(w) {
			continue
		}
		o.network.CountEvent("revocation")
		o.revocations.pending = append(o.revocations.pending, r)
		for _, key := range r.names.Keys {
			path := w.GetPath(key)
			o.revocations.byPath[path] = append(o.revocations.byPath[path], r)
		}
		if r.names.IsAll || len(r.names.Prefixes) > 0 {
			o.revocations.ranged = append(o.revocations.ranged, r)
		}
		request := &RevokeRequest{w.ID.Sequence, r.names}
		RevokeMethod.Call(o.network, w.ID.Holder, request, w.installedAt.Add(o.retention), func(_ *peer.Empty, err error) {
			if err == nil {
				o.finishRevocations(func(other *revocation) bool { return other == r })
			}
		})
	}
	o.revocations.unsent = nil
}

// isFenced reports whether the holder of w can no longer serve the view, or this worker can no longer reply.
func (o *Owner) isFenced(w *Watch) bool {
	settled := o.network.Settled
	return o.network.IsStopped() || settled != nil && settled.Epoch > w.Epoch && settled.FindMember(w.ID.Holder) == nil
}

func (o *Owner) finishFencedRevocations() {
	if o.finishRevocations(func(r *revocation) bool { return o.isFenced(r.watch) }) {
		o.network.CountEvent("revocation_fenced")
	}
}

// finishRevocations ends the matching revocations, and reports whether there was one.
func (o *Owner) finishRevocations(isFinished func(*revocation) bool) bool {
	var finished []*revocation
	all := &o.revocations
	all.pending = slices.DeleteFunc(all.pending, func(r *revocation) bool {
		if !isFinished(r) {
			return false
		}
		finished = append(finished, r)
		return true
	})
	all.ranged = slices.DeleteFunc(all.ranged, isFinished)
	for _, r := range finished {
		for _, key := range r.names.Keys {
			path := r.watch.GetPath(key)
			if others := slices.DeleteFunc(all.byPath[path], isFinished); len(others) > 0 {
				all.byPath[path] = others
			} else {
				delete(all.byPath, path)
			}
		}
	}
	for _, r := range finished {
		for _, waiter := range r.waiters {
			waiter(nil)
		}
	}
	return len(finished) > 0
}

// replyAfterRevocations calls done once the revocations now pending in sections that overlap have ended, with an error
// unless epoch is still current. Later revocations need no wait: they concern versions that the reply does not show.
func (o *Owner) replyAfterRevocations(epoch uint64, overlaps func(*Section) bool, done func(error)) {
	var blocking []*revocation
	for _, r := range o.revocations.pending {
		if overlaps(&r.watch.Section) {
			blocking = append(blocking, r)
		}
	}
	finish := peer.Join(len(blocking)+1, func(error) { o.network.WaitForEpoch(epoch, o.network.NewDeadline(), done) })
	for _, r := range blocking {
		r.waiters = append(r.waiters, finish)
	}
	finish(nil)
}
