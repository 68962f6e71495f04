package blockcache

import (
	"context"
	"errors"
	"iter"
	"slices"
)

// DropUnowned precedes a SetCapacity that multiplies the share by shareRatio, which is below 1. Under each quota or reserve that
// would then be exceeded, it removes the blocks that isOwned rejects, pinned or not. Otherwise blocks that have moved to another
// worker would stay, and as many without another copy would go. Like an eviction, it erases nothing. It skips a disk that hangs.
func (c *Cache) DropUnowned(ctx context.Context, shareRatio float64, isOwned func(Key) bool) error {
	plan, tiers, isExceeded := c.memory.getPlan(), []*tier{c.memory}, map[accountID]bool{}
	for _, id := range plan.sorted {
		if slices.ContainsFunc(c.lowestTiers, func(t *tier) bool { return t.exceedsScaledRules(id, shareRatio) }) {
			isExceeded[id] = true
		}
	}
	if len(isExceeded) == 0 {
		return nil
	}
	for _, d := range c.disks {
		tiers = append(tiers, d.tier)
	}
	for _, t := range tiers {
		err := t.walkSegments(ctx, func(s *segment, records iter.Seq[listedRecord], _ error) error {
			hasRemoved := false
			for written := range records {
				if found, isLive := t.findLive(written); isLive && isExceeded[plan.findAccount(found.Path)] && !isOwned(found.Key) {
					t.remove(found.hash(), found.entry)
					hasRemoved = true
				}
			}
			if !hasRemoved || s.liveBytes.Load() > 0 {
				return nil
			}
			return t.runStep(func() error { t.retire(s); return nil })
		})
		if err != nil && !errors.Is(err, errDiskHangs) {
			return err
		}
	}
	return nil
}

// exceedsScaledRules reports whether the account's quota, limit on pins or reserve is exceeded if it is multiplied by ratio.
func (t *tier) exceedsScaledRules(id accountID, ratio float64) bool {
	plan := t.getPlan()
	exceeds := func(byteCount, limit int64) bool { return limit > 0 && float64(byteCount) > float64(limit)*ratio }
	quotaOwner, reserveOwner := plan.byID[id].quotaOwner, plan.byID[id].reserveOwner
	quotaBytes, pinnedBytes, _ := t.sumAccounts(plan.byID[quotaOwner].quotaMembers)
	reserveBytes, _, _ := t.sumAccounts(plan.byID[reserveOwner].reserveMembers)
	quota := plan.quotas[quotaOwner]
	return exceeds(quotaBytes, quota) || exceeds(pinnedBytes, getPinLimit(quota)) || exceeds(reserveBytes, plan.reserves[reserveOwner])
}
