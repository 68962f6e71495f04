package coherence

import (
	"errors"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tidwall/btree"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// pageReader builds the pages of the listings that hash to this worker, from the slices of views (R12).
type pageReader struct {
	*environment
	sharer     *sharer
	viewServer *viewServer
	recovery   *recoveryDriver

	// listedPages has the pages for which a client's listing has asked the store within two stalenesses, or was a
	// repetition, each with the position at which the store's responses ended. Forgetting one costs a LIST (R13).
	listedPages expiringMap[pageKey, object.Path]
	// internalPages is listedPages for internal listings, and answers only those. It lacks the first page of a listing without
	// a delimiter, so that each preload finds the latest upload.
	internalPages expiringMap[pageKey, object.Path]
	// forwardCounts has the first pages that were forwarded to other workers in the last second.
	forwardCounts expiringMap[object.Query, *int]
	// comparedPages has the pages whose LIST for a comparison is in progress.
	comparedPages map[pageKey]bool
	// pageReads has the clients' page requests in progress, by their numbers, which are at most lastPageNumber.
	pageReads      btree.Map[uint64, *pageRead]
	lastPageNumber uint64
}

func (pr *pageReader) initialize(e *Engine) {
	*pr = pageReader{environment: e.environment, sharer: &e.sharer, viewServer: &e.viewServer, recovery: &e.recovery}
	pr.comparedPages = map[pageKey]bool{}
	pr.listedPages.initialize(pr.network, pr.getTombstoneLifetime())
	pr.internalPages.initialize(pr.network, pr.getTombstoneLifetime())
	pr.forwardCounts.initialize(pr.network, time.Second)
}

// pageRead is a page request in progress.
type pageRead struct {
	pageBuilder
	// start is the state from which each pass begins.
	start    pageBuilder
	priority scheduler.Priority
	// isClient is false for the listing that resolves a common prefix.
	isClient bool
	// isInternal is that of the request, which leaves no record in listedPages (R13).
	isInternal bool
	// isSample is true for object.ViaOwnerAsSample.
	isSample bool
	// A response answers the request only if its LISTs started after readSince (R4).
	arrivedAt, readSince, deadline clock.Time
	registration                   *registration
	// isRepeated means that any cached view may answer, and needsStore that none may (R13).
	isRepeated, needsStore bool
	// repeatedEnd, unless it is empty, limits isRepeated to the slices that start before it.
	repeatedEnd object.Path
	listCount   int
	// listed, unless it is nil, is a LIST of the whole directory, with which the page is compared once it is complete.
	listed      *object.ListPage
	hasCompared bool
	// isComparedPrefix means that the request resolves a common prefix of such a page.
	isComparedPrefix bool
	// avoidsResolution means that the store has refused the read of a dirty name, so LISTs return the rest of the page.
	avoidsResolution bool
	// isPrepared means that the planner has been asked, and isWalk is its answer.
	isPrepared, isWalk bool
	// A request waits at most once for the replacement of a departed server's view.
	awaitsReopening, hasAwaitedReopening bool
	// refused is the watches that have no slice at the position.
	refused []*watch
	pagePasses
	// awaited is the view whose update the request waits for, or nil.
	awaited *view
	// number is the key in the pageReader's pageReads, or 0.
	number uint64
	// hedge is the second read of this page, or nil. isHedge is true for that read.
	hedge   *pageRead
	isHedge bool
	// done is nil once the request is answered.
	done func(object.ListPage, error)
}

// bypassesViews reports whether only LISTs that start during the request may answer r (R13, R18).
func (r *pageRead) bypassesViews() bool { return r.needsStore || r.isStrict }

// isRecorded reports whether r counts as a client's listing (R13). Any other causes no read-ahead, whose views would count too.
func (r *pageRead) isRecorded() bool { return r.isClient && !r.isInternal }

func (pr *pageReader) readPage(request object.ListRequest, priority scheduler.Priority, done func(object.ListPage, error)) (cancel func()) {
	b, err := pr.newPageBuilder(&request)
	if err == nil && pr.network.IsOwnedElsewhere(b.query.HashSection(b.cursor.SectionStart)) {
		err = object.ErrNotOwner
	}
	r := &pageRead{pageBuilder: b, start: b, priority: priority, isClient: true, readSince: pr.network.Now(), deadline: pr.network.NewDeadline(), done: done}
	r.isInternal, r.isSample = request.IsInternal, request.Routing == object.ViaOwnerAsSample
	pr.lastPageNumber++
	r.number, r.arrivedAt = pr.lastPageNumber, r.readSince
	pr.pageReads.Set(r.number, r)
	if err != nil {
		pr.finishPage(r, err)
	}
	pr.checkRepetition(r, r.readSince)
	pr.continuePage(r)
	return func() { pr.cancelPage(r) }
}

func (pr *pageReader) cancelPage(r *pageRead) {
	pr.finishPage(r, errCancelled)
	if v := r.awaited; v != nil && v.snapshot == nil && v.update != nil && len(v.update.waiters) == 1 {
		pr.viewServer.closeView(v, nil)
	}
}

func (pr *pageReader) finishPage(r *pageRead, err error) {
	done := r.done
	if done == nil {
		return
	}
	r.done = nil
	pr.pageReads.Delete(r.number)
	if r.hedge != nil {
		pr.cancelPage(r.hedge)
	}
	if r.registration != nil {
		pr.sharer.releaseReference(r.registration)
	}
	if err != nil {
		done(object.ListPage{}, err)
	} else {
		done(r.getPage(), nil)
	}
}

// continuePage finishes the page, or gets its next slice: from a watched view, or else from the store.
func (pr *pageReader) continuePage(r *pageRead) {
	if r.done == nil {
		return
	}
	pr.waitForLeases(r.deadline, func(now clock.Time, err error) { // R1
		if r.isComplete() && r.needsPass && pr.hasNewMarker(r) { // R14
			pr.startPass(r, now)
		}
		if err == nil && r.isComplete() && r.listed != nil {
			pr.finishComparison(r, now)
		}
		if err != nil || r.done == nil || r.isComplete() {
			pr.finishPage(r, err)
			return
		}
		skipsViews := r.bypassesViews() || r.avoidsResolution || (len(r.refused) > 0 && pr.isOverdue(r))
		if w := pr.findSource(&r.pageBuilder, r.refused); w != nil && !skipsViews {
			pr.readSliceAtServer(r, w, now)
			return
		}
		if pr.waitForReopening(r) {
			return
		}
		if r.registration != nil {
			pr.prepareStoreRead(r)
			return
		}
		// The registration returns the views in the directory itself.
		r.registration = pr.sharer.retainRegistration(getDirectory(r.query.Prefix))
		pr.sharer.activateRegistration(r.registration, func(err error) {
			if err != nil {
				pr.finishPage(r, err)
			}
			pr.continuePage(r)
		})
	})
}

// waitForReopening reports whether r now waits for the view that replaces a departed server's at its position.
func (pr *pageReader) waitForReopening(r *pageRead) bool {
	isLiveListingView := func(w *watch) bool { return pr.isLive(w) && w.getPolicy().BelongsToListing }
	if !r.isClient || r.hasAwaitedReopening || r.bypassesViews() || slices.ContainsFunc(r.refused, isLiveListingView) {
		return false
	}
	r.awaitsReopening = pr.recovery.waitForReopening(r.query.Prefix, r.position, func() {
		if r.awaitsReopening {
			r.awaitsReopening, r.refused = false, nil
			pr.continuePage(r)
		}
	})
	r.hasAwaitedReopening = r.awaitsReopening
	return r.awaitsReopening
}

// isOverdue reports whether r has taken so long that the next names which a view lacks end its search: one LIST then
// returns all the rest. Otherwise a page of many small views and gaps would take one LIST's latency after another.
func (pr *pageReader) isOverdue(r *pageRead) bool {
	return r.isHedge || pr.network.Now().Sub(r.arrivedAt) > pr.network.ScaleTimeout(pr.timing.MaxWait/10)
}

// prepareStoreRead lets the planner open a wider view before the first page of a directory asks the store.
func (pr *pageReader) prepareStoreRead(r *pageRead) {
	isDirectory := r.query.Delimiter == "/" && strings.HasSuffix(r.query.Prefix.Key(), "/") && r.position == r.query.Prefix
	if !isDirectory || !r.isClient || r.isPrepared || r.bypassesViews() || pr.findOwnView(r) != nil {
		pr.readSliceFromStore(r)
		return
	}
	pr.planner.PrepareListing(r.query.Prefix, func(isWalk bool) {
		r.isPrepared, r.isWalk = true, isWalk
		if isWalk {
			r.refused = nil
		}
		pr.continuePage(r)
	})
}

// checkRepetition looks for an earlier request for the page of r, which has no slice yet (R13).
func (pr *pageReader) checkRepetition(r *pageRead, now clock.Time) {
	end, isListed := pr.listedPages.get(r.getKey(), now)
	if !isListed && r.isInternal {
		end, isListed = pr.internalPages.get(r.getKey(), now)
	}
	if isListed && r.isClient {
		if !r.isRepeated {
			r.repeatedEnd = end
		}
		r.isRepeated, r.needsStore = true, false
		pr.recordListedPage(r, end, now)
	}
}

// repeatsPosition reports whether an earlier request has listed the position of r (R13). After a shorter page, an older view of
// an ancestor would end the listing where that page did.
func (r *pageRead) repeatsPosition() bool {
	return r.isRepeated && (r.repeatedEnd == "" || r.position < r.repeatedEnd)
}

// limitRepetition follows a slice from a view of the listing itself. If that view ends early, the store had further names,
// which the view of an ancestor can lack although it agreed with an earlier listing (R13).
func (r *pageRead) limitRepetition(found *slice) {
	if found.ViewEnd != "" {
		r.repeatedEnd = min(r.repeatedEnd, span.GetPositionAfter(r.query, found.ViewEnd))
	}
}

// recordListedPage makes later requests for the page of r repeated ones up to end (R13).
func (pr *pageReader) recordListedPage(r *pageRead, end object.Path, now clock.Time) {
	if r.isRecorded() {
		pr.extendListedPage(r.start.getKey(), end, now)
	} else if r.isInternal && (r.start.hasToken || r.query.Delimiter != "") {
		previousEnd, _ := pr.internalPages.get(r.start.getKey(), now)
		pr.internalPages.set(r.start.getKey(), max(previousEnd, end), now)
	}
}

func (pr *pageReader) extendListedPage(key pageKey, end object.Path, now clock.Time) {
	previousEnd, _ := pr.listedPages.get(key, now)
	pr.listedPages.set(key, max(previousEnd, end), now)
}

func (pr *pageReader) readSliceAtServer(r *pageRead, w *watch, now clock.Time) {
	// A token names a view only by its start, which the view of a later slice can share.
	isFirstSlice := r.position == r.start.position
	request := new(r.newSliceRequest(w.Sequence, r.repeatsPosition() || r.listed != nil || (isFirstSlice && r.start.continuesIn(w))))
	request.MayWait, request.SetsWatermark = isFirstSlice, r.setsWatermarks()
	handleSlice := func(found *slice, err error) {
		switch {
		case err != nil:
		case found.Outcome == sliceFound:
			w.recordListing(now)
			if w.Query == r.query {
				r.limitRepetition(found)
			}
			pr.resolveSlice(r, found)
			return
		case found.GapEnd != "":
			r.gapEnd = found.GapEnd
		case found.Outcome == sliceWithdrawn:
			pr.sharer.closeWatch(w)
		case found.Outcome == sliceNeedsStore:
			pr.network.CountEvent("first_listing")
			if found.IsWorthComparing && pr.startComparison(r) {
				return
			}
			r.needsStore = true
		}
		r.refused = append(r.refused, w)
		pr.continuePage(r)
	}
	if w.Server.Incarnation == pr.network.Self.Incarnation {
		// A request that waits for its own view's update gets the response, even if that cannot be cached.
		if v := pr.findOwnView(r); v != nil && v.Sequence == w.Sequence &&
			pr.viewServer.readCachedSlice(v, request, now).Outcome == sliceStale {
			pr.viewServer.recordPageUse(v, request, true)
			handleSlice(&slice{Outcome: sliceStale}, nil)
		} else {
			pr.viewServer.handleSlice(w.Server, request, handleSlice)
		}
		return
	}
	if r.isClient && r.position == r.query.Prefix && pr.recordForward(r, now) {
		pr.network.CountEvent("hot_listing_moved")
		r.needsStore = true
		pr.continuePage(r)
		return
	}
	pr.network.CountEvent("page_forwarded")
	request.MaxKeys = min(request.MaxKeys, maxForwardedKeys)
	sliceMethod.Call(pr.network, w.Server, request, r.deadline, handleSlice)
}

// findOwnView returns the view of r's listing whose update would answer r, if that is running or worth starting.
func (pr *pageReader) findOwnView(r *pageRead) *view {
	position := span.GetPositionAfter(r.query, r.cursor.After)
	for _, start := range []string{r.cursor.After, r.cursor.SectionStart} {
		v := pr.viewServer.findViewAt(viewStart{r.query, start, policy.ListingView})
		if v != nil && !v.isRetired && v.bounds.Contains(position) && (v.update != nil || pr.viewServer.isWhollyStale(v)) {
			return v
		}
	}
	return nil
}

// readSliceFromStore waits for an update of this worker's view at the cursor, which it opens if there is none.
func (pr *pageReader) readSliceFromStore(r *pageRead) {
	isOverdue := pr.isOverdue(r)
	// The view of a first slice ends where the next begins, unless the page would then need that view too.
	mayEndEarly := r.position == r.start.position && (r.hasToken || !isOverdue) && !r.isHedge
	// The first LIST of a directory usually returns all of it, so it is not cut to a gap.
	isGap := r.position < r.gapEnd && r.position != r.query.Prefix && r.listCount < policy.MaxGapListCount &&
		!r.needsStore && !isOverdue
	r.listCount++
	r.position = span.GetPositionAfter(r.query, r.cursor.After)
	v := pr.findOwnView(r)
	if r.isHedge && !r.isLikelyCompletedBy(v) {
		v = nil
	}
	// Only a gap is listed, so that the clean names around it stay where they are.
	exceedsGap := v != nil && isGap && v.bounds.End > span.GetPositionAfter(r.query, r.gapEnd.Key())
	endsTooEarly := v != nil && !isGap && !mayEndEarly && v.End != ""
	if v == nil || exceedsGap || endsTooEarly {
		// The cursor can alias the snapshot of another view.
		plan := Plan{
			Section: object.Section{Query: r.query, Start: strings.Clone(r.cursor.After)}, LastLimit: pr.config.PageSize,
		}
		if !r.hasToken {
			plan.LastLimit = min(max(r.maxKeys, policy.MinListKeys), pr.config.PageSize)
		}
		// A view's end becomes the start-after of a LIST, in which S3 accepts only UTF-8.
		if isGap && r.gapEnd.HasPrefix(r.query.Prefix) && utf8.ValidString(r.gapEnd.Key()) {
			plan.End = strings.TrimSuffix(r.gapEnd.Key(), "\x00")
		} else if mayEndEarly {
			plan.End = pr.viewServer.findSectionEnd(plan.Section, policy.ListingView)
		}
		pr.viewServer.evictForView(estimateViewBytes(&plan), true)
		v = pr.viewServer.openView(&OpenRequest{Plan: plan, IsInternal: !r.isRecorded()}, r.priority)
	} else if v.update == nil {
		pr.viewServer.refreshView(v, r.priority)
	}
	u := v.update
	if u.clientCount == 0 && r.hasToken && !r.isStrict && r.isRecorded() {
		pr.planner.RecordProgress(v.Query, v.Start, true)
	}
	waitingSince := pr.network.Now()
	r.awaited = v
	u.addClient(r.priority, func(err error) {
		r.awaited, r.refused = nil, nil
		now := pr.network.Now()
		// The store has kept answering. A new request would start at the first of its empty pages again.
		if err == nil && u.hasShortPages {
			r.deadline = r.deadline.Add(now.Sub(waitingSince))
		}
		if err != nil && !errors.Is(err, errViewReplaced) && r.readSince < u.createdAt { // else the error can be older than r
			pr.finishPage(r, err)
		}
		if err != nil || r.readSince >= u.startedAt || !u.isAnswerable || !v.bounds.Contains(r.position) { // R4
			if r.position == r.start.position && r.passIndex == 0 {
				pr.checkRepetition(r, now)
			}
			pr.continuePage(r)
			return
		}
		pr.recordListedPage(r, v.bounds.End, now)
		v.IsInternal = v.IsInternal && !r.isRecorded()
		r.needsStore = !r.isRepeated && r.start.position == r.query.Prefix
		if r.isClient && !r.isStrict && !r.isWalk && v.Start == "" && v.End == "" && u.clientCount == 1 {
			pr.planner.RecordMiss(r.query.Prefix, ListingMiss)
		}
		if u.isCutShort {
			r.minCount = 1
		}
		pr.readResponse(r, v, u)
	})
}
