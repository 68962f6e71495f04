package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// publication is a commit marker that was served or acknowledged.
type publication struct {
	directory object.Path
	// event runs from the start of the marker's write to the end of the request that served it.
	event Event
}

// publishLocked treats a commit marker that the event served has returned or written as a sync of its directory, from the start of
// the first write that can have produced it. ok is false for any other path.
func (c *Checker) publishLocked(path object.Path, served Event) (published publication, ok bool) {
	directory, isMarker := c.config.Markers.MatchPath(path)
	if !isMarker || served.Version == Absent || c.config.SkipsPublication {
		return published, false
	}
	history := c.getPathLocked(path)
	index := slices.IndexFunc(history.versions, func(state *versionState) bool { return state.matchesVersion(served.Version) })
	if index < 0 {
		return published, false
	}
	marker, event := history.versions[index], served
	event.Kind, event.Start, event.Marker = KindMarker, marker.write.Start, history.path
	if !marker.isPublished {
		marker.isPublished = true
		for _, other := range c.getPathsUnderLocked(directory, "") {
			c.paths[other].sync(event)
		}
	}
	return publication{directory, event}, true
}

func (s *versionState) matchesVersion(served Version) bool {
	return s.write.Version == served || (served == Present && s.write.Version != Absent)
}

// findReplacement returns the write that had replaced the version of served in the store before since. isReplaced is
// false if the store can have held that version later, or never did.
func (h *pathHistory) findReplacement(served Event, since time.Duration) (replacement Event, isReplaced bool) {
	for _, state := range h.versions {
		if !state.matchesVersion(served.Version) {
			continue
		}
		if state.overwritten.at >= since {
			return Event{}, false
		}
		replacement, isReplaced = state.overwritten.proof, true
	}
	return replacement, isReplaced
}

// checkFirstRequestLocked requires that a first lookup or listing serves path absent only if the store can have lacked it
// during the request.
func (c *Checker) checkFirstRequestLocked(path object.Path, served Event) {
	if served.Version != Absent {
		return
	}
	if write, isReplaced := c.getPathLocked(path).findReplacement(served, served.Start); isReplaced {
		summary := fmt.Sprintf("the first %s served the path absent after it had been written", served.Kind)
		c.reportLocked(Violation{Promise: P6, Path: path.Clone(), Summary: summary, Timeline: []Event{write, served}})
	}
}

// EndFirstRead is EndRead for a path that no other client has sent a stat or read for.
func (r Request) EndFirstRead(path object.Path, version Version) {
	r.end(KindRead, version, func(event Event) {
		r.checker.checkFirstRequestLocked(path, event)
		r.checker.recordServedLocked(path, event)
		r.checker.publishLocked(path, event)
	})
}

// MarkFirst declares that no other client has sent a listing, stat or read under the listed directory, whose files are
// all new. The first page must then omit none of them.
func (l *Listing) MarkFirst() { l.isFirst = true }

func (l *Listing) publishMarkersLocked(entries []Entry, page Event) {
	l.publications = nil
	for _, entry := range entries {
		if _, isMarker := l.checker.config.Markers.MatchKey(entry.Name); !isMarker {
			continue
		}
		page.Version = entry.Version
		published, ok := l.checker.publishLocked(object.NewPath(l.prefix.Bucket(), entry.Name), page)
		if ok {
			l.publications = append(l.publications, published)
		}
	}
}

// checkOrderLocked checks P6 for one path that the current page lists or omits.
func (l *Listing) checkOrderLocked(path object.Path, served Event) {
	c := l.checker
	if l.isFirst {
		c.checkFirstRequestLocked(path, served)
	}
	if _, isMarker := c.config.Markers.MatchPath(path); isMarker {
		return
	}
	for _, published := range l.publications {
		if !path.HasPrefix(published.directory) {
			continue
		}
		if write, isReplaced := c.getPathLocked(path).findReplacement(served, published.event.Start); isReplaced {
			summary := fmt.Sprintf("%v was listed beside a commit marker that was written after its replacement", served.Version)
			timeline := []Event{write, published.event, served}
			c.reportLocked(Violation{Promise: P6, Path: path.Clone(), Summary: summary, Timeline: timeline})
			return
		}
	}
}
