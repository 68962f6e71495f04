//go:build fuse

package fuse_test

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// delayListings makes the store take 1.5 s for every LIST under key.
func (f fixture) delayListings(key string) {
	f.Helper()
	_, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultHoldRequest, Delay: 1500 * time.Millisecond, Prefix: f.getObjectPath(key), Operations: []string{"ListObjectsV2"},
	})
	f.check(err)
}

// A name that the cache holds as absent may be a directory that was just written directly.
func testMissesDuringOutage(f fixture) {
	f = f.startOwnMount("--timeout=1s")
	f.put("present", []byte("x"))
	for _, kind := range []emulator.FaultKind{emulator.FaultDropRequest, emulator.FaultHoldRequest} {
		directory := string(kind)
		f.checkAbsent(directory)
		f.putDirectly(directory+"/part", "x")
		f.addFault(kind, 0, "ListObjectsV2")
		_, err := os.Stat(f.getPath(directory + "/part"))
		f.checkError(err, syscall.EIO)
		f.checkMounted("present", "x")
		f.getModificationTime("")
		f.clearFaults()
		f.checkMounted(directory+"/part", "x")
	}
}

func testMkdirOfRemovedDirectoryWithSlowStore(f fixture) {
	first, second := f.startOwnMount(), f.startOwnMount()
	f.check(os.Mkdir(first.getPath("lock"), 0o755))
	f.checkError(os.Mkdir(second.getPath("lock"), 0o755), fs.ErrExist)
	f.check(os.Remove(first.getPath("lock")))
	first.checkAbsent("lock")
	f.delayListings("lock/")
	f.check(os.Mkdir(second.getPath("lock"), 0o755))
}

// The second mount knows the directory, and the cache has seen its removal. EEXIST would be a guess.
func testMkdirOfRemovedDirectoryDuringOutage(f fixture) {
	first, second := f.startOwnMount(), f.startOwnMount("--timeout=1s")
	f.check(os.Mkdir(first.getPath("lock"), 0o755))
	f.checkError(os.Mkdir(second.getPath("lock"), 0o755), fs.ErrExist)
	f.check(os.Remove(first.getPath("lock")))
	first.checkAbsent("lock")
	f.addFault(emulator.FaultHoldRequest, 0, "ListObjectsV2")
	f.checkError(os.Mkdir(second.getPath("lock"), 0o755), syscall.EIO)
	f.clearFaults()
	f.check(os.Mkdir(second.getPath("lock"), 0o755))
}

// The lookup of a directory that the kernel knows has revalidationTimeout, so that the cached files under it stay readable.
func testMkdirAfterUnansweredLookup(f fixture) {
	f.check(os.Mkdir(f.getPath("lock"), 0o755))
	f.check(f.client.Delete(f.Context(), f.getObjectPath("lock/")))
	f.check(f.client.SyncPrefix(f.Context(), f.prefix))
	f.addFault(emulator.FaultHoldRequest, 0, "HeadObject", "ListObjectsV2")
	err := os.Mkdir(f.getPath("lock"), 0o755)
	f.clearFaults()
	knownissue.Check(f.T, !errors.Is(err, fs.ErrExist), "the mkdir of a directory that another client has removed does not give EEXIST")
}

func testFirstLookupWithSlowStore(f fixture) {
	f.checkAbsent("out/config")
	f.putDirectly("out/part", "x")
	f.delayListings("out/")
	f.checkMounted("out/part", "x")
}
