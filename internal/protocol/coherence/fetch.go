package coherence

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// This file is the owner's side of R7 and R8: the fetch of a miss, and the periodic poll of each holder.

// fetch is the one request of a watch that is in progress.
type fetch struct {
	// names is the paths that are asked for. They complete replica, or start a new one if that is nil.
	names   span.Set
	replica *replica
	// isExtension means that names is the whole view, of which replica lacks the paths that this worker has gained.
	isExtension bool
	// entryCount is the expected size of the share, if one is asked for.
	entryCount int
	// superseded is the paths that were revoked or recalled here since the request was sent.
	superseded span.Set
	waiters    []func()
}

// watchedHolder is a worker with the watches of its views.
type watchedHolder struct {
	peer.Worker
	watches []*watch
	// fetchedEntryCount is the holder's part of the Engine's.
	fetchedEntryCount      int
	hasDeparted, isPolling bool
}

func (e *Engine) addToPolls(worker peer.Worker, w *watch) {
	holder, ok := e.holders.Get(worker.Incarnation)
	if !ok {
		holder = &watchedHolder{Worker: worker, hasDeparted: e.network.GetDepartureTime(worker) != 0}
		e.holders.Set(worker.Incarnation, holder)
		// The polls of different holders get different phases.
		phase := clock.Time(uint64(worker.Incarnation^e.network.Self.Incarnation) % uint64(e.getPollInterval()))
		e.network.AfterFunc(phase.Sub(0), func() { e.pollHolder(holder) })
	}
	w.holder, holder.watches = holder, append(holder.watches, w)
	if holder.hasDeparted {
		e.endedWatches.push(w)
	}
}

// pollHolder reports the demand for the holder's views, and asks about those that are due. Often it sends nothing.
func (e *Engine) pollHolder(holder *watchedHolder) {
	holder.watches = slices.DeleteFunc(holder.watches, func(w *watch) bool { return w.closedAt != 0 })
	if len(holder.watches) == 0 || e.network.IsStopped() {
		e.holders.Delete(holder.Incarnation)
		return
	}
	e.network.AfterFunc(e.getPollInterval(), func() { e.pollHolder(holder) })
	if holder.isPolling || e.network.HasLeft(holder.Worker) {
		return
	}
	now, isDue := e.network.Now(), false
	var due, used []*watch
	// The other half is for misses.
	shareBudget, missingBytes := e.getShareBudget(holder, e.getFetchLimit()/2), 0
	for _, w := range holder.watches {
		if w.unreportedCount > 0 || w.replica != nil && w.replica.isUsed.Load() {
			used, isDue = append(used, w), isDue || !w.isProven || now.Sub(w.usedAt) >= e.timing.Lead
		}
		fits := shareBudget > 0 || w.replica != nil || !w.isShared
		if now >= w.pollAt && w.fetch == nil && len(due) < policy.BatchSize && fits && missingBytes < maxPartBytes {
			due, isDue = append(due, w), true
			if w.replica != nil {
				missingBytes += w.replica.missing.CountBytes()
			} else if w.isShared {
				shareBudget -= e.estimateShare(w)
			}
		}
	}
	if !isDue {
		return
	}
	request := new(fetchRequest)
	for _, w := range used {
		if r := w.replica; r != nil {
			r.isUsed.Store(false)
			w.unreportedCount += int(r.missCount.Swap(0))
		}
		request.Uses = append(request.Uses, viewUse{Sequence: w.Sequence, MissCount: w.unreportedCount})
		w.usedAt, w.registration.usedAt, w.unreportedCount = now, now, 0
		if !w.isProven && w.fetch == nil && now < w.pollAt {
			due = append(due, w)
		}
	}
	for _, w := range due {
		request.Views = append(request.Views, e.startFetch(w, w.isShared && w.replica == nil))
	}
	holder.isPolling = true
	e.sendFetch(pollMethod, holder.Worker, request, due, func(*fetchReply) { holder.isPolling = false })
}

func (e *Engine) estimateShare(w *watch) int { return w.EntryCount/len(e.network.Ring.Members) + 1 }

// getFetchLimit grows with the waiting misses. Otherwise those would take nearly all the time of a busy worker, and
// leave none for the shares that end them.
func (e *Engine) getFetchLimit() int {
	return min(policy.MinFetchLimit+e.flights.Len()*policy.FetchLimitPerMiss, policy.MaxFetchLimit)
}

// getShareBudget returns how many more entries may be fetched from holder, if limit may be from all holders. Revocations
// and misses wait behind shares at both ends, and the fetches of the whole ring accumulate at its slowest holder.
func (e *Engine) getShareBudget(holder *watchedHolder, limit int) int {
	holderLimit := policy.MaxGrantedEntryCount / len(e.network.Ring.Members)
	return min(limit-e.fetchedEntryCount, holderLimit-holder.fetchedEntryCount)
}

