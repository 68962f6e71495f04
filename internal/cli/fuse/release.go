package fuse

import (
	"context"
	"os"
	"slices"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
)

// The delay between the uploads that follow a file's last close doubles from the first value to the second.
const (
	minReleaseRetryDelay = 250 * time.Millisecond
	maxReleaseRetryDelay = 8 * time.Second
)

// Release runs after the last close and the last munmap of a handle have returned.
func (f *fileSystem) Release(_ <-chan struct{}, in *gofuse.ReleaseIn) {
	id, h := in.Fh, f.handles.get(in.Fh) // go-fuse reuses in after the return.
	removeLocks := func() { h.path.locks.removeFunc(func(lock fileLock) bool { return lock.handle == h }) }
	removeHandle := func() {
		removeLocks()
		f.walClaims.endHold(h)
		f.paths.release(h.path)
		f.nodes.unpin(h.node)
		if h.origin != nil {
			f.nodes.unpin(h.origin)
		}
		f.handles.remove(id)
	}
	if h.reader != nil {
		h.reader.close()
		removeHandle()
		return
	}
	h.killedCloses.Wait() // A shutdown does not wait for these, but saves their content.
	// The mount exits only after this first attempt, which leaves the content either stored or saved.
	f.releases.RLock()
	defer f.releases.RUnlock()
	h.path.mu.Lock()
	finish := func() {
		f.leaveSharedLocked(h)
		h.path.unlock()
		removeHandle()
	}
	if !f.storeAfterCloseLocked(h) {
		finish()
		return
	}
	h.isReleased = true
	removeLocks() // Their next holder joins the same file, so it need not wait for the store.
	// The kernel limits the RELEASE requests in progress, so none may wait for an outage.
	go func() {
		for delay, shouldRetry := minReleaseRetryDelay, true; shouldRetry; delay = min(2*delay, maxReleaseRetryDelay) {
			h.path.unlock()
			time.Sleep(delay)
			h.path.mu.Lock()
			shouldRetry = f.storeAfterCloseLocked(h)
		}
		finish()
	}()
}

// storeAfterCloseLocked stores what no close could, such as the changes to a mapping that has outlived its descriptor. It
// omits changes whose close has failed. No caller is left to get a failure, so from the first one until a success, the file
// h.savedName has the content.
func (f *fileSystem) storeAfterCloseLocked(h *handle) (shouldRetry bool) {
	s := h.file
	if h.state.change != changeNone && h.state.phase == phasePending {
		if err := f.storeLocked(s, causeRelease); s.isDirty.Load() {
			if h.savedName == "" && s.spool != nil {
				h.savedName = f.saveContentLocked(s, err)
			}
			if isOutage(err) && s.spoolError == nil {
				return true
			}
			f.Logger.Error("gave up the upload after the last close", "path", s.owner.path, "saved_file", h.savedName, "error", err)
			f.keepDroppedContentLocked(context.Background(), s)
			s.needsRetry = true
			return false
		}
	}
	if h.savedName != "" {
		f.Logger.Info("removing the saved copy of changes that are no longer pending", "path", s.owner.path, "saved_file", h.savedName)
		_ = os.Remove(h.savedName)
	}
	return false
}

// leaveSharedLocked removes h from its file. The unstored changes of a file end with its last writer.
func (f *fileSystem) leaveSharedLocked(h *handle) {
	s := h.file
	s.handles = slices.DeleteFunc(s.handles, func(other *handle) bool { return other == h })
	if s.isDirty.Load() && !s.hasWriter() {
		// SQLite ignores the result of close.
		if isReported := s.needsRetry && h.state.job < jobLostWriter && !s.hasDelegatedClose && !h.wasWALHolder.Load(); !isReported {
			f.keepDroppedContentLocked(context.Background(), s)
		}
		f.Logger.Error("discarded changes that are not stored", "path", s.owner.path, "size", s.size.Load())
		for _, reader := range s.handles {
			reader.isOverwritten = true
		}
		s.revert()
	} else if len(s.handles) == 0 {
		s.discardSpool()
	}
	if len(s.handles) == 0 {
		s.isImmutable.Store(false)
		s.wasChangedByMapping.Store(false)
	}
}
