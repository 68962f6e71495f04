package coherence

import (
	"cmp"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// This file applies the cost rule to views: when one is refreshed, replaced or closed. None of it affects safety.

type viewPolicy struct {
	demand policy.Demand
	// listCost is the cost of one LIST.
	listCost float64
	// readAheadPages is as in OpenRequest.
	readAheadPages int
	// countedPages is the pages that have counted as demand since countedSince.
	countedPages map[pageKey]bool
	countedSince clock.Time
	// refreshAt is when the next refresh is due, and retryAt is the earliest one after a failure.
	refreshAt, retryAt clock.Time
	// takenCount is the entries that other views have taken since the last refresh.
	takenCount int
	// stallCount is the requests that have found a dirty range since the last refresh.
	stallCount int
	// earlyRefreshAt is the earliest time of a refresh that is not due. Its delay doubles with each such refresh.
	earlyRefreshAt    clock.Time
	earlyRefreshDelay time.Duration
	// isRetired means that the view is never refreshed again.
	isProven, isRefreshed, hasGrown, isRetired bool
	bytes                                      int64
	pageCount                                  int
}

func (e *Engine) newViewPolicy(request *OpenRequest) viewPolicy {
	return viewPolicy{
		demand: policy.NewDemand(&e.timing, e.network.Now()), listCost: cmp.Or(request.ListCost, policy.ListCost),
		readAheadPages: request.ReadAheadPages, isProven: !request.IsRangeSync || request.IsReplacement,
	}
}

// ViewReport describes a range-sync view that is in demand. It is sent when the view has proven its worth, and in the
// middle of each period.
type ViewReport struct {
	// Plan is that of the view's refresh.
	Plan
	// SampleKeys are evenly spaced, and are set only by the first report.
	SampleKeys []string
	// ReadAheadPages is as in OpenRequest, and Age is the time since the view opened.
	ReadAheadPages int
	Age            time.Duration
	// RefreshDelay is the time until the refresh, or 0 in the first report.
	RefreshDelay    time.Duration
	PredictedMisses float64
	HasReplicas     bool
}

// ViewDecision answers a ViewReport.
type ViewDecision struct {
	// ListCost is the current cost of one LIST.
	ListCost float64
	// IsMerged means that a larger view is being opened in place of the refresh.
	IsMerged bool
}

// CountPages returns the number of LISTs that entryCount entries take.
func (e *Engine) CountPages(entryCount int) int {
	return max((entryCount+e.config.PageSize-1)/e.config.PageSize, 1)
}

// GetPageSize returns the number of entries in a full store page.
func (e *Engine) GetPageSize() int { return e.config.PageSize }

func (e *Engine) getRefreshCost(v *view) float64 {
	now, cost, warmUpTime := e.network.Now(), v.listCost, policy.WarmUpPeriodCount*e.timing.Staleness
	// Callers that wait after a failure show less demand than they have, and would stay slow if their views expired.
	if e.removedAt != 0 && now.Sub(e.removedAt) < warmUpTime && v.IsRangeSync && e.isShared(v) {
		cost = min(cost, policy.ScarceListCost)
	}
	if v.IsShared && v.demand.GetAge(now) < warmUpTime {
		cost = max(cost-policy.ReopeningCost*float64(len(e.network.Ring.Members)), policy.LatencyBoundListCost)
	}
	return cost * float64(v.pageCount)
}

func (e *Engine) getPollInterval() time.Duration {
	return e.timing.GetPollInterval(len(e.network.Ring.Members), len(e.watches))
}

// growthSlackDivisor gives the part of each page that the refresh of a growing view leaves for new keys.
const growthSlackDivisor = 32

// planRefresh lists each page of s in parallel. A page that has doubled ends the plan.
func (e *Engine) planRefresh(section object.Section, s *snapshot, hasGrown bool) Plan {
	count := s.countEntries()
	pageCount := e.CountPages(count)
	if hasGrown {
		pageCount = e.CountPages(count + count/growthSlackDivisor)
	}
	limit := 2 * min(max(count, policy.MinListKeys), e.config.PageSize)
	return Plan{
		Section: section, SplitKeys: selectKeys(count, pageCount, s.getKey), InnerLimit: limit, LastLimit: limit,
		ExpectedCount: count,
	}
}

// scheduleRefresh decides on the time of the refresh in the middle of the view's life, by the store's latency then.
func (e *Engine) scheduleRefresh(v *view) {
	expiresAt := v.expiresAt
	v.refreshAt, v.stallCount = expiresAt, 0
	e.network.AfterFunc(expiresAt.Sub(e.network.Now())-e.timing.Staleness/2, func() {
		if v.expiresAt != expiresAt {
			return
		}
		now, estimate := e.network.Now(), e.host.GetEstimate(v.Prefix)
		lead := e.timing.GetRefreshLead(estimate.PageLatency, estimate.QueueDelay, e.getPollInterval())
		if e.isBusy(v, now) {
			lead = max(lead, e.timing.GetBusyRefreshLead())
		}
		v.refreshAt = expiresAt.Add(-lead)
		if v.demand.JustifiesList(e.getRefreshCost(v), e.timing.Staleness, now) && v.pageCount > 1 {
			v.refreshAt = e.refreshSchedule.Reserve(v.pageCount, e.heldPageCount, now.Add(e.timing.MaxWait), v.refreshAt)
		}
		if v.IsRangeSync && !v.isRetired && v.demand.PredictMisses(now) > 0 {
			e.reportView(v, &ViewReport{RefreshDelay: max(v.refreshAt.Sub(now), 1)})
		}
		e.network.AfterFunc(v.refreshAt.Sub(now), func() {
			if v.expiresAt == expiresAt {
				e.refreshIfJustified(v)
			}
		})
	})
}

// isBusy reports whether a store outage would hold up many requests for v. A page counts as demand only now and then, however
// often it is listed.
func (e *Engine) isBusy(v *view, now clock.Time) bool {
	if !v.IsRangeSync {
		return v.demand.GetIdleTime(now) < 2*e.timing.Margin
	}
	return v.demand.JustifiesList(policy.BusyFactor*policy.ListCost*float64(v.pageCount), e.timing.Staleness, now)
}

func (e *Engine) reportView(v *view, report *ViewReport) {
	now := e.network.Now()
	report.Plan, report.ReadAheadPages = e.planRefresh(v.Section, v.snapshot, v.hasGrown), v.readAheadPages
	report.HasReplicas = len(v.recipients) > 0
	report.Age, report.PredictedMisses = v.demand.GetAge(now), v.demand.PredictMisses(now)
	e.planner.ReportView(report, func(decision *ViewDecision) {
		v.listCost = decision.ListCost
		if decision.IsMerged {
			e.retireView(v)
		}
	})
}

// recordDemand records a use of v that has saved missCount misses, or would have.
func (e *Engine) recordDemand(v *view, missCount float64) {
	if v.snapshot == nil {
		return
	}
	now := e.network.Now()
	v.demand.Record(missCount, now)
	if !v.isProven && v.demand.IsProven(policy.ListCost*float64(v.pageCount), now) {
		v.isProven = true
		e.reportView(v, &ViewReport{SampleKeys: v.snapshot.getSampleKeys()})
	}
	if now >= v.refreshAt {
		e.refreshIfJustified(v)
	}
}

// refreshIfJustified applies the cost rule to a view that is due, expired or partly dirty.
func (e *Engine) refreshIfJustified(v *view) {
	now := e.network.Now()
	if v.snapshot == nil || v.update != nil || v.isRetired || now < v.retryAt {
		return
	}
	if now < v.refreshAt && (now < v.earlyRefreshAt || !v.recordStall()) {
		return
	}
	if !v.demand.JustifiesList(e.getRefreshCost(v), e.timing.Staleness-v.refreshAt.Sub(now), now) {
		return
	}
	// Overlapping views that are listed at the same time all conflict, and would be listed again without end.
	v.earlyRefreshDelay = max(2*v.earlyRefreshDelay, e.timing.Lead)
	if now >= v.refreshAt {
		v.earlyRefreshDelay = e.timing.Lead
	}
	v.earlyRefreshAt = now.Add(v.earlyRefreshDelay)
	// A joiner gets its part of the views, one at a time from each holder.
	if now >= v.refreshAt && now < v.expiresAt && now >= e.nextMoveAt && e.network.IsOwnedElsewhere(v.HashSection(v.Start)) {
		e.network.CountEvent("view_moved")
		e.nextMoveAt = now.Add(e.timing.Margin)
		e.replaceView(v, v.snapshot)
		return
	}
	e.refreshView(v, newRefreshDemand(v.demand.PredictMisses(now)/float64(v.pageCount), v.expiresAt.Add(-e.getPollInterval())))
}

// recordStall counts a request that has found a dirty range of v, and reports whether the dirty ranges can be worth an
// early refresh. That saves only their misses, however busy the rest of the view is.
func (v *view) recordStall() bool {
	v.stallCount++
	missCount := v.stallCount
	for _, part := range v.dirty {
		if !part.IsPath() {
			first, end := v.snapshot.findEntries(part)
			missCount += end - first
		}
	}
	return float64(missCount) >= policy.ListCost*float64(v.pageCount) || 2*missCount > v.snapshot.countEntries()
}

func newRefreshDemand(missesPerPage float64, deadline clock.Time) scheduler.Demand {
	return scheduler.Demand{
		Class: scheduler.ClassRefresh, Weight: max(missesPerPage, policy.MinRefreshWeight), Deadline: deadline,
	}
}

// retireView lets v serve until it expires.
func (e *Engine) retireView(v *view) {
	if !v.isRetired {
		v.isRetired = true
		e.network.AfterFunc(v.expiresAt.Sub(e.network.Now()), func() { e.expireView(v) })
	}
}

// replaceView has the section of v opened again at its hash, with the split keys of s. The new view takes the names of
// v, which then closes.
func (e *Engine) replaceView(v *view, s *snapshot) {
	e.retireView(v)
	request := &OpenRequest{Plan: e.planRefresh(v.Section, s, false), IsRangeSync: v.IsRangeSync, IsReplacement: true, ListCost: v.listCost}
	request.PredictedMisses, request.IsShared = v.demand.PredictMisses(e.network.Now()), v.IsRangeSync && e.isShared(v)
	e.Open(request, func(_ *OpenReply, err error) {
		if err != nil && v.snapshot == s {
			v.isRetired, e.nextMoveAt = false, e.network.Now().Add(e.timing.Staleness)
			e.refreshIfJustified(v)
		}
	})
}

// replaceOutgrownView ends a refresh whose response next has another extent. Any waiters open the new view themselves.
func (e *Engine) replaceOutgrownView(v *view, next *snapshot) {
	e.network.CountEvent("view_outgrown")
	if len(v.update.waiters) > 0 {
		e.closeView(v, nil)
		return
	}
	v.update = nil
	e.replaceView(v, next)
}

// reviewRevokedView closes or retires a view that other views are replacing, and bounds its dirty names.
func (e *Engine) reviewRevokedView(v *view, revoked span.Set, isSync bool) {
	if v.update != nil {
		return
	}
	count := v.snapshot.countEntries()
	if !isSync && !revoked.GetBounds().IsPath() {
		for _, part := range revoked {
			first, end := v.snapshot.findEntries(part)
			v.takenCount += end - first
		}
		if 2*v.takenCount > count {
			e.retireView(v)
		}
		if v.dirty.Covers(v.extent...) {
			e.network.CountEvent("view_superseded")
			e.closeView(v, nil)
			return
		}
	}
	if len(v.dirty) > count+policy.ListingViewPages*e.config.PageSize {
		e.network.CountEvent("view_too_dirty")
		e.closeView(v, nil)
	}
}

// expireView closes a view that has been expired and unused for long enough.
func (e *Engine) expireView(v *view) (isClosed bool) {
	now := e.network.Now()
	if v.update == nil && now >= v.expiresAt &&
		(v.isRetired || v.demand.UsedAt == 0 || now.Sub(v.expiresAt) > e.timing.Retention-e.timing.Staleness) {
		e.closeView(v, nil)
	}
	return v.node == nil
}

// isWorthReopening reports whether the view was in use when its holder left.
func (w *watch) isWorthReopening(now clock.Time, timing *policy.Timing) bool {
	isFresh := now.Sub(w.expiresAt) < timing.Lead
	isUsed := w.usedAt != 0 && now.Sub(w.usedAt) < timing.Staleness || isFresh && (w.IsRangeSync || w.replica != nil)
	return w.closedAt == 0 && w.HasExtent && isUsed
}

// countReopeningParts leaves slack in each page, because the split keys are old or sampled.
func (e *Engine) countReopeningParts(entryCount int) int {
	return e.CountPages(entryCount + entryCount/8)
}

// reopenOrphanedView opens the section of a departed holder's view again, if it hashes to this worker and is in use.
// The replica's keys are a uniform sample of the section, so they divide it evenly.
func (e *Engine) reopenOrphanedView(w *watch) {
	now := e.network.Now()
	if !w.isWorthReopening(now, &e.timing) || e.network.IsOwnedElsewhere(w.HashSection(w.Start)) {
		return
	}
	e.network.CountEvent("view_reopened")
	limit := 2 * max(w.EntryCount, policy.MinListKeys)
	plan := Plan{Section: w.Section, SplitKeys: w.splitKeys, InnerLimit: limit, LastLimit: limit, ExpectedCount: w.EntryCount}
	if r := w.replica; r != nil && w.splitKeys == nil {
		plan.SplitKeys = selectKeys(len(r.offsets), e.countReopeningParts(w.EntryCount), func(index int) string { return r.getKey(r.offsets[index]) })
	}
	request := &OpenRequest{Plan: plan, IsRangeSync: w.IsRangeSync, IsReplacement: true}
	// Replicas serve until they expire, and every owner fetches its share again, so many of them are replaced gradually.
	var delay time.Duration
	if w.replica != nil && !w.hasListings {
		e.nextReopenAt = max(e.nextReopenAt, now.Add(-2*e.timing.Margin)).Add(2 * e.timing.Margin)
		delay = max(min(e.nextReopenAt, w.expiresAt.Add(-e.timing.MinRefreshLead)).Sub(now), 0)
		request.IsShared = delay > 0 || w.isShared
	}
	e.network.AfterFunc(delay, func() { e.Open(request, func(*OpenReply, error) {}) })
}
