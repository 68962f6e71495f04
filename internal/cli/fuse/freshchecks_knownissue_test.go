//go:build fuse

package fuse_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// Each of these sequences succeeds on 0.2.0.
func TestKnownIssuesOfStricterChecks(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount("--spool-dir", t.TempDir())
	f.runInDirectory("reader-of-wal-index", testLockAfterRewriteOfWALIndex)
	f.runInDirectory("lock-in-outage", testLockOfOwnFileInOutage)
	f.runInDirectory("cached-file-in-outage", testCachedFileOnSecondMountInOutage)
	f.runInDirectory("reopen-after-rename", testReopenAfterRename)
}

func (f fixture) startStoreOutage() {
	_, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultError, Status: 503, Code: "ServiceUnavailable", Prefix: f.prefix,
	})
	f.check(err)
}

// A SQLite connection rewrites the index of a database in WAL mode if it sees no other lock, even with mode=ro.
func testLockAfterRewriteOfWALIndex(f fixture) {
	f.put("database-shm", []byte("index"))
	writer := f.open("database-shm", os.O_RDWR)
	reader := f.startOwnMount().open("database-shm", os.O_RDWR)
	f.write(reader, "rebuilt index")
	f.check(reader.Close())
	err := unix.FcntlFlock(writer.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	knownissue.Check(f.T, err == nil, "a read-only SQLite connection on another mount does not stop the only writer")
}

// SQLite repeats a failed lock of its index 100 times for one statement.
func testLockOfOwnFileInOutage(f fixture) {
	f = f.startOwnMount("--timeout=2s")
	f.setRule("", "--staleness=1s")
	index := f.open("database-shm", os.O_RDWR|os.O_CREATE)
	f.write(index, "index")
	f.startStoreOutage()
	time.Sleep(1500 * time.Millisecond) // The cached absence of the file expires.
	err := unix.FcntlFlock(index.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
	f.clearFaults()
	knownissue.Check(f.T, err == nil, "an open SQLite connection can lock its index in a store outage")
}

func testCachedFileOnSecondMountInOutage(f fixture) {
	second := f.startOwnMount("--timeout=2s")
	f.put("run/output/f", []byte("data"))
	f.checkMounted("run/output/f", "data")
	f.startStoreOutage()
	_, err := os.ReadFile(second.getPath("run/output/f"))
	knownissue.CheckRace(f.T, err == nil, "a file that one mount has read is readable on another as a store outage begins")
}

func testReopenAfterRename(f fixture) {
	f.put("input", []byte("data"))
	reader := f.open("input", os.O_RDONLY)
	f.check(os.Rename(f.getPath("input"), f.getPath("input.old")))
	content, _ := os.ReadFile(fmt.Sprint("/proc/self/fd/", reader.Fd()))
	knownissue.Check(f.T, string(content) == "data", "/proc/self/fd opens a file that its own mount has renamed")
}
