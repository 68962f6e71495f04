package coherence

import (
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// This file decides when an owner asks a holder without a miss: periodically for renewals, and for the shares of shared
// views as fast as the replies arrive. Shares that only misses fetched would stop arriving when the callers are stalled.

// watchedHolder is a worker with the watches of its views.
type watchedHolder struct {
	peer.Worker
	watches []*watch
	// isQueued means that the holder is in the Engine's shareQueue.
	hasDeparted, isPolling, isQueued bool
}

// shareQueue has the holders whose shares wait for one of the polls in progress to end.
type shareQueue struct {
	holders   []*watchedHolder
	pollCount int
}

func (e *Engine) addToPolls(worker peer.Worker, w *watch) {
	holder, ok := e.holders.Get(worker.Incarnation)
	if !ok {
		holder = &watchedHolder{Worker: worker, hasDeparted: e.network.GetDepartureTime(worker) != 0}
		e.holders.Set(worker.Incarnation, holder)
		// The polls of different holders get different phases.
		phase := clock.Time(uint64(worker.Incarnation^e.network.Self.Incarnation) % uint64(e.getPollInterval()))
		e.network.AfterFunc(phase.Sub(0), func() { e.pollPeriodically(holder) })
	}
	w.holder, holder.watches = holder, append(holder.watches, w)
	if holder.hasDeparted {
		e.endedWatches.push(w)
	}
}

func (e *Engine) pollPeriodically(holder *watchedHolder) {
	holder.watches = slices.DeleteFunc(holder.watches, func(w *watch) bool { return w.closedAt != 0 })
	if len(holder.watches) == 0 || e.network.IsStopped() {
		e.holders.Delete(holder.Incarnation)
		return
	}
	e.network.AfterFunc(e.getPollInterval(), func() { e.pollPeriodically(holder) })
	// A holder that is not queued does not overtake those that are.
	e.pollHolder(holder, len(e.shares.holders) == 0 && e.shares.pollCount < policy.MaxSharePollCount)
}

// needsShare reports whether a poll should fetch the share of w, or the paths in it that this worker has gained.
func (w *watch) needsShare(now clock.Time) bool {
	return w.isShared && !w.isWidened && w.closedAt == 0 && w.fetch == nil && now >= w.shareAt && w.getMissingPercent() >= policy.OutdatedReplicaPercent
}

func (w *watch) getMissingPercent() int {
	if w.replica == nil {
		return 100
	}
	return w.replica.epoch.missingPercent
}

// queueShares has holder polled as soon as possible, if it has a share that is needed.
func (e *Engine) queueShares(holder *watchedHolder) {
	now := e.network.Now()
	if !holder.isQueued && slices.ContainsFunc(holder.watches, func(w *watch) bool { return w.needsShare(now) }) && e.hasRoomForShare() {
		holder.isQueued, e.shares.holders = true, append(e.shares.holders, holder)
	}
}

func (e *Engine) pollQueuedHolders() {
	for q := &e.shares; len(q.holders) > 0 && q.pollCount < policy.MaxSharePollCount; {
		holder := q.holders[0]
		holder.isQueued, q.holders[0], q.holders = false, nil, q.holders[1:]
		e.pollHolder(holder, true)
	}
}

// extendOutdatedReplicas starts at a different holder on each worker.
func (e *Engine) extendOutdatedReplicas() {
	holders := e.holders.Values()
	for index := range holders {
		e.queueShares(holders[(uint64(index)+uint64(e.network.Self.Incarnation>>1))%uint64(len(holders))])
	}
	e.pollQueuedHolders()
}

// pollHolder reports the demand for the holder's views, and asks about those that are due. Often it sends nothing.
func (e *Engine) pollHolder(holder *watchedHolder, mayFetchShares bool) {
	if holder.isPolling || e.network.HasLeft(holder.Worker) || e.network.IsStopped() {
		return
	}
	if !mayFetchShares {
		e.queueShares(holder)
	}
	mayFetchShares = mayFetchShares && e.hasRoomForShare()
	now, isDue, shareSize, gainedSize, missingBytes := e.network.Now(), false, 0, 0, 0
	request := new(fetchRequest)
	var asked, used []*watch
	for _, w := range holder.watches {
		if w.closedAt != 0 {
			continue
		}
		isUsed := w.unreportedCount > 0 || w.replica != nil && w.replica.isUsed.Load()
		if isUsed {
			used, isDue = append(used, w), isDue || !w.isProven || now.Sub(w.usedAt) >= e.timing.Lead
		}
		needsShare := mayFetchShares && shareSize < policy.SharePollSize && w.needsShare(now)
		isAsked := needsShare || w.fetch == nil && (now >= w.pollAt || isUsed && !w.isProven)
		if !isAsked || len(asked) == policy.BatchSize || missingBytes >= maxPartBytes {
			continue
		}
		if needsShare {
			w.shareAt, shareSize = now.Add(e.timing.Margin), shareSize+e.estimateShare(w)
			gainedSize += e.estimateShare(w) * w.getMissingPercent() / 100
		}
		asked, isDue, request.Views = append(asked, w), true, append(request.Views, e.startFetch(w, needsShare))
		missingBytes += w.fetch.names.CountBytes()
	}
	if !isDue {
		return
	}
	for _, w := range used {
		if r := w.replica; r != nil {
			r.isUsed.Store(false)
			w.unreportedCount += int(r.missCount.Swap(0))
		}
		request.Uses = append(request.Uses, viewUse{Sequence: w.Sequence, MissCount: w.unreportedCount})
		w.usedAt, w.registration.usedAt, w.unreportedCount = now, now, 0
	}
	holder.isPolling = true
	if shareSize > 0 {
		e.shares.pollCount++
	}
	e.sendFetch(pollMethod, holder.Worker, request, asked, func(*fetchReply) {
		holder.isPolling = false
		e.queueShares(holder)
		e.pollQueuedHolders()
		if shareSize > 0 {
			e.endSharePoll(e.network.Now().Sub(now), shareSize, gainedSize)
		}
	})
}

// endSharePoll lets the next poll start after a pause. A poll's work follows shareSize, and the misses that it saves follow
// gainedSize. The pause keeps the two in proportion, and grows with the round trip while the workers are busy.
func (e *Engine) endSharePoll(roundTrip time.Duration, shareSize, gainedSize int) {
	pause := roundTrip * time.Duration(shareSize-gainedSize) / time.Duration(max(gainedSize, 1))
	e.network.AfterFunc(min(pause, e.timing.Margin), func() {
		e.shares.pollCount--
		e.pollQueuedHolders()
	})
}
