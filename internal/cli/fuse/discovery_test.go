//go:build fuse

package fuse_test

import (
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// holdListings makes the store hold every LIST under key.
func (f fixture) holdListings(key string) {
	f.Helper()
	f.prefix = f.getObjectPath(key)
	f.addFault(emulator.FaultHoldRequest, 0, "ListObjectsV2")
}

func testCachedMissesDuringOutage(f fixture) {
	const missCount = 20
	for _, kind := range []emulator.FaultKind{emulator.FaultDropRequest, emulator.FaultHoldRequest} {
		f := f.startOwnMount()
		f.checkAbsent("optional")
		f.addFault(kind, 0, "ListObjectsV2")
		startedAt := time.Now()
		for range missCount {
			_, err := os.Stat(f.getPath("optional"))
			f.checkError(err, fs.ErrNotExist)
		}
		if elapsed := time.Since(startedAt); elapsed > missCount*time.Second/4 {
			f.Fatalf("%d cached misses took %v with the fault %s, expected one wait of 1 s", missCount, elapsed, kind)
		}
		f.clearFaults()

		attempt := 0
		f.waitUntil("a first lookup finds a direct write again", func() bool {
			attempt++
			directory := fmt.Sprint(kind, attempt)
			f.checkAbsent(directory)
			f.putDirectly(directory+"/part", "x")
			return f.readFile(f.getPath(directory+"/part")) == "x"
		})
	}
}

func testMkdirOfRemovedDirectoryWithSlowStore(f fixture) {
	first, second := f.startOwnMount(), f.startOwnMount()
	f.check(os.Mkdir(first.getPath("lock"), 0o755))
	f.checkError(os.Mkdir(second.getPath("lock"), 0o755), fs.ErrExist)
	f.check(os.Remove(first.getPath("lock")))
	first.checkAbsent("lock")
	f.holdListings("lock/")
	f.check(os.Mkdir(second.getPath("lock"), 0o755))
}

func testFirstLookupWithSlowStore(f fixture) {
	f = f.startOwnMount()
	f.checkAbsent("out/config")
	f.putDirectly("out/part", "x")
	f.holdListings("out/")
	knownissue.Check(f.T, f.readFile(f.getPath("out/part")) == "x", "the first lookup of a direct write finds it under an absent directory while a LIST takes over 1 s")
}
