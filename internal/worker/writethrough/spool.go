package writethrough

import (
	"bytes"
	"crypto/md5"
	"io"
	"os"
	"slices"

	"github.com/valyala/bytebufferpool"
	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
)

const (
	// maxMemorySpoolSize keeps one upload from taking the whole memory budget.
	maxMemorySpoolSize = 64 << 20
	// One in smallSpoolShare bytes of that budget is kept for small bodies, so that they do not depend on the disk.
	smallSpoolShare = 8
	spoolChunkSize  = 32 << 10
)

// spool holds the whole body of an upload. So the store gets its digest before its first byte, the upload can be resent,
// and a slow client holds nothing that other writers need.
type spool struct {
	content io.ReaderAt
	size    int64
	digest  []byte
	release func()
}

var spoolBuffers bytebufferpool.Pool

// newSpool reads body to its end.
func (w *Writer) newSpool(body object.Body) (*spool, error) {
	if body.Size < 0 {
		return nil, object.ErrInvalidArgument.Withf("body size is %d, expected 0 or more", body.Size)
	}
	s := &spool{size: body.Size}
	var destination io.Writer
	if budget := w.acquireSpoolMemory(body.Size); budget != nil {
		memory := spoolBuffers.Get()
		memory.B = slices.Grow(memory.B, int(body.Size))
		destination, s.content = memory, bytes.NewReader(memory.B[:body.Size])
		s.release = func() { spoolBuffers.Put(memory); budget.Release(body.Size) }
	} else {
		file, err := createSpoolFile(w.config.SpoolDirectory)
		if err != nil {
			return nil, newSpoolError(err)
		}
		destination, s.content, s.release = file, file, func() { _ = file.Close() }
	}
	if err := s.fill(destination, body.Reader); err != nil {
		s.release()
		return nil, err
	}
	return s, nil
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

// createSpoolFile returns a file without a name, so that a crash leaves nothing behind. A cleaner of temporary files can
// have removed the directory, which is always empty.
func createSpoolFile(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, "upload-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		_ = file.Close()
		return nil, err
	}
	return file, nil
}

func newSpoolError(cause error) error {
	return object.ErrUnavailable.Withf("the upload could not be spooled in the worker's --data-dir: %v", cause)
}

func (s *spool) fill(destination io.Writer, source io.Reader) error {
	digest, buffer := md5.New(), make([]byte, min(s.size, spoolChunkSize))
	for remaining := s.size; ; {
		count, err := store.ReadBody(source, buffer, remaining)
		if err != nil {
			return err
		}
		if _, err := destination.Write(buffer[:count]); err != nil {
			return newSpoolError(err)
		}
		digest.Write(buffer[:count])
		if remaining -= int64(count); remaining == 0 {
			s.digest = digest.Sum(nil)
			return nil
		}
	}
}

// open returns the body from its first byte.
func (s *spool) open() object.Body {
	return object.Body{Reader: spoolReader{io.NewSectionReader(s.content, 0, s.size)}, Size: s.size, MD5: s.digest}
}

// spoolReader keeps a failure of the disk from reading as one of the client.
type spoolReader struct{ source io.Reader }

func (r spoolReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // only a bare io.EOF is the end
		return 0, object.ErrUnavailable.Withf("read the spooled upload: %v", err)
	}
	return count, err
}
