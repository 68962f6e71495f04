package coherence

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// This file is the owner's side of R7 and R8.

// fetch is the one request of a watch that is in progress.
type fetch struct {
	// names is the paths that are asked for. They complete replica, or start a new one if that is nil.
	names   span.Set
	replica *replica
	// isExtension means that names is the whole view, of which replica lacks the paths that this worker has gained.
	isExtension bool
	// isForMiss is false for a poll, which both ends can defer.
	isForMiss bool
	// superseded is the paths that were revoked or recalled here since the request was sent.
	superseded span.Set
	waiters    []func()
}

func (e *Engine) estimateShare(w *watch) int { return w.EntryCount/len(e.network.Ring.Members) + 1 }

// startFetch asks for the missing paths of the replica of w, or with needsShare for the whole share if memory allows.
// An existing replica is extended if it can be, so a removal costs only the paths that move.
func (e *Engine) startFetch(w *watch, needsShare bool) viewRequest {
	w.fetch = &fetch{replica: w.replica}
	request := viewRequest{Sequence: w.Sequence, NeedsExtent: !w.HasExtent, NeedsSplitKeys: e.needsSplitKeys(w), HasReplica: w.replica != nil}
	switch {
	case !w.registration.isActive() || e.ownership.settled == nil: // R7
	case needsShare && !w.isWidened && e.hasRoomForShare():
		w.fetch = &fetch{names: span.Set{w.bounds}}
		if r := w.replica; r != nil && !r.isMostlyGarbage() && r.epoch.canExtendTo(e.ownership.settled) {
			w.fetch.replica, w.fetch.isExtension, request.HeldEpoch = r, true, r.epoch.Epoch
		}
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
	if len(status.SplitKeys) > 0 {
		w.splitKeys, e.splitKeyBytes = status.SplitKeys, e.splitKeyBytes+countKeyBytes(status.SplitKeys)
	}
	accepted = status.Granted.Subtract(f.superseded)                                       // R7
	if replaced := e.findReplacedMarkers(w, accepted, status.Entries); len(replaced) > 0 { // R14
		accepted = accepted.Subtract(replaced)
	}
	if f.replica == nil && len(accepted) > 0 && !w.isWidened {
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
	default:
		w.pollAt = w.expiresAt.Add(e.timing.Margin)
	}
	return accepted
}

// fetchPath asks the holder of w for the path of f, together with this worker's share unless another fetch is in progress
// or the misses already wait for many entries. done receives the version that the holder could show after the call, if
// that is present.
func (e *Engine) fetchPath(w *watch, f *flight, done func(*version)) {
	hint, ok := f.hint.(FetchHint)
	isLatencyBound := ok && hint.IsLatencyBound() && !hint.NeedsStore()
	miss := &viewMiss{Sequence: w.Sequence, Path: f.path, IsLatencyBound: isLatencyBound}
	request := &fetchRequest{Miss: miss}
	var watches []*watch
	method, shareSize := fetchMethod, 0
	if w.fetch == nil {
		needsShare := (w.replica == nil || !w.replica.epoch.owns(f.hash)) && e.missShareSize < policy.MaxMissShareSize
		watches, request.Views = []*watch{w}, []viewRequest{e.startFetch(w, needsShare)}
		w.fetch.isForMiss, method.IsBulk = true, len(w.fetch.names) > 0
		if needsShare {
			shareSize = e.estimateShare(w)
		}
	}
	e.missShareSize += shareSize
	e.sendFetch(method, w.Holder, request, watches, func(reply *fetchReply) {
		e.missShareSize -= shareSize
		if reply == nil {
			done(nil)
		} else {
			done(reply.Version)
		}
	})
}