// startFetch asks for the missing paths of the replica of w, or with needsShare for the whole share if memory allows.
// An existing replica is extended if it can be, so a removal costs only the paths that move.
func (e *Engine) startFetch(w *watch, needsShare bool) viewRequest {
	w.fetch = &fetch{replica: w.replica}
	request := viewRequest{Sequence: w.Sequence, NeedsExtent: !w.HasExtent, HasReplica: w.replica != nil}
	switch {
	case !w.registration.isActive() || e.ownership.settled == nil: // R7
	case needsShare && e.hasRoomForShare() && e.getShareBudget(w.holder, e.getFetchLimit()) > 0:
		w.fetch = &fetch{names: span.Set{w.bounds}}
		if r := w.replica; r != nil && !r.isMostlyGarbage() && r.epoch.canExtendTo(e.ownership.settled) {
			w.fetch.replica, w.fetch.isExtension, request.HeldEpoch = r, true, r.epoch.Epoch
		}
		w.fetch.entryCount = e.estimateShare(w)
		e.fetchedEntryCount += w.fetch.entryCount
		w.holder.fetchedEntryCount += w.fetch.entryCount
	case w.replica != nil:
		w.fetch.names = slices.Clone(w.replica.missing.Truncate(maxPartBytes))
	}
	request.Names = w.fetch.names
	return request
}

// sendFetch applies the reply to watches, which match request.Views. done receives nil if the call has failed.
func (e *Engine) sendFetch(method peer.Method[fetchRequest, fetchReply], holder peer.Worker, request *fetchRequest, watches []*watch, done func(*fetchReply)) {
	sentAt, placement := e.network.Now(), e.ownership.settled
	if placement != nil {
		request.Epoch = placement.Epoch
	}
	method.Call(e.network, holder, request, e.network.NewDeadline(), func(reply *fetchReply, err error) {
		if err == nil {
			e.applyRecall(reply.Recalls) // R8
		}
		var waiters []func()
		var accepted span.Set
		for index, w := range watches {
			f := w.fetch
			e.fetchedEntryCount -= f.entryCount
			w.holder.fetchedEntryCount -= f.entryCount
			w.fetch, waiters = nil, append(waiters, f.waiters...)
			if err == nil && w.closedAt == 0 {
				accepted.AddAll(e.applyStatus(w, f, &reply.Views[index], sentAt, placement))
			}
		}
		e.answerFlightsFromReplicas(accepted)
		done(reply)
		for _, waiter := range waiters {
			waiter()
		}
		e.enforceMemoryLimit()
	})
}

// applyStatus returns the paths that have been added to a replica.
func (e *Engine) applyStatus(w *watch, f *fetch, status *viewStatus, sentAt clock.Time, placement *epoch) (accepted span.Set) {
	if status.IsWithdrawn {
		e.closeWatch(w)
		return nil
	}
	if status.Info != nil {
		e.recordWatch(status.Info)
	}
	accepted = status.Granted.Subtract(f.superseded) // R7
	if f.replica == nil && len(accepted) > 0 {
		e.network.CountEvent("share_fetched")
		e.createReplica(w, placement)
		f.replica = w.replica
	}
	w.expiresAt, w.isProven, w.isShared = sentAt.Add(status.Life), status.IsProven, status.IsShared
	switch r := w.replica; {
	case r == nil || r != f.replica || len(accepted) == 0:
	case f.isExtension:
		e.extendReplica(w, accepted, status, placement)
	default:
		e.addToReplica(r, accepted, status, func(path object.Path) bool {
			return placement == r.epoch || r.epoch.owns(path.Hash())
		})
	}
	if r := w.replica; r != nil {
		r.expiresAt = max(r.expiresAt, w.expiresAt) // R8
	}
	switch {
	case !w.HasExtent:
		w.pollAt = sentAt.Add(e.timing.MaxWait)
	case status.Life == 0:
		w.pollAt = sentAt.Add(e.timing.Staleness / 2)
	case w.replica != nil:
		w.pollAt = w.expiresAt.Add(-e.getPollInterval() - e.timing.Margin)
	case w.isShared && e.hasRoomForShare():
		w.pollAt = sentAt.Add(e.timing.Margin)
	default:
		w.pollAt = w.expiresAt.Add(e.timing.Margin)
	}
	return accepted
}

// fetchPath asks the holder of w for the path of f, together with this worker's share unless another fetch is in progress.
// done receives the version that the holder could show after the call, if that is present.
func (e *Engine) fetchPath(w *watch, f *flight, done func(*version)) {
	hint, ok := f.hint.(FetchHint)
	isLatencyBound := ok && hint.IsLatencyBound() && !hint.NeedsStore()
	miss := &viewMiss{Sequence: w.Sequence, Path: f.path, IsLatencyBound: isLatencyBound}
	request := &fetchRequest{Miss: miss}
	var watches []*watch
	if w.fetch == nil {
		watches, request.Views = []*watch{w}, []viewRequest{e.startFetch(w, w.replica == nil || !w.replica.epoch.owns(f.hash))}
	}
	e.sendFetch(fetchMethod, w.Holder, request, watches, func(reply *fetchReply) {
		if reply == nil {
			done(nil)
		} else {
			done(reply.Version)
		}
	})
}
