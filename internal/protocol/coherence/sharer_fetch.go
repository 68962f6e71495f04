package coherence

import (
	"iter"
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/recovery"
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
	// offered, if it is not nil, is extended instead of replica if the view server confirms its digest (R24).
	offered *retiredReplica
	// isForMiss is false for a poll, which both ends can defer.
	isForMiss bool
	// superseded is the paths that were revoked or recalled here since the request was sent.
	superseded span.Set
	waiters    []func()
}

func (s *sharer) estimatePartition(w *watch) int { return w.EntryCount/len(s.network.Ring.Members) + 1 }

// getMissingReplica describes how the replica of w differs from this worker's partition. ok is false if it does not, or
// if the partition cannot be fetched now.
func (s *sharer) getMissingReplica(w *watch) (missing recovery.MissingReplica, ok bool) {
	missing = recovery.MissingReplica{MissingPercent: 100, IsPrefetched: w.isPrefetched, FetchableAt: w.partitionAt}
	if r := w.replica; r != nil {
		missing.MissingPercent, missing.LostPercent = r.epoch.missingPercent, r.epoch.lostPercent
		missing.IsPermanent = missing.MissingPercent+missing.LostPercent > 0 && !s.recovery.isRestartLikely()
		if !missing.IsPermanent {
			missing.LostPercent = 0 // The fetch would also bring the paths of a member that is about to return.
		}
	}
	if missing.MissingPercent+missing.LostPercent == 0 || w.isWidened || w.closedAt != 0 || w.fetch != nil {
		return missing, false
	}
	missing.EntryCount = s.estimatePartition(w)
	return missing, true
}

// findMissingReplicas iterates over the partitions of the views of server that can be fetched now.
func (s *sharer) findMissingReplicas(server *watchedServer) iter.Seq[recovery.MissingReplica] {
	return func(yield func(recovery.MissingReplica) bool) {
		for _, w := range server.watches {
			if missing, ok := s.getMissingReplica(w); ok && !yield(missing) {
				return
			}
		}
	}
}

// startFetch asks for the missing paths of the replica of w, or with needsPartition for the whole partition if memory allows.
// An existing or retired replica is extended, so a removal costs only the paths that move.
func (s *sharer) startFetch(w *watch, needsPartition bool) viewRequest {
	w.fetch = &fetch{replica: w.replica}
	request := viewRequest{Sequence: w.Sequence, NeedsExtent: !w.HasExtent, HasReplica: w.replica != nil}
	switch {
	case !w.registration.isActive() || s.ownership.settled == nil: // R7
	case needsPartition && !w.isWidened && s.memory.hasMemoryForPartition():
		w.fetch = &fetch{names: span.Set{w.bounds}}
		if r := w.replica; r != nil && !r.epoch.isInterrupted {
			w.fetch.replica, w.fetch.isExtension = r, true
		} else {
			w.fetch.offered, request.Offer = s.offerRetiredReplica(w)
		}
	case w.replica != nil:
		w.fetch.names = slices.Clone(w.replica.missing.Truncate(maxPartBytes))
	}
	request.Names = w.fetch.names
	return request
}

// getHeldEpoch returns the epoch of the replica that f extends, or nil.
func (f *fetch) getHeldEpoch() *epoch {
	switch {
	case f.isExtension:
		return f.replica.epoch
	case f.offered != nil:
		return f.offered.epoch
	}
	return nil
}

// addRivals tells the view server which paths of placement the extended replicas of watches lack (R7).
func (request *fetchRequest) addRivals(watches []*watch, placement *epoch) {
	var heldEpochs []*epoch
	for index, w := range watches {
		held := w.fetch.getHeldEpoch()
		if held == nil {
			continue
		}
		if !slices.Contains(heldEpochs, held) {
			heldEpochs, request.Rivals = append(heldEpochs, held), append(request.Rivals, held.findRivals(placement))
		}
		request.Views[index].RivalsNumber = 1 + slices.Index(heldEpochs, held)
	}
}

// sendFetch applies the reply to watches, which match request.Views. done receives nil if the call has failed.
func (s *sharer) sendFetch(method peer.Method[fetchRequest, fetchReply], server peer.Worker, request *fetchRequest, watches []*watch, done func(*fetchReply)) {
	sentAt, placement := s.network.Now(), s.ownership.settled
	if placement != nil {
		request.Epoch = placement.Epoch
		request.addRivals(watches, placement)
	}
	method.Call(s.network, server, request, s.network.NewDeadline(), func(reply *fetchReply, err error) {
		if err == nil {
			s.applyRecall(reply.Recalls) // R8
		}
		var waiters []func()
		var accepted span.Set
		for index, w := range watches {
			f := w.fetch
			w.fetch, waiters = nil, append(waiters, f.waiters...)
			if err == nil && w.closedAt == 0 {
				accepted.AddAll(s.applyStatus(w, f, &reply.Views[index], sentAt, placement))
			}
		}
		s.owner.abortReplicatedFlights(accepted)
		done(reply)
		for _, waiter := range waiters {
			waiter()
		}
		s.memory.enforceMemoryLimit()
	})
}

