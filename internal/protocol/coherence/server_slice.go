package coherence

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// This file is the view server's side of R12: the part of a page that one view has. The view's own query can be wider.

// pageKey identifies a page by its listing and its first possible path.
type pageKey struct {
	query    object.Query
	position object.Path
}

type sliceRequest struct {
	_        struct{} `cbor:",toarray"`
	Sequence uint64
	Query    object.Query
	Position object.Path
	MaxKeys  int
	// IsRepeated means that R13 does not apply: the page was read from the store recently, or no client sees it.
	IsRepeated bool
	// MayWait is true for a page's first slice. One LIST replaces any number of later stale views.
	MayWait bool
	// SetsWatermark means that the slice can be served as the result of a LIST which has just ended (R17).
	SetsWatermark bool
}

// slice is the names from a position up to End. Together, Entries and the dirty names are all that can exist there.
type slice struct {
	_       struct{} `cbor:",toarray"`
	Outcome sliceOutcome
	Entries object.Entries
	Count   int
	// LastName is the key of the last entry, or empty.
	LastName string
	// DirtyKeys must be read at their owners. DirtyPrefixes are common prefixes that exist if they have any entry.
	DirtyKeys, DirtyPrefixes []string
	End                      object.Path
	// GapEnd, if it is not empty, is the end of a dirty range that follows the slice. Another view can have it.
	GapEnd object.Path
	// ViewStart and ViewEnd are the keys that bound the view.
	ViewStart, ViewEnd string
	// IsWorthComparing accompanies sliceNeedsStore. It means that a view for the listing would be costly.
	IsWorthComparing bool
}

type sliceOutcome uint8

const (
	sliceFound sliceOutcome = iota
	// sliceStale means that the view is expired or too dirty, which a refresh would cure.
	sliceStale
	sliceUnsuitable
	// sliceNeedsStore means that no cached view may answer (R13).
	sliceNeedsStore
	sliceWithdrawn
)

var sliceMethod = peer.Method[sliceRequest, slice]{Name: "slice", IsBulk: true}

func (vs *viewServer) handleSlice(_ peer.Worker, request *sliceRequest, reply func(*slice, error)) {
	v, ok := vs.views.Get(request.Sequence)
	if !ok {
		reply(&slice{Outcome: sliceWithdrawn}, nil)
		return
	}
	if request.SetsWatermark {
		vs.rounds.setOwnWatermark(&round{names: span.Set{span.New(request.Position, span.OfPrefix(request.Query.Prefix).End)}})
	}
	now := vs.network.Now()
	found := vs.readCachedSlice(v, request, now)
	vs.recordMarkerRequest(v, span.New(request.Position, cmp.Or(found.End, span.OfPrefix(request.Query.Prefix).End)), now)
	if found.Outcome <= sliceStale {
		vs.recordPageUse(v, request, found.Outcome == sliceStale)
	}
	readAgain := func() { reply(new(vs.readCachedSlice(v, request, vs.network.Now())), nil) }
	isDirty := found.Outcome == sliceStale || (found.Outcome == sliceUnsuitable && found.GapEnd != "")
	// In a congested ring, the listing's own view would take as long as this update, and the two would conflict.
	awaitsRound := isDirty && vs.network.IsCongested()
	// A directory that is partly dirty, if only by its markers, answers no first listing.
	hasDirtyNames := isDirty || found.Outcome == sliceNeedsStore || len(found.DirtyKeys)+len(found.DirtyPrefixes) > 0
	awaitsMarkers := hasDirtyNames && v.update != nil && v.update.followsConfirmation
	if v.update != nil && (awaitsRound || awaitsMarkers) {
		vs.waitForViewUpdate(v, vs.timing.MaxWait, scheduler.Priority{}, readAgain)
		return
	}
	if found.Outcome != sliceStale || !request.MayWait {
		reply(&found, nil)
		return
	}
	// A view of this very listing is read to its end, so all of its pages are needed.
	if v.belongsTo(request.Query) && v.update == nil && v.snapshot != nil && !v.isRetired &&
		vs.isWhollyStale(v) {
		vs.refreshView(v, scheduler.Priority{})
	}
	vs.refreshIfJustified(v)
	vs.waitForViewUpdate(v, vs.timing.MaxWait, scheduler.Priority{}, readAgain)
}

// isWhollyStale reports whether a refresh of v would list no page that is still usable.
func (vs *viewServer) isWhollyStale(v *view) bool {
	return vs.network.Now() >= v.expiresAt || v.snapshot.countEntries() <= vs.config.PageSize || v.dirty.Covers(v.extent...)
}

// needsRecord reports whether recordPageUse would learn anything.
func (vs *viewServer) needsRecord(v *view, key pageKey, now clock.Time) bool {
	return now.Sub(v.missRate.UsedAt) > vs.timing.Margin || !v.countedPages[key]
}

