package fuse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/transfer"
)

// SQLite in WAL mode needs one host: its connections share an index in memory, and the last one to close deletes the log. A
// connection on a second mount, even a reader, would make either side lose commits. So such a database has one mount at a time:
//
//  1. SQLite's first lock of a file whose header selects WAL mode takes a claim on the path, as does its write of that header.
//     While another mount has the claim, the lock fails with EAGAIN, before SQLite has opened the log or the index.
//     The write that selects WAL mode is stored at once, since other mounts know of the mode only from the header. A backup
//     writes that header before its other pages, and is stored at the end of its transaction.
//     The locks of an empty file and the write of a rollback journal take the claim too, but only until the unlock. Otherwise the
//     second of two mounts that select WAL mode would leave a hot journal, whose rollback undoes the first one's commits.
//     So does the lock that precedes a rollback, since the journal can be that of another mount's running transaction.
//  2. The claim lasts until those descriptors, and the writable ones of the log and the index, are closed and stored. It covers
//     every name that this mount gives the database meanwhile.
//  3. A mount that has lost the claim starts no transaction that writes, and writes, stores, moves and removes none of the three files.
//  4. It takes the claim again if that is free, and the store still has the versions of the files that its holders have open.

// These constants are part of SQLite's file format.
const (
	// The locks on a database are within sqliteLockByteCount bytes from sqlitePendingByte. The VFS decides which comes first.
	sqlitePendingByte, sqliteLockByteCount = 1 << 30, 512
	// A transaction that writes a database with a rollback journal locks sqliteReservedByte.
	sqliteReservedByte = sqlitePendingByte + 1
	// A writer and a checkpoint lock these bytes of the index.
	walWriteLockByte, walCheckpointLockByte = 120, 121

	sqliteMagic = "SQLite format 3\x00"
	// The last byte of a header of sqliteHeaderLength is walReadVersion in WAL mode.
	sqliteHeaderLength, walReadVersion = 20, 2
	// The schema cookie is a field of the header that every change of the schema increments.
	schemaCookieOffset, schemaCookieLength = 40, 4
)

const walLogSuffix = "-wal"

var walSuffixes = []string{walLogSuffix, "-shm"}

// listWALDatabasePaths returns path, and then the database whose log or index it can be.
func listWALDatabasePaths(path object.Path) []object.Path {
	for _, suffix := range walSuffixes {
		if database, hasSuffix := strings.CutSuffix(string(path), suffix); hasSuffix {
			return []object.Path{path, object.Path(database)}
		}
	}
	return []object.Path{path}
}

func isWALHeader(data []byte) bool {
	return len(data) >= sqliteHeaderLength && string(data[:len(sqliteMagic)]) == sqliteMagic && data[sqliteHeaderLength-1] == walReadVersion
}

// getSchemaCookie returns zeros for an empty database.
func getSchemaCookie(header []byte) (cookie [schemaCookieLength]byte) {
	copy(cookie[:], header[min(len(header), schemaCookieOffset):])
	return cookie
}

// isRecoveryLock reports whether request upgrades a shared lock without sqliteReservedByte. Outside WAL mode, SQLite does that only to
// roll back a journal that it takes for hot.
func isRecoveryLock(request fileLock) bool {
	isCallersLock := func(l fileLock) bool { return l.isSQLiteLock() && l.owner == request.owner }
	isReservedLock := func(l fileLock) bool {
		return isCallersLock(l) && l.Typ == syscall.F_WRLCK && l.Start <= sqliteReservedByte && l.End >= sqliteReservedByte
	}
	locks := &request.handle.path.locks
	return request.Typ == syscall.F_WRLCK && !isReservedLock(request) && locks.containsFunc(isCallersLock) && !locks.containsFunc(isReservedLock)
}

func (l fileLock) isSQLiteLock() bool {
	return l.needsCurrentContent() && l.Start >= sqlitePendingByte && l.End < sqlitePendingByte+sqliteLockByteCount
}

// walClaim is this mount's claim on one database.
type walClaim struct {
	// paths are its keys in walClaimTable.byPath, and are guarded by mu.
	paths []object.Path
	// mu is held while the claim is taken or released. Its holder takes no openPath.mu.
	mu sync.Mutex
	// claims has a set for each of paths. It changes under mu, and is nil while the mount lacks the claim.
	claims atomic.Pointer[[]*claimSet]
	// holders is guarded by walClaimTable.mu. It has the lock owner whose close ends each hold, or 0 if only the RELEASE does.
	holders map[*handle]uint64
}

