//go:build fuse

package fuse_test

import (
	"os"
	"testing"

	"github.com/loxbridge/ringcache/client"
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
	f.runInDirectory("listed-directory-in-outage", testListedDirectoryInOutage)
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

func testListedDirectoryInOutage(f fixture) {
	f = f.startOwnMount("--timeout=2s")
	f.put("train/f", []byte("data"))
	for _, err := range f.client.List(f.Context(), f.getObjectPath("train/"), client.ListOptions{Delimiter: "/"}) {
		f.check(err)
	}
	_, err := f.client.Stat(f.Context(), f.getObjectPath("train/f"))
	f.check(err)
	f.checkNames("", "train/")
	f.startStoreOutage()
	_, err = os.Stat(f.getPath("train/f"))
	knownissue.CheckRace(f.T, err == nil, "a cached file in a directory that the mount has just listed is visible as a store outage begins")
}
