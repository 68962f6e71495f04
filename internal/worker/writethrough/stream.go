package writethrough

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/writecache"
)

// A large body is streamed: it goes to the store while it arrives, with a trailing checksum. Its client then sees the
// store's progress, and the spool is needed only for a resend. A slow client's body is spooled whole instead.

// chunkTimeout is how long a stream waits for each spoolChunkSize bytes of its client.
const chunkTimeout = time.Second

// Fewer than minCheckedStreamCount streams take no more connections than a worker reserves for its polls.
const minCheckedStreamCount = 4

var (
	errSlowClient     = object.ErrUnavailable.Withf("the client sent fewer than %d bytes in %v", spoolChunkSize, chunkTimeout)
	errTooManyStreams = object.ErrUnavailable.Withf("the store has too few connections for the streams in progress")
)

// sendUpload calls send with the spool of body. It calls it a second time if it has had to end a stream, which the store
// then has not applied. canStream says that the request permits the aws-chunked encoding.
// After a success, it gives the body to onStored.
func (w *Writer) sendUpload(
	path object.Path, body object.Body, canStream bool, onStored func(object.ETag, writecache.Body), send func(*spool) (object.ETag, error),
) (storedETag object.ETag, err error) {
	canStream = canStream && body.Size > maxAdmittedBodySize && !w.config.Capabilities.IgnoresTrailingChecksum
	s, err := w.newSpool(body, canStream)
	if err != nil {
		return object.ETag{}, err
	}
	defer func() {
		if err == nil {
			onStored(storedETag, s.detachBody())
		}
		s.release()
		s.endLoan()
	}()
	if canStream && s.receiveChunkInTime() == nil && w.startStream() {
		isEvicted, startedAt := false, time.Now()
		s.evictIfOverLimit = func() bool {
			// A stream that waits for the store stays, because its client would see no progress during a second transfer.
			isPacedByClient := s.clientWaitDuration > max(chunkTimeout, time.Since(startedAt)/2)
			isEvicted = isEvicted || w.removeStreamAbove(w.config.Store.GetMaxStreamCount()) ||
				(isPacedByClient && w.removeStreamInShortage(path))
			return isEvicted
		}
		etag, err := send(s)
		if errors.Is(err, object.ErrUnavailable) && s.pending == nil && s.storageErr == nil && !s.isComplete() {
			s.evictIfOverLimit() // It can have failed for lack of a connection.
		}
		if !isEvicted {
			w.streamCount.Add(-1)
		}
		if s.pending == nil && !isEvicted {
			if s.storageErr != nil {
				w.hasLostStream.Store(true)
			}
			s.discardRest()
			return etag, s.convertRejection(err)
		}
	}
	if err := s.fill(); err != nil {
		return object.ETag{}, err
	}
	etag, err := send(s)
	return etag, s.convertRejection(err)
}

func (w *Writer) startStream() bool {
	if w.streamCount.Add(1) > int64(w.config.Store.GetMaxStreamCount()) {
		w.streamCount.Add(-1)
		return false
	}
	return true
}

// removeStreamAbove uncounts one stream if their number exceeds limit. The store's connection limit is known only after a
// dial has failed.
func (w *Writer) removeStreamAbove(limit int) bool {
	count := w.streamCount.Load()
	return count > int64(limit) && w.streamCount.CompareAndSwap(count, count-1)
}

// removeStreamInShortage uncounts one stream if the store has no connection left for other workers.
func (w *Writer) removeStreamInShortage(path object.Path) bool {
	return w.streamCount.Load() >= minCheckedStreamCount && w.config.Store.CheckConnectionShortage(path.Bucket()) &&
		w.removeStreamAbove(minCheckedStreamCount-1)
}

// receiveChunkInTime is receiveChunk, or returns errSlowClient and leaves it running. Without a usable spool there is no
// alternative to the stream, so it has no timeout.
func (s *spool) receiveChunkInTime() error {
	if s.storageErr != nil {
		return s.receiveChunk()
	}
	result, timer := make(chan error, 1), time.NewTimer(chunkTimeout)
	defer timer.Stop()
	go func() { result <- s.receiveChunk() }()
	select {
	case err := <-result:
		return err
	case <-timer.C:
		s.pending = result
		return errSlowClient
	}
}

// discardRest reads what a failed stream has left. A client that is still sending can miss an early response.
func (s *spool) discardRest() {
	if !s.isComplete() && s.sourceErr == nil {
		_, _ = io.Copy(io.Discard, s.source) // The upload has failed already.
	}
}

// spoolReader reads the body of one attempt: what has been spooled, and then what the client sends.
type spoolReader struct {
	*spool
	ctx    context.Context
	offset int64
	// confirmer is set if the attempt began before the end of the body, when the client could not confirm it.
	confirmer object.Confirmer
}

func (r *spoolReader) Read(buffer []byte) (int, error) {
	count, err := r.readNext(buffer)
	r.offset += int64(count)
	r.hasReaderFailed = err != nil && !errors.Is(err, io.EOF)
	return count, err
}

func (r *spoolReader) readNext(buffer []byte) (int, error) {
	if r.offset == r.size {
		return 0, io.EOF
	}
	if r.offset == r.receivedSize {
		if r.storageErr == nil && r.evictIfOverLimit() {
			return 0, errTooManyStreams
		}
		startedAt := time.Now()
		if err := r.receiveChunkInTime(); err != nil {
			return 0, err
		}
		r.clientWaitDuration += time.Since(startedAt)
	}
	if r.confirmer != nil && r.isComplete() { // The store gets no byte of the last chunk before this.
		if err := object.ConfirmClient(r.ctx, r.confirmer); err != nil {
			return 0, err
		}
		r.confirmer = nil
	}
	chunkOffset := r.receivedSize - int64(len(r.chunk))
	switch {
	case r.offset >= chunkOffset:
		return copy(buffer, r.chunk[r.offset-chunkOffset:]), nil
	case r.storageErr != nil:
		return 0, r.storageErr
	}
	count, err := r.content.ReadAt(buffer[:min(int64(len(buffer)), chunkOffset-r.offset)], r.offset)
	if err != nil { // It must not read as a failure of the client.
		return 0, object.ErrUnavailable.Withf("read the spooled upload: %v", err)
	}
	return count, nil
}