func (c *walClaim) listClaimSets() []*claimSet {
	if sets := c.claims.Load(); sets != nil {
		return *sets
	}
	return nil
}

// hasMissedRenewals is false for a claim that is nil, or that the mount has not taken.
func (c *walClaim) hasMissedRenewals() bool {
	return c != nil && slices.ContainsFunc(c.listClaimSets(), func(set *claimSet) bool { return !set.areValid() })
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
		claim = &walClaim{paths: []object.Path{path}, holders: map[*handle]uint64{}}
		t.byPath[path] = claim
	}
	if claim != nil {
		claim.holders[h] = lockOwner
		h.walClaim.Store(claim)
		h.wasWALHolder.Store(true)
	}
	return claim
}

func (t *walClaimTable) findClaim(path object.Path) *walClaim {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byPath[path]
}

// isOpenInWALMode reports whether a holder of the claim on path has seen a header that selects WAL mode.
func (t *walClaimTable) isOpenInWALMode(path object.Path) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if claim := t.byPath[path]; claim != nil {
		for h := range claim.holders {
			if h.hasSeenWALHeader.Load() {
				return true
			}
		}
	}
	return false
}

// addCompanion follows the open of path for writing, which can be the log or the index of a claimed database.
func (t *walClaimTable) addCompanion(path object.Path, h *handle) {
	for _, database := range listWALDatabasePaths(path)[1:] {
		t.addHolder(database, h, 0, false)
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

// endWALHoldsAtUnlock ends the holds of the unlocking process that last only as long as its locks. SQLite can unlock through another
// descriptor than it has locked through.
func (f *fileSystem) endWALHoldsAtUnlock(request fileLock) {
	if request.isFlock || request.Typ != syscall.F_UNLCK || request.End < sqlitePendingByte {
		return
	}
	t, p := &f.walClaims, request.handle.path
	claim := cmp.Or(request.handle.walClaim.Load(), t.findClaim(f.paths.getPath(p)))
	if claim == nil || p.locks.containsFunc(func(l fileLock) bool { return l.isSQLiteLock() && l.owner == request.owner }) {
		return
	}
	t.mu.Lock()
	holders := maps.Clone(claim.holders)
	t.mu.Unlock()
	for h, lockOwner := range holders {
		if h.path == p && lockOwner == request.owner && !h.hasSeenWALHeader.Load() {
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
	var released []*claimSet
	t.mu.Lock()
	h.walClaim.CompareAndSwap(claim, nil)
	if delete(claim.holders, h); len(claim.holders) == 0 {
		released = claim.listClaimSets()
		claim.claims.Store(nil)
	}
	t.mu.Unlock()
	for _, set := range released {
		set.releaseClaims()
	}
	// A connection that has arrived meanwhile waits for claim.mu, instead of finding the claim taken.
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, path := range claim.paths {
		if len(claim.holders) == 0 && t.byPath[path] == claim {
			delete(t.byPath, path)
		}
	}
}

// checkWALClaimForLock applies the rules to a lock that has no conflict on this mount.
func (f *fileSystem) checkWALClaimForLock(request fileLock) error {
	h := request.handle
	claim := h.walClaim.Load()
	if !request.isSQLiteLock() {
		// SQLite repeats every failed lock of its index, so this must not wait for an outage.
		isWrite := request.Typ == syscall.F_WRLCK && (request.Start == walWriteLockByte || request.Start == walCheckpointLockByte)
		if isWrite && claim.hasMissedRenewals() {
			return syscall.EAGAIN
		}
		return nil
	}
	path, isWAL, isEmpty := f.paths.getPath(h.path), false, false
	if f.IsReadOnly || path == "" {
		return nil
	}
	if err := f.storeFinishedBackup(request); err != nil {
		return err
	}
	isEarlierLock := func(l fileLock) bool { return l.isSQLiteLock() && l.handle == h }
	if claim == nil && !h.path.locks.containsFunc(isEarlierLock) {
		header, err := f.readSQLiteHeader(h)
		if isWAL, isEmpty = isWALHeader(header), len(header) == 0; err != nil {
			return err
		}
	}
	isHeldUntilUnlock := isEmpty || isRecoveryLock(request)
	if claim == nil && !isWAL && !isHeldUntilUnlock && !f.walClaims.isOpenInWALMode(path) {
		return nil // Overlapping readers would prolong the claim of a rollback journal without limit.
	}
	return f.holdWALClaim(path, h, request.owner, isWAL, isHeldUntilUnlock)
}

// checkWALClaimForWrite precedes a write(2), and reports whether that changes a database to WAL mode. With locking_mode=EXCLUSIVE,
// no further lock follows that change, or precedes a commit.
func (f *fileSystem) checkWALClaimForWrite(h *handle, lockOwner uint64, data []byte, offset uint64) (selectsWALMode bool, err error) {
	if offset == 0 {
		if err := f.checkWALClaimForJournal(f.paths.getPath(h.path), lockOwner); err != nil {
			return false, err
		}
	}
	isCallersLock := func(l fileLock) bool { return l.isSQLiteLock() && (l.owner == lockOwner || l.handle == h) }
	if offset != 0 || !isWALHeader(data) || !h.path.locks.containsFunc(isCallersLock) {
		return false, f.confirmWALClaim(h.walClaim.Load())
	}
	path := f.paths.getPath(h.path)
	if path == "" {
		return false, nil
	}
	if err := f.holdWALClaim(path, h, lockOwner, true, false); err != nil {
		return false, err
	}
	header, err := f.readSQLiteHeader(h)
	if err != nil || isWALHeader(header) || h.file.isImmutable.Load() { // An immutable file has only one upload.
		return false, err
	}
	// A backup also writes this header, but with a new schema cookie, and before its other pages.
	isBackup := getSchemaCookie(header) != getSchemaCookie(data)
	h.isWritingWALBackup.Store(isBackup)
	return !isBackup, nil
}

// storeFinishedBackup stores a backup that selects WAL mode once request downgrades its lock. With synchronous=OFF, no fsync has.
func (f *fileSystem) storeFinishedBackup(request fileLock) error {
	h := request.handle
	if request.Typ != syscall.F_RDLCK || !h.isWritingWALBackup.Swap(false) {
		return nil
	}
	h.path.mu.Lock()
	defer h.path.unlock()
	return f.storeLocked(h.file, causeRequest)
}

// checkWALClaimForJournal precedes a write of the header of path, which can be the rollback journal of a transaction of the process
// lockOwner. A claim at that transaction's lock would also slow those that keep their journal in memory, and need no store.
func (f *fileSystem) checkWALClaimForJournal(path object.Path, lockOwner uint64) error {
	database, isJournal := strings.CutSuffix(string(path), "-journal")
	if !isJournal {
		return nil
	}
	p := f.paths.acquire(object.Path(database))
	defer f.paths.release(p)
	var writer *handle
	isWriting := p.locks.containsFunc(func(l fileLock) bool {
		writer = l.handle
		return l.isSQLiteLock() && l.Typ == syscall.F_WRLCK && l.owner == lockOwner && l.handle.isWriter
	})
	if !isWriting || writer.walClaim.Load() != nil {
		return nil
	}
	if err := f.holdWALClaim(object.Path(database), writer, lockOwner, false, true); err != nil {
		return err
	}
	err := f.checkSharedFileIsCurrent(writer.file) // The previous holder can have replaced it since the lock.
	if err != nil {
		f.walClaims.endHold(writer)
	}
	return err
}

// checkWALClaimForRemoval fails if path belongs to a database whose claim another mount has taken. It must follow the choice of
// the version to remove, which then is not a successor's, however long the mount is paused.
func (f *fileSystem) checkWALClaimForRemoval(path object.Path) error {
	for _, database := range listWALDatabasePaths(path) {
		if err := f.confirmWALClaim(f.walClaims.findClaim(database)); err != nil {
			return err
		}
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
	if !claim.hasMissedRenewals() {
		return nil
	}
	ctx, cancel := f.newRequestContext()
	defer cancel()
	for _, set := range claim.listClaimSets() {
		if err := set.checkClaims(ctx); err != nil {
			return err
		}
	}
	return nil
}

// checkWALFilesAreCurrent fails if the store has another version of a file that a holder of claim has open, or commits in a log
// that none has open, which SQLite may be about to delete. Every commit that another mount has stored has changed the log or the
// database. It takes no openPath.mu, since an upload can be waiting for it.
func (f *fileSystem) checkWALFilesAreCurrent(ctx context.Context, claim *walClaim) error {
	f.walClaims.mu.Lock()
	holders := slices.Collect(maps.Keys(claim.holders))
	f.walClaims.mu.Unlock()
	holdersByPath := map[object.Path][]*handle{}
	for _, h := range holders {
		if path := f.paths.getPath(h.path); path != "" {
			holdersByPath[path] = append(holdersByPath[path], h)
			if logPath := path + walLogSuffix; len(listWALDatabasePaths(path)) == 1 && holdersByPath[logPath] == nil {
				holdersByPath[logPath] = nil
			}
		}
	}
	for path, holders := range holdersByPath {
		if err := f.Client.Sync(ctx, path); err != nil {
			return err
		}
		version, err := f.statFileContext(ctx, path)
		if err != nil {
			return err
		}
		isOutdated := func(h *handle) bool {
			if h.reader != nil {
				return h.reader.version.ETag != version.ETag
			}
			visible := h.path.visible.Load()
			return visible == nil || visible.file != h.file || visible.etag != version.ETag
		}
		if slices.ContainsFunc(holders, isOutdated) || (holders == nil && version.Size > 0) {
			return fmt.Errorf("%w, and another client may have changed s3://%s", errClaimHasExpired, path)
		}
	}
	return nil
}

// readSQLiteHeader returns fewer bytes for a shorter file.
func (f *fileSystem) readSQLiteHeader(h *handle) ([]byte, error) {
	header := make([]byte, schemaCookieOffset+schemaCookieLength)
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

// holdWALClaim makes h a holder of the claim on path, and takes that if necessary. Unless isWAL or isHeldUntilUnlock, it only joins
// other holders.
func (f *fileSystem) holdWALClaim(path object.Path, h *handle, lockOwner uint64, isWAL, isHeldUntilUnlock bool) error {
	isNewHolder := h.walClaim.Load() == nil
	claim := f.walClaims.addHolder(path, h, lockOwner, isWAL || isHeldUntilUnlock)
	if claim == nil {
		return nil
	}
	if isWAL {
		h.hasSeenWALHeader.Store(true)
	}
	err := f.acquireWALClaim(claim, h)
	if err == nil && isNewHolder {
		// A rename in progress can have missed the claim.
		h.path.mu.Lock()
		if h.path.path != "" {
			err = f.addWALClaimPath(claim, h.path.path)
		}
		h.path.unlock()
	}
	if err == nil {
		return f.confirmWALClaim(claim)
	}
	f.walClaims.endHold(h)
	switch {
	case errors.Is(err, object.ErrAccessDenied): // A key that cannot write changes none of the files.
		return nil
	case errors.Is(err, errClaimIsTaken):
		if !h.wasRefusedWALClaim.Swap(true) {
			f.Logger.Warn("refused a SQLite connection, since another mount is writing the database, or has it open in WAL mode", "path", path)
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
	var sets []*claimSet
	for _, path := range claim.paths {
		set, err := f.takeWALClaimSet(claim, path)
		if err != nil {
			for _, taken := range sets {
				taken.releaseClaims()
			}
			return err
		}
		sets = append(sets, set)
	}
	claim.claims.Store(&sets)
	return nil
}

func (f *fileSystem) takeWALClaimSet(claim *walClaim, path object.Path) (*claimSet, error) {
	set, err := f.takeClaims(false, func(ctx context.Context) error { return f.checkWALFilesAreCurrent(ctx, claim) }, path+"/")
	if err != nil {
		set.releaseClaims()
		return nil, err
	}
	return set, nil
}

// claimWALDestinations precedes a move, whose paths are locked. It fails with EBUSY if an open database would replace another.
func (f *fileSystem) claimWALDestinations(pairs []transfer.Pair) error {
	for _, pair := range pairs {
		err := f.checkWALClaimForRemoval(pair.Source)
		if claim := f.walClaims.findClaim(pair.Source); claim != nil && err == nil {
			err = f.addWALClaimPath(claim, pair.Destination)
		}
		if errors.Is(err, errClaimIsTaken) {
			f.Logger.Warn("refused the rename of an open SQLite database, since a claim is taken", "path", pair.Source, "destination", pair.Destination)
			return syscall.EBUSY
		} else if err != nil {
			return err
		}
	}
	return nil
}

// addWALClaimPath extends claim to path, unless the mount has not taken it. The earlier paths stay, since SQLite goes on using them.
func (f *fileSystem) addWALClaimPath(claim *walClaim, path object.Path) error {
	claim.mu.Lock()
	defer claim.mu.Unlock()
	if claim.claims.Load() == nil || slices.Contains(claim.paths, path) {
		return nil
	}
	t := &f.walClaims
	t.mu.Lock()
	isTaken := t.byPath[path] != nil
	if !isTaken {
		t.byPath[path] = claim
	}
	t.mu.Unlock()
	if isTaken {
		return errClaimIsTaken
	}
	set, err := f.takeWALClaimSet(claim, path)
	if err != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.byPath, path)
		return err
	}
	claim.paths = append(claim.paths, path)
	claim.claims.Store(new(append(slices.Clip(claim.listClaimSets()), set)))
	return nil
}
