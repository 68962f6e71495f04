package router

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
)

// A router predicts the next reads of a version from the earlier ones. It keeps them by version, not by open file, because an
// S3 client has no open file. A prediction decides only what the workers fetch ahead. See journal/read-ahead.md.
const (
	// maxCursors is the number of sequences that one version can have at a time.
	maxCursors = 16
	// reorderTolerance is how far from the end of earlier reads a read may start and still continue their sequence.
	// The kernel's read-ahead for a mount has this much in flight.
	reorderTolerance = 16 << 20
	// minSequenceSize is how many bytes a sequence has before anything is fetched ahead of it.
	minSequenceSize = 2 << 20
	// growthFactor times the bytes of a sequence are fetched ahead of it. For a column of a table, it is the divisor.
	growthFactor = 4
	// maxFooterCursors is the number of sequences within which a reader that follows a footer has read it.
	maxFooterCursors = 2

	// The reads of a version are scattered, as those of a model's tensors are, once they have started minScatteredCursors
	// sequences of minScatteredLength on average, and have covered minScatteredSize and 1/scatteredDivisor of the version.
	minScatteredCursors, minScatteredLength = 3, 256 << 10
	minScatteredSize, scatteredDivisor      = 8 << 20, 64
	// Each scattered read that waits then prefetches scatteredFactor times its sequence, in at most maxScatteredRuns runs.
	scatteredFactor, maxScatteredRuns = 16, 16

	patternShardCount, patternsPerGeneration = 16, 256
	patternLifetime                          = 30 * time.Second
)

// cursor is a sequence of reads, which can be concurrent and slightly out of order.
type cursor struct {
	start, end, readCount int64
	// isWholeFile is true if the sequence is expected to reach the end of the file. isRewarded is true once it has confirmed that.
	isWholeFile, isRewarded bool
	prefetcher              prefetcher
}

// isContinuedBy reports whether selected is near the end of c, and leaves gaps of at most a quarter of the sequence.
func (c *cursor) isContinuedBy(selected *span) bool {
	isNear := selected.start <= c.end+reorderTolerance && selected.start >= c.end-reorderTolerance
	return isNear && 4*(c.readCount+selected.end-selected.start) >= 3*(max(c.end, selected.end)-min(c.start, selected.start))
}

// accessPattern is the recent reads of one version.
type accessPattern struct {
	usedAt time.Time // guarded by the shard's mutex

	mutex                         sync.Mutex
	cursors                       []*cursor // most recently used first
	startedCursorCount, readCount int64
	// hasFooter means that the reader has begun with the end of the file, and so selects its ranges by an index.
	hasFooter     bool
	scatteredRuns map[int64]bool
}

type patternShard struct {
	mutex    sync.Mutex
	patterns *recentmap.Map[uint64, *accessPattern]
}

// predictor is the state of a router's predictions.
type predictor struct {
	shards                 [patternShardCount]patternShard
	wholeFiles             wholeFileCredit
	series                 seriesTable
	columns                columnPredictor
	guesses, prefetchCalls taskCounter
	localGuesser           atomic.Pointer[Guesser]
}

// hashVersion returns the key of the predictions for s. A collision only confuses them.
func (s *span) hashVersion() uint64 {
	return s.path.Hash() + binary.LittleEndian.Uint64(s.version.ETag.Digest[:])
}

