package fuse

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/clientrouter"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
)

// handle is one open of a file. Duplicated and inherited descriptors share it.
type handle struct {
	path *openPath
	// node is pinned until the RELEASE, as is the origin of a shared file, if it has one.
	node, origin *node
	// A handle has either a reader of one stored version or the shared file.
	reader *reader
	file   *sharedFile
	// isWriter is true if the open can change the file, or has created it.
	isWriter bool
	// isOverwrite is true for O_TRUNC without O_EXCL.
	isOverwrite bool
	// description is set for a writer.
	description openDescription
	// closedAt is the end of the last close, in Unix nanoseconds.
	closedAt atomic.Int64
	// walClaim is the claim that the handle holds, or nil. wasRefusedWALClaim limits the log to one refusal.
	walClaim           atomic.Pointer[walClaim]
	wasRefusedWALClaim atomic.Bool
	// wasWALHolder is set once the handle has held a claim. With hasSeenWALHeader, a hold outlasts the handle's locks.
	wasWALHolder, hasSeenWALHeader atomic.Bool
	// isWritingWALBackup is set from a backup's write of a header that selects WAL mode until the end of its transaction.
	isWritingWALBackup atomic.Bool
	// killedCloses has the closes by killed processes that are in progress. They can outlast their FLUSH.
	killedCloses sync.WaitGroup

	// The fields below are guarded by path.mu.

	state openState
	// wasClosed is set from the first close of a writer. Unlike closedAt, it changes together with state.
	wasClosed bool
	// isReleased is set while the upload that follows the RELEASE is being repeated.
	isReleased bool
	// savedName is the file that saveContentLocked has created, or "".
	savedName string
	// readsOneVersion is set on a read-only handle that has joined a shared file without a writer.
	readsOneVersion bool
	// isOverwritten is set on a read-only handle once the bytes that it was reading are gone: after O_TRUNC, or with
	// readsOneVersion after any change.
	isOverwritten bool
}

func (f *fileSystem) Create(_ <-chan struct{}, in *gofuse.CreateIn, name string, out *gofuse.CreateOut) gofuse.Status {
	return f.serveInDirectory("create", in.NodeId, name, func(path object.Path) error { return f.createFile(path, in, out) })
}

func (f *fileSystem) createFile(path object.Path, in *gofuse.CreateIn, out *gofuse.CreateOut) error {
	if err := path.Validate(); err != nil {
		return err
	}
	isImmutable, err := f.isImmutable(path)
	if err != nil {
		return err
	}
	p, unlock := f.paths.lock(path)
	defer unlock()
	s := p.getCurrentFileLocked(object.Fingerprint{})
	if in.Flags&syscall.O_EXCL != 0 {
		if s.hasWriter() {
			return syscall.EEXIST
		}
		p.releaseCreationClaimLocked() // getCurrentFileLocked can have detached the file of an earlier claim.
		if err := f.claimCreationLocked(p); err != nil {
			return err
		}
	}
	s.isImmutable.Store(isImmutable)
	f.paths.retain(p)
	s.isExclusive = s.isExclusive || in.Flags&syscall.O_EXCL != 0
	n := f.nodes.referenceShared(s)
	if !s.hasWriter() {
		s.createdAt = time.Now().Unix()
		if !isOpenForUpdates(in.Flags) {
			s.truncation = truncationCreated
		}
	}
	s.markChanged(f.openSharedLocked(s, in.Pid, in.Flags, true, &out.OpenOut), 0)
	f.directoryTimes.recordChange(getParent(path))
	f.createStreaks.recordCreate(path)
	f.fillEntry(n, path, &out.EntryOut)
	return nil
}

// isOpenForUpdates reports whether an open with flags would append to an existing file, or read and change it. Its new file is
// like a change in place, which every close stores, even while it is empty or after a kill.
func isOpenForUpdates(flags uint32) bool {
	return flags&(syscall.O_TRUNC|syscall.O_EXCL) == 0 && flags&(syscall.O_APPEND|syscall.O_RDWR) != 0
}

