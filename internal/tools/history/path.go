package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// never is later than every time, and adding a duration to it does not overflow.
	never = time.Duration(math.MaxInt64 / 2)
	// retainedVersionCount versions outlive their use, so that a violation can say why one may not be served.
	retainedVersionCount = 16
	// timelineWriteCount bounds the later writes in a timeline.
	timelineWriteCount = 4
)

// deadline is the time after which a request that starts may not serve a version, with the event that proves it.
type deadline struct {
	at    time.Duration
	proof Event
}

func (d *deadline) lower(at time.Duration, proof Event) {
	if at < d.at {
		*d = deadline{at, proof}
	}
}

// versionState is what is known about one write. Every time is an upper bound, and only decreases.
type versionState struct {
	write Event
	// By appliedAt the store had applied the write. By visibleAt the cache served it or a newer one.
	appliedAt, visibleAt time.Duration
	// firstServed is the first request that can only have served this write.
	firstServed Event
	// overwritten binds the store, and the cache one staleness later. superseded binds the cache.
	overwritten, superseded deadline
	// retired is superseded by an acknowledgment or a sync only. It binds directories, which have no version to serve.
	retired deadline
	// isPublished means that the version is a commit marker whose directory has been treated as synced.
	isPublished bool
}

// pathHistory holds the versions of one path in the order in which their writes started.
//
// Write A precedes write B if A was applied before B started, or if A was visible before a request that served B
// started. Once B is known to be visible, no request that starts later may serve A.
type pathHistory struct {
	path           object.Path
	policies       *policyHistory
	isMarker       bool
	versions       []*versionState
	pruneThreshold int
}

func newPathHistory(path object.Path, policies *policyHistory) *pathHistory {
	h := &pathHistory{path: path, policies: policies, pruneThreshold: 2 * retainedVersionCount}
	initial := h.addVersion(Event{Kind: KindInitial})
	initial.appliedAt, initial.visibleAt = 0, 0
	return h
}

func (h *pathHistory) addVersion(write Event) *versionState {
	state := &versionState{write: write, appliedAt: never, visibleAt: never}
	state.overwritten.at, state.superseded.at, state.retired.at = never, never, never
	h.versions = append(h.versions, state)
	return state
}

// getExpiry returns the time after which a request like served may not start and serve state, not even as a directory.
func (h *pathHistory) getExpiry(state *versionState, served Event) time.Duration {
	served.Version = state.write.Version
	return min(state.retired.at, state.overwritten.at+h.getStaleness(served, state.overwritten.at))
}

// isObsolete reports whether no request that starts at start or later may serve state, under any later rule.
func (h *pathHistory) isObsolete(state *versionState, start time.Duration) bool {
	listableUntil := min(state.retired.at, state.overwritten.at+h.policies.stalenessBound)
	return listableUntil < start && !h.canServe(state, Event{Kind: KindRead, Version: state.write.Version, Start: start})
}

// prune drops the versions that no request that started at oldestStart or later may serve.
func (h *pathHistory) prune(oldestStart time.Duration) {
	if len(h.versions) < h.pruneThreshold {
		return
	}
	firstRetained := h.versions[max(len(h.versions)-retainedVersionCount, 0)].write.Start
	h.versions = slices.DeleteFunc(h.versions, func(state *versionState) bool {
		return state.write.Start < firstRetained && h.isObsolete(state, oldestStart)
	})
	h.pruneThreshold = len(h.versions) + retainedVersionCount
}

func (h *pathHistory) acknowledge(written *versionState) {
	write := written.write
	written.appliedAt = min(written.appliedAt, write.End)
	if write.Kind == KindWrite {
		written.visibleAt = min(written.visibleAt, write.End)
	}
	for _, earlier := range h.versions {
		if earlier.appliedAt < write.Start {
			earlier.overwritten.lower(write.End, write)
			if write.Kind == KindWrite {
				earlier.superseded.lower(write.End, write)
				earlier.retired.lower(write.End, write)
			}
		}
	}
}

func (h *pathHistory) reject(rejected *versionState) *Violation {
	h.versions = slices.DeleteFunc(h.versions, func(state *versionState) bool { return state == rejected })
	if rejected.appliedAt == never {
		return nil
	}
	summary := fmt.Sprintf("%v was served, but its write failed with an error that says it was not applied",
		rejected.write.Version)
	return &Violation{Promise: P5, Path: h.path, Summary: summary, Timeline: []Event{rejected.write, rejected.firstServed}}
}

func (h *pathHistory) sync(event Event) {
	for _, state := range h.versions {
		if state.appliedAt < event.Start {
			state.visibleAt = min(state.visibleAt, event.End)
		}
		if state.overwritten.at < event.Start {
			state.superseded.lower(event.End, event)
			state.retired.lower(event.End, event)
		}
	}
}

