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

func TestFailedRenameRemovesOnlyItsCopies(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.runInDirectory("late-marker-copy", func(f fixture) { f.checkMarkerAfterFault(emulator.FaultApplyLate, 0) })
	f.runInDirectory("equal-write-of-destination", testFailedRenameKeepsEqualWrite)
	f.runInDirectory("rewritten-marker", testFailedRenameKeepsFilesOfRewrittenMarker)
	f.runInDirectory("unknown-outcome-of-file", testRenameAfterUnappliedCopy)
}

func TestKnownIssuesOfInterruptedRenames(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.runInDirectory("equal-write-in-same-second", testEqualWriteInSecondOfCopy)
	f.runInDirectory("two-failed-deletes", testTwoRenamesWithTwoFailedDeletes)
}

func TestOneOfTwoInterruptedRenamesSucceeds(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.runInDirectory("failed-delete", testTwoRenamesWithFailedDelete)
	f.runInDirectory("rewritten-source", testTwoRenamesOfRewrittenSource)
}

// With SSE-KMS, a copy has another ETag than its source.
func TestLostMarkerCopyResponseWithKMS(t *testing.T) {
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
	if f.readStored("out/_SUCCESS") != absent {
		f.checkStored("out/part", "x")
	}
}

// failRename calls write while the rename of tmp to out waits for its copy of failedName, which the store then refuses.
func (f fixture) failRename(failedName string, write func()) {
	_, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultError, Status: 403, Prefix: f.getObjectPath("out/" + failedName), Operations: []string{"CopyObject"},
	})
	f.check(err)
	finish := f.startRename("tmp", "out", "CopyObject", "out/"+failedName)
	write()
	f.checkError(finish(), syscall.EACCES)
}

func testFailedRenameKeepsEqualWrite(f fixture) {
	f.put("tmp/config", []byte("x"))
	f.put("tmp/_SUCCESS", nil)
	f.failRename("_SUCCESS", func() {
		waitForNextSecond()
		f.put("out/config", []byte("x"))
	})
	f.checkStored("out/config", "x")
}

func testFailedRenameKeepsFilesOfRewrittenMarker(f fixture) {
	for _, key := range []string{"tmp/d/part", "tmp/d/_SUCCESS", "tmp/_SUCCESS"} {
		f.put(key, []byte("x"))
	}
	f.failRename("_SUCCESS", func() { f.put("out/d/_SUCCESS", []byte("other")) })
	f.checkStored("out/d/_SUCCESS", "other")
	f.checkStored("out/d/part", "x")
}

func testRenameAfterUnappliedCopy(f fixture) {
	f.put("tmp/a", []byte("x"))
	f.put("tmp/b", []byte("x"))
	f.addKeyFault(emulator.FaultError, 0, "CopyObject", "out/b")
	f.checkError(syscall.Rename(f.getPath("tmp"), f.getPath("out")), syscall.EIO)
	f.clearFaults()
	f.check(syscall.Rename(f.getPath("tmp"), f.getPath("out")))
	f.checkNames("out", "a", "b")
}

func testEqualWriteInSecondOfCopy(f fixture) {
	f.put("tmp/config", []byte("x"))
	f.put("tmp/_SUCCESS", nil)
	waitForNextSecond()
	f.failRename("_SUCCESS", func() { f.put("out/config", []byte("x")) })
	knownissue.CheckRace(f.T, f.readStored("out/config") == "x", "a failed rename keeps an equal write in the second of its copy")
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
	f.checkError(<-result, syscall.EIO)
	f.checkStored("job", "2")
	f.checkStored("second", "1")
}

func testTwoRenamesWithFailedDelete(f fixture) {
	if firstErr, secondErr := f.renameTwiceWithFailedDelete(false); (firstErr == nil) == (secondErr == nil) {
		f.Fatalf("the renames returned %v and %v, expected one success", firstErr, secondErr)
	}
}

func testTwoRenamesWithTwoFailedDeletes(f fixture) {
	firstErr, secondErr := f.renameTwiceWithFailedDelete(true)
	knownissue.CheckRace(f.T, firstErr != nil || secondErr != nil, "only one of two renames of a file succeeds after two failed DELETEs")
}

// The first DELETE gets 500 and is not applied, while the second waits for it in the worker.
func (f fixture) renameTwiceWithFailedDelete(losesSecondResponse bool) (firstErr, secondErr error) {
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
	if losesSecondResponse {
		f.addKeyFault(emulator.FaultLoseResponse, 1, "DeleteObject", "job")
	}
	f.check(f.control.RemoveFault(f.Context(), deleteHoldID))
	return <-firstResult, <-secondResult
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

func TestOwnAppendLeavesDirectoryTime(t *testing.T) {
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
	f.checkOlder("step-1", "step-2")
	f.runShell("echo again > step-1/metrics; mv step-1 renamed")
	f.checkOlder("renamed", "step-2")

	f.runShell("echo equal > step-2/metrics")
	previous := f.getModificationTime("step-2")
	waitForNextSecond()
	f.put("step-2/metrics", []byte("equal\n"))
	if current := f.getModificationTime("step-2"); !current.After(previous) {
		t.Errorf("after another client's write of the same bytes the time is %v, expected a later one than %v", current, previous)
	}
}
