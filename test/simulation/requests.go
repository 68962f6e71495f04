package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/coherence"
	"github.com/loxbridge/ringcache/internal/ring"
	storescheduler "github.com/loxbridge/ringcache/internal/store/scheduler"
)

// request is one call into a node.
type request struct {
	name      string
	path      object.Path
	arrivedAt time.Duration
	// reset tells the caller that the process has exited.
	reset func()
}

// serveFunc starts a request at p, and passes its error to reply. If that is nil, check passes the result to the oracle.
type serveFunc func(p *process, reply func(err error, check func(arrivedAt time.Duration)))

// operation is a request with its routing.
type operation struct {
	name  string
	path  object.Path
	hash  uint64
	serve serveFunc
	// reply is the latest successful reply to a stat or a listing.
	reply *readReply
	// withRouting returns the operation for a worker that can redirect it. It is nil unless that is a stat or a listing.
	withRouting func(object.ListRouting) operation
}

type readReply struct {
	version object.Fingerprint
	page    object.ListPage
	// next is the position after page.
	next listingPosition
}

// errConnection is a refused or reset connection.
var errConnection = errors.New("connection refused or reset")

// callWorker sends one request to w, and calls done at most once. No link fault cuts clients off, so they also reach
// the workers that the ring has removed.
func (s *simulation) callWorker(w *worker, o operation, done func(error)) {
	s.schedule(nil, s.drawLatency(), func() {
		p := w.process
		if p == nil {
			if !w.isPoweredOff {
				done(errConnection)
			}
			return
		}
		r := &request{name: o.name, path: o.path, arrivedAt: s.now, reset: func() {
			if !w.isPoweredOff {
				done(errConnection)
			}
		}}
		p.requests = append(p.requests, r)
		p.runEvent(func() { p.serveRequest(r, o, done) })
	})
}

func (p *process) serveRequest(r *request, o operation, done func(error)) {
	s := p.s
	r.arrivedAt = s.now
	if s.trace != nil {
		s.tracef("%s: %s %q arrives", p.id, o.name, o.path.Key())
	}
	if o.name == "listing" {
		s.countListing(o.path, 1)
	}
	o.serve(p, func(err error, check func(time.Duration)) {
		if p.hasExited {
			return
		}
		index := slices.Index(p.requests, r)
		if index < 0 {
			s.failf("%s answered a %s of %q twice", p.id, o.name, o.path)
			return
		}
		p.requests = slices.Delete(p.requests, index, index+1)
		if s.trace != nil {
			s.tracef("%s: %s %q from %v returns error %v", p.id, o.name, o.path.Key(), r.arrivedAt, err)
		}
		if err == nil {
			s.checkedCount++
			check(r.arrivedAt)
		} else {
			s.recordFailure(r)
		}
		s.schedule(nil, s.drawLatency(), func() { done(err) })
	})
}

// newStat returns a stat, or with isRead a read, whose body must be that of the version served.
func (s *simulation) newStat(k *keyHistory, isRead bool) operation {
	return s.newLookup(k, isRead, false)
}

// newLookup is newStat for a strict request too.
func (s *simulation) newLookup(k *keyHistory, isRead, isStrict bool) operation {
	return s.newRoutedLookup(k, isRead, isStrict, object.ViaOwner, new(readReply))
}

