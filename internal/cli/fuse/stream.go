package fuse

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// maxStreamedBytes limits the parts of one file that are being sent. A larger part is sent alone.
	maxStreamedBytes = 256 << 20
	// creationGracePeriod is how long the creation of an upload outlives its stream. Only its response has the ID for an abort.
	creationGracePeriod = 5 * time.Second
)

// uploadStream sends the parts of a spool while that is written. The spool stays the only source of bytes, so a stream can be
// dropped at any time, and a failure before the commit costs only speed.
//
// Invariants:
//   - A part has an ETag only if no byte of it has changed since its send was queued.
//   - One part is never sent twice at once, and at most once before the commit.
//   - Only commit makes anything visible.
type uploadStream struct {
	path object.Path
	// base is the file's at the start of the stream. hasExactBase is that of sharedFile.
	base         object.Fingerprint
	hasExactBase bool
	startedAt    time.Time
	spool        io.ReaderAt

	// ctx ends with the stream, which then aborts the upload unless that was committed.
	ctx    context.Context
	cancel context.CancelFunc
	// getWriter waits for the creation of the upload.
	getWriter func() (*client.PartWriter, error)
	budget    *semaphore.Weighted
	senders   sync.WaitGroup

	mu    sync.Mutex
	parts map[int]*streamedPart
	// sendErr is the first failure of a part that was unchanged. The parts that have not started then wait for the commit.
	sendErr     error
	isCommitted bool
}

// streamedPart is guarded by uploadStream.mu.
type streamedPart struct {
	index        int
	offset, size int64
	// writtenCount is the sum of the writes to the part. The send starts once that reaches size.
	writtenCount int64
	wasStarted   bool
	changeCount  int
	etag         object.ETag
}

// streamGroup owns the streams of a mount.
type streamGroup struct {
	ctx     context.Context
	cancel  context.CancelFunc
	streams sync.WaitGroup
}

// stop returns once every upload is committed or aborted.
func (g *streamGroup) stop() {
	g.cancel()
	g.streams.Wait()
}

// newUploadStream creates the upload with options once the first part is full.
func (f *fileSystem) newUploadStream(s *sharedFile, options client.PutOptions) *uploadStream {
	u := &uploadStream{
		path: s.owner.path, base: s.base, hasExactBase: s.hasExactBase, startedAt: time.Now(), spool: s.spool,
		budget: semaphore.NewWeighted(maxStreamedBytes), parts: map[int]*streamedPart{},
	}
	u.ctx, u.cancel = context.WithCancel(f.streams.ctx)
	u.getWriter = sync.OnceValues(func() (*client.PartWriter, error) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		f.streams.streams.Go(func() { u.abortAtEnd(cancel) })
		return f.Client.CreateInParts(ctx, u.path, options)
	})
	return u
}

func (u *uploadStream) abortAtEnd(cancelCreation context.CancelFunc) {
	<-u.ctx.Done()
	defer time.AfterFunc(creationGracePeriod, cancelCreation).Stop()
	writer, err := u.getWriter()
	if err != nil {
		return
	}
	// A part that is still on its way could outlive the abort.
	_ = u.budget.Acquire(context.Background(), maxStreamedBytes)
	u.mu.Lock()
	isCommitted := u.isCommitted
	u.mu.Unlock()
	if !isCommitted {
		_ = writer.Abort()
	}
}

// getPartLocked returns the part that holds the byte at position, or nil if the upload cannot be that large.
func (u *uploadStream) getPartLocked(position int64) *streamedPart {
	index, offset, size, ok := client.FindPart(position)
	if !ok {
		return nil
	}
	if u.parts[index] == nil {
		u.parts[index] = &streamedPart{index: index, offset: offset, size: size}
	}
	return u.parts[index]
}

func (p *streamedPart) recordChange() { p.changeCount, p.etag = p.changeCount+1, object.ETag{} }

// recordWrite follows a write of the bytes from start to end to the spool, which now has fileSize bytes.
func (u *uploadStream) recordWrite(start, end, fileSize int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for start < end {
		part := u.getPartLocked(start)
		if part == nil {
			return
		}
		partEnd := part.offset + part.size
		part.recordChange()
		part.writtenCount, start = part.writtenCount+min(end, partEnd)-start, partEnd
		if !part.wasStarted && part.writtenCount >= part.size && partEnd <= fileSize {
			u.startSendLocked(part, part.size)
		}
	}
}

// recordTruncation precedes a truncation of the spool to size, so that a send that ends early finds its part changed.
func (u *uploadStream) recordTruncation(size int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, part := range u.parts {
		if part.offset+part.size > size {
			part.recordChange()
		}
	}
}

// startSendLocked sends the first length bytes of part in the background.
func (u *uploadStream) startSendLocked(part *streamedPart, length int64) {
	part.wasStarted = true
	changeCount := part.changeCount
	u.senders.Go(func() {
		cost := min(length, maxStreamedBytes)
		if u.budget.Acquire(u.ctx, cost) != nil {
			return
		}
		defer u.budget.Release(cost)
		u.mu.Lock()
		isUseless := part.changeCount != changeCount || u.sendErr != nil
		u.mu.Unlock()
		if isUseless {
			return
		}
		var etag object.ETag
		writer, err := u.getWriter()
		if err == nil {
			etag, err = writer.SendPart(u.ctx, part.index, io.NewSectionReader(u.spool, part.offset, length))
		}
		u.mu.Lock()
		defer u.mu.Unlock()
		switch {
		case part.changeCount != changeCount:
		case err != nil:
			u.sendErr = cmp.Or(u.sendErr, err)
		default:
			part.etag = etag
		}
	})
}

// errStreamLost means that the parts cannot be committed, and that nothing was applied. A new upload can still succeed.
var errStreamLost = errors.New("the streamed upload cannot be completed")

// sendRemainingParts returns the ETags of the parts of the spool, which has size bytes and no longer changes. It sends the
// failed parts again, unless an outage has failed one during the call: that has used up the time of an attempt.
func (u *uploadStream) sendRemainingParts(size int64) ([]object.ETag, error) {
	u.mu.Lock()
	hadFailed := u.sendErr != nil
	u.mu.Unlock()
	var parts []*streamedPart
	startMissing := func(isEligible func(*streamedPart) bool) {
		u.mu.Lock()
		defer u.mu.Unlock()
		parts = nil
		for position := int64(0); position < size; {
			part := u.getPartLocked(position)
			if part.etag.IsZero() && isEligible(part) {
				u.startSendLocked(part, min(part.size, size-position))
			}
			parts, position = append(parts, part), position+part.size
		}
	}
	startMissing(func(part *streamedPart) bool { return !part.wasStarted })
	if u.senders.Wait(); !hadFailed && isOutage(u.sendErr) {
		return nil, u.sendErr
	}
	u.sendErr = nil
	if _, err := u.getWriter(); err != nil {
		return nil, errStreamLost
	}
	startMissing(func(*streamedPart) bool { return true })
	u.senders.Wait()
	etags := make([]object.ETag, len(parts))
	for index, part := range parts {
		etags[index] = part.etag
	}
	return etags, cmp.Or(u.sendErr, u.ctx.Err())
}

// commit stores the parts with etags under the conditions and the retention of options.
func (u *uploadStream) commit(etags []object.ETag, options client.PutOptions) (object.ETag, error) {
	writer, _ := u.getWriter()
	etag, err := writer.Commit(u.ctx, etags, options)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.isCommitted = err == nil
	return etag, err
}
