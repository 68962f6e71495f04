//go:build fuse

package fuse_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
)

func TestRequestsOfTreeWalk(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	// Misses under a short rule open no range-sync view. The round of such a view can revoke the cached absence of a name
	// between two lookups, at a time that the test does not control.
	f.setRule("", "--staleness=29s")
	f.runInDirectory("same-pid-namespace", testTreeWalk)
	if os.Geteuid() == 0 { // A new PID namespace needs root.
		f.startSidecar().runInDirectory("own-pid-namespace", testTreeWalk)
	}
}

func testTreeWalk(f fixture) {
	const directoryCount = 20
	for index := range directoryCount {
		f.putDirectly(fmt.Sprintf("table/day=%02d/part", index), "x")
	}
	f.check(f.client.SyncPrefix(f.Context(), f.prefix))
	getHeadCount, getListCount := f.countRequests("table/", "HeadObject"), f.countRequests("table/day=", "ListObjectsV2")
	f.runShell(fmt.Sprintf(`test "$(find table -type f | wc -l)" = %d`, directoryCount))
	if count := getHeadCount(); count > directoryCount {
		f.Errorf("the walk sent %d HEAD requests for the names of %d directories, expected at most one for each", count, directoryCount)
	}
	// A directory takes one LIST for all lookups and stats, and one for its first listing. The third allows for hedges.
	if count := getListCount(); count > 3*directoryCount {
		f.Errorf("the walk sent %d LIST requests for %d directories, expected at most three for each", count, directoryCount)
	}
}