func (s *simulation) newRoutedLookup(k *keyHistory, isRead, isStrict bool, routing object.ListRouting, result *readReply) operation {
	withRouting := func(routing object.ListRouting) operation {
		return s.newRoutedLookup(k, isRead, isStrict, routing, result)
	}
	return operation{name: "stat", path: k.path, hash: k.path.Hash(), reply: result, withRouting: withRouting, serve: func(p *process, reply func(error, func(time.Duration))) {
		syncedSince := k.explicitlySyncedSince
		finish := func(served object.Fingerprint, _ object.StorageClass, payload storescheduler.Payload, err error) {
			reply(err, func(arrivedAt time.Duration) {
				if isStrict {
					s.checkStrict(k, served, arrivedAt, "stat")
				}
				s.checkServed(k, served, arrivedAt, "stat")
				if payload != nil && payload.GetVersion() != served {
					s.failf("P4: a read of %q returns %s with the body of %+v", k.key, describeVersion(served), payload)
				}
				s.checkLookupOrder(k, served, arrivedAt)
				if s.config.checksAttributes && routing != object.ViaViewServer {
					p.checkAttributes(k)
					p.checkFinalAttributes(k, syncedSince)
				}
				result.version = served
				if s.trace != nil {
					s.tracef("  returns %s", describeVersion(served))
				}
			})
		}
		var hint *storescheduler.ObserveHint
		if isRead {
			hint = &storescheduler.ObserveHint{NeedsData: true}
		}
		if routing == object.ViaViewServer {
			served, redirect := p.node.Coherence.LookUpInViews(k.path, object.Caller{IsStrict: isStrict}, p.clock.read(s.now))
			finish(served, 0, nil, s.countViewAnswer("stat_at_view_server", redirect))
		} else if isStrict {
			p.node.Coherence.LookupStrictly(k.path, hint, storescheduler.Priority{}, finish)
		} else if served, class, ok := p.node.Coherence.TryLookup(k.path, p.clock.read(s.now)); ok {
			finish(served, class, nil, nil)
		} else {
			p.node.Coherence.Lookup(k.path, hint, storescheduler.Priority{}, finish)
		}
	}}
}

func (s *simulation) newSync(k *keyHistory, isRemoval bool) operation {
	return operation{name: "sync", path: k.path, hash: k.path.Hash(), serve: func(p *process, reply func(error, func(time.Duration))) {
		finish := p.startPathSync(k)
		p.node.Coherence.Sync(k.path, isRemoval, func(err error) {
			finish()
			reply(err, func(arrivedAt time.Duration) {
				s.recordSync(k, arrivedAt, isRemoval)
				k.explicitlySyncedSince = max(k.explicitlySyncedSince, arrivedAt)
			})
		})
	}}
}

// newRevealedSync returns the sync that follows a store response about k, which a client has just received.
func (s *simulation) newRevealedSync(k *keyHistory) operation {
	shown, shownAt := k.getLatest(), s.now
	revealed := coherence.Revelation{Path: k.path, IsRemoval: !shown.Exists(), IsAbsent: !shown.Exists()}
	return operation{name: "sync", path: k.path, hash: k.path.Hash(), serve: func(p *process, reply func(error, func(time.Duration))) {
		finish := p.startPathSync(k)
		p.node.Coherence.SyncRevealed(revealed, storescheduler.Priority{}, func(err error) {
			finish()
			reply(err, func(arrivedAt time.Duration) {
				s.recordSync(k, arrivedAt, revealed.IsRemoval)
				k.explicitlySyncedSince = max(k.explicitlySyncedSince, arrivedAt)
				last := len(k.versions) - 1
				if shown.Exists() && !k.getLatest().Exists() {
					last--
				}
				if k.versions[last].writtenAt <= shownAt { // Otherwise the owner can have read a later version.
					s.recordMarker(k, shown, shownAt)
				}
			})
		})
	}}
}

func (s *simulation) newPrefixSync(prefix string) operation {
	path := object.NewPath(bucket, prefix)
	return operation{name: "prefix sync", path: path, hash: path.Hash(), serve: func(p *process, reply func(error, func(time.Duration))) {
		p.node.Coherence.SyncPrefix(path, func(err error) {
			reply(err, func(arrivedAt time.Duration) {
				for _, k := range s.store.getKeysUnder(prefix) {
					s.recordSync(k, arrivedAt, true)
					k.explicitlySyncedSince = max(k.explicitlySyncedSince, arrivedAt)
				}
			})
		})
	}}
}

// newPageRead returns the request for the page after position.
func (s *simulation) newPageRead(position listingPosition) operation {
	return s.newRoutedPageRead(position, object.ViaOwner, new(readReply))
}