// Open never lets a writer use the inode of a version, whose size and pages the kernel would change under its readers.
func (f *fileSystem) Open(_ <-chan struct{}, in *gofuse.OpenIn, out *gofuse.OpenOut) gofuse.Status {
	n, path := f.nodes.get(in.NodeId)
	if n == nil {
		return statusStale
	}
	isWriter := in.Flags&(syscall.O_WRONLY|syscall.O_RDWR|syscall.O_TRUNC) != 0
	if n.kind == sharedNode {
		path = f.paths.getPath(n.file.owner)
	}
	key := reservationKey{path, in.Pid}
	if isWriter {
		if err := f.checkOpenForWriting(n, path); err != nil {
			f.reservations.complete(key)
			return f.toStatus("open", path, err)
		}
	}
	switch {
	case n.kind == versionNode && !isWriter:
		if isReopened, err := f.checkOpenedVersion(n, key, out); isReopened || err != nil {
			return f.toStatus("open", path, err)
		}
		f.history.RecordRead(path, n.version.ETag, readhistory.Time(n.lookupStartedAt.Load()))
		f.openVersion(n, path, f.paths.acquire(path), out)
		return gofuse.OK
	case n.kind == sharedNode && f.joinShared(n.file, key, in.Flags, isWriter, out):
		return gofuse.OK
	case !isWriter:
		return f.reopenForReading(n.file, key, out)
	}
	f.reservations.add(key)
	if n.kind == versionNode && in.Flags&syscall.O_TRUNC == 0 {
		if err := f.prepareChangeInPlace(path); err != nil {
			f.reservations.complete(key)
			return f.toStatus("open", path, err)
		}
	}
	return statusStale
}

// checkOpenedVersion returns ESTALE if n is no longer the version of key.path. The kernel sends no lookup for the root of a bind
// mount. For any other open it repeats the lookup once, whose result then needs no check: frequent overwrites must not fail it.
// If isReopened is true, reopenMovedVersion has served the open instead.
func (f *fileSystem) checkOpenedVersion(n *node, key reservationKey, out *gofuse.OpenOut) (isReopened bool, _ error) {
	refusedAt, isRepeated := f.refusedOpens.LoadAndDelete(key)
	if isRepeated && n.lookupStartedAt.Load() >= refusedAt.(int64) {
		return false, nil
	}
	version, err := f.statFile(key.path)
	if err != nil || version.ETag == n.version.ETag {
		return false, err
	}
	for h := range f.handles.all() {
		if h.node == n && f.paths.getPath(h.path) != key.path && f.reopenMovedVersion(h, version.Exists(), out) {
			return true, nil
		}
	}
	if !isRepeated || key.pid == unknownPID {
		now := int64(readhistory.Now())
		f.refusedOpens.Store(key, now)
		time.AfterFunc(f.Timeout, func() { f.refusedOpens.CompareAndDelete(key, now) })
	}
	return false, syscall.ESTALE
}

// reopenMovedVersion opens the version of source again after this mount has renamed or unlinked it, as /dev/fd/N does. It refuses
// an unlinked version whose name has another file (isNameReused), because a bind mount sends the same request.
func (f *fileSystem) reopenMovedVersion(source *handle, isNameReused bool, out *gofuse.OpenOut) bool {
	p := source.path
	if !f.paths.retain(p) {
		return false
	}
	p.mu.Lock()
	defer p.unlock()
	isCurrent := (p.path != "" || !isNameReused) && f.checkVersionIsCurrentLocked(source) == nil
	source.reader.mu.Lock()
	defer source.reader.mu.Unlock()
	if !isCurrent || source.reader.isClosed.Load() {
		f.paths.release(p)
		return false
	}
	h := f.openVersion(source.node, source.reader.openedPath, p, out)
	f.followRenamesLocked(h)
	if preserved := source.reader.preserved.Load(); preserved != nil {
		preserved.referenceCount.Add(1)
		h.reader.preserved.Store(preserved)
	}
	return true
}

