package router

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// A stream reads ahead in two ways. Blocks in flight hide the round trip to the workers, and are charged to the
// router's budget. Prefetch requests, which start a block owner's fetch of a run and return no bytes, hide the store.
const (
	// maxBlocksAhead is two runs, so that a second block owner sends while the first one's run is read.
	maxBlocksAhead = 2 * native.BlocksPerRun
	// A window is refilled once 1/refillDivisor of it is free, so that most reads wake no other thread.
	refillDivisor = 4
	// idleInterval without a read makes a stream release its blocks in flight and its share of the budget.
	idleInterval = 2 * time.Second
)

// Stream reads one version sequentially, with read-ahead. It is not safe for concurrent use.
type Stream struct {
	router *Router
	ctx    context.Context
	cancel context.CancelFunc
	span   span
	// isEndKnown is false if the reader may stop anywhere, in which case read-ahead grows with the bytes read.
	isEndKnown bool

	current     native.Buffer // the unread bytes of the current block
	currentCost int64
	prefetcher  prefetcher
	err         error

	mutex       sync.Mutex // orders the idle timer and the reader
	pending     []*blockFuture
	requestedTo int64
	hasRead     bool        // since the idle timer last ran
	idleTimer   *time.Timer // nil unless the stream counts as active
}

// blockFuture is a block in flight. cost is the part of the budget that it holds.
type blockFuture struct {
	offset, cost int64
	done         chan struct{}
	data         native.Buffer
	err          error
}

// NewStream returns a reader of version from offset to its end. Its read-ahead starts small.
func (r *Router) NewStream(ctx context.Context, path object.Path, version object.Fingerprint, offset int64) *Stream {
	return r.newStream(ctx, span{path: path, version: version, start: offset, end: max(version.Size, offset)},
		native.Buffer{}, false)
}

// NewRangeStream returns a reader of at most length bytes of version at offset, all of which the caller will read.
func (r *Router) NewRangeStream(ctx context.Context, path object.Path, version object.Fingerprint, offset, length int64) *Stream {
	end := offset + min(length, max(version.Size-offset, 0))
	return r.newStream(ctx, span{path: path, version: version, start: offset, end: end}, native.Buffer{}, true)
}

// newStream takes ownership of first, the first bytes of selected.
func (r *Router) newStream(ctx context.Context, selected span, first native.Buffer, isEndKnown bool) *Stream {
	selected.path = selected.path.Clone()
	s := &Stream{
		router: r, span: selected, isEndKnown: isEndKnown, current: first,
		requestedTo: selected.start + int64(len(first.Bytes)),
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	return s
}

// fillCurrent makes current nonempty, or returns the stream's final error.
func (s *Stream) fillCurrent() error {
	if len(s.current.Bytes) > 0 || s.err != nil {
		return s.err
	}
	s.releaseCurrent()
	next := s.takeNextBlock()
	if next == nil {
		s.err = io.EOF
		return s.err
	}
	select {
	case <-next.done:
	default:
		s.prefetchRuns(next.offset)
		start := time.Now()
		<-next.done
		s.prefetcher.recordWait(time.Since(start))
	}
	s.current, s.currentCost, s.err = next.data, next.cost, next.err
	if s.err == nil {
		s.prefetchRuns(next.offset)
	}
	return s.err
}

func (s *Stream) releaseCurrent() {
	s.current.Release()
	s.router.releaseBudget(s.currentCost)
	s.current, s.currentCost = native.Buffer{}, 0
}

// getHorizon returns how far the stream may read ahead of position.
func (s *Stream) getHorizon(position int64) int64 {
	if s.isEndKnown {
		return s.span.end
	}
	return getSequenceHorizon(position, position-s.span.start, s.span.end)
}

// awaitWindow waits for as many blocks as the stream may hold, and returns the first error.
func (s *Stream) awaitWindow() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestBlocksLocked()
	for _, future := range s.pending {
		<-future.done
		if future.err != nil {
			return future.err
		}
	}
	return nil
}

func (s *Stream) requestBlocks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestBlocksLocked()
}

