package coherence

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// This file refreshes the prefetched views of a large view server oldest first, at a level rate. Views that opened together, in a
// cold start or after a removal, would otherwise be due together. It only makes refreshes earlier, and does not affect safety.

type refreshLeveling struct {
	// queue is in the order of the views' expiry.
	queue []queuedRefresh
	// isRunning means that the timer of levelRefreshes is set.
	isRunning bool
}

// queuedRefresh is the refresh of the listing of view that expires at expiresAt.
type queuedRefresh struct {
	view      *view
	expiresAt clock.Time
}

func (l *refreshLeveling) removeEnded(now clock.Time) {
	l.queue = slices.DeleteFunc(l.queue, func(queued queuedRefresh) bool {
		return queued.view.expiresAt != queued.expiresAt || queued.view.isRetired || now >= queued.expiresAt
	})
}

// queueForLeveling follows each listing of v, and reports whether levelRefreshes can start the next one.
func (vs *viewServer) queueForLeveling(v *view) bool {
	if !v.getPolicy().ExpectsLookups || !vs.isPrefetched(v) {
		return false
	}
	l := &vs.leveling
	l.removeEnded(vs.network.Now())
	index := len(l.queue)
	for index > 0 && l.queue[index-1].expiresAt > v.expiresAt {
		index--
	}
	l.queue = slices.Insert(l.queue, index, queuedRefresh{v, v.expiresAt})
	if !l.isRunning && vs.heldPageCount >= policy.MinLeveledPageCount {
		l.isRunning = true
		vs.network.AfterFunc(vs.timing.Margin, vs.levelRefreshes)
	}
	return true
}

// levelRefreshes applies the cost rule again in each pass, because callers that wait show their demand late.
func (vs *viewServer) levelRefreshes() {
	l, now, minAge := &vs.leveling, vs.network.Now(), vs.timing.GetMinRefreshAge()
	l.removeEnded(now)
	if l.isRunning = len(l.queue) > 0 && vs.heldPageCount >= policy.MinLeveledPageCount; !l.isRunning {
		return
	}
	if vs.backlog.IsLong() { // A first listing ends a thousand misses, and an early refresh none.
		vs.network.AfterFunc(vs.timing.Margin, vs.levelRefreshes)
		return
	}
	var first *view
	refreshes, pageCount := make([]policy.DueRefresh, 0, len(l.queue)), 0
	for _, queued := range l.queue {
		v := queued.view
		pageCount += v.pageCount
		vs.recordDetours(v)
		isExpected := v.missRate.GetAge(now) < minAge || v.missRate.JustifiesList(vs.getRefreshCost(v), vs.timing.Staleness, now)
		if isExpected && v.update == nil && now < v.refreshAt {
			if first == nil {
				first = v
			}
			// A longer lead is left to the view's own timer. Here, one queue at the store would start all earlier views at once.
			refreshes = append(refreshes, policy.DueRefresh{PageCount: v.pageCount, DueAt: v.expiresAt.Add(-vs.timing.MinRefreshLead)})
		}
	}
	startsFirst, delay := vs.timing.LevelRefreshes(refreshes, pageCount, now)
	if startsFirst {
		if earliestAt := vs.getStartTime(first.expiresAt).Add(minAge); now < earliestAt {
			delay = earliestAt.Sub(now)
		} else {
			first.refreshAt = now
			vs.refreshIfJustified(first)
		}
	}
	vs.network.AfterFunc(delay, vs.levelRefreshes)
}
