package coherence

import (
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// The approximate sizes of records with their indexes, in bytes.
const (
	entryBytes        = 240
	recordIndexBytes  = 22
	watchBytes        = 800
	viewOverheadBytes = 1200
	// directoryOverheadBytes is that of a registration or of a home's record, without the path.
	directoryOverheadBytes = 300
	// listedEntryBytes is the expected size of an entry in a view, without the query's prefix.
	listedEntryBytes = 80
)

// Stats describes the size of an Engine.
type Stats struct {
	// EntryCount counts the entries and the records of replicas.
	EntryCount, WatchCount, FlightCount, ViewCount int
	// DirectoryCount counts the directories that the worker shares or is the home of.
	DirectoryCount int
	// EntryBytes is the memory of all but the views.
	EntryBytes, ViewBytes int64
}

// GetStats returns the current sizes.
func (e *Engine) GetStats() Stats {
	stats := Stats{
		EntryCount: len(e.entries.byPath) + e.replicas.recordCount, WatchCount: len(e.watches), FlightCount: e.flights.Len(),
		ViewCount: e.views.Len(), DirectoryCount: e.registrations.Len() + len(e.home.directories), ViewBytes: e.viewBytes,
	}
	stats.EntryBytes = int64(len(e.entries.byPath))*entryBytes + e.entries.pathBytes +
		int64(e.replicas.recordCount)*recordIndexBytes + e.replicas.bytes +
		int64(stats.WatchCount)*watchBytes + int64(e.splitKeyBytes) + e.extentBytes + e.directoryBytes
	return stats
}

func countDirectoryBytes(directory object.Path) int64 {
	return directoryOverheadBytes + int64(len(directory))
}

func countKeyBytes(keys []string) (size int) {
	const headerBytes = 16
	for _, key := range keys {
		size += headerBytes + len(key)
	}
	return size
}

// countExtentBytes returns the memory of the spans after the first, in a watch and in the floor of the view's first round.
func countExtentBytes(extent span.Set) int64 {
	const copyCount, spanBytes = 2, 32
	rest := extent[min(len(extent), 1):]
	return copyCount * int64(rest.CountBytes()+spanBytes*len(rest))
}

// limitExtent returns the extent of another worker's view, or its whole range if there is no memory for its common
// prefixes (R11). That costs needless revocations and conflicts below those prefixes.
func (e *Engine) limitExtent(c *coverage) span.Set {
	if len(c.extent) <= 1 || (e.extentBytes+countExtentBytes(c.extent))*100 <= e.config.MemoryLimit*policy.ExtentMemoryPercent {
		return c.extent
	}
	e.network.CountEvent("extent_widened")
	return span.Set{c.bounds}
}

// releaseExtent frees the common prefixes of the withdrawn view v, which the memory limit no longer counts. Its watch and
// floors, and the timers that refer to it, last for up to a staleness, and cover its whole range from now on (R11).
func (e *Engine) releaseExtent(v *view) {
	if len(v.ListedPrefixes) == 0 {
		return
	}
	if w := e.watches[v.getID()]; w != nil {
		w.extent, w.isWidened = span.Set{w.bounds}, true
	}
	for f := range e.floors.tree.Overlapping(v.bounds) {
		if f.viewSequence == v.Sequence {
			f.names, f.response = span.Set{f.names.GetBounds()}, nil
		}
	}
	v.ListedPrefixes, v.extent, v.dirty = nil, span.Set{v.bounds}, span.Set{v.bounds}
}

// SetMemoryLimit replaces Config.MemoryLimit. Later operations evict what exceeds it.
func (e *Engine) SetMemoryLimit(limit int64) { e.config.MemoryLimit = limit }

func (e *Engine) isAbovePercent(percent int64) bool {
	return (e.GetStats().EntryBytes+e.viewBytes)*100 > e.config.MemoryLimit*percent
}

// hasRoomForShare is false while misses should ask the holder for single paths instead.
func (e *Engine) hasRoomForShare() bool { return !e.isAbovePercent(policy.ReplicaMemoryPercent) }

// maxEvictionCount is more than one operation adds.
const maxEvictionCount = maxDirectoryDepth

// enforceMemoryLimit evicts replicas, which cost no store request to replace, and then the oldest entries and
// registrations (R11).
func (e *Engine) enforceMemoryLimit() {
	t := &e.replicas
	for t.recordCount > 0 && e.isAbovePercent(100) {
		t.evictionStart = (t.evictionStart + 1) % len(t.byIndex)
		if r := t.byIndex[t.evictionStart]; r != nil && r.watch != nil {
			e.network.CountEvent("replica_evicted")
			e.dropReplica(r.watch)
		}
	}
	for count := 0; count < maxEvictionCount && e.isAbovePercent(100); count++ {
		if len(e.entries.expiry.items) > 0 {
			e.network.CountEvent("entry_evicted")
			e.entries.remove(e.entries.expiry.pop())
		}
		e.evictRegistration(2 * e.timing.Lead)
	}
}

func (e *Engine) hasTooManyDirectories() bool {
	return e.directoryBytes*100 > e.config.MemoryLimit*policy.DirectoryMemoryPercent
}

// evictDirectories follows each new registration, at its worker and at the home. Beyond their share of the memory, it
// drops the oldest registrations, however recently they were used, and has the home ask about its oldest records.
func (e *Engine) evictDirectories() {
	// A record leaves the queue at the check after the one that asks, and some of the oldest are still needed.
	const checkCount = 4
	for count := 0; count < checkCount && e.hasTooManyDirectories(); count++ {
		e.evictRegistration(0)
		if len(e.home.unchecked.items) > e.config.PageSize {
			e.checkOldestRecord()
		}
	}
}

// evictRegistration drops the oldest registration if it has been unused for minIdleTime.
func (e *Engine) evictRegistration(minIdleTime time.Duration) {
	// The few directories that a worker with range sync shares are worth far more than their memory.
	if len(e.idleRegistrations.items) <= e.config.PageSize {
		return
	}
	r := e.idleRegistrations.pop()
	switch current, _ := e.registrations.Get(r.directory); {
	case current != r:
	case r.referenceCount == 0 && e.network.Now().Sub(r.usedAt) > minIdleTime:
		e.network.CountEvent("registration_evicted")
		e.dropRegistration(r)
	default:
		e.idleRegistrations.push(r)
	}
}

func estimateViewBytes(plan *Plan) int64 {
	return int64(plan.ExpectedCount) * int64(listedEntryBytes+len(plan.Prefix))
}

// setViewSize reserves memory before a view's first LIST, and corrects the amount after each.
func (e *Engine) setViewSize(v *view, bytes int64, entryCount int) {
	e.heldPageCount += e.CountPages(entryCount) - v.pageCount
	e.viewBytes += bytes + viewOverheadBytes - v.bytes
	v.bytes, v.pageCount = bytes+viewOverheadBytes, e.CountPages(entryCount)
}

// makeRoomForView closes views until bytes more fit, and reports whether they do. It closes those that are in use or
// have not been read yet only if isAwaited, and only if no others are left among the next few. Those with replicas go
// last, because closing one turns hits into misses.
func (e *Engine) makeRoomForView(bytes int64, isAwaited bool) bool {
	hasRoom := func() bool { return (e.viewBytes+bytes)*100 <= e.config.MemoryLimit*policy.ViewMemoryPercent }
	if hasRoom() {
		return true
	}
	var candidates []*view
	for _, start := range []uint64{e.evictionStart, 0} {
		e.views.Ascend(start, func(_ uint64, v *view) bool {
			candidates = append(candidates, v)
			return len(candidates) < policy.BatchSize
		})
	}
	now := e.network.Now()
	for pass, closesAny := range []bool{false, isAwaited, isAwaited} {
		for _, v := range candidates {
			isFinished := v.demand.UsedAt != 0 && v.demand.GetIdleTime(now) > e.timing.Margin &&
				len(v.recipients) == 0 && !v.IsRangeSync
			e.evictionStart = v.Sequence + 1
			if pass == 1 && len(v.recipients) > 0 {
				continue
			}
			if v.node == nil || v.update != nil || !closesAny && !isFinished && now < v.expiresAt &&
				(v.demand.UsedAt == 0 || v.demand.PredictMisses(now) > 0) {
				continue
			}
			e.network.CountEvent("view_evicted")
			e.closeView(v, nil)
			if hasRoom() {
				return true
			}
		}
	}
	return false
}
