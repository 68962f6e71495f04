package coherence

import (
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/cpucache"
)

// findRecord returns an unexpired replica in which path is present, or nil. It sets found to the path's entry.
func (e *Engine) findRecord(path object.Path, hash uint64, now clock.Time, found *object.Entry) (*replica, *atomic.Uint32) {
	for id := range e.replicas.getShard(hash).GetCandidates(hash) {
		r := e.replicas.byIndex[id.replica]
		if now >= r.expiresAt { // R1
			continue
		}
		tick := r.decodeRecord(id.offset, found)
		if path.HasPrefix(r.root) && string(path[len(r.root):]) == found.Key && r.epoch.retains(hash) {
			return r, tick
		}
	}
	return nil, nil
}

// hasPath reports whether r, which can be nil, knows whether a path of its view's extent is present.
func (r *replica) hasPath(path object.Path, hash uint64, now clock.Time) bool {
	return r != nil && now < r.expiresAt && !r.missing.Contains(path) && r.epoch.owns(hash)
}

// findInReplicas returns a replica that has path, present or absent, or nil.
func (e *Engine) findInReplicas(path object.Path, hash uint64, now clock.Time) (version, *replica) {
	var found object.Entry
	if r, _ := e.findRecord(path, hash, now, &found); r != nil {
		return version{found.Fingerprint, found.StorageClass}, r
	}
	for w := range e.openWatchTree.Containing(path) {
		if w.replica.hasPath(path, hash, now) && w.extent.Contains(path) {
			return version{}, w.replica
		}
	}
	return version{}, nil
}

func (r *replica) recordHit(savesMiss bool) {
	if !r.isUsed.Load() {
		r.isUsed.Store(true)
	}
	if savesMiss {
		r.missCount.Add(1)
	}
}

// showCached returns the version of path that may be shown without a store request, and records the hit. isClient is as in
// lookup. It does not check the leases.
func (e *Engine) showCached(path object.Path, hash uint64, isClient bool, now clock.Time) (shown version, needsRefresh, ok bool) {
	var found object.Entry
	if r, tick := e.findRecord(path, hash, now, &found); r != nil {
		last, current := tick.Load(), uint32(now>>tickShift)|1
		savesMiss := last == 0 || int32(current-last) >= int32(e.timing.Staleness>>tickShift)
		if savesMiss {
			tick.Store(current)
		}
		r.recordHit(savesMiss)
		return version{found.Fingerprint, found.StorageClass}, false, true
	}
	cached := e.entries.byPath[path]
	isFresh, mayBeAbsent := cached != nil && now < cached.expiresAt, !isClient || e.isTombstone(cached, now) // R1, R13
	var shownAt clock.Time
	if cached != nil {
		shownAt = clock.Time(cached.shownAt.Load())
	}
	switch {
	case isFresh && (cached.Exists() || mayBeAbsent):
		// A path that is read once per epoch is never refreshed. The hash spreads the refreshes of the others.
		lead := e.timing.Margin + e.timing.Margin*time.Duration(hash>>8%256)/256
		if now.Sub(shownAt) < 2*e.timing.Margin { // A busy path outlasts the same store outage as a busy view.
			lead += e.timing.GetBusyRefreshLead() - e.timing.Margin
		}
		shown, needsRefresh = cached.version, cached.expiresAt.Sub(now) < lead && now.Sub(shownAt) < e.timing.Lead &&
			!cached.isRefreshing
	case mayBeAbsent && (!isClient || !e.config.ListingsOmitKeys):
		_, r := e.findInReplicas(path, hash, now)
		if r == nil {
			return shown, false, false
		}
		period := clock.Time(e.timing.Staleness)
		r.recordHit(isClient && now/period != shownAt/period)
	default:
		return shown, false, false
	}
	if isClient && now.Sub(shownAt) > e.timing.Margin {
		cached.shownAt.Store(int64(now))
	}
	return shown, needsRefresh, true
}

// TryLookup returns the version of path if a client can be shown it without waiting. now is not earlier than the arrival
// of the request or than any time that the host has returned. It does not allocate.
func (e *Engine) TryLookup(path object.Path, now clock.Time) (_ object.Fingerprint, _ object.StorageClass, ok bool) {
	if !e.network.HoldsLeases(now) { // R1
		return object.Fingerprint{}, 0, false
	}
	shown, needsRefresh, ok := e.showCached(path, path.Hash(), true, now)
	return shown.Fingerprint, shown.StorageClass, ok && !needsRefresh
}

// Prefetch starts loading the records for pathHashes into the CPU cache.
func (e *Engine) Prefetch(pathHashes []uint64) {
	const typicalRecordSize = 112
	for _, hash := range pathHashes {
		e.replicas.getShard(hash).Prefetch(hash)
	}
	for _, hash := range pathHashes {
		for id := range e.replicas.getShard(hash).GetCandidates(hash) {
			cpucache.Prefetch(unsafe.Pointer(&e.replicas.byIndex[id.replica].records[id.offset]), typicalRecordSize)
		}
	}
}

// PathStatus is what an owner has for one path, for operators and for the guess of a mutation's condition.
type PathStatus struct {
	Version object.Fingerprint
	// IsKnown is false if the owner has neither an entry nor a replica of the path.
	IsKnown bool
	// Age is the time since the start of the store request that returned Version.
	Age time.Duration
}

// Peek returns the status of path without a store request. The version can be stale, and is never shown to a client.
func (e *Engine) Peek(path object.Path, now clock.Time) PathStatus {
	if found, r := e.findInReplicas(path, path.Hash(), now); r != nil {
		return PathStatus{found.Fingerprint, true, e.timing.Staleness - r.expiresAt.Sub(now)}
	}
	if cached := e.entries.byPath[path]; cached != nil && cached.expiresAt != 0 {
		return PathStatus{cached.Fingerprint, true, e.timing.Staleness - cached.expiresAt.Sub(now)}
	}
	return PathStatus{}
}
