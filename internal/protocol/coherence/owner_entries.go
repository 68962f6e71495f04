package coherence

import (
	"sync/atomic"

	"github.com/tidwall/btree"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// version is what a listing has of a path. The zero value is "absent".
type version struct {
	object.Fingerprint
	StorageClass object.StorageClass
}

// entry is the response to a HEAD or GET of an owned path. An absent entry that a client has read is also the path's
// tombstone (R13), and remains as that after its expiry or revocation.
type entry struct {
	path object.Path
	version
	// expiresAt is 0 once the entry is revoked. startedAt is the start of its store request.
	expiresAt, startedAt clock.Time
	// servedAt is when a client was last served the version, or 0. Concurrent hits write it.
	servedAt     atomic.Int64
	isRefreshing bool
	// isRetained means that the entry was cached under a long rule, and holds a reference to its registration.
	isRetained bool
	// isPromiseTaken means that the version has been compared with a later one, or is about to be.
	isPromiseTaken bool
}

type entryTable struct {
	byPath map[object.Path]*entry
	// unrevoked orders the entries that a revocation has to find.
	unrevoked btree.Map[object.Path, *entry]
	// Each entry is in one queue. extended has those that have outlasted the default staleness.
	expiry, extended expiryQueue[*entry]
	onRemove         func(*entry)
	pathBytes        int64
}

// set returns the entry of path, with the given version and without a change of its expiry.
func (t *entryTable) set(path object.Path, served version) *entry {
	cached := t.byPath[path]
	if cached == nil {
		cached = &entry{path: path}
		t.byPath[path] = cached
		t.pathBytes += int64(len(path))
		t.expiry.push(cached)
	}
	if cached.Fingerprint != served.Fingerprint {
		cached.expiresAt, cached.startedAt = 0, 0
		cached.servedAt.Store(0)
	}
	cached.version = served
	return cached
}

// cache makes an entry the source of path until expiresAt.
func (t *entryTable) cache(path object.Path, served version, startedAt, expiresAt clock.Time) *entry {
	cached := t.set(path, served)
	cached.startedAt, cached.expiresAt, cached.isRefreshing = startedAt, expiresAt, false
	cached.isPromiseTaken = false
	t.unrevoked.Set(cached.path, cached)
	return cached
}

func (t *entryTable) remove(cached *entry) {
	if t.byPath[cached.path] == cached {
		delete(t.byPath, cached.path)
		t.unrevoked.Delete(cached.path)
		t.pathBytes -= int64(len(cached.path))
		t.onRemove(cached)
	}
}

func (t *entryTable) revoke(names span.Set) {
	for _, cached := range collectValues(&t.unrevoked, names) {
		cached.expiresAt = 0
		t.unrevoked.Delete(cached.path)
	}
}

// removeLost removes the entries of the paths that this worker has lost since the epoch previous.
func (t *entryTable) removeLost(previous *epoch) {
	for _, cached := range t.unrevoked.Values() {
		if !previous.retains(cached.path.Hash()) {
			t.remove(cached)
		}
	}
}

// collectValues returns the values whose paths are in names.
func collectValues[Value any](tree *btree.Map[object.Path, Value], names span.Set) (values []Value) {
	for _, part := range names {
		tree.Ascend(part.Start, func(path object.Path, value Value) bool {
			if path < part.End {
				values = append(values, value)
			}
			return path < part.End
		})
	}
	return values
}

// isTombstone reports whether a client has recently been told that the path of cached, which can be nil, is absent.
func (o *owner) isTombstone(cached *entry, now clock.Time) bool {
	if cached == nil || cached.Exists() {
		return false
	}
	servedAt := clock.Time(cached.servedAt.Load())
	return servedAt != 0 && now.Sub(servedAt) < o.getTombstoneLifetime()
}

func (o *owner) expireEntry(cached *entry) bool {
	now := o.network.Now()
	if o.entries.byPath[cached.path] == cached && (now < cached.expiresAt || o.isTombstone(cached, now)) { // R13
		return false
	}
	if o.entries.byPath[cached.path] == cached && o.isExtendedEntry(cached, now) {
		o.entries.extended.push(cached)
	} else {
		o.entries.remove(cached)
	}
	return true
}
