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
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// view is the listing of one section at its view server.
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
	// ownerIndexMover is the grants that are computing the next value of owners, or nil.
	ownerIndexMover *grantSet
	// unconfirmed is the dirty markers that lack only their confirmation (R14).
	unconfirmed span.Set
	// update is the LIST or round in progress, or nil (R6).
	update      *update
	publication publication
	// isOpened means that the first round has finished.
	isOpened bool
	// offeredBy is the owner of the view's hash if that has offered it to this worker, or 0.
	offeredBy ring.Incarnation

	viewUsage
	viewLifetime
}

// viewStart finds the view that continues a listing, or a range sync, at a key.
type viewStart struct {
	object.Query
	key  string
	kind policy.ViewKind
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
	// dirtyMarkers is the markers of snapshot that the round has left dirty. A client needs their confirmation (R14).
	dirtyMarkers span.Set
	confirmation sharedConfirmation
	// isListedNext is as in OpenRequest, for the first update of a view.
	isListedNext bool
	// followsConfirmation is true for the refreshes that finishFirstUpdate and repairUnreadView start.
	followsConfirmation bool
}

// errViewReplaced ends an update whose waiters should start again without the view.
var errViewReplaced = errors.New("the view is being replaced")

// openView registers (R2), publishes (R3) and lists a new view.
func (vs *viewServer) openView(request *OpenRequest, priority scheduler.Priority) *view {
	vs.lastSequence++
	info := ViewInfo{Server: vs.network.GetSelf(), Sequence: vs.lastSequence, Section: request.Section}
	info.Kind, info.IsInternal, info.IsPrefetched = request.Kind, request.IsInternal, request.IsPrefetched
	v := &view{
		coverage: newCoverage(info), registration: vs.sharer.retainRegistration(getDirectory(info.Prefix)),
		viewUsage: vs.newViewUsage(request),
	}
	if settled := vs.network.Settled; settled != nil {
		v.publication = publication{Directory: v.registration.directory, Epoch: settled.Epoch}
	}
	v.node, v.dirty = vs.viewTree.Insert(v.bounds, v), span.Set{v.bounds}
	v.registration.addView(v)
	if v.IsPrefetched {
		v.registration.loadedAt = vs.network.Now()
	}
	vs.views.Set(v.Sequence, v)
	vs.viewsByStart[viewStart{v.Query, v.Start, v.Kind}] = v
	vs.idleViews.push(v)
	vs.setViewSize(v, estimateViewBytes(&request.Plan), request.ExpectedCount)
	u := vs.newUpdate(v, request.Plan, priority)
	u.isListedNext = request.IsListedNext
	removeFromBacklog := vs.addToBacklog(v)
	// The update ends in a later event, so the caller can add waiters.
	vs.sharer.activateRegistration(v.registration, func(err error) {
		if err != nil || v.update != u {
			vs.closeView(v, err)
			return
		}
		publication := &publishRequest{v.registration.directory, &info}
		publishMethod.CallOwner(vs.network, v.registration.hash, publication, vs.network.NewDeadline(), func(reply *publishReply, err error) {
			if err != nil || v.update != u {
				vs.closeView(v, err)
				return
			}
			startRound := func(next *snapshot) {
				if v.update != u {
					return
				}
				info := info
				info.End, info.HasExtent, info.ListedPrefixes, info.EntryCount = u.plan.End, true, next.listedPrefixes, next.countEntries()
				vs.viewTree.Remove(v.node)
				v.coverage = newCoverage(info)
				v.node, v.dirty = vs.viewTree.Insert(v.bounds, v), span.Set{v.bounds}
				r := &round{names: v.extent, startedAt: u.startedAt, isOpening: true}
				r.addTargets(reply.Sharers...) // R4
				for _, revoker := range v.revokers {
					r.addTargets(revoker.Worker)
				}
				v.revokers = nil
				vs.rounds.addWatchedServers(r)
				vs.runViewRound(v, r, next, span.Set{v.bounds})
			}
			vs.listView(v, func(next *snapshot, _ span.Set) {
				removeFromBacklog()
				if v.IsPrefetched || (v.getPolicy().IsSpeculative && u.clientCount == 0 && vs.rounds.hasWaitingBatch()) {
					vs.rounds.batchRound(func() { startRound(next) })
				} else {
					startRound(next)
				}
			})
		})
	})
	return v
}

