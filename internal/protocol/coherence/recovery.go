package coherence

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/recovery"
)

// recoveryDriver describes the roles' state to the recovery planner, and has the roles carry out its decisions. None of it
// affects safety: each fetch, reopening and page follows the same rules as one that a miss has started.
type recoveryDriver struct {
	*environment
	sharer     *sharer
	viewServer *viewServer
	pages      *pageReader
	memory     *memoryManager

	plan *recovery.Planner[*watchedServer]
}

func (d *recoveryDriver) initialize(e *Engine) {
	*d = recoveryDriver{
		environment: e.environment, sharer: &e.sharer, viewServer: &e.viewServer, pages: &e.pages, memory: &e.memory,
		plan: recovery.NewPlanner[*watchedServer](e.timing),
	}
}

func (d *recoveryDriver) getStatus(now clock.Time) recovery.Status {
	return d.plan.GetStatus(recovery.Progress{
		IsTakingOver:     !d.network.IsSettled() || !d.network.HoldsLeases(now),
		IsRebuildingHome: d.ownership.rebuilt != d.ownership.settled,
	})
}

func (d *recoveryDriver) handleTransition(transition recovery.Transition) {
	if interval := d.plan.GetHedgeInterval(transition); interval > 0 {
		d.pages.scheduleHedges(interval)
	}
	d.plan.HandleTransition(transition, d.network.Now())
}

func (d *recoveryDriver) isWarmingUp(now clock.Time) bool { return d.plan.IsWarmingUp(now) }

func (d *recoveryDriver) isRestartLikely() bool { return d.plan.IsRestartLikely(d.network.Now()) }

// reserveMove reports whether v should now move to the joiner that owns its hash.
func (d *recoveryDriver) reserveMove(v *view, now clock.Time) bool {
	return d.network.IsOwnedElsewhere(v.HashSection(v.Start)) && d.plan.ReserveMove(now)
}

// postponeMoves follows a replacement of a view that has failed.
func (d *recoveryDriver) postponeMoves() { d.plan.PostponeMoves(d.network.Now()) }

// extendOutdatedReplicas fetches the paths that a settled epoch has given to this worker.
func (d *recoveryDriver) extendOutdatedReplicas() {
	for _, server := range recovery.OrderServers(d.sharer.getWatchedServers(), uint64(d.network.Self.Incarnation>>1)) {
		d.queuePartitions(server)
	}
	d.pollQueuedServers()
}

// queuePartitions has server polled as soon as possible, if a partition of its views is due and memory allows.
func (d *recoveryDriver) queuePartitions(server *watchedServer) {
	if now := d.network.Now(); d.memory.hasMemoryForPartition() {
		d.plan.QueueFetch(server, d.sharer.findMissingReplicas(server), now)
	}
}

func (d *recoveryDriver) pollQueuedServers() {
	for server, ok := d.plan.TakeNextFetch(); ok; server, ok = d.plan.TakeNextFetch() {
		d.sharer.pollServer(server, true)
	}
}

func (d *recoveryDriver) canFetchUnqueued() bool { return d.plan.CanFetchUnqueued() }

// startPoll records a poll of server that fetches batch, which can be empty. finish follows its reply or failure.
func (d *recoveryDriver) startPoll(server *watchedServer, batch recovery.Batch, sentAt clock.Time) (finish func()) {
	d.plan.AcquireWindow(batch)
	return func() {
		d.queuePartitions(server)
		d.finishBatch(batch, sentAt)
	}
}

// finishBatch follows the reply to a fetch of batch, or its failure.
func (d *recoveryDriver) finishBatch(batch recovery.Batch, sentAt clock.Time) {
	d.pollQueuedServers()
	if batch.IsEmpty() {
		return
	}
	load := recovery.Load{RoundTrip: d.network.Now().Sub(sentAt), IdleCPUShare: d.host.GetIdleCPUShare(), OwnedEntryCount: d.sharer.estimateOwnedEntries()}
	d.plan.ResizeWindow(load)
	d.network.AfterFunc(d.plan.GetPause(batch, load), func() { d.releaseBatch(batch, sentAt) })
}

func (d *recoveryDriver) releaseBatch(batch recovery.Batch, sentAt clock.Time) {
	if delay := d.plan.GetOpeningDelay(d.network.Now().Sub(sentAt), d.host.GetIdleCPUShare); delay > 0 {
		d.network.AfterFunc(delay, func() { d.releaseBatch(batch, sentAt) })
		return
	}
	d.plan.ReleaseWindow(batch)
	d.pollQueuedServers()
}

// reserveMissFetch reports whether a miss also fetches its partition. release follows the reply.
func (d *recoveryDriver) reserveMissFetch(missing recovery.MissingReplica) (release func(), ok bool) {
	batch, sentAt := d.plan.ReserveMissFetch(missing), d.network.Now()
	return func() { d.finishBatch(batch, sentAt) }, !batch.IsEmpty()
}