// takeNextBlock returns nil at the end.
func (s *Stream) takeNextBlock() *blockFuture {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestBlocksLocked()
	if len(s.pending) == 0 {
		return nil
	}
	next := s.pending[0]
	s.pending = s.pending[1:]
	return next
}

// requestBlocksLocked requests blocks up to this stream's share of the budget.
func (s *Stream) requestBlocksLocked() {
	s.hasRead = true
	position := s.requestedTo
	if len(s.pending) > 0 {
		position = s.pending[0].offset
	}
	visible := s.span
	visible.end = s.getHorizon(position)
	if s.idleTimer == nil {
		s.idleTimer = time.AfterFunc(idleInterval, s.dropPendingIfIdle)
		s.router.activeStreamCount.Add(1)
	}
	windowSize := int(min(max(s.router.getShareOfBudget()/native.BlockSize, 1), maxBlocksAhead))
	if len(s.pending) > windowSize-windowSize/refillDivisor {
		return
	}
	for s.requestedTo < visible.end && len(s.pending) < windowSize {
		request := visible.newRequest(s.requestedTo, native.BlockSize)
		cost := request.Length
		if len(s.pending) == 0 {
			var length int64
			length, cost = s.router.reserveRead(request.Length)
			request = visible.newRequest(s.requestedTo, length)
		} else if !s.router.tryReserveWhole(cost) {
			break
		}
		future := &blockFuture{offset: request.Offset, cost: cost, done: make(chan struct{})}
		s.pending, s.requestedTo = append(s.pending, future), request.Offset+request.Length
		go func() {
			defer close(future.done)
			future.data, future.err = s.router.readBlockSpread(s.ctx, &request, nil)
		}()
	}
}

func (s *Stream) prefetchRuns(position int64) {
	s.prefetcher.prefetchRuns(s.ctx, s.router, s.span, position, s.getHorizon(position))
}

func (s *Stream) dropPendingIfIdle() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasRead && s.idleTimer != nil {
		s.hasRead = false
		s.idleTimer.Reset(idleInterval)
		return
	}
	s.dropPendingLocked()
}

func (s *Stream) dropPendingLocked() {
	if s.idleTimer != nil {
		s.idleTimer.Stop()
		s.idleTimer = nil
		s.router.activeStreamCount.Add(-1)
	}
	dropped := s.pending
	if len(dropped) == 0 {
		return
	}
	s.pending, s.requestedTo = nil, dropped[0].offset
	go func() {
		for _, future := range dropped {
			<-future.done
			future.data.Release()
			s.router.releaseBudget(future.cost)
		}
	}()
}

// Read implements io.Reader.
func (s *Stream) Read(destination []byte) (int, error) {
	data, err := s.ReadSlice(len(destination))
	return copy(destination, data), err
}

// ReadSlice returns at most maxLength of the next bytes. They are valid until the next call of a method of s.
func (s *Stream) ReadSlice(maxLength int) ([]byte, error) {
	if err := s.fillCurrent(); err != nil {
		return nil, err
	}
	data := s.current.Bytes[:min(maxLength, len(s.current.Bytes))]
	s.current.Bytes = s.current.Bytes[len(data):]
	return data, nil
}

// WriteTo implements io.WriterTo.
func (s *Stream) WriteTo(writer io.Writer) (total int64, err error) {
	s.isEndKnown = true
	for s.fillCurrent() == nil {
		count, err := writer.Write(s.current.Bytes)
		s.current.Bytes = s.current.Bytes[count:]
		total += int64(count)
		if err != nil {
			return total, err
		}
	}
	if s.err == io.EOF { //nolint:errorlint // a wrapped EOF is a failed read of a block
		return total, nil
	}
	return total, s.err
}

// Close cancels the requests in flight and releases the buffers. It returns nil.
func (s *Stream) Close() error {
	if !errors.Is(s.err, fs.ErrClosed) {
		s.err = fs.ErrClosed
		s.cancel()
		s.releaseCurrent()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.dropPendingLocked()
	}
	return nil
}