func (vs *viewServer) newUpdate(v *view, plan Plan, priority scheduler.Priority) *update {
	v.update = &update{
		lister: lister{
			host: vs.host, pageSize: vs.config.PageSize, plan: plan, priority: priority, shortPageTimeout: vs.network.RequestTimeout / 4,
			previous: v.snapshot,
		},
		createdAt: vs.network.Now(), isAnswerable: true,
	}
	return v.update
}

// listView runs the LISTs of v's update, and passes their snapshot to apply, with the paths that have changed.
func (vs *viewServer) listView(v *view, apply func(next *snapshot, changed span.Set)) {
	u := v.update
	u.start(func(err error) {
		if err != nil {
			vs.failListing(v, err)
			return
		}
		pages, section, previous, owners, placement := u.takePages(), u.plan.Section, v.snapshot, v.owners, vs.network.Settled
		// The first grant indexes a prefetched view, whose partitions can wait for the LISTs of others.
		needsOwners := v.getPolicy().ExpectsLookups && !v.IsPrefetched
		var next *snapshot
		var changed span.Set
		finish := func() {
			switch {
			case v.update != u:
			case err != nil:
				vs.failListing(v, err)
			case previous != nil && (section.End != v.End || !slices.Equal(next.listedPrefixes, v.ListedPrefixes)): // R6
				vs.replaceOutgrownView(v, next)
			default:
				v.owners = owners
				apply(next, changed)
			}
		}
		vs.host.Compute(func() {
			next, err = newSnapshot(section, pages, previous, vs.config.Markers)
			if err == nil && previous != nil {
				changed, owners = compareSnapshots(previous, next, owners)
			} else if err == nil && needsOwners {
				owners = owners.moveTo(placement, next)
			}
		}, finish)
	})
}

// failListing ends an update before its round, which leaves an open view as it was.
func (vs *viewServer) failListing(v *view, err error) {
	if v.snapshot == nil {
		vs.closeView(v, err)
		return
	}
	v.retryAt = vs.network.Now().Add(vs.timing.Margin)
	vs.finishUpdate(v, err)
}

// refreshView lists an open view again (R6). It has no update in progress.
func (vs *viewServer) refreshView(v *view, priority scheduler.Priority) {
	vs.newRefresh(v, priority)
	vs.runRefresh(v)
}

func (vs *viewServer) newRefresh(v *view, priority scheduler.Priority) *update {
	vs.network.CountEvent("view_refreshed")
	return vs.newUpdate(v, vs.planRefresh(v.Section, v.snapshot, v.hasGrown), priority)
}

