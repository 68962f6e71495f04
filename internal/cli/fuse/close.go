package fuse

import (
	"cmp"
	"errors"
	"slices"
	"syscall"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
)

// interruptDelay is how long the kernel is given to interrupt the FLUSH of a process that a signal is terminating.
const interruptDelay = 20 * time.Millisecond

// releaseRetryDelay separates the uploads that follow a file's last close.
const releaseRetryDelay = 500 * time.Millisecond

var errKilledWriter = errors.New("a signal ended the process that was overwriting the file, so the previous version stays")

// Flush runs at every close of a descriptor, and does not say whether it is the last.
func (f *fileSystem) Flush(interrupt <-chan struct{}, in *gofuse.FlushIn) gofuse.Status {
	h := f.handles.get(in.Fh)
	defer func() {
		h.closedAt.Store(time.Now().UnixNano())
		h.path.locks.removeFunc(func(lock fileLock) bool { return !lock.isFlock && lock.owner == in.LockOwner })
	}()
	if !h.isWriter {
		return gofuse.OK
	}
	h.path.mu.Lock()
	defer h.path.unlock()
	closer := f.processes.find(in.Pid)
	// Each process in lockOwners has a close ahead of it, so one that only inherited the descriptor need not store a
	// half-written file.
	index := slices.Index(h.lockOwners, in.LockOwner)
	// The writes to a mapping name no process.
	f.recordKillLocked(h, closer, index >= 0 || h.file.pages.hasSnapshot != nil)
	if !h.file.needsRetry && (!h.hasChanges || index < 0 && len(h.lockOwners) > 0) {
		if closer.state == stateKilled && h.file.isDirty.Load() {
			h.file.detachIfOrphaned()
		}
		return f.toStatus("close", h.path.path, h.tagError)
	}
	if index >= 0 {
		h.lockOwners = slices.Delete(h.lockOwners, index, index+1)
	}
	err := f.closeLocked(h, closer, index >= 0, interrupt)
	if h.file.isDirty.Load() {
		h.closeError = err
		h.file.needsRetry = h.file.needsRetry || err != nil && !errors.Is(err, errKilledWriter)
	}
	return f.toStatus("close", h.path.path, cmp.Or(err, h.tagError))
}

// recordKillLocked updates what h knows of killed processes at a close by closer, which may have unstored writes if hasWritten.
func (f *fileSystem) recordKillLocked(h *handle, closer process, hasWritten bool) {
	isKilled, isOpener := closer.state == stateKilled, closer.id == h.description.opener.id
	switch {
	case isKilled && isOpener:
		h.hasSeenKill, h.hasKilledHolder, h.hasLostOpener, h.isOpenerKilled = true, true, true, true
	case isKilled:
		hasOpenerClosed := h.hasLostOpener || f.processes.hasOpenerClosed(h.description)
		h.hasSeenKill = true
		h.hasKilledHolder = h.hasKilledHolder || hasWritten || hasOpenerClosed || h.description.opener.state == stateUnknown
		h.hasLostOpener = h.hasLostOpener || len(h.lockOwners) > 0 && hasOpenerClosed
	case isOpener && h.hasSeenKill && !h.hasKilledHolder:
		h.hasKilledHolder = f.processes.hasOpenerClosed(h.description)
	}
}

// isLastCloseLocked reports whether closer is known to have closed the last descriptor of h.
func (f *fileSystem) isLastCloseLocked(h *handle, closer process) bool {
	isOnlyOpen := !slices.ContainsFunc(h.path.listFilesLocked(), func(s *sharedFile) bool {
		return slices.ContainsFunc(s.handles, func(other *handle) bool { return other != h && other.isWriter })
	})
	return f.processes.isLastClose(closer, h.description, isOnlyOpen)
}

