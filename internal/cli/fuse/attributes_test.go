//go:build fuse

package fuse_test

import (
	"os"
	"path/filepath"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

func (f fixture) getModificationTime(key string) time.Time {
	f.Helper()
	info, err := os.Stat(f.getPath(key))
	f.check(err)
	return info.ModTime()
}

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
	f.runShell("mkdir -p renamed/e; rm -r renamed")
	f.runShell("echo a > d/f; echo b >> d/f; cat d/f; ls d; echo > d/e/f")
	expectedInner := f.getModificationTime("d/e")
	f.runShell("mv d renamed")
	f.checkEqual("the time of a renamed subdirectory", f.getModificationTime("renamed/e").String(), expectedInner.String())
	f.checkEqual("the time after no change of its entries", f.getModificationTime("renamed").String(), expected.String())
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
		{func() { f.put("old/f", []byte("overwritten")) }, false},
		{func() { f.put("old/g", nil) }, true},
		{func() { f.put("old/h", nil) }, true},
		{func() { f.put("old/d/f", nil) }, true},
		{func() { f.put("old/d/g", nil) }, false},
		{func() { remove("old/g") }, true},
		{func() { remove("old/h"); f.put("old/i", nil) }, true},
	} {
		step.change()
		current := checkTime("old", index >= 2)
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

// The directory has 1,001 files.
func testTimeOfLargeDirectory(f fixture) {
	f.getModificationTime("large-directory")
	f.open("large-directory", os.O_RDONLY)
	time.Sleep(20 * time.Millisecond)
	reference := filepath.Join(f.TempDir(), "reference")
	f.check(os.WriteFile(reference, nil, 0o644))
	f.runShell(`test "$(find large-directory -maxdepth 0 -newer ` + reference + `)"`)
	f.runShell("tar --exclude='large-directory/*' -cf " + reference + " large-directory")
}

func testDeletionBeforeFirstStat(f fixture) {
	f.put("d/kept", nil)
	f.put("d/deleted", nil)
	time.Sleep(1100 * time.Millisecond) // Last-Modified is in seconds.
	startedAt := time.Now()
	f.check(f.client.Delete(f.Context(), f.getObjectPath("d/deleted")))
	knownissue.Check(f.T, !f.getModificationTime("d").Before(startedAt), "a directory is no older than another client's deletion in it")
}

// Each checkpoint has 1,001 files, and a listing returns the newer one first.
func testRotationOfLargeCheckpoints(f fixture) {
	f.runShell("echo > large-checkpoints/step-1000/done")
	newer, older := f.getModificationTime("large-checkpoints/step-1000"), f.getModificationTime("large-checkpoints/step-900")
	knownissue.Check(f.T, older.Before(newer), "directories with 1,000 entries or more sort by the times of their changes")
}
