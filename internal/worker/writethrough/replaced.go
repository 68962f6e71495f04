package writethrough

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
)

const (
	wasReplacedCall = "was-replaced"
	wasWrittenCall  = "was-written"
	headInStoreCall = "head-in-store"
	// maxPendingWait is how long a query waits for the store's answers to mutations of the version.
	maxPendingWait = time.Second
	// maxClockLagSeconds is how far this host's wall clock may be behind the store's.
	maxClockLagSeconds = 2
	// maxRetryInterval is how long after an attempt with an unknown outcome a write can count as its retry.
	maxRetryInterval = 5 * time.Minute
	// maxUploadSeconds is how long after its Last-Modified, which is its start, a multipart upload is taken to end.
	maxUploadSeconds = 15 * 60
	// defaultMinDirectAge replaces a zero versionQuery.StalenessBound.
	defaultMinDirectAge = 15 * time.Minute
)

// replacementLog remembers which versions this worker's mutations have replaced, by object.HashVersion. Such a version
// was never shown after the acknowledgment of its successor, unlike one that a direct write replaced.
type replacementLog struct {
	mutex   sync.Mutex
	entries *recentmap.Map[uint64, replacement]
	// creations has the versions that the mutations have created.
	creations *recentmap.Map[uint64, creation]
	// unknownOutcomes is indexed by the hash of a path. Its next successful mutation clears an entry.
	unknownOutcomes *recentmap.Map[uint64, unknownOutcome]
}

// unknownOutcome is a write that the store may have applied.
type unknownOutcome struct {
	// replacedHash is 0 if the path was absent.
	replacedHash uint64
	bodySize     int64
	expiresAt    clock.Time
}

func (o unknownOutcome) isRetriedBy(m *mutation) bool {
	return clock.Now() < o.expiresAt && o.bodySize == m.bodySize
}

type creation struct {
	// storedAt is the Unix time of the store's acknowledgment.
	storedAt int64
	// A lookup or a listing that starts after syncedAt has the version, unless a later write has replaced it.
	syncedAt clock.Time
	// directWriteAt is 0 unless the mutation has rewritten the bytes of a write that the log lacks. It is the latest Unix time of that write.
	directWriteAt int64
}

type replacement struct {
	// pendingCount counts the mutations at the store. A read can find the new version before their responses arrive.
	pendingCount int
	// shownUntil is 0 unless one has replaced the bytes. rewrittenUntil is the same for one that has kept the ETag, and so
	// explains only a change of attributes.
	shownUntil, rewrittenUntil clock.Time
}

func (r *replacement) setShownUntil(keepsETag bool, instant clock.Time) {
	if keepsETag {
		r.rewrittenUntil = instant
	} else {
		r.shownUntil = instant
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
		if m.Kind != KindDelete && m.Conditions.IfMatch != "" && !m.observed.Exists() {
			m.observed = w.peekVersion(ctx, m.path)
		}
		return object.ParseETag(conditions.IfMatch)
	}
	if m.Kind == KindDelete { // It cannot keep the bytes, so the cached version will do even if it is outdated.
		return w.peekVersion(ctx, m.path).ETag
	}
	ctx, cancel := context.WithTimeout(ctx, optionalReadTimeout)
	defer cancel()
	info, _ := w.config.Store.Head(ctx, m.path) // After a failure, m counts as a direct write for the readers of that version.
	m.observed = info.Fingerprint
	return info.ETag
}

// peekVersion returns the cached version of path, or the zero value.
func (w *Writer) peekVersion(ctx context.Context, path object.Path) object.Fingerprint {
	ctx, cancel := context.WithTimeout(ctx, peekTimeout)
	defer cancel()
	version, _, _ := w.config.Metadata.Peek(ctx, path) // A failure can only cause a needless refusal.
	return version
}

// sendAndLog sends m once, and logs the versions that it replaces and creates.
func (l *replacementLog) sendAndLog(
	ctx context.Context, m *mutation, conditions object.WriteConditions, replacedETag object.ETag,
) (object.ETag, error) {
	var replacedHash uint64
	if !replacedETag.IsZero() {
		replacedHash = object.HashVersion(m.path, replacedETag)
		l.update(replacedHash, func(entry *replacement) { entry.pendingCount++ })
		// The entry can have been evicted by then.
		defer l.update(replacedHash, func(entry *replacement) { entry.pendingCount = max(entry.pendingCount-1, 0) })
	}
	etag, err := m.send(ctx, conditions)
	if err == nil {
		l.logSuccess(m, replacedHash, etag)
	} else if errors.Is(err, object.ErrInternal) && m.Kind != KindDelete {
		l.logUnknownOutcome(m, replacedHash)
	}
	return etag, err
}

func (l *replacementLog) logUnknownOutcome(m *mutation, replacedHash uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.unknownOutcomes.Get(m.path.Hash()).isRetriedBy(m) { // Only the first attempt has the version before all of them.
		l.unknownOutcomes.Set(m.path.Hash(), unknownOutcome{replacedHash, m.bodySize, clock.Now().Add(maxRetryInterval)})
	}
}

