package metadata

import "iter"

// hashIndex maps hashes to references by linear probing. A slot holds the upper half of a hash and a reference, and 0
// is empty. Shards resize one at a time, so a resize moves 1/256 of the entries and never stalls lookups for long.
type hashIndex struct {
	shards    [256]hashShard
	byteCount int64
}

type hashShard struct {
	slots     []uint64
	usedCount int
}

func (h *hashIndex) getShard(hash uint64) *hashShard { return &h.shards[uint8(hash)] }

// getHome returns the first index to probe for a hash or a slot.
func (s *hashShard) getHome(hash uint64) int { return int((hash >> 32) * uint64(len(s.slots)) >> 32) }

func (s *hashShard) getNext(index int) int {
	if index+1 == len(s.slots) {
		return 0
	}
	return index + 1
}

// getCandidates iterates over the references whose hash can be hash.
func (h *hashIndex) getCandidates(hash uint64) iter.Seq[reference] {
	return func(yield func(reference) bool) {
		s := h.getShard(hash)
		if s.usedCount == 0 {
			return
		}
		for i := s.getHome(hash); s.slots[i] != 0; i = s.getNext(i) {
			if s.slots[i]>>32 == hash>>32 && !yield(reference(s.slots[i])) {
				return
			}
		}
	}
}

func (h *hashIndex) insert(hash uint64, r reference) {
	s := h.getShard(hash)
	if s.usedCount++; s.usedCount*5 > len(s.slots)*4 {
		h.resize(s)
	}
	s.storeSlot(hash>>32<<32 | uint64(r))
}

func (s *hashShard) storeSlot(slot uint64) {
	i := s.getHome(slot)
	for s.slots[i] != 0 {
		i = s.getNext(i)
	}
	s.slots[i] = slot
}

// resize sets the load of s to about 57%.
func (h *hashIndex) resize(s *hashShard) {
	old := s.slots
	s.slots = make([]uint64, s.usedCount*7/4+4)
	h.byteCount += int64(len(s.slots)-len(old)) * 8
	for _, slot := range old {
		if slot != 0 {
			s.storeSlot(slot)
		}
	}
}

// remove deletes a reference that is in the index, and moves later slots of its probe sequence back.
func (h *hashIndex) remove(hash uint64, r reference) {
	s := h.getShard(hash)
	hole := s.getHome(hash)
	for reference(s.slots[hole]) != r {
		hole = s.getNext(hole)
	}
	computeDistance := func(from, to int) int { return (to - from + len(s.slots)) % len(s.slots) }
	for i := s.getNext(hole); s.slots[i] != 0; i = s.getNext(i) {
		if computeDistance(s.getHome(s.slots[i]), i) >= computeDistance(hole, i) {
			s.slots[hole], hole = s.slots[i], i
		}
	}
	s.slots[hole] = 0
	if s.usedCount--; s.usedCount*8+32 < len(s.slots) {
		h.resize(s)
	}
}
