package coherence

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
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
	p.markers[path.Key()], p.readSince = served, pr.network.Now()
	p.needsPass = p.needsPass || p.response == nil || p.response.findVersion(path).Fingerprint != served.Fingerprint
}

// recordOldMarkers looks for a marker among the clean entries of a slice other than the page's first. Such a marker was
// old when it was listed, which can be long after the earlier slices were read.
func (pr *pageReader) recordOldMarkers(r *pageRead, entries object.Entries) {
	for listed := range entries.All() {
		if r.isClient && pr.isMarkerEntry(listed) {
			r.needsPass = true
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

// markerSync is the sync of the directories of the recent markers that an update has listed. Its clients share it.
type markerSync struct {
	waiters []func(error)
	isDone  bool
	err     error
}

// readResponse adds a slice of u, a finished update of v that started during the request, to the page of r. Its recent
// markers are read at their owners, unless all the clients of u together would then make too many lookups,
// or the store has refused one.
func (pr *pageReader) readResponse(r *pageRead, v *view, u *update) {
	var response *snapshot
	if u.requestCount == 1 && r.position == r.start.position {
		response = u.snapshot
	}
	request := new(r.newSliceRequest(0, true))
	found := new(v.cutSlice(request, u.snapshot, nil))
	switch markerCount := len(u.snapshot.recentMarkers.GetOverlapping(span.New(r.position, found.End))); {
	case markerCount == 0, r.passIndex == lastPassIndex:
		pr.resolveSlice(r, found, response)
	case !r.avoidsResolution && markerCount*u.clientCount <= min(policy.MaxDirtyCost, pr.config.PageSize):
		pr.resolveSlice(r, new(v.cutSlice(request, u.snapshot, u.snapshot.recentMarkers)), response)
	default:
		pr.syncListedMarkers(u, func(err error) {
			if err != nil {
				pr.finishPage(r, err)
				return
			}
			r.readSince, r.needsPass = pr.network.Now(), r.needsPass || (r.isClient && response == nil)
			pr.resolveSlice(r, found, response)
		})
	}
}

// syncListedMarkers calls done, which can be at once, when the recent markers in the snapshot of u may be served.
func (pr *pageReader) syncListedMarkers(u *update, done func(error)) {
	shared := &u.markerSync
	if shared.isDone {
		done(shared.err)
		return
	}
	shared.waiters = append(shared.waiters, done)
	if len(shared.waiters) > 1 {
		return
	}
	pr.network.CountEvent("listed_markers_synced")
	var unsynced []object.Path
	now := pr.network.Now()
	for _, part := range u.snapshot.recentMarkers {
		first, end := u.snapshot.findEntries(part)
		for listed := range u.snapshot.getEntries(first, end).All() {
			path := u.plan.GetPath(listed.Key)
			if !pr.owner.isMarkerSynced(path, listed.Fingerprint, now) {
				unsynced = append(unsynced, path)
			}
		}
	}
	pr.owner.syncMarkers(u.snapshot, unsynced, func(err error) {
		shared.isDone, shared.err = true, err
		pr.runWaiters(shared.waiters, err)
	})
}
