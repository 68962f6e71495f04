package ring

// laneCount is the number of hashes that findBestSeeds places at once.
const laneCount = 8

// FindOwnerIndexes sets each of indexes to GetOwnerIndex of that of hashes, in a ring with a member. A view server places
// every path that it has listed.
func (r *Ring) FindOwnerIndexes(hashes []uint64, indexes []uint32) {
	for ; hasVectorUnit && len(hashes) >= laneCount && len(r.seeds) > 0; hashes, indexes = hashes[laneCount:], indexes[laneCount:] {
		lanes := (*[laneCount]uint32)(indexes)
		findBestSeeds((*[laneCount]uint64)(hashes), r.seeds, lanes)
		for lane, seedIndex := range lanes {
			lanes[lane] = uint32(r.memberBySeed[seedIndex])
		}
	}
	for index, hash := range hashes {
		indexes[index] = uint32(r.GetOwnerIndex(hash))
	}
}
