//go:build fuse

package fuse_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func (f fixture) getModificationTime(key string) time.Time {
	f.Helper()
	info, err := os.Stat(f.getPath(key))
	f.check(err)
	return info.ModTime()
}

// waitForNextSecond gives the following writes a later Last-Modified than the preceding ones.
func waitForNextSecond() { time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) }

func testDirectoryTimes(f fixture) {
	for _, script := range []string{"mkdir d", "echo > d/f", "mv d/f d/g", "mv d/g g", "mv g d/g", "rm d/g", "mkdir d/e", "rmdir d/e"} {
		startedAt := time.Now()
		f.runShell(script)
		if changedAt := f.getModificationTime("d"); changedAt.Before(startedAt) {
			f.Fatalf("after %q the time of d is %v, expected at least %v", script, changedAt, startedAt)
		}
	}
	f.runShell("echo > d/f; mkdir d/e")
	expected := f.getModificationTime("d")
	waitForNextSecond()
	f.runShell("mkdir -p renamed/e; rm -r renamed")
	f.runShell("echo a > d/f; echo b >> d/f; cat d/f; ls d; echo > d/e/f")
	expectedInner := f.getModificationTime("d/e")
	waitForNextSecond()
	f.runShell("mv d renamed")
	f.checkEqual("the time of a renamed subdirectory", f.getModificationTime("renamed/e").String(), expectedInner.String())
	f.checkEqual("the time after no change of its entries", f.getModificationTime("renamed").String(), expected.String())
}

// The stat of a directory dates its subdirectories by listing them.
func TestStatIsNotTheFirstListingOfSubdirectories(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	f.putDirectly("parent/d/e/a", "x")
	f.getModificationTime("parent")
	f.putDirectly("parent/d/e/b", "x")
	f.putDirectly("parent/d/f", "x")
	f.checkNames("parent/d", "e/", "f")
	f.checkNames("parent/d/e", "a", "b")
}

func testTimeOfDirectoryChangedElsewhere(f fixture) {
	f.put("old/f", nil)
	f = f.startOwnMount()
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) // Last-Modified is in seconds.
	startedAt := time.Now().Truncate(time.Second)
	checkTime := func(key string, isExpectedNew bool) time.Time {
		f.Helper()
		modifiedAt := f.getModificationTime(key)
		if isNew := !modifiedAt.Before(startedAt); isNew != isExpectedNew {
			f.Fatalf("the time of %s is %v, expected that it is before %v: %t", key, modifiedAt, startedAt, !isExpectedNew)
		}
		return modifiedAt
	}
	f.put("with-file/f", nil)
	f.put("with-subdirectory/a/b/f", nil)
	checkTime("with-file", true)
	checkTime("with-subdirectory", true)
	previous := checkTime("old", false)

	remove := func(key string) { f.check(f.client.Delete(f.Context(), f.getObjectPath(key))) }
	for index, step := range []struct {
		change        func()
		shouldAdvance bool
	}{
		{func() {}, false},
		{func() { f.put("old/f", []byte("overwritten")) }, true},
		{func() { f.put("old/g", nil) }, true},
		{func() { f.put("old/h", nil) }, true},
		{func() { f.put("old/d/f", nil) }, true},
		{func() { f.put("old/d/g", nil) }, false},
		{func() { remove("old/g") }, true},
		{func() { remove("old/h"); f.put("old/i", nil) }, true},
	} {
		step.change()
		current := checkTime("old", index >= 1)
		if current.After(previous) != step.shouldAdvance {
			f.Fatalf("after step %d the time went from %v to %v, expected that it advances: %t", index, previous, current, step.shouldAdvance)
		}
		previous = current
	}
}

