//go:build fuse

package fuse_test

import (
	"os"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// After deletePollDelay an unlink reports its DELETE as abandoned, although the owner still waits for the store.
func TestLockFileIsCreatedAfterTwoSlowUnlinks(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	const key, responseDelay = "lock", 2500 * time.Millisecond
	f := startCluster(t).startMount()
	createLock := func() error {
		file, err := os.OpenFile(f.getPath(key), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
		f.check(err)
		return file.Close()
	}
	for range 2 {
		f.check(createLock())
		_, err := f.control.AddFault(t.Context(), emulator.Fault{
			Kind: emulator.FaultHoldResponse, Delay: responseDelay, Count: 1, Prefix: f.getObjectPath(key), Operations: []string{"DeleteObject"},
		})
		f.check(err)
		answered := time.After(responseDelay + 500*time.Millisecond)
		f.check(os.Remove(f.getPath(key)))
		<-answered
	}
	if createLock() != nil {
		t.Error("expected that a lock file can be created again after two slow, successful deletes")
	}
}

// The worker fails the last write, because a late DELETE names each of its ETags.
func TestCloseDoesNotAcknowledgeARefusedRewrite(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	const key = "result"
	f := startCluster(t).startMount()
	writeFile := func() error { return os.WriteFile(f.getPath(key), []byte("rows"), 0o644) }
	for range 2 {
		f.check(writeFile())
		f.addFault(emulator.FaultApplyLate, 1, "DeleteObject")
		f.check(os.Remove(f.getPath(key)))
	}
	err := writeFile()
	f.clearFaults()
	if err == nil && f.readStored(key) != "rows" {
		t.Error("expected that a file whose close has succeeded survives a late DELETE")
	}
}

// The upload has failed, and its bytes are in the store with an ETag that a late DELETE names.
func TestCloseDoesNotAdoptAnUnsafeVersion(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	const key = "result"
	f := startCluster(t).startMount()
	writeFile := func() error { return os.WriteFile(f.getPath(key), []byte("rows"), 0o644) }
	f.check(writeFile())
	f.addFault(emulator.FaultApplyLate, 1, "DeleteObject")
	f.check(os.Remove(f.getPath(key)))
	f.addFault(emulator.FaultError, 0, "CompleteMultipartUpload")
	id, err := f.control.AddFault(t.Context(), emulator.Fault{Kind: emulator.FaultHoldRequest, Prefix: f.prefix, Operations: []string{"AbortMultipartUpload"}})
	f.check(err)
	written := make(chan error)
	go func() { written <- writeFile() }()
	f.check(f.control.WaitForFault(t.Context(), id, 1))
	f.putDirectly(key, "rows")
	f.check(f.control.RemoveFault(t.Context(), id))
	err = <-written
	if f.clearFaults(); err == nil && f.readStored(key) != "rows" {
		t.Error("a late DELETE has removed a file whose close has succeeded")
	}
}
