package coherence

import (
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/recovery"
)

// This file asks view servers without a miss: periodically for renewals, and for the partitions that recovery selects.

// watchedServer is a worker with the watches of its views.
type watchedServer struct {
	peer.Worker
	watches                []*watch
	hasDeparted, isPolling bool
	// relayedUntil is the time until which the server's bulletins count as arriving. renewalCount is its refreshes up to the
	// latest one that a bulletin has brought.
	relayedUntil clock.Time
	renewalCount uint64
}

func (s *sharer) addToPolls(worker peer.Worker, w *watch) {
	server, ok := s.servers.Get(worker.Incarnation)
	if !ok {
		server = &watchedServer{Worker: worker, hasDeparted: s.network.GetDepartureTime(worker) != 0}
		s.servers.Set(worker.Incarnation, server)
		s.schedulePoll(server)
	}
	w.server, server.watches = server, append(server.watches, w)
	if server.hasDeparted {
		s.endedWatches.push(w)
	}
}

// schedulePoll gives the view servers a few different phases. Those of one phase share a timer's wake-up.
func (s *sharer) schedulePoll(server *watchedServer) {
	interval, self := s.getPollInterval(), s.network.Self.Incarnation
	phaseCount := max(interval/(s.timing.Margin/2), 1)
	phase := time.Duration(uint64(self)%uint64(interval)) + time.Duration(uint64(server.Incarnation>>1)%uint64(phaseCount))*interval/phaseCount
	s.network.AfterFunc(interval-(s.network.Now().Sub(0)+phase)%interval, func() { s.pollPeriodically(server) })
}

func (s *sharer) pollPeriodically(server *watchedServer) {
	server.watches = slices.DeleteFunc(server.watches, func(w *watch) bool { return w.closedAt != 0 })
	if len(server.watches) == 0 || s.network.IsStopped() {
		s.servers.Delete(server.Incarnation)
		return
	}
	s.schedulePoll(server)
	s.pollServer(server, s.recovery.canFetchUnqueued())
	now, interval := s.network.Now(), s.getPollInterval()
	isInUse, dueAt := false, now.Add(interval)
	for _, w := range server.watches {
		isInUse = isInUse || (w.usedAt != 0 && now < w.expiresAt)
		if pollAt := s.getPollTime(w, now); pollAt > max(w.pollAt, now) {
			dueAt = min(dueAt, pollAt)
		}
	}
	if isInUse && s.servers.Len() >= min(policy.MinRelayedServerCount, s.config.PageSize) {
		s.relay.requestBulletins(scopeRing, interval)
	}
	if dueAt < now.Add(interval) {
		s.network.AfterFunc(dueAt.Sub(now), func() { s.pollServer(server, false) })
	}
}

// getRenewalTime returns the pollAt of a watch that has just been renewed. Only a replica must not expire first.
func (s *sharer) getRenewalTime(w *watch) clock.Time {
	if w.replica == nil {
		return w.expiresAt.Add(s.timing.Margin)
	}
	return w.expiresAt.Add(-s.getPollInterval() - s.timing.Margin)
}

// getPollTime returns when the server of w is asked about it. While bulletins arrive, they get nearly all of its life for
// its renewal. Such times are rounded, so that their timers share wake-ups.
func (s *sharer) getPollTime(w *watch, now clock.Time) clock.Time {
	if now >= w.server.relayedUntil || !s.canRenewByRelay(w) {
		return w.pollAt
	}
	if w.replica == nil && !w.getPolicy().BelongsToListing { // A bulletin also brings its withdrawal.
		return max(w.pollAt, w.expiresAt.Add(s.timing.Retention))
	}
	step := clock.Time(s.timing.Margin / 2)
	return max(w.pollAt, w.expiresAt.Add(-s.timing.Margin-s.timing.Margin/2)/step*step)
}

// isProbablyRenewable reports whether a poll would now prolong the replica of w by much.
func (s *sharer) isProbablyRenewable(w *watch, now clock.Time) bool {
	life := w.expiresAt.Sub(now)
	return w.replica != nil && life > 0 && (life < s.timing.MinRefreshLead || (w.isExtended() && life < s.timing.Staleness*3/4))
}

