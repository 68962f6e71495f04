package coherence

import (
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// releaseExtent frees the common prefixes of the withdrawn view v, which the memory limit no longer counts. Its watch and
// watermarks, and the timers that refer to it, last for up to a staleness, and cover its whole range from now on (R11).
func (vs *viewServer) releaseExtent(v *view) {
	if len(v.ListedPrefixes) == 0 {
		return
	}
	vs.rounds.widenWatermarks(v)
	v.ListedPrefixes, v.extent, v.dirty = nil, span.Set{v.bounds}, span.Set{v.bounds}
}

func estimateViewBytes(plan *Plan) int64 {
	return int64(plan.ExpectedCount) * int64(listedEntryBytes+len(plan.Prefix))
}

// setViewSize reserves memory before a view's first LIST, and corrects the amount after each.
func (vs *viewServer) setViewSize(v *view, bytes int64, entryCount int) {
	vs.heldPageCount += vs.CountPages(entryCount) - v.pageCount
	vs.viewBytes += bytes + viewOverheadBytes - v.bytes
	v.bytes, v.pageCount = bytes+viewOverheadBytes, vs.CountPages(entryCount)
}

// evictForView closes views until bytes more fit, and reports whether they do. It closes those that are in use or
// have not been read yet only if isAwaited, and only if no others are left among the next few. Those with replicas go
// last, because closing one turns hits into misses.
func (vs *viewServer) evictForView(bytes int64, isAwaited bool) bool {
	hasMemory := func() bool { return (vs.viewBytes+bytes)*100 <= vs.config.MemoryLimit*policy.ViewMemoryPercent }
	if hasMemory() {
		return true
	}
	var candidates []*view
	for _, start := range []uint64{vs.evictionStart, 0} {
		vs.views.Ascend(start, func(_ uint64, v *view) bool {
			candidates = append(candidates, v)
			return len(candidates) < policy.BatchSize
		})
	}
	now := vs.network.Now()
	for pass, closesAny := range []bool{false, isAwaited, isAwaited} {
		for _, v := range candidates {
			isFinished := v.missRate.UsedAt != 0 && v.missRate.GetIdleTime(now) > vs.timing.Margin &&
				len(v.recipients) == 0 && v.getPolicy().BelongsToListing
			vs.evictionStart = v.Sequence + 1
			if pass == 1 && len(v.recipients) > 0 {
				continue
			}
			isNeeded := !isFinished && now < v.expiresAt && (v.missRate.UsedAt == 0 || v.missRate.PredictMisses(now) > 0)
			if v.node == nil || v.update != nil || ((isNeeded || vs.isExtendedAndInUse(v, now)) && !closesAny) {
				continue
			}
			vs.network.CountEvent("view_evicted")
			vs.closeView(v, nil)
			if hasMemory() {
				return true
			}
		}
	}
	return false
}
