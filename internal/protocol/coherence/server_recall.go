package coherence

import (
	"math"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
)

// recipientGroup is the owners that may have replicas of the paths that one ring places on them (R7).
type recipientGroup struct {
	ring *ring.Ring
	// isRecipient is by index in the ring's members.
	isRecipient []bool
	count       int
}

// recordRecipient moves owner to the group of placement, unless it has reported a later epoch. Every path that it can
// still serve from an earlier partition is its own in placement too (R1).
func (v *view) recordRecipient(owner ring.Incarnation, placement *ring.Ring) {
	for _, group := range v.recipients {
		if index := group.ring.FindMemberIndex(owner); index >= 0 && group.isRecipient[index] {
			if group.ring.Epoch >= placement.Epoch {
				return
			}
			group.isRecipient[index] = false
			group.count--
		}
	}
	v.recipients = slices.DeleteFunc(v.recipients, func(group *recipientGroup) bool { return group.count == 0 })
	index := slices.IndexFunc(v.recipients, func(group *recipientGroup) bool { return group.ring == placement })
	if index < 0 {
		index = len(v.recipients)
		v.recipients = append(v.recipients, &recipientGroup{ring: placement, isRecipient: make([]bool, len(placement.Members))})
	}
	v.recipients[index].isRecipient[placement.FindMemberIndex(owner)] = true
	v.recipients[index].count++
}

// forgetDepartedRecipients drops the groups in which every recipient has departed.
func (vs *viewServer) forgetDepartedRecipients(v *view) {
	v.recipients = slices.DeleteFunc(v.recipients, func(group *recipientGroup) bool {
		for index, isRecipient := range group.isRecipient {
			if isRecipient && vs.network.GetDepartureTime(peer.GetWorker(group.ring, index)) == 0 {
				return false
			}
		}
		return true
	})
}

// markDirty stops v from serving names, and recalls their replicas (R8).
func (vs *viewServer) markDirty(v *view, names span.Set) {
	var recalled span.Set
	if len(v.recipients) > 0 {
		recalled = names.Subtract(v.dirty).Intersect(v.extent...)
	}
	v.dirty.AddAll(names)
	if v.unconfirmed.Overlaps(names...) {
		v.unconfirmed = v.unconfirmed.Subtract(names)
	}
	for _, group := range v.recipients {
		for _, part := range recalled {
			first, end := 0, len(group.isRecipient)
			if part.IsPath() {
				first = group.ring.GetOwnerIndex(part.Start.Hash())
				end = first + 1
			}
			for index := first; index < end; index++ {
				if group.isRecipient[index] {
					vs.queueRecall(peer.GetWorker(group.ring, index), part)
				}
			}
		}
	}
}

// recall is the names that one event recalls from one owner. It ends only by acknowledgment or departure (R9).
type recall struct {
	target
	waiters []func(error)
}

type recallRequest struct {
	_     struct{} `cbor:",toarray"`
	Names span.Set
}

var recallMethod = peer.Method[recallRequest, peer.Empty]{
	Name: "recall", AwaitsDeparture: true, GetHandlerDelay: func(*peer.Empty) time.Duration { return 0 },
}

func (vs *viewServer) queueRecall(owner peer.Worker, names ...span.Span) {
	r := vs.unsentRecalls[owner.Incarnation]
	if r == nil {
		r = &recall{target: target{Worker: owner}}
		vs.recalls, vs.unsentRecalls[owner.Incarnation] = append(vs.recalls, r), r
		vs.network.AfterFunc(0, func() { vs.sendRecall(r) })
	}
	r.names.AddAll(names)
}

func (vs *viewServer) sendRecall(r *recall) {
	delete(vs.unsentRecalls, r.Incarnation)
	request := &recallRequest{Names: r.names.Coarsen(maxPartBytes)}
	recallMethod.Call(vs.network, r.Worker, request, math.MaxInt64, func(*peer.Empty, error) {
		vs.recalls = slices.DeleteFunc(vs.recalls, func(other *recall) bool { return other == r })
		var err error
		if vs.network.IsStopped() {
			err = object.ErrNotOwner
		}
		for _, waiter := range r.waiters {
			waiter(err)
		}
	})
}

// waitForRecalls calls done, possibly at once, when the recalls of names that exist now have ended.
func (vs *viewServer) waitForRecalls(names span.Set, done func(error)) {
	var awaited []*recall
	for _, r := range vs.recalls {
		if r.names.Overlaps(names...) {
			awaited = append(awaited, r)
		}
	}
	finish := peer.Join(len(awaited), done)
	for _, r := range awaited {
		r.waiters = append(r.waiters, finish)
	}
}

// getUnacknowledgedRecalls returns the names in bounds that owner may not have dropped yet.
func (vs *viewServer) getUnacknowledgedRecalls(owner ring.Incarnation, bounds span.Set) (names span.Set) {
	for _, r := range vs.recalls {
		if r.Incarnation == owner {
			names.AddAll(r.names.Intersect(bounds...))
		}
	}
	return names.Coarsen(maxPartBytes)
}
