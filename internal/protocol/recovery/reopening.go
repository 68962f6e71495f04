package recovery

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/ring"
)

// OrphanedView is what a sharer knows of a view whose server has left the ring.
type OrphanedView struct {
	Kind policy.ViewKind
	// ExpiresAt is the view's expiry. UsedAt is its latest use by this worker, or 0. DepartedAt is 0 until the removal of
	// its server is settled.
	ExpiresAt, UsedAt, DepartedAt clock.Time
	// HasListings means that the view answers listings, which no replica can.
	HasReplica, HasListings, IsPrefetched bool
}

// Reopening is the decision to open the section of an OrphanedView again.
type Reopening struct {
	Delay time.Duration
	// IsPrefetched means that the owners fetch their partitions of the new view before a miss does.
	IsPrefetched bool
}

func (p *Planner[Server]) isInUse(view OrphanedView, now clock.Time) bool {
	isUsedHere := view.UsedAt != 0 && now.Sub(view.UsedAt) < p.timing.Staleness
	isFresh := now.Sub(view.ExpiresAt) < p.timing.Lead
	hasLookups := view.Kind.GetPolicy().ExpectsLookups || view.HasReplica
	return isUsedHere || (isFresh && hasLookups)
}

// PlanReopening decides on a view whose hash this worker owns. If ok, FinishReopening follows the attempt to open it.
func (p *Planner[Server]) PlanReopening(view OrphanedView, now clock.Time) (reopening Reopening, ok bool) {
	if !p.isInUse(view, now) {
		return reopening, false
	}
	p.pendingReopeningCount++
	// Replicas serve until they expire, and every owner fetches its partition again, so many of them are replaced gradually.
	if view.HasReplica && !view.HasListings {
		spacing := 2 * p.timing.Margin
		p.nextReopenAt = max(p.nextReopenAt, now.Add(-spacing)).Add(spacing)
		reopening.Delay = max(min(p.nextReopenAt, view.ExpiresAt.Add(-p.timing.MinRefreshLead)).Sub(now), 0)
		reopening.IsPrefetched = reopening.Delay > 0 || view.IsPrefetched
	}
	return reopening, true
}

// FinishReopening records that a planned reopening has succeeded or failed.
func (p *Planner[Server]) FinishReopening() { p.pendingReopeningCount-- }

// GetReopeningTimeout returns how long a listing waits for the view that replaces view, or 0. A LIST of its own would take
// a recall from every member, which is faster only in a small ring, where pollInterval is short.
func (p *Planner[Server]) GetReopeningTimeout(view OrphanedView, pollInterval time.Duration, now clock.Time) time.Duration {
	isSmallRing := pollInterval < p.timing.Margin/2
	isRecent := view.DepartedAt == 0 || now.Sub(view.DepartedAt) < p.timing.MaxWait
	if isSmallRing || !isRecent || !view.Kind.GetPolicy().IsAwaitedByListings || !p.isInUse(view, now) {
		return 0
	}
	return p.timing.MaxWait
}

// SelectSuccessors returns the indexes of the members that get hash if self departs: alone, with the first of them, or with
// its zone.
func SelectSuccessors(current *ring.Ring, hash uint64, self *ring.Member) (indexes []int) {
	const minCount = 2
	hasOtherZone := false
	for _, index := range current.RankMembers(hash) {
		member := &current.Members[index]
		isInOtherZone := member.Zone != self.Zone
		if member.Incarnation != self.Incarnation && (len(indexes) < minCount || (isInOtherZone && !hasOtherZone)) {
			indexes, hasOtherZone = append(indexes, index), hasOtherZone || isInOtherZone
		}
	}
	return indexes
}
