package coherence

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// This file is the view server's side of R19, R21 and R22, and the cost rule for the paths that long rules extend. Their
// demand is counted apart, so a view is refreshed once per staleness only for its other paths and its listings.

// lifeExtension lets a replica serve the existing files under long rules, whether or not its view has expired.
type lifeExtension struct {
	_ struct{} `cbor:",toarray"`
	// Life is at most the default staleness (R21). Age is the time since the view's LISTs started.
	Life, Age     time.Duration
	PolicyVersion uint64
}

// viewLifetime is the state of a view under long rules.
type viewLifetime struct {
	// replicatedUntil is the end of the latest extension that was granted.
	replicatedUntil clock.Time
	// extendedMissCount is the misses of extended paths that the view has saved since its last audit. extendedUsedAt is the
	// time of the latest.
	extendedMissCount int
	extendedUsedAt    clock.Time
	// takenPromises is the names whose versions other rounds have compared since the last refresh.
	takenPromises span.Set
	// retiredAt is when retainView first found the view retired, or 0.
	retiredAt clock.Time
	// repairedAt is the latest refresh of a pinned view for its dirty ranges, and repairDelay the pause after it.
	repairedAt  clock.Time
	repairDelay time.Duration
}

// getLongLifetime returns the longest staleness and the earliest audit of the long rules in v, or 0. A watch costs more than
// the entries of a listing under one page, so such a view has none.
func (vs *viewServer) getLongLifetime(v *view) (staleness, auditAge time.Duration) {
	if vs.rules == nil || v.snapshot == nil || !vs.IsExtensible(&v.ViewInfo) {
		return 0, 0
	}
	auditAge = math.MaxInt64
	for _, rule := range getRuleRanges(vs.rules, v.bounds) {
		if vs.isLong(rule) {
			staleness, auditAge = max(staleness, vs.getStaleness(rule)), min(auditAge, vs.getAuditAge(rule))
		}
	}
	return staleness, auditAge
}

// IsExtensible reports whether long rules extend the view that info describes.
func (e *environment) IsExtensible(info *ViewInfo) bool {
	return !info.getPolicy().BelongsToListing || info.EntryCount >= e.config.PageSize
}

// getExtendedExpiry returns the time from which no rule extends a path of v, which can be nil.
func (vs *viewServer) getExtendedExpiry(v *view) clock.Time {
	if v == nil {
		return 0
	}
	staleness, _ := vs.getLongLifetime(v)
	if startedAt := vs.getStartTime(v.expiresAt); staleness > 0 && startedAt > vs.getLatestChange(v.bounds) { // R22
		return startedAt.Add(staleness)
	}
	return 0
}

// canReplicate is canServe for the replicas of v, whose owners check the rule of each path.
func (vs *viewServer) canReplicate(v *view, now clock.Time) bool {
	return vs.canServe(v, now) || (now < vs.getExtendedExpiry(v) && vs.network.HoldsLeases(now))
}

// canServePath reports whether v, which can be nil, may serve path to a client's lookup, if it is clean and present there.
func (vs *viewServer) canServePath(v *view, path object.Path, now clock.Time) bool {
	return vs.canReplicate(v, now) && (vs.isFresh(path, v.expiresAt, now) || vs.isExtendedPath(v, path, now))
}

func (vs *viewServer) isExtendedPath(v *view, path object.Path, now clock.Time) bool {
	return now < vs.getExtendedExpiry(v) && vs.isExtended(path, vs.getStartTime(v.expiresAt), now)
}

// grantExtension adds to the renewal of a view that can be replicated.
func (vs *viewServer) grantExtension(v *view, status *viewStatus, now clock.Time) {
	if expiry := vs.getExtendedExpiry(v); now < expiry {
		life := min(expiry.Sub(now), vs.timing.Staleness) // R21
		status.Extension = &lifeExtension{Life: life, Age: now.Sub(vs.getStartTime(v.expiresAt)), PolicyVersion: vs.policyVersion}
		status.IsPrefetched = status.IsPrefetched || vs.isPinned(v)
		v.replicatedUntil = max(v.replicatedUntil, now.Add(life))
	}
}

