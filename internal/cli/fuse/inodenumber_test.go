//go:build fuse

package fuse_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
)

func TestNewFileAndOpenFileHaveDistinctInodeNumbers(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	rename := func(f fixture, key string, _ *os.File) { f.check(os.Rename(f.getPath(key), f.getPath(key+".1"))) }
	unlink := func(f fixture, key string, _ *os.File) { f.check(os.Remove(f.getPath(key))) }
	replace := func(f fixture, key string, _ *os.File) {
		f.put(key+".new", []byte("other"))
		f.check(os.Rename(f.getPath(key+".new"), f.getPath(key)))
	}
	store := func(f fixture, _ string, file *os.File) {
		f.write(file, "changed")
		f.check(file.Sync())
	}
	for _, test := range []struct {
		name  string
		flags int
		steps []fileStep
	}{
		{"renamed-reader", os.O_RDONLY, []fileStep{rename}},
		{"unlinked-reader", os.O_RDONLY, []fileStep{unlink}},
		{"renamed-writer", os.O_RDWR, []fileStep{rename}},
		{"unlinked-writer", os.O_RDWR, []fileStep{unlink}},
		{"replaced-writer", os.O_RDWR, []fileStep{replace}},
		{"stored-writer", os.O_RDWR, []fileStep{store}},
		{"stored-and-renamed-writer", os.O_RDWR, []fileStep{store, rename}},
	} {
		f.runInDirectory(test.name, func(f fixture) { f.checkNewFileHasOwnInodeNumber(test.flags, test.steps) })
	}
}

type fileStep func(f fixture, key string, file *os.File)

// checkNewFileHasOwnInodeNumber opens a file with flags, runs steps, and stores the original fingerprint at its path again.
func (f fixture) checkNewFileHasOwnInodeNumber(flags int, steps []fileStep) {
	const maxAttemptCount = 50
	checkStat := func(info os.FileInfo, err error) os.FileInfo {
		f.Helper()
		f.check(err)
		return info
	}
	for attempt := range maxAttemptCount {
		key := fmt.Sprint("log-", attempt)
		f.put(key, []byte("header"))
		original, file := checkStat(os.Stat(f.getPath(key))), f.open(key, flags)
		for _, step := range steps {
			step(f, key, file)
		}
		f.put(key, []byte("header"))
		current := checkStat(os.Stat(f.getPath(key)))
		// The two versions have one fingerprint only if they were stored in the same second.
		if !current.ModTime().Equal(original.ModTime()) {
			continue
		}
		if !os.SameFile(original, checkStat(file.Stat())) {
			f.Fatal("the inode number of the open file has changed")
		}
		if os.SameFile(original, current) {
			f.Fatal("the open file and the new file at its path have the same inode number")
		}
		f.checkListedInodeNumber(current.Sys().(*syscall.Stat_t).Ino)
		f.check(file.Close())
		if !os.SameFile(current, checkStat(os.Stat(f.getPath(key)))) || !os.SameFile(current, checkStat(f.open(key, os.O_RDWR).Stat())) {
			f.Fatal("the inode number of the new file has changed")
		}
		return
	}
	f.Fatalf("none of %d attempts stored both versions in the same second", maxAttemptCount)
}

// checkListedInodeNumber requires an entry of the root whose d_ino, the first field of a linux_dirent64, is expected.
func (f fixture) checkListedInodeNumber(expected uint64) {
	f.Helper()
	buffer := make([]byte, 1<<16)
	length, err := syscall.ReadDirent(int(f.open(".", os.O_RDONLY).Fd()), buffer)
	f.check(err)
	if !bytes.Contains(buffer[:length], binary.NativeEndian.AppendUint64(nil, expected)) {
		f.Fatalf("no directory entry has the inode number %d", expected)
	}
}
