//go:build fuse

package fuse_test

import (
	"net/http"
	"os"
	"syscall"

	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// The emulator stores no tags. TestTaggedObjectOnMount in storetest covers tagged objects.
func testAppendWithUnreadableTags(f fixture) {
	f = f.startOwnMount("--timeout=5s")
	failTagRequests := func(status int) {
		f.clearFaults()
		_, err := f.control.AddFault(f.Context(), emulator.Fault{
			Kind: emulator.FaultError, Status: status, Prefix: f.prefix, Operations: []string{"GetObjectTagging"},
		})
		f.check(err)
	}
	f.put("log", []byte("a"))
	failTagRequests(http.StatusInternalServerError)
	file := f.open("log", os.O_WRONLY|os.O_APPEND)
	_, err := file.WriteString("x")
	f.checkError(err, syscall.EIO)
	f.checkError(file.Close(), syscall.EIO)
	f.checkStored("log", "a")

	f.put("denied", []byte("a"))
	failTagRequests(http.StatusForbidden)
	f.runShell("printf b >> denied")
	f.checkStored("denied", "ab")
	if count := f.countLogLines("cannot read the object's tags"); count != 1 {
		f.Fatalf("the mount logged %d warnings about unreadable tags, expected 1", count)
	}
}

// A removal downloads an open file first. The failure of GetObjectTagging shows that the append still sends that request.
func testTagCheckAfterFailedRemoval(f fixture) {
	f = f.startOwnMount("--timeout=5s")
	f.put("source", []byte("b"))
	for key, remove := range map[string]func(path string) error{
		"unlinked": syscall.Unlink,
		"replaced": func(path string) error { return syscall.Rename(f.getPath("source"), path) },
	} {
		f.put(key, []byte("a"))
		file := f.open(key, os.O_WRONLY|os.O_APPEND)
		for status, operations := range map[int][]string{
			http.StatusForbidden:           {"DeleteObject", "CopyObject"},
			http.StatusInternalServerError: {"GetObjectTagging"},
		} {
			_, err := f.control.AddFault(f.Context(), emulator.Fault{Kind: emulator.FaultError, Status: status, Prefix: f.prefix, Operations: operations})
			f.check(err)
		}
		f.checkError(remove(f.getPath(key)), syscall.EACCES)
		_, err := file.WriteString("x")
		f.checkError(err, syscall.EIO)
		f.checkError(file.Close(), syscall.EIO)
		f.clearFaults()
		f.checkStored(key, "a")
	}
}