// exceedsShortRule reports whether v is too old for a name of found, its slice for request. A rule that is wholly below a common
// prefix applies only if the slice lacks that prefix, since a new file there changes no other (R19).
func (vs *viewServer) exceedsShortRule(v *view, request *sliceRequest, found *slice, now clock.Time) bool {
	if vs.rules == nil {
		return false
	}
	var listed object.Entry
	query, rest := request.Query, found.Entries
	for _, rule := range getRuleRanges(vs.rules, span.New(request.Position, found.End)) {
		if !vs.isShort(rule) || now.Sub(vs.getStartTime(v.expiresAt)) < vs.getStaleness(rule) {
			continue
		}
		if len(rule.Prefix) <= len(query.Prefix) {
			return true
		}
		name, isBelowPrefix := query.GetName(rule.Prefix.Key())
		for hasEntry := true; hasEntry && listed.Key < name; {
			rest, hasEntry = rest.DecodeFirst(&listed)
		}
		if !isBelowPrefix || (listed.Key != name && !slices.Contains(found.DirtyPrefixes, name)) {
			return true
		}
	}
	return false
}

// takePromises adds the promised versions in names of every view but except.
func (vs *viewServer) takePromises(names span.Set, except *view, report *promiseReport) {
	for v := range vs.viewTree.OverlappingSet(names) {
		if v != except && v.snapshot != nil {
			vs.visitPromises(v, names, report.add)
			v.takenPromises.AddAll(names.Intersect(v.extent...))
		}
	}
}

// visitPromises passes the promised versions of v in names to visit, unless a round has taken them.
func (vs *viewServer) visitPromises(v *view, names span.Set, visit func(object.Path, object.Fingerprint)) {
	for _, part := range names.Intersect(v.extent...).Subtract(v.takenPromises) {
		for listed := range v.snapshot.getEntries(v.snapshot.findEntries(part)).All() {
			if path := v.GetPath(listed.Key); listed.Exists() && vs.IsPromised(path, vs.getStartTime(v.expiresAt)) {
				visit(path, listed.Fingerprint)
			}
		}
	}
}

// checkPromises compares next, the response of a refresh of v, with the versions that v has had at the changed paths.
func (vs *viewServer) checkPromises(v *view, next *snapshot, changed span.Set) {
	vs.visitPromises(v, vs.selectImmutable(changed), func(path object.Path, promised object.Fingerprint) {
		if current := next.findVersion(path); current.Exists() || !vs.config.ListingsOmitKeys {
			vs.checkPromise(path, promised, current.Fingerprint)
		}
	})
	v.takenPromises = nil
}

// recordReplicaUse records the hits that an owner has reported.
func (vs *viewServer) recordReplicaUse(v *view, use viewUse) {
	staleness, _ := vs.getLongLifetime(v)
	if staleness > 0 {
		vs.recordExtendedUse(v, use.ExtendedCount)
	}
	if staleness == 0 || use.MissCount > 0 {
		vs.recordUse(v, float64(use.MissCount))
	}
}

// recordMissByRule records a miss that a refresh of v within the default staleness would not have saved, and reports whether
// that of path is one.
func (vs *viewServer) recordMissByRule(v *view, path object.Path) bool {
	if vs.rules == nil {
		return false
	}
	if vs.isExtendedPath(v, path, vs.network.Now()) && !v.dirty.Contains(path) && v.snapshot.findVersion(path).Exists() {
		vs.network.CountEvent("miss_answered_by_extension")
		vs.recordExtendedUse(v, 1)
		return true
	}
	return vs.isShort(vs.rules.FindRule(path))
}

func (vs *viewServer) recordExtendedUse(v *view, missCount int) {
	v.extendedMissCount, v.extendedUsedAt = v.extendedMissCount+missCount, vs.network.Now()
	v.isProven = v.isProven || vs.isPinned(v) // Its neighbors need no read-ahead.
	if !v.isProven && float64(v.extendedMissCount) >= policy.ProofFactor*policy.ListCost*float64(v.pageCount) {
		v.isProven = true
		vs.reportView(v, &ViewReport{SampleKeys: v.snapshot.getSampleKeys()})
	}
}

