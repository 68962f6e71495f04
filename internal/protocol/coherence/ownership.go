package coherence

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/ring"
)

// epoch tells which hashes an adopted ring and every later one place on this worker. Replicas refer to it, so that a ring
// change does not have to visit their millions of records.
type epoch struct {
	*ring.Ring
	self ring.Incarnation
	// positions has those of the members.
	positions map[position]bool
	// joiners is a ring of this worker and the members that later epochs have added, or nil if there is none. Only
	// those can have taken a hash from it.
	joiners *ring.Ring
	// isInterrupted means that a later epoch was skipped, or that joiners is no longer maintained.
	isInterrupted bool
	// missingPercent is the part of the settled epoch's partition that a replica of this epoch lacks, and lostPercent the
	// part of such a replica that joiners have taken.
	missingPercent, lostPercent int
	replicaCount                int
}

func (p *epoch) retainsAll() bool { return !p.isInterrupted && p.joiners == nil }

// retains reports whether a hash that p places on this worker has stayed there.
func (p *epoch) retains(hash uint64) bool {
	return !p.isInterrupted && (p.joiners == nil || p.joiners.GetOwnerIndex(hash) == 0)
}

// owns reports whether p, which can be nil, and every later epoch place hash on this worker.
func (p *epoch) owns(hash uint64) bool {
	return p != nil && p.retains(hash) && p.GetOwner(hash).Incarnation == p.self
}

// position is what decides a member's rank for every hash.
type position struct {
	_      struct{} `cbor:",toarray"`
	ID     string
	Weight int
}

func getPosition(member *ring.Member) position { return position{ID: member.ID, Weight: member.Weight} }

// findRivals returns the members of p and its joiners that a later placement lacks. A hash that placement gives to this
// worker has stayed there since p exactly if none of them ranks above this worker.
func (p *epoch) findRivals(placement *epoch) (rivals []position) {
	if p == placement && p.joiners == nil {
		return nil
	}
	members := p.Members
	if p.joiners != nil {
		members = slices.Concat(members, p.joiners.Members[1:])
	}
	for index := range members {
		if rival := getPosition(&members[index]); !placement.positions[rival] {
			rivals = append(rivals, rival)
		}
	}
	return rivals
}

// hasPosition reports whether one of members has the same rank as member for every hash.
func hasPosition(members []ring.Member, member ring.Member) bool {
	return slices.ContainsFunc(members, func(other ring.Member) bool {
		return other.ID == member.ID && other.Weight == member.Weight
	})
}

func (p *epoch) addJoiners(joiners []ring.Member) {
	members := []ring.Member{*p.FindMember(p.self)}
	if p.joiners != nil {
		members = slices.Clone(p.joiners.Members)
	}
	knownCount := len(members)
	for _, joiner := range joiners {
		if !p.positions[getPosition(&joiner)] && !hasPosition(members, joiner) {
			members = append(members, joiner)
		}
	}
	if len(members) > knownCount {
		p.joiners = ring.New(ring.Document{Members: members})
	}
}

// recentEpochCount is the number of epochs before the settled one whose rings are kept for peers that are behind.
const recentEpochCount = 8

// ownership is the adopted epochs that are still in use.
type ownership struct {
	epochs []*epoch // ends with the current one
	// settled is the latest settled epoch, and rebuilt is the latest whose directories this worker can answer for.
	settled, rebuilt *epoch
	// lastGain is the latest epoch that can have given this worker new hashes.
	lastGain uint64
}

// adoptEpoch returns the epoch that was current until now, or nil.
func (o *ownership) adoptEpoch(current *ring.Ring, self ring.Incarnation, hasSkipped bool) (previous *epoch) {
	var joiners []ring.Member
	hasGain := hasSkipped
	if len(o.epochs) > 0 {
		previous = o.epochs[len(o.epochs)-1]
		transition := ring.NewTransition(previous.Ring, current)
		hasGain = hasGain || transition.HasRemoval()
		for _, index := range transition.Added {
			joiners = append(joiners, current.Members[index])
		}
	}
	if hasGain {
		o.lastGain = current.Epoch
	}
	o.epochs = slices.DeleteFunc(o.epochs, func(p *epoch) bool {
		isUnused := p.replicaCount == 0 && p != o.rebuilt && o.settled != nil && p.Epoch+recentEpochCount < o.settled.Epoch
		p.isInterrupted = p.isInterrupted || hasSkipped || isUnused
		p.addJoiners(joiners)
		return isUnused
	})
	adopted := &epoch{Ring: current, self: self, positions: make(map[position]bool, len(current.Members))}
	for index := range current.Members {
		adopted.positions[getPosition(&current.Members[index])] = true
	}
	o.epochs = append(o.epochs, adopted)
	return previous
}

func (o *ownership) settleEpoch(settled *ring.Ring) {
	o.settled = o.findEpoch(settled.Epoch)
	for _, p := range o.epochs {
		if p.Epoch >= settled.Epoch {
			continue
		}
		rivalCount := len(p.findRivals(o.settled))
		contenderCount := rivalCount + len(settled.Members)
		p.missingPercent, p.lostPercent = 100*rivalCount/contenderCount, 100-100*len(p.Members)/contenderCount
		if p.isInterrupted {
			p.missingPercent = 100
		}
	}
}

// findEpoch returns an adopted epoch, or nil.
func (o *ownership) findEpoch(number uint64) *epoch {
	for _, p := range slices.Backward(o.epochs) {
		if p.Epoch == number {
			return p
		}
	}
	return nil
}

// ownsPath is R1's condition on ownership, and ownsDirectory is R10's.
func (o *ownership) ownsPath(hash uint64) bool      { return o.settled.owns(hash) }
func (o *ownership) ownsDirectory(hash uint64) bool { return o.rebuilt.owns(hash) }
