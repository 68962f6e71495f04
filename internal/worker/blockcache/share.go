package blockcache

import (
	"context"
	"errors"
	"iter"
)

// DropUnowned removes the blocks with a quota or a reserve that isOwned rejects, pinned or not. It precedes SetCapacity with a
// lower share, which would otherwise keep as many blocks that have moved to another worker as blocks that have no other copy.
// Like an eviction, it erases nothing. It skips a disk that hangs.
func (c *Cache) DropUnowned(ctx context.Context, isOwned func(Key) bool) error {
	plan, tiers := c.memory.getPlan(), []*tier{c.memory}
	if len(plan.sorted) == 0 {
		return nil
	}
	for _, d := range c.disks {
		tiers = append(tiers, d.tier)
	}
	for _, t := range tiers {
		err := t.walkSegments(ctx, func(s *segment, records iter.Seq[listedRecord], _ error) error {
			hasRemoved := false
			for written := range records {
				if found, isLive := t.findLive(written); isLive && plan.findAccount(found.Path) != 0 && !isOwned(found.Key) {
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
