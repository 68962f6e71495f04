package router

import (
	"context"
	"io"
	"io/fs"
	"math"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
)

// A stream reads ahead in two ways. Blocks in flight hide the round trip to the workers, and are charged to the
// router's budget. Prefetch requests, which start a block owner's fetch of a run and return no bytes, hide the store.
const (
	// maxBlocksAhead is two runs, so that a second block owner sends while the first one's run is read.
	maxBlocksAhead = 2 * native.BlocksPerRun
	// A window is refilled once 1/refillDivisor of it is free, so that most reads wake no other thread.
	refillDivisor = 4
	// idleInterval without a read makes a stream release its blocks and its share of the budget.
	idleInterval = 2 * time.Second
)

// Stream reads one version sequentially, with read-ahead. It is not safe for concurrent use.
type Stream struct {
	router *Router
	ctx    context.Context
	cancel context.CancelFunc

	// mutex is held by the reader, except while it writes, and keeps the idle timer out.
	mutex sync.Mutex
	span  span
	// knownEnd is how far the reader is known to read. After that it may stop anywhere, so read-ahead grows with the bytes read.
	knownEnd int64
	// The blocks held grow with the bytes since shortReadsStart. A read of a run has its own in flight, and a seek often follows it.
	shortReadsStart int64
	// read is the last read that the predictor has recorded, and horizon is how far it expects the reader to continue.
	read    prediction
	horizon int64

	position    int64
	current     native.Buffer // the unread bytes of the current block, at position
	currentCost int64
	// isLent means that the caller of ReadSlice can still use the current block. isWriting means that WriteTo does.
	isLent, isWriting bool
	pending           []*blockFuture
	requestedTo       int64
	prefetcher        prefetcher
	err               error

	hasRead   bool        // since the idle timer last ran
	idleTimer *time.Timer // nil unless the stream counts as active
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
	return r.newStream(ctx, span{path: path, version: version, start: offset, end: max(version.Size, offset)}, offset)
}

// NewRangeStream returns a reader of at most length bytes of version at offset, all of which the caller will read.
func (r *Router) NewRangeStream(ctx context.Context, path object.Path, version object.Fingerprint, offset, length int64) *Stream {
	selected := span{path: path, version: version, start: offset, end: offset + min(length, max(version.Size-offset, 0))}
	read := r.predictReads(&selected)
	s := r.newStream(ctx, selected, selected.end)
	s.read = read
	return s
}