func (vs *viewServer) recordPageUse(v *view, request *sliceRequest, isStalled bool) {
	now, key := vs.network.Now(), pageKey{request.Query, request.Position}
	if v.countedPages == nil || now.Sub(v.countedSince) > vs.timing.ListingInterval {
		v.countedPages, v.countedSince = map[pageKey]bool{}, now
		if v.belongsTo(request.Query) && v.Start != "" && !v.IsInternal {
			vs.planner.RecordProgress(v.Query, v.Start, isStalled)
		}
	}
	missCount := 0.0
	if !v.countedPages[key] {
		v.countedPages[key], missCount = true, policy.ListingValue*v.listCost
	}
	vs.recordUse(v, missCount)
}

// readCachedSlice changes nothing.
func (vs *viewServer) readCachedSlice(v *view, request *sliceRequest, now clock.Time) slice {
	switch {
	case !v.bounds.Contains(request.Position),
		v.Query != request.Query && (!v.HasExtent || !v.extent.Contains(request.Position)):
		return slice{Outcome: sliceUnsuitable}
	case v.snapshot != nil && !request.IsRepeated && !v.mayAnswerFirstListing(request):
		return slice{Outcome: sliceNeedsStore, IsWorthComparing: vs.isWorthComparing(v, request, now)}
	case !vs.canServe(v, now):
		return slice{Outcome: sliceStale}
	}
	found := v.cutSlice(request, v.snapshot, v.dirty)
	if float64(len(found.DirtyKeys))+policy.ListCost*float64(len(found.DirtyPrefixes)) > policy.MaxDirtyCost ||
		vs.exceedsShortRule(v, request, &found, now) { // R19
		return slice{Outcome: sliceStale}
	}
	if found.End == request.Position {
		if v.dirty.Covers(v.extent...) {
			return slice{Outcome: sliceStale}
		}
		return slice{Outcome: sliceUnsuitable, GapEnd: found.GapEnd}
	}
	// A wide view has few of the subdirectories of a large tree, and one LIST with the delimiter replaces many such views.
	if found.Outcome == sliceFound && found.Count < request.MaxKeys && v.Query != request.Query &&
		found.End >= v.bounds.End && found.End.HasPrefix(request.Query.Prefix) {
		if first, end := v.snapshot.findEntries(span.New(request.Position,
			found.End)); end-first > found.Count*policy.MaxViewPages {
			return slice{Outcome: sliceUnsuitable}
		}
	}
	return found
}

// mayAnswerFirstListing is R13 for directories. A later page may also come from the views of its clients' listings.
func (v *view) mayAnswerFirstListing(request *sliceRequest) bool {
	directory := span.OfPrefix(request.Query.Prefix)
	isOld := func() bool { return v.extent.Covers(directory) && v.snapshot.hasOnlyOldFiles(directory) }
	if request.Position == request.Query.Prefix {
		return isOld() && (v.dirty.Covers(directory) || !v.dirty.Overlaps(directory))
	}
	isOwnListing := v.Prefix == request.Query.Prefix && v.Kind == policy.ListingView && !v.IsInternal
	return isOwnListing || isOld()
}

// cutSlice returns the names of s, a snapshot of v, that follow the request's position.
func (v *view) cutSlice(request *sliceRequest, s *snapshot, dirty span.Set) slice {
	query := request.Query
	limit := min(v.bounds.End, span.OfPrefix(query.Prefix).End)
	first, end := s.findEntries(span.New(request.Position, limit))
	if first > 0 && len(s.listedPrefixes) > 0 {
		if before := s.getEntry(first - 1); before.IsPrefix() && request.Position.HasPrefix(query.GetPath(before.Key)) {
			return slice{Outcome: sliceUnsuitable}
		}
	}
	found := slice{End: limit, ViewStart: v.Start, ViewEnd: v.End}
	next := min(first+request.MaxKeys, end)
	if next < end {
		found.End = span.GetPositionAfter(query, s.getKey(next-1))
	}
	hasOwnNames, requested := v.Query == query || s.hasOwnNames(query, first, next), span.New(request.Position, found.End)
	if hasOwnNames && !dirty.Overlaps(requested) {
		found.Entries, found.Count = s.getEntries(first, next), next-first
		if next > first {
			found.LastName = s.getKey(next - 1)
		}
		return found
	}
	var cleanPrefixes []string
	index := first
	if hasOwnNames && len(s.listedPrefixes) == 0 {
		found.copyCleanEntries(s, requested, dirty)
		index = next
	}
	for nameCount := index - first; index < end && nameCount < request.MaxKeys; nameCount++ {
		listed := s.getEntry(index)
		name, isPrefix := query.GetName(listed.Key)
		if listed.IsPrefix() && !isPrefix {
			limit, end = query.GetPath(listed.Key), index
			break
		}
		next = index + 1
		if isPrefix {
			next = s.countBefore(span.OfPrefix(query.GetPath(name)).End)
		}
		if s.hasCleanEntry(index, next, dirty) {
			found.Count, found.LastName = found.Count+1, name
			if isPrefix {
				found.Entries, cleanPrefixes = found.Entries.Append(name, object.Fingerprint{}), append(cleanPrefixes, name)
			} else {
				found.Entries = append(found.Entries, s.getEntries(index, next)...)
			}
		}
		index = next
	}
	if limit == request.Position {
		return slice{Outcome: sliceUnsuitable}
	}
	found.End = limit
	if index > first {
		afterLast := span.GetPositionAfter(query, s.getKey(index-1))
		if index < end || afterLast > limit || (found.Count == request.MaxKeys && dirty.Overlaps(span.New(afterLast, limit))) {
			found.End = afterLast
		}
	}
	found.addDirtyNames(query, dirty.Intersect(span.New(request.Position, found.End)), cleanPrefixes)
	return found
}

