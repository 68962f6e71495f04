//go:build fuse

package fuse_test

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestWALClaimLosesNoCommit(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount("--spool-dir", t.TempDir())
	f.runInDirectory("previous-holder", testPreviousHolderDeletesLog)
	f.runInDirectory("swept-claim", testSweptClaimOfOnlyMount)
	f.runInDirectory("successor-has-closed", testClaimIsNotRetakenAfterChange)
	f.runInDirectory("pause-before-unlink", testPauseBeforeUnlinkOfLog)
	f.runInDirectory("unstored-database", testUnstoredDatabaseOnSecondMount)
	f.runInDirectory("renamed-directory", testRenamedDatabaseOnSecondMount)
	f.runInDirectory("rename-over-claim", testRenameOverDatabaseOfOtherMount)
	f.runInDirectory("unix-excl", testProcessLockOfUnixExcl)
	f.runInDirectory("failed-release", testConnectionAfterFailedRelease)
}

// deleteClaims does to every claim what the workers' sweep does to an expired one.
func (f fixture) deleteClaims() {
	f.Helper()
	page, err := f.direct.List(f.Context(), object.ListRequest{Prefix: claimPrefix, MaxKeys: 100})
	f.check(err)
	for entry := range page.Entries.All() {
		f.check(f.direct.Delete(f.Context(), object.NewPath(object.Path(claimPrefix).Bucket(), entry.Key), object.MutationOptions{}))
	}
}

// connectAndExpireClaim returns a process with a commit in the unstored log of "db", whose mount has missed its renewals.
func (f fixture) connectAndExpireClaim(duringPause func()) (connection *agent, log int) {
	f.Helper()
	f.put("db", []byte(walHeader))
	connection = f.newAgent()
	database := f.openInAgent(connection, "db", unix.O_RDWR)
	f.checkCall(connection, systemCall{Operation: "process lock", Descriptor: database, Flags: unix.F_WRLCK, Offset: pendingByte, Length: 1}, 0)
	log = f.openInAgent(connection, "db-wal", unix.O_RDWR|unix.O_CREAT)
	f.writeInAgent(connection, log, "first")
	f.expireClaims(duringPause)
	return connection, log
}

func (f fixture) expireClaims(duringPause func()) {
	f.Helper()
	f.mount.Pause()
	defer f.mount.Resume()
	time.Sleep(native.ClaimValidity + time.Second)
	f.deleteClaims()
	duringPause()
}

// With locking_mode=EXCLUSIVE, SQLite takes no further lock before its close deletes the log.
func testPreviousHolderDeletesLog(f fixture) {
	other := f.startOwnMount()
	connection, previousLog := f.connectAndExpireClaim(func() {
		_, log, _ := other.connectInWALMode("db")
		other.write(log, "second")
		f.check(log.Sync())
	})
	f.checkCall(connection, systemCall{Operation: "write", Descriptor: previousLog, Data: "third"}, syscall.EIO)
	f.checkError(os.Remove(f.getPath("db-wal")), syscall.EIO)
	f.checkError(os.Rename(f.getPath("db-wal"), f.getPath("moved")), syscall.EIO)
	f.checkStored("db-wal", "second")
}

// The last connection closes the log before it deletes that. The successor's commit changes nothing but the log.
func testPauseBeforeUnlinkOfLog(f fixture) {
	f.put("db", []byte(walHeader))
	connection := f.newAgent()
	database := f.openInAgent(connection, "db", unix.O_RDWR)
	f.checkCall(connection, systemCall{Operation: "process lock", Descriptor: database, Flags: unix.F_WRLCK, Offset: pendingByte, Length: 1}, 0)
	f.expireClaims(func() { f.put("db-wal", []byte("second")) })
	f.checkError(os.Remove(f.getPath("db-wal")), syscall.EIO)
	f.checkStored("db-wal", "second")
}

