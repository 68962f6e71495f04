package fuse

import (
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/loxbridge/ringcache/internal/object"
)

// SQLite in WAL mode needs one host: its connections share an index in memory, and the last one to close deletes the log. A
// connection on a second mount, even a reader, would make either side lose commits. So such a database has one mount at a time:
//
//  1. SQLite's first lock of a file whose header selects WAL mode takes a claim on the path, as does its write of that header.
//     While another mount has the claim, the lock fails with EAGAIN, before SQLite has opened the log or the index.
//  2. The claim lasts until those descriptors, and the writable ones of the log and the index, are closed and stored.
//  3. A mount that has lost the claim starts no transaction that writes, and stores none of the three files.

// These constants are part of SQLite's file format.
const (
	// Every sequence of locks on a database begins at sqlitePendingByte, and uses sqliteLockByteCount bytes from there.
	sqlitePendingByte, sqliteLockByteCount = 1 << 30, 512
	// A writer and a checkpoint lock these bytes of the index.
	walWriteLockByte, walCheckpointLockByte = 120, 121

	sqliteMagic = "SQLite format 3\x00"
	// The last byte of a header of sqliteHeaderLength is walReadVersion in WAL mode.
	sqliteHeaderLength, walReadVersion = 20, 2
)

var walSuffixes = []string{"-wal", "-shm"}

func isWALHeader(data []byte) bool {
	return len(data) >= sqliteHeaderLength && string(data[:len(sqliteMagic)]) == sqliteMagic && data[sqliteHeaderLength-1] == walReadVersion
}

func (l fileLock) isSQLiteLock() bool {
	return l.needsCurrentContent() && l.Start >= sqlitePendingByte && l.End < sqlitePendingByte+sqliteLockByteCount
}

// walClaim is this mount's claim on one database.
type walClaim struct {
	path object.Path
	// mu is held while the claim is taken or released. Its holder takes no openPath.mu.
	mu sync.Mutex
	// claims changes under mu, and is nil while the mount lacks the claim.
	claims atomic.Pointer[claimSet]
	// holders is guarded by walClaimTable.mu. It has the lock owner whose close ends each hold, or 0 if only the RELEASE does.
	holders map[*handle]uint64
}

// walClaimTable has the databases that have holders, or are being released. Its zero value is ready for use.
type walClaimTable struct {
	mu     sync.Mutex
	byPath map[object.Path]*walClaim
}

// addHolder makes h a holder of the claim on path, and returns the claim of h. Unless mayCreate, that is nil if path has none.
func (t *walClaimTable) addHolder(path object.Path, h *handle, lockOwner uint64, mayCreate bool) *walClaim {
	t.mu.Lock()
	defer t.mu.Unlock()
	if claim := h.walClaim.Load(); claim != nil {
		return claim
	}
	claim := t.byPath[path]
	if claim == nil && mayCreate {
		if t.byPath == nil {
			t.byPath = map[object.Path]*walClaim{}
		}
		claim = &walClaim{path: path, holders: map[*handle]uint64{}}
		t.byPath[path] = claim
	}
	if claim != nil {
		claim.holders[h] = lockOwner
		h.walClaim.Store(claim)
	}
	return claim
}

// addCompanion follows the open of path for writing, which can be the log or the index of a claimed database.
func (t *walClaimTable) addCompanion(path object.Path, h *handle) {
	for _, suffix := range walSuffixes {
		if database, hasSuffix := strings.CutSuffix(string(path), suffix); hasSuffix {
			t.addHolder(object.Path(database), h, 0, false)
		}
	}
}

// endHoldAtClose follows a close of h by the process lockOwner. It lets another mount proceed without waiting for the RELEASE.
func (t *walClaimTable) endHoldAtClose(h *handle, lockOwner uint64) {
	if claim := h.walClaim.Load(); claim != nil {
		t.mu.Lock()
		isOwner := claim.holders[h] == lockOwner
		t.mu.Unlock()
		if isOwner {
			t.endHold(h)
		}
	}
}

// endHold releases the claim of h if that was its last holder.
func (t *walClaimTable) endHold(h *handle) {
	claim := h.walClaim.Load()
	if claim == nil {
		return
	}
	claim.mu.Lock()
	defer claim.mu.Unlock()
	var released *claimSet
	t.mu.Lock()
	h.walClaim.CompareAndSwap(claim, nil)
	if delete(claim.holders, h); len(claim.holders) == 0 {
		released = claim.claims.Swap(nil)
	}
	t.mu.Unlock()
	if released != nil {
		released.releaseClaims()
	}
	// A connection that has arrived meanwhile waits for claim.mu, instead of finding the claim taken.
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(claim.holders) == 0 && t.byPath[claim.path] == claim {
		delete(t.byPath, claim.path)
	}
}

