package fuse

import (
	"math"
	"slices"
	"syscall"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"github.com/loxbridge/ringcache/internal/object"
)

func (f *fileSystem) Write(_ <-chan struct{}, in *gofuse.WriteIn, data []byte) (uint32, gofuse.Status) {
	h := f.handles.get(in.Fh)
	s, offset, isMapped := h.file, int64(in.Offset), in.WriteFlags&gofuse.WRITE_CACHE != 0
	selectsWALMode := false
	if !isMapped {
		var err error
		if selectsWALMode, err = f.checkWALClaimForWrite(h, in.LockOwner, data, in.Offset); err != nil {
			return 0, f.toStatus("write", f.paths.getPath(h.path), err)
		}
	}
	h.path.mu.Lock()
	defer h.path.unlock()
	isAppend := in.Flags&syscall.O_APPEND != 0 && !isMapped
	if !isMapped {
		if err := f.prepareChangeLocked(h, in.Pid, in.LockOwner); err != nil {
			return 0, f.toStatus("write", h.path.path, err)
		}
	}
	// The kernel derives the offset of an append from a size that it may have cached before a truncation by path.
	if isAppend {
		offset, s.hasAppend = s.size.Load(), true
	}
	err := f.changeLocked(s, math.MaxInt64, func() (err error) {
		if isMapped {
			err = s.pages.writeBack(s.spool, data, offset)
		} else {
			err = s.pages.writeDirect(s.spool, f.SpoolDirectory, data, offset)
		}
		if err == nil {
			s.size.Store(max(s.size.Load(), offset+int64(len(data))))
		}
		return err
	})
	if isMapped {
		s.markChangedByMapping()
	} else {
		s.markChanged(h, in.LockOwner)
	}
	if err == nil {
		f.streamWriteLocked(s, offset, len(data))
	} else {
		s.dropStream()
	}
	// The kernel sends no FSYNC for a synchronous write that bypasses the page cache. O_SYNC includes O_DSYNC.
	if err == nil && (in.Flags&syscall.O_DSYNC != 0 || selectsWALMode) {
		err = f.storeLocked(s, causeRequest)
	}
	return uint32(len(data)), f.toStatus("write", h.path.path, err)
}

// prepareChangeLocked precedes a write or a truncation through h by the thread callerID of the process lockOwner.
func (f *fileSystem) prepareChangeLocked(h *handle, callerID uint32, lockOwner uint64) error {
	if h.file.isFinal() && h.path.path != "" {
		return syscall.EACCES
	}
	if h.isOverwrite && !h.file.wasBaseSynced && !slices.Contains(h.state.writers, lockOwner) {
		if caller := f.processes.find(callerID); caller.state != processUnknown && !caller.isSame(h.description.opener) {
			f.refreshBaseLocked(h.file)
		}
	}
	return h.path.locks.checkChangeIsUnlocked(h, lockOwner)
}

// SetAttr changes the size. It accepts and discards modes, owners and times, which checkpoint writers set.
func (f *fileSystem) SetAttr(_ <-chan struct{}, in *gofuse.SetAttrIn, out *gofuse.AttrOut) gofuse.Status {
	n, path := f.nodes.get(in.NodeId)
	if n == nil {
		return statusStale
	}
	if n.kind == sharedNode {
		path = f.paths.getPath(n.file.owner)
	}
	size, hasSize := in.GetSize()
	id, hasHandle := in.GetFh()
	var err error
	if hasSize && hasHandle {
		h := f.handles.get(id)
		h.path.mu.Lock()
		err = f.prepareChangeLocked(h, in.Pid, in.LockOwner)
		if err == nil && h.state.change == changeNone {
			err = f.checkStoreByNonWriterLocked(h.file) // The truncate command uses its own open.
		}
		if err == nil {
			err = f.truncateLocked(h, in.LockOwner, int64(size))
		}
		h.path.unlock()
	} else if hasSize {
		err = f.truncatePath(n, reservationKey{path, in.Pid}, in.LockOwner, int64(size))
	}
	// The reply for a version keeps its size, since the inode remains that version.
	f.fillAttributeReply(n, path, out)
	return f.toStatus("truncate", path, err)
}

// truncatePath serves truncate(2) of n as an open, an ftruncate, an fsync and a close. If the path now names another
// file, it returns ESTALE. The kernel then repeats the lookup, unless it has reached n through /proc/self/fd.
func (f *fileSystem) truncatePath(n *node, key reservationKey, lockOwner uint64, size int64) error {
	if key.path == "" {
		return syscall.ESTALE
	}
	p, unlock := f.paths.lock(key.path)
	defer unlock()
	version, err := f.statOpenPathLocked(p)
	if n.kind == sharedNode {
		f.reservations.complete(key)
	}
	if err != nil {
		return err
	}
	if (n.kind == sharedNode && n.file.owner != p) || (n.kind == versionNode && f.nodes.find(nodeKey{key.path, version}) != n) {
		f.reservations.add(key)
		return syscall.ESTALE
	}
	s := p.getCurrentFileLocked(version)
	if !version.Exists() && !s.hasWriter() {
		return object.ErrNotFound
	}
	h := &handle{path: p, file: s, isWriter: true}
	if err := p.locks.checkChangeIsUnlocked(h, lockOwner); err != nil {
		return err
	}
	if err := f.checkStoreByNonWriterLocked(s); err != nil {
		return err
	}
	// A failure up to here leaves the file usable for its other writers.
	if err := f.loadSpoolLocked(s, size); err != nil {
		return err
	}
	s.handles = append(s.handles, h)
	defer f.leaveSharedLocked(h)
	err = f.truncateLocked(h, 0, size)
	if err == nil {
		err = f.storeLocked(s, causeRequest)
	}
	s.needsRetry = s.isDirty.Load()
	return err
}
