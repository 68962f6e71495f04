//go:build fuse

package fuse_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// Each of these sequences succeeds on 0.2.0.
func TestKnownIssuesOfStricterChecks(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount("--spool-dir", t.TempDir())
	f.runInDirectory("cached-file-in-outage", testCachedFileOnSecondMountInOutage)
	f.runInDirectory("reopen-after-rename", testReopenAfterRename)
}

func (f fixture) startStoreOutage() {
	_, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultError, Status: 503, Code: "ServiceUnavailable", Prefix: f.prefix,
	})
	f.check(err)
}

func testCachedFileOnSecondMountInOutage(f fixture) {
	second := f.startOwnMount("--timeout=2s")
	f.put("run/output/f", []byte("data"))
	f.checkMounted("run/output/f", "data")
	f.startStoreOutage()
	_, err := os.ReadFile(second.getPath("run/output/f"))
	knownissue.CheckRace(f.T, err == nil, "a file that one mount has read is readable on another as a store outage begins")
}

func testReopenAfterRename(f fixture) {
	f.put("input", []byte("data"))
	reader := f.open("input", os.O_RDONLY)
	f.check(os.Rename(f.getPath("input"), f.getPath("input.old")))
	content, _ := os.ReadFile(fmt.Sprint("/proc/self/fd/", reader.Fd()))
	knownissue.Check(f.T, string(content) == "data", "/proc/self/fd opens a file that its own mount has renamed")
}
