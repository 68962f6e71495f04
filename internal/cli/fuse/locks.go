package fuse

import (
	"slices"
	"sync"
	"syscall"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
)

// releaseDelay is how long a request that may not block waits for a conflicting lock. close does not wait for RELEASE,
// so the holder may have closed the file already.
const releaseDelay = 50 * time.Millisecond

// fileLock is a flock lock, which covers the file, or an fcntl lock of a range whose End is inclusive.
type fileLock struct {
	gofuse.FileLock
	isFlock bool
	// owner identifies a process, or an open for flock and F_OFD_SETLK.
	owner  uint64
	handle *handle
}

func (l fileLock) overlaps(other fileLock) bool {
	return l.isFlock == other.isFlock && l.Start <= other.End && other.Start <= l.End
}

func (l fileLock) conflictsWith(held fileLock) bool {
	isExclusive := l.Typ == syscall.F_WRLCK || held.Typ == syscall.F_WRLCK
	return l.Typ != syscall.F_UNLCK && l.owner != held.owner && l.overlaps(held) && isExclusive
}

// lockTable holds the locks of one path. The kernel's own would cover one inode, and a path has one for each version.
type lockTable struct {
	mu    sync.Mutex
	locks []fileLock
	// changed is closed at the next change. It is nil while nothing waits.
	changed chan struct{}
}

func (t *lockTable) notifyLocked() {
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}

func (t *lockTable) removeFunc(isMatch func(fileLock) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.locks = slices.DeleteFunc(t.locks, isMatch)
	t.notifyLocked()
}

func (t *lockTable) containsFunc(isMatch func(fileLock) bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.locks, isMatch)
}

// setLocked replaces the owner's locks in the range of request.
func (t *lockTable) setLocked(request fileLock) {
	var locks []fileLock
	for _, held := range t.locks {
		if held.owner != request.owner || !held.overlaps(request) {
			locks = append(locks, held)
			continue
		}
		before, after := held, held
		before.End, after.Start = request.Start-1, request.End+1
		if held.Start < request.Start {
			locks = append(locks, before)
		}
		if held.End > request.End {
			locks = append(locks, after)
		}
	}
	if request.Typ != syscall.F_UNLCK {
		locks = append(locks, request)
	}
	t.locks = locks
	t.notifyLocked()
}

// tryLock returns a conflicting lock and a channel that signals the next change. Otherwise it returns a nil channel,
// and applies request unless isQuery is true.
func (t *lockTable) tryLock(request fileLock, isQuery bool) (conflict fileLock, changed <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	index := slices.IndexFunc(t.locks, request.conflictsWith)
	if index < 0 {
		if !isQuery {
			t.setLocked(request)
		}
		return fileLock{}, nil
	}
	return t.locks[index], t.watchLocked()
}

func (t *lockTable) watchLocked() <-chan struct{} {
	if t.changed == nil {
		t.changed = make(chan struct{})
	}
	return t.changed
}

// watchIf returns a channel that signals the next change, or nil unless the locks satisfy isMatch.
func (t *lockTable) watchIf(isMatch func([]fileLock) bool) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !isMatch(t.locks) {
		return nil
	}
	return t.watchLocked()
}

// findConflict gives a holder that may have been closed the time to be released.
func (t *lockTable) findConflict(request fileLock) (conflict fileLock, hasConflict bool) {
	for startedAt := time.Now(); ; {
		conflict, changed := t.tryLock(request, true)
		if changed == nil {
			return fileLock{}, false
		}
		// The close of a read-only handle sends no FLUSH.
		closedAt := startedAt
		if conflict.handle.isWriter {
			closedAt = time.Unix(0, min(conflict.handle.closedAt.Load(), startedAt.UnixNano()))
		}
		select {
		case <-changed:
		case <-time.After(time.Until(closedAt.Add(releaseDelay))):
			return conflict, true
		}
	}
}

func (f *fileSystem) parseLockRequest(in *gofuse.LkIn) (*lockTable, fileLock) {
	h := f.handles.get(in.Fh)
	isFlock := in.LkFlags&gofuse.FUSE_LK_FLOCK != 0
	request := fileLock{FileLock: in.Lk, isFlock: isFlock, owner: in.Owner, handle: h}
	if isFlock {
		// The kernel derives in.Owner from the address of the open, which it can reuse before the RELEASE has been served.
		request.owner = in.Fh
	}
	return &h.path.locks, request
}

// beginConversion drops a flock lock of another type, as Linux does, so that two upgrades cannot deadlock.
func (t *lockTable) beginConversion(request fileLock) {
	if request.isFlock {
		t.removeFunc(func(held fileLock) bool {
			return held.isFlock && held.owner == request.owner && held.Typ != request.Typ
		})
	}
}

func (f *fileSystem) GetLk(_ <-chan struct{}, in *gofuse.LkIn, out *gofuse.LkOut) gofuse.Status {
	table, request := f.parseLockRequest(in)
	conflict, hasConflict := table.findConflict(request)
	out.Lk = conflict.FileLock
	if !hasConflict {
		out.Lk.Typ = syscall.F_UNLCK
	}
	return gofuse.OK
}

func (f *fileSystem) SetLk(_ <-chan struct{}, in *gofuse.LkIn) gofuse.Status {
	table, request := f.parseLockRequest(in)
	table.beginConversion(request)
	for {
		if _, hasConflict := table.findConflict(request); hasConflict {
			return gofuse.EAGAIN
		}
		if changed, err := f.acquireLock(request); changed == nil {
			return f.toStatus("lock", f.paths.getPath(request.handle.path), err)
		}
	}
}

func (f *fileSystem) SetLkw(interrupt <-chan struct{}, in *gofuse.LkIn) gofuse.Status {
	table, request := f.parseLockRequest(in)
	table.beginConversion(request)
	for {
		changed, err := f.acquireLock(request)
		if changed == nil {
			return f.toStatus("lock", f.paths.getPath(request.handle.path), err)
		}
		select {
		case <-changed:
		case <-interrupt:
			return gofuse.EINTR
		}
	}
}
