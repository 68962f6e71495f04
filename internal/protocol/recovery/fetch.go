package recovery

import (
	"iter"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// This file decides which partitions an owner fetches without a miss, as fast as the replies arrive. Partitions that only
// misses fetched would stop arriving when the callers are stalled.

// MissingReplica is this worker's partition of a view, of which it lacks all or a part.
type MissingReplica struct {
	// EntryCount is the expected size of the whole partition.
	EntryCount     int
	MissingPercent int
	// IsPrefetched means that so many owners use the view that the others should not wait for a miss.
	IsPrefetched bool
	// FetchableAt is the earliest time of the next fetch.
	FetchableAt clock.Time
}

func (r MissingReplica) isDue(now clock.Time) bool {
	return r.IsPrefetched && now >= r.FetchableAt && r.MissingPercent >= policy.OutdatedReplicaPercent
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

// TakeNextFetch removes the server to fetch from now. ok is false if none is queued, or no slot is free.
func (p *Planner[Server]) TakeNextFetch() (server Server, ok bool) {
	if len(p.queue) == 0 || p.usedSlotCount >= policy.MaxPartitionPollCount {
		return server, false
	}
	var zero Server
	server, p.queue[0], p.queue = p.queue[0], zero, p.queue[1:]
	delete(p.isQueued, server)
	return server, true
}

// CanFetchUnqueued reports whether a fetch can start without overtaking a queued one.
func (p *Planner[Server]) CanFetchUnqueued() bool {
	return len(p.queue) == 0 && p.usedSlotCount < policy.MaxPartitionPollCount
}

// Batch is the partitions that one poll fetches. The zero value is empty.
type Batch struct {
	// The work of a poll follows entryCount, and the misses that it saves follow gainedCount.
	entryCount, gainedCount int
}

// IsEmpty reports whether b has no partition.
func (b *Batch) IsEmpty() bool { return b.entryCount == 0 }

// TryAdd adds replica to b, if it is due and b is not full.
func (b *Batch) TryAdd(replica MissingReplica, now clock.Time) bool {
	if b.entryCount >= policy.PartitionPollSize || !replica.isDue(now) {
		return false
	}
	b.entryCount += replica.EntryCount
	b.gainedCount += replica.EntryCount * replica.MissingPercent / 100
	return true
}

// AcquireSlot records the start of a batch that is not empty.
func (p *Planner[Server]) AcquireSlot() { p.usedSlotCount++ }

// GetPause returns the time from the reply to batch until ReleaseSlot. It keeps the work in proportion to the saved
// misses, and grows with roundTrip while the workers are busy.
func (p *Planner[Server]) GetPause(batch Batch, roundTrip time.Duration) time.Duration {
	pause := roundTrip * time.Duration(batch.entryCount-batch.gainedCount) / time.Duration(max(batch.gainedCount, 1))
	return min(pause, p.timing.Margin)
}

// ReleaseSlot lets the next batch start.
func (p *Planner[Server]) ReleaseSlot() { p.usedSlotCount-- }

// ReserveMissFetch reports whether a miss also fetches its partition of entryCount entries. It does not while the misses
// already wait for many entries.
func (p *Planner[Server]) ReserveMissFetch(entryCount int) bool {
	if p.missFetchSize >= policy.MaxMissPartitionSize {
		return false
	}
	p.missFetchSize += entryCount
	return true
}

// ReleaseMissFetch follows the reply to a fetch for which ReserveMissFetch has returned true.
func (p *Planner[Server]) ReleaseMissFetch(entryCount int) { p.missFetchSize -= entryCount }
