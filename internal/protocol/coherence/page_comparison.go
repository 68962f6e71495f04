package coherence

import (
	"bytes"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// A first listing asks the store (R13). A view for that response takes the directory from the wider view, which costs each of
// that view's replicas a revocation, a recall and later a fetch. So if there are many, the listing sends a LIST without a view,
// and then reads the page from the cache. If the two are equal, as they are unless a direct write is still unknown, it has its
// answer. The LIST itself is never served or cached. journal/compared-first-listings.md has the measurements.

// isWorthComparing reports whether v has all of the directory of a first page, in one page and with many replicas.
func (vs *viewServer) isWorthComparing(v *view, request *sliceRequest, now clock.Time) bool {
	recipientCount, rest := 0, span.OfPrefix(request.Query.Prefix)
	for _, group := range v.recipients {
		recipientCount += group.count
	}
	if recipientCount < min(policy.MinComparedReplicaCount, vs.config.PageSize) || request.Position != rest.Start ||
		!v.extent.Covers(rest) || !vs.canServe(v, now) {
		return false
	}
	first, end := v.snapshot.findEntries(rest)
	return first < end && end-first <= min(request.MaxKeys, vs.config.PageSize)
}

// startComparison returns false if r has tried that already, or another request is doing so. Concurrent requests share the
// LIST of a view instead.
func (pr *pageReader) startComparison(r *pageRead) bool {
	key := r.start.getKey()
	if !r.isClient || r.hasCompared || r.position != r.start.position || pr.comparedPages[key] {
		return false
	}
	r.hasCompared, pr.comparedPages[key] = true, true
	request := object.ListRequest{Prefix: r.query.Prefix, Delimiter: r.query.Delimiter, MaxKeys: min(r.maxKeys, pr.config.PageSize)}
	pr.host.SubmitList(request, r.priority, func(result scheduler.ListResult, err error) {
		delete(pr.comparedPages, key)
		switch {
		case err != nil: // The LIST of a view would be the same request, and would take as long to fail.
			pr.finishPage(r, err)
		case result.Page.NextToken == "":
			r.listed = &result.Page
		default:
			r.needsStore = true
		}
		pr.continuePage(r)
	})
	return true
}

// setsWatermarks reports whether each source of r must set its watermarks before it answers. A page that equals the LIST of a
// comparison shows a deletion as that LIST does, so no older response may replace its sources afterwards (R17).
func (r *pageRead) setsWatermarks() bool { return r.listed != nil || r.isComparedPrefix }

// finishComparison starts the complete page of r again, from the store, unless it is what the LIST has returned (R13).
func (pr *pageReader) finishComparison(r *pageRead, now clock.Time) {
	isEqual := r.isLast() && bytes.Equal(r.entries, r.listed.Entries)
	r.listed = nil
	if isEqual {
		pr.network.CountEvent("first_listing_confirmed")
		pr.recordListedPage(r, r.position, now)
		return
	}
	pr.network.CountEvent("first_listing_differed")
	r.pageBuilder, r.pagePasses, r.refused, r.needsStore = r.start, pagePasses{}, nil, true
}