// checkWALClaimForLock applies the rules to a lock that has no conflict on this mount.
func (f *fileSystem) checkWALClaimForLock(request fileLock) error {
	h := request.handle
	claim := h.walClaim.Load()
	if !request.isSQLiteLock() {
		// SQLite repeats every failed lock of its index, so this must not wait for an outage.
		isWrite := request.Typ == syscall.F_WRLCK && (request.Start == walWriteLockByte || request.Start == walCheckpointLockByte)
		if claim != nil && isWrite {
			if claims := claim.claims.Load(); claims != nil && !claims.areValid() {
				return syscall.EAGAIN
			}
		}
		return nil
	}
	path, isWAL := f.paths.getPath(h.path), false
	if f.IsReadOnly || path == "" {
		return nil
	}
	if claim == nil && request.Start == sqlitePendingByte {
		header, err := f.readSQLiteHeader(h)
		if isWAL = isWALHeader(header); err != nil {
			return err
		}
	}
	return f.holdWALClaim(path, h, request.owner, isWAL)
}

// checkWALClaimForWrite covers a change to WAL mode. With locking_mode=EXCLUSIVE, no further lock follows it.
func (f *fileSystem) checkWALClaimForWrite(h *handle, lockOwner uint64, data []byte, offset uint64) error {
	if offset != 0 || !isWALHeader(data) {
		return nil
	}
	isCallersLock := func(l fileLock) bool { return l.isSQLiteLock() && (l.owner == lockOwner || l.handle == h) }
	if path := f.paths.getPath(h.path); path != "" && h.path.locks.containsFunc(isCallersLock) {
		return f.holdWALClaim(path, h, lockOwner, true)
	}
	return nil
}

// checkWALClaimForUpload fails if s belongs to a database whose claim another mount has taken.
func (f *fileSystem) checkWALClaimForUpload(s *sharedFile) error {
	index := slices.IndexFunc(s.handles, func(h *handle) bool { return h.walClaim.Load() != nil })
	if index < 0 {
		return nil
	}
	return f.confirmWALClaim(s.handles[index].walClaim.Load())
}

// confirmWALClaim accepts a claim that is nil, or that the mount has not taken.
func (f *fileSystem) confirmWALClaim(claim *walClaim) error {
	if claim == nil {
		return nil
	}
	ctx, cancel := f.newRequestContext()
	defer cancel()
	if claims := claim.claims.Load(); claims != nil {
		return claims.checkClaims(ctx)
	}
	return nil
}

// readSQLiteHeader returns fewer bytes for a shorter file.
func (f *fileSystem) readSQLiteHeader(h *handle) ([]byte, error) {
	header := make([]byte, sqliteHeaderLength)
	if h.file != nil {
		return f.readShared(h, header, 0, true)
	}
	ctx, cancel := f.newRequestContext()
	defer cancel()
	length, err := f.followRenames(h).ReadAtContext(ctx, header, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return header[:length], err
}

// holdWALClaim makes h a holder of the claim on path, and takes that if necessary. Unless isWAL, it only joins other holders.
func (f *fileSystem) holdWALClaim(path object.Path, h *handle, lockOwner uint64, isWAL bool) error {
	claim := f.walClaims.addHolder(path, h, lockOwner, isWAL)
	if claim == nil {
		return nil
	}
	err := f.acquireWALClaim(claim, h)
	if err == nil {
		return f.confirmWALClaim(claim)
	}
	f.walClaims.endHold(h)
	switch {
	case errors.Is(err, object.ErrAccessDenied): // A key that cannot write changes none of the files.
		return nil
	case errors.Is(err, errClaimIsTaken):
		if !h.wasRefusedWALClaim.Swap(true) {
			f.Logger.Warn("refused a SQLite connection, since another mount has the database open in WAL mode", "path", path)
		}
		return syscall.EAGAIN
	}
	return err
}

func (f *fileSystem) acquireWALClaim(claim *walClaim, h *handle) error {
	claim.mu.Lock()
	defer claim.mu.Unlock()
	if h.walClaim.Load() != claim { // Another thread has ended the hold, so nothing would release the claim.
		return syscall.EAGAIN
	}
	if claim.claims.Load() != nil {
		return nil
	}
	claims, err := f.takeClaims(false, claim.path+"/")
	if err != nil {
		claims.releaseClaims()
		return err
	}
	claim.claims.Store(claims)
	return nil
}
