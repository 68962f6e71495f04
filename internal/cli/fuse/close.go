package fuse

import (
	"errors"
	"slices"
	"syscall"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"github.com/loxbridge/ringcache/internal/transfer"
)

var errKilledWriter = errors.New("a signal ended the process that was writing the file, so the previous version stays")

// Flush runs at every close of a descriptor. closemachine.go has the rules.
func (f *fileSystem) Flush(_ <-chan struct{}, in *gofuse.FlushIn) gofuse.Status {
	h := f.handles.get(in.Fh)
	lockOwner := in.LockOwner // go-fuse reuses in after the return.
	defer func() {
		h.closedAt.Store(time.Now().UnixNano())
		h.path.locks.removeFunc(func(lock fileLock) bool { return !lock.isFlock && lock.owner == lockOwner })
	}()
	if !h.isWriter {
		f.walClaims.endHoldAtClose(h, lockOwner)
		return gofuse.OK
	}
	closer := f.processes.find(in.Pid)
	closeAndUnlock := func() gofuse.Status {
		defer f.walClaims.endHoldAtClose(h, lockOwner)
		defer h.path.unlock()
		h.wasClosed = true
		return f.toStatus("close", h.path.path, f.closeLocked(h, closer, lockOwner))
	}
	if closer.state != processKilled {
		if !h.path.mu.TryLock() {
			h.path.mu.Lock()
			closer = f.processes.find(in.Pid) // It can have been killed during the wait.
		}
		return closeAndUnlock()
	}
	// Nothing reads the result, so after the exit's deadline the close continues alone.
	var unstoredSize int64
	if h.file.isDirty.Load() {
		unstoredSize = h.file.size.Load()
	}
	ctx, cancel := f.newExitContext(closer, unstoredSize)
	defer cancel()
	result := make(chan gofuse.Status, 1)
	h.killedCloses.Go(func() {
		h.path.mu.Lock()
		result <- closeAndUnlock()
	})
	select {
	case status := <-result:
		return status
	case <-ctx.Done():
		return gofuse.EIO
	}
}

func (f *fileSystem) closeLocked(h *handle, closer process, lockOwner uint64) error {
	s, previous := h.file, h.state
	event := closeEvent{lockOwner: lockOwner, closer: closer.state, isOpener: closer.isSame(h.description.opener)}
	mayFollowKill := closer.state == processKilled || previous.phase == phaseAbandoned
	isCommitMarker := mayFollowKill && transfer.NewMarkerOrder(f.Client).GetStage(h.path.path) > 0
	var err error
	for {
		var action closeAction
		file := s.describe(h)
		file.isCommitMarker = isCommitMarker
		h.state, action = previous.close(file, event)
		if action == actionSearch {
			isFull := previous.needsFullSearch(file, event)
			event.openingProcesses = new(f.processes.findOpeningProcesses(closer, h.description, h.listOtherOpensLocked(), isFull))
		} else if err = f.executeCloseLocked(s, action, closer); !errors.Is(err, errBaseReplaced) {
			break
		}
	}
	if !s.isDirty.Load() {
		return err
	}
	if err != nil {
		h.state = h.state.failClose()
		s.needsRetry = s.needsRetry || !errors.Is(err, errKilledWriter)
	}
	if closer.state == processKilled || h.state.phase == phaseAbandoned {
		s.detachIfOrphaned()
	}
	return err
}

func (f *fileSystem) executeCloseLocked(s *sharedFile, action closeAction, closer process) error {
	switch action {
	case actionDefer:
		return f.deferTruncationLocked(s)
	case actionDelegate:
		s.hasDelegatedClose = true
	case actionStore, actionStoreAfterKill:
		return f.tryStoreLocked(s, action.getCause())
	case actionRefuse:
		return errKilledWriter
	case actionDiscard:
		// An open that precedes the RELEASE must not join the content.
		if s.owner.file == s {
			s.owner.detachFileLocked()
		}
		// The RELEASE can follow the process's exit, and its sibling would then disturb a cleanup of the directory.
		size := s.size.Load()
		if closer.state == processKilled {
			size = 0 // Flush has extended the deadline for it.
		}
		ctx, cancel := f.newExitContext(closer, size)
		defer cancel()
		f.keepDroppedContentLocked(ctx, s)
		return errKilledWriter
	}
	return nil
}

