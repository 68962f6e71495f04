//go:build fuse

package fuse_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
)

// zeroSpoolPage does to the mount's spools what the eviction of a page does after its write-back has failed.
func (f fixture) zeroSpoolPage(offset int64) {
	f.Helper()
	for _, link := range f.listSpools() {
		spool, err := os.OpenFile(link, os.O_WRONLY, 0)
		f.check(err)
		_, err = spool.WriteAt(make([]byte, 4096), offset)
		f.check(errors.Join(err, spool.Close()))
	}
}

func TestDamagedSpool(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	for name, test := range map[string]struct {
		flags, size int
	}{"append": {unix.O_APPEND, 4096}, "overwrite": {unix.O_TRUNC, 4096}, "stream": {unix.O_TRUNC, 9 << 20}} {
		f.runInDirectory(name, func(f fixture) {
			a := f.newAgent()
			f.put("f", []byte("old"))
			descriptor := f.openLocked(a, "f", unix.O_RDWR|test.flags)
			f.writeInAgent(a, descriptor, strings.Repeat("x", test.size))
			f.zeroSpoolPage(int64(test.size - 4096))
			if test.size == 4096 {
				f.checkCall(a, systemCall{Operation: "read", Descriptor: descriptor}, unix.EIO)
			}
			f.checkCall(a, systemCall{Operation: "fsync", Descriptor: descriptor}, unix.EIO)
			f.closeInAgent(a, descriptor, unix.EIO)
			f.waitForRelease("f")
			f.checkStored("f", "old")
			if f.countLogLines("--spool-dir") == 0 {
				f.Error("the mount's log does not name --spool-dir")
			}
		})
	}
}