// copyCleanEntries adds the clean entries of s in requested, none of which is or has a common prefix. It copies the runs between
// the dirty names, since nearly every page of a directory under writes has one.
func (found *slice) copyCleanEntries(s *snapshot, requested span.Span, dirty span.Set) {
	var parts [][]byte
	for _, part := range (span.Set{requested}).Subtract(dirty.GetOverlapping(requested)) {
		if first, end := s.findEntries(part); first < end {
			parts, found.Count, found.LastName = append(parts, s.getEntries(first, end)), found.Count+end-first, s.getKey(end-1)
		}
	}
	if len(parts) > 0 {
		found.Entries = bytes.Join(parts, nil)
	}
}

// hasOwnNames reports whether query lists each of the entries from first to end as it is.
func (s *snapshot) hasOwnNames(query object.Query, first, end int) bool {
	if len(s.listedPrefixes) > 0 {
		return first == end
	}
	for index := first; index < end && query.Delimiter != ""; index++ {
		if _, isPrefix := query.GetName(s.getKey(index)); isPrefix {
			return false
		}
	}
	return true
}

// hasCleanEntry reports whether one of the entries from first to end is clean. A listed common prefix is dirty if any
// path below it is.
func (s *snapshot) hasCleanEntry(first, end int, dirty span.Set) bool {
	if len(dirty) == 0 {
		return true
	}
	paths := make(pathBuilder, 0, 256)
	for index := first; index < end; index++ {
		listed := s.getEntry(index)
		if listed.IsPrefix() && !dirty.Overlaps(span.OfPrefix(s.root+object.Path(listed.Key))) {
			return true
		}
		if !listed.IsPrefix() && !dirty.Contains(paths.join(s.root, listed.Key)) {
			return true
		}
	}
	return false
}

// addDirtyNames translates dirty paths into names of query. The slice ends at the first dirty range of names, or is stale
// if there are many.
func (found *slice) addDirtyNames(query object.Query, dirty span.Set, cleanPrefixes []string) {
	isRange := func(part span.Span) bool { return part.End > span.GetPositionAfter(query, part.Start.Key()) }
	for index, part := range dirty {
		name, isPrefix := query.GetName(part.Start.Key())
		_, isClean := slices.BinarySearch(cleanPrefixes, name)
		after := span.GetPositionAfter(query, name)
		// A range that starts inside a common prefix has made that dirty too, and the next slice lacks its first paths.
		isInsidePrefix := isPrefix && (part.End <= after || name != part.Start.Key())
		if isInsidePrefix && !isClean && (len(found.DirtyPrefixes) == 0 || found.DirtyPrefixes[len(found.DirtyPrefixes)-1] != name) {
			found.DirtyPrefixes, found.End = append(found.DirtyPrefixes, name), max(found.End, after)
		}
		switch {
		case part.End > after:
			found.endAtGap(query, part)
			rangeCount := len(dirty[index:]) - len(slices.DeleteFunc(dirty[index:], isRange))
			if policy.ListCost*float64(rangeCount) > policy.MaxDirtyCost {
				*found = slice{Outcome: sliceStale}
			}
			return
		case !isPrefix:
			found.DirtyKeys = append(found.DirtyKeys, name)
		}
	}
}

// endAtGap drops the entries from gap on. A common prefix before it can extend into it.
func (found *slice) endAtGap(query object.Query, gap span.Span) {
	rest := found.Entries
	found.Count, found.LastName, found.End, found.GapEnd = 0, "", gap.Start, gap.End
	var listed object.Entry
	for next, ok := rest.DecodeFirst(&listed); ok && listed.Key < gap.Start.Key(); next, ok = rest.DecodeFirst(&listed) {
		rest, found.Count, found.LastName = next, found.Count+1, listed.Key
	}
	found.Entries = found.Entries[:len(found.Entries)-len(rest)]
	for _, name := range append([]string{found.LastName}, found.DirtyPrefixes...) {
		found.End = max(found.End, span.GetPositionAfter(query, name))
	}
}
