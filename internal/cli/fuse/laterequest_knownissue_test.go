//go:build fuse

package fuse_test

import (
	"os"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// After deletePollDelay an unlink reports its DELETE as abandoned, and nothing withdraws that when the store answers it.
func TestKnownIssueTwoSlowUnlinksBlockALockFile(t *testing.T) {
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
	knownissue.CheckRace(t, createLock() == nil, "a lock file can be created again after two slow, successful deletes")
}

// The worker fails the last write, because a late DELETE names its ETag. The mount then finds its bytes in the store.
func TestKnownIssueCloseAcknowledgesARefusedRewrite(t *testing.T) {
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
	knownissue.Check(t, err != nil || f.readStored(key) == "rows", "a file whose close has succeeded survives a late DELETE")
}
