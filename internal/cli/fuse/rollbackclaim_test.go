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
)

// SQLite holds reservedByte through a transaction that writes, and a read lock on sharedByte through every transaction.
const reservedByte, sharedByte = pendingByte + 1, pendingByte + 2

func TestTransactionsWithRollbackJournal(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount("--spool-dir", t.TempDir())
	f.runInDirectory("live-journal", testReaderRollsBackLiveJournal)
	f.runInDirectory("overlapping-readers", testReadersProlongClaim)
	f.runInDirectory("torn-backup", testBackupIsStoredAfterFirstPage)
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
	f.checkStored("db", rollbackHeader+"commit")
	f.checkError(err, syscall.EAGAIN)
}

// The claim ends with its transaction, although a reader on that mount still has a lock.
func testReadersProlongClaim(f fixture) {
	f.put("db", []byte(rollbackHeader))
	other, reader := f.startOwnMount(), f.newAgent()
	writer := f.beginRollbackTransaction()
	f.checkCall(reader, systemCall{Operation: "process lock", Descriptor: f.openInAgent(reader, "db", unix.O_RDWR), Flags: unix.F_RDLCK, Offset: sharedByte, Length: 1}, 0)
	f.endRollbackTransaction(writer)
	f.check(lockByte(other.open("db", os.O_RDWR), unix.F_WRLCK, reservedByte))
	_, err := unix.Pwrite(int(other.open("db-journal", os.O_RDWR|os.O_CREATE).Fd()), []byte("journal"), 0)
	f.check(err)
}

// SQLite's backup copies the header of its source, with a new schema cookie, before the other pages.
func testBackupIsStoredAfterFirstPage(f fixture) {
	previous := rollbackHeader + strings.Repeat("a", 8192)
	f.put("db", []byte(previous))
	database := f.open("db", os.O_RDWR)
	f.check(lockByte(database, unix.F_WRLCK, reservedByte))
	f.write(database, walHeader+strings.Repeat("b", 4096-len(walHeader)))
	f.checkStored("db", previous)

	// With synchronous=OFF, only the downgrade of the lock ends the backup. Other mounts must then see that it is in WAL mode.
	f.write(database, strings.Repeat("b", 8192))
	f.check(lockByte(database, unix.F_RDLCK, sharedByte))
	f.checkStored("db", walHeader+strings.Repeat("b", 3*4096-len(walHeader)))
}
