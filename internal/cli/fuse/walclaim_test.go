//go:build fuse

package fuse_test

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
)

const (
	walHeader      = "SQLite format 3\x00\x10\x00\x02\x02"
	rollbackHeader = "SQLite format 3\x00\x10\x00\x01\x01"
	// SQLite locks pendingByte of a database first, and writeLockByte of the index for each transaction that writes.
	pendingByte, writeLockByte = 1 << 30, 120
)

func lockByte(file *os.File, kind int16, offset int64) error {
	return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: kind, Start: offset, Len: 1})
}

// connectInWALMode makes the calls with which SQLite opens the database key.
func (f fixture) connectInWALMode(key string) (database, log, index *os.File) {
	f.Helper()
	database = f.open(key, os.O_RDWR)
	f.check(lockByte(database, unix.F_RDLCK, pendingByte))
	return database, f.open(key+"-wal", os.O_RDWR|os.O_CREATE), f.open(key+"-shm", os.O_RDWR|os.O_CREATE)
}

// Two connections with separate indexes would write the same frame of the log, and a reader would replace the index.
func TestWALDatabaseHasOneMount(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.runInDirectory("second-mount", testWALConnectionOnSecondMount)
	f.runInDirectory("unstored-log", testClaimOutlastsUnstoredLog)
	f.runInDirectory("change-to-wal-mode", testChangeToWALMode)
	f.runInDirectory("outdated-connection", testOutdatedConnectionKeepsNoClaim)
	f.runInDirectory("two-creators", testDatabaseHasOneCreator)
	f.runInDirectory("two-journals", testDatabaseHasOneJournal)
	f.runInDirectory("other-files", testOtherFilesNeedNoClaim)
}

func (f fixture) waitForReleasedClaims() {
	f.waitUntil("no claim remains", func() bool { return f.countClaims() == 0 })
}

func testWALConnectionOnSecondMount(f fixture) {
	other := f.startOwnMount()
	f.put("db", []byte(walHeader))
	database, log, index := f.connectInWALMode("db")
	reader, writer := other.open("db", os.O_RDONLY), other.open("db", os.O_RDWR)
	f.checkError(lockByte(reader, unix.F_RDLCK, pendingByte), syscall.EAGAIN)
	f.checkError(lockByte(writer, unix.F_RDLCK, pendingByte), syscall.EAGAIN)
	other.checkMounted("db", walHeader)

	// The database's lock covers the deletion of the log, which follows its close.
	neighbor := f.newAgent()
	lock := systemCall{Operation: "process lock", Descriptor: f.openInAgent(neighbor, "db", unix.O_RDWR), Flags: unix.F_RDLCK, Offset: pendingByte, Length: 1}
	f.checkCall(neighbor, lock, 0)
	f.check(errors.Join(index.Close(), log.Close(), database.Close()))
	f.checkError(lockByte(writer, unix.F_RDLCK, pendingByte), syscall.EAGAIN)
	f.check(neighbor.kill())
	f.waitForReleasedClaims()

	f.check(lockByte(reader, unix.F_RDLCK, pendingByte))
	f.checkError(lockByte(f.open("db", os.O_RDWR), unix.F_RDLCK, pendingByte), syscall.EAGAIN)
	f.check(reader.Close())
	f.waitForReleasedClaims()
}

// An exit closes the database before the log, whose commits need not have been synced.
func testClaimOutlastsUnstoredLog(f fixture) {
	f.put("db", []byte(walHeader))
	database, log, index := f.connectInWALMode("db")
	later := f.startOwnMount().open("db", os.O_RDWR)
	f.write(log, "commit")
	f.check(database.Close())
	f.checkError(lockByte(later, unix.F_RDLCK, pendingByte), syscall.EAGAIN)
	f.check(errors.Join(log.Close(), index.Close()))
	f.waitUntil("the other mount has the lock", func() bool { return lockByte(later, unix.F_RDLCK, pendingByte) == nil })
	f.checkStored("db-wal", "commit")
	f.check(later.Close())
	f.checkEqual("the count of claims after the last close", fmt.Sprint(f.countClaims()), "0")
}

func testChangeToWALMode(f fixture) {
	f.put("db", []byte(rollbackHeader))
	database := f.open("db", os.O_RDWR)
	other := f.startOwnMount()
	f.check(lockByte(database, unix.F_WRLCK, pendingByte))
	f.write(database, walHeader)
	f.check(database.Sync())
	f.checkError(lockByte(other.open("db", os.O_RDWR), unix.F_RDLCK, pendingByte), syscall.EAGAIN)
	f.check(database.Close())
	f.waitForReleasedClaims()
}

