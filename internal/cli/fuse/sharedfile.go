package fuse

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
)

// sharedFile is the inode and the content of a path that is open for writing.
type sharedFile struct {
	node  node
	owner *openPath
	// The atomic fields change under owner.mu, and are read without it.
	inodeNumber atomic.Uint64
	size        atomic.Int64
	modifiedAt  atomic.Int64 // Unix nanoseconds
	// isDirty is set while the store lacks the content.
	isDirty atomic.Bool

	// base is the version that the file was opened on, or has stored last. It is absent for a new file.
	base object.Fingerprint
	// hasExactBase is false while the Last-Modified of base is an estimate, as after an upload or a rename.
	hasExactBase bool
	// spool holds the content. While it is nil, the content is that of base, or empty if size is 0.
	spool *os.File
	// attributes are those of the version that was changed in place. If empty, the key's extension decides.
	attributes      object.Attributes
	keepsAttributes bool
	// spoolError is the first failure to change the spool. Content with a gap is never uploaded.
	spoolError error
	// wasChanged is set from the first change until revert, also while the store holds the content.
	wasChanged bool
	// isHidden is set from an O_TRUNC of stored bytes until the next close, so that readers get the stored version.
	isHidden bool
	// isEmptyingDeferred is set from a close that left an overwrite empty and unstored until the next change. The
	// emptying counts as made at that close, so any version other than base supersedes it.
	isEmptyingDeferred bool
	// needsRetry is set from a failed close until the content is stored. Meanwhile every close tries to store it.
	needsRetry bool
	// isExclusive and hasAppend are set while the store lacks a creation with O_EXCL, or an append.
	isExclusive, hasAppend bool
	uncertain              uncertainUploads
	pages                  pageTracker
	handles                []*handle
}

// isVisible reports whether lookups return the file instead of the stored version.
func (s *sharedFile) isVisible() bool {
	return !s.isHidden && slices.ContainsFunc(s.handles, func(h *handle) bool { return h.isWriter && h.closeError == nil })
}

func (s *sharedFile) hasWriter() bool {
	return slices.ContainsFunc(s.handles, func(h *handle) bool { return h.isWriter })
}

// isOverwrite reports whether the content replaces any version. Otherwise it derives from base, and replaces only that.
func (s *sharedFile) isOverwrite() bool {
	return slices.ContainsFunc(s.handles, func(h *handle) bool { return h.isOverwriting })
}

// isCurrent reports whether the file is at least as new as version, which the store holds.
func (s *sharedFile) isCurrent(version object.Fingerprint) bool {
	isLiveOverwrite := func(h *handle) bool { return h.isOverwriting && !h.hasKilledHolder }
	isBase := s.base == version || s.base.ETag == version.ETag && !s.needsExactBase()
	return isBase || s.isDirty.Load() && slices.ContainsFunc(s.handles, isLiveOverwrite)
}

// needsExactBase reports whether a rewrite of base with equal bytes supersedes the content. That holds for the overwrite of a
// killed job, whose rerun often stores the same bytes as the last complete run.
func (s *sharedFile) needsExactBase() bool {
	return s.hasExactBase && !s.keepsAttributes &&
		slices.ContainsFunc(s.handles, func(h *handle) bool { return h.hasKilledHolder && h.hasChanges })
}

// getCurrentFileLocked returns the file that an open for writing joins if the store holds version. A file that another
// client's write has outdated stays with its handles.
func (p *openPath) getCurrentFileLocked(version object.Fingerprint) *sharedFile {
	if p.file != nil && !p.file.isCurrent(version) {
		p.file.restrictKilledOverwrites(nil)
		p.detachFileLocked()
	}
	if p.orphanedFile != nil {
		// Its holders do not see the writes to the new file, and so may replace only their base.
		for _, h := range p.orphanedFile.handles {
			h.isOverwrite, h.isOverwriting = false, false
		}
		p.orphanedFile = nil
	}
	if p.file == nil {
		p.file = &sharedFile{owner: p}
		p.file.node = node{kind: sharedNode, file: p.file, path: p.path}
	}
	if len(p.file.handles) == 0 || !p.file.isDirty.Load() {
		p.file.base, p.file.hasExactBase = version, true
	}
	if len(p.file.handles) == 0 {
		p.file.revert()
		// Programs compare the inode numbers of a path and a descriptor to detect that a file was replaced.
		// The mount tells the descriptors of an outdated file by its number.
		hasSameNumber := func(s *sharedFile) bool {
			return len(s.handles) > 0 && s.inodeNumber.Load() == computeInodeNumber(p.path, version)
		}
		if !version.Exists() || slices.ContainsFunc(p.outdatedFiles, hasSameNumber) {
			version.LastModified = time.Now().UnixNano()
		}
		p.file.inodeNumber.Store(computeInodeNumber(p.path, version))
	}
	return p.file
}

