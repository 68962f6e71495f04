package coherence

import (
	"sort"
	"sync/atomic"
	"unsafe"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// CanShowResponse reports whether a store response for path, whose request started at startedAt, is within the staleness
// and follows every acknowledged sync. A sync removes the path's entry and replicas, so it suffices that one of them
// has existed since then. Every new view of the path removes them too. So if isLastWrite, which means that the path cannot
// return to the response's fingerprint, it also suffices that no sync has reached the sharer of its directory (R15).
//
// Like Peek, it may run concurrently with hits. needsRefresh means that the response expires soon and the path is in
// a replica, whose renewal takes no HEAD.
func (e *Engine) CanShowResponse(path object.Path, startedAt clock.Time, isLastWrite bool, now clock.Time) (canShow, needsRefresh bool) {
	remaining, hash := e.timing.Staleness-now.Sub(startedAt), path.Hash()
	if remaining <= 0 || !e.network.HoldsLeases(now) { // R1
		return false, false
	}
	if r, tick := e.findRecord(path, hash, now, new(object.Entry)); r != nil {
		canShow, needsRefresh = r.getAdditionTime(tick) <= startedAt, remaining < e.timing.MinRefreshLead+e.timing.Lead
	} else if cached := e.entries.byPath[path]; cached != nil {
		canShow = now < cached.expiresAt && cached.expiresAt <= startedAt.Add(e.timing.Staleness)
	}
	return canShow || isLastWrite && e.isUnsyncedSince(path, hash, startedAt), needsRefresh
}

// isUnsyncedSince reports whether this worker has owned path and shared its directory from since on, so that every sync of
// the path has come here, and none has (R15).
func (e *Engine) isUnsyncedSince(path object.Path, hash uint64, since clock.Time) bool {
	r, _ := e.registrations.Get(getDirectory(path))
	if r == nil || r.pathSyncedAt >= since || !e.tenure.hasLastedSince(hash, since) || !e.ownership.ownsPath(hash) {
		return false
	}
	for ; r != nil; r = r.parent {
		if !r.isAnswered || r.answeredAt >= since || r.prefixSyncedAt >= since {
			return false
		}
	}
	return true
}

// recordSync receives the one path or prefix of a sync. It counts for the whole directory (R15).
func (e *Engine) recordSync(names span.Set) {
	synced := names.GetBounds()
	switch r, _ := e.registrations.Get(getDirectory(synced.Start)); {
	case r == nil:
	case synced.IsPath():
		r.pathSyncedAt = e.network.Now()
	default:
		r.prefixSyncedAt = e.network.Now()
	}
}

// ExpectResponses shares the directory of path for another staleness, so that later responses outlast new views.
func (e *Engine) ExpectResponses(path object.Path) {
	if e.network.Ring != nil && !e.hasTooManyDirectories() {
		r := e.retainRegistration(getDirectory(path))
		e.activateRegistration(r, func(error) { e.releaseReference(r) })
	}
}

// addition is the time at which the records of a replica from offset on were added.
type addition struct {
	offset uint32
	time   clock.Time
}

// getAdditionTime returns when the record that starts with tick was added.
func (r *replica) getAdditionTime(tick *atomic.Uint32) clock.Time {
	offset := uint32(uintptr(unsafe.Pointer(tick)) - uintptr(unsafe.Pointer(&r.records[0])))
	return r.additions[sort.Search(len(r.additions), func(index int) bool { return r.additions[index].offset > offset })-1].time
}
