//go:build fuse

package fuse_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestKnownIssuesOfInterruptedRenames(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.runInDirectory("late-marker-copy", func(f fixture) { f.checkMarkerAfterFault(emulator.FaultApplyLate, 0) })
	f.runInDirectory("equal-write-of-destination", testFailedRenameKeepsEqualWrite)
	f.runInDirectory("failed-delete", testTwoRenamesWithFailedDelete)
	f.runInDirectory("rewritten-source", testTwoRenamesOfRewrittenSource)
}

// With SSE-KMS, a copy has another ETag than its source.
func TestKnownIssueLostMarkerCopyResponseWithKMS(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, EmulatorArguments: emulator.Settings{EncryptsWithKMS: true}.Arguments()})
	connectFixture(t, cluster).startMount().checkMarkerAfterFault(emulator.FaultLoseResponse, 1)
}

// addKeyFault injects kind into count requests of operation for key, or into all if count is 0. It returns the fault's ID.
func (f fixture) addKeyFault(kind emulator.FaultKind, count int64, operation, key string) int64 {
	f.Helper()
	id, err := f.control.AddFault(f.Context(), emulator.Fault{Kind: kind, Count: count, Operations: []string{operation}, Prefix: f.getObjectPath(key)})
	f.check(err)
	return id
}

func (f fixture) checkMarkerAfterFault(kind emulator.FaultKind, count int64) {
	f.put("tmp/part", []byte("x"))
	f.put("tmp/_SUCCESS", nil)
	id := f.addKeyFault(kind, count, "CopyObject", "out/_SUCCESS")
	f.Logf("the rename returned %v", syscall.Rename(f.getPath("tmp"), f.getPath("out")))
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	f.clearFaults()
	isConsistent := f.readStored("out/_SUCCESS") == absent || f.readStored("out/part") == "x"
	knownissue.Check(f.T, isConsistent, "a failed rename leaves no commit marker without its files")
}

func testFailedRenameKeepsEqualWrite(f fixture) {
	f.put("tmp/config", []byte("x"))
	f.put("tmp/_SUCCESS", nil)
	f.addKeyFault(emulator.FaultError, 0, "CopyObject", "out/_SUCCESS")
	finish := f.startRename("tmp", "out", "CopyObject", "out/_SUCCESS")
	waitForNextSecond()
	f.put("out/config", []byte("x"))
	f.checkError(finish(), syscall.EIO)
	knownissue.Check(f.T, f.readStored("out/config") == "x", "a failed rename keeps another client's write of the same bytes")
}

// startFileRename returns once the store has copied "job" to destination. The rename continues when the fault holdID is removed.
func (f fixture) startFileRename(destination string) (holdID int64, result <-chan error) {
	holdID = f.addKeyFault(emulator.FaultHoldResponse, 1, "CopyObject", destination)
	results := make(chan error, 1)
	go func() { results <- syscall.Rename(f.getPath("job"), f.getPath(destination)) }()
	f.check(f.control.WaitForFault(f.Context(), holdID, 1))
	return holdID, results
}

func testTwoRenamesOfRewrittenSource(f fixture) {
	other := f.startOwnMount()
	f.put("job", []byte("1"))
	holdID, result := f.startFileRename("first")
	f.check(syscall.Rename(other.getPath("job"), other.getPath("second")))
	f.put("job", []byte("2"))
	f.check(f.control.RemoveFault(f.Context(), holdID))
	knownissue.Check(f.T, <-result != nil || f.readStored("first") == "2", "only one rename moves a version whose name is written again")
}

// The first DELETE gets 500 and is not applied, while the second waits for it in the worker.
func testTwoRenamesWithFailedDelete(f fixture) {
	other := f.startOwnMount()
	f.put("job", []byte("x"))
	firstHoldID, firstResult := f.startFileRename("first")
	secondHoldID, secondResult := other.startFileRename("second")
	f.addKeyFault(emulator.FaultError, 1, "DeleteObject", "job")
	deleteHoldID := f.addKeyFault(emulator.FaultHoldRequest, 1, "DeleteObject", "job")
	f.check(f.control.RemoveFault(f.Context(), firstHoldID))
	f.check(f.control.WaitForFault(f.Context(), deleteHoldID, 1))
	f.check(f.control.RemoveFault(f.Context(), secondHoldID))
	time.Sleep(time.Second) // The store does not see a request that waits in the worker.
	f.check(f.control.RemoveFault(f.Context(), deleteHoldID))
	firstErr, secondErr := <-firstResult, <-secondResult
	knownissue.CheckRace(f.T, firstErr != nil || secondErr != nil, "only one of two renames of a file succeeds after a failed DELETE")
}

// The pause begins after the last check of the claims, and outlasts them.
func TestKnownIssueRenameIsPausedDuringDeletions(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount("--timeout=1m")
	other := f.startMount("--timeout=1m")
	f.put("job/a", []byte("x"))
	f.put("job/_SUCCESS", nil)
	id := f.addKeyFault(emulator.FaultHoldResponse, 1, "DeleteObject", "job/_SUCCESS")
	result := make(chan error, 1)
	go func() { result <- syscall.Rename(f.getPath("job"), f.getPath("first")) }()
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	f.mount.Pause()
	f.clearFaults()
	err := syscall.Rename(other.getPath("job"), other.getPath("second"))
	f.mount.Resume()
	knownissue.Check(t, <-result != nil || err != nil, "only one of two renames of a directory succeeds")
}

func TestKnownIssueAppendAdvancesDirectoryTime(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	for _, step := range []string{"step-1", "step-2"} {
		f.runShell("mkdir " + step + "; echo loss > " + step + "/metrics")
		f.getModificationTime(step)
		waitForNextSecond()
	}
	f.runShell("echo accuracy >> step-1/metrics")
	isOrdered := f.getModificationTime("step-1").Before(f.getModificationTime("step-2"))
	knownissue.Check(t, isOrdered, "this mount's append to a file leaves the time of its directory")
}