// The mount has seen the older checkpoint before another client finished it. A rotation deletes all but the latest.
func testRotationAcrossMounts(f fixture) {
	remove := func(key string) { f.check(f.client.Delete(f.Context(), f.getObjectPath(key))) }
	finishers := map[string]func(directory string){
		"renamed":      func(directory string) { f.put(directory+"model", nil); remove(directory + "temporary") },
		"added":        func(directory string) { f.put(directory+"model", nil) },
		"subdirectory": func(directory string) { f.put(directory+"rank/model", nil) },
		"deleted":      func(directory string) { remove(directory + "temporary") },
	}
	for _, step := range []string{"/older/", "/newer/"} {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) // Last-Modified is in seconds.
		for run, finish := range finishers {
			f.put(run+step+"config", nil)
			f.put(run+step+"temporary", nil)
			if step == "/older/" {
				f.getModificationTime(run + step)
			}
			finish(run + step)
		}
	}
	for run := range finishers {
		if newer, older := f.getModificationTime(run+"/newer"), f.getModificationTime(run+"/older"); !older.Before(newer) {
			f.Errorf("%s: the older checkpoint has the time %v, expected one before the newer's %v", run, older, newer)
		}
	}
}

// The directory has 10,001 files from 2024. Its time follows the present, except for the thread that has it open.
func testTimeOfLargeDirectory(f fixture) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	f = f.startMount()
	f.open("large-directory", os.O_RDONLY)
	first := f.getModificationTime("large-directory")
	const delay = 20 * time.Millisecond
	time.Sleep(delay)
	f.checkEqual("the time for the opener", f.getModificationTime("large-directory").String(), first.String())
	reference := filepath.Join(f.TempDir(), "reference")
	f.check(errors.Join(os.WriteFile(reference, nil, 0o644), os.Chtimes(reference, first, first.Add(delay-time.Millisecond))))
	f.runShell(`test "$(find large-directory -maxdepth 0 -mmin -5 -newer ` + reference + `)"`)
	f.runShell("tar --exclude='large-directory/*' -cf " + reference + " large-directory")
}

// The sample of the directory is from 2024 and lacks its newest file, so its time precedes that of the smaller directory.
func testRotationOfLargeDirectoryKeepsCopy(f fixture) {
	f = f.startMount()
	f.put("small-directory/model", nil)
	f.put("large-directory/~model", []byte("x"))
	f.runShell(`rm "$(ls -dt small-directory large-directory | tail -n 1)/~model"`)
	f.checkCopyCount("large-directory/~model", 1)
}

func testDeletionBeforeFirstStat(f fixture) {
	f.put("d/kept", nil)
	f.put("d/deleted", nil)
	time.Sleep(1100 * time.Millisecond) // Last-Modified is in seconds.
	startedAt := time.Now()
	f.check(f.client.Delete(f.Context(), f.getObjectPath("d/deleted")))
	knownissue.Check(f.T, !f.getModificationTime("d").Before(startedAt), "a directory is no older than another client's deletion in it")
}

// The job has shrunk from 65 ranks to one.
func testRotationAcrossSamplingLimit(f fixture) {
	for rank := range 65 {
		f.put(fmt.Sprint("step-9/rank-", rank, "/model"), nil)
	}
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) // Last-Modified is in seconds.
	f.put("step-10/rank-0/model", nil)
	newer, older := f.getModificationTime("step-10"), f.getModificationTime("step-9")
	knownissue.Check(f.T, older.Before(newer), "a sampled directory is older than a smaller one that has followed it")
}

// The mount cannot order step-9, which it samples. The victims are at several depths, and one is moved into step-9 first.
func testMisorderedRotationKeepsCopy(f fixture) {
	f = f.startOwnMount()
	for rank := range 65 {
		f.put(fmt.Sprint("step-9/rank-", rank, "/model"), nil)
	}
	for _, key := range []string{"a/before-stat", "a/b/step-10/model", "c/step-11", "step-12/model", "step-13/model", "step-14"} {
		f.put(key, []byte("x"))
	}
	f.runShell(`rm a/before-stat
		victims=$(ls -dt step-* a/b/step-* c/step-* | tail -n +2 | grep -v -e step-12 -e step-13)
		mv step-12 removed && mv step-13 step-9/removed && rm -r $victims removed step-9/removed step-9/rank-1`)
	f.checkStored("step-9/rank-0/model", "")
	var copies []string
	for _, entry := range clustertest.ListTrash(f, f.cluster, f.prefix) {
		f.checkEqual("the reason for the copy of "+string(entry.Path), entry.Reason, "misordered")
		copies = append(copies, string(entry.Path[len(f.prefix):]))
	}
	f.checkEqual("the trash", fmt.Sprint(copies), "[a/b/step-10/model c/step-11 removed/model step-13/model step-14]")
}