// isExtended reports whether a long rule gives the replica of w its expiry. Only a poll renews that.
func (w *watch) isExtended() bool { return w.replica != nil && w.expiresAt > w.replica.expiresAt }

// takeUse returns the hits in w since the last report.
func (w *watch) takeUse(now clock.Time) viewUse {
	use := viewUse{Sequence: w.Sequence, MissCount: w.unreportedCount}
	if r := w.replica; r != nil {
		r.isUsed.Store(false)
		use.MissCount, use.ExtendedCount = use.MissCount+int(r.missCount.Swap(0)), int(r.extendedMissCount.Swap(0))
	}
	w.usedAt, w.registration.usedAt, w.unreportedCount = now, now, 0
	return use
}

// getWatchedServers returns the servers of the open watches, by incarnation.
func (s *sharer) getWatchedServers() []*watchedServer { return s.servers.Values() }

// pollServer reports the demand for the server's views, and asks about those that are due. Often it sends nothing.
func (s *sharer) pollServer(server *watchedServer, mayFetchPartitions bool) {
	if server.isPolling || s.network.HasLeft(server.Worker) || s.network.IsStopped() {
		return
	}
	if !mayFetchPartitions {
		s.recovery.queuePartitions(server)
	}
	mayFetchPartitions = mayFetchPartitions && s.memory.hasMemoryForPartition()
	now, isDue, missingBytes := s.network.Now(), false, 0
	var batch recovery.Batch
	request := new(fetchRequest)
	var asked, used, expiring []*watch
	var relayedUses varintPairs
	for _, w := range server.watches {
		if w.closedAt != 0 {
			continue
		}
		isUsed := w.unreportedCount > 0 || (w.replica != nil && w.replica.isUsed.Load())
		// Read-ahead waits for the proof of a new view. One that is only just worth its LISTs is never proven, and the
		// neighbors of a prefetched one are being listed anyway.
		awaitsProof := !w.isProven && !w.IsPrefetched && now.Sub(w.recordedAt) < s.timing.Staleness
		switch isReportDue := awaitsProof || now.Sub(w.usedAt) >= s.timing.Lead; {
		case isUsed && isReportDue && !awaitsProof && now < min(server.relayedUntil, w.expiresAt):
			relayedUses = relayedUses.appendUse(w.takeUse(now))
		case isUsed:
			used, isDue = append(used, w), isDue || isReportDue
		}
		if len(asked) == policy.BatchSize || missingBytes >= maxPartBytes {
			continue
		}
		missing, canFetch := s.getMissingReplica(w)
		needsPartition := mayFetchPartitions && canFetch && batch.TryAdd(missing, now)
		needsStatus := (now >= w.pollAt && now >= s.getPollTime(w, now)) || (isUsed && awaitsProof)
		if needsPartition {
			w.partitionAt = now.Add(s.timing.Margin)
		} else if w.fetch != nil || !needsStatus {
			if w.fetch == nil && s.isProbablyRenewable(w, now) {
				expiring = append(expiring, w)
			}
			continue
		}
		asked, isDue, request.Views = append(asked, w), true, append(request.Views, s.startFetch(w, needsPartition))
		missingBytes += w.fetch.names.CountBytes()
	}
	if len(relayedUses) > 0 {
		s.relay.queueUses(server.Incarnation, relayedUses)
	}
	if !isDue {
		return
	}
	// Each of these would soon take a poll of its own.
	for _, w := range expiring {
		if len(asked) < policy.BatchSize && missingBytes < maxPartBytes {
			asked, request.Views = append(asked, w), append(request.Views, s.startFetch(w, false))
			missingBytes += w.fetch.names.CountBytes()
		}
	}
	for _, w := range used {
		request.Uses = append(request.Uses, w.takeUse(now))
	}
	server.isPolling = true
	finishPoll := s.recovery.startPoll(server, batch, now)
	s.sendFetch(pollMethod, server.Worker, request, asked, func(*fetchReply) {
		server.isPolling = false
		finishPoll()
	})
}

func (s *sharer) getPollInterval() time.Duration {
	return s.timing.GetPollInterval(len(s.network.Ring.Members), len(s.watches))
}
