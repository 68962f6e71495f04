package coherence

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// view is the listing of one section at its holder.
type view struct {
	coverage
	registration *registration
	node         *span.Node[*view] // nil once the view is closed

	snapshot   *snapshot
	owners     ownerIndex
	expiresAt  clock.Time // 0 while there is no snapshot
	dirty      span.Set
	revokers   []target
	recipients []*recipientGroup
	// update is the LIST or round in progress, or nil (R6).
	update      *update
	publication publication
	// isOpened means that the first round has finished.
	isOpened bool

	viewPolicy
}

// viewStart finds the view that continues a listing, or a range sync, at a key.
type viewStart struct {
	object.Query
	key         string
	isRangeSync bool
}

// update is one listing of a view, with its round.
type update struct {
	lister
	createdAt clock.Time
	// waiters run when the round has finished, or with the error that ended the update.
	waiters []func(error)
	// clientCount is the waiters that stand for a client's request.
	clientCount int
	// isAnswerable means that the round has revoked the whole extent, except what was clean and unchanged.
	isAnswerable bool
	snapshot     *snapshot
	markerSync   markerSync
}

// errViewReplaced ends an update whose waiters should start again without the view.
var errViewReplaced = errors.New("the view is being replaced")

// openView registers (R2), publishes (R3) and lists a new view.
func (e *Engine) openView(request *OpenRequest, demand scheduler.Demand) *view {
	e.lastSequence++
	info := ViewInfo{Holder: e.network.GetSelf(), Sequence: e.lastSequence, Section: request.Section}
	info.IsRangeSync, info.IsShared = request.IsRangeSync, request.IsShared
	v := &view{
		coverage: newCoverage(info), registration: e.retainRegistration(getDirectory(info.Prefix)),
		viewPolicy: e.newViewPolicy(request),
	}
	if settled := e.network.Settled; settled != nil {
		v.publication = publication{Directory: v.registration.directory, Epoch: settled.Epoch}
	}
	v.node, v.dirty, v.registration.views = e.viewTree.Insert(v.bounds, v), span.Set{v.bounds}, append(v.registration.views, v)
	e.views.Set(v.Sequence, v)
	e.viewsByStart[viewStart{v.Query, v.Start, v.IsRangeSync}] = v
	e.idleViews.push(v)
	e.setViewSize(v, estimateViewBytes(&request.Plan), request.ExpectedCount)
	u := e.newUpdate(v, request.Plan, demand)
	// The update ends in a later event, so the caller can add waiters.
	e.activateRegistration(v.registration, func(err error) {
		if err != nil || v.update != u {
			e.closeView(v, err)
			return
		}
		publication := &publishRequest{v.registration.directory, &info}
		publishMethod.CallOwner(e.network, v.registration.hash, publication, e.network.NewDeadline(), func(reply *publishReply, err error) {
			if err != nil || v.update != u {
				e.closeView(v, err)
				return
			}
			startRound := func(next *snapshot) {
				if v.update != u {
					return
				}
				info := info
				info.End, info.HasExtent, info.ListedPrefixes, info.EntryCount = u.plan.End, true, next.listedPrefixes, next.countEntries()
				e.viewTree.Remove(v.node)
				v.coverage = newCoverage(info)
				v.node, v.dirty = e.viewTree.Insert(v.bounds, v), span.Set{v.bounds}
				r := &round{names: v.extent, startedAt: u.startedAt, isOpening: true}
				r.addTargets(reply.Sharers...) // R4
				for _, revoker := range v.revokers {
					r.addTargets(revoker.Worker)
				}
				v.revokers = nil
				e.addWatchedHolders(r)
				e.runViewRound(v, r, next, span.Set{v.bounds})
			}
			e.listView(v, func(next *snapshot, _ span.Set) {
				if v.IsShared {
					e.batchRound(func() { startRound(next) })
				} else {
					startRound(next)
				}
			})
		})
	})
	return v
}

func (e *Engine) newUpdate(v *view, plan Plan, demand scheduler.Demand) *update {
	v.update = &update{
		lister: lister{
			host: e.host, pageSize: e.config.PageSize, plan: plan, demand: demand, shortPageTimeout: e.network.RequestTimeout / 4,
		},
		createdAt: e.network.Now(), isAnswerable: true,
	}
	return v.update
}

