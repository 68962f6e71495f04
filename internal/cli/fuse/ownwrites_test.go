//go:build fuse

package fuse_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestOwnWrites(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.runInDirectory("replacement-after-own-overwrite", testReplacementAfterOwnOverwrite)
	f.runInDirectory("removal-of-multipart-copy", testRemovalOfMultipartCopy)
	f.runInDirectory("late-close", testTimesAfterLateClose)
}

func testTimesAfterLateClose(f fixture) {
	f.check(os.Mkdir(f.getPath("step-1"), 0o755))
	log, synced := f.open("step-1/log", os.O_CREATE|os.O_WRONLY), f.open("step-1/synced", os.O_CREATE|os.O_WRONLY)
	f.write(log, "x")
	waitForNextSecond()
	f.put("step-2/model", nil)
	waitForNextSecond()
	f.check(log.Close())
	f.checkOlder("step-1", "step-2")
	f.check(synced.Sync())
	f.write(synced, "x")
	f.check(synced.Close())
	f.checkOlder("step-1", "step-2")
	f.check(os.Rename(f.getPath("step-1"), f.getPath("renamed")))
	f.checkOlder("renamed", "step-2")

	// A new file under the same name does change the directory.
	f.runShell("rm renamed/log; printf x > renamed/log")
	f.checkOlder("step-2", "renamed")
}

// The first key of a subdirectory dates its parent, and has the ETag of this mount's overwrite again.
func testReplacementAfterOwnOverwrite(f fixture) {
	const key = "run/step-9/rank-0/model"
	f.writeTwoCheckpoints("run")
	f.check(os.WriteFile(f.getPath(key), []byte("config"), 0o644))
	waitForNextSecond()
	f.check(f.client.Delete(f.Context(), f.getObjectPath(key)))
	f.put(key, []byte("config"))
	f.put("run/step-9/rank-0/weights", []byte("newest"))
	isOrdered := f.getModificationTime("run/step-9").After(f.getModificationTime("run/step-10"))
	if !isOrdered {
		f.Error("step-9 is older than step-10, expected another client's replacement to advance its time")
	}
}

// The failed DELETE makes the worker send the copy to out/a as a multipart upload, which starts in a later second.
func testRemovalOfMultipartCopy(f fixture) {
	for _, key := range []string{"tmp/a", "tmp/_SUCCESS", "out/a"} {
		f.put(key, []byte("x"))
	}
	f.addKeyFault(emulator.FaultError, 1, "DeleteObject", "out/a")
	f.check(f.client.Delete(f.Context(), f.getObjectPath("out/a")))
	_, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultError, Status: 403, Prefix: f.getObjectPath("out/_SUCCESS"), Operations: []string{"CopyObject"},
	})
	f.check(err)
	finish := f.startRename("tmp", "out", "CreateMultipartUpload", "out/a")
	waitForNextSecond()
	f.checkError(finish(), syscall.EACCES)
	f.clearFaults()
	f.checkStored("out/a", absent)
}
