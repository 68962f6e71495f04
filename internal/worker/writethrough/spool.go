package writethrough

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"hash"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/valyala/bytebufferpool"
	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
	"github.com/loxbridge/ringcache/internal/worker/writecache"
)

const (
	// maxMemorySpoolSize keeps one upload from taking the whole memory budget.
	maxMemorySpoolSize = 64 << 20
	// One in smallSpoolShare bytes of that budget is kept for small bodies, so that they do not depend on the disk.
	smallSpoolShare = 8
	spoolChunkSize  = 64 << 10
	// A chunk in a loan also has the further bytes that have already arrived, up to maxLoanChunkSize.
	maxLoanChunkSize = 256 << 10
	// The uploads in progress borrow at most loanBudgetFactor times Config.SpoolMemoryLimit.
	loanBudgetFactor = 4
	// defaultSpoolDiskMargin is the free space that other uploads and the disk tier can take during one upload.
	defaultSpoolDiskMargin = 1 << 30
)

// spool keeps the body of an upload as it arrives, so that the upload can be resent, and a slow client holds nothing that
// other writers need. One reader uses it at a time.
type spool struct {
	source      io.Reader
	size        int64
	destination io.Writer
	content     io.ReaderAt
	release     func()
	// endLoan follows the upload, whereas release can follow the staging.
	endLoan func()
	// isDiskNearlyFull means that the file may not get room for the whole body.
	isDiskNearlyFull bool
	// evictIfOverLimit is set for a stream. If it returns true, the stream must end, and the body is spooled whole.
	evictIfOverLimit func() bool
	// clientWaitDuration is how long the stream has waited for the source.
	clientWaitDuration time.Duration

	// pending, if it is not nil, will receive the result of a receiveChunk that is still running, and owns the fields below.
	pending chan error
	// hasReaderFailed is true if the latest attempt has failed because of its body, and not of the store.
	hasReaderFailed bool

	receivedSize int64
	// chunk has the last of those bytes, in buffer or in a loan.
	chunk, buffer []byte
	// checksum has the client's algorithm, if the store accepts it. Otherwise it is a CRC32 for a trailer, or nil.
	checksum  hash.Hash
	algorithm object.ChecksumAlgorithm
	// contentMD5 is nil if the store gets checksum as a trailer.
	contentMD5 hash.Hash
	// After storageErr, only chunk can be read.
	sourceErr, storageErr error
}

var spoolBuffers bytebufferpool.Pool

func (w *Writer) newSpool(body object.Body, hasTrailer bool) (*spool, error) {
	if body.Size < 0 {
		return nil, object.ErrInvalidArgument.Withf("body size is %d, expected 0 or more", body.Size)
	}
	s := &spool{source: body.Reader, size: body.Size, endLoan: func() {}, buffer: make([]byte, min(body.Size, spoolChunkSize))}
	if w.config.Capabilities.AcceptsChecksum(body.ChecksumAlgorithm) {
		s.algorithm = body.ChecksumAlgorithm
	}
	if hasTrailer {
		s.algorithm = cmp.Or(s.algorithm, object.ChecksumCRC32)
	} else {
		s.contentMD5 = md5.New()
	}
	if s.algorithm.IsValid() {
		s.checksum = s.algorithm.NewHash()
	}
	if loan := w.borrowSpoolMemory(body.Size); loan != nil {
		s.destination, s.content, s.release, s.endLoan = loan, loan, loan.Release, func() { w.loanMemory.Release(blockcache.GetLoanSize(body.Size)) }
	} else if budget := w.acquireSpoolMemory(body.Size); budget != nil {
		memory := spoolBuffers.Get()
		memory.B = slices.Grow(memory.B, int(body.Size))
		s.destination, s.content = memory, bytes.NewReader(memory.B[:body.Size])
		s.release = func() { spoolBuffers.Put(memory); budget.Release(body.Size) }
	} else if file, err := writecache.CreateSpoolFile(w.config.SpoolDirectory); err == nil {
		s.destination, s.content, s.release = file, file.Raw, file.Release
		var status syscall.Statfs_t
		s.isDiskNearlyFull = syscall.Fstatfs(int(file.Raw.Fd()), &status) != nil ||
			status.Bavail*uint64(status.Bsize) < uint64(body.Size+w.spoolDiskMargin)
		if s.isDiskNearlyFull {
			w.config.Cache.FreeDiskSpace()
		}
	} else {
		s.storageErr, s.release = newSpoolError(err), func() {}
	}
	return s, nil
}

// borrowSpoolMemory returns memory of the block cache, or nil. An upload cannot return it early, so it has a budget too.
func (w *Writer) borrowSpoolMemory(size int64) *blockcache.Loan {
	loanSize := blockcache.GetLoanSize(size)
	if size > maxMemorySpoolSize || !w.loanMemory.TryAcquire(loanSize) {
		return nil
	}
	loan := w.config.Cache.Borrow(size)
	if loan == nil {
		w.loanMemory.Release(loanSize)
	}
	return loan
}

