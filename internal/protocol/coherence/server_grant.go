package coherence

import (
	"crypto/sha256"
	"slices"
	"unsafe"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/system/cpucache"
)

// This file selects the entries of partitions (R7, R24). It reads only immutable snapshots, so it can run beside the hits. The
// delay of the reply is then like one in the network.

// grantSet is the partitions of one reply.
type grantSet struct {
	grants     []*grant
	placement  *ring.Ring
	ownerIndex int
	rivals     [][]position
	// budget is the bytes that the entries may take. The owner asks for the rest in its next fetch.
	budget int
	// scannedCount estimates the entries that fill reads.
	scannedCount int
	// done sends the reply. followers are the sets that wait for the owner indexes of this one.
	done      func()
	followers []*grantSet
}

// grant is one owner's clean paths in one view, as of the event that has recorded it as a recipient.
type grant struct {
	view          *view
	snapshot      *snapshot
	owners        ownerIndex
	extent, names span.Set
	request       *viewRequest
	status        *viewStatus
}

// add grants the clean paths of request that placement gives to owner.
func (set *grantSet) add(v *view, request *viewRequest, status *viewStatus, owner ring.Incarnation, placement *ring.Ring) {
	set.placement, set.ownerIndex = placement, placement.FindMemberIndex(owner)
	// Other owners' dirty paths would only lengthen the reply.
	dirty := slices.DeleteFunc(v.dirty.Intersect(request.Names...), func(part span.Span) bool {
		return part.IsPath() && placement.GetOwnerIndex(part.Start.Hash()) != set.ownerIndex
	})
	names := request.Names.Intersect(v.extent...).Subtract(dirty)
	if len(names) == 0 {
		return
	}
	if request.RivalsNumber > 0 && len(set.rivals[request.RivalsNumber-1]) == 0 && request.Offer == nil {
		status.Granted = names // The owner has gained nothing.
		return
	}
	set.grants = append(set.grants, &grant{v, v.snapshot, v.owners, v.extent, names, request, status})
	if first, end := v.snapshot.findEntries(names.GetBounds()); v.owners.ring == placement {
		set.scannedCount += (end - first) / len(placement.Members)
	} else {
		set.scannedCount += v.snapshot.countEntries() / 4
	}
}

// fillGrants adds the entries of set to their reply, and then calls done, which can be at once.
func (vs *viewServer) fillGrants(set *grantSet, done func()) {
	set.done = done
	if set.scannedCount <= vs.config.PageSize {
		set.fill()
		vs.finishGrants(set)
		return
	}
	vs.startGrants(set)
}

// startGrants computes set beside the events. Each turn at a busy processor takes long, so sets run at the same time, except
// that one waits while another moves the owner index of one of its views.
func (vs *viewServer) startGrants(set *grantSet) {
	var moved []*view
	for _, g := range set.grants {
		v := g.view
		if v.snapshot != g.snapshot {
			continue
		}
		if g.owners = v.owners; g.owners.ring == set.placement {
			continue
		}
		if mover := v.ownerIndexMover; mover != nil {
			mover.followers = append(mover.followers, set)
			return
		}
		moved = append(moved, v)
	}
	for _, v := range moved {
		v.ownerIndexMover = set
	}
	vs.network.CountEvent("partition_computed")
	vs.host.Compute(set.fill, func() {
		for _, v := range moved {
			v.ownerIndexMover = nil
		}
		vs.finishGrants(set)
		for _, follower := range set.followers {
			vs.startGrants(follower)
		}
	})
}

// finishGrants keeps the owner indexes that set has moved.
func (vs *viewServer) finishGrants(set *grantSet) {
	for _, g := range set.grants {
		if v := g.view; v.snapshot == g.snapshot && g.owners.ring != nil {
			addedBytes := ownerIndexEntryBytes * int64(len(g.owners.hashes)-len(v.owners.hashes))
			v.owners, v.bytes, vs.viewBytes = g.owners, v.bytes+addedBytes, vs.viewBytes+addedBytes
		}
	}
	set.done()
}

// fill touches only set and its reply.
func (set *grantSet) fill() {
	if len(set.grants) == 0 {
		return
	}
	contests := make([]*ring.Ring, len(set.rivals))
	for index, rivals := range set.rivals {
		members := []ring.Member{set.placement.Members[set.ownerIndex]}
		for _, rival := range rivals {
			members = append(members, ring.Member{ID: rival.ID, Weight: rival.Weight})
		}
		contests[index] = ring.New(ring.Document{Members: members})
	}
	for _, g := range set.grants {
		var contest *ring.Ring
		if number := g.request.RivalsNumber; number > 0 {
			contest = contests[number-1]
		}
		if set.budget > 0 {
			g.owners = g.owners.moveTo(set.placement, g.snapshot)
			set.budget -= g.fill(set.ownerIndex, contest, set.budget)
		}
	}
}

// fill adds entries until they take budget bytes, and returns their size. contest, if it is not nil, is a ring of the owner
// and then its rivals. The owner has the paths that it wins there.
func (g *grant) fill(ownerIndex int, contest *ring.Ring, budget int) (size int) {
	status := g.status
	if offer := g.request.Offer; offer != nil { // R24
		digest := sha256.New()
		for _, part := range g.extent.Subtract(offer.Missing) {
			for _, index := range g.findEntries(ownerIndex, part, contest, true) {
				digest.Write(g.snapshot.getEntries(index, index+1))
			}
		}
		status.IsOfferAccepted = [sha256.Size]byte(digest.Sum(nil)) == offer.Digest
		if !status.IsOfferAccepted {
			contest = nil
		}
	}
	for _, part := range g.names {
		if size+len(status.Entries) >= budget {
			break
		}
		indexes := g.findEntries(ownerIndex, part, contest, false)
		if count := g.snapshot.countEntries(); len(indexes) > 0 {
			status.Entries = slices.Grow(status.Entries, len(g.snapshot.getEntries(0, count))/count*len(indexes)*9/8)
		}
		for _, index := range indexes {
			status.Entries = append(status.Entries, g.snapshot.getEntries(index, index+1)...)
			status.EntryCount++
			if size+len(status.Entries) >= budget {
				part.End = span.OfPath(g.snapshot.root + object.Path(g.snapshot.getKey(index))).End
				break
			}
		}
		status.Granted, size = append(status.Granted, part), size+span.Set{part}.CountBytes()
	}
	return size + len(status.Entries)
}

// findEntries returns the indexes of one owner's entries in part: with isHeld those that it wins in contest, which can be nil,
// and otherwise the others. In a large ring each entry is a CPU cache miss, so it starts loading them together.
func (g *grant) findEntries(ownerIndex int, part span.Span, contest *ring.Ring, isHeld bool) []int {
	if contest == nil && isHeld {
		return nil
	}
	first, end := g.snapshot.findEntries(part)
	indexes := g.owners.findEntries(ownerIndex, first, end)
	if contest != nil {
		hashes, winners := make([]uint64, len(indexes)), make([]uint32, len(indexes))
		for position, index := range indexes {
			hashes[position] = g.owners.hashes[index]
		}
		contest.FindOwnerIndexes(hashes, winners)
		selected := indexes[:0]
		for position, index := range indexes {
			if (winners[position] == 0) == isHeld {
				selected = append(selected, index)
			}
		}
		indexes = selected
	}
	for _, index := range indexes {
		listed := g.snapshot.getEntries(index, index+1)
		cpucache.Prefetch(unsafe.Pointer(&listed[0]), len(listed))
	}
	return indexes
}