// prepareChangeInPlace finds at the open what would otherwise fail the close, which shells and mappings do not check: a
// direct write that has replaced the cached version, or tags and annotations that the upload could not keep.
func (f *fileSystem) prepareChangeInPlace(path object.Path) error {
	ctx, cancel := f.newRequestContext()
	defer cancel()
	var group errgroup.Group
	group.Go(func() error { return f.Client.Sync(ctx, path) })
	group.Go(func() error {
		err := clientrouter.Get(f.Client).CheckChangeInPlace(ctx, path)
		switch {
		case errors.Is(err, object.ErrAccessDenied), errors.Is(err, object.ErrNotImplemented):
			f.Logger.Error("refused a change in place, which could drop the object's tags or annotations", "path", path, "error", err)
			return syscall.EPERM
		case errors.Is(err, object.ErrNotFound):
			return nil
		}
		return err
	})
	return group.Wait()
}

// joinShared opens s, and returns false if the kernel must look the path up again.
func (f *fileSystem) joinShared(s *sharedFile, key reservationKey, flags uint32, isWriter bool, out *gofuse.OpenOut) bool {
	if !f.paths.retain(s.owner) {
		return false
	}
	s.owner.mu.Lock()
	defer s.owner.unlock()
	isReserved := f.reservations.has(key)
	if isWriter || key.pid != unknownPID {
		f.reservations.complete(key)
	}
	canWrite := isReserved || s.hasWriter() || s == s.owner.file
	canRead := s.isVisible() || (isReserved && key.pid == unknownPID && !s.isDirty.Load())
	if (isWriter && !canWrite) || (!isWriter && !canRead) {
		f.paths.release(s.owner)
		return false
	}
	f.openSharedLocked(s, key.pid, flags, isWriter, out).readsOneVersion = !isWriter && !s.hasWriter()
	return true
}

// reopenForReading sends a reader to the stored version. A reader with unknownPID first waits for the reservations of
// other threads to end, because until then its lookup would return s again.
func (f *fileSystem) reopenForReading(s *sharedFile, key reservationKey, out *gofuse.OpenOut) gofuse.Status {
	for deadline := time.Now().Add(f.Timeout); f.reservations.has(key) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
		if f.joinShared(s, key, syscall.O_RDONLY, false, out) {
			return gofuse.OK
		}
	}
	return statusStale
}

// openSharedLocked adds a handle, which takes over the caller's reference to s.owner.
func (f *fileSystem) openSharedLocked(s *sharedFile, pid, flags uint32, isWriter bool, out *gofuse.OpenOut) *handle {
	h := &handle{path: s.owner, node: &s.node, origin: s.origin, file: s, isWriter: isWriter}
	f.nodes.pin(h.node)
	if h.origin != nil {
		f.nodes.pin(h.origin)
	}
	if isWriter {
		h.description = openDescription{
			opener: f.processes.find(pid), openedAt: clock.Now(),
			inodeNumber: s.inodeNumber.Load(), accessMode: uint64(flags & syscall.O_ACCMODE), device: f.device.Load(),
		}
		f.walClaims.addCompanion(s.owner.path, h)
	}
	if flags&syscall.O_TRUNC != 0 {
		h.isOverwrite = flags&syscall.O_EXCL == 0
		s.discardSpool()
		s.size.Store(0)
		s.hasAppend = false
		s.truncation = truncationCreated
		if s.base.Size > 0 && s.owner.path != "" {
			s.truncation = truncationUnclosed
			s.clearChanges()
			for _, other := range s.handles {
				other.isOverwritten = !other.isWriter
			}
		}
		s.markChanged(h, 0)
	} else if s.base.Exists() {
		f.history.RecordRead(s.owner.path, s.base.ETag, readhistory.Time(s.node.lookupStartedAt.Load()))
	}
	s.handles = append(s.handles, h)
	*out = gofuse.OpenOut{Fh: f.handles.add(h), OpenFlags: gofuse.FOPEN_DIRECT_IO}
	if !isWriter {
		// A FLUSH would wait for the inode's lock, which a rename holds during writeBackMappings.
		out.OpenFlags |= gofuse.FOPEN_NOFLUSH
	}
	return h
}
