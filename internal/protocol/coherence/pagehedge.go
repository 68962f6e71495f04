package coherence

import "github.com/loxbridge/ringcache/internal/object"

// A page that waits for a failed worker would read its remaining slices, and list its gaps, only after the takeover.
// So a second read of the page, its hedge, lists all of it meanwhile. Either answers. None of this affects safety.

// scheduleHedges runs from an epoch that has removed a member until its settlement, which for a drain precedes the first
// check. It hedges the pages that have waited for a whole interval. They include new ones, which can have waited for
// the removed member before.
func (e *Engine) scheduleHedges() {
	current, lastNumber := e.network.Ring, e.lastPageNumber
	e.network.AfterFunc(e.timing.Margin/4, func() {
		if e.network.Ring != current || e.network.IsSettled() || e.network.IsStopped() {
			return
		}
		for _, r := range e.pageReads.Values() {
			if r.number <= lastNumber && r.done != nil && r.hedge == nil && !r.awaitsReopening && !r.awaitsLastList() {
				e.startHedge(r)
			}
		}
		e.scheduleHedges()
	})
}

// awaitsLastList reports whether r waits for an update that will probably complete it.
func (r *pageRead) awaitsLastList() bool {
	if r.awaited == nil || r.awaited.update == nil || r.mayNeedMoreSlices {
		return false
	}
	startedAt := r.awaited.update.startedAt
	return startedAt == 0 || startedAt > r.readSince
}

func (e *Engine) startHedge(r *pageRead) {
	e.network.CountEvent("page_hedged")
	r.hedge = &pageRead{
		pageBuilder: r.start, start: r.start, demand: r.demand, isClient: true, isRepeated: r.isRepeated,
		readSince: r.readSince, deadline: r.deadline, needsStore: true, isHedge: true,
	}
	r.hedge.done = func(page object.ListPage, err error) {
		if done := r.done; done != nil && err == nil {
			r.done = func(object.ListPage, error) { done(page, nil) }
			e.cancelPage(r)
		}
	}
	e.continuePage(r.hedge)
}