// listView runs the LISTs of v's update, and passes their snapshot to apply, with the paths that have changed.
func (e *Engine) listView(v *view, apply func(next *snapshot, changed span.Set)) {
	u := v.update
	u.start(func(err error) {
		if err != nil {
			e.failListing(v, err)
			return
		}
		pages, section, previous, owners, placement := u.takePages(), u.plan.Section, v.snapshot, v.owners, e.network.Settled
		markerAge, isRangeSync := e.getMarkerAge(u.startedAt), v.IsRangeSync
		var next *snapshot
		var changed span.Set
		var changedMarkers []object.Path
		finish := func(err error) {
			switch {
			case v.update != u:
			case err != nil:
				e.failListing(v, err)
			case previous != nil && (section.End != v.End || !slices.Equal(next.listedPrefixes, v.ListedPrefixes)): // R6
				e.replaceOutgrownView(v, next)
			default:
				v.owners = owners
				apply(next, changed)
			}
		}
		e.host.Compute(func() {
			next, err = newSnapshot(section, pages, e.config.Markers, markerAge)
			if err == nil && previous != nil {
				changed, owners = compareSnapshots(previous, next, owners)
				changedMarkers = next.addChangedMarkers(previous, changed, e.config.Markers)
			} else if err == nil && isRangeSync {
				owners = owners.moveTo(placement, next)
			}
		}, func() {
			if err == nil && v.update == u {
				changedMarkers = append(changedMarkers, e.addReplacedMarkers(next, v.bounds)...)
			}
			if len(changedMarkers) == 0 || v.update != u {
				finish(err)
				return
			}
			// Their owners can lack the earlier versions, and would then take them for old markers.
			e.network.CountEvent("changed_markers_synced")
			e.syncMarkers(next, changedMarkers, func(err error) { // R14
				if err == nil {
					e.rememberSyncedMarkers(next, changedMarkers, u.startedAt)
				}
				finish(err)
			})
		})
	})
}

// failListing ends an update before its round, which leaves an open view as it was.
func (e *Engine) failListing(v *view, err error) {
	if v.snapshot == nil {
		e.closeView(v, err)
		return
	}
	v.retryAt = e.network.Now().Add(e.timing.Margin)
	e.finishUpdate(v, err)
}

// refreshView lists an open view again (R6). It has no update in progress.
func (e *Engine) refreshView(v *view, demand scheduler.Demand) {
	e.network.CountEvent("view_refreshed")
	u := e.newUpdate(v, e.planRefresh(v.Section, v.snapshot, v.hasGrown), demand)
	e.listView(v, func(next *snapshot, changed span.Set) {
		e.forgetDepartedRecipients(v)
		e.markDirty(v, changed)
		// An empty range that another view has taken stays there, or the two would revoke each other at every refresh.
		reclaimed := slices.DeleteFunc(slices.Clone(v.dirty), func(part span.Span) bool {
			first, end := next.findEntries(part)
			return first == end && !part.IsPath() && len(u.waiters) == 0 && v.extent.Covers(part)
		})
		// A name that conflicts would only be lost to its present source.
		if len(u.waiters) == 0 {
			var conflicts span.Set
			for _, f := range e.floors.findSince(u.startedAt, v.extent, v.extent, 0) {
				conflicts.AddAll(f.names)
			}
			reclaimed = reclaimed.Subtract(conflicts)
		}
		u.isAnswerable = slices.Equal(reclaimed, v.dirty)
		listed := v.extent.Subtract(v.dirty.Subtract(reclaimed))
		r := &round{names: reclaimed.Intersect(v.extent...), startedAt: u.startedAt, renewed: listed}
		v.revokers = slices.DeleteFunc(v.revokers, func(revoker target) bool { return len(revoker.names) == 0 })
		for index, revoker := range v.revokers {
			if names := revoker.names.Intersect(r.names...); len(names) > 0 {
				r.targets = append(r.targets, target{revoker.Worker, names})
			}
			v.revokers[index].names = revoker.names.Subtract(reclaimed)
		}
		v.isRefreshed, v.takenCount, v.hasGrown = true, 0, next.countEntries() > v.snapshot.countEntries()
		e.runViewRound(v, r, next, reclaimed)
	})
}

