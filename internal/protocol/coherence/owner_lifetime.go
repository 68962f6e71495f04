package coherence

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// This file is the owner's side of R19: the entries that a long rule extends.

// isExtendedEntry reports whether cached, which can be nil, may answer a client's lookup beyond its expiry.
func (o *owner) isExtendedEntry(cached *entry, now clock.Time) bool {
	return cached != nil && cached.isRetained && cached.expiresAt != 0 && cached.Exists() && o.isExtended(cached.path, cached.startedAt, now)
}

// needsAudit reports whether a hit of an extended entry has it read again.
func (o *owner) needsAudit(cached *entry, now clock.Time) bool {
	return !cached.isRefreshing && now.Sub(cached.startedAt) >= o.getAuditAge(o.rules.FindRule(cached.path))
}

// retainDirectory keeps the registration of an entry under a long rule until the entry is removed (R2).
func (o *owner) retainDirectory(cached *entry) {
	if !cached.isRetained && cached.Exists() && o.findLongRule(cached.path) != nil {
		cached.isRetained = true
		o.sharer.retainRegistration(getDirectory(cached.path))
	}
}

func (o *owner) releaseDirectory(cached *entry) {
	if cached.isRetained {
		o.sharer.releaseDirectory(getDirectory(cached.path))
	}
}

// expireExtendedEntry returns an entry to the queue of the others once it is no longer extended.
func (o *owner) expireExtendedEntry(cached *entry) (hasLeftQueue bool) {
	if o.entries.byPath[cached.path] == cached && o.isExtendedEntry(cached, o.network.Now()) {
		return false
	}
	o.entries.expiry.push(cached)
	return true
}

// evictExtendedEntry removes an entry that has outlasted the default staleness, and reports whether there was one (R11).
func (o *owner) evictExtendedEntry() bool {
	if len(o.entries.extended.items) == 0 {
		return false
	}
	o.network.CountEvent("entry_evicted")
	o.entries.remove(o.entries.extended.pop())
	return true
}

// checkEntryPromise compares the answer of a flight with the entry of its path, revoked or not.
func (o *owner) checkEntryPromise(path object.Path, served version) {
	if cached := o.entries.byPath[path]; cached != nil && cached.isRetained && cached.Fingerprint != served.Fingerprint {
		o.checkPromise(path, cached.Fingerprint, served.Fingerprint, cached.startedAt)
		cached.startedAt = 0 // One change is reported once.
	}
}

// hasOnlyClients reports whether an extended source may answer every waiter of f (R19).
func (f *flight) hasOnlyClients() bool {
	for _, l := range f.waiters {
		if !l.isClient {
			return false
		}
	}
	return true
}
