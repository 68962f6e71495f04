package coherence

import (
	"math/bits"
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// flight is the miss of one path, which concurrent lookups share. It registers, asks the holders of the views that
// contain the path, reads the store if they have no answer, and runs a round.
type flight struct {
	path         object.Path
	hash         uint64
	hint         any
	demand       scheduler.Demand
	waiters      []*lookup
	registration *registration
	createdAt    clock.Time
	// asked is the watches whose holders have been asked, and awaited is those whose running fetch has been waited for.
	asked, awaited []*watch
	// request is not nil while the store is being read.
	request scheduler.Handle
	isEnded bool
}

func (e *Engine) startFlight(f *flight) {
	f.hash, f.createdAt, f.registration = f.path.Hash(), e.network.Now(), e.retainRegistration(getDirectory(f.path))
	e.flights.Set(f.path, f)
	// The view of an ancestor can answer without a registration of the path's own directory.
	e.searchViews(f, true, func() {
		e.activateRegistration(f.registration, func(err error) { // R2
			if err != nil {
				e.failFlight(f, err)
				return
			}
			e.searchViews(f, true, func() { e.readStore(f) })
		})
	})
}

func (f *flight) addWaiter(l *lookup) {
	f.waiters = append(f.waiters, l)
	if bits.OnesCount(uint(len(f.waiters))) == 1 {
		f.demand.Class, f.demand.Weight = min(f.demand.Class, l.demand.Class), float64(len(f.waiters))
		if f.request != nil {
			f.request.SetDemand(f.demand)
		}
	}
}

// isAbandoned reports whether f has had waiters, and all of them were cancelled.
func (f *flight) isAbandoned() bool {
	return len(f.waiters) > 0 && !slices.ContainsFunc(f.waiters, func(l *lookup) bool { return l.done != nil })
}

// recordMiss tells the planner of f, unless a view would not have saved its store request.
func (e *Engine) recordMiss(f *flight) {
	switch hint, ok := f.hint.(FetchHint); {
	case ok && hint.NeedsStore() && !e.isTombstone(e.entries.byPath[f.path], e.network.Now()):
	case ok && hint.IsLatencyBound():
		e.planner.RecordMiss(f.path, LatencyBoundMiss)
	default:
		e.planner.RecordMiss(f.path, LookupMiss)
	}
}

// isAnsweredByReplica reports whether every lookup of f's path is now a hit.
func (e *Engine) isAnsweredByReplica(f *flight) bool {
	now := e.network.Now()
	found, r := e.findInReplicas(f.path, f.hash, now)
	return r != nil && (found.Exists() || !e.config.ListingsOmitKeys && e.isTombstone(e.entries.byPath[f.path], now))
}

func (e *Engine) readStore(f *flight) {
	if e.isAnsweredByReplica(f) || f.isAbandoned() {
		e.abortFlight(f)
		return
	}
	isCovered := false
	for w := range e.openWatchTree.Containing(f.path) {
		isCovered = isCovered || e.isLive(w) && w.extent.Contains(f.path)
	}
	if !isCovered {
		e.recordMiss(f)
	}
	e.submitObservation(f)
}

func (e *Engine) submitObservation(f *flight) {
	f.request = e.host.SubmitObserve(f.path, f.hint, f.demand, func(result scheduler.ObserveResult, err error) {
		f.request = nil
		// The hint is one waiter's. A store can refuse its GET, as of an archived object, and answer the HEAD of the others.
		if isRefusal(err) && f.hint != nil && !f.isEnded {
			f.hint = nil
			e.submitObservation(f)
			return
		}
		if err != nil {
			e.failFlight(f, err)
			return
		}
		// A view that has opened meanwhile probably has the same version, and a round would make the path dirty there.
		e.searchViews(f, false, func() { e.handleResponse(f, &result, result.Payload == nil) })
	})
}

// handleResponse ends f with result. isOrdered means that its payload may be shown beside a replica's version (R17).
func (e *Engine) handleResponse(f *flight, result *scheduler.ObserveResult, isOrdered bool) {
	now := e.network.Now()
	if found, r := e.findInReplicas(f.path, f.hash, now); r != nil && found.Fingerprint == result.Version && e.network.HoldsLeases(now) {
		if !isOrdered {
			e.SetFloors(f.path, result, func(err error) {
				if err != nil || f.isEnded {
					e.failFlight(f, err)
				} else {
					e.handleResponse(f, result, true)
				}
			})
			return
		}
		e.network.CountEvent("replica_confirmed")
		e.finishFlight(f, result.StartedAt, found, result.Payload)
		return
	}
	directory, isMarker := e.config.Markers.MatchPath(f.path)
	if !isMarker || !e.needsMarkerSync(f, result, now) {
		e.runFlightRound(f, result)
		return
	}
	e.network.CountEvent("marker_synced")
	e.syncPrefix(directory, false, func(err error) { // R14
		if err != nil || f.isEnded {
			e.failFlight(f, err)
			return
		}
		e.recordSyncedMarker(f.path, result.Version, result.Date, now)
		e.runFlightRound(f, result) // The sync's floor conflicts with the response, which is therefore not cached.
	})
}

// needsMarkerSync reports whether the directory of f's commit marker must be synced before result is shown (R14).
// A restore can keep an old Last-Modified, so any version is new if this worker has seen another one, or none, in its place.
func (e *Engine) needsMarkerSync(f *flight, result *scheduler.ObserveResult, now clock.Time) bool {
	previous, r := e.findInReplicas(f.path, f.hash, now)
	isKnown := r != nil
	if cached := e.entries.byPath[f.path]; !isKnown && cached != nil {
		previous, isKnown = cached.version, true
	}
	if isKnown && result.Version.Exists() && previous.Fingerprint != result.Version {
		return true
	}
	return !e.isMarkerSynced(f.path, result.Version, now) && result.Version.IsModifiedWithin(e.getMarkerAge(result.StartedAt), result.Date)
}

func (e *Engine) runFlightRound(f *flight, result *scheduler.ObserveResult) {
	shown := version{result.Version, result.StorageClass}
	r := &round{names: span.Set{span.OfPath(f.path)}, isOwnPath: true, startedAt: result.StartedAt}
	r.response = newPathSnapshot(f.path, shown)
	e.addWatchedHolders(r)
	e.runRound(r, func(_ clock.Time, err error) {
		if err != nil || f.isEnded {
			e.failFlight(f, err)
			return
		}
		if len(r.conflicts) == 0 { // R4
			e.entries.cache(f.path, shown, result.StartedAt.Add(e.timing.Staleness))
		}
		e.finishFlight(f, result.StartedAt, shown, result.Payload)
		e.enforceMemoryLimit()
	})
}

// endFlight passes each waiter that arrived before startedAt to answer (R4), and serves the others again.
func (e *Engine) endFlight(f *flight, startedAt clock.Time, answer func(*lookup)) {
	if f.isEnded {
		return
	}
	f.isEnded = true
	e.flights.Delete(f.path)
	e.releaseReference(f.registration)
	if f.request != nil {
		f.request.Cancel()
	}
	for _, l := range f.waiters {
		if l.done != nil && l.arrivedAt < startedAt {
			answer(l)
		}
	}
	for _, l := range f.waiters {
		if l.done != nil {
			e.serveLookup(l)
		}
	}
}

// finishFlight shows a version that was current at some time after startedAt.
func (e *Engine) finishFlight(f *flight, startedAt clock.Time, shown version, payload any) {
	e.endFlight(f, startedAt, func(l *lookup) {
		if l.isClient && !shown.Exists() || shown.Exists() && e.isMarkerKey(f.path.Key()) {
			cached := e.entries.set(f.path, shown)
			cached.shownAt.Store(int64(e.network.Now())) // R13, R14
			if e.isMarkerKey(f.path.Key()) {
				e.entries.markers.Set(cached.path, cached)
			}
		}
		l.finish(shown, payload, nil)
	})
}

// failFlight fails only the lookups that are older than the flight, because the error can be older than the others.
func (e *Engine) failFlight(f *flight, err error) {
	e.endFlight(f, f.createdAt, func(l *lookup) { l.finish(version{}, nil, err) })
}

func (e *Engine) abortFlight(f *flight) { e.endFlight(f, 0, nil) }

// abortLostFlights keeps every flight's path owned since before the flight started (R1).
func (e *Engine) abortLostFlights() {
	for _, f := range e.flights.Values() {
		if e.network.IsStopped() || !e.ownership.ownsPath(f.hash) {
			e.abortFlight(f)
		}
	}
}

// fetchForWaitingFlights fetches the share of a new view if misses in its extent wait for the store.
func (e *Engine) fetchForWaitingFlights(w *watch) {
	if waiting := collectValues(&e.flights, w.extent); len(waiting) > 0 && w.fetch == nil && w.replica == nil {
		e.fetchPath(w, waiting[0], func(*version) {})
	}
}

// answerFlightsFromReplicas cancels the store requests in names that replicas have made unnecessary.
func (e *Engine) answerFlightsFromReplicas(names span.Set) {
	for _, f := range collectValues(&e.flights, names) {
		hint, _ := f.hint.(FetchHint)
		if f.request != nil && (hint == nil || !hint.NeedsStore()) && e.isAnsweredByReplica(f) {
			e.network.CountEvent("miss_answered_by_replica")
			e.abortFlight(f)
		}
	}
}