// logSuccess sets m.replacedHash. etag is zero for a delete.
func (l *replacementLog) logSuccess(m *mutation, replacedHash uint64, etag object.ETag) {
	createdHash := object.HashVersion(m.path, etag)
	l.mutex.Lock()
	if attempt, ok := l.unknownOutcomes.Lookup(m.path.Hash()); ok {
		if replacedHash == createdHash && attempt.isRetriedBy(m) { // That attempt has written these bytes.
			replacedHash = attempt.replacedHash
		}
		l.unknownOutcomes.Set(m.path.Hash(), unknownOutcome{})
	}
	if !etag.IsZero() {
		created := creation{storedAt: time.Now().Unix(), syncedAt: clock.Now().Add(syncTimeout)}
		switch earlier, isLogged := l.creations.Lookup(createdHash); {
		case replacedHash != createdHash:
		case isLogged:
			created.directWriteAt = earlier.directWriteAt
		case m.observed.ETag != etag:
			created.directWriteAt = created.storedAt
		case etag.IsSinglePart():
			created.directWriteAt = m.observed.LastModified + 1
		default:
			created.directWriteAt = m.observed.LastModified + maxUploadSeconds
		}
		l.creations.Set(createdHash, created)
	}
	l.mutex.Unlock()
	if m.replacedHash = replacedHash; replacedHash != 0 {
		l.update(replacedHash, func(entry *replacement) {
			entry.setShownUntil(replacedHash == createdHash, clock.Now().Add(syncTimeout))
		})
	}
}

// logSync follows the sync of m.
func (l *replacementLog) logSync(m *mutation) {
	if m.replacedHash != 0 {
		keepsETag := object.HashVersion(m.path, m.etag) == m.replacedHash
		l.update(m.replacedHash, func(entry *replacement) { entry.setShownUntil(keepsETag, clock.Now()) })
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	createdHash := object.HashVersion(m.path, m.etag)
	if created, ok := l.creations.Lookup(createdHash); ok {
		created.syncedAt = clock.Now()
		l.creations.Set(createdHash, created)
	}
}

type replacementQuery struct {
	Path          object.Path
	MaxAge        time.Duration
	VersionHashes []uint64
}

// computeOldestTime converts the maxAge of a query. maxPendingWait also covers the query's time in transit.
func computeOldestTime(maxAge time.Duration) clock.Time {
	return max(clock.Now().Add(-clock.AddDrift(maxAge)-maxPendingWait), 0)
}

func (l *replacementLog) answerQuery(ctx context.Context, query replacementQuery) bool {
	startedAt, oldest := clock.Now(), computeOldestTime(query.MaxAge)
	hasOneETag := len(slices.Compact(slices.Clone(query.VersionHashes))) == 1
	isRecent := func(entry replacement) bool {
		return entry.shownUntil > oldest || hasOneETag && entry.rewrittenUntil > oldest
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

type versionQuery struct {
	Path         object.Path
	ETag         string
	LastModified int64
	// MaxAge, unless it is 0, excludes a write that was visible everywhere that long ago.
	MaxAge time.Duration
	// StalenessBound is 0 if the caller does not know it.
	StalenessBound time.Duration
}

// wasWritten returns false if a later write, which the log does not have, has restored the ETag.
func (l *replacementLog) wasWritten(query versionQuery) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	created := l.creations.Get(object.HashVersion(query.Path, object.ParseETag(query.ETag)))
	isRecent := query.MaxAge == 0 || created.syncedAt > computeOldestTime(query.MaxAge)
	// A direct write that a read can have missed just before its rewrite stays a direct write.
	minDirectAge := int64(cmp.Or(query.StalenessBound, defaultMinDirectAge)/time.Second) + maxClockLagSeconds
	if created.directWriteAt != 0 && query.LastModified-created.directWriteAt <= minDirectAge {
		return false
	}
	return created.storedAt != 0 && query.LastModified <= created.storedAt+maxClockLagSeconds && isRecent
}

// Register adds the calls of w to server.
func (w *Writer) Register(server *native.Server) {
	native.RegisterMethod(server, wasReplacedCall, auth.Read, func(ctx context.Context, caller *auth.Key, query replacementQuery) (bool, error) {
		err := native.AuthorizeObject(caller, auth.Read, query.Path)
		return err == nil && w.replacements.answerQuery(ctx, query), err
	})
	native.RegisterMethod(server, wasWrittenCall, auth.Read, func(_ context.Context, caller *auth.Key, query versionQuery) (bool, error) {
		err := native.AuthorizeObject(caller, auth.Read, query.Path)
		return err == nil && w.replacements.wasWritten(query), err
	})
	native.RegisterMethod(server, headInStoreCall, auth.Read, func(ctx context.Context, caller *auth.Key, path object.Path) (object.Info, error) {
		if err := native.AuthorizeObject(caller, auth.Read, path); err != nil {
			return object.Info{}, err
		}
		return w.headInStore(ctx, path)
	})
}
