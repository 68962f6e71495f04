package fuse

import (
	"errors"
	"io"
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
	removeHandle := func() {
		h.path.locks.removeFunc(func(lock fileLock) bool { return lock.handle == h })
		f.paths.release(h.path)
		f.handles.remove(id)
	}
	if h.reader != nil {
		h.reader.close()
		removeHandle()
		return
	}
	h.path.mu.Lock()
	release := func() {
		f.storeAfterCloseLocked(h)
		f.leaveSharedLocked(h)
		h.path.unlock()
		removeHandle()
	}
	if h.hasPendingChanges() {
		// The kernel limits the RELEASE requests in progress together with the reads ahead, so none may wait for an outage.
		go release()
	} else {
		release()
	}
}

// hasPendingChanges reports whether the store lacks changes of h that no close has reported as failed.
func (h *handle) hasPendingChanges() bool {
	return h.state.change != changeNone && h.state.phase == phasePending
}

// storeAfterCloseLocked stores what no close could, such as the changes to a mapping that has outlived its descriptor.
// No caller is left to get a failure. So it repeats transient ones without limit, and unlocks the path between the
// attempts. From the first failure until a success, a named file has the content, which also outlasts the mount's exit.
func (f *fileSystem) storeAfterCloseLocked(h *handle) {
	s, savedName := h.file, ""
	for delay := minReleaseRetryDelay; h.hasPendingChanges(); delay = min(2*delay, maxReleaseRetryDelay) {
		err := f.storeLocked(s, causeRelease)
		if !s.isDirty.Load() {
			break
		}
		if savedName == "" {
			savedName = f.saveContentLocked(s, err)
		}
		if !isTransient(err) || s.spoolError != nil {
			f.Logger.Error("the upload after the last close was refused", "path", s.owner.path, "saved_file", savedName, "error", err)
			s.needsRetry = true
			return
		}
		h.path.unlock()
		time.Sleep(delay)
		h.path.mu.Lock()
	}
	if savedName != "" {
		f.Logger.Info("removing the saved copy of changes that are no longer pending", "path", s.owner.path, "saved_file", savedName)
		_ = os.Remove(savedName)
	}
}

// saveContentLocked copies the content of s to a file in SpoolDirectory, and returns its name, or "" if that fails. Of a
// file whose spool has failed, it saves the pages that a mapping has changed since, at their offsets.
func (f *fileSystem) saveContentLocked(s *sharedFile, uploadErr error) string {
	isComplete, source := s.spoolError == nil, s.pages.unapplied
	if isComplete {
		source = s.spool
	}
	saved, err := os.CreateTemp(f.SpoolDirectory, "ringcache-unstored-")
	if err == nil {
		_, err = io.Copy(saved, io.NewSectionReader(source, 0, s.size.Load()))
		if err = errors.Join(err, saved.Sync(), saved.Close()); err == nil {
			f.Logger.Error("saved changes whose upload after the last close has failed",
				"path", s.owner.path, "saved_file", saved.Name(), "is_complete", isComplete, "error", uploadErr)
			return saved.Name()
		}
		_ = os.Remove(saved.Name())
	}
	f.Logger.Error("cannot save changes whose upload after the last close has failed", "path", s.owner.path, "error", err)
	return ""
}

// leaveSharedLocked removes h from its file. The unstored changes of a file end with its last writer.
func (f *fileSystem) leaveSharedLocked(h *handle) {
	s := h.file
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