// runRefresh runs the LISTs and the round of the update of v, which is from newRefresh.
func (vs *viewServer) runRefresh(v *view) {
	u := v.update
	vs.listView(v, func(next *snapshot, changed span.Set) {
		vs.forgetDepartedRecipients(v)
		vs.checkPromises(v, next, changed)
		vs.markDirty(v, changed)
		// An empty range that another view has taken stays there, or the two would revoke each other at every refresh.
		// A listing would need a LIST for that range, so it is reclaimed if one is waiting or about to arrive.
		hasReaders := len(u.waiters) > 0 || u.followsConfirmation
		reclaimed := slices.DeleteFunc(slices.Clone(v.dirty), func(part span.Span) bool {
			first, end := next.findEntries(part)
			return first == end && !part.IsPath() && !hasReaders && v.extent.Covers(part)
		})
		// A name that conflicts would only be lost to its present source.
		if len(u.waiters) == 0 {
			reclaimed = reclaimed.Subtract(vs.rounds.findRevokedSince(u.startedAt, v.extent))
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
		vs.runViewRound(v, r, next, reclaimed)
	})
}

// runViewRound renews the clean names of v from next, and makes those of reclaimed clean once r has finished (R4).
func (vs *viewServer) runViewRound(v *view, r *round, next *snapshot, reclaimed span.Set) {
	u := v.update
	v.snapshot, u.snapshot, v.expiresAt = next, next, u.startedAt.Add(vs.timing.Staleness)
	vs.setViewSize(v, next.countBytes()+ownerIndexEntryBytes*int64(len(v.owners.hashes)), next.countEntries())
	r.view, r.response = v, next
	stopTiming := func() {}
	if r.isOpening && v.getPolicy().IsSpeculative {
		stopTiming = vs.timeRound()
	}
	finish := func(err error) {
		if err != nil || v.update != u {
			vs.closeView(v, err) // R6
			return
		}
		vs.scheduleRefresh(v)
		if u.isListedNext {
			vs.finishFirstUpdate(v)
		} else {
			vs.finishUpdate(v, nil)
		}
		if u.followsConfirmation {
			vs.repairUnreadView(v) // A sync can have arrived during the LISTs.
		}
		vs.memory.enforceMemoryLimit()
	}
	vs.rounds.runRound(r, func(_ clock.Time, err error) {
		stopTiming()
		if err != nil || v.update != u {
			finish(err)
			return
		}
		confirmed, replaced := vs.compareMarkers(v, r) // R14
		cached := reclaimed.Subtract(r.conflicts).Subtract(replaced)
		v.unconfirmed = next.markers.Intersect(cached...).Subtract(confirmed)
		v.dirty = v.dirty.Subtract(cached.Subtract(v.unconfirmed))
		v.isOpened, u.dirtyMarkers = true, next.markers.Intersect(v.dirty...)
		if len(replaced) > 0 {
			vs.network.CountEvent("listed_marker_replaced")
		}
		vs.forgetMarkers(replaced, finish)
	})
}

func (vs *viewServer) finishUpdate(v *view, err error) {
	u := v.update
	v.update = nil
	vs.runWaiters(u.waiters, err)
}

// addClient makes waiter wait for u on behalf of a client, which raises the priority of the LISTs.
func (u *update) addClient(priority scheduler.Priority, waiter func(error)) {
	u.waiters = append(u.waiters, waiter)
	u.clientCount++
	if bits.OnesCount(uint(u.clientCount)) == 1 {
		priority.Weight = max(u.priority.Weight, float64(u.clientCount))
		u.setPriority(priority)
	}
}

// waitForViewUpdate calls done when the update of v has ended or after the scaled timeout, or at once if there is none or its
// round is likely to wait for a silent member. In a congested ring, the callers' own store requests would delay that round.
func (vs *viewServer) waitForViewUpdate(v *view, timeout time.Duration, priority scheduler.Priority, done func()) {
	isInFirstRound := v.update != nil && !v.isRefreshed && v.update.snapshot != nil
	if v.update == nil || (v.IsPrefetched && isInFirstRound && vs.slowRoundCount > 0 && !vs.network.IsCongested()) {
		done()
		return
	}
	finish := func(error) {
		if waiting := done; waiting != nil {
			done = nil
			waiting()
		}
	}
	v.update.addClient(priority, finish)
	vs.network.StartScaledTimer(timeout, func() bool { return done != nil }, func() { finish(nil) })
}

// closeView stops serving v, and withdraws it once its replicas are recalled (R11). The waiters of its update receive
// err, or errViewReplaced if that is nil.
func (vs *viewServer) closeView(v *view, err error) {
	if v.node == nil {
		return
	}
	// A replica expires on its owner's clock, which can be slower.
	if vs.network.Now().Sub(max(v.expiresAt, v.replicatedUntil)) < vs.getRetention()-vs.timing.Staleness {
		vs.markDirty(v, v.extent)
	}
	vs.viewTree.Remove(v.node)
	if start := (viewStart{v.Query, v.Start, v.Kind}); vs.viewsByStart[start] == v {
		delete(vs.viewsByStart, start)
	}
	vs.viewBytes, vs.heldPageCount = vs.viewBytes-v.bytes, vs.heldPageCount-v.pageCount
	v.unconfirmed = nil
	v.node, v.snapshot, v.owners, v.expiresAt, v.missRate = nil, nil, ownerIndex{}, 0, policy.NewMissRate(&vs.timing, 0)
	vs.waitForRecalls(v.extent, func(error) {
		vs.views.Delete(v.Sequence)
		vs.logWithdrawal(v)
		v.registration.removeView(v)
		vs.sharer.closeOwnWatch(&v.ViewInfo)
		vs.releaseExtent(v)
	})
	if v.update != nil {
		if err == nil {
			err = errViewReplaced
		}
		v.update.cancelFrom(0)
		vs.finishUpdate(v, err)
	}
}
