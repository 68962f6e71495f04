package coherence

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

func (o *owner) canServeResponse(path object.Path, startedAt clock.Time, isLastWrite bool, now clock.Time) (canServe, needsRefresh bool) {
	lifetime := o.getResponseLifetime(path, startedAt)
	remaining, hash := lifetime-now.Sub(startedAt), path.Hash()
	if remaining <= 0 || !o.network.HoldsLeases(now) { // R1
		return false, false
	}
	if r, tick := o.sharer.findRecord(path, hash, now, new(object.Entry)); r != nil {
		canServe, needsRefresh = r.getAdditionTime(tick) <= startedAt, remaining < min(o.timing.MinRefreshLead+o.timing.Lead, lifetime/4)
	} else if cached := o.entries.byPath[path]; cached != nil {
		canServe = (now < cached.expiresAt || o.isExtendedEntry(cached, now)) && cached.startedAt <= startedAt
	}
	return canServe || (isLastWrite && o.isUnsyncedSince(path, hash, startedAt)), needsRefresh
}

// isUnsyncedSince reports whether this worker has owned path and shared its directory from since on, so that every sync of
// the path has come here, and none has (R15).
func (o *owner) isUnsyncedSince(path object.Path, hash uint64, since clock.Time) bool {
	return o.sharer.isSharedWithoutSync(getDirectory(path), since) && o.membershipInterval.hasLastedSince(hash, since) && o.ownership.ownsPath(hash)
}
