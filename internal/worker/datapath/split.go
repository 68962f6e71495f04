package datapath

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// One response of the store is far slower than the network, so a run that a reader waits for is fetched in parallel parts.
// That multiplies the store requests, and gains nothing once the worker or the store is busy. See journal/read-ahead.md.
const (
	blocksPerPart = native.PartSize / native.BlockSize
	// maxUnsplitBlocks arrive in one response as soon as a part does whose request follows that response's headers.
	maxUnsplitBlocks = 2 * blocksPerPart
	// maxSplitFlights is the most blocks in flight on a worker that splits another run.
	maxSplitFlights = 128
	// A GET that has waited maxQueueDelay for the store's scheduler stops all splitting for splitPause.
	maxQueueDelay, splitPause = 100 * time.Millisecond, 10 * time.Second
)

type splitter struct {
	flightLimit int
	pausedUntil atomic.Int64
}

// recordQueueDelay is called with the times at which a GET was submitted and sent.
func (s *splitter) recordQueueDelay(submittedAt, startedAt clock.Time) {
	if startedAt.Sub(submittedAt) > maxQueueDelay {
		s.pausedUntil.Store(int64(clock.Now().Add(splitPause)))
	}
}

func (s *Service) canSplit() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.canSplitLocked()
}

func (s *Service) canSplitLocked() bool {
	return len(s.flights)+native.BlocksPerRun <= s.splitter.flightLimit && int64(clock.Now()) >= s.splitter.pausedUntil.Load()
}

// isAwaited reports whether a reader needs the run of request before one response could deliver it. Later runs of a sequence
// are requested early enough.
func isAwaited(request *native.BlockRequest) bool {
	return !request.IsEarly && request.ReadBehind < native.InitialWindowSize
}

// getFetchPlanLocked returns a function that gives each of the consecutive blocks of request its store request.
func (s *Service) getFetchPlanLocked(request *native.BlockRequest, admission blockcache.Admission) (getNextFetch func() *fetch) {
	partBlockCount := native.BlocksPerRun
	start, end := getReadExtent(request)
	if end-start > maxUnsplitBlocks*native.BlockSize && admission == blockcache.AdmitByPolicy && isAwaited(request) && s.canSplitLocked() {
		partBlockCount = blocksPerPart
	}
	var current *fetch
	blockCount := 0
	return func() *fetch {
		if blockCount%partBlockCount == 0 {
			current = newFetch(request.Caller, request.Length == 0)
		}
		blockCount++
		return current
	}
}

// fetchParts completes flights, which are consecutive, with their store requests in parallel.
func (s *Service) fetchParts(ctx context.Context, request *native.BlockRequest, flights []*flight, admission blockcache.Admission) {
	var parts sync.WaitGroup
	for len(flights) > 0 {
		count := 1
		for count < len(flights) && flights[count].fetch == flights[0].fetch {
			count++
		}
		part := flights[:count]
		flights = flights[count:]
		parts.Go(func() { s.fetchBlocks(ctx, part[0].fetch.handle, request, part, admission) })
	}
	parts.Wait()
}

// getObservedBlockLimit returns the most blocks for the GET that also finds the size of an object. If the range can be longer
// than a run, that GET is short, and the reader requests the others once it has the headers.
func (s *Service) getObservedBlockLimit(selected object.Range) int64 {
	isLong := !selected.IsSet || selected.Length < 0 || selected.Length > native.RunSize
	if isLong && s.canSplit() {
		return min(maxUnsplitBlocks, s.speculation.getFetchBlockLimit(0))
	}
	return s.speculation.getFetchBlockLimit(0)
}

// shouldOmitData reports whether a Read returns before block 0 has arrived, so that its caller starts the other fetches sooner.
func (r *reader) shouldOmitData(version object.Fingerprint, observed *response) bool {
	_, length, _ := r.Range.Resolve(version.Size)
	isFetching := observed != nil && observed.firstBlock != nil
	needsMoreRequests := length > native.RunSize || (isFetching && length > observed.bodyLength)
	return needsMoreRequests && native.CanOmitData(r.Range, version.Size) && r.contention == nil && r.canSplit() &&
		!r.isCached(r.path, version, 0)
}
