package coherence

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// serveCached returns the version of path that may be served without a store request, and records the hit. isClient is as in
// lookup. It does not check the leases.
func (o *owner) serveCached(path object.Path, hash uint64, isClient bool, now clock.Time) (served version, needsRefresh, ok bool) {
	var found object.Entry
	if r, tick := o.sharer.findRecord(path, hash, now, &found); r != nil {
		if !isClient && now >= r.expiresAt { // R19
			return served, false, false
		}
		last, current := tick.Load(), uint32(now>>tickShift)|1
		savesMiss := last == 0 || int32(current-last) >= int32(o.timing.Staleness>>tickShift)
		if savesMiss {
			tick.Store(current)
		}
		if savesMiss && o.rules != nil && o.findLongRule(path) != nil {
			savesMiss = false
			r.extendedMissCount.Add(1)
		}
		r.recordHit(savesMiss)
		return version{found.Fingerprint, found.StorageClass}, false, true
	}
	cached := o.entries.byPath[path]
	isFresh, mayBeAbsent := cached != nil && o.isFresh(path, cached.expiresAt, now), !isClient || o.isTombstone(cached, now) // R1, R13
	var servedAt clock.Time
	if cached != nil {
		servedAt = clock.Time(cached.servedAt.Load())
	}
	switch {
	case isClient && o.isExtendedEntry(cached, now): // R19
		served, needsRefresh = cached.version, o.needsAudit(cached, now)
	case isFresh && (cached.Exists() || mayBeAbsent) && o.rules != nil && o.isShort(o.rules.FindRule(path)):
		served, needsRefresh = cached.version, o.needsEarlyRefresh(cached, now)
	case isFresh && (cached.Exists() || mayBeAbsent):
		// A path that is read once per epoch is never refreshed. The hash spreads the refreshes of the others.
		lead := o.timing.Margin + o.timing.Margin*time.Duration(hash>>8%256)/256
		if now.Sub(servedAt) < 2*o.timing.Margin { // A busy path outlasts the same store outage as a busy view.
			lead += o.timing.GetBusyRefreshLead() - o.timing.Margin
		}
		served, needsRefresh = cached.version, cached.expiresAt.Sub(now) < lead && now.Sub(servedAt) < o.timing.Lead &&
			!cached.isRefreshing
	case mayBeAbsent && (!isClient || !o.config.ListingsOmitKeys):
		_, r := o.sharer.findInReplicas(path, hash, now)
		if r == nil {
			return served, false, false
		}
		period := clock.Time(o.timing.Staleness)
		r.recordHit(isClient && now/period != servedAt/period)
	default:
		return served, false, false
	}
	if isClient && now.Sub(servedAt) > o.timing.Margin {
		cached.servedAt.Store(int64(now))
	}
	return served, needsRefresh, true
}

func (o *owner) tryLookup(path object.Path, now clock.Time) (_ object.Fingerprint, _ object.StorageClass, ok bool) {
	if !o.network.HoldsLeases(now) { // R1
		return object.Fingerprint{}, 0, false
	}
	served, needsRefresh, ok := o.serveCached(path, path.Hash(), true, now)
	return served.Fingerprint, served.StorageClass, ok && !needsRefresh
}

// PathStatus is what an owner has for one path, for operators and for the guess of a mutation's condition.
type PathStatus struct {
	Version object.Fingerprint
	// IsKnown is false if the owner has neither an entry nor a replica of the path.
	IsKnown bool
	// Age is the time since the start of the store request that returned Version.
	Age time.Duration
}

func (o *owner) peek(path object.Path, now clock.Time) PathStatus {
	if found, r := o.sharer.findInReplicas(path, path.Hash(), now); r != nil {
		if now >= r.expiresAt {
			return PathStatus{found.Fingerprint, true, now.Sub(r.listedAt)}
		}
		return PathStatus{found.Fingerprint, true, now.Sub(o.getStartTime(r.expiresAt))}
	}
	if cached := o.entries.byPath[path]; cached != nil && cached.expiresAt != 0 {
		return PathStatus{cached.Fingerprint, true, now.Sub(cached.startedAt)}
	}
	return PathStatus{}
}
