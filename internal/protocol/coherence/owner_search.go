package coherence

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
)

// search asks the servers of the views that contain the path of a flight, newest first, until a replica has the path.
// Except for R18, none of it affects safety.
type search struct {
	*flight
	// mayAnswer means that a version from a view server ends the flight.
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
func (o *owner) searchViews(f *flight, mayAnswer bool, next func()) {
	if mayAnswer && f.isStrict {
		next()
		return
	}
	s := &search{flight: f, mayAnswer: mayAnswer, next: next}
	o.continueSearch(s, false)
	if s.isRunning() {
		deadline := f.getArrivalTime().Add(o.timing.MaxWait / 2)
		o.network.StartScaledTimer(max(deadline.Sub(o.network.Now()), o.timing.Margin/2), s.isRunning, s.finish)
	}
}

func (f *flight) getArrivalTime() clock.Time {
	if len(f.waiters) > 0 {
		return f.waiters[0].arrivedAt
	}
	return f.createdAt
}

// shouldWaitForServer is false for the view of a listing once f has waited for another view server in vain. Overlapping listings
// keep replacing each other's views, so f would wait for one after another, before and after a takeover.
func (o *owner) shouldWaitForServer(f *flight, w *watch, now clock.Time) bool {
	isFirst := len(f.asked)+len(f.awaited) == 0
	return w.getPolicy().ExpectsLookups || isFirst || now.Sub(f.getArrivalTime()) < o.network.ScaleTimeout(o.timing.Margin/4)
}

// continueSearch asks one more view server. It goes on after the deadline, since a view server can still answer before the store.
//
// A view server can wait for its LIST while another view has the path, so the others are then asked as a hedge. The flight
// does not wait for a hedge, and so never for one LIST after another. In a congested ring, every miss would hedge.
func (o *owner) continueSearch(s *search, isHedge bool) {
	if s.isEnded {
		return
	}
	now, candidateCount := o.network.Now(), 0
	var newest *watch
	for w := range o.sharer.findOpenWatchesAt(s.path) {
		switch {
		case !w.extent.Contains(s.path):
		case w.replica.hasPath(s.path, s.hash, now):
			s.finish()
			return
		case o.isLive(w) && !slices.Contains(s.asked, w):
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
	isPending, shouldWait := true, o.shouldWaitForServer(s.flight, newest, now)
	o.queryServer(s.flight, newest, func(served *version) {
		isPending = false
		if served != nil && s.mayAnswer && !s.isStrict { // R18
			o.network.CountEvent("miss_answered_by_holder")
			o.finishFlight(s.flight, now, *served, nil)
		}
		o.continueSearch(s, isHedge)
	})
	if candidateCount > 1 && !o.network.IsCongested() {
		o.network.StartScaledTimer(o.timing.Margin/16, func() bool { return isPending }, func() { o.continueSearch(s, true) })
	}
	if !isHedge && !shouldWait {
		s.finish()
	}
}

// queryServer is fetchPath, except that it first waits for the fetch of another miss that can bring the path of f.
func (o *owner) queryServer(f *flight, w *watch, done func(*version)) {
	if !slices.Contains(f.awaited, w) && w.waitForMissFetch(func() { done(nil) }) {
		f.awaited = append(f.awaited, w)
		return
	}
	f.asked = append(f.asked, w)
	o.sharer.fetchPath(w, f, done)
}