func testOutdatedConnectionKeepsNoClaim(f fixture) {
	f.put("db", []byte(walHeader))
	database := f.open("db", os.O_RDWR)
	f.write(database, walHeader) // The header is then in the spool.
	f.put("db", []byte(walHeader+"checkpoint"))
	f.checkError(lockByte(database, unix.F_RDLCK, pendingByte), syscall.ESTALE)
	f.checkEqual("the count of claims", fmt.Sprint(f.countClaims()), "0")
}

// A creator that is refused only after it has stored its journal cannot roll that back, so a later connection does.
func testDatabaseHasOneCreator(f fixture) {
	first, second := f.open("db", os.O_RDWR|os.O_CREATE), f.startOwnMount().open("db", os.O_RDWR|os.O_CREATE)
	f.check(lockByte(first, unix.F_WRLCK, pendingByte))
	f.checkError(lockByte(second, unix.F_RDLCK, pendingByte), syscall.EAGAIN)
	f.write(first, rollbackHeader)
	f.check(errors.Join(first.Sync(), lockByte(first, unix.F_UNLCK, pendingByte)))
	f.checkEqual("the count of claims after the unlock", fmt.Sprint(f.countClaims()), "0")
	f.checkError(lockByte(second, unix.F_RDLCK, pendingByte), syscall.ESTALE)
}

// Two mounts change an existing database to WAL mode at once. The journal of the second would stay hot.
func testDatabaseHasOneJournal(f fixture) {
	other := f.startOwnMount()
	f.put("db", []byte(rollbackHeader))
	first, second := f.open("db", os.O_RDWR), other.open("db", os.O_RDWR)
	f.check(errors.Join(lockByte(first, unix.F_WRLCK, pendingByte+1), lockByte(second, unix.F_WRLCK, pendingByte+1)))
	f.write(f.open("db-journal", os.O_RDWR|os.O_CREATE), "journal")
	journal := other.open("db-journal", os.O_RDWR|os.O_CREATE)
	_, err := unix.Pwrite(int(journal.Fd()), []byte("journal"), 0)
	f.checkError(err, syscall.EAGAIN)
	f.write(first, walHeader)
	f.check(first.Close())
	_, err = unix.Pwrite(int(journal.Fd()), []byte("journal"), 0)
	f.checkError(err, syscall.ESTALE)
	f.waitForReleasedClaims()
}

func testOtherFilesNeedNoClaim(f fixture) {
	f.put("rollback", []byte(rollbackHeader))
	f.put("empty", nil)
	for _, flags := range []int{os.O_RDONLY, os.O_RDWR} {
		f.check(lockByte(f.open("rollback", flags), unix.F_RDLCK, pendingByte))
		empty := f.open("empty", flags)
		f.check(errors.Join(lockByte(empty, unix.F_RDLCK, pendingByte), lockByte(empty, unix.F_UNLCK, pendingByte)))
	}
	f.write(f.open("copy", os.O_RDWR|os.O_CREATE), walHeader)
	f.put("db", []byte(walHeader))
	f.check(lockByte(f.startOwnMount("--read-only").open("db", os.O_RDONLY), unix.F_RDLCK, pendingByte))
	f.checkEqual("the count of claims", fmt.Sprint(f.countClaims()), "0")
}

func TestPausedMountLosesItsWALDatabase(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount("--spool-dir", t.TempDir())
	other := f.startMount()
	f.put("db", []byte(walHeader))
	// An agent has the descriptors, since this process would close its copies at each fork, and wait for the paused mount.
	connection := f.newAgent()
	lock := func(descriptor, kind int, offset int64, expected syscall.Errno) {
		f.checkCall(connection, systemCall{Operation: "process lock", Descriptor: descriptor, Flags: kind, Offset: offset, Length: 1}, expected)
	}
	database := f.openInAgent(connection, "db", unix.O_RDWR)
	lock(database, unix.F_RDLCK, pendingByte, 0)
	log, index := f.openInAgent(connection, "db-wal", unix.O_RDWR|unix.O_CREAT), f.openInAgent(connection, "db-shm", unix.O_RDWR|unix.O_CREAT)
	lock(index, unix.F_WRLCK, writeLockByte, 0)
	f.writeInAgent(connection, log, "commit")

	f.mount.Pause()
	later := other.open("db", os.O_RDWR)
	for deadline := time.Now().Add(3 * native.ClaimExpiry); lockByte(later, unix.F_RDLCK, pendingByte) != nil; time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.mount.Resume()
			t.Fatal("the claim of the paused mount has not expired")
		}
	}
	f.mount.Resume()
	f.checkCall(connection, systemCall{Operation: "fsync", Descriptor: log}, syscall.EIO)
	lock(index, unix.F_WRLCK, writeLockByte, syscall.EAGAIN)
	lock(database, unix.F_WRLCK, pendingByte, syscall.EIO) // So the last close makes no checkpoint, and deletes no log.
	f.checkStored("db-wal", absent)
}
