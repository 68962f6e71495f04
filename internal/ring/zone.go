package ring

import (
	"maps"
	"slices"
)

// The zone owner of a hash is the member of a zone that ranks first for it. So the owner in the whole ring is the zone owner in
// its own zone, and a change in one zone moves nothing in another. See journal/zone-local-blocks.md.

// A zone with less than 1/maxZoneRatio of the largest zone's weight has no readers of its own. Otherwise the first worker to
// return after a zone's loss would get the load of all.
const maxZoneRatio = 4

// Zone is the members that have one Member.Zone.
type Zone struct {
	// Indexes are those in Ring.Members.
	Indexes      []int
	seeds        []uint64
	memberBySeed []int32
	isTooSmall   bool
}

// buildZones returns nil if all members are in one zone.
func (r *Ring) buildZones() map[string]*Zone {
	if !slices.ContainsFunc(r.Members, func(member Member) bool { return member.Zone != r.Members[0].Zone }) {
		return nil
	}
	zones, maxWeight := map[string]*Zone{}, 0
	for index, member := range r.Members {
		if zones[member.Zone] == nil {
			zones[member.Zone] = new(Zone)
		}
		zone, first, end := zones[member.Zone], r.firstSeeds[index], r.firstSeeds[index+1]
		zone.Indexes = append(zone.Indexes, index)
		zone.seeds, zone.memberBySeed = append(zone.seeds, r.seeds[first:end]...), append(zone.memberBySeed, r.memberBySeed[first:end]...)
		maxWeight = max(maxWeight, len(zone.seeds))
	}
	for _, zone := range zones {
		zone.isTooSmall = len(zone.seeds)*maxZoneRatio < maxWeight
	}
	return zones
}

// FindZone returns nil if name is empty, or is the zone of too few members or of all.
func (r *Ring) FindZone(name string) *Zone {
	if zone := r.zones[name]; name != "" && zone != nil && !zone.isTooSmall {
		return zone
	}
	return nil
}

// ListZoneNames returns the sorted zones of the members that have one.
func (r *Ring) ListZoneNames() []string {
	names := map[string]bool{}
	for _, member := range r.Members {
		names[member.Zone] = true
	}
	delete(names, "")
	return slices.Sorted(maps.Keys(names))
}

// GetOwnerIndex returns the index in Ring.Members of the zone owner of hash.
func (z *Zone) GetOwnerIndex(hash uint64) int {
	index, _ := findBestSeed(hash, z.seeds)
	return int(z.memberBySeed[index])
}

// GetZoneOwnerIndex is GetOwnerIndex among the members in a zone, or among all if FindZone returns nil.
func (r *Ring) GetZoneOwnerIndex(zoneName string, hash uint64) int {
	if zone := r.FindZone(zoneName); zone != nil {
		return zone.GetOwnerIndex(hash)
	}
	return r.GetOwnerIndex(hash)
}

// RankMembersFrom is RankMembers with the members in a zone first.
func (r *Ring) RankMembersFrom(zoneName string, hash uint64) []int {
	ranks := r.RankMembers(hash)
	if r.FindZone(zoneName) == nil {
		return ranks
	}
	var inside, outside []int
	for _, index := range ranks {
		if r.Members[index].Zone == zoneName {
			inside = append(inside, index)
		} else {
			outside = append(outside, index)
		}
	}
	return append(inside, outside...)
}

// ListOtherZoneOwners returns the indexes of the owners of hash in all zones but zoneName. The owner in the whole ring is first.
func (r *Ring) ListOtherZoneOwners(zoneName string, hash uint64) (indexes []int) {
	owner := r.GetOwnerIndex(hash)
	for name, zone := range r.zones {
		if name == zoneName {
			continue
		}
		if index := zone.GetOwnerIndex(hash); index == owner {
			indexes = slices.Insert(indexes, 0, index)
		} else {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
