package coherence

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// This file is R14 for pages. A page serves a marker only beside names that were read after the marker's directory was
// synced, or that the store has listed together with the marker.

// lastPassIndex is the pass that accepts no new marker, so that a page finishes beside a writer of markers. It is not
// the second, because the first pass can have read a view that lacks markers which are older than the one that it found.
const lastPassIndex = 2

// pagePasses is the state of a page that outlasts a pass.
type pagePasses struct {
	passIndex int
	// previous is the page of the previous pass.
	previous pageBuilder
	// markers is the commit markers that their owners have served.
	markers map[string]version
	// needsPass means that names of this pass can be older than one of its markers.
	needsPass bool
}

// recordMarker records the version of a dirty key, if that is a marker.
func (pr *pageReader) recordMarker(p *resolution, path object.Path, served version) {
	if !p.isClient || !pr.isMarkerKey(path.Key()) {
		return
	}
	if p.markers == nil {
		p.markers = map[string]version{}
	}
	p.markers[path.Key()], p.readSince, p.needsPass = served, pr.network.Now(), true
}

// recordCleanMarkers looks for a marker among the clean entries of a slice. It can have been confirmed after the earlier
// slices were read, and after the start of a LIST that would return a later one.
func (pr *pageReader) recordCleanMarkers(r *pageRead, entries object.Entries) {
	for listed := range entries.All() {
		if r.isClient && pr.isMarkerEntry(listed) {
			r.readSince, r.needsPass = pr.network.Now(), r.needsPass || r.position != r.start.position
			return
		}
	}
}

// hasNewMarker reports whether the page of r has a version of a marker that the previous pass lacked.
func (pr *pageReader) hasNewMarker(r *pageRead) bool {
	var earlier object.Entry
	rest, hasEarlier := r.previous.entries.DecodeFirst(&earlier)
	for listed := range r.entries.All() {
		for hasEarlier && earlier.Key < listed.Key {
			rest, hasEarlier = rest.DecodeFirst(&earlier)
		}
		if (earlier.Key != listed.Key || earlier.Fingerprint != listed.Fingerprint) && pr.isMarkerEntry(listed) {
			return true
		}
	}
	return false
}

// startPass discards the complete page of r, to read it again.
func (pr *pageReader) startPass(r *pageRead, now clock.Time) {
	pr.network.CountEvent("page_read_again")
	r.passIndex++
	r.previous, r.pageBuilder, r.readSince, r.needsPass = r.pageBuilder, r.start, now, false
}

// addResolvedSlice appends a slice without dirty names. In the last pass, the markers are those of the previous pass,
// each of which was present or absent during the request, and the page ends where that pass did.
func (pr *pageReader) addResolvedSlice(r *pageRead, found *slice) {
	if r.passIndex < lastPassIndex {
		r.addSlice(found)
		return
	}
	pr.network.CountEvent("page_kept_markers")
	root, pageEnd := getRoot(r.query.Prefix), span.OfPrefix(r.query.Prefix).End
	if !r.previous.isLast() {
		pageEnd = span.GetPositionAfter(r.query, r.previous.cursor.After)
	}
	others, kept := *found, &resolution{pageRead: r}
	others.Entries, others.End = nil, min(found.End, pageEnd)
	current, previous := indexEntries(root, found.Entries), indexEntries(root, r.previous.entries)
	for listed := range current.getEntries(0, current.countBefore(others.End)).All() {
		if !pr.isMarkerEntry(listed) {
			others.Entries = others.Entries.AppendWithClass(listed.Key, listed.Fingerprint, listed.StorageClass)
		}
	}
	for listed := range previous.getEntries(previous.findEntries(span.New(r.position, others.End))).All() {
		if pr.isMarkerEntry(listed) {
			kept.resolved = append(kept.resolved, *listed)
		}
	}
	merged := kept.mergeInto(others)
	if merged.End == found.End {
		merged.LastName = max(merged.LastName, found.LastName) // The cursor passes the omitted markers.
	}
	r.addSlice(merged)
	if r.position == pageEnd {
		r.cursor, r.minCount = r.previous.cursor, 1
	}
}

// sharedConfirmation is the confirmation of the dirty markers that an update has listed. Its clients share it.
type sharedConfirmation struct {
	waiters []func(error)
	isDone  bool
	err     error
}

// readResponse adds a slice of u, a finished update of v that started during the request, to the page of r.
func (pr *pageReader) readResponse(r *pageRead, v *view, u *update) {
	found := new(v.cutSlice(new(r.newSliceRequest(0, true)), u.snapshot, nil))
	r.limitRepetition(found)
	if !r.isClient || r.passIndex == lastPassIndex || !u.dirtyMarkers.Overlaps(span.New(r.position, found.End)) {
		pr.resolveSlice(r, found)
		return
	}
	pr.confirmListedMarkers(u, func(err error) {
		if err != nil {
			pr.finishPage(r, err)
			return
		}
		r.needsPass = r.needsPass || u.requestCount > 1
		pr.resolveSlice(r, found)
	})
}

// confirmListedMarkers calls done, which can be at once, when the markers in the snapshot of u may be served.
func (pr *pageReader) confirmListedMarkers(u *update, done func(error)) {
	shared := &u.confirmation
	if shared.isDone {
		done(shared.err)
		return
	}
	shared.waiters = append(shared.waiters, done)
	if len(shared.waiters) > 1 {
		return
	}
	pr.network.CountEvent("listed_markers_confirmed")
	pr.confirmMarkers(u.snapshot.getMarkerVersions(u.dirtyMarkers), u.snapshot.date, func(err error) {
		shared.isDone, shared.err = true, err
		pr.runWaiters(shared.waiters, err)
	})
}