// applyStatus returns the paths that have been added to a replica.
func (s *sharer) applyStatus(w *watch, f *fetch, status *viewStatus, sentAt clock.Time, placement *epoch) (accepted span.Set) {
	if status.IsWithdrawn {
		s.closeWatch(w)
		return nil
	}
	if status.Info != nil {
		s.recordWatch(status.Info)
	}
	accepted = status.Granted.Subtract(f.superseded) // R7
	switch {
	case f.replica != nil || len(accepted) == 0 || w.isWidened:
	case status.IsOfferAccepted: // R24
		f.replica, f.isExtension = s.restoreReplica(w, f.offered), true
	default:
		s.network.CountEvent("share_fetched")
		s.discardRetiredReplica(f.offered)
		s.createReplica(w, placement)
		f.replica = w.replica
	}
	w.expiresAt, w.isProven, w.isPrefetched = sentAt.Add(status.Life), status.IsProven, status.IsPrefetched
	switch r := w.replica; {
	case r == nil || r != f.replica || len(accepted) == 0:
	case f.isExtension:
		s.extendReplica(w, accepted, status, placement)
	default:
		s.addToReplica(r, accepted, status, func(hash uint64) bool { return placement == r.epoch || r.epoch.owns(hash) })
	}
	if r := w.replica; r != nil {
		r.expiresAt = max(r.expiresAt, w.expiresAt) // R8
	}
	s.applyExtension(w, status.Extension, sentAt)
	switch {
	case !w.HasExtent:
		w.pollAt = sentAt.Add(s.timing.MaxWait)
	case w.expiresAt == sentAt:
		w.pollAt = sentAt.Add(s.timing.Staleness / 2)
	default:
		w.pollAt = s.getRenewalTime(w)
	}
	return accepted
}

// fetchPath asks the server of w for the path of f, together with this worker's partition unless another fetch is in progress
// or partitions are being paced. done receives the version that the view server could serve after the call, if
// that is present.
func (s *sharer) fetchPath(w *watch, f *flight, done func(*version)) {
	isLatencyBound := f.hint != nil && f.hint.IsLatencyBound && !f.isCold()
	miss := &viewMiss{Sequence: w.Sequence, Path: f.path, IsLatencyBound: isLatencyBound, NeedsFreshView: !f.hasOnlyClients()}
	request := &fetchRequest{Miss: miss}
	var watches []*watch
	method, release := fetchMethod, func() {}
	if w.fetch == nil {
		missing, _ := s.getMissingReplica(w)
		needsPartition := w.replica == nil || !w.replica.epoch.owns(f.hash)
		if needsPartition {
			missing.EntryCount = s.estimatePartition(w)
			release, needsPartition = s.recovery.reserveMissFetch(missing)
		}
		watches, request.Views = []*watch{w}, []viewRequest{s.startFetch(w, needsPartition)}
		w.fetch.isForMiss, method.IsBulk = true, len(w.fetch.names) > 0
	}
	s.sendFetch(method, w.Server, request, watches, func(reply *fetchReply) {
		release()
		if reply == nil {
			done(nil)
		} else {
			done(reply.Version)
		}
	})
}

func (s *sharer) handleRecall(_ peer.Worker, request *recallRequest, reply func(*peer.Empty, error)) {
	s.applyRecall(request.Names)
	reply(&peer.Empty{}, nil)
}

// applyRecall drops names from every replica, and from every fetch in progress (R7).
func (s *sharer) applyRecall(names span.Set) {
	for w := range s.watchTree.OverlappingSet(names) {
		if w.fetch == nil && w.replica == nil {
			continue
		}
		recalled := names.Intersect(w.extent...)
		if w.fetch != nil {
			w.fetch.superseded.AddAll(recalled)
		}
		if w.replica != nil {
			s.removeFromReplica(w, recalled)
		}
	}
}

// waitForMissFetch reports whether another miss has a fetch in progress that can add paths to the replica of w. If so,
// done runs after its reply.
func (w *watch) waitForMissFetch(done func()) bool {
	if w.fetch == nil || !w.fetch.isForMiss || (w.replica == nil && len(w.fetch.names) == 0) {
		return false
	}
	w.fetch.waiters = append(w.fetch.waiters, done)
	return true
}
