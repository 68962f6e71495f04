//go:build fuse

package fuse_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// SQLite holds reservedByte through a transaction that writes, and a read lock on sharedByte through every transaction.
const reservedByte, sharedByte = pendingByte + 1, pendingByte + 2

func TestKnownIssuesOfSQLiteClaims(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount("--spool-dir", t.TempDir())
	f.runInDirectory("live-journal", testReaderRollsBackLiveJournal)
	f.runInDirectory("overlapping-readers", testReadersProlongClaim)
	f.runInDirectory("torn-backup", testBackupIsStoredAfterFirstPage)
	f.runInDirectory("previous-name", testRenameToPreviousNameOfDatabase)
	f.runInDirectory("unstored-rollback-database", testUnstoredRollbackDatabaseOnSecondMount)
	f.runInDirectory("rename-elsewhere", testRenameOfDatabaseOnOtherMount)
	f.runInDirectory("encrypted", testEncryptedDatabaseOnSecondMount)
	f.runInDirectory("sweep-after-lost-response", testSweepAfterUnknownOutcome)
}

// beginRollbackTransaction takes SQLite's locks on "db", and stores its journal.
func (f fixture) beginRollbackTransaction() (database *os.File) {
	f.Helper()
	database = f.open("db", os.O_RDWR|os.O_CREATE)
	f.check(errors.Join(lockByte(database, unix.F_RDLCK, sharedByte), lockByte(database, unix.F_WRLCK, reservedByte)))
	journal := f.open("db-journal", os.O_RDWR|os.O_CREATE)
	f.write(journal, "journal")
	f.check(journal.Close())
	return database
}

func (f fixture) endRollbackTransaction(database *os.File) {
	f.Helper()
	f.check(os.Remove(f.getPath("db-journal")))
	f.check(unix.FcntlFlock(database.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
}

// The reader sees a journal and no lock of reservedByte, so it takes the exclusive lock and restores the journal's pages.
func testReaderRollsBackLiveJournal(f fixture) {
	other := f.startOwnMount()
	f.put("db", []byte(rollbackHeader+"before"))
	writer := f.beginRollbackTransaction()
	f.write(writer, rollbackHeader+"commit")
	f.check(writer.Sync())
	reader := other.open("db", os.O_RDWR)
	err := errors.Join(lockByte(reader, unix.F_RDLCK, sharedByte), lockByte(reader, unix.F_WRLCK, sharedByte))
	f.endRollbackTransaction(writer)
	if err == nil {
		_, err = reader.WriteString(rollbackHeader + "before")
		f.Logf("the rollback returned %v", errors.Join(err, reader.Sync()))
	}
	knownissue.Check(f.T, f.readStored("db") == rollbackHeader+"commit", "a reader on another mount does not roll back a commit")
}

func testReadersProlongClaim(f fixture) {
	f.put("db", []byte(rollbackHeader))
	other, reader := f.startOwnMount(), f.newAgent()
	writer := f.beginRollbackTransaction()
	f.checkCall(reader, systemCall{Operation: "process lock", Descriptor: f.openInAgent(reader, "db", unix.O_RDWR), Flags: unix.F_RDLCK, Offset: sharedByte, Length: 1}, 0)
	f.endRollbackTransaction(writer)
	f.check(lockByte(other.open("db", os.O_RDWR), unix.F_WRLCK, reservedByte))
	_, err := unix.Pwrite(int(other.open("db-journal", os.O_RDWR|os.O_CREATE).Fd()), []byte("journal"), 0)
	knownissue.Check(f.T, err == nil, "the claim of a transaction with a rollback journal ends with that transaction")
}

// SQLite's backup copies the header of its source, with a new schema cookie, before the other pages.
func testBackupIsStoredAfterFirstPage(f fixture) {
	previous := rollbackHeader + strings.Repeat("a", 8192)
	f.put("db", []byte(previous))
	database := f.open("db", os.O_RDWR)
	f.check(lockByte(database, unix.F_WRLCK, reservedByte))
	f.write(database, walHeader+strings.Repeat("b", 4096-len(walHeader)))
	knownissue.Check(f.T, f.readStored("db") == previous, "the store has no mixture of two databases during a backup")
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

func TestKnownIssueShutdownWaitsForKilledWritersUploads(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	spoolDirectory := t.TempDir()
	f := startCluster(t).startMount("--timeout=1s", "--spool-dir", spoolDirectory)
	keys := f.killWriterDuringHeldUploads()
	defer f.clearFaults()
	f.mount.Signal(syscall.SIGTERM)
	isSaved := false
	for deadline := time.Now().Add(10 * time.Second); !isSaved && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		savedNames, err := filepath.Glob(filepath.Join(spoolDirectory, "ringcache-unstored-*"))
		f.check(err)
		isSaved = len(savedNames) >= len(keys)
	}
	knownissue.Check(t, isSaved, "a shutdown saves the files of a killed writer within 10 times --timeout")
}