func (p *predictor) getPattern(selected *span, now time.Time) *accessPattern {
	key := selected.hashVersion()
	shard := &p.shards[key%patternShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.patterns == nil {
		shard.patterns = recentmap.New[uint64, *accessPattern](patternsPerGeneration)
	}
	pattern := shard.patterns.Get(key)
	if pattern == nil || now.Sub(pattern.usedAt) > patternLifetime {
		pattern = new(accessPattern)
	}
	pattern.usedAt = now
	shard.patterns.Set(key, pattern)
	return pattern
}

// takeCursor returns the longest sequence that selected continues, or a new one.
func (p *accessPattern) takeCursor(selected *span) *cursor {
	best := -1
	for index, c := range p.cursors {
		// A read at 0 starts the file again, unless it was only overtaken.
		if selected.start == 0 && c.start == 0 {
			*c, best = cursor{}, index
			break
		}
		if c.isContinuedBy(selected) && (best < 0 || c.readCount > p.cursors[best].readCount) {
			best = index
		}
	}
	if best < 0 {
		if len(p.cursors) < maxCursors {
			p.cursors = append(p.cursors, new(cursor))
		}
		best = len(p.cursors) - 1
		*p.cursors[best] = cursor{start: selected.start, end: selected.start}
		p.startedCursorCount++
	}
	c := p.cursors[best]
	p.cursors = slices.Insert(slices.Delete(p.cursors, best, best+1), 0, c)
	return c
}

// prediction is a read that a pattern has recorded. It is zero for a read that no prediction could help.
type prediction struct {
	pattern   *accessPattern
	cursor    *cursor
	startedAt time.Time
}

// predictReads records the read of selected, sets its lookahead, and prefetches the runs that are expected to follow.
func (r *Router) predictReads(selected *span) prediction {
	size, length := selected.version.Size, selected.end-selected.start
	if length == size {
		r.prefetchSuccessors(selected.path, size)
	}
	if size <= native.BlockSize || length <= 0 || length == size {
		return prediction{}
	}
	now := time.Now()
	pattern := r.predictor.getPattern(selected, now)
	pattern.mutex.Lock()
	defer pattern.mutex.Unlock()
	c := pattern.takeCursor(selected)
	if selected.end == size && c.readCount == 0 && pattern.startedCursorCount <= maxFooterCursors {
		pattern.hasFooter = true
	}
	c.start, c.end = min(c.start, selected.start), max(c.end, selected.end)
	earlierCount := c.readCount
	c.readCount = min(c.readCount+length, c.end-c.start) // A repeated read must not make up for a gap.
	pattern.readCount += c.readCount - earlierCount

	isColumnar, startsFile := native.HasPages(selected.path, size), c.start == 0 && !pattern.hasFooter
	if isColumnar {
		r.followColumns(selected, now)
	}
	var distance int64
	switch {
	case isColumnar && c.readCount == earlierCount: // A repeated query finds all of its pages cached.
	case isColumnar && !startsFile:
		distance = earlierCount / growthFactor
	case isColumnar, earlierCount >= minSequenceSize:
		distance = earlierCount * growthFactor
	}
	wasWholeFile := c.isWholeFile
	if startsFile && !isColumnar && r.predictor.wholeFiles.predictWholeFile(c, earlierCount, size) {
		distance = max(distance, native.InitialWindowSize)
		if !wasWholeFile {
			r.prefetchSuccessors(selected.path, size)
		}
	}
	if distance > 0 {
		sequence := span{path: selected.path, version: selected.version, start: c.start, end: min(size, c.end+distance)}
		selected.lookahead = sequence.end - selected.end
		horizon := sequence.end
		if !isColumnar {
			sequence.end = size
		}
		// What follows a longer read would be fetched too early, and a part of a run would be taken for all of it.
		if length <= native.InitialWindowSize && (!isColumnar || distance >= native.RunSize) {
			c.prefetcher.prefetchRuns(r.ctx, r, sequence, c.end-1, horizon)
		}
	}
	return prediction{pattern, c, now}
}

// finishRead is called when the bytes of the predicted read of selected have arrived.
func (r *Router) finishRead(read prediction, selected *span) {
	if read.pattern != nil {
		r.recordWait(read, selected, time.Since(read.startedAt)/time.Duration(1+(selected.end-selected.start)/native.RunSize))
	}
}

// recordWait deepens the prefetching for a read that has waited for the store.
func (r *Router) recordWait(read prediction, selected *span, wait time.Duration) {
	if read.pattern == nil || wait <= slowWait {
		return
	}
	pattern, size := read.pattern, selected.version.Size
	pattern.mutex.Lock()
	defer pattern.mutex.Unlock()
	if selected.lookahead > 0 {
		read.cursor.prefetcher.recordWait(wait)
	}
	if native.IsColumnar(selected.path) {
		r.predictor.columns.coldUntil.Store(time.Now().Add(coldPeriod).UnixNano())
		return
	}
	if !pattern.isScattered(size) {
		return
	}
	if pattern.scatteredRuns == nil {
		pattern.scatteredRuns = map[int64]bool{}
	}
	file, runCount := span{path: selected.path, version: selected.version, end: size}, (size-1)/native.RunSize+1
	remaining := min(1+read.cursor.readCount*scatteredFactor/native.RunSize, maxScatteredRuns, r.getPrefetchShare())
	for run := read.cursor.end / native.RunSize; remaining > 0 && int64(len(pattern.scatteredRuns)) < runCount; run++ {
		if run %= runCount; !pattern.scatteredRuns[run] {
			pattern.scatteredRuns[run] = true
			request := file.newRequest(run*native.RunSize, 0)
			request.IsEarly = true
			r.startPrefetch(r.ctx, request)
			remaining--
		}
	}
}

func (p *accessPattern) isScattered(size int64) bool {
	return !p.hasFooter && p.startedCursorCount >= minScatteredCursors && p.readCount >= p.startedCursorCount*minScatteredLength &&
		p.readCount >= max(minScatteredSize, size/scatteredDivisor)
}

// wholeFileCredit learns whether a router's readers continue once they have read the start of a file. Each initial window
// is charged to it, and each reader that continues earns twice that. So readers of headers waste a bounded number of bytes.
type wholeFileCredit struct {
	mutex     sync.Mutex
	byteCount int64
}

const (
	maxWholeFileCredit = 8 * native.InitialWindowSize
	// Without credit, a reader has to read one block first, and the debt is at most maxWholeFileDebt.
	maxWholeFileDebt = 2 * native.InitialWindowSize
)

// predictWholeFile reports whether c, which starts at 0 and had earlierCount bytes before this read, gets an initial window.
func (w *wholeFileCredit) predictWholeFile(c *cursor, earlierCount, size int64) bool {
	if c.isRewarded {
		return true
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	windowSize := min(size, native.InitialWindowSize)
	canBorrow := earlierCount >= native.BlockSize && w.byteCount > -maxWholeFileDebt
	if !c.isWholeFile && (w.byteCount > 0 || canBorrow) {
		c.isWholeFile, w.byteCount = true, w.byteCount-windowSize
	}
	if c.readCount >= windowSize/4*3 {
		c.isRewarded, w.byteCount = true, min(w.byteCount+2*windowSize, maxWholeFileCredit)
	}
	return c.isWholeFile
}
