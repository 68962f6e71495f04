package coherence

import (
	"sort"
	"sync/atomic"
	"unsafe"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// CanShowResponse reports whether a store response for path, whose request started at startedAt, is within the staleness
// and follows every acknowledged sync. A sync removes the path's entry and replicas, so it suffices that one of them
// has existed since then. Like Peek, it may run concurrently with hits. needsRefresh means that the response expires soon
// and the path is in a replica, whose renewal takes no HEAD.
func (e *Engine) CanShowResponse(path object.Path, startedAt, now clock.Time) (canShow, needsRefresh bool) {
	remaining := e.timing.Staleness - now.Sub(startedAt)
	if remaining <= 0 || !e.network.HoldsLeases(now) { // R1
		return false, false
	}
	if r, tick := e.findRecord(path, path.Hash(), now, new(object.Entry)); r != nil {
		return r.getAdditionTime(tick) <= startedAt, remaining < e.timing.MinRefreshLead+e.timing.Lead
	}
	cached := e.entries.byPath[path]
	return cached != nil && now < cached.expiresAt && cached.expiresAt <= startedAt.Add(e.timing.Staleness), false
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
