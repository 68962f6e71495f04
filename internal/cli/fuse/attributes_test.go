//go:build fuse

package fuse_test

import (
	"os"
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
	startedAt := time.Now()
	f.put("d/f", nil)
	knownissue.Check(f.T, f.getModificationTime("d").After(startedAt.Add(-time.Second)), "a directory is no older than another client's file in it")
}
