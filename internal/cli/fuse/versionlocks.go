package fuse

import (
	"slices"
	"syscall"
	"time"
)

// A read-only descriptor stays with the version that it opened. A database takes an fcntl lock to be sure that it reads the
// current content, so such a lock certifies the version:
//
//  1. It is refused with ESTALE if the path has another version, or unstored changes.
//  2. While it is held, a change in place by a holder of an fcntl lock is refused with EBUSY. SQLite in WAL mode keeps its
//     lock while others write, and after their checkpoint would read the old pages instead of the log.
//
// A descriptor of a shared file sees this mount's changes, so its lock is refused only if another client has replaced the file.
// Shared memory is exempt: see isSharedMemory.
//
// flock, which programs mostly apply to files whose content they ignore, has neither rule.

func (l fileLock) needsCurrentContent() bool { return !l.isFlock && l.Typ != syscall.F_UNLCK }

func (l fileLock) certifiesVersion() bool { return l.needsCurrentContent() && l.handle.reader != nil }

// acquireLock applies request, or returns a channel that signals the next change of the conflicting locks.
func (f *fileSystem) acquireLock(request fileLock) (changed <-chan struct{}, err error) {
	p := request.handle.path
	if request.needsCurrentContent() {
		if _, changed := p.locks.tryLock(request, true); changed != nil {
			return changed, nil
		}
		// The claim precedes the check of the version, which its previous holder can have replaced.
		hadClaim := request.handle.walClaim.Load() != nil
		defer func() {
			if err != nil && !hadClaim {
				f.walClaims.endHold(request.handle)
			}
		}()
		if err = f.checkWALClaimForLock(request); err != nil {
			return nil, err
		}
		if request.certifiesVersion() {
			p.mu.Lock()
			defer p.unlock()
			err = f.checkVersionIsCurrentLocked(request.handle)
		} else {
			err = f.checkSharedFileIsCurrent(request.handle.file)
		}
		if err != nil {
			return nil, err
		}
	}
	_, changed = p.locks.tryLock(request, false)
	f.endWALHoldsAtUnlock(request)
	return changed, nil
}

// checkSharedFileIsCurrent exempts a file that this mount has unlinked. Like a lookup, it waits for an upload only to tell
// that from another client's write.
func (f *fileSystem) checkSharedFileIsCurrent(s *sharedFile) error {
	p := s.owner
	if path, visible := f.paths.getPath(p), p.visible.Load(); path != "" && visible != nil && visible.file == s {
		if s.isSharedMemory(visible.isMapped) {
			return nil
		}
		version, err := f.statFile(path)
		if visible := p.visible.Load(); err != nil || (visible.isCurrent(version) && visible.file == s) {
			return err
		}
	}
	p.mu.Lock()
	defer p.unlock()
	if p.path == "" || s.isSharedMemory(s.pages.isMapped()) {
		return nil
	}
	version, err := f.statOpenPathLocked(p)
	if err == nil && !s.isCurrent(version) {
		return syscall.ESTALE
	}
	return err
}

// isSharedMemory reports whether processes of this mount both map and change s, as SQLite does with its WAL index. Their locks
// order the accesses to those pages, which no stored version reflects. A file that is mapped only to be read does not count.
func (s *sharedFile) isSharedMemory(isMapped bool) bool {
	return isMapped && (s.isDirty.Load() || s.wasChangedByMapping.Load())
}

// checkVersionIsCurrentLocked follows this mount's renames, and exempts a file that it has unlinked.
func (f *fileSystem) checkVersionIsCurrentLocked(h *handle) error {
	p, etag := h.path, h.reader.version.ETag
	if p.path == "" {
		return nil
	}
	if p.file != nil && p.file.isDirty.Load() {
		return syscall.ESTALE
	}
	version, err := f.statFile(p.path)
	isRenamed := slices.Contains(p.renames.sourceETags, etag) && version.ETag == p.renames.copyETag
	if err == nil && version.ETag != etag && !isRenamed {
		return syscall.ESTALE
	}
	return err
}

// checkChangeIsUnlocked returns EBUSY if the process lockOwner may not change the file through h. It waits for the RELEASE
// of a reader that may have been closed already.
func (t *lockTable) checkChangeIsUnlocked(h *handle, lockOwner uint64) error {
	isCallersLock := func(l fileLock) bool { return !l.isFlock && (l.owner == lockOwner || l.handle == h) }
	var timeout <-chan time.Time
	for !h.isOverwrite {
		changed := t.watchIf(func(locks []fileLock) bool {
			return slices.ContainsFunc(locks, fileLock.certifiesVersion) && slices.ContainsFunc(locks, isCallersLock)
		})
		if changed == nil {
			break
		}
		if timeout == nil {
			timeout = time.After(releaseDelay)
		}
		select {
		case <-changed:
		case <-timeout:
			return syscall.EBUSY
		}
	}
	return nil
}