func (r *Router) newStream(ctx context.Context, selected span, knownEnd int64) *Stream {
	selected.path = selected.path.Clone()
	s := &Stream{
		router: r, span: selected, knownEnd: knownEnd, horizon: knownEnd + selected.lookahead,
		position: selected.start, shortReadsStart: selected.start, requestedTo: selected.start,
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	return s
}

// start requests the first blocks, which arrive while the caller sends the current one on. It waits for the current one or,
// with awaitsWindow, for as many as the stream may hold, and returns the first error.
func (s *Stream) start(awaitsWindow bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestBlocksLocked()
	if !awaitsWindow {
		return s.fillCurrentLocked(0)
	}
	for _, future := range s.pending {
		<-future.done
		if future.err != nil {
			return future.err
		}
	}
	s.router.finishRead(s.read, &s.span)
	return nil
}

// fillCurrentLocked makes current nonempty, or returns the stream's final error. The caller will read length more bytes.
func (s *Stream) fillCurrentLocked(length int64) error {
	s.hasRead, s.isLent = true, false
	if len(s.current.Bytes) > 0 || s.err != nil {
		return s.err
	}
	s.releaseCurrentLocked()
	if end := s.position + min(max(length, 1), s.span.end-s.position); end > s.knownEnd {
		read := span{path: s.span.path, version: s.span.version, start: s.knownEnd, end: end}
		s.read = s.router.predictReads(&read)
		s.knownEnd, s.horizon = end, end+read.lookahead
		if length >= native.RunSize {
			s.shortReadsStart = end
		}
	}
	s.requestBlocksLocked()
	if len(s.pending) == 0 {
		s.err = io.EOF
		return s.err
	}
	next := s.pending[0]
	s.pending = s.pending[1:]
	select {
	case <-next.done:
	default:
		start := time.Now()
		<-next.done
		wait := time.Since(start)
		s.prefetcher.recordWait(wait)
		s.router.recordWait(s.read, new(s.getVisibleSpan()), wait)
	}
	s.current, s.currentCost, s.err = next.data, next.cost, next.err
	return s.err
}

func (s *Stream) releaseCurrentLocked() {
	// The garbage collector frees a lent block once its borrower has dropped it too.
	if !s.isLent {
		s.current.Release()
	}
	s.router.releaseBudget(s.currentCost)
	s.current, s.currentCost = native.Buffer{}, 0
}

// getVisibleSpan returns the bytes that the stream may hold, with the lookahead that the workers fetch.
func (s *Stream) getVisibleSpan() span {
	visible, distance := s.span, max(growthFactor*(s.position-s.shortReadsStart), shortReadSize)
	if native.HasPages(visible.path, visible.version.Size) {
		distance = min(distance, s.horizon-s.position)
	}
	visible.end = max(s.knownEnd, s.position+min(distance, visible.end-s.position))
	visible.lookahead = max(s.horizon-visible.end, 0)
	return visible
}

// requestBlocksLocked requests blocks up to this stream's share of the budget, and prefetches the known runs after them.
func (s *Stream) requestBlocksLocked() {
	s.hasRead = true
	if s.idleTimer == nil {
		s.idleTimer = time.AfterFunc(idleInterval, s.releaseIfIdle)
		s.router.activeStreamCount.Add(1)
	}
	visible := s.getVisibleSpan()
	s.prefetcher.prefetchRuns(s.ctx, s.router, visible, s.position, s.knownEnd)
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
			future.data, future.err = s.router.readBlockShared(s.ctx, &request)
		}()
	}
}

// releaseIfIdle gives the blocks of a stream that is not being read back to the budget. They are requested again if it resumes.
func (s *Stream) releaseIfIdle() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasRead && s.idleTimer != nil {
		s.hasRead = false
		s.idleTimer.Reset(idleInterval)
		return
	}
	s.dropPendingLocked()
	_, isInHeap := s.current.Owner.(*rpc.Buffer)
	if isInUse := s.isWriting || (s.isLent && !isInHeap); !isInUse {
		s.releaseCurrentLocked()
		s.requestedTo = s.position
	}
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	data, err := s.takeBytesLocked(len(destination))
	return copy(destination, data), err
}

// ReadSlice returns at most maxLength of the next bytes. They are valid until the next call of a method of s.
func (s *Stream) ReadSlice(maxLength int) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	data, err := s.takeBytesLocked(maxLength)
	s.isLent = true
	return data, err
}

func (s *Stream) takeBytesLocked(maxLength int) ([]byte, error) {
	if err := s.fillCurrentLocked(int64(maxLength)); err != nil {
		return nil, err
	}
	data := s.current.Bytes[:min(maxLength, len(s.current.Bytes))]
	s.current.Bytes, s.position = s.current.Bytes[len(data):], s.position+int64(len(data))
	return data, nil
}

// WriteTo implements io.WriterTo.
func (s *Stream) WriteTo(writer io.Writer) (total int64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.fillCurrentLocked(math.MaxInt64) == nil {
		count, err := s.writeCurrentLocked(writer)
		s.current.Bytes, s.position = s.current.Bytes[count:], s.position+int64(count)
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

// writeCurrentLocked unlocks the stream meanwhile, so that a stalled writer keeps only the current block.
func (s *Stream) writeCurrentLocked(writer io.Writer) (int, error) {
	s.isWriting = true
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		s.isWriting = false
	}()
	return writer.Write(s.current.Bytes)
}

// Close cancels the requests in flight and releases the buffers. It returns nil.
func (s *Stream) Close() error {
	s.cancel()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err, s.isLent = fs.ErrClosed, false
	s.releaseCurrentLocked()
	s.dropPendingLocked()
	return nil
}
