//go:build fuse

package fuse_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestDirectoryTimesFollowTheStore(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.runInDirectory("rewritten-directory", testTimeOfRewrittenDirectory)
	f.runInDirectory("seconds-after-remount", testSecondsAfterRemount)
	f.runInDirectory("rename-without-stat", testTimesAfterRenameWithoutStat)
	f.runInDirectory("repeated-stat", testRepeatedStatListsNoSubdirectory)
}

func testRepeatedStatListsNoSubdirectory(f fixture) {
	f.put("run/step-1/model", nil)
	expected := f.getModificationTime("run")
	_, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultError, Prefix: f.getObjectPath("run/step-1/"), Operations: []string{"ListObjectsV2"},
	})
	f.check(err)
	f.checkEqual("the time of run", f.getModificationTime("run").String(), expected.String())
}

func (f fixture) checkOlder(older, newer string) {
	f.Helper()
	if olderAt, newerAt := f.getModificationTime(older), f.getModificationTime(newer); olderAt.Unix() >= newerAt.Unix() {
		f.Errorf("%s has the time %v, expected an earlier second than the %v of %s", older, olderAt, newerAt, newer)
	}
}

// Another client writes slot-0 again with the same names, after this mount's stat.
func testTimeOfRewrittenDirectory(f fixture) {
	keyByRun := map[string]string{"file": "model", "subdirectory": "rank-0/model", "renamed": "model"}
	for step, slot := range []string{"/slot-0/", "/slot-1/", "/slot-0/"} {
		waitForNextSecond()
		for run, key := range keyByRun {
			f.check(f.client.Delete(f.Context(), f.getObjectPath(run+slot+key)))
			f.put(run+slot+key, fmt.Append(nil, step))
			if step == 0 {
				f.getModificationTime(run + slot)
			}
		}
	}
	f.check(os.Rename(f.getPath("renamed"), f.getPath("destination")))
	for _, run := range []string{"file", "subdirectory", "destination"} {
		f.checkOlder(run+"/slot-1", run+"/slot-0")
	}
}

func (f fixture) writeTwoCheckpoints(run string) {
	for _, step := range []string{"/step-9/", "/step-10/"} {
		f.put(run+step+"rank-0/model", nil)
		waitForNextSecond()
	}
}

func testSecondsAfterRemount(f fixture) {
	f.writeTwoCheckpoints("run")
	f.startOwnMount().checkOlder("run/step-9", "run/step-10")
}

func testTimesAfterRenameWithoutStat(f fixture) {
	f.writeTwoCheckpoints("run")
	f.check(os.Rename(f.getPath("run"), f.getPath("renamed")))
	f.checkOlder("renamed/step-9", "renamed/step-10")
}

func TestKnownIssuesOfDirectoryTimes(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.runInDirectory("misordered-delete-elsewhere", testMisorderedDeleteElsewhere)
	f.runInDirectory("change-beyond-sample", testChangeBeyondSample)
	f.runInDirectory("rename-elsewhere", testTimesAfterRenameElsewhere)
	f.runInDirectory("append-elsewhere", testTimesAfterAppendElsewhere)
}

func testTimesAfterAppendElsewhere(f fixture) {
	f.writeTwoCheckpoints("run")
	f.runShell("echo accuracy >> run/step-9/rank-0/model")
	other := f.startOwnMount()
	isOrdered := other.getModificationTime("run/step-9").Before(other.getModificationTime("run/step-10"))
	knownissue.Check(f.T, isOrdered, "another mount's append to a file leaves the time of its directory")
}

func (f fixture) writeSampledDirectory(directory string) {
	for rank := range 65 {
		f.put(fmt.Sprintf("%s/rank-%02d/model", directory, rank), nil)
	}
}

// The mount orders the checkpoints, and another client deletes the one that seems older.
func testMisorderedDeleteElsewhere(f fixture) {
	f.writeSampledDirectory("step-9")
	waitForNextSecond()
	f.put("step-10/model", []byte("x"))
	if f.getModificationTime("step-10").Before(f.getModificationTime("step-9")) {
		f.check(f.client.Delete(f.Context(), f.getObjectPath("step-10/model")))
	}
	isKept := f.readStored("step-10/model") != absent || len(clustertest.ListTrash(f, f.cluster, f.prefix)) > 0
	knownissue.Check(f.T, isKept, "the newest checkpoint survives a rotation that deletes through another client")
}

func testChangeBeyondSample(f fixture) {
	for _, slot := range []string{"slot-0", "slot-1"} {
		f.writeSampledDirectory(slot)
		waitForNextSecond()
	}
	f.put("slot-0/rank-65/model", nil)
	newer, older := f.getModificationTime("slot-0"), f.getModificationTime("slot-1")
	knownissue.Check(f.T, older.Before(newer), "a new subdirectory after the first 64 advances the time of its parent")
}

func testTimesAfterRenameElsewhere(f fixture) {
	f.writeTwoCheckpoints("run")
	startedAt := time.Now().Truncate(time.Second)
	f.check(os.Rename(f.getPath("run"), f.getPath("renamed")))
	modifiedAt := f.startOwnMount().getModificationTime("renamed/step-9")
	knownissue.Check(f.T, modifiedAt.Before(startedAt), "a directory keeps its time when another mount renames its parent")
}
