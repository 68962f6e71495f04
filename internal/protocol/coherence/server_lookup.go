package coherence

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// This file is R20 for lookups. It runs beside other hits, and changes only a view's detourCount.

// lookUpInViews returns the version of path that a view of this worker may serve in place of the owner, or a redirect.
func (vs *viewServer) lookUpInViews(path object.Path, isStrict bool, now clock.Time) (object.Fingerprint, *object.Redirect) {
	if isStrict || vs.isMarkerKey(path.Key()) { // R14, R18
		return object.Fingerprint{}, new(object.Redirect)
	}
	for v := range vs.viewTree.Containing(path) {
		if !vs.canServePath(v, path, now) || v.dirty.Contains(path) { // R1, R5, R19
			continue
		}
		if found := v.snapshot.findVersion(path); found.Exists() { // R13
			v.detourCount.Add(1)
			return found.Fingerprint, nil
		}
	}
	return object.Fingerprint{}, vs.sharer.redirectLookup(path)
}

// redirectLookup names the server of the newest view of path at another worker.
func (s *sharer) redirectLookup(path object.Path) *object.Redirect {
	var newest *watch
	for w := range s.findOpenWatchesAt(path) {
		isElsewhere := w.Server.Incarnation != s.network.Self.Incarnation
		if isElsewhere && s.isLive(w) && w.extent.Contains(path) && (newest == nil || w.recordedAt > newest.recordedAt) {
			newest = w
		}
	}
	if newest == nil {
		return new(object.Redirect)
	}
	return &object.Redirect{Server: uint64(newest.Server.Incarnation)}
}