// checkRotation requires that step-10 is newer than step-9 in run, in either order of the stats.
func (f fixture) checkRotation(run string) {
	f.Helper()
	for range 2 {
		newer, older := f.getModificationTime(run+"/step-10"), f.getModificationTime(run+"/step-9")
		if laterNewer := f.getModificationTime(run + "/step-10"); !older.Before(newer) || !older.Before(laterNewer) {
			f.Errorf("%s: step-9 has the time %v, expected one before step-10's %v and %v", run, older, newer, laterNewer)
			return
		}
	}
	f.runShell(fmt.Sprintf(`test "$(ls -t %s | head -n 1)" = step-10`, run))
}

func testRotationAfterRemount(f fixture) {
	for _, step := range []string{"step-9", "step-10"} {
		f.putDirectly("run/"+step+"/model", "x")
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) // Last-Modified is in seconds.
	}
	f.check(f.client.SyncPrefix(f.Context(), f.prefix))
	f.startOwnMount().checkRotation("run")
}

func testStatWithFailedListing(f fixture) {
	f = f.startOwnMount("--timeout=1s")
	f.put("step-9/model", nil)
	expected := f.getModificationTime("step-9")
	directory := f.open("step-9", os.O_RDONLY)
	f.addFault(emulator.FaultError, 0, "ListObjectsV2")
	f.check(f.client.SyncPrefix(f.Context(), f.prefix))
	_, err := directory.Stat()
	f.checkError(err, syscall.EIO)
	f.clearFaults()
	f.checkEqual("the time after the outage", f.getModificationTime("step-9").String(), expected.String())
}

// The unreadable subdirectory may be new, so its parent must not seem old.
func testStatAboveDeniedSubdirectory(f fixture) {
	f.putDirectly("run/secret/f", "x")
	_, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultError, Status: 403, Prefix: f.getObjectPath("run/secret/"), Operations: []string{"ListObjectsV2"},
	})
	f.check(errors.Join(err, f.client.SyncPrefix(f.Context(), f.prefix)))
	f = f.startOwnMount()
	for range 2 {
		startedAt := time.Now()
		if modifiedAt := f.getModificationTime("run"); modifiedAt.Before(startedAt.Add(-time.Millisecond)) {
			f.Fatalf("the time of run is %v, expected about %v", modifiedAt, startedAt)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestTimesOfLargeDirectories(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	fileCounts := map[string]int{"two-pages": 1001, "too-many-files": 10001}
	datasets := []string{"prefix=large-directory/,count=10001,size=1"}
	for run, count := range fileCounts {
		for _, step := range []string{"step-9", "step-10"} {
			datasets = append(datasets, fmt.Sprintf("prefix=%s/%s/,count=%d,size=1", run, step, count))
		}
	}
	f := startCluster(t, datasets...)
	testTimeOfLargeDirectory(f)
	testRotationOfLargeDirectoryKeepsCopy(f)
	writer, reader := f.startMount(), f.startMount()
	for _, step := range []string{"/step-9/", "/step-10/"} {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) // Last-Modified is in seconds.
		// The first sorts after the other files, and the second before them.
		writer.runShell("echo > two-pages" + step + "~done; echo > too-many-files" + step + "+done")
		for rank := range 65 {
			writer.putDirectly(fmt.Sprint("too-many-subdirectories", step, "rank-", rank, "/model"), "x")
		}
	}
	f.check(f.client.SyncPrefix(f.Context(), writer.prefix))
	for _, run := range []string{"two-pages", "too-many-files", "too-many-subdirectories"} {
		writer.checkRotation(run)
		reader.checkRotation(run)
	}
	expected := reader.getModificationTime("two-pages/step-9")
	f.checkEqual("the time of an unchanged directory", reader.getModificationTime("two-pages/step-9").String(), expected.String())
	reader.runShell("tar -cf " + filepath.Join(t.TempDir(), "archive") + " too-many-subdirectories")
}