// closeLocked stores the file for a close by closer. hasWritten tells whether closer has changed it through h.
func (f *fileSystem) closeLocked(h *handle, closer process, hasWritten bool, interrupt <-chan struct{}) error {
	s := h.file
	s.restrictKilledOverwrites(h)
	isOwner := hasWritten || closer.id == h.description.opener.id
	isPassiveExit := !isOwner && closer.state != stateRunning
	if s.owner.path != "" && (closer.state == stateKilled || h.isAbandoned && isPassiveExit) {
		h.isAbandoned = h.isAbandoned || isOwner
		return f.closeAfterKillLocked(h, closer)
	}
	// Every command that a remaining holder starts makes such a close.
	if h.isAbandoned && !isOwner && !f.isLastCloseLocked(h, closer) {
		return nil
	}
	h.isAbandoned = false
	err := f.storeLocked(s, false)
	switch {
	case err != nil || !s.isDirty.Load():
		return err
	case f.isLastCloseLocked(h, closer):
		return f.storeLocked(s, true)
	}
	interruptTimeout := time.After(interruptDelay)
	if err := f.deferEmptyingLocked(s); err != nil {
		return err
	}
	if closer.state == stateUnknown && isClosedBefore(interrupt, interruptTimeout) {
		return errKilledWriter
	}
	// A child that keeps a duplicate writes its output there. One that keeps none is an unrelated command.
	if isOwner || closer.state == stateUnknown || f.processes.keepsDuplicate(closer, h.description) {
		s.isHidden = false
	}
	return nil
}

// closeAfterKillLocked serves a close that is no evidence of complete content. It stores neither an unfinished overwrite
// nor anything over another client's write. While another process holds h, the file stays as it is, for that one to store.
func (f *fileSystem) closeAfterKillLocked(h *handle, closer process) error {
	s, wasOverwriting := h.file, h.isOverwriting
	h.isOverwriting = false
	var err error
	isUnfinished := s.isHidden || s.wouldEmpty()
	if !isUnfinished {
		err = f.storeLocked(s, false)
	}
	if !s.isDirty.Load() {
		return err
	}
	hasOtherWriter := slices.ContainsFunc(s.handles, func(other *handle) bool { return other != h && other.isWriter })
	if len(h.lockOwners) > 0 || !f.isLastCloseLocked(h, closer) {
		h.isOverwriting = wasOverwriting
	} else if isUnfinished && !hasOtherWriter && s.owner.file == s {
		// An open that precedes the RELEASE must not join the content. A holder that /proc has missed replaces only base.
		h.isAbandoned, h.isOverwrite = true, false
		s.owner.detachFileLocked()
	}
	s.detachIfOrphaned()
	return cmp.Or(err, errKilledWriter)
}

// detachIfOrphaned takes s from its path if only processes that inherited its descriptors are left. They may still store
// the content, but no other open or rename may.
func (s *sharedFile) detachIfOrphaned() {
	isInUse := func(h *handle) bool { return h.isWriter && (!h.hasLostOpener || len(h.lockOwners) > 0) }
	if s.owner.file == s && !slices.ContainsFunc(s.handles, isInUse) {
		s.owner.detachFileLocked()
		s.owner.orphanedFile = s
	}
}

// restrictKilledOverwrites lets the handles with a killed holder replace only the base. It precedes each use of s by a
// rename or by another open. The handle exempt, which may be nil, keeps its right to replace any version.
func (s *sharedFile) restrictKilledOverwrites(exempt *handle) {
	for _, h := range s.handles {
		if h.hasKilledHolder && h != exempt {
			h.isOverwrite, h.isOverwriting = false, false
		}
	}
}

// storeForNonWriterLocked stores s for a rename, or for the fsync of a reader. It skips the file of a killed job if the
// path no longer names it, or if another write has replaced its base. It skips the changes of a live process only if their
// opener was killed, and the thread callerID is no part of what remains of that job.
func (f *fileSystem) storeForNonWriterLocked(s *sharedFile, callerID uint32) error {
	s.restrictKilledOverwrites(nil)
	hasLiveChanges := func(h *handle) bool {
		return len(h.lockOwners) > 0 && (!h.isOpenerKilled || f.processes.mayHoldInAncestry(f.processes.find(callerID), h.description))
	}
	isAbandoned := slices.ContainsFunc(s.handles, func(h *handle) bool { return h.isAbandoned || h.hasLostOpener }) &&
		!slices.ContainsFunc(s.handles, hasLiveChanges)
	if isAbandoned && s != s.owner.file {
		return nil
	}
	err := f.storeLocked(s, true)
	if isAbandoned && (errors.Is(err, syscall.ESTALE) || errors.Is(err, syscall.EEXIST)) {
		return nil
	}
	return err
}