// startOpening returns the plan with which to list a new range-sync view. finish follows its first update.
func (d *recoveryDriver) startOpening(plan Plan) (_ Plan, finish func()) {
	factor := d.plan.SelectJoinFactor(d.countBacklogPages(plan.Prefix), d.host.GetIdleCPUShare())
	var keys []string
	for index := factor - 1; index < len(plan.SplitKeys); index += factor {
		keys = append(keys, plan.SplitKeys[index])
	}
	plan.LastLimit += len(plan.SplitKeys) % factor * plan.InnerLimit
	plan.SplitKeys, plan.InnerLimit = keys, factor*plan.InnerLimit
	return plan, d.plan.StartOpening(len(keys) + 1)
}

// getMissDelay returns how long a miss of path waits for a view. loadedAt is as in registration.
func (d *recoveryDriver) getMissDelay(path object.Path, loadedAt clock.Time) time.Duration {
	if !d.plan.IsLoading(loadedAt, d.network.Now()) {
		return 0
	}
	return d.plan.GetMissDelay(d.countBacklogPages(path), d.host.GetIdleCPUShare())
}

// countBacklogPages returns the wait of the store requests for path, in latencies of a page.
func (d *recoveryDriver) countBacklogPages(path object.Path) float64 {
	estimate := d.host.GetEstimate(path)
	return float64(estimate.QueueDelay) / float64(max(estimate.PageLatency, 1))
}

// isAwaitingReplica is false while a miss should fetch the partition. It changes no state.
func (d *recoveryDriver) isAwaitingReplica(path object.Path, now clock.Time) bool {
	isPaced := !d.plan.CanFetchUnqueued() || !d.network.IsSettled()
	for w := range d.sharer.findOpenWatchesAt(path) {
		isServing := d.isLive(w) && now < w.expiresAt && w.extent.Contains(path)
		if !isServing || (w.replica != nil && w.replica.epoch.owns(path.Hash())) {
			continue
		}
		isFetching := w.fetch != nil && len(w.fetch.names) > 0
		if isPaced || isFetching || (w.replica != nil && d.plan.IsRestartLikely(now)) {
			return true
		}
	}
	return false
}

// describeOrphan returns ok if w has all that a reopening needs, and its server has left.
func (d *recoveryDriver) describeOrphan(w *watch) (orphan recovery.OrphanedView, ok bool) {
	orphan = recovery.OrphanedView{
		Kind: w.Kind, ExpiresAt: w.expiresAt, UsedAt: w.usedAt, DepartedAt: d.network.GetDepartureTime(w.Server),
		HasReplica: w.replica != nil, HasListings: w.hasListings, IsPrefetched: w.isPrefetched,
	}
	return orphan, w.closedAt == 0 && w.HasExtent && d.network.HasLeft(w.Server)
}

// reopenOrphanedView opens the section of a departed server's view again, if it hashes to this worker and is in use.
func (d *recoveryDriver) reopenOrphanedView(w *watch) {
	now := d.network.Now()
	orphan, ok := d.describeOrphan(w)
	if !ok || d.network.IsOwnedElsewhere(w.HashSection(w.Start)) {
		return
	}
	reopening, ok := d.plan.PlanReopening(orphan, now)
	if !ok {
		return
	}
	d.network.CountEvent("view_reopened")
	request := &OpenRequest{Plan: d.sharer.planRelisting(w), Kind: w.Kind, IsInternal: w.IsInternal, IsReplacement: true, IsPrefetched: reopening.IsPrefetched}
	d.network.AfterFunc(reopening.Delay, func() {
		if d.sharer.hasReplacement(w) { // as after a drain
			d.plan.FinishReopening()
			return
		}
		d.viewServer.requestView(request, func(*OpenReply, error) { d.plan.FinishReopening() })
	})
}

// waitForReopening reports whether a listing of prefix should wait for the replacement of an orphaned view at position. If
// so, resume runs when that has opened, and again after a timeout.
func (d *recoveryDriver) waitForReopening(prefix, position object.Path, now clock.Time, resume func()) bool {
	for w := range d.sharer.findWatchesAt(position) {
		orphan, ok := d.describeOrphan(w)
		if !ok || !prefix.HasPrefix(w.Prefix) {
			continue
		}
		if timeout := d.plan.GetReopeningTimeout(orphan, d.sharer.getPollInterval(), now); timeout > 0 && !d.sharer.hasReplacement(w) {
			d.network.CountEvent("reopening_awaited")
			w.reopeningWaiters = append(w.reopeningWaiters, resume)
			d.network.AfterFunc(timeout, resume)
			return true
		}
	}
	return false
}

// resumeReopeningWaiters ends the waits for the views that opened replaces.
func (d *recoveryDriver) resumeReopeningWaiters(opened *watch) {
	if !opened.getPolicy().IsAwaitedByListings {
		return
	}
	for w := range d.sharer.findWatchesIn(opened.bounds) {
		for _, resume := range w.reopeningWaiters {
			d.network.AfterFunc(0, resume)
		}
		w.reopeningWaiters = nil
	}
}
