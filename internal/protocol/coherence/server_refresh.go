package coherence

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// This file applies the cost rule to views: when one is refreshed, replaced or closed. None of it affects safety.

// viewUsage is the state of a view that only the cost rule reads.
type viewUsage struct {
	missRate policy.MissRate
	// detourCount is the lookups that the view has answered in place of their owners, and that missRate lacks. Concurrent hits
	// write it.
	detourCount *atomic.Int32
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
	// markerRequestCount is the requests for unconfirmed markers since the last confirmAhead.
	markerRequestCount int
	// remainingRepairCount is the refreshes that repairUnreadView may still start.
	remainingRepairCount int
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

func (vs *viewServer) newViewUsage(request *OpenRequest) viewUsage {
	return viewUsage{
		missRate: policy.NewMissRate(&vs.timing, vs.network.Now()), listCost: cmp.Or(request.ListCost, policy.ListCost),
		detourCount:    new(atomic.Int32),
		readAheadPages: request.ReadAheadPages, isProven: !request.Kind.GetPolicy().IsSpeculative || request.IsReplacement,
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

func (vs *viewServer) getRefreshCost(v *view) float64 {
	now, cost, warmUpTime := vs.network.Now(), v.listCost, policy.WarmUpPeriodCount*vs.timing.Staleness
	// Callers that wait after a failure show less demand than they have, and would stay slow if their views expired.
	if vs.recovery.isWarmingUp(now) && v.getPolicy().ExpectsLookups && vs.isPrefetched(v) {
		cost = min(cost, policy.ScarceListCost)
	}
	if v.IsPrefetched && v.missRate.GetAge(now) < warmUpTime {
		cost = max(cost-policy.ReopeningCost*float64(len(vs.network.Ring.Members)), policy.LatencyBoundListCost)
	}
	return cost * float64(v.pageCount)
}

// growthSlackDivisor gives the part of each page that the refresh of a growing view leaves for new keys.
const growthSlackDivisor = 32

// planRefresh lists each page of s in parallel. A page that has doubled ends the plan.
func (vs *viewServer) planRefresh(section object.Section, s *snapshot, hasGrown bool) Plan {
	count := s.countEntries()
	pageCount := vs.CountPages(count)
	if hasGrown {
		pageCount = vs.CountPages(count + count/growthSlackDivisor)
	}
	limit := 2 * min(max(count, policy.MinListKeys), vs.config.PageSize)
	return Plan{
		Section: section, SplitKeys: selectKeys(count, pageCount, s.getKey), InnerLimit: limit, LastLimit: limit,
		ExpectedCount: count,
	}
}

// scheduleRefresh decides on the time of the refresh in the middle of the view's life, by the store's latency then.
func (vs *viewServer) scheduleRefresh(v *view) {
	expiresAt := v.expiresAt
	v.refreshAt, v.stallCount = expiresAt, 0
	if v.isRefreshed {
		vs.logRefresh(v)
	}
	isQueued := vs.queueForLeveling(v)
	vs.network.AfterFunc(expiresAt.Sub(vs.network.Now())-vs.timing.Staleness/2, func() {
		if v.expiresAt != expiresAt {
			return
		}
		vs.recordDetours(v)
		now, estimate := vs.network.Now(), vs.host.GetEstimate(v.Prefix)
		lead := vs.timing.GetRefreshLead(estimate.PageLatency, estimate.QueueDelay, vs.sharer.getPollInterval())
		if vs.isBusy(v, now) {
			lead = max(lead, vs.timing.GetBusyRefreshLead())
		}
		v.refreshAt = expiresAt.Add(-lead)
		isLeveled := isQueued && vs.leveling.isRunning
		if !isLeveled && v.pageCount > 1 && v.missRate.JustifiesList(vs.getRefreshCost(v), vs.timing.Staleness, now) {
			v.refreshAt = vs.refreshSchedule.Reserve(v.pageCount, vs.heldPageCount, now.Add(vs.timing.MaxWait), v.refreshAt)
		}
		if v.getPolicy().IsSpeculative && !v.isRetired && v.missRate.PredictMisses(now) > 0 {
			vs.reportView(v, &ViewReport{RefreshDelay: max(v.refreshAt.Sub(now), 1)})
		}
		vs.network.AfterFunc(v.refreshAt.Sub(now), func() {
			if v.expiresAt == expiresAt {
				vs.recordDetours(v)
				vs.refreshIfJustified(v)
			}
		})
	})
}

// isBusy reports whether a store outage would hold up many requests for v. A page counts as demand only now and then, however
// often it is listed.
func (vs *viewServer) isBusy(v *view, now clock.Time) bool {
	if !v.getPolicy().ExpectsLookups {
		return v.missRate.GetIdleTime(now) < 2*vs.timing.Margin
	}
	return v.missRate.JustifiesList(policy.BusyFactor*policy.ListCost*float64(v.pageCount), vs.timing.Staleness, now)
}

func (vs *viewServer) reportView(v *view, report *ViewReport) {
	now := vs.network.Now()
	report.Plan, report.ReadAheadPages = vs.planRefresh(v.Section, v.snapshot, v.hasGrown), v.readAheadPages
	report.HasReplicas = len(v.recipients) > 0
	report.Age, report.PredictedMisses = v.missRate.GetAge(now), v.missRate.PredictMisses(now)
	vs.planner.ReportView(report, func(decision *ViewDecision) {
		v.listCost = decision.ListCost
		if decision.IsMerged {
			vs.retireView(v)
		}
	})
}

// recordUse records a use of v that has saved missCount misses, or would have.
func (vs *viewServer) recordUse(v *view, missCount float64) {
	if v.snapshot == nil {
		return
	}
	now := vs.network.Now()
	v.missRate.Record(missCount, now)
	if !v.isProven && v.missRate.IsProven(policy.ListCost*float64(v.pageCount), now) {
		v.isProven = true
		vs.reportView(v, &ViewReport{SampleKeys: v.snapshot.getSampleKeys()})
	}
	if now >= v.refreshAt {
		vs.refreshIfJustified(v)
	}
}

// recordDetours precedes the decisions on a refresh. A view whose partitions are still on their way has no other demand.
func (vs *viewServer) recordDetours(v *view) {
	if count := v.detourCount.Swap(0); count > 0 {
		v.missRate.Record(float64(count), vs.network.Now())
	}
}

// refreshIfJustified applies the cost rule to a view that is due, expired or partly dirty.
func (vs *viewServer) refreshIfJustified(v *view) {
	now := vs.network.Now()
	if v.snapshot == nil || v.update != nil || v.isRetired || now < v.retryAt {
		return
	}
	if now < v.refreshAt && (now < v.earlyRefreshAt || !v.recordStall()) {
		return
	}
	if !v.missRate.JustifiesList(vs.getRefreshCost(v), vs.timing.Staleness-v.refreshAt.Sub(now), now) {
		return
	}
	// Overlapping views that are listed at the same time all conflict, and would be listed again without end.
	v.earlyRefreshDelay = max(2*v.earlyRefreshDelay, vs.timing.Lead)
	if now >= v.refreshAt {
		v.earlyRefreshDelay = vs.timing.Lead
	}
	v.earlyRefreshAt = now.Add(v.earlyRefreshDelay)
	// A joiner gets its part of the views, one at a time from each view server.
	if now >= v.refreshAt && now < v.expiresAt && vs.reserveMove(v, now) {
		vs.network.CountEvent("view_moved")
		vs.replaceView(v, v.snapshot, vs.requestView)
		return
	}
	if now >= v.refreshAt && now < v.expiresAt && vs.reserveOffer(v, now) {
		vs.network.CountEvent("view_moved")
		vs.replaceView(v, v.snapshot, vs.offerView)
		return
	}
	vs.refreshView(v, newRefreshPriority(v.missRate.PredictMisses(now)/float64(v.pageCount), v.expiresAt.Add(-vs.sharer.getPollInterval())))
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

func newRefreshPriority(missesPerPage float64, deadline clock.Time) scheduler.Priority {
	return scheduler.Priority{
		Class: scheduler.ClassRefresh, Weight: max(missesPerPage, policy.MinRefreshWeight), Deadline: deadline,
	}
}

// retireView lets v serve until it expires.
func (vs *viewServer) retireView(v *view) {
	if !v.isRetired {
		v.isRetired = true
		vs.network.AfterFunc(v.expiresAt.Sub(vs.network.Now()), func() { vs.expireView(v) })
	}
}

// replaceView has the section of v opened again by send, with the split keys of s. The new view takes the names of
// v, which then closes.
func (vs *viewServer) replaceView(v *view, s *snapshot, send func(*OpenRequest, func(*OpenReply, error))) {
	vs.retireView(v)
	request := &OpenRequest{Plan: vs.planRefresh(v.Section, s, false), Kind: v.Kind, IsInternal: v.IsInternal, IsReplacement: true, ListCost: v.listCost}
	request.PredictedMisses, request.IsPrefetched = v.missRate.PredictMisses(vs.network.Now()), v.getPolicy().ExpectsLookups && vs.isPrefetched(v)
	send(request, func(_ *OpenReply, err error) {
		if err != nil && v.snapshot == s {
			v.isRetired = false
			vs.recovery.postponeMoves()
			vs.refreshIfJustified(v)
		}
	})
}

// replaceOutgrownView ends a refresh whose response next has another extent. Any waiters open the new view themselves.
func (vs *viewServer) replaceOutgrownView(v *view, next *snapshot) {
	vs.network.CountEvent("view_outgrown")
	if len(v.update.waiters) > 0 {
		vs.closeView(v, nil)
		return
	}
	v.update = nil
	vs.replaceView(v, next, vs.requestView)
}

// reviewRevokedView closes or retires a view that other views are replacing, and bounds its dirty names.
func (vs *viewServer) reviewRevokedView(v *view, revoked span.Set, isSync bool) {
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
			vs.retireView(v)
		}
		if v.dirty.Covers(v.extent...) {
			vs.network.CountEvent("view_superseded")
			vs.closeView(v, nil)
			return
		}
	}
	maxDirtyCount := count + policy.ListingViewPages*vs.config.PageSize
	if len(v.dirty) > maxDirtyCount {
		v.mergeDirtyPrefixes()
	}
	if len(v.dirty) > maxDirtyCount {
		vs.network.CountEvent("view_too_dirty")
		vs.closeView(v, nil)
	} else if isSync {
		vs.repairUnreadView(v)
	}
}

// mergeDirtyPrefixes replaces the dirty names under each listed common prefix by one span, which has the same effect. Every
// sync under a prefix adds a span, so the syncs for the markers of a tree would close the listing that guides its walk.
func (v *view) mergeDirtyPrefixes() {
	for _, key := range v.ListedPrefixes {
		if contents := span.OfPrefix(v.GetPath(key)); v.dirty.Overlaps(contents) {
			v.dirty.AddAll(span.Set{contents}.Intersect(v.bounds))
		}
	}
}

// expireView closes a view that has been expired and unused for long enough.
func (vs *viewServer) expireView(v *view) (isClosed bool) {
	now := vs.network.Now()
	if !vs.retainView(v, now) && v.update == nil && now >= v.expiresAt &&
		(v.isRetired || v.missRate.UsedAt == 0 || now.Sub(v.expiresAt) > vs.timing.Retention-vs.timing.Staleness) {
		vs.closeView(v, nil)
	}
	return v.node == nil
}
