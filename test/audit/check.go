package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// never is later than every recorded time. Times are durations since the start of the process.
const never = time.Duration(math.MaxInt64)

type interval struct{ start, end time.Duration }

type outcome uint8

const (
	unknown outcome = iota // may be applied at any later time, so it is the last write of its key, except in abandonWrites
	applied
	rejected // the error proves that it was not applied
)

// write is one mutation. The writes of a key never overlap, so their index is their order in the store.
type write struct {
	interval
	etag     string // empty for a delete
	size     int64
	seed     uint64
	isDirect bool
	outcome  outcome
	// lacksSeedHeader is true for the interfaces that cannot set user metadata.
	lacksSeedHeader bool
	isFromPython    bool
	// isUnfinished is true for an overwrite on a mount, whose close does not prove that the writer has finished.
	isUnfinished bool
	// isRefusedAsImmutable needs an immutable rule as its explanation.
	isRefusedAsImmutable bool
}

// An observation's version is the index of a write, or one of these.
const (
	absent           = -1
	directoryListed  = -2 // the key was served without a version, as the only one under a common prefix or by a mount
	directoryOmitted = -3
)

// observation is what one answer returned for one key.
type observation struct {
	interval
	version     int32
	isFromStore bool
	// hasContent is true for a read whose body arrived in full.
	hasContent bool
	// isPythonRead is true for an open or a read, but not a stat or a listing, by the Python package.
	isPythonRead bool
	source       *string
}

// history is the record of one key. writes[0] is its initial absence, and syncs has only those that succeeded.
type history struct {
	writes       []write
	syncs        []interval
	observations []observation
	// publications run from the start of the write of a commit marker above the key until it was served or acknowledged.
	publications []interval
	// lostResponses are the periods in which an S3 endpoint can have sent a response that the client did not get.
	lostResponses []interval
	// lostPythonReads are the periods in which the Python package can have read a version that the audit did not get.
	lostPythonReads []interval
	refusedDeletes  []refusedDelete
	// rules is nil if the key has always had the staleness bound.
	rules []rulePeriod
}

type violation struct{ promise, detail string }

// getVisibleTime returns the time from which no request may serve a version older than w, and the promise that says so.
func (h *history) getVisibleTime(w *write, isFromStore bool, stalenessBound time.Duration) (time.Duration, string) {
	switch {
	case w.outcome != applied:
		return never, ""
	case isFromStore:
		return w.end, "P1"
	case !w.isDirect:
		return w.end, "P2"
	}
	visibleAt := w.end + stalenessBound
	if h.rules != nil { // The time depends on the request, so applyRules finds it.
		visibleAt = never
	}
	for _, sync := range h.syncs {
		if sync.start > w.end {
			visibleAt = min(visibleAt, sync.end)
		}
	}
	promise := "P3"
	for _, published := range h.publications {
		if published.start > w.end && published.end < visibleAt {
			visibleAt, promise = published.end, "P6"
		}
	}
	return visibleAt, promise
}

// findVersion returns the least index from minIndex on whose write can explain o, or -1.
func (h *history) findVersion(o *observation, minIndex int) int {
	for index := minIndex; index < len(h.writes) && h.writes[index].start <= o.end; index++ {
		w := &h.writes[index]
		isMatch := int(o.version) == index
		if o.version < 0 {
			isMatch = (w.etag != "") == (o.version == directoryListed)
		}
		if isMatch && w.outcome != rejected {
			return index
		}
	}
	return -1
}

// bound says that a request which starts after time returns the write at index or a later one.
type bound struct {
	time   time.Duration
	index  int
	reason string
}

// bounds holds, for each index, the earliest bound with that index or a greater one, so it is sorted by time.
type bounds []bound

func (b bounds) add(added bound) {
	for index := added.index; index > 0 && added.time < b[index].time; index-- {
		b[index] = added
	}
}

func (b bounds) find(start time.Duration) bound {
	count, _ := slices.BinarySearchFunc(b[1:], start, func(other bound, start time.Duration) int { return cmp.Compare(other.time, start) })
	return b[count]
}

func newBounds(writeCount int) bounds {
	b := slices.Repeat(bounds{{time: never}}, writeCount)
	b[0].time = 0
	return b
}

// findViolations assigns each observation the oldest version that can explain it. That constrains later observations
// least, so an observation without one has none under any assignment.
func (h *history) findViolations(stalenessBound time.Duration) (violations []violation) {
	visible, stored, served := newBounds(len(h.writes)), newBounds(len(h.writes)), newBounds(len(h.writes))
	for index := range h.writes {
		visibleAt, promise := h.getVisibleTime(&h.writes[index], false, stalenessBound)
		visible.add(bound{visibleAt, index, promise})
		visibleAt, promise = h.getVisibleTime(&h.writes[index], true, stalenessBound)
		stored.add(bound{visibleAt, index, promise})
	}
	slices.SortFunc(h.observations, func(a, b observation) int { return cmp.Compare(a.start, b.start) })
	for i := range h.observations {
		o := &h.observations[i]
		required, previous := h.applyRules(visible.find(o.start), o, stalenessBound), served.find(o.start)
		if o.isFromStore {
			required = stored.find(o.start)
		} else if latest := stored.find(o.start); isStrictSource(*o.source) && latest.index > required.index {
			required = bound{latest.time, latest.index, "strict read"}
		} else if o.version == directoryListed {
			previous = bound{} // a directory can outlast a direct delete that a stat has served
		}
		index := h.findVersion(o, max(required.index, previous.index))
		if index >= 0 {
			if !o.isFromStore && o.version >= absent {
				served.add(bound{o.end, index, *o.source})
			}
			continue
		}
		answer := fmt.Sprintf("%s from %v to %v returned version %d", *o.source, o.start, o.end, o.version)
		switch {
		case h.findVersion(o, 0) < 0:
			violations = append(violations, violation{"P5", answer + ", which was rejected or not yet written"})
		case h.findVersion(o, required.index) < 0:
			violations = append(violations, violation{required.reason, fmt.Sprintf("%s, but version %d (%+v) was due at %v", answer, required.index, h.writes[required.index], required.time)})
		default:
			violations = append(violations, violation{"P2", fmt.Sprintf("%s, but %s had served version %d at %v", answer, previous.reason, previous.index, previous.time)})
		}
	}
	return violations
}
