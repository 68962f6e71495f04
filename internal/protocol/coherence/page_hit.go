package coherence

import (
	"strings"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// PageHit is the answer to a page request that has needed no wait and no other worker.
type PageHit struct {
	Page object.ListPage
	// Redirect, unless it is nil, is the answer in place of Page.
	Redirect *object.Redirect
	// RecordUse, unless it is nil, is to be run as a later event.
	RecordUse func()
}

// tryReadPage always succeeds for object.ViaViewServer (R20).
func (pr *pageReader) tryReadPage(request object.ListRequest, now clock.Time) (hit PageHit, ok bool) {
	if hit, ok = pr.findPageHit(&request, now); !ok && request.Routing == object.ViaViewServer {
		return PageHit{Redirect: new(object.Redirect)}, true
	}
	return hit, ok
}

func (pr *pageReader) findPageHit(request *object.ListRequest, now clock.Time) (hit PageHit, ok bool) {
	if request.Caller.IsStrict { // R18
		return hit, false
	}
	b, err := pr.newPageBuilder(request)
	needsOwner := request.Routing != object.ViaViewServer
	if err != nil || (needsOwner && pr.network.IsOwnedElsewhere(b.query.HashSection(b.cursor.SectionStart))) {
		return hit, false
	}
	w := pr.findSource(&b, nil)
	if w == nil || b.isLast() {
		return hit, false
	}
	_, isRepeated := pr.listedPages.get(b.getKey(), now)
	if w.Server.Incarnation == pr.network.Self.Incarnation {
		return pr.readOwnPage(&b, w, isRepeated, request.IsInternal, now)
	}
	// Only this worker knows that a page is repeated, so the view server could refuse it as a first listing.
	isSample := request.Routing == object.ViaOwnerAsSample && pr.isFarFromHot(b.query, now)
	mayRedirect := !needsOwner || ((request.Routing == object.ViaOwnerOrRedirect || isSample) && !isRepeated)
	hasRest := w.HasExtent && w.Delimiter == "" && w.extent.Covers(span.New(b.position, span.OfPrefix(b.query.Prefix).End))
	if !mayRedirect || !hasRest {
		return hit, false
	}
	hit.Redirect = &object.Redirect{Server: uint64(w.Server.Incarnation), Start: w.bounds.Start, End: w.bounds.End}
	if isSample && b.position == b.query.Prefix {
		query := object.Query{Prefix: b.query.Prefix.Clone(), Delimiter: strings.Clone(b.query.Delimiter)}
		hit.RecordUse = func() { pr.recordRedirectedSample(query, w) }
	}
	return hit, true
}

// readOwnPage returns the page of b if this worker's view, which w watches, has all of it.
func (pr *pageReader) readOwnPage(b *pageBuilder, w *watch, isRepeated, isInternal bool, now clock.Time) (hit PageHit, ok bool) {
	v := pr.viewServer.findView(w.Sequence)
	if v == nil {
		return hit, false
	}
	key := b.getKey()
	requested := b.newSliceRequest(v.Sequence, isRepeated || b.continuesIn(w)) // R13
	found := pr.viewServer.readCachedSlice(v, &requested, now)
	if found.Outcome != sliceFound || len(found.DirtyKeys)+len(found.DirtyPrefixes) > 0 {
		return hit, false
	}
	b.addSlice(&found)
	if !b.isComplete() {
		return hit, false
	}
	if pr.viewServer.needsRecord(v, key, now) {
		used := &sliceRequest{
			Query:    object.Query{Prefix: b.query.Prefix.Clone(), Delimiter: strings.Clone(b.query.Delimiter)},
			Position: key.position.Clone(),
		}
		renewsRecord := isRepeated && !isInternal
		listedEnd, _ := pr.listedPages.get(key, now)
		hit.RecordUse = func() {
			if renewsRecord {
				pr.extendListedPage(pageKey{used.Query, used.Position}, listedEnd, now)
			}
			pr.viewServer.recordPageUse(v, used, false)
		}
	}
	hit.Page = b.getPage()
	return hit, true
}

// recordForward counts a listing that another worker's view answers, and returns true for one of them if there are many.
func (pr *pageReader) recordForward(r *pageRead, now clock.Time) (isHot bool) {
	weight, hotCount := 1, pr.getHotForwardCount()
	if r.isSample {
		weight = object.ListSamplingPeriod
	}
	count := pr.addForwards(r.query, weight, now)
	return count >= hotCount && count-weight < hotCount
}

func (pr *pageReader) getHotForwardCount() int {
	return min(policy.HotForwardCount, 4*pr.config.PageSize)
}

// addForwards returns the new count of query.
func (pr *pageReader) addForwards(query object.Query, weight int, now clock.Time) int {
	count, ok := pr.forwardCounts.get(query, now)
	if !ok {
		count = new(int)
		pr.forwardCounts.set(query, count, now)
	}
	*count += weight
	return *count
}

// isFarFromHot reports whether a sample of query needs only to be counted. A redirect costs a fraction of a forward.
func (pr *pageReader) isFarFromHot(query object.Query, now clock.Time) bool {
	total := object.ListSamplingPeriod
	if count, ok := pr.forwardCounts.get(query, now); ok {
		total += *count
	}
	return total <= pr.getHotForwardCount()/2
}

// recordRedirectedSample never makes query hot, because only a forwarded request can move it.
func (pr *pageReader) recordRedirectedSample(query object.Query, w *watch) {
	now := pr.network.Now()
	if w.recordListing(now); pr.isFarFromHot(query, now) {
		pr.addForwards(query, object.ListSamplingPeriod, now)
	}
}
