package coherence

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
)

// search asks the holders of the views that contain the path of a flight, newest first, until a replica has the path.
// Except for R14, none of it affects safety.
type search struct {
	*flight
	// mayAnswer means that a version from a holder ends the flight.
	mayAnswer bool
	// next continues the flight. It is nil once the search has ended.
	next func()
}

func (s *search) isRunning() bool { return s.next != nil && !s.isEnded }

func (s *search) finish() {
	if next := s.next; s.isRunning() {
		s.next = nil
		next()
	}
}

// searchViews calls next unless the flight ends first. All searches of a flight have one deadline, because one new view
// can follow another. It dates from the arrival of the first lookup, which can have waited for a takeover or an earlier
// flight. A search that starts later still gets the time for a fetch.
func (e *Engine) searchViews(f *flight, mayAnswer bool, next func()) {
	s := &search{flight: f, mayAnswer: mayAnswer, next: next}
	e.continueSearch(s, false)
	if s.isRunning() {
		deadline := f.getArrivalTime().Add(e.timing.MaxWait / 2)
		e.network.StartScaledTimer(max(deadline.Sub(e.network.Now()), e.timing.Margin/2), s.isRunning, s.finish)
	}
}

func (f *flight) getArrivalTime() clock.Time {
	if len(f.waiters) > 0 {
		return f.waiters[0].arrivedAt
	}
	return f.createdAt
}

// shouldWaitForHolder is false for the view of a listing once f has waited for another holder in vain. Overlapping listings
// keep replacing each other's views, so f would wait for one after another, before and after a takeover.
func (e *Engine) shouldWaitForHolder(f *flight, w *watch, now clock.Time) bool {
	isFirst := len(f.asked)+len(f.awaited) == 0
	return w.IsRangeSync || isFirst || now.Sub(f.getArrivalTime()) < e.network.ScaleTimeout(e.timing.Margin/4)
}

// continueSearch asks one more holder. It goes on after the deadline, since a holder can still answer before the store.
//
// A holder can wait for its LIST while another view has the path, so the others are then asked as a hedge. The flight
// does not wait for a hedge, and so never for one LIST after another. In a congested ring, every miss would hedge.
func (e *Engine) continueSearch(s *search, isHedge bool) {
	if s.isEnded {
		return
	}
	now, candidateCount := e.network.Now(), 0
	var newest *watch
	for w := range e.openWatchTree.Containing(s.path) {
		switch {
		case !w.extent.Contains(s.path):
		case w.replica.hasPath(s.path, s.hash, now):
			s.finish()
			return
		case e.isLive(w) && !slices.Contains(s.asked, w):
			candidateCount++
			if newest == nil || w.recordedAt > newest.recordedAt {
				newest = w
			}
		}
	}
	if newest == nil {
		if !isHedge {
			s.finish()
		}
		return
	}
	isPending, shouldWait := true, e.shouldWaitForHolder(s.flight, newest, now)
	e.askHolder(s.flight, newest, func(shown *version) {
		isPending = false
		if shown != nil && s.mayAnswer && !e.isReplacedMarker(s.path, *shown) { // R14
			e.network.CountEvent("miss_answered_by_holder")
			e.finishFlight(s.flight, now, *shown, nil)
		}
		e.continueSearch(s, isHedge)
	})
	if candidateCount > 1 && !e.network.IsCongested() {
		e.network.StartScaledTimer(e.timing.Margin/16, func() bool { return isPending }, func() { e.continueSearch(s, true) })
	}
	if !isHedge && !shouldWait {
		s.finish()
	}
}

// askHolder is fetchPath, except that it first waits for the fetch of another miss that can bring the path of f.
func (e *Engine) askHolder(f *flight, w *watch, done func(*version)) {
	if w.fetch != nil && w.fetch.isForMiss && !slices.Contains(f.awaited, w) && (w.replica != nil || len(w.fetch.names) > 0) {
		f.awaited = append(f.awaited, w)
		w.fetch.waiters = append(w.fetch.waiters, func() { done(nil) })
		return
	}
	f.asked = append(f.asked, w)
	e.fetchPath(w, f, done)
}
