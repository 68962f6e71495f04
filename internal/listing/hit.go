package listing

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// hitInterval is how long after a page that List has served a view's pages are hits. A hit records no use, so one
// request in each interval goes to List, which keeps the view recent and starts its refresh.
const hitInterval = busyInterval / 2

// TryList returns the page that List would, if it has no dirty name and needs no wait. It changes nothing, and may run
// concurrently with itself and with metadata.Owner.TryLookup, whose rule for now applies.
func (h *Holder) TryList(request object.ListRequest, now clock.Time) (page object.ListPage, ok bool) {
	read, err := newPageRequest(request)
	if err != nil || h.network.IsOwnedElsewhere(read.hash()) || !h.network.HoldsLeases(now) {
		return page, false
	}
	s := h.sections[sectionKey{read.Query, read.SectionStart, true}]
	if s == nil || s.current == nil {
		return page, false
	}
	v := s.current
	isUseRecorded := v.isUsed && now.Sub(v.readAt) < hitInterval && (s.passCount > 1 || read.After != v.Start)
	if !isUseRecorded || h.isExpired(v, now) || len(v.withoutWatch) > 0 {
		return page, false
	}
	p := resolution{pageRead: &pageRead{pageRequest: read}}
	if p.selectEntries(v); !p.dirty.IsEmpty() || p.listedCount == 0 {
		return page, false
	}
	return p.newReply(p.listed, p.listedCount).toListPage(), true
}
