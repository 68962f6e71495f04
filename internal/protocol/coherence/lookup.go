package coherence

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// FetchHint is a hint that describes the lookup's caller.
type FetchHint interface {
	// NeedsStore reports whether the store request also fetches bytes or attributes that the caller needs.
	NeedsStore() bool
	// IsLatencyBound reports whether the caller sends its next request as soon as this one has finished.
	IsLatencyBound() bool
}

// LookupCallback receives a version, which is the zero value for an absent path. payload is that of a store request
// which started after the lookup arrived and returned this version, or nil.
type LookupCallback func(version object.Fingerprint, class object.StorageClass, payload any, err error)

type lookup struct {
	path   object.Path
	hint   any
	demand scheduler.Demand
	// isClient is false for the dirty name of a page, and for the condition of a mutation.
	isClient  bool
	arrivedAt clock.Time
	// done is nil once the lookup is answered.
	done func(version, any, error)
}

// errCancelled answers a request whose client has left.
var errCancelled = object.ErrUnavailable.Withf("the request was cancelled")

func (l *lookup) finish(shown version, payload any, err error) {
	if done := l.done; done != nil {
		l.done = nil
		done(shown, payload, err)
	}
}

// Lookup calls done, now or in a later event, with the version of path that a client may be shown. If that takes a store
// request, hint and demand are passed to it. cancel fails the lookup, and drops the store request if no other needs it.
func (e *Engine) Lookup(path object.Path, hint any, demand scheduler.Demand, done LookupCallback) (cancel func()) {
	return e.startLookup(&lookup{path: path, hint: hint, demand: demand, isClient: true}, done)
}

// GuessVersion is Lookup for the condition of a mutation. No client sees the result, so it leaves no tombstone, and can
// be a cached absence that has none (R13).
func (e *Engine) GuessVersion(path object.Path, demand scheduler.Demand, done LookupCallback) (cancel func()) {
	return e.startLookup(&lookup{path: path, demand: demand}, done)
}

func (e *Engine) startLookup(l *lookup, done LookupCallback) (cancel func()) {
	l.arrivedAt = e.network.Now()
	l.done = func(shown version, payload any, err error) { done(shown.Fingerprint, shown.StorageClass, payload, err) }
	e.serveLookup(l)
	return func() {
		l.finish(version{}, nil, errCancelled)
		f, ok := e.flights.Get(l.path)
		if ok && f.request != nil && f.isAbandoned() {
			e.abortFlight(f)
		}
	}
}

func (e *Engine) serveLookup(l *lookup) {
	hash := l.path.Hash()
	e.waitForOwnership(hash, e.ownership.ownsPath, l.arrivedAt.Add(e.network.RequestTimeout), func(now clock.Time, err error) { // R1
		if err != nil || l.done == nil {
			l.finish(version{}, nil, err)
			return
		}
		f, hasFlight := e.flights.Get(l.path)
		switch shown, needsRefresh, ok := e.showCached(l.path, hash, l.isClient, now); {
		case ok:
			if needsRefresh {
				e.entries.byPath[l.path].isRefreshing = true
			}
			if needsRefresh && !hasFlight {
				e.network.CountEvent("entry_refreshed")
				e.startFlight(&flight{
					path: l.path, demand: scheduler.Demand{Class: scheduler.ClassRefresh, Deadline: now.Add(e.timing.Margin)},
				})
			}
			l.finish(shown, nil, nil)
		case hasFlight:
			f.addWaiter(l)
		case e.flights.Len() >= policy.MaxFlightCount:
			l.finish(version{}, nil,
				object.ErrThrottled.Withf("%d store requests are already waiting on this worker", policy.MaxFlightCount))
		default:
			e.startFlight(&flight{path: l.path, hint: l.hint, demand: l.demand, waiters: []*lookup{l}})
		}
	})
}

// statRequest asks an owner for the versions of the dirty names of a page (R12).
type statRequest struct {
	Paths []object.Path
}

type statReply struct {
	Versions []version
}

var statMethod = peer.Method[statRequest, statReply]{Name: "stat"}

func (e *Engine) handleStat(_ peer.Worker, request *statRequest, reply func(*statReply, error)) {
	versions := make([]version, len(request.Paths))
	finish := peer.Join(len(request.Paths), func(err error) { reply(&statReply{versions}, err) })
	for index, path := range request.Paths {
		e.serveLookup(&lookup{path: path, arrivedAt: e.network.Now(), done: func(shown version, _ any, err error) {
			versions[index] = shown
			finish(err)
		}})
	}
}
