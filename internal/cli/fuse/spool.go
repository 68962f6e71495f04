package fuse

import (
	"context"
	"errors"
	"io"
	"os"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
)

// createSpool returns a file without a name.
func createSpool(directory string) (*os.File, error) {
	spool, err := os.CreateTemp(directory, "ringcache-spool-")
	if err != nil {
		return nil, err
	}
	return spool, os.Remove(spool.Name())
}

// loadSpoolLocked creates the spool, with the attributes and at most maxSize bytes of the base version.
func (f *fileSystem) loadSpoolLocked(s *sharedFile, maxSize int64) error {
	if s.spool != nil || s.spoolError != nil {
		return s.spoolError
	}
	spool, err := newSpoolFile(f.SpoolDirectory)
	if err != nil {
		return err
	}
	if s.base.Exists() && !s.isDirty.Load() {
		err = f.downloadBaseLocked(s, spool, maxSize)
		if err != nil {
			return errors.Join(err, spool.Close())
		}
	}
	s.spool = spool
	return nil
}

func (f *fileSystem) downloadBaseLocked(s *sharedFile, spool *spoolFile, maxSize int64) error {
	if s.owner.path == "" {
		return syscall.ESTALE
	}
	group, ctx := errgroup.WithContext(context.Background())
	group.Go(func() error {
		ctx, cancel := context.WithTimeout(ctx, f.Timeout)
		defer cancel()
		info, err := f.Client.Head(ctx, s.owner.path)
		if errors.Is(err, object.ErrNotFound) || (err == nil && info.ETag != s.base.ETag) {
			return syscall.ESTALE
		}
		s.attributes, s.keepsAttributes = info.Attributes, true
		return err
	})
	group.Go(func() (err error) {
		source := f.Client.OpenVersion(ctx, s.owner.path, s.base)
		defer source.Close()
		if maxSize < s.base.Size {
			_, err = io.CopyN(io.NewOffsetWriter(spool, 0), source, maxSize)
		} else {
			_, err = source.WriteTo(io.NewOffsetWriter(spool, 0))
		}
		return err
	})
	return group.Wait()
}

// changeLocked applies change to the spool, which needs the first keptSize bytes. The caller then marks the file as
// changed, also after an error, so that its close reports the error.
func (f *fileSystem) changeLocked(s *sharedFile, keptSize int64, change func() error) error {
	if s.spoolError == nil {
		s.spoolError = f.loadSpoolLocked(s, keptSize)
	}
	if s.spoolError == nil {
		s.spoolError = change()
	}
	return s.spoolError
}

func (f *fileSystem) truncateLocked(h *handle, lockOwner uint64, size int64) error {
	defer h.file.markChanged(h, lockOwner)
	return f.changeLocked(h.file, size, func() error {
		if h.file.stream != nil {
			h.file.stream.recordTruncation(size)
		}
		err := h.file.spool.Truncate(size)
		if err == nil {
			h.file.size.Store(size)
			h.file.hasAppend = false
		}
		if err == nil && size == 0 && h.file.truncation == truncationNone {
			h.file.truncation = truncationVisible
		}
		return err
	})
}

// readShared returns len(buffer) bytes, or those up to the end of the file, or an error.
func (f *fileSystem) readShared(h *handle, buffer []byte, offset int64, isDirect bool) ([]byte, error) {
	s := h.file
	s.owner.mu.Lock()
	defer s.owner.unlock()
	if !isDirect {
		// Any page can be changed later, and its write-back has no caller to tell that the base is no longer available.
		if s.spool == nil && s.hasWriter() && !h.isOverwritten {
			if err := f.loadSpoolLocked(s, s.size.Load()); err != nil {
				return nil, err
			}
		}
		f.refreshBaseLocked(s) // Any process that has the descriptor can write to a mapping.
		s.pages.recordFill(offset, len(buffer))
	}
	buffer = buffer[:max(0, min(int64(len(buffer)), s.size.Load()-offset))]
	var err error
	switch {
	case h.isOverwritten:
		err = syscall.ESTALE
	case len(buffer) == 0:
	case s.spool != nil:
		_, err = s.spool.ReadAt(buffer, offset)
	case s.owner.path == "":
		err = syscall.ESTALE
	default:
		ctx, cancel := f.newRequestContext()
		defer cancel()
		_, err = f.Client.OpenVersion(ctx, s.owner.path, s.base).ReadAt(buffer, offset)
	}
	return buffer, err
}
