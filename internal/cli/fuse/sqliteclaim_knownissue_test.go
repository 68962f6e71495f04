//go:build fuse

package fuse_test

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestKnownIssuesOfSQLiteClaims(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount("--spool-dir", t.TempDir())
	f.runInDirectory("previous-name", testRenameToPreviousNameOfDatabase)
	f.runInDirectory("unstored-rollback-database", testUnstoredRollbackDatabaseOnSecondMount)
	f.runInDirectory("exclusive-backup", testUnstoredExclusiveBackupOnSecondMount)
	f.runInDirectory("unix-excl-reader", testUnixExclReaderRollsBackLiveJournal)
	f.runInDirectory("rename-elsewhere", testRenameOfDatabaseOnOtherMount)
	f.runInDirectory("encrypted", testEncryptedDatabaseOnSecondMount)
	f.runInDirectory("sweep-after-lost-response", testSweepAfterUnknownOutcome)
}

func testRenameToPreviousNameOfDatabase(f fixture) {
	for _, key := range []string{"current/db", "next/db"} {
		f.put(key, []byte(walHeader))
		f.connectInWALMode(key)
	}
	f.check(os.Rename(f.getPath("current"), f.getPath("previous")))
	err := os.Rename(f.getPath("next"), f.getPath("current"))
	knownissue.Check(f.T, err == nil, "an open database can be renamed to a name that another has left")
}

// With synchronous=OFF, SQLite does not sync a new database. A connection on the other mount creates the file, and finds it empty.
func testUnstoredRollbackDatabaseOnSecondMount(f fixture) {
	other := f.startOwnMount()
	database := f.beginRollbackTransaction()
	f.write(database, rollbackHeader)
	f.endRollbackTransaction(database)
	if reader, err := os.OpenFile(other.getPath("db"), os.O_RDWR|os.O_CREATE, 0o644); err == nil {
		f.Logf("the reader got %v", errors.Join(lockByte(reader, unix.F_RDLCK, sharedByte), reader.Close()))
	}
	f.Logf("the writer's close returned %v", database.Close())
	knownissue.Check(f.T, f.readStored("db") == rollbackHeader, "a reader on another mount does not displace a new database with a rollback journal")
}

// With locking_mode=EXCLUSIVE and synchronous=OFF, no call marks the end of a backup.
func testUnstoredExclusiveBackupOnSecondMount(f fixture) {
	other, database := f.startOwnMount(), f.open("db", os.O_RDWR|os.O_CREATE)
	backup := walHeader + strings.Repeat("b", 4096-len(walHeader))
	f.check(lockByte(database, unix.F_WRLCK, reservedByte))
	f.write(database, backup)
	if reader, err := os.OpenFile(other.getPath("db"), os.O_RDWR|os.O_CREATE, 0o644); err == nil {
		f.Logf("the reader got %v", errors.Join(lockByte(reader, unix.F_RDLCK, sharedByte), reader.Close()))
	}
	f.Logf("the writer's close returned %v", database.Close())
	knownissue.Check(f.T, f.readStored("db") == backup, "a reader on another mount does not displace a backup whose connection keeps its lock")
}

// The VFS unix-excl takes one lock, before it looks for a journal.
func testUnixExclReaderRollsBackLiveJournal(f fixture) {
	other := f.startOwnMount()
	f.put("db", []byte(rollbackHeader+"before"))
	writer := f.beginRollbackTransaction()
	f.write(writer, rollbackHeader+"commit")
	f.check(writer.Sync())
	reader := other.open("db", os.O_RDWR)
	err := unix.FcntlFlock(reader.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: sharedByte, Len: 510})
	f.endRollbackTransaction(writer)
	if err == nil {
		_, err = reader.WriteString(rollbackHeader + "before")
		f.Logf("the rollback returned %v", errors.Join(err, reader.Sync()))
	}
	knownissue.Check(f.T, f.readStored("db") == rollbackHeader+"commit", "a reader with unix-excl on another mount does not roll back a commit")
}

func testRenameOfDatabaseOnOtherMount(f fixture) {
	other := f.startOwnMount()
	f.put("run/db", []byte(walHeader))
	_, log, _ := f.connectInWALMode("run/db")
	f.write(log, "first")
	f.check(log.Sync())
	f.write(log, "second")
	isRefused := os.Rename(other.getPath("run"), other.getPath("renamed")) != nil
	f.Logf("the close of the log returned %v", log.Close())
	knownissue.Check(f.T, isRefused || f.readStored("renamed/db-wal") == "firstsecond", "a rename on another mount loses no commit of an open database")
}

// SQLCipher has SQLite's locks and files, but a salt in place of the header.
func testEncryptedDatabaseOnSecondMount(f fixture) {
	other := f.startOwnMount()
	f.put("db", []byte(strings.Repeat("salt", 25)))
	_, _, index := f.connectInWALMode("db")
	f.check(lockByte(index, unix.F_WRLCK, writeLockByte))
	isRefused := lockByte(other.open("db", os.O_RDWR), unix.F_RDLCK, pendingByte) != nil
	if !isRefused {
		otherIndex, err := os.OpenFile(other.getPath("db-shm"), os.O_RDWR|os.O_CREATE, 0o644)
		isRefused = err != nil || lockByte(otherIndex, unix.F_WRLCK, writeLockByte) != nil
		_ = otherIndex.Close()
	}
	knownissue.Check(f.T, isRefused, "an encrypted database in WAL mode has one mount")
}

func testSweepAfterUnknownOutcome(f fixture) {
	f = f.startOwnMount("--timeout=2s", "--spool-dir", f.TempDir())
	f.put("db", []byte(walHeader))
	connection := f.newAgent()
	f.checkCall(connection, systemCall{Operation: "process lock", Descriptor: f.openInAgent(connection, "db", unix.O_RDWR), Flags: unix.F_WRLCK, Offset: pendingByte, Length: 1}, 0)
	log := f.openInAgent(connection, "db-wal", unix.O_RDWR|unix.O_CREAT)
	f.writeInAgent(connection, log, "first")
	f.addFault(emulator.FaultLoseResponse, 0, "PutObject")
	_, err := f.control.AddFault(f.Context(), emulator.Fault{Kind: emulator.FaultError, Status: 503, Prefix: f.prefix, Operations: []string{"HeadObject", "GetObject"}})
	f.check(err)
	f.checkCall(connection, systemCall{Operation: "fsync", Descriptor: log}, syscall.EIO)
	f.clearFaults()
	f.checkStored("db-wal", "first")
	f.writeInAgent(connection, log, "second")
	f.expireClaims(func() {})
	result := f.callAgent(connection, systemCall{Operation: "fsync", Descriptor: log})
	knownissue.Check(f.T, result.Errno == 0, "a mount takes its swept claim again after an upload whose response was lost")
}
