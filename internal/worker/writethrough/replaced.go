package writethrough

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
)

const (
	logWriteCall = "log-write"
	// maxPendingWait is how long a query waits for the store's answers to mutations of the version.
	maxPendingWait = time.Second
	// maxClockLagSeconds is how far this host's wall clock may be behind the store's.
	maxClockLagSeconds = 2
)

// replacementLog remembers which versions this worker's mutations have replaced, by object.HashVersion. Such a version
// was never served after the acknowledgment of its successor, unlike one that a direct write replaced.
type replacementLog struct {
	mutex   sync.Mutex
	entries *recentmap.Map[uint64, replacement]
	// creations has the versions that the mutations have created.
	creations *recentmap.Map[uint64, creation]
}

type creation struct {
	// storedAt is the Unix time of the store's acknowledgment.
	storedAt int64
	// A lookup or a listing that starts after syncedAt has the version, unless a later write has replaced it.
	syncedAt clock.Time
}

type replacement struct {
	// pendingCount counts the mutations at the store. A read can find the new version before their responses arrive.
	pendingCount int
	// servedUntil is 0 unless one has replaced the bytes. rewrittenUntil is the same for one that has kept the ETag, and so
	// explains only a change of attributes.
	servedUntil, rewrittenUntil clock.Time
}

func (r *replacement) setServedUntil(keepsETag bool, instant clock.Time) {
	if keepsETag {
		r.rewrittenUntil = instant
	} else {
		r.servedUntil = instant
	}
}

func (l *replacementLog) update(versionHash uint64, change func(*replacement)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry := l.entries.Get(versionHash)
	change(&entry)
	l.entries.Set(versionHash, entry)
}

func (l *replacementLog) containsFunc(versionHashes []uint64, matches func(replacement) bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(versionHashes, func(versionHash uint64) bool {
		return matches(l.entries.Get(versionHash))
	})
}

// findReplacedETag returns the version that m would replace, or the zero ETag.
func (w *Writer) findReplacedETag(ctx context.Context, m *mutation, conditions object.WriteConditions) object.ETag {
	if !m.IsUnconditional {
		return object.ParseETag(conditions.IfMatch)
	}
	if m.hasSentHead {
		return m.latestFound.ETag
	}
	if m.Kind == KindDelete { // It cannot keep the bytes, so the cached version will do even if it is outdated.
		ctx, cancel := context.WithTimeout(ctx, peekTimeout)
		defer cancel()
		version, _, _ := w.config.Metadata.Peek(ctx, m.path) // As for the HEAD.
		return version.ETag
	}
	ctx, cancel := context.WithTimeout(ctx, optionalReadTimeout)
	defer cancel()
	info, _ := w.config.Store.Head(ctx, m.path) // After a failure, m counts as a direct write for the readers of that version.
	return info.ETag
}

// sendAndLog sends m once, and logs the versions that it replaces and creates.
func (l *replacementLog) sendAndLog(m *mutation, replacedETag object.ETag, send func() (object.ETag, error)) (etag object.ETag, err error) {
	defer func() {
		if err == nil && !etag.IsZero() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			// A direct write does not become a write through the cache by being rewritten.
			if createdHash := object.HashVersion(m.path, etag); createdHash != m.replacedHash || l.creations.Get(createdHash).storedAt != 0 {
				l.creations.Set(createdHash, creation{time.Now().Unix(), clock.Now().Add(syncTimeout)})
			}
		}
	}()
	if replacedETag.IsZero() {
		return send()
	}
	versionHash := object.HashVersion(m.path, replacedETag)
	l.update(versionHash, func(entry *replacement) { entry.pendingCount++ })
	etag, err = send()
	l.update(versionHash, func(entry *replacement) {
		entry.pendingCount = max(entry.pendingCount-1, 0) // The entry can have been evicted.
		if err == nil {
			m.replacedHash = versionHash
			entry.setServedUntil(object.HashVersion(m.path, etag) == versionHash, clock.Now().Add(syncTimeout))
		}
	})
	return etag, err
}

