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
}

func (s *sharer) addToPolls(worker peer.Worker, w *watch) {
	server, ok := s.servers.Get(worker.Incarnation)
	if !ok {
		server = &watchedServer{Worker: worker, hasDeparted: s.network.GetDepartureTime(worker) != 0}
		s.servers.Set(worker.Incarnation, server)
		// The polls of different view servers get different phases.
		phase := clock.Time(uint64(worker.Incarnation^s.network.Self.Incarnation) % uint64(s.getPollInterval()))
		s.network.AfterFunc(phase.Sub(0), func() { s.pollPeriodically(server) })
	}
	w.server, server.watches = server, append(server.watches, w)
	if server.hasDeparted {
		s.endedWatches.push(w)
	}
}

func (s *sharer) pollPeriodically(server *watchedServer) {
	server.watches = slices.DeleteFunc(server.watches, func(w *watch) bool { return w.closedAt != 0 })
	if len(server.watches) == 0 || s.network.IsStopped() {
		s.servers.Delete(server.Incarnation)
		return
	}
	s.network.AfterFunc(s.getPollInterval(), func() { s.pollPeriodically(server) })
	s.pollServer(server, s.recovery.canFetchUnqueued())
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
	var asked, used []*watch
	for _, w := range server.watches {
		if w.closedAt != 0 {
			continue
		}
		isUsed := w.unreportedCount > 0 || (w.replica != nil && w.replica.isUsed.Load())
		if isUsed {
			used, isDue = append(used, w), isDue || !w.isProven || now.Sub(w.usedAt) >= s.timing.Lead
		}
		if len(asked) == policy.BatchSize || missingBytes >= maxPartBytes {
			continue
		}
		missing, canFetch := s.getMissingReplica(w)
		needsPartition := mayFetchPartitions && canFetch && batch.TryAdd(missing, now)
		needsStatus := now >= w.pollAt || (isUsed && !w.isProven)
		if needsPartition {
			w.partitionAt = now.Add(s.timing.Margin)
		} else if w.fetch != nil || !needsStatus {
			continue
		}
		asked, isDue, request.Views = append(asked, w), true, append(request.Views, s.startFetch(w, needsPartition))
		missingBytes += w.fetch.names.CountBytes()
	}
	if !isDue {
		return
	}
	for _, w := range used {
		extendedCount := 0
		if r := w.replica; r != nil {
			r.isUsed.Store(false)
			extendedCount = int(r.extendedMissCount.Swap(0))
			w.unreportedCount += int(r.missCount.Swap(0))
		}
		request.Uses = append(request.Uses, viewUse{Sequence: w.Sequence, MissCount: w.unreportedCount, ExtendedCount: extendedCount})
		w.usedAt, w.registration.usedAt, w.unreportedCount = now, now, 0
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