func (h *pathHistory) canServe(state *versionState, served Event) bool {
	if served.Kind == KindStoreRead {
		return state.write.Version == served.Version && served.Start < state.overwritten.at
	}
	return state.write.Version == served.Version && served.Start < state.superseded.at && served.Start < h.getExpiry(state, served)
}

// isDue reports whether the request served had to see the write of state, or a later one.
func (h *pathHistory) isDue(state *versionState, served Event) bool {
	return state.visibleAt < served.Start || state.appliedAt+h.getStaleness(served, state.appliedAt) < served.Start
}

// recordServed handles a request that served a version. Several writes can have that version, as every delete does.
func (h *pathHistory) recordServed(served Event) *Violation {
	var first *versionState
	candidateCount := 0
	for _, state := range h.versions {
		if h.canServe(state, served) {
			first = cmp.Or(first, state)
			candidateCount++
		}
	}
	if first == nil {
		return h.explain(served)
	}
	appliedAt, visibleAt := served.End, served.End
	if candidateCount == 1 {
		if first.firstServed.End == 0 {
			first.firstServed = served
		}
		first.appliedAt = min(first.appliedAt, served.End)
		if served.Kind != KindStoreRead {
			first.visibleAt = min(first.visibleAt, served.End)
		}
		appliedAt, visibleAt = first.appliedAt, first.visibleAt
	}
	// Only a write that precedes every candidate is known to be replaced.
	for _, other := range h.versions {
		switch {
		case h.canServe(other, served):
		case served.Kind == KindStoreRead:
			if other.appliedAt < served.Start {
				other.overwritten.lower(appliedAt, served)
			}
		case other.appliedAt < first.write.Start, h.isDue(other, served):
			other.overwritten.lower(appliedAt, served)
			other.superseded.lower(visibleAt, served)
		}
	}
	return nil
}

// checkPresence handles a request that reported that the path exists, but not its version.
func (h *pathHistory) checkPresence(served Event) *Violation {
	lastWritten := served
	for _, state := range h.versions {
		if state.write.Version != Absent {
			lastWritten.Version = state.write.Version
			if h.canServe(state, lastWritten) {
				return nil
			}
		}
	}
	return h.explain(lastWritten)
}

// canExist reports whether page may list a directory because of this path.
func (h *pathHistory) canExist(page Event) bool {
	return slices.ContainsFunc(h.versions, func(state *versionState) bool {
		return state.write.Version != Absent && page.Start < h.getExpiry(state, page)
	})
}

// explain describes why no write justifies served, starting from the last write of its version.
func (h *pathHistory) explain(served Event) *Violation {
	violation := &Violation{Promise: P5, Path: h.path, Timeline: []Event{served}}
	index := len(h.versions) - 1
	for index >= 0 && h.versions[index].write.Version != served.Version {
		index--
	}
	if index < 0 {
		violation.Summary = fmt.Sprintf("%v was served, which was never written or was replaced long ago", served.Version)
		index = max(len(h.versions)-timelineWriteCount, 0)
	} else {
		var proof Event
		violation.Promise, violation.Summary, proof = h.findCause(h.versions[index], served)
		violation.Timeline = append(violation.Timeline, proof)
	}
	for _, state := range h.versions[index:min(index+1+timelineWriteCount, len(h.versions))] {
		violation.Timeline = append(violation.Timeline, state.write)
	}
	slices.SortFunc(violation.Timeline, func(a, b Event) int { return cmp.Compare(a.Start, b.Start) })
	violation.Timeline = slices.CompactFunc(violation.Timeline, func(a, b Event) bool {
		return a.Start == b.Start && a.Kind == b.Kind
	})
	return violation
}

func (h *pathHistory) findCause(stale *versionState, served Event) (promise Promise, summary string, proof Event) {
	proof = stale.superseded.proof
	switch {
	case served.Kind == KindStoreRead:
		return P1, fmt.Sprintf("the store holds %v after a later write was acknowledged or served",
			served.Version), stale.overwritten.proof
	case served.Start < stale.superseded.at:
		summary = fmt.Sprintf("%v was served %v after the store replaced it",
			served.Version, (served.Start - stale.overwritten.at).Round(time.Millisecond))
		return P3, summary, stale.overwritten.proof
	case proof.Kind == KindSync || proof.Kind == KindPrefixSync:
		return P3, fmt.Sprintf("%v was served although the store had replaced it before a sync", served.Version), proof
	case proof.Kind == KindMarker:
		return P6, fmt.Sprintf("%v was served although the store had replaced it before a visible commit marker",
			served.Version), proof
	case proof.Kind == KindWrite:
		return P2, fmt.Sprintf("%v was served after a later write was acknowledged", served.Version), proof
	}
	return P2, fmt.Sprintf("%v was served after the newer %v had been served", served.Version, proof.Version), proof
}
