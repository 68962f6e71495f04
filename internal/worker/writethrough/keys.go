package writethrough

import (
	"context"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
)

// recentWriteCount is the least number of recent writes that a Writer remembers.
const recentWriteCount = 16384

// overwriteScore is a saturating counter. It rises when a write finds that a path of unknown version exists, and falls
// when it does not.
type overwriteScore int8

const minOverwriteScore, maxOverwriteScore overwriteScore = -3, 5

// isOverwriting reports whether most unknown paths have existed lately.
func (s overwriteScore) isOverwriting() bool { return s > maxOverwriteScore/2 }

// shouldHeadFirst reports whether a write of size bytes to an unknown path should start with a HEAD. That costs two
// requests, where guessing that the path is absent costs one or three. A small write does so while paths are being
// overwritten, and a large one unless several unknown paths in a row have been absent.
func (s overwriteScore) shouldHeadFirst(size int64) bool {
	return s.isOverwriting() || (size >= costlyResendSize && s > minOverwriteScore) || size > maxGuessedSize
}

// keyTable queues the writers of each path, so that they do not invalidate each other's conditions, and remembers the
// ETags that they wrote. Neither affects correctness.
type keyTable struct {
	mutex sync.Mutex
	locks map[object.Path]*keyLock
	// largePutCounts has the number of PUTs in progress that are large enough to stream.
	largePutCounts map[object.Path]int
	// In etags, a zero ETag is a deleted path.
	etags *recentmap.Map[object.Path, object.ETag]
	// overwriteScores is indexed by the hash of a top-level prefix.
	overwriteScores [256]overwriteScore
}

type keyLock struct {
	// semaphore has capacity 1. Go serves blocked senders in order.
	semaphore      chan struct{}
	referenceCount int
}

// lock waits for the earlier writers of path, which must not alias a request buffer. The lock is released after
// maxDuration at the latest, so that a hung store request does not block the path. unlock is idempotent.
// renew restarts that duration, plus the time for which the lock has been held: the slower an upload is, the longer
// the sockets' buffers take to drain after its last progress.
func (t *keyTable) lock(ctx context.Context, path object.Path, maxDuration time.Duration) (unlock, renew func(), hasWaited bool) {
	t.mutex.Lock()
	entry, hasWaited := t.locks[path]
	if !hasWaited {
		entry = &keyLock{semaphore: make(chan struct{}, 1)}
		t.locks[path] = entry
	}
	entry.referenceCount++
	t.mutex.Unlock()
	dereference := func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		entry.referenceCount--
		if entry.referenceCount == 0 {
			delete(t.locks, path)
		}
	}
	select {
	case entry.semaphore <- struct{}{}:
		release := sync.OnceFunc(func() { <-entry.semaphore; dereference() })
		timer, lockedAt := time.AfterFunc(maxDuration, release), time.Now()
		return func() { timer.Stop(); release() }, func() { timer.Reset(maxDuration + time.Since(lockedAt)) }, hasWaited
	case <-ctx.Done():
		dereference()
		return func() {}, func() {}, hasWaited
	}
}

// startLargePut counts a PUT of path until finish is called, and reports whether it is the only one.
func (t *keyTable) startLargePut(path object.Path) (finish func(), isAlone bool) {
	path = path.Clone()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.largePutCounts[path]++
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.largePutCounts[path]--; t.largePutCounts[path] == 0 {
			delete(t.largePutCounts, path)
		}
	}, t.largePutCounts[path] == 1
}

func (t *keyTable) getOverwriteScore(path object.Path) overwriteScore {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.overwriteScores[uint8(path.TopPrefix().Hash())]
}

func (t *keyTable) recordUnknownPath(path object.Path, hasExisted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if score := &t.overwriteScores[uint8(path.TopPrefix().Hash())]; hasExisted {
		*score = min(max(*score, 0)+1, maxOverwriteScore)
	} else {
		*score = max(*score-1, minOverwriteScore)
	}
}

func (t *keyTable) setETag(path object.Path, etag object.ETag) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.etags.Set(path, etag)
}

func (t *keyTable) getETag(path object.Path) (etag object.ETag, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.etags.Lookup(path)
}
