package rebalance

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// failedJoinerGracePeriod exceeds the time that the ring takes to remove a dead member. One that stays does own its blocks.
const failedJoinerGracePeriod = time.Minute

func (s *Service) recordFailedJoinersLocked(ids []string) {
	for _, id := range ids {
		s.joinerFailedAt[id] = time.Now()
	}
}

// GetShare returns this worker's part of the ring's weight, or 0 outside the ring. A joiner counts only once it has taken
// its blocks, because this worker has their only copy until then. isOwned accepts the blocks of that share, with the zone's copies.
func (s *Service) GetShare() (share float64, isOwned func(blockcache.Key) bool) {
	s.mutex.Lock()
	maps.DeleteFunc(s.joinerFailedAt, func(_ string, at time.Time) bool { return time.Since(at) > failedJoinerGracePeriod })
	members := excludeMembers(s.members, slices.AppendSeq(slices.Clone(s.joinerIDs), maps.Keys(s.joinerFailedAt))...)
	s.mutex.Unlock()
	var ownWeight, totalWeight int
	for _, member := range members {
		if totalWeight += member.Weight; member.ID == s.Self.ID {
			ownWeight = member.Weight
		}
	}
	if ownWeight == 0 {
		return 0, nil
	}
	getPlacement := sync.OnceValue(func() *ring.Ring { return newPlacement(members) })
	return float64(ownWeight) / float64(totalWeight), func(key blockcache.Key) bool {
		placement := getPlacement()
		return placement.Members[placement.GetZoneOwnerIndex(s.Self.Zone, native.HashBlock(key.Path, key.Index))].ID == s.Self.ID
	}
}

// GetShareChanges returns a channel for one receiver. It has a value after a ring change, which can have increased the share.
func (s *Service) GetShareChanges() <-chan struct{} { return s.shareChanged }
