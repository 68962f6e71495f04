package coherence

import (
	"maps"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// This file compares listings with the commit markers that this worker has served as their owner (R14). A restore can keep
// an old Last-Modified, so only the difference reveals it.

// isReplacedBy reports whether listed is present, and another version than that of cached, which can be nil.
func (cached *entry) isReplacedBy(listed version) bool {
	return cached != nil && listed.Exists() && listed.Fingerprint != cached.Fingerprint
}

// isReplacedMarker reports whether path is a commit marker that this worker has served as another version than listed.
func (o *owner) isReplacedMarker(path object.Path, listed version) bool {
	cached, _ := o.entries.markers.Get(path)
	return cached.isReplacedBy(listed)
}

// findReplacedMarkers returns the markers in granted that a replica must omit, so that their next lookup reads the store.
func (o *owner) findReplacedMarkers(w *watch, granted span.Set, entries object.Entries) (replaced span.Set) {
	var listed *snapshot
	for _, cached := range collectValues(&o.entries.markers, granted) {
		if listed == nil {
			listed = indexEntries(getRoot(w.Prefix), entries)
		}
		if cached.isReplacedBy(listed.findVersion(cached.path)) {
			replaced.Add(span.OfPath(cached.path))
		}
	}
	return replaced
}

// addReplacedMarkers makes the old markers of next recent if this worker has served other versions, and returns them.
// next is the listing of bounds, and is not shared yet.
func (o *owner) addReplacedMarkers(next *snapshot, bounds span.Span) (paths []object.Path) {
	for _, cached := range collectValues(&o.entries.markers, span.Set{bounds}) {
		if !next.recentMarkers.Contains(cached.path) && cached.isReplacedBy(next.findVersion(cached.path)) {
			paths = append(paths, cached.path)
			next.recentMarkers.Add(span.OfPath(cached.path))
		}
	}
	return paths
}

// rememberSyncedMarkers keeps later listings from repeating the syncs of paths, which the listing next has caused. Their
// entries take its versions, and are expired. A version that was served since listedAt can be the later one, and stays.
func (o *owner) rememberSyncedMarkers(next *snapshot, paths []object.Path, listedAt clock.Time) {
	for _, path := range paths {
		cached, _ := o.entries.markers.Get(path)
		if listed := next.findVersion(path); cached.isReplacedBy(listed) {
			if servedAt := cached.servedAt.Load(); clock.Time(servedAt) < listedAt {
				o.entries.set(path, listed).servedAt.Store(servedAt)
			}
		}
	}
}

// syncMarkers syncs each directory of paths, which are commit markers in listed, once. It can call done at once.
func (o *owner) syncMarkers(listed *snapshot, paths []object.Path, done func(error)) {
	now, byDirectory := o.network.Now(), map[object.Path][]object.Path{}
	for _, path := range paths {
		directory, _ := o.config.Markers.MatchPath(path)
		byDirectory[directory] = append(byDirectory[directory], path)
	}
	finish := peer.Join(len(byDirectory), done)
	for _, directory := range slices.Sorted(maps.Keys(byDirectory)) {
		o.rounds.syncPrefix(directory, false, func(err error) {
			for index := 0; err == nil && index < len(byDirectory[directory]); index++ {
				path := byDirectory[directory][index]
				o.recordSyncedMarker(path, listed.findVersion(path).Fingerprint, listed.date, now)
			}
			finish(err)
		})
	}
}

// equalWritePeriod bounds the time between the starts of two writes with one Last-Modified. It is that header's resolution,
// plus the assumed disagreement between the clocks of the store's servers.
const equalWritePeriod = time.Second + 100*time.Millisecond

// syncedMarker is the latest version of a commit marker whose directory this worker has synced.
type syncedMarker struct {
	version object.Fingerprint
	// seenAt is a time at which the store had already returned version.
	seenAt clock.Time
	// isFinal means that a sync has started after every write that can have this fingerprint did.
	isFinal bool
}

// isMarkerSynced reports whether served, a version of the marker at path, needs no further sync of its directory (R14).
func (o *owner) isMarkerSynced(path object.Path, served object.Fingerprint, now clock.Time) bool {
	synced, _ := o.syncedMarkers.get(path, now)
	return synced.isFinal && synced.version == served
}

// recordSyncedMarker follows a sync of a marker's directory that started at syncedAt, after a store response whose Date is
// date. A later write of equal bytes can get the same fingerprint, and must publish the directory too (R14).
func (o *owner) recordSyncedMarker(path object.Path, served object.Fingerprint, date int64, syncedAt clock.Time) {
	now := o.network.Now()
	synced, _ := o.syncedMarkers.get(path, now)
	if synced.version != served {
		synced = syncedMarker{version: served, seenAt: syncedAt}
	}
	synced.isFinal = synced.isFinal || !served.IsModifiedWithin(0, date) || syncedAt.Sub(synced.seenAt) > clock.AddDrift(equalWritePeriod)
	o.syncedMarkers.set(path, synced, now)
}