// retainView runs twice per staleness. It audits or repairs a view under a long rule, and reports whether that stays open.
func (vs *viewServer) retainView(v *view, now clock.Time) bool {
	staleness, auditAge := vs.getLongLifetime(v)
	if staleness == 0 {
		return false
	}
	expiry, isPinned := vs.getExtendedExpiry(v), vs.isPinned(v)
	if v.isRetired { // Its replacement has a staleness to open.
		v.retiredAt = cmp.Or(v.retiredAt, now)
		return now < min(expiry, v.retiredAt.Add(vs.timing.Staleness))
	}
	v.retiredAt = 0
	isDue := expiry == 0 || now.Sub(vs.getStartTime(v.expiresAt)) >= auditAge
	isJustified := isPinned || policy.JustifiesAudit(v.extendedMissCount, v.pageCount, staleness)
	switch {
	case v.update != nil || now < v.retryAt:
	case isDue && isJustified && now < expiry && vs.reserveMove(v, now): // A joiner gets its part of the views.
		vs.network.CountEvent("view_moved")
		vs.replaceView(v, v.snapshot, vs.requestView)
	case isDue && isJustified:
		vs.network.CountEvent("view_audited")
		vs.refreshView(v, newRefreshPriority(0, now.Add(vs.timing.Staleness/2)))
		v.update.waiters = append(v.update.waiters, func(err error) {
			if err == nil {
				v.extendedMissCount = 0
			}
		})
	case isPinned:
		vs.repairPinnedView(v, now)
	}
	return isPinned || now < expiry
}

// refreshChangedViews lists the views in use that a change of the rules of names has expired. Their misses then wait for that,
// instead of each asking the store until they have justified it.
func (vs *viewServer) refreshChangedViews(names span.Set) {
	now := vs.network.Now()
	for _, v := range slices.Collect(vs.viewTree.OverlappingSet(names)) {
		isInUse := now.Sub(v.extendedUsedAt) < vs.timing.Staleness && policy.JustifiesAudit(v.extendedMissCount, v.pageCount, 0)
		isIdle := v.snapshot != nil && v.update == nil && !v.isRetired
		rule := vs.rules.FindRule(names.Intersect(v.bounds).GetBounds().Start)
		if isIdle && (isInUse || vs.isPinned(v)) && !vs.isShort(rule) {
			vs.refreshView(v, newRefreshPriority(0, now))
		}
	}
}

// repairPinnedView lists v again if it has a dirty range with files. The pause doubles while that recurs, because two views
// that overlap would keep taking the range from each other.
func (vs *viewServer) repairPinnedView(v *view, now clock.Time) {
	hasDirtyFiles := slices.ContainsFunc(v.dirty, func(part span.Span) bool {
		first, end := v.snapshot.findEntries(part)
		return !part.IsPath() && first < end
	})
	elapsed := now.Sub(v.repairedAt)
	if !hasDirtyFiles || elapsed < v.repairDelay {
		return
	}
	if elapsed > 4*v.repairDelay {
		v.repairDelay = vs.timing.Staleness / 4
	}
	v.repairedAt, v.repairDelay = now, 2*v.repairDelay
	vs.network.CountEvent("pinned_view_repaired")
	vs.refreshView(v, newRefreshPriority(0, now.Add(vs.timing.Staleness)))
}

// isExtendedAndInUse reports whether closing v would turn hits under a long rule into misses soon.
func (vs *viewServer) isExtendedAndInUse(v *view, now clock.Time) bool {
	return now < vs.getExtendedExpiry(v) && (vs.isPinned(v) || now.Sub(v.extendedUsedAt) < vs.timing.Retention)
}

// evictIdleView closes the longest idle of the next few views that only a long rule keeps, and reports whether there was one.
func (vs *viewServer) evictIdleView() bool {
	var oldest *view
	now, count, start := vs.network.Now(), 0, vs.evictionStart
	vs.evictionStart = 0
	vs.views.Ascend(start, func(sequence uint64, v *view) bool {
		isIdle := v.update == nil && now >= v.expiresAt && now < vs.getExtendedExpiry(v) && !vs.isExtendedAndInUse(v, now)
		if isIdle && (oldest == nil || v.extendedUsedAt < oldest.extendedUsedAt) {
			oldest = v
		}
		if count++; count == policy.BatchSize {
			vs.evictionStart = sequence + 1
		}
		return count < policy.BatchSize
	})
	if oldest != nil {
		vs.network.CountEvent("view_evicted")
		vs.closeView(oldest, nil)
	}
	return oldest != nil
}