// acquireSpoolMemory returns the budget from which it has taken size, or nil.
func (w *Writer) acquireSpoolMemory(size int64) *semaphore.Weighted {
	switch {
	case size <= maxMemorySpoolSize && w.spoolMemory.TryAcquire(size):
		return w.spoolMemory
	case size <= store.MaxSmallBodySize && w.smallSpoolMemory.TryAcquire(size):
		return w.smallSpoolMemory
	}
	return nil
}

func newSpoolError(cause error) error {
	return object.ErrUnavailable.Withf("the upload could not be spooled in the worker's --data-dir: %v", cause)
}

// detachBody returns the body of an upload that has succeeded. The caller releases it.
func (s *spool) detachBody() writecache.Body {
	body := writecache.Body{Size: s.size, Release: func() {}}
	if s.pending == nil && s.storageErr == nil && s.isComplete() {
		_, isFile := s.destination.(*writecache.SpoolFile)
		body.IsInMemory = !isFile
		body.Content, body.Release, s.release = s.getVerifiedContent(), s.release, body.Release
	}
	return body
}

// getVerifiedContent is for readers whose bytes the store does not compare with a checksum from their arrival.
func (s *spool) getVerifiedContent() io.ReaderAt {
	if file, ok := s.destination.(*writecache.SpoolFile); ok {
		return file
	}
	return s.content
}

func (s *spool) isComplete() bool { return s.receivedSize == s.size }

// selectChunk returns the memory for the next of the remaining bytes.
func (s *spool) selectChunk(remaining int64) []byte {
	chunk := s.buffer
	if loan, ok := s.destination.(*blockcache.Loan); ok && s.storageErr == nil && s.receivedSize > 0 {
		if space := loan.GetSpace(); space != nil {
			chunk = space[:min(len(space), maxLoanChunkSize)]
		}
	}
	return chunk[:min(remaining, int64(len(chunk)))]
}

// receiveChunk spools the next bytes of the source. It returns only the source's errors.
func (s *spool) receiveChunk() error {
	remaining := s.size - s.receivedSize
	chunk := s.selectChunk(remaining)
	for filledSize := 0; s.sourceErr == nil; {
		var count int
		count, s.sourceErr = store.ReadBody(s.source, chunk[filledSize:], remaining-int64(filledSize))
		if filledSize += count; filledSize >= min(len(chunk), spoolChunkSize) {
			chunk = chunk[:filledSize]
			break
		}
	}
	if s.sourceErr != nil {
		return s.sourceErr
	}
	if s.storageErr == nil {
		if _, err := s.destination.Write(chunk); err != nil {
			s.storageErr = newSpoolError(err)
			s.release() // The part that was written is useless, and others need the room.
		}
	}
	for _, digest := range [...]hash.Hash{s.checksum, s.contentMD5} {
		if digest != nil {
			digest.Write(chunk)
		}
	}
	s.chunk, s.receivedSize = chunk, s.receivedSize+int64(len(chunk))
	return nil
}

// fill spools the rest of the source.
func (s *spool) fill() error {
	if s.pending != nil {
		if err := <-s.pending; err != nil {
			return err
		}
		s.pending = nil
	}
	for isEmpty := s.size == 0; s.sourceErr == nil && s.storageErr == nil && (isEmpty || !s.isComplete()); isEmpty = false {
		_ = s.receiveChunk() // Its error is in sourceErr.
	}
	return cmp.Or(s.sourceErr, s.storageErr)
}

// replaceTrailerWithMD5 spools the rest of the source, and makes later attempts send Content-MD5 and no other checksum.
func (s *spool) replaceTrailerWithMD5() error {
	if err := s.fill(); err != nil {
		return err
	}
	digest := md5.New()
	if _, err := io.Copy(digest, io.NewSectionReader(s.getVerifiedContent(), 0, s.size)); err != nil {
		return newSpoolError(err)
	}
	s.contentMD5, s.checksum, s.algorithm = digest, nil, 0
	return nil
}

// convertRejection returns err, the result of an attempt, or an error that clients retry if it is not the fault of theirs.
func (s *spool) convertRejection(err error) error {
	if store.IsFramingRejection(err) && !s.hasReaderFailed {
		return object.ErrUnavailable.Withf("the upload was damaged on its way to the store: %v", err)
	}
	return err
}

// open returns the body from its first byte. The client of ctx confirms a stream before its last bytes, if needsConfirmation.
func (s *spool) open(ctx context.Context, confirmer object.Confirmer) object.Body {
	s.hasReaderFailed = false
	body := object.Body{Reader: &spoolReader{spool: s, ctx: ctx, confirmer: confirmer}, Size: s.size, ChecksumAlgorithm: s.algorithm}
	if s.contentMD5 == nil {
		body.GetTrailer = func() []byte { return s.checksum.Sum(nil) }
		return body
	}
	body.MD5 = s.contentMD5.Sum(nil)
	if s.checksum != nil {
		body.Checksum = s.checksum.Sum(nil)
	}
	return body
}
