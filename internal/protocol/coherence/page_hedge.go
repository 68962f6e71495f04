package coherence

import (
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// A page that waits for a failed worker would read its remaining slices, and list its gaps, only after the takeover.
// So a second read of the page, its hedge, lists all of it meanwhile. Either answers. None of this affects safety.

// scheduleHedges runs from an epoch that has removed a member until its settlement, which for a drain precedes the first
// check. It hedges the pages that have waited for a whole interval. They include new ones, which can have waited for
// the removed member before.
func (pr *pageReader) scheduleHedges(interval time.Duration) {
	current, lastNumber := pr.network.Ring, pr.lastPageNumber
	pr.network.AfterFunc(interval, func() {
		if pr.network.Ring != current || pr.network.IsSettled() || pr.network.IsStopped() {
			return
		}
		for _, r := range pr.pageReads.Values() {
			if r.number <= lastNumber && r.done != nil && r.hedge == nil && pr.isWorthHedging(r) {
				pr.startHedge(r)
			}
		}
		pr.scheduleHedges(interval)
	})
}

// isWorthHedging is false in a large ring if one view, or its replacement, can have the rest of r. A hedge's round could finish
// only after that view server's departure, and would then recall from every member.
func (pr *pageReader) isWorthHedging(r *pageRead) bool {
	switch {
	case r.awaitsReopening || r.isLikelyCompletedBy(r.awaited):
		return false
	case !pr.recovery.avoidsRecalls() || r.bypassesViews():
		return true
	case !r.registration.isActive(): // Its reply has the views, and a hedge would wait for it too.
		return false
	}
	w := pr.findSource(&r.pageBuilder, r.refused)
	return w == nil || !w.getPolicy().IsAwaitedByListings || !w.extent.Covers(span.New(r.position, span.OfPrefix(r.query.Prefix).End))
}

// isLikelyCompletedBy reports whether v, which can be nil, has an update after which r needs no other slice.
func (r *pageRead) isLikelyCompletedBy(v *view) bool {
	if v == nil || v.update == nil {
		return false
	}
	u, missingCount := v.update, r.minCount-r.count
	switch {
	case u.startedAt != 0 && u.startedAt <= r.readSince, !v.bounds.Contains(r.position):
		return false
	case u.snapshot == nil:
		return r.hasToken || (u.plan.End == "" && u.plan.LastLimit >= missingCount)
	}
	first, end := u.snapshot.findEntries(span.New(r.position, v.bounds.End))
	return v.End == "" || end-first >= missingCount
}

func (pr *pageReader) startHedge(r *pageRead) {
	pr.network.CountEvent("page_hedged")
	r.hedge = &pageRead{
		pageBuilder: r.start, start: r.start, priority: r.priority, isClient: true, isRepeated: r.isRepeated, repeatedEnd: r.repeatedEnd,
		readSince: r.readSince, deadline: r.deadline, needsStore: true, isHedge: true, isInternal: r.isInternal,
	}
	r.hedge.done = func(page object.ListPage, err error) {
		if done := r.done; done != nil && err == nil {
			r.done = func(object.ListPage, error) { done(page, nil) }
			pr.cancelPage(r)
		}
	}
	pr.continuePage(r.hedge)
}