// revert makes the content that of base.
func (s *sharedFile) revert() {
	s.discardSpool()
	s.markStored()
	s.wasChanged = false
	s.size.Store(s.base.Size)
	s.modifiedAt.Store(s.base.LastModified * int64(time.Second))
}

func (s *sharedFile) discardSpool() {
	if s.spool != nil {
		_ = s.spool.Close()
	}
	s.pages.reset()
	s.spool, s.spoolError, s.attributes, s.keepsAttributes = nil, nil, "", false
}

func (s *sharedFile) markStored() {
	s.isDirty.Store(false)
	s.isHidden, s.isEmptyingDeferred, s.isExclusive, s.hasAppend, s.uncertain = false, false, false, false, uncertainUploads{}
	s.clearChanges()
}

// clearChanges relieves every handle of storing the content.
func (s *sharedFile) clearChanges() {
	s.needsRetry = false
	for _, h := range s.handles {
		h.hasChanges, h.isOverwriting, h.isAbandoned, h.closeError, h.lockOwners = false, false, false, nil, nil
	}
}

// markChanged makes a close of h store the content. lockOwner identifies the process, and is 0 if that is unknown.
func (s *sharedFile) markChanged(h *handle, lockOwner uint64) {
	if p := s.owner; p.orphanedFile == s {
		p.file, p.orphanedFile = s, nil
		p.outdatedFiles = slices.DeleteFunc(p.outdatedFiles, func(other *sharedFile) bool { return other == s })
	}
	s.isDirty.Store(true)
	s.modifiedAt.Store(time.Now().UnixNano())
	s.wasChanged, s.isEmptyingDeferred = true, false
	h.hasChanges, h.isOverwriting, h.isAbandoned, h.closeError = true, h.isOverwrite, false, nil
	if lockOwner != 0 && !slices.Contains(h.lockOwners, lockOwner) {
		h.lockOwners = append(h.lockOwners, lockOwner)
	}
}

// markChangedByMapping makes a close of any writable handle store the content, since the kernel writes a mapped page
// back through any of them. For the same reason it is an overwrite only if they all are.
func (s *sharedFile) markChangedByMapping() {
	s.isDirty.Store(true)
	s.modifiedAt.Store(time.Now().UnixNano())
	s.wasChanged = true
	isOverwrite := !slices.ContainsFunc(s.handles, func(h *handle) bool { return h.isWriter && !h.isOverwrite })
	for _, h := range s.handles {
		if h.isWriter && !h.isAbandoned {
			h.hasChanges, h.isOverwriting, h.closeError = true, h.isOverwriting || isOverwrite, nil
		}
	}
}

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
	spool, err := createSpool(f.SpoolDirectory)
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

func (f *fileSystem) downloadBaseLocked(s *sharedFile, spool *os.File, maxSize int64) error {
	if s.owner.path == "" {
		return syscall.ESTALE
	}
	group, ctx := errgroup.WithContext(context.Background())
	group.Go(func() error {
		ctx, cancel := context.WithTimeout(ctx, f.Timeout)
		defer cancel()
		info, err := f.Client.Head(ctx, s.owner.path)
		if errors.Is(err, object.ErrNotFound) || err == nil && info.ETag != s.base.ETag {
			return syscall.ESTALE
		}
		s.attributes, s.keepsAttributes = info.Attributes, true
		return err
	})
	group.Go(func() (err error) {
		source := f.Client.OpenVersion(ctx, s.owner.path, s.base)
		defer source.Close()
		if maxSize < s.base.Size {
			_, err = io.CopyN(spool, source, maxSize)
		} else {
			_, err = source.WriteTo(spool)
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
		err := h.file.spool.Truncate(size)
		if err == nil {
			h.file.size.Store(size)
			h.file.hasAppend = false
		}
		return err
	})
}

// readShared returns len(buffer) bytes, or those up to the end of the file, or an error.
func (f *fileSystem) readShared(h *handle, buffer []byte, offset int64, isDirect bool) ([]byte, error) {
	s := h.file
	s.owner.mu.Lock()
	defer s.owner.mu.Unlock()
	if !isDirect {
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
