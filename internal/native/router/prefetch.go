package router

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	minRunsAhead = 2
	maxRunsAhead = 64
	// Prefetched runs take space in the workers' caches, where they would evict each other unread if every stream had
	// its full window. All streams together prefetch at most prefetchFactor times Config.ReadAheadBytes.
	prefetchFactor = 4
	// slowWait is the wait for one block that is taken for a store request, and doubles the runs ahead.
	slowWait = 5 * time.Millisecond
	// reorderTolerance is how far from the end of earlier reads a read may start and still continue their sequence.
	// The kernel's read-ahead for a mount has this much in flight.
	reorderTolerance = 16 << 20
	// minSequenceSize is how many bytes a sequence has before anything is fetched ahead of it.
	minSequenceSize = 2 << 20
)

// prefetcher asks block owners to fetch the runs ahead of a sequential reader. It holds no data.
type prefetcher struct {
	runsAhead, prefetchedTo int64
}

func (p *prefetcher) recordWait(wait time.Duration) {
	if wait > slowWait {
		p.runsAhead = min(2*max(p.runsAhead, minRunsAhead), maxRunsAhead)
	}
}

// prefetchRuns covers the runs of selected that start after position and before horizon.
func (p *prefetcher) prefetchRuns(ctx context.Context, r *Router, selected span, position, horizon int64) {
	nextRun := (position/native.RunSize + 1) * native.RunSize
	share := r.getShareOfBudget() * prefetchFactor / native.RunSize
	limit := min(horizon, nextRun+min(max(p.runsAhead, minRunsAhead), share)*native.RunSize)
	for p.prefetchedTo = max(p.prefetchedTo, nextRun); p.prefetchedTo < limit; p.prefetchedTo += native.RunSize {
		request := selected.newRequest(p.prefetchedTo, 0)
		go func() {
			ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
			defer cancel()
			// A failure costs only time: the read of the block itself reports it.
			if data, err := r.readAtBlockOwner(ctx, &request, nil); err == nil {
				data.Release()
			}
		}()
	}
}

// getShareOfBudget divides Config.ReadAheadBytes among the streams that are being read.
func (r *Router) getShareOfBudget() int64 {
	return r.config.ReadAheadBytes / max(r.activeStreamCount.Load(), 1)
}

// getSequenceHorizon returns how far to fetch ahead of a reader that may stop at any time, and has read readCount
// consecutive bytes up to position.
func getSequenceHorizon(position, readCount, size int64) int64 {
	return min(size, position+max(4*readCount, shortReadSize))
}

// Sequence is the state with which ReadAt recognizes consecutive reads of one version, even if they are concurrent and
// slightly out of order. The zero value is ready.
type Sequence struct {
	mutex                 sync.Mutex
	start, end, readCount int64
	prefetcher            prefetcher
}

// recordRead returns how far the reader is expected to continue after the read of selected.
func (s *Sequence) recordRead(r *Router, selected span) (horizon int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if selected.start > s.end+reorderTolerance || selected.start < s.end-reorderTolerance || s.readCount == 0 {
		s.start, s.end, s.readCount, s.prefetcher = selected.start, selected.start, 0, prefetcher{}
	}
	s.start, s.end, s.readCount = min(s.start, selected.start), max(s.end,
		selected.end), s.readCount+selected.end-selected.start
	// Reads that skip over a quarter of the bytes, such as those of some columns of a table, are not a sequence.
	earlierCount := min(s.readCount-(selected.end-selected.start), s.end-s.start)
	if earlierCount < minSequenceSize || 4*s.readCount < 3*(s.end-s.start) {
		return selected.end
	}
	selected.end = selected.version.Size
	horizon = getSequenceHorizon(s.end, earlierCount, selected.end)
	s.prefetcher.prefetchRuns(r.ctx, r, selected, s.end-1, horizon)
	return horizon
}

// ReadAt reads version into buffer as io.ReaderAt does. It returns object.ErrVersionChanged if version is gone.
// sequence, if it is not nil, makes the workers fetch ahead of consecutive reads.
func (r *Router) ReadAt(
	ctx context.Context, path object.Path, version object.Fingerprint, buffer []byte, offset int64, sequence *Sequence,
) (int, error) {
	if offset < 0 {
		return 0, object.ErrInvalidArgument.Withf("offset %d is negative", offset)
	}
	length := max(min(int64(len(buffer)), version.Size-offset), 0)
	selected := span{path: path, version: version, start: offset, end: offset + length}
	if sequence != nil && length > 0 && version.Size > minSequenceSize {
		selected.lookahead = sequence.recordRead(r, selected) - selected.end
		if selected.lookahead > 0 {
			defer sequence.recordWait(time.Now(), length)
		}
	}
	if err := r.readSpan(ctx, selected, 0, buffer); err != nil {
		return 0, err
	}
	if int(length) < len(buffer) {
		return int(length), io.EOF
	}
	return int(length), nil
}

func (s *Sequence) recordWait(start time.Time, length int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.prefetcher.recordWait(time.Since(start) / time.Duration(1+length/native.RunSize))
}