// isClosedBefore waits for either channel, and reports whether signal has been closed.
func isClosedBefore(signal <-chan struct{}, timeout <-chan time.Time) bool {
	select {
	case <-signal:
	case <-timeout:
	}
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// deferEmptyingLocked binds an emptying that a later close or the release will store to the version that the store holds
// now. So it cannot replace a write that follows this close.
func (f *fileSystem) deferEmptyingLocked(s *sharedFile) error {
	if s.isEmptyingDeferred {
		return nil
	}
	version, err := f.statCurrentFile(s.owner.path)
	switch {
	case err != nil:
		return err
	case s.isOverwrite():
		s.base, s.hasExactBase, s.isEmptyingDeferred = version, true, true
		for _, h := range s.handles {
			h.isOverwriting = false
		}
	case version.ETag != s.base.ETag:
		return syscall.ESTALE
	}
	return nil
}

func (f *fileSystem) Fsync(_ <-chan struct{}, in *gofuse.FsyncIn) gofuse.Status {
	h := f.handles.get(in.Fh)
	h.path.mu.Lock()
	defer h.path.unlock()
	// fsync covers the file, whichever descriptor has changed it.
	s := h.file
	if s == nil {
		s = h.path.file
	}
	if s == nil {
		return gofuse.OK
	}
	if !h.isWriter {
		return f.toStatus("fsync", h.path.path, f.storeForNonWriterLocked(s, in.Pid))
	}
	return f.toStatus("fsync", h.path.path, cmp.Or(f.storeForWriterLocked(h), h.tagError))
}

// storeForWriterLocked stores the file of h, even if it is empty, without the rights of other opens that have lost a holder.
func (f *fileSystem) storeForWriterLocked(h *handle) error {
	h.file.restrictKilledOverwrites(h)
	return f.storeLocked(h.file, true)
}

// Release runs after the last close and the last munmap of a handle have returned.
func (f *fileSystem) Release(_ <-chan struct{}, in *gofuse.ReleaseIn) {
	h := f.handles.get(in.Fh)
	if h.reader != nil {
		h.reader.close()
	} else {
		h.path.mu.Lock()
		f.releaseSharedLocked(h)
		h.path.unlock()
	}
	h.path.locks.removeFunc(func(lock fileLock) bool { return lock.handle == h })
	f.paths.release(h.path)
	f.handles.remove(in.Fh)
}

// releaseSharedLocked stores what no close could: an emptying that was not known to be final, or changes to a mapping.
// It replaces only the base, since the close has returned. It does not store changes whose close has failed.
func (f *fileSystem) releaseSharedLocked(h *handle) {
	s := h.file
	h.isOverwriting = false
	if h.hasChanges && h.closeError == nil {
		err := f.storeAfterCloseLocked(h)
		if err != nil {
			f.Logger.Error("upload after the last close failed", "path", s.owner.path, "error", err)
			s.needsRetry = s.isDirty.Load()
		}
	}
	s.handles = slices.DeleteFunc(s.handles, func(other *handle) bool { return other == h })
	if s.isDirty.Load() && !s.hasWriter() {
		f.Logger.Error("discarded changes that are not stored", "path", s.owner.path, "size", s.size.Load())
		for _, reader := range s.handles {
			reader.isOverwritten = true
		}
		s.revert()
	} else if len(s.handles) == 0 {
		s.discardSpool()
	}
}

// storeAfterCloseLocked repeats the upload for up to Timeout, since no caller is left to get its failure. It unlocks the
// path between the attempts.
func (f *fileSystem) storeAfterCloseLocked(h *handle) error {
	for deadline := time.Now().Add(f.Timeout); h.hasChanges; {
		if err := f.storeForWriterLocked(h); !isTransient(err) || time.Now().After(deadline) {
			return err
		}
		h.path.unlock()
		time.Sleep(releaseRetryDelay)
		h.path.mu.Lock()
	}
	return nil
}