// runViewRound renews the clean names of v from next, and makes those of reclaimed clean once r has finished (R4).
func (e *Engine) runViewRound(v *view, r *round, next *snapshot, reclaimed span.Set) {
	u := v.update
	e.markDirty(v, next.recentMarkers) // R14
	v.snapshot, u.snapshot, v.expiresAt = next, next, u.startedAt.Add(e.timing.Staleness)
	e.setViewSize(v, next.countBytes()+ownerIndexEntryBytes*int64(len(v.owners.hashes)), next.countEntries())
	r.view, r.response = v, next
	stopTiming := func() {}
	if r.isOpening && v.IsRangeSync {
		stopTiming = e.timeRound()
	}
	e.runRound(r, func(_ clock.Time, err error) {
		stopTiming()
		if err != nil || v.update != u {
			e.closeView(v, err) // R6
			return
		}
		v.dirty = v.dirty.Subtract(reclaimed.Subtract(r.conflicts).Subtract(next.recentMarkers))
		v.isOpened = true
		e.scheduleRefresh(v)
		e.finishUpdate(v, nil)
		e.enforceMemoryLimit()
	})
}

func (e *Engine) finishUpdate(v *view, err error) {
	u := v.update
	v.update = nil
	e.runWaiters(u.waiters, err)
}

// runWaiters runs a batch of waiters in each event, from this one on, so that a stampede does not delay the heartbeats.
func (e *Engine) runWaiters(waiters []func(error), err error) {
	count := min(len(waiters), policy.BatchSize, 4*e.config.PageSize)
	for _, waiter := range waiters[:count] {
		waiter(err)
	}
	if count < len(waiters) {
		e.network.AfterFunc(0, func() { e.runWaiters(waiters[count:], err) })
	}
}

// addClient makes waiter wait for u on behalf of a client, which raises the priority of the LISTs.
func (u *update) addClient(demand scheduler.Demand, waiter func(error)) {
	u.waiters = append(u.waiters, waiter)
	u.clientCount++
	if bits.OnesCount(uint(u.clientCount)) == 1 {
		demand.Weight = max(u.demand.Weight, float64(u.clientCount))
		u.setDemand(demand)
	}
}

// waitBriefly calls done when the update of v has ended or after the scaled timeout, or at once if there is none or its
// round is likely to wait for a silent member. In a congested ring, the callers' own store requests would delay that round.
func (e *Engine) waitBriefly(v *view, timeout time.Duration, demand scheduler.Demand, done func()) {
	if v.update == nil || v.IsShared && !v.isRefreshed && v.update.snapshot != nil && e.slowRoundCount > 0 && !e.network.IsCongested() {
		done()
		return
	}
	finish := func(error) {
		if waiting := done; waiting != nil {
			done = nil
			waiting()
		}
	}
	v.update.addClient(demand, finish)
	e.network.StartScaledTimer(timeout, func() bool { return done != nil }, func() { finish(nil) })
}

// closeView stops showing v, and withdraws it once its replicas are recalled (R11). The waiters of its update receive
// err, or errViewReplaced if that is nil.
func (e *Engine) closeView(v *view, err error) {
	if v.node == nil {
		return
	}
	// A replica expires on its owner's clock, which can be slower.
	if e.network.Now().Sub(v.expiresAt) < e.getRetention()-e.timing.Staleness {
		e.markDirty(v, v.extent)
	}
	e.viewTree.Remove(v.node)
	if start := (viewStart{v.Query, v.Start, v.IsRangeSync}); e.viewsByStart[start] == v {
		delete(e.viewsByStart, start)
	}
	e.viewBytes, e.heldPageCount = e.viewBytes-v.bytes, e.heldPageCount-v.pageCount
	v.node, v.snapshot, v.owners, v.expiresAt, v.demand = nil, nil, ownerIndex{}, 0, policy.NewDemand(&e.timing, 0)
	e.waitForRecalls(v.extent, func(error) {
		e.views.Delete(v.Sequence)
		v.registration.views = slices.DeleteFunc(v.registration.views, func(other *view) bool { return other == v })
		v.registration.referenceCount--
		e.closeWatch(e.watches[viewID{v.Holder.Incarnation, v.Sequence}])
		e.releaseExtent(v)
	})
	if v.update != nil {
		if err == nil {
			err = errViewReplaced
		}
		v.update.cancelFrom(0)
		e.finishUpdate(v, err)
	}
}
