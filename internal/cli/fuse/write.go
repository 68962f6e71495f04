package fuse

import (
	"math"
	"syscall"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"github.com/loxbridge/ringcache/internal/object"
)

func (f *fileSystem) Write(_ <-chan struct{}, in *gofuse.WriteIn, data []byte) (uint32, gofuse.Status) {
	h := f.handles.get(in.Fh)
	s, offset, isMapped := h.file, int64(in.Offset), in.WriteFlags&gofuse.WRITE_CACHE != 0
	h.path.mu.Lock()
	defer h.path.unlock()
	// The kernel derives the offset of an append from a size that it may have cached before a truncation by path.
	if in.Flags&syscall.O_APPEND != 0 && !isMapped {
		offset = s.size.Load()
	}
	err := f.changeLocked(h, in.LockOwner, math.MaxInt64, func() error {
		_, err := s.spool.WriteAt(data, offset)
		if err == nil {
			s.size.Store(max(s.size.Load(), offset+int64(len(data))))
		}
		return err
	})
	// The kernel writes a mapped page back through any writable handle.
	if isMapped && s.isDirty.Load() {
		s.markChangedByAll()
	}
	// The kernel sends no FSYNC for a synchronous write that bypasses the page cache. O_SYNC includes O_DSYNC.
	if err == nil && in.Flags&syscall.O_DSYNC != 0 {
		err = f.storeLocked(s, true)
	}
	return uint32(len(data)), f.toStatus("write", h.path.path, err)
}

// SetAttr changes the size. It accepts and discards modes, owners and times, which checkpoint writers set.
func (f *fileSystem) SetAttr(_ <-chan struct{}, in *gofuse.SetAttrIn, out *gofuse.AttrOut) gofuse.Status {
	n, path := f.nodes.get(in.NodeId)
	if n.kind == sharedNode {
		path = f.paths.getPath(n.file.owner)
	}
	size, hasSize := in.GetSize()
	id, hasHandle := in.GetFh()
	var err error
	if hasSize && hasHandle {
		h := f.handles.get(id)
		h.path.mu.Lock()
		err = f.truncateLocked(h, in.LockOwner, int64(size))
		h.path.unlock()
	} else if hasSize {
		err = f.truncatePath(path, int64(size))
	}
	// The reply for a version keeps its size, since the inode remains that version.
	f.fillAttributeReply(n, path, out)
	return f.toStatus("truncate", path, err)
}

// truncatePath serves truncate(2) as an open, an ftruncate, an fsync and a close.
func (f *fileSystem) truncatePath(path object.Path, size int64) error {
	if path == "" {
		return syscall.ESTALE
	}
	p, unlock := f.paths.lock(path)
	defer unlock()
	version, err := f.statFile(path)
	if err != nil {
		return err
	}
	s := p.getCurrentFileLocked(version)
	if !version.Exists() && !s.hasWriter() {
		return object.ErrNotFound
	}
	h := &handle{path: p, file: s, isWriter: true}
	s.handles = append(s.handles, h)
	defer f.releaseSharedLocked(h)
	err = f.truncateLocked(h, 0, size)
	if err == nil {
		err = f.storeLocked(s, true)
	}
	h.hasFailedClose = err != nil
	return err
}
