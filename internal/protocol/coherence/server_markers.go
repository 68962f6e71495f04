package coherence

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/store/scheduler"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// This file is the view server's side of R14. A view compares its listing with the reports of the homes, which its round
// reaches as sharers or as revokers. So it sends nothing about a marker that no client has asked for,
// unless it was opened for listings.

// compareMarkers follows the round r of v. confirmed is the markers whose listed versions need no sync, and replaced is
// those of which a home has another version than the response.
func (vs *viewServer) compareMarkers(v *view, r *round) (confirmed, replaced span.Set) {
	var confirmedPaths, replacedPaths []object.Path
	for _, home := range r.markerReports {
		var recorded span.Set
		for _, report := range home.reports {
			switch {
			case !v.extent.Contains(report.Path): // A large set of names is sent as fewer ranges.
			case r.response.findVersion(report.Path).Fingerprint != report.Version:
				replacedPaths = append(replacedPaths, report.Path)
			case report.IsConfirmed:
				confirmedPaths = append(confirmedPaths, report.Path)
				fallthrough
			default:
				recorded.Add(span.OfPath(report.Path))
			}
		}
		// As a revoker, the home is a target of each later round for these markers, so it learns of their changes (R6).
		if len(recorded) > 0 && home.Incarnation != vs.network.Self.Incarnation {
			v.recordRevoker(home.Worker, recorded)
		}
	}
	return newPathSet(confirmedPaths), newPathSet(replacedPaths)
}

// newPathSet sorts paths.
func newPathSet(paths []object.Path) (names span.Set) {
	slices.Sort(paths)
	for _, path := range paths {
		names.Add(span.OfPath(path))
	}
	return names
}

// recordMarkerRequest follows a client's request for names. If those have a marker that v would serve once confirmed, it
// can have others confirmed with it. Nothing waits for that, and it affects only the cost.
func (vs *viewServer) recordMarkerRequest(v *view, names span.Span, now clock.Time) {
	if !v.unconfirmed.Overlaps(names) || !vs.canServe(v, now) {
		return
	}
	v.markerRequestCount++
	if v.markerRequestCount >= max(v.pageCount, policy.MinSampleCount) {
		vs.confirmAhead(v, names.Start)
	} else if names.IsPath() {
		vs.confirmDirectory(v, names.Start)
	}
}

// confirmDirectory confirms the markers that publish the same directory as path. Otherwise each would cost its own sync.
func (vs *viewServer) confirmDirectory(v *view, path object.Path) {
	directory, _ := vs.config.Markers.MatchPath(path)
	markers := slices.DeleteFunc(v.snapshot.getMarkerVersions(v.unconfirmed.Intersect(span.OfPrefix(directory))), func(marker markerVersion) bool {
		published, _ := vs.config.Markers.MatchPath(marker.Path)
		return published != directory
	})
	if len(markers) > 1 { // else the owner's own call suffices
		vs.network.CountEvent("directory_confirmed")
		v.unconfirmed = v.unconfirmed.Subtract(span.Set{span.OfPrefix(directory)})
		vs.confirmMarkers(markers, v.snapshot.date, func(error) {})
	}
}

// confirmAhead confirms the markers of v from position on, and then from its start, and lists v again. The requests for
// single directories have by now cost as many LISTs as that does.
func (vs *viewServer) confirmAhead(v *view, position object.Path) {
	vs.network.CountEvent("markers_confirmed_ahead")
	later := v.unconfirmed.GetOverlapping(span.New(position, v.bounds.End))
	later = later[:min(len(later), policy.MaxMarkersAhead)]
	selected := slices.Clone(v.unconfirmed[:min(len(v.unconfirmed), policy.MaxMarkersAhead)-len(later)])
	selected.AddAll(later)
	v.markerRequestCount = 0
	vs.confirmForRefresh(v, selected, func(err error) {
		if err == nil && v.snapshot != nil && v.update == nil && !v.isRetired {
			vs.refreshView(v, scheduler.Priority{})
		}
	})
}

// confirmForRefresh confirms selected, which are unconfirmed markers of v, and calls done when a refresh can serve them.
func (vs *viewServer) confirmForRefresh(v *view, selected span.Set, done func(error)) {
	v.unconfirmed = v.unconfirmed.Subtract(selected)
	vs.confirmMarkers(v.snapshot.getMarkerVersions(selected), v.snapshot.date, func(err error) {
		vs.waitAfterSync(func() { done(err) })
	})
}

// waitAfterSync delays a LIST that would conflict with the last sync, whose time it knows only to within the drift.
func (vs *viewServer) waitAfterSync(done func()) {
	vs.network.AfterFunc(vs.timing.Margin/16, done)
}

// selectMarkersToConfirm returns the unconfirmed markers of v, except those whose directories contain all of v. Such a
// marker can publish a large dataset, which is synced only for a client's request.
func (vs *viewServer) selectMarkersToConfirm(v *view) span.Set {
	return slices.DeleteFunc(slices.Clone(v.unconfirmed), func(marker span.Span) bool {
		directory, _ := vs.config.Markers.MatchPath(marker.Start)
		return span.Set{span.OfPrefix(directory)}.Covers(v.bounds)
	})
}

// finishFirstUpdate ends the first update of v, which listings are about to read. Each unconfirmed marker would cost them
// a request for the marker and a LIST of its synced directory, one after another. If that is more than the pages of v, it
// confirms the markers now, and the listings wait for one refresh that follows all the syncs.
func (vs *viewServer) finishFirstUpdate(v *view) {
	const requestsPerMarker = 2
	if v.getPolicy().BelongsToListing && v.Delimiter == "" {
		v.remainingRepairCount = policy.MaxRepairCount
	}
	remaining := vs.selectMarkersToConfirm(v)
	if len(remaining) == 0 || requestsPerMarker*len(remaining) < v.pageCount {
		vs.finishUpdate(v, nil)
		return
	}
	vs.network.CountEvent("markers_confirmed_before_listing")
	first := v.update
	refresh := vs.newRefresh(v, first.priority)
	// A page that took the first response would sync the directories again.
	first.isAnswerable, refresh.followsConfirmation = false, true
	var confirmNextBatch func(error)
	confirmNextBatch = func(err error) {
		remaining = remaining.Intersect(v.unconfirmed...) // R14: the version of a revoked marker can be outdated.
		switch {
		case v.update != refresh:
		case err != nil || len(remaining) == 0:
			vs.runRefresh(v)
		default:
			vs.confirmForRefresh(v, remaining[:min(len(remaining), policy.MaxMarkersAhead)], confirmNextBatch)
		}
	}
	confirmNextBatch(nil)
	vs.runWaiters(first.waiters, nil)
}

// repairUnreadView refreshes a view that a recursive listing has yet to reach, if it has a dirty range. A directory can span
// two such views, and the sync for its marker in one revokes a range of the other. The listing would otherwise wait for
// one LIST in each view, one after another.
func (vs *viewServer) repairUnreadView(v *view) {
	isIdle := v.snapshot != nil && v.update == nil && !v.isRetired
	if v.remainingRepairCount == 0 || !isIdle || v.missRate.UsedAt != 0 ||
		!slices.ContainsFunc(v.dirty, func(part span.Span) bool { return !part.IsPath() }) {
		return
	}
	vs.network.CountEvent("unread_view_repaired")
	v.remainingRepairCount--
	refresh := vs.newRefresh(v, scheduler.Priority{Class: scheduler.ClassSpeculative, Weight: policy.ListCost})
	refresh.followsConfirmation = true
	vs.waitAfterSync(func() {
		if v.update == refresh {
			vs.runRefresh(v)
		}
	})
}