// listOtherOpensLocked returns the other opens for writing of the path of h.
func (h *handle) listOtherOpensLocked() (opens []openDescription) {
	for _, s := range h.path.listFilesLocked() {
		for _, other := range s.handles {
			if other != h && other.isWriter {
				opens = append(opens, other.description)
			}
		}
	}
	return opens
}

// detachIfOrphaned takes s from its path if only processes that inherited its descriptors are left. They may still store
// the content, but no other open or rename may.
func (s *sharedFile) detachIfOrphaned() {
	isInUse := func(h *handle) bool { return h.isWriter && (h.state.job < jobLostOpener || len(h.state.writers) > 0) }
	if s.owner.file == s && !slices.ContainsFunc(s.handles, isInUse) {
		s.owner.detachFileLocked()
		s.owner.orphanedFile = s
	}
}

// deferTruncationLocked binds a truncation that a later close will store to the version that the store holds now. So it
// cannot replace a write that follows this close.
func (f *fileSystem) deferTruncationLocked(s *sharedFile) error {
	if s.truncation == truncationDeferred {
		return nil
	}
	version, err := f.statCurrentFile(s.owner.path)
	switch {
	case err != nil:
		return err
	case s.mayReplaceAnyVersion():
		s.setCurrentBase(version)
		s.truncation = truncationDeferred
		for _, h := range s.handles {
			h.state.change = min(h.state.change, changeToBase)
		}
	case version.ETag != s.base.ETag:
		return syscall.ESTALE
	default:
		s.truncation = truncationVisible
	}
	return nil
}

// refreshBaseLocked precedes the changes to an overwrite by a process other than its opener. One of the two can then be
// killed while the other continues, which restricts the uploads to the base. So the base must not be a version that a
// direct write had replaced before the open. If the store fails, the older base stays.
func (f *fileSystem) refreshBaseLocked(s *sharedFile) {
	if s.wasBaseSynced || !s.mayReplaceAnyVersion() || s.owner.path == "" {
		return
	}
	s.wasBaseSynced = true
	if version, err := f.statCurrentFile(s.owner.path); err == nil {
		s.setCurrentBase(version)
	}
}

// storeForNonWriterLocked stores s for a rename, or for the fsync of a reader. It skips the file of a killed job or a
// removed mapping if the path no longer names it, or if another write has replaced its base, unless the thread callerID is a
// part of what remains of that job.
func (f *fileSystem) storeForNonWriterLocked(s *sharedFile, callerID uint32) error {
	hasLostOwner := func(h *handle) bool {
		return h.isReleased || h.state.phase == phaseAbandoned || h.state.job == jobLostOpener
	}
	hasLiveWrites := func(h *handle) bool {
		return len(h.state.writers) > 0 &&
			(h.state.job < jobLostOpener || f.processes.findInAncestry(f.processes.find(callerID), h.description) != absent)
	}
	isAbandoned := slices.ContainsFunc(s.handles, hasLostOwner) && !slices.ContainsFunc(s.handles, hasLiveWrites)
	if isAbandoned && s != s.owner.file {
		return nil
	}
	if err := f.checkStoreByNonWriterLocked(s); err != nil {
		return err
	}
	err := f.storeLocked(s, causeInDoubt) // The caller cannot know that the writer has finished.
	if isAbandoned && (errors.Is(err, syscall.ESTALE) || errors.Is(err, syscall.EEXIST) || errors.Is(err, errReplacedAfterUnknownOutcome)) {
		return nil
	}
	return err
}

// Fsync covers the file, whichever descriptor has changed it.
func (f *fileSystem) Fsync(_ <-chan struct{}, in *gofuse.FsyncIn) gofuse.Status {
	h := f.handles.get(in.Fh)
	h.path.mu.Lock()
	defer h.path.unlock()
	var err error
	switch {
	case h.isWriter:
		if h.state.change == changeNone {
			err = f.checkStoreByNonWriterLocked(h.file)
		}
		if err == nil {
			err = f.storeLocked(h.file, causeRequest)
		}
	case h.file != nil:
		err = f.storeForNonWriterLocked(h.file, in.Pid)
	case h.path.file != nil:
		err = f.storeForNonWriterLocked(h.path.file, in.Pid)
	}
	return f.toStatus("fsync", h.path.path, err)
}
