package coherence

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// This file compares listings with the commit markers that this worker has shown as their owner (R14). A restore can keep
// an old Last-Modified, so only the difference reveals it.

// isReplacedBy reports whether listed is present, and another version than that of cached, which can be nil.
func (cached *entry) isReplacedBy(listed version) bool {
	return cached != nil && listed.Exists() && listed.Fingerprint != cached.Fingerprint
}

// isReplacedMarker reports whether path is a commit marker that this worker has shown as another version than listed.
func (e *Engine) isReplacedMarker(path object.Path, listed version) bool {
	cached, _ := e.entries.markers.Get(path)
	return cached.isReplacedBy(listed)
}

// findReplacedMarkers returns the markers in granted that a replica must omit, so that their next lookup reads the store.
func (e *Engine) findReplacedMarkers(w *watch, granted span.Set, entries object.Entries) (replaced span.Set) {
	var listed *snapshot
	for _, cached := range collectValues(&e.entries.markers, granted) {
		if listed == nil {
			listed = indexEntries(getRoot(w.Prefix), entries)
		}
		if cached.isReplacedBy(listed.findVersion(cached.path)) {
			replaced.Add(span.OfPath(cached.path))
		}
	}
	return replaced
}

// addReplacedMarkers makes the old markers of next recent if this worker has shown other versions, and returns them.
// next is the listing of bounds, and is not shared yet.
func (e *Engine) addReplacedMarkers(next *snapshot, bounds span.Span) (paths []object.Path) {
	for _, cached := range collectValues(&e.entries.markers, span.Set{bounds}) {
		if !next.recentMarkers.Contains(cached.path) && cached.isReplacedBy(next.findVersion(cached.path)) {
			paths = append(paths, cached.path)
			next.recentMarkers.Add(span.OfPath(cached.path))
		}
	}
	return paths
}

// rememberSyncedMarkers keeps later listings from repeating the syncs of paths, which the listing next has caused. Their
// entries take its versions, and are expired. A version that was shown since listedAt can be the later one, and stays.
func (e *Engine) rememberSyncedMarkers(next *snapshot, paths []object.Path, listedAt clock.Time) {
	for _, path := range paths {
		cached, _ := e.entries.markers.Get(path)
		if listed := next.findVersion(path); cached.isReplacedBy(listed) {
			if shownAt := cached.shownAt.Load(); clock.Time(shownAt) < listedAt {
				e.entries.set(path, listed).shownAt.Store(shownAt)
			}
		}
	}
}
