package coherence

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/protocol/span"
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

// needsEarlyRefresh reports whether a repeated hit under a short rule has the entry read again, so that no later one waits.
func (o *owner) needsEarlyRefresh(cached *entry, now clock.Time) bool {
	staleness := o.getStaleness(o.rules.FindRule(cached.path))
	isRepeated := clock.Time(cached.servedAt.Load()) > cached.startedAt.Add(-o.timing.Margin)
	return !cached.isRefreshing && isRepeated && now.Sub(cached.startedAt) > staleness*3/4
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

// takePromise reports whether cached, which can be nil or revoked, has a promised version. It does so once.
func (o *owner) takePromise(cached *entry) bool {
	if cached == nil || !cached.isRetained || cached.isPromiseTaken || !cached.Exists() {
		return false
	}
	cached.isPromiseTaken = true
	return o.IsPromised(cached.path, cached.startedAt)
}

// takePromises adds those of the entries in names, which a round is about to revoke.
func (o *owner) takePromises(names span.Set, report *promiseReport) {
	for _, cached := range collectValues(&o.entries.unrevoked, names) {
		if o.takePromise(cached) {
			report.add(cached.path, cached.Fingerprint)
		}
	}
}

// checkRevokedEntry compares the answer of f with an entry that a sync has revoked. An answer that arrives after the end
// of f can be older than the entry.
func (o *owner) checkRevokedEntry(f *flight, served version) {
	if cached := o.entries.byPath[f.path]; !f.isEnded && cached != nil && cached.expiresAt == 0 && o.takePromise(cached) {
		o.checkPromise(f.path, cached.Fingerprint, served.Fingerprint)
	}
}

// endPromisedAttributes ends the final attributes of the paths that are not immutable in next. Those of a new file are final
// only by that rule (R16).
func (o *owner) endPromisedAttributes(next *freshness.Policy) {
	for _, earlier := range o.rules.GetRules() {
		for _, immutable := range o.selectImmutable(span.Set{span.OfPrefix(earlier.Prefix)}) {
			for names, rule := range getRuleRanges(next, immutable) {
				if rule == nil || !rule.IsImmutable {
					o.syncLog.recordSync(names, o.network.Now())
				}
			}
		}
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
