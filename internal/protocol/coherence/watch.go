package coherence

import (
	"iter"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
)

// ViewInfo describes a view to other workers.
type ViewInfo struct {
	Holder   peer.Worker
	Sequence uint64
	object.Section
	// IsRangeSync is false for a view that was opened for a listing.
	IsRangeSync bool `cbor:",omitempty"`
	// IsShared means that the owners should fetch their shares before a miss does.
	IsShared bool `cbor:",omitempty"`
	// HasExtent means that End is final and that the following fields are set. Otherwise the section contains the extent.
	HasExtent      bool     `cbor:",omitempty"`
	ListedPrefixes []string `cbor:",omitempty"`
	EntryCount     int      `cbor:",omitempty"`
}

// getPublished returns what a home records of the view.
func (info *ViewInfo) getPublished() ViewInfo {
	return ViewInfo{Holder: info.Holder, Sequence: info.Sequence, Section: info.Section, IsRangeSync: info.IsRangeSync}
}

// coverage is a view's description with the paths that follow from it.
type coverage struct {
	ViewInfo
	bounds span.Span
	extent span.Set
}

func newCoverage(info ViewInfo) coverage {
	var listed span.Set
	for _, prefix := range info.ListedPrefixes {
		listed.Add(span.OfPrefix(info.GetPath(prefix)))
	}
	bounds := span.OfSection(info.Section)
	return coverage{info, bounds, span.Set{bounds}.Subtract(listed)}
}

// selectRevoked returns the part of names that concerns the view. Only a removal can make a listed common prefix dirty (R4).
func (c *coverage) selectRevoked(names span.Set, isRemoval bool) span.Set {
	if isRemoval {
		return names.Intersect(c.bounds)
	}
	return names.Intersect(c.extent...)
}

type viewID struct {
	Holder   ring.Incarnation
	Sequence uint64
}

// watch is a sharer's record of a view, which can be its own.
type watch struct {
	coverage
	holder       *watchedHolder
	registration *registration
	node         *span.Node[*watch] // nil once the watch is removed
	openNode     *span.Node[*watch] // nil once the watch is closed
	recordedAt   clock.Time
	// closedAt is when this worker learned that the view is withdrawn, or 0.
	closedAt clock.Time
	// expiresAt is the view's expiry by the latest reply, and pollAt is when the holder is asked again. shareAt is
	// the earliest time of the next poll for the share.
	expiresAt, pollAt, shareAt clock.Time
	// usedAt is the latest forwarded listing or report of hits.
	usedAt clock.Time
	// hasListings means that a listing has been forwarded, which no replica can answer.
	hasListings bool
	// splitKeys are those of a range-sync view with listings, or nil. Without any, it would be reopened page after page.
	splitKeys []string
	// extentBytes is this watch's part of the Engine's.
	extentBytes int64
	// isWidened means that extent is the view's whole range. Such a watch has no replica, which would hold the real extent.
	isWidened bool
	// unreportedCount is the saved misses of dropped replicas.
	unreportedCount int
	// isProven and isShared are as in viewStatus.
	isProven, isShared bool

	replica *replica
	fetch   *fetch
	// reopeningWaiters are the listings that wait for the replacement of a departed holder's view.
	reopeningWaiters []func()
}

// isLive reports whether the view can still be asked for anything.
func (e *Engine) isLive(w *watch) bool { return w.closedAt == 0 && !e.network.HasLeft(w.Holder) }

func (e *Engine) needsSplitKeys(w *watch) bool {
	return w.hasListings && w.IsRangeSync && w.splitKeys == nil && w.EntryCount > e.config.PageSize
}

// recordWatch adds a watch, or narrows it to the view's extent. It returns nil if this worker does not share the directory.
func (e *Engine) recordWatch(info *ViewInfo) *watch {
	id := info.getID()
	w := e.watches[id]
	switch {
	case w == nil:
		r, ok := e.registrations.Get(getDirectory(info.Prefix))
		if !ok {
			return nil
		}
		w = &watch{registration: r, recordedAt: e.network.Now(), isProven: !info.IsRangeSync || info.IsShared}
		e.watches[id] = w
		e.addToPolls(info.Holder, w)
	case w.HasExtent || !info.HasExtent:
		return w
	default:
		e.watchTree.Remove(w.node)
		e.removeOpenNode(w)
	}
	w.coverage = newCoverage(*info)
	if w.Holder.Incarnation != e.network.Self.Incarnation { // else the view's size includes it
		limited := e.limitExtent(&w.coverage)
		w.extent, w.isWidened, w.extentBytes = limited, len(limited) < len(w.extent), countExtentBytes(limited)
		e.extentBytes += w.extentBytes
	}
	w.ListedPrefixes, w.node = nil, e.watchTree.Insert(w.bounds, w)
	if w.closedAt == 0 {
		w.openNode = e.openWatchTree.Insert(w.bounds, w)
	}
	return w
}

func (e *Engine) removeOpenNode(w *watch) {
	if w.openNode != nil {
		e.openWatchTree.Remove(w.openNode)
		w.openNode = nil
	}
}

// closeWatch records that the view is withdrawn. The watch stays for the store requests in progress (R11).
func (e *Engine) closeWatch(w *watch) {
	if w != nil && w.closedAt == 0 {
		w.closedAt = e.network.Now()
		e.removeOpenNode(w)
		e.dropReplica(w)
		e.endedWatches.push(w)
	}
}

func (e *Engine) removeWatch(w *watch) {
	if w.node != nil {
		e.dropReplica(w)
		e.watchTree.Remove(w.node)
		e.removeOpenNode(w)
		delete(e.watches, w.getID())
		e.splitKeyBytes -= countKeyBytes(w.splitKeys)
		e.extentBytes -= w.extentBytes
		w.node, w.closedAt = nil, e.network.Now()
	}
}

// endDepartedWatches starts the last staleness of the watches whose holders have departed (R9).
func (e *Engine) endDepartedWatches() {
	for _, holder := range e.holders.Values() {
		if holder.hasDeparted || e.network.GetDepartureTime(holder.Worker) == 0 {
			continue
		}
		holder.hasDeparted = true
		for _, w := range holder.watches {
			e.endedWatches.push(w)
			e.reopenOrphanedView(w)
		}
	}
}

// FindViews iterates over the watched views that overlap bounds and can answer query, by start. It includes those
// of holders that have just left, because they are being reopened.
func (e *Engine) FindViews(query object.Query, bounds span.Span, isBackward bool) iter.Seq[*ViewInfo] {
	watches := e.watchTree.Overlapping(bounds)
	if isBackward {
		watches = e.watchTree.OverlappingBackward(bounds)
	}
	return func(yield func(*ViewInfo) bool) {
		for w := range watches {
			canAnswer := w.Query == query || w.Delimiter == "" && query.Prefix.HasPrefix(w.Prefix)
			departedAt := e.network.GetDepartureTime(w.Holder)
			isOpen := w.closedAt == 0 && (departedAt == 0 || e.network.Now().Sub(departedAt) < 2*e.timing.Lead || w.replica != nil && e.network.Now() < w.expiresAt)
			if canAnswer && isOpen && !yield(&w.ViewInfo) {
				return
			}
		}
	}
}