// logSync follows the sync of m.
func (l *replacementLog) logSync(m *mutation) {
	if m.replacedHash != 0 {
		keepsETag := object.HashVersion(m.path, m.etag) == m.replacedHash
		l.update(m.replacedHash, func(entry *replacement) { entry.setServedUntil(keepsETag, clock.Now()) })
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	createdHash := object.HashVersion(m.path, m.etag)
	if created, ok := l.creations.Lookup(createdHash); ok {
		l.creations.Set(createdHash, creation{created.storedAt, clock.Now()})
	}
}

// computeOldestTime converts the maxAge of a query. maxPendingWait also covers the query's time in transit.
func computeOldestTime(maxAge time.Duration) clock.Time {
	return max(clock.Now().Add(-clock.AddDrift(maxAge)-maxPendingWait), 0)
}

func (l *replacementLog) handleQuery(ctx context.Context, query readhistory.ReplacementQuery) bool {
	startedAt, oldest := clock.Now(), computeOldestTime(query.MaxAge)
	hasOneETag := len(slices.Compact(slices.Clone(query.VersionHashes))) == 1
	isRecent := func(entry replacement) bool {
		return entry.servedUntil > oldest || (hasOneETag && entry.rewrittenUntil > oldest)
	}
	for {
		isPending := l.containsFunc(query.VersionHashes, func(entry replacement) bool { return entry.pendingCount > 0 })
		if l.containsFunc(query.VersionHashes, isRecent) {
			return true
		}
		if !isPending || clock.Now().Sub(startedAt) > maxPendingWait || clock.Sleep(ctx, 5*time.Millisecond) != nil {
			return false
		}
	}
}

// wasWritten returns false if a later write, which the log does not have, has restored the ETag.
func (l *replacementLog) wasWritten(query readhistory.VersionQuery) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	created := l.creations.Get(object.HashVersion(query.Path, object.ParseETag(query.ETag)))
	isRecent := query.MaxAge == 0 || created.syncedAt > computeOldestTime(query.MaxAge)
	return created.storedAt != 0 && query.LastModified <= created.storedAt+maxClockLagSeconds && isRecent
}

// searchLogs answers the call name from this worker's log, which has the mutations that it runs for an unreachable owner
// before the owner does, or else from the owner's.
func searchLogs(
	ctx context.Context, server *native.Server, caller *auth.Key, path object.Path, name string, query any, searchLocalLog func() bool,
) (bool, error) {
	if err := native.AuthorizeObject(caller, auth.Read, path); err != nil {
		return false, err
	}
	if searchLocalLog() {
		return true, nil
	}
	return native.ServeAtOwner(ctx, server, caller, path, name, query, func() (bool, error) { return false, nil })
}

// Register adds the calls of w to server.
func (w *Writer) Register(server *native.Server) {
	w.registerAbandonedRequestCalls(server)
	native.RegisterMethod(server, native.WaitForWritesCall, native.PeerOnly, func(ctx context.Context, _ *auth.Key, prefix object.Path) (struct{}, error) {
		return struct{}{}, w.WaitForWrites(ctx, prefix)
	})
	native.RegisterMethod(server, readhistory.WasReplacedCall, auth.Read, func(ctx context.Context, caller *auth.Key, query readhistory.ReplacementQuery) (bool, error) {
		return searchLogs(ctx, server, caller, query.Path, readhistory.WasReplacedCall, query, func() bool { return w.replacements.handleQuery(ctx, query) })
	})
	native.RegisterMethod(server, readhistory.WasWrittenCall, auth.Read, func(ctx context.Context, caller *auth.Key, query readhistory.VersionQuery) (bool, error) {
		return searchLogs(ctx, server, caller, query.Path, readhistory.WasWrittenCall, query, func() bool { return w.replacements.wasWritten(query) })
	})
	native.RegisterMethod(server, logWriteCall, native.PeerOnly, func(ctx context.Context, caller *auth.Key, report writeReport) (struct{}, error) {
		return native.ServeAtOwner(ctx, server, caller, report.Path, logWriteCall, report, func() (struct{}, error) {
			w.replacements.logReport(&report)
			return struct{}{}, nil
		})
	})
	native.RegisterMethod(server, readhistory.HeadInStoreCall, auth.Read, func(ctx context.Context, caller *auth.Key, path object.Path) (object.Details, error) {
		if err := native.AuthorizeObject(caller, auth.Read, path); err != nil {
			return object.Details{}, err
		}
		return w.ForCaller(caller.GetCaller()).headInStore(ctx, path)
	})
}
