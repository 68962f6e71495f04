//go:build fuse

package fuse_test

import (
	"fmt"
	"os"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// A file that is open for writing keeps the inode number of its path and version through a rename.
func testInodeNumberAfterRotation(f fixture) {
	const maxAttemptCount = 50
	stat := func(key string) os.FileInfo {
		info, err := os.Stat(f.getPath(key))
		f.check(err)
		return info
	}
	for attempt := range maxAttemptCount {
		key := fmt.Sprint("log-", attempt)
		f.put(key, []byte("header"))
		original, writer := stat(key), f.open(key, os.O_RDWR)
		f.check(os.Rename(f.getPath(key), f.getPath(key+".1")))
		f.put(key, []byte("header"))
		current, rotated := stat(key), stat(key+".1")
		f.check(writer.Close())
		// The two versions have one fingerprint only if they were stored in the same second.
		if current.ModTime().Equal(original.ModTime()) {
			knownissue.Check(f.T, !os.SameFile(current, rotated), "a renamed file and the new file at its old path have different inode numbers")
			return
		}
	}
	f.Fatalf("none of %d attempts stored both versions in the same second", maxAttemptCount)
}
