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
	path     object.Path
	hint     any
	priority scheduler.Demand
	// isClient is false for the dirty name of a page, and for the condition of a mutation.
	isClient  bool
	arrivedAt clock.Time
	// done is nil once the lookup is answered.
	done func(version, any, error)
}

// errCancelled answers a request whose client has left.
var errCancelled = object.ErrUnavailable.Withf("the request was cancelled")

func (l *lookup) finish(served version, payload any, err error) {
	if done := l.done; done != nil {
		l.done = nil
		done(served, payload, err)
	}
}

func (o *owner) lookUp(path object.Path, hint any, priority scheduler.Demand, done LookupCallback) (cancel func()) {
	return o.startLookup(&lookup{path: path, hint: hint, priority: priority, isClient: true}, done)
}

func (o *owner) guessVersion(path object.Path, priority scheduler.Demand, done LookupCallback) (cancel func()) {
	return o.startLookup(&lookup{path: path, priority: priority}, done)
}

func (o *owner) startLookup(l *lookup, done LookupCallback) (cancel func()) {
	l.arrivedAt = o.network.Now()
	l.done = func(served version, payload any, err error) {
		done(served.Fingerprint, served.StorageClass, payload, err)
	}
	o.serveLookup(l)
	return func() {
		l.finish(version{}, nil, errCancelled)
		f, ok := o.flights.Get(l.path)
		if ok && f.request != nil && f.isAbandoned() {
			o.abortFlight(f)
		}
	}
}

func (o *owner) serveLookup(l *lookup) {
	hash := l.path.Hash()
	o.waitForOwnership(hash, o.ownership.ownsPath, l.arrivedAt.Add(o.network.RequestTimeout), func(now clock.Time, err error) { // R1
		if err != nil || l.done == nil {
			l.finish(version{}, nil, err)
			return
		}
		f, hasFlight := o.flights.Get(l.path)
		switch served, needsRefresh, ok := o.serveCached(l.path, hash, l.isClient, now); {
		case ok:
			if needsRefresh {
				o.entries.byPath[l.path].isRefreshing = true
			}
			if needsRefresh && !hasFlight {
				o.network.CountEvent("entry_refreshed")
				o.startFlight(&flight{
					path: l.path, priority: scheduler.Demand{Class: scheduler.ClassRefresh, Deadline: now.Add(o.timing.Margin)},
				})
			}
			l.finish(served, nil, nil)
		case hasFlight:
			f.addWaiter(l)
		case o.flights.Len() >= policy.MaxFlightCount:
			l.finish(version{}, nil,
				object.ErrThrottled.Withf("%d store requests are already waiting on this worker", policy.MaxFlightCount))
		default:
			o.startFlight(&flight{path: l.path, hint: l.hint, priority: l.priority, waiters: []*lookup{l}})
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

func (o *owner) handleStat(_ peer.Worker, request *statRequest, reply func(*statReply, error)) {
	versions := make([]version, len(request.Paths))
	finish := peer.Join(len(request.Paths), func(err error) { reply(&statReply{versions}, err) })
	for index, path := range request.Paths {
		o.serveLookup(&lookup{path: path, arrivedAt: o.network.Now(), done: func(served version, _ any, err error) {
			versions[index] = served
			finish(err)
		}})
	}
}
