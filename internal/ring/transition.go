package ring

// Transition maps the placement of one ring to that of another, with far fewer scores than a new placement takes.
type Transition struct {
	to *Ring
	// indexes has, for each member of the first ring, the index of the member with its ID and weight in to, or -1.
	indexes []int
	// Added has the indexes of the members of the second ring whose ID and weight the first lacks.
	Added []int
	// added is a ring of those members.
	added *Ring
}

// NewTransition compares two rings.
func NewTransition(from, to *Ring) *Transition {
	type position struct {
		id     string
		weight int
	}
	t := &Transition{to: to, indexes: make([]int, len(from.Members))}
	fromIndexes := make(map[position]int, len(from.Members))
	for index, member := range from.Members {
		fromIndexes[position{member.ID, member.Weight}], t.indexes[index] = index, -1
	}
	var added []Member
	for index, member := range to.Members {
		if fromIndex, ok := fromIndexes[position{member.ID, member.Weight}]; ok {
			t.indexes[fromIndex] = index
		} else {
			t.Added, added = append(t.Added, index), append(added, member)
		}
	}
	t.added = New(Document{Members: added})
	return t
}

// HasRemoval reports whether a member of both rings can have gained a hash.
func (t *Transition) HasRemoval() bool { return len(t.to.Members)-len(t.Added) < len(t.indexes) }

// MoveOwnerIndexes replaces each of owners, which is the owner of that of hashes in the first ring, by the owner in the second.
func (t *Transition) MoveOwnerIndexes(hashes []uint64, owners []uint32) {
	const chunkSize = 256
	var orphanHashes [chunkSize]uint64
	var orphanIndexes, challengers, heirs [chunkSize]uint32
	for start := 0; start < len(hashes); start += chunkSize {
		chunk, orphanCount := hashes[start:min(start+chunkSize, len(hashes))], 0
		if len(t.Added) > 0 {
			t.added.FindOwnerIndexes(chunk, challengers[:])
		}
		for offset, hash := range chunk {
			best := t.indexes[owners[start+offset]]
			if best < 0 {
				orphanHashes[orphanCount], orphanIndexes[orphanCount] = hash, uint32(start+offset)
				orphanCount++
			} else if len(t.Added) > 0 && t.computeMemberScore(hash, t.Added[challengers[offset]]) > t.computeMemberScore(hash, best) {
				best = t.Added[challengers[offset]]
			}
			owners[start+offset] = uint32(best)
		}
		t.to.FindOwnerIndexes(orphanHashes[:orphanCount], heirs[:])
		for orphan, index := range orphanIndexes[:orphanCount] {
			owners[index] = heirs[orphan]
		}
	}
}

func (t *Transition) computeMemberScore(hash uint64, index int) uint64 {
	_, score := findBestScore(hash, t.to.seeds[t.to.firstSeeds[index]:t.to.firstSeeds[index+1]])
	return score
}

// FindMemberIndex returns the index in Members of an incarnation, or -1.
func (r *Ring) FindMemberIndex(incarnation Incarnation) int {
	if index, ok := r.byIncarnation[incarnation]; ok {
		return index
	}
	return -1
}
