package bench

import (
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/bench/target"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// maxGeneration limits the writes to one file.
const maxGeneration = 4096

const never = time.Duration(math.MaxInt64)

var processStart = time.Now()

// getElapsed reads the monotonic clock.
func getElapsed() time.Duration { return time.Since(processStart) }

// mutableFile is a path that the benchmark writes, with the history that decides which answers are right.
//
// One shard writes the path, one write at a time, so its versions are totally ordered. Generation 0 is the initial
// state. Each later one is absent or has a size of base.Size plus the generation, and its bytes depend only on the path
// and the generation. Any shard can therefore verify a version, but only the writing shard knows when it is stale.
type mutableFile struct {
	path object.Path
	// base is generation 0. If that is absent, only base.Size is set.
	base      object.Fingerprint
	isForeign bool
	// keyNumber is the meter.Outcome.KeyNumber of the path or of a neighbor in a dataset, or else 0.
	keyNumber uint64
	// isMonotonic makes a version that was served once a lower bound for every later request.
	isMonotonic bool

	// writeMu is held during a write. hasUnknownOutcome stops the writes, because the failed one may still be applied.
	writeMu           sync.Mutex
	hasUnknownOutcome bool
	// isDirectlyWritten is true if the latest write bypassed the cache.
	isDirectlyWritten bool

	mu       sync.Mutex
	versions []version
}

type version struct {
	etag object.ETag
	// A request that starts after requiredAt must return this version or a later one.
	requiredAt time.Duration
	isRead     bool
}

func newMutableFile(path object.Path, base object.Fingerprint, isForeign, isMonotonic bool) *mutableFile {
	return &mutableFile{
		path: path, base: base, isForeign: isForeign, isMonotonic: isMonotonic,
		versions: []version{{etag: base.ETag, isRead: true}},
	}
}

// isAbsent makes every third write after the first a delete.
func (m *mutableFile) isAbsent(generation int) bool {
	if generation == 0 {
		return !m.base.Exists()
	}
	return (generation > 1 || m.base.Exists()) && (uint64(generation)+m.path.Hash()%3)%3 == 0
}

func (m *mutableFile) getContent(generation int) (seed uint64, size int64) {
	if generation == 0 {
		seed, _ = dataset.SeedFromETag(m.base.ETag)
		return seed, m.base.Size
	}
	return hashPair(m.path.Hash(), uint64(generation)), m.base.Size + int64(generation)
}

// beginWrite adds a generation, which may be served from now on. etag is zero for a delete.
func (m *mutableFile) beginWrite(etag object.ETag) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.versions = append(m.versions, version{etag: etag, requiredAt: never})
}

// getNextGeneration needs writeMu.
func (m *mutableFile) getNextGeneration() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.versions)
}

// requireGeneration makes generation the oldest right answer for requests that start after requiredAt.
func (m *mutableFile) requireGeneration(generation int, requiredAt time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.versions[generation].requiredAt = min(m.versions[generation].requiredAt, requiredAt)
}

// markRead reports whether this is the first read of generation.
func (m *mutableFile) markRead(generation int) (isFirst bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	isFirst, m.versions[generation].isRead = !m.versions[generation].isRead, true
	return isFirst
}

// check validates the version served to a request that started at startedAt and has just ended.
func (m *mutableFile) check(served object.Fingerprint, startedAt time.Duration) (generation int, err error) {
	if m.isForeign && !served.Exists() {
		return 0, nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	oldest := len(m.versions) - 1
	for oldest > 0 && m.versions[oldest].requiredAt >= startedAt {
		oldest--
	}
	if served.Exists() {
		generation = m.findGenerationLocked(served)
	} else {
		// Of several deletes, assume the oldest that is allowed, which constrains later answers least.
		for generation = oldest; !m.isAbsent(generation); generation++ {
		}
	}
	switch {
	case generation < 0:
		return 0, fmt.Errorf("%w: %s served as %s, which was never written", target.ErrWrongAnswer, m.path, formatVersion(served))
	case generation < oldest, generation >= len(m.versions):
		return 0, fmt.Errorf("%w: %s served as %s, but generation %d (size %d) was required %v before the request started", target.ErrWrongAnswer,
			m.path, formatVersion(served), oldest, m.base.Size+int64(oldest), startedAt-m.versions[oldest].requiredAt)
	case generation > oldest && m.isMonotonic:
		m.versions[generation].requiredAt = min(m.versions[generation].requiredAt, getElapsed())
	}
	return generation, nil
}

// findGenerationLocked returns the generation whose fingerprint is served, or -1.
func (m *mutableFile) findGenerationLocked(served object.Fingerprint) int {
	if served == m.base {
		return 0
	}
	difference := served.Size - m.base.Size
	if difference < 1 || difference > maxGeneration || m.isAbsent(int(difference)) ||
		served.LastModified <= dataset.LastModified {
		return -1
	}
	generation := int(difference)
	for m.isForeign && len(m.versions) <= generation {
		m.versions = append(m.versions, version{requiredAt: never})
	}
	if m.isForeign && m.versions[generation].etag.IsZero() {
		m.versions[generation].etag = dataset.ComputeETag(m.getContent(generation))
	}
	if generation >= len(m.versions) || m.versions[generation].etag != served.ETag {
		return -1
	}
	return generation
}

func formatVersion(served object.Fingerprint) string {
	if !served.Exists() {
		return "absent"
	}
	return fmt.Sprintf("ETag %s, size %d, modified %d", served.ETag, served.Size, served.LastModified)
}
