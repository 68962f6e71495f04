package coherence

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// LookupCallback receives a version, which is the zero value for an absent path. payload is that of a store request
// which started after the lookup arrived and returned this version, or nil.
type LookupCallback func(version object.Fingerprint, class object.StorageClass, payload scheduler.Payload, err error)

type lookup struct {
	path     object.Path
	hint     *scheduler.ObserveHint
	priority scheduler.Priority
	// isClient is false for the dirty name of a page, and for the condition of a mutation.
	isClient bool
	// isStrict means that only a store request which starts after arrivedAt may answer (R18).
	isStrict  bool
	arrivedAt clock.Time
	// done is nil once the lookup is answered.
	done func(version, scheduler.Payload, error)
}

// errCancelled answers a request whose client has left.
var errCancelled = object.ErrUnavailable.Withf("the request was cancelled")

func (l *lookup) finish(served version, payload scheduler.Payload, err error) {
	if done := l.done; done != nil {
		l.done = nil
		done(served, payload, err)
	}
}

func (o *owner) lookUp(path object.Path, hint *scheduler.ObserveHint, priority scheduler.Priority, done LookupCallback) (cancel func()) {
	return o.startLookup(&lookup{path: path, hint: hint, priority: priority, isClient: true}, done)
}

func (o *owner) lookUpStrictly(path object.Path, hint *scheduler.ObserveHint, priority scheduler.Priority, done LookupCallback) (cancel func()) {
	return o.startLookup(&lookup{path: path, hint: hint, priority: priority, isClient: true, isStrict: true}, done)
}

func (o *owner) guessVersion(path object.Path, priority scheduler.Priority, done LookupCallback) (cancel func()) {
	return o.startLookup(&lookup{path: path, priority: priority}, done)
}

func (o *owner) startLookup(l *lookup, done LookupCallback) (cancel func()) {
	l.arrivedAt = o.network.Now()
	l.done = func(served version, payload scheduler.Payload, err error) {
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
		var served version
		var needsRefresh, isHit bool
		l.isStrict = l.isStrict || o.rules.FindRule(l.path).IsStrict()
		if !l.isStrict { // R18
			served, needsRefresh, isHit = o.serveCached(l.path, hash, l.isClient, now)
		}
		switch {
		case isHit:
			if needsRefresh {
				o.entries.byPath[l.path].isRefreshing = true
			}
			if needsRefresh && !hasFlight {
				o.network.CountEvent("entry_refreshed")
				o.startFlight(&flight{
					path: l.path, priority: scheduler.Priority{Class: scheduler.ClassRefresh, Deadline: now.Add(o.timing.Margin)},
				})
			}
			l.finish(served, nil, nil)
		case hasFlight:
			f.addWaiter(l)
		case o.flights.Len() >= policy.MaxFlightCount:
			l.finish(version{}, nil,
				object.ErrThrottled.Withf("%d store requests are already waiting on this worker", policy.MaxFlightCount))
		default:
			o.startFlight(&flight{path: l.path, hint: l.hint, priority: l.priority, waiters: []*lookup{l}, isStrict: l.isStrict})
		}
	})
}

// statRequest asks an owner for the versions of the dirty names of a page (R12).
type statRequest struct {
	Paths []object.Path
	// SetsWatermarks is as in sliceRequest.
	SetsWatermarks bool
}

type statReply struct {
	Versions []version
}

var statMethod = peer.Method[statRequest, statReply]{Name: "stat"}

func (o *owner) handleStat(_ peer.Worker, request *statRequest, reply func(*statReply, error)) {
	versions := make([]version, len(request.Paths))
	finish := peer.Join(len(request.Paths), func(err error) { reply(&statReply{versions}, err) })
	for index, path := range request.Paths {
		l := &lookup{path: path, arrivedAt: o.network.Now(), done: func(served version, _ scheduler.Payload, err error) {
			versions[index] = served
			finish(err)
		}}
		if !request.SetsWatermarks {
			o.serveLookup(l)
			continue
		}
		o.setWatermarks(path, nil, func(err error) { // R17
			if err != nil {
				finish(err)
			} else {
				o.serveLookup(l)
			}
		})
	}
}