func (s *simulation) newRoutedPageRead(position listingPosition, routing object.ListRouting, result *readReply) operation {
	withRouting := func(routing object.ListRouting) operation { return s.newRoutedPageRead(position, routing, result) }
	hash, err := position.request.Hash()
	if err != nil {
		s.failf("P5: the continuation token of %+v is rejected: %v", position.request, err)
	}
	request, name := position.request, "listing"
	request.Routing = routing
	if position.request.IsInternal {
		name = "internal listing" // The oracle does not count it as a client's.
	}
	return operation{name: name, path: position.request.Prefix, hash: hash, reply: result, withRouting: withRouting, serve: func(p *process, reply func(error, func(time.Duration))) {
		finish := func(page object.ListPage, err error) {
			reply(err, func(arrivedAt time.Duration) {
				if s.trace != nil {
					s.tracef("  %+v returns %s", position, describeEntries(page.Entries))
				}
				result.page, result.next = page, position
				s.checkPage(&result.next, page, arrivedAt)
			})
		}
		hit, ok := p.node.Coherence.TryList(request, p.clock.read(s.now))
		if hit.RecordUse != nil {
			s.schedule(p, s.drawLatency(), hit.RecordUse)
		}
		switch {
		case !ok:
			p.node.Coherence.List(request, storescheduler.Priority{}, finish)
		case routing == object.ViaViewServer:
			finish(hit.Page, s.countViewAnswer("page_at_view_server", hit.Redirect))
		default:
			finish(hit.Page, s.countViewAnswer("page_hit", hit.Redirect))
		}
	}}
}

func (s *simulation) newFirstPage(request object.ListRequest) operation {
	return s.newPageRead(newListingPosition(request))
}

// router sends requests to their owners. It keeps its ring until a request fails, however old that ring is.
type router struct {
	s    *simulation
	ring *ring.Ring
	// process is the worker that the router belongs to, or nil for a client's.
	process *process
}

const (
	// attemptTimeout is when a router sends a request again although the last attempt may still be answered.
	attemptTimeout = 3 * time.Second
	minRetryDelay  = 20 * time.Millisecond
)

// findOwner returns the machine at the owner's address, or nil.
func (r *router) findOwner(hash uint64) *worker {
	// Like a real client, it asks one endpoint after another for a ring.
	workers := r.s.workers
	for offset, first := 0, r.s.random.IntN(len(workers)); r.ring == nil && offset < len(workers); offset++ {
		if p := workers[(first+offset)%len(workers)].process; p != nil && !p.node.Network.IsStopped() {
			r.ring = p.node.Network.Ring
		}
	}
	if r.ring == nil {
		return nil
	}
	return r.s.workersByAddress[r.ring.GetOwner(hash).Address]
}

// route repeats o until it succeeds or deadline passes, then calls done once.
func (r *router) route(o operation, deadline time.Duration, done func(error)) {
	s, isDone, attemptCount := r.s, false, 0
	var attempt func()
	attempt = func() {
		attemptCount++
		number := attemptCount
		finish := func(err error) {
			if isDone || (err != nil && number != attemptCount) {
				return
			}
			isDone = err == nil || s.now >= deadline
			if isDone {
				s.schedule(r.process, 0, func() { done(err) })
				return
			}
			if typed, ok := errors.AsType[*object.Error](err); ok && s.hasRecovered && !errors.Is(err, object.ErrNotOwner) {
				s.failf("a %s of %q failed in a healthy cluster: %v", o.name, o.path, typed)
			}
			r.ring = nil
			attemptCount++
			s.schedule(r.process, minRetryDelay<<min(number/2, 4), attempt)
		}
		if owner := r.findOwner(o.hash); isDone {
			return
		} else if owner == nil {
			finish(errConnection)
		} else {
			s.callWorker(owner, o, finish)
			s.schedule(nil, attemptTimeout, func() { finish(errConnection) })
		}
	}
	attempt()
}
