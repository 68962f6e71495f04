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
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestKnownIssuesOfWALClaims(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount("--spool-dir", t.TempDir())
	f.runInDirectory("previous-holder", testPreviousHolderDeletesLog)
	f.runInDirectory("swept-claim", testSweptClaimOfOnlyMount)
	f.runInDirectory("unstored-database", testUnstoredDatabaseOnSecondMount)
	f.runInDirectory("renamed-directory", testRenamedDatabaseOnSecondMount)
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
func (f fixture) connectAndExpireClaim() (connection *agent, log int) {
	f.Helper()
	f.put("db", []byte(walHeader))
	connection = f.newAgent()
	database := f.openInAgent(connection, "db", unix.O_RDWR)
	f.checkCall(connection, systemCall{Operation: "process lock", Descriptor: database, Flags: unix.F_WRLCK, Offset: pendingByte, Length: 1}, 0)
	log = f.openInAgent(connection, "db-wal", unix.O_RDWR|unix.O_CREAT)
	f.writeInAgent(connection, log, "first")
	f.mount.Pause()
	defer f.mount.Resume()
	time.Sleep(native.ClaimValidity + time.Second)
	f.deleteClaims()
	return connection, log
}

// With locking_mode=EXCLUSIVE, SQLite takes no further lock before its close deletes the log.
func testPreviousHolderDeletesLog(f fixture) {
	other := f.startOwnMount()
	f.connectAndExpireClaim()
	_, log, _ := other.connectInWALMode("db")
	other.write(log, "second")
	f.check(log.Sync())
	f.Logf("the unlink returned %v", os.Remove(f.getPath("db-wal")))
	knownissue.Check(f.T, f.readStored("db-wal") == "second", "a mount that has lost the claim does not delete the log of its successor")
}

func testSweptClaimOfOnlyMount(f fixture) {
	connection, log := f.connectAndExpireClaim()
	result := f.callAgent(connection, systemCall{Operation: "fsync", Descriptor: log})
	knownissue.Check(f.T, result.Errno == 0, "a mount stores its commits after a pause during which no other mount opened the database")
}

// With synchronous=OFF, SQLite does not sync a new database. A connection on the other mount creates the file, and finds it empty.
func testUnstoredDatabaseOnSecondMount(f fixture) {
	other, database := f.startOwnMount(), f.open("db", os.O_RDWR|os.O_CREATE)
	f.check(lockByte(database, unix.F_WRLCK, pendingByte))
	f.write(database, walHeader)
	if reader, err := os.OpenFile(other.getPath("db"), os.O_RDWR|os.O_CREATE, 0o644); err == nil {
		f.Logf("the reader got %v", errors.Join(lockByte(reader, unix.F_RDLCK, pendingByte), reader.Close()))
	}
	f.Logf("the writer's close returned %v", database.Close())
	knownissue.Check(f.T, f.readStored("db") == walHeader, "a reader on another mount does not displace a new database in WAL mode")
}

func testRenamedDatabaseOnSecondMount(f fixture) {
	other := f.startOwnMount()
	f.put("run/db", []byte(walHeader))
	f.connectInWALMode("run/db")
	isRefused := os.Rename(f.getPath("run"), f.getPath("renamed")) != nil ||
		errors.Is(lockByte(other.open("renamed/db", os.O_RDWR), unix.F_RDLCK, pendingByte), syscall.EAGAIN)
	knownissue.Check(f.T, isRefused, "an open database in WAL mode has one mount after the rename of its directory")
}

// SQLite's VFS unix-excl takes only this lock, which omits pendingByte.
func testProcessLockOfUnixExcl(f fixture) {
	other := f.startOwnMount()
	f.put("db", []byte(walHeader))
	f.check(unix.FcntlFlock(f.open("db", os.O_RDWR).Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: pendingByte + 2, Len: 510}))
	err := lockByte(other.open("db", os.O_RDWR), unix.F_RDLCK, pendingByte)
	knownissue.Check(f.T, errors.Is(err, syscall.EAGAIN), "a database in WAL mode that is open with unix-excl has one mount")
}

func testConnectionAfterFailedRelease(f fixture) {
	f.put("db", []byte(walHeader))
	database := f.open("db", os.O_RDWR)
	f.check(lockByte(database, unix.F_RDLCK, pendingByte))
	_, err := f.control.AddFault(f.Context(), emulator.Fault{Kind: emulator.FaultError, Status: 503, Prefix: claimPrefix, Operations: []string{"DeleteObject"}})
	f.check(err)
	f.check(database.Close())
	f.clearFaults()
	err = lockByte(f.open("db", os.O_RDWR), unix.F_RDLCK, pendingByte)
	knownissue.Check(f.T, err == nil, "a claim whose release has failed does not refuse its own mount")
}

// The counterpart of TestDroppedContent/exit-in-outage, for files that are not commit markers.
func TestKnownIssueKilledWriterWaitsForEachUpload(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount("--timeout=1s", "--spool-dir", t.TempDir())
	job := f.newAgent()
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		f.writeInAgent(job, f.openInAgent(job, key, createFlags), key)
	}
	f.addFault(emulator.FaultHoldRequest, 0, "PutObject")
	f.check(unix.Kill(job.pid, unix.SIGKILL))
	hasExited := false
	for deadline := time.Now().Add(10 * time.Second); !hasExited && time.Now().Before(deadline); {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(job.processFile), Events: unix.POLLIN}}, 100)
		hasExited = readyCount == 1
	}
	f.clearFaults()
	job.exit()
	knownissue.Check(t, hasExited, "a killed writer exits within 10 times --timeout while the store holds its uploads")
}