// The claim is free again, but the log of the first mount no longer fits the database.
func testClaimIsNotRetakenAfterChange(f fixture) {
	other := f.startOwnMount()
	connection, log := f.connectAndExpireClaim(func() {
		database := other.open("db", os.O_RDWR)
		f.check(lockByte(database, unix.F_WRLCK, pendingByte))
		other.write(database, walHeader+"checkpoint")
		f.check(database.Close())
	})
	f.checkCall(connection, systemCall{Operation: "fsync", Descriptor: log}, syscall.EIO)
	f.closeInAgent(connection, log, syscall.EIO)
	f.checkStored("db-wal", absent)
	f.waitUntil("the log is in the trash", func() bool { return f.countLogLines("trash_path=s3://"+string(f.prefix)) > 0 })
	f.checkDropped("db-wal", "first")
}

func testSweptClaimOfOnlyMount(f fixture) {
	other := f.startOwnMount()
	connection, log := f.connectAndExpireClaim(func() {})
	f.checkCall(connection, systemCall{Operation: "fsync", Descriptor: log}, 0)
	f.checkStored("db-wal", "first")
	f.checkError(lockByte(other.open("db", os.O_RDWR), unix.F_RDLCK, pendingByte), syscall.EAGAIN)
}

// With synchronous=OFF, SQLite does not sync a new database. A connection on the other mount creates the file, and finds it empty.
func testUnstoredDatabaseOnSecondMount(f fixture) {
	other, database := f.startOwnMount(), f.open("db", os.O_RDWR|os.O_CREATE)
	f.check(lockByte(database, unix.F_WRLCK, pendingByte))
	f.write(database, walHeader)
	reader := other.open("db", os.O_RDWR|os.O_CREATE)
	f.checkError(lockByte(reader, unix.F_RDLCK, pendingByte), syscall.EAGAIN)
	f.check(errors.Join(reader.Close(), database.Close()))
	f.checkStored("db", walHeader)
}

func testRenamedDatabaseOnSecondMount(f fixture) {
	other := f.startOwnMount()
	f.put("run/db", []byte(walHeader))
	database, log, index := f.connectInWALMode("run/db")
	f.check(os.Rename(f.getPath("run"), f.getPath("renamed")))
	later := other.open("renamed/db", os.O_RDWR)
	f.checkError(lockByte(later, unix.F_RDLCK, pendingByte), syscall.EAGAIN)
	neighbor := f.open("renamed/db", os.O_RDWR)
	f.check(lockByte(neighbor, unix.F_RDLCK, pendingByte))
	f.check(errors.Join(index.Close(), log.Close(), database.Close(), neighbor.Close()))
	f.waitUntil("the other mount has the lock", func() bool { return lockByte(later, unix.F_RDLCK, pendingByte) == nil })
}

func testRenameOverDatabaseOfOtherMount(f fixture) {
	other := f.startOwnMount()
	f.put("first", []byte(walHeader+"first"))
	f.put("second", []byte(walHeader))
	f.connectInWALMode("first")
	other.connectInWALMode("second")
	f.checkError(os.Rename(f.getPath("first"), f.getPath("second")), syscall.EBUSY)
	f.checkStored("second", walHeader)
}

// SQLite's VFS unix-excl takes only this lock, which omits pendingByte.
func testProcessLockOfUnixExcl(f fixture) {
	other := f.startOwnMount()
	f.put("db", []byte(walHeader))
	f.check(unix.FcntlFlock(f.open("db", os.O_RDWR).Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: pendingByte + 2, Len: 510}))
	f.checkError(lockByte(other.open("db", os.O_RDWR), unix.F_RDLCK, pendingByte), syscall.EAGAIN)
}

func testConnectionAfterFailedRelease(f fixture) {
	f.put("db", []byte(walHeader))
	database := f.open("db", os.O_RDWR)
	f.check(lockByte(database, unix.F_RDLCK, pendingByte))
	_, err := f.control.AddFault(f.Context(), emulator.Fault{Kind: emulator.FaultError, Status: 503, Prefix: claimPrefix, Operations: []string{"DeleteObject"}})
	f.check(err)
	f.check(database.Close())
	f.clearFaults()
	f.check(lockByte(f.open("db", os.O_RDWR), unix.F_RDLCK, pendingByte))
}
