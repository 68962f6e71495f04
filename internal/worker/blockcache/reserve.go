package blockcache

import "slices"

// While an account has no more than its reserve, all its blocks are admitted, and no eviction takes one. Its further blocks
// compete with everyone's, so its own new data replaces its old data. An unused reserve takes no space.

// Reserves and pins together take at most MaxPinnedPercent of a tier, or maxProtectedPercent if the pins came first.
const maxProtectedPercent = 88

// computeReserveScale returns the part of each reserve for which the tier has room.
func (t *tier) computeReserveScale() float64 {
	plan, otherPinnedBytes := t.getPlan(), t.pinnedBytes.Load()
	var reservedBytes, reservedCount int64
	for _, id := range plan.sorted {
		byteCount, pinnedBytes, entryCount := t.sumAccounts(plan.byID[id].reserveMembers)
		reserve := plan.reserves[id]
		reservedBytes, otherPinnedBytes = reservedBytes+reserve, otherPinnedBytes-min(pinnedBytes, reserve)
		if byteCount > 0 {
			reservedCount += int64(float64(entryCount) * min(float64(reserve)/float64(byteCount), 1))
		}
	}
	limit := t.limit.Load() - t.getExternalBytes()
	// Small blocks fill the index first, and take much more than their own bytes.
	room := min(limit/100*MaxPinnedPercent, limit/100*maxProtectedPercent-otherPinnedBytes-reservedCount*pinnedEntryOverhead)
	entryRoom := t.entryLimit.Load() / 100 * MaxPinnedPercent
	return min(float64(max(room, 0))/float64(max(reservedBytes, 1)), float64(entryRoom)/float64(max(reservedCount, 1)), 1)
}

func (t *tier) updateReserveScaleLocked() {
	if len(t.getPlan().sorted) > 0 {
		t.accounts.reserveScale = t.computeReserveScale()
	}
}

// AreReservesReduced reports whether the reserves do not fit the lowest tier, and so apply only in part.
func (c *Cache) AreReservesReduced() bool {
	return slices.ContainsFunc(c.lowestTiers, func(t *tier) bool {
		return slices.Max(t.getPlan().reserves[:]) > 0 && t.computeReserveScale() < 1
	})
}

// isReservedLocked reports whether the account would be below its reserve without evictedBytes.
func (t *tier) isReservedLocked(id accountID, evictedBytes int64) bool {
	if id == 0 {
		return false
	}
	plan := t.getPlan()
	owner := plan.byID[id].reserveOwner
	if owner == 0 {
		return false
	}
	byteCount, _, _ := t.sumAccounts(plan.byID[owner].reserveMembers)
	return float64(max(byteCount-evictedBytes, 0)) < float64(plan.reserves[owner])*t.accounts.reserveScale
}

// isReservedSegmentLocked reports whether s is no victim. One with much garbage is, and its entries then move.
func (t *tier) isReservedSegmentLocked(s *segment) bool {
	liveBytes := s.liveBytes.Load()
	return liveBytes > int64(s.length)*3/4 && t.isReservedLocked(s.getAccount(), liveBytes)
}

// getPinnableBytes returns the limit on the tier's pinned bytes for a pin in the account, which leaves room for the other reserves.
func (t *tier) getPinnableBytes(plan *tierPlan, id accountID) int64 {
	limit := t.limit.Load() / 100 * MaxPinnedPercent
	var reservedBytes, unpinnedBytes int64
	for _, owner := range plan.sorted {
		reservedBytes += plan.reserves[owner]
	}
	scale := min(float64(limit)/float64(max(reservedBytes, 1)), 1)
	for _, owner := range plan.sorted {
		if _, pinnedBytes, _ := t.sumAccounts(plan.byID[owner].reserveMembers); owner != plan.byID[id].reserveOwner {
			unpinnedBytes += max(int64(float64(plan.reserves[owner])*scale)-pinnedBytes, 0)
		}
	}
	return limit - unpinnedBytes
}
