package coherence

import (
	"errors"
	"strings"
	"unicode/utf8"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// pageRead is a page request in progress.
type pageRead struct {
	pageBuilder
	// start is the state from which each pass begins.
	start  pageBuilder
	demand scheduler.Demand
	// isClient is false for the listing that resolves a common prefix.
	isClient bool
	// isInternal is that of the request, which leaves no record in listedPages (R13).
	isInternal bool
	// A response answers the request only if its LISTs started after readSince (R4).
	arrivedAt, readSince, deadline clock.Time
	registration                   *registration
	// isRepeated means that any cached view may answer, and needsStore that none may (R13).
	isRepeated, needsStore bool
	listCount              int
	// avoidsResolution means that the store has refused the read of a dirty name, so LISTs return the rest of the page.
	avoidsResolution bool
	// isPrepared means that the planner has been asked, and isWalk is its answer.
	isPrepared, isWalk bool
	// A request waits at most once for the replacement of a departed holder's view.
	awaitsReopening, hasAwaitedReopening bool
	// refused is the watches that have no slice at the position.
	refused []*watch
	pagePasses
	// awaited is the view whose update the request waits for, or nil.
	awaited *view
	// number is the key in the Engine's pageReads, or 0.
	number uint64
	// hedge is the second read of this page, or nil. isHedge is true for that read.
	hedge   *pageRead
	isHedge bool
	// done is nil once the request is answered.
	done func(object.ListPage, error)
}

// List calls done, now or in a later event, with one page. It runs on the owner of the request's hash, and keeps the
// request's strings. cancel fails the request, and drops its LIST if no other needs it.
func (e *Engine) List(request object.ListRequest, demand scheduler.Demand, done func(object.ListPage, error)) (cancel func()) {
	b, err := e.newPageBuilder(&request)
	if err == nil && e.network.IsOwnedElsewhere(b.query.HashSection(b.cursor.SectionStart)) {
		err = object.ErrNotOwner
	}
	r := &pageRead{pageBuilder: b, start: b, demand: demand, isClient: true, isRepeated: !b.hasToken && b.cursor.After != "", readSince: e.network.Now(), deadline: e.network.NewDeadline(), done: done}
	r.isInternal = request.IsInternal
	e.lastPageNumber++
	r.number, r.arrivedAt = e.lastPageNumber, r.readSince
	e.pageReads.Set(r.number, r)
	if err != nil {
		e.finishPage(r, err)
	}
	e.checkRepetition(r, r.readSince)
	e.continuePage(r)
	return func() { e.cancelPage(r) }
}

func (e *Engine) cancelPage(r *pageRead) {
	e.finishPage(r, errCancelled)
	if v := r.awaited; v != nil && v.snapshot == nil && v.update != nil && len(v.update.waiters) == 1 {
		e.closeView(v, nil)
	}
}

func (e *Engine) finishPage(r *pageRead, err error) {
	done := r.done
	if done == nil {
		return
	}
	r.done = nil
	e.pageReads.Delete(r.number)
	if r.hedge != nil {
		e.cancelPage(r.hedge)
	}
	if r.registration != nil {
		e.releaseReference(r.registration)
	}
	if err != nil {
		done(object.ListPage{}, err)
	} else {
		done(r.getPage(), nil)
	}
}

// continuePage finishes the page, or gets its next slice: from a watched view, or else from the store.
func (e *Engine) continuePage(r *pageRead) {
	if r.done == nil {
		return
	}
	e.waitForLeases(r.deadline, func(now clock.Time, err error) { // R1
		if r.isComplete() && r.needsPass && e.hasNewMarker(r) { // R14
			e.startPass(r, now)
		}
		if err != nil || r.done == nil || r.isComplete() {
			e.finishPage(r, err)
			return
		}
		skipsViews := r.needsStore || r.avoidsResolution || len(r.refused) > 0 && e.isOverdue(r)
		if w := e.findSource(&r.pageBuilder, r.refused); w != nil && !skipsViews {
			e.readSliceAtHolder(r, w, now)
			return
		}
		if e.waitForReopening(r, now) {
			return
		}
		if r.registration != nil {
			e.prepareStoreRead(r)
			return
		}
		// The registration returns the views in the directory itself.
		r.registration = e.retainRegistration(getDirectory(r.query.Prefix))
		e.activateRegistration(r.registration, func(err error) {
			if err != nil {
				e.finishPage(r, err)
			}
			e.continuePage(r)
		})
	})
}

// isOverdue reports whether r has taken so long that the next names which a view lacks end its search: one LIST then
// returns all the rest. Otherwise a page of many small views and gaps would take one LIST's latency after another.
func (e *Engine) isOverdue(r *pageRead) bool {
	return r.isHedge || e.network.Now().Sub(r.arrivedAt) > e.network.ScaleTimeout(e.timing.MaxWait/10)
}

// prepareStoreRead lets the planner open a wider view before the first page of a directory asks the store.
func (e *Engine) prepareStoreRead(r *pageRead) {
	isDirectory := r.query.Delimiter == "/" && strings.HasSuffix(r.query.Prefix.Key(), "/") && r.position == r.query.Prefix
	if !isDirectory || !r.isClient || r.isPrepared || r.needsStore || e.findOwnView(r) != nil {
		e.readSliceFromStore(r)
		return
	}
	e.planner.PrepareListing(r.query.Prefix, func(isWalk bool) {
		r.isPrepared, r.isWalk = true, isWalk
		if isWalk {
			r.refused = nil
		}
		e.continuePage(r)
	})
}

// FindListedPrefixes returns up to count ascending common prefixes after key that watched views of query have listed.
func (e *Engine) FindListedPrefixes(query object.Query, key string, count int) (prefixes []string) {
	for rest := span.OfSection(object.Section{Query: query, Start: key}); !rest.IsEmpty() && len(prefixes) < count; {
		var listed *watch
		for w := range e.watchTree.Containing(rest.Start) {
			if w.Query == query && w.HasExtent {
				listed = w
			}
		}
		if listed == nil {
			break
		}
		parts := listed.extent.GetOverlapping(rest)
		for _, part := range parts[:min(len(parts), count-len(prefixes))] {
			if part.End < listed.bounds.End {
				prefixes = append(prefixes, part.End.Key())
			}
		}
		rest.Start = listed.bounds.End
	}
	return prefixes
}

// checkRepetition looks for an earlier request for the page of r, which has no slice yet (R13).
func (e *Engine) checkRepetition(r *pageRead, now clock.Time) {
	if _, isListed := e.listedPages.get(r.getKey(), now); isListed && r.isClient {
		r.isRepeated, r.needsStore = true, false
		e.recordListedPage(r, r.getKey(), now)
	}
}

// recordListedPage makes later requests for key repeated ones, if r is a client's (R13).
func (e *Engine) recordListedPage(r *pageRead, key pageKey, now clock.Time) {
	if r.isClient && !r.isInternal {
		e.listedPages.set(key, struct{}{}, now)
	}
}

func (e *Engine) readSliceAtHolder(r *pageRead, w *watch, now clock.Time) {
	request := new(r.newSliceRequest(w.Sequence, r.isRepeated || r.start.continuesIn(w)))
	request.MayWait = r.position == r.start.position
	handleSlice := func(found *slice, err error) {
		switch {
		case err != nil:
		case found.Outcome == sliceFound:
			if !w.hasListings && w.IsRangeSync {
				w.pollAt = now // for the split keys
			}
			w.hasListings, w.usedAt, w.registration.usedAt = true, now, max(w.registration.usedAt, now)
			e.resolveSlice(r, found, nil)
			return
		case found.GapEnd != "":
			r.gapEnd = found.GapEnd
		case found.Outcome == sliceWithdrawn:
			e.closeWatch(w)
		case found.Outcome == sliceNeedsStore:
			e.network.CountEvent("first_listing")
			r.needsStore = true
		}
		r.refused = append(r.refused, w)
		e.continuePage(r)
	}
	if w.Holder.Incarnation == e.network.Self.Incarnation {
		// A request that waits for its own view's update gets the response, even if that cannot be cached.
		if v := e.findOwnView(r); v != nil && v.Sequence == w.Sequence &&
			e.readCachedSlice(v, request, now).Outcome == sliceStale {
			e.recordPageUse(v, request, true)
			handleSlice(&slice{Outcome: sliceStale}, nil)
		} else {
			e.handleSlice(w.Holder, request, handleSlice)
		}
		return
	}
	if r.isClient && r.position == r.query.Prefix && e.recordForward(r.query, now) {
		e.network.CountEvent("hot_listing_moved")
		r.needsStore = true
		e.continuePage(r)
		return
	}
	e.network.CountEvent("page_forwarded")
	request.MaxKeys = min(request.MaxKeys, maxForwardedKeys)
	sliceMethod.Call(e.network, w.Holder, request, r.deadline, handleSlice)
}

// recordForward counts a forwarded listing, and returns true for one of them if there are many.
func (e *Engine) recordForward(query object.Query, now clock.Time) (isHot bool) {
	count, ok := e.forwardCounts.get(query, now)
	if !ok {
		count = new(int)
		e.forwardCounts.set(query, count, now)
	}
	*count++
	return *count == min(policy.HotForwardCount, 4*e.config.PageSize)
}

// findOwnView returns the view of r's listing whose update would answer r, if that is running or worth starting.
func (e *Engine) findOwnView(r *pageRead) *view {
	position := span.GetPositionAfter(r.query, r.cursor.After)
	for _, start := range []string{r.cursor.After, r.cursor.SectionStart} {
		v := e.viewsByStart[viewStart{r.query, start, false}]
		if v != nil && !v.isRetired && v.bounds.Contains(position) && (v.update != nil || e.isWhollyStale(v)) {
			return v
		}
	}
	return nil
}

// readSliceFromStore waits for an update of this worker's view at the cursor, which it opens if there is none.
func (e *Engine) readSliceFromStore(r *pageRead) {
	isOverdue := e.isOverdue(r)
	// The view of a first slice ends where the next begins, unless the page would then need that view too.
	mayEndEarly := r.position == r.start.position && (r.hasToken || !isOverdue) && !r.isHedge
	// The first LIST of a directory usually returns all of it, so it is not cut to a gap.
	isGap := r.position < r.gapEnd && r.position != r.query.Prefix && r.listCount < policy.MaxGapListCount &&
		!r.needsStore && !isOverdue
	r.listCount++
	r.position = span.GetPositionAfter(r.query, r.cursor.After)
	v := e.findOwnView(r)
	if r.isHedge && !r.isLikelyCompletedBy(v) {
		v = nil
	}
	// Only a gap is listed, so that the clean names around it stay where they are.
	if v == nil || isGap && v.bounds.End > span.GetPositionAfter(r.query, r.gapEnd.Key()) ||
		!isGap && !mayEndEarly && v.End != "" {
		// The cursor can alias the snapshot of another view.
		plan := Plan{
			Section: object.Section{Query: r.query, Start: strings.Clone(r.cursor.After)}, LastLimit: e.config.PageSize,
		}
		if !r.hasToken {
			plan.LastLimit = min(max(r.maxKeys, policy.MinListKeys), e.config.PageSize)
		}
		// A view's end becomes the start-after of a LIST, in which S3 accepts only UTF-8.
		if isGap && r.gapEnd.HasPrefix(r.query.Prefix) && utf8.ValidString(r.gapEnd.Key()) {
			plan.End = strings.TrimSuffix(r.gapEnd.Key(), "\x00")
		} else if mayEndEarly {
			plan.End = e.findSectionEnd(plan.Section, false)
		}
		e.makeRoomForView(estimateViewBytes(&plan), true)
		v = e.openView(&OpenRequest{Plan: plan}, r.demand)
	} else if v.update == nil {
		e.refreshView(v, r.demand)
	}
	u := v.update
	if u.clientCount == 0 && r.hasToken {
		e.planner.RecordProgress(v.Query, v.Start, true)
	}
	waitingSince := e.network.Now()
	r.awaited = v
	u.addClient(r.demand, func(err error) {
		r.awaited, r.refused = nil, nil
		now := e.network.Now()
		// The store has kept answering. A new request would start at the first of its empty pages again.
		if err == nil && u.hasShortPages {
			r.deadline = r.deadline.Add(now.Sub(waitingSince))
		}
		if err != nil && !errors.Is(err, errViewReplaced) && r.readSince < u.createdAt { // else the error can be older than r
			e.finishPage(r, err)
		}
		if err != nil || r.readSince >= u.startedAt || !u.isAnswerable || !v.bounds.Contains(r.position) { // R4
			if r.position == r.start.position && r.passIndex == 0 {
				e.checkRepetition(r, now)
			}
			e.continuePage(r)
			return
		}
		e.recordListedPage(r, r.start.getKey(), now)
		r.needsStore = !r.isRepeated && r.start.position == r.query.Prefix
		if r.isClient && !r.isWalk && v.Start == "" && v.End == "" && u.clientCount == 1 {
			e.planner.RecordMiss(r.query.Prefix, ListingMiss)
		}
		if u.isCutShort {
			r.minCount = 1
		}
		e.readResponse(r, v, u)
	})
}
