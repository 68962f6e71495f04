package recovery

import (
	"iter"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// This file decides which partitions an owner fetches, and at which pace. Partitions that only misses fetched would stop
// arriving when the callers are stalled, and those that polls fetched at full speed would take the callers' CPU time. A path
// without a replica costs only a call to its view server meanwhile.

// MissingReplica is this worker's partition of a view, from which its replica differs.
type MissingReplica struct {
	// EntryCount is the expected size of the whole partition.
	EntryCount int
	// MissingPercent is the part of the partition that the replica lacks. LostPercent is the part of the replica that
	// joiners have taken, which a fetch frees.
	MissingPercent, LostPercent int
	// IsPrefetched means that so many owners use the view that the others should not wait for a miss.
	IsPrefetched bool
	// IsPermanent means that the members whose paths are missing are no longer expected to return.
	IsPermanent bool
	// FetchableAt is the earliest time of the next fetch.
	FetchableAt clock.Time
}

func (r MissingReplica) isDue(now clock.Time) bool {
	minPercent := policy.OutdatedReplicaPercent
	if r.IsPermanent {
		minPercent = policy.PermanentlyOutdatedPercent
	}
	isOutdated := r.IsPrefetched && r.MissingPercent >= minPercent
	return now >= r.FetchableAt && (isOutdated || r.LostPercent >= policy.LostReplicaPercent)
}

// OrderServers returns servers in the order in which to queue them after a settlement. Each workerSeed starts at another
// server, so that the owners do not all wait for the same one.
func OrderServers[Server any](servers []Server, workerSeed uint64) []Server {
	if len(servers) == 0 {
		return nil
	}
	first := workerSeed % uint64(len(servers))
	return slices.Concat(servers[first:], servers[:first])
}

// QueueFetch queues server, unless it is queued already or none of its replicas is due.
func (p *Planner[Server]) QueueFetch(server Server, replicas iter.Seq[MissingReplica], now clock.Time) {
	if p.isQueued[server] {
		return
	}
	for replica := range replicas {
		if replica.isDue(now) {
			p.isQueued[server], p.queue = true, append(p.queue, server)
			return
		}
	}
}

// TakeNextFetch removes the server to fetch from now. ok is false if none is queued, or the window is full.
func (p *Planner[Server]) TakeNextFetch() (server Server, ok bool) {
	if len(p.queue) == 0 || p.usedWindow >= p.window {
		return server, false
	}
	var zero Server
	server, p.queue[0], p.queue = p.queue[0], zero, p.queue[1:]
	delete(p.isQueued, server)
	return server, true
}

// CanFetchUnqueued reports whether a fetch can start without overtaking a queued one.
func (p *Planner[Server]) CanFetchUnqueued() bool {
	return len(p.queue) == 0 && p.usedWindow < p.window
}

// Batch is the partitions that one call fetches. The zero value is empty.
type Batch struct {
	// The work of a call follows entryCount, and the misses that it saves follow gainedCount.
	entryCount, gainedCount int
}

// IsEmpty reports whether b has no partition.
func (b *Batch) IsEmpty() bool { return b.entryCount == 0 }

// TryAdd adds replica to b, if it is due and b is not full.
func (b *Batch) TryAdd(replica MissingReplica, now clock.Time) bool {
	if b.entryCount >= policy.PartitionPollSize || !replica.isDue(now) {
		return false
	}
	b.add(replica)
	return true
}

func (b *Batch) add(replica MissingReplica) {
	b.entryCount += replica.EntryCount
	b.gainedCount += replica.EntryCount * replica.MissingPercent / 100
}

// getCost returns the part of the window that b takes. Its messages cost as much as callCost entries.
func (b *Batch) getCost() int {
	const callCost = 128
	if b.IsEmpty() {
		return 0
	}
	return callCost + b.entryCount
}

// AcquireWindow records the start of batch.
func (p *Planner[Server]) AcquireWindow(batch Batch) { p.usedWindow += batch.getCost() }

// ReleaseWindow lets the next batches start.
func (p *Planner[Server]) ReleaseWindow(batch Batch) { p.usedWindow -= batch.getCost() }

// ReserveMissFetch returns the batch of a miss, for which it has called AcquireWindow. That is empty while partitions
// wait for the window, so the miss asks only for its path.
func (p *Planner[Server]) ReserveMissFetch(replica MissingReplica) (batch Batch) {
	if p.CanFetchUnqueued() {
		batch.add(replica)
		p.AcquireWindow(batch)
	}
	return batch
}

// Load is the state of a worker when a batch ends.
type Load struct {
	RoundTrip time.Duration
	// IdleCPUShare is from 0 to 1.
	IdleCPUShare float64
	// OwnedEntryCount is the size of all the worker's partitions.
	OwnedEntryCount int
}

// ResizeWindow follows the reply to a batch. A pass over millions of entries would take hundreds of round trips, each as slow
// as a busy server, so idle processors get a window of up to a minPassWindowCount-th of the pass. GetPause keeps the pace.
func (p *Planner[Server]) ResizeWindow(load Load) {
	const minPassWindowCount, maxWindowFactor = 16, 24
	largest := min(load.OwnedEntryCount/minPassWindowCount, maxWindowFactor*policy.PartitionWindow)
	p.window = max(int(float64(largest)*min(load.IdleCPUShare/policy.UnpacedIdleCPUShare, 1)), policy.PartitionWindow)
}

// For a staleness after a removal, callers pile up at the owners with less than saturatedIdleCPUShare. A redirect costs those no
// more than a hit, so they fetch saturatedPauseFactor times as slowly. See journal/saturated-owners.md.
const saturatedIdleCPUShare, saturatedPauseFactor = 0.1, 4

// GetPause returns the time from the reply to batch until ReleaseWindow. Without idle CPU time, a pass over all partitions
// takes nearly a staleness, since the redirects that it saves repay it no sooner, and it speeds up until little is idle. The round trip stands
// in for a limit that idle processors do not show, such as a quota.
func (p *Planner[Server]) GetPause(batch Batch, load Load, now clock.Time) time.Duration {
	const maxHeldRatio, maxRoundTripCount, heldCost = 64, 16, 0.25 // An entry that a replica has already costs a quarter of a new one.
	heldRatio := min(float64(batch.entryCount-batch.gainedCount)/float64(max(batch.gainedCount, 1)), maxHeldRatio)
	windowTime := min(8*p.timing.Lead*policy.PartitionWindow/time.Duration(max(load.OwnedEntryCount, 1)), p.timing.Margin/2)
	slowestPause := float64(windowTime) * (float64(p.window) / policy.PartitionWindow) * (1 + heldCost*heldRatio)
	busyPause := slowestPause*max(1-load.IdleCPUShare/policy.UnpacedIdleCPUShare, 0) - float64(load.RoundTrip)
	if load.IdleCPUShare < saturatedIdleCPUShare && p.IsRestartLikely(now) {
		busyPause = saturatedPauseFactor * slowestPause
	}
	return time.Duration(max(busyPause, min(float64(load.RoundTrip)*min(heldRatio, maxRoundTripCount), slowestPause)))
}
