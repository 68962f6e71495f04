//go:build fuse

package fuse_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
)

func TestRequestsOfTreeWalk(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount()
	runWalks := func(f fixture, name string) {
		// The first round of a range-sync view can revoke the cached absence of a name between two lookups, at a time that the test
		// does not control. That takes one more HEAD, and each directory above the names can have a view.
		f.runInDirectory(name+"-default-rule", func(f fixture) { checkTreeWalk(f, int64(strings.Count(string(f.getObjectPath("table/")), "/"))) })
		// Misses under a short rule open no view.
		f.setRule(name+"-short-rule/", "--staleness=29s")
		f.runInDirectory(name+"-short-rule", func(f fixture) { checkTreeWalk(f, 0) })
	}
	runWalks(f, "same-pid-namespace")
	if os.Geteuid() == 0 { // A new PID namespace needs root.
		runWalks(f.startSidecar(), "own-pid-namespace")
	}
}

func checkTreeWalk(f fixture, maxViewCount int64) {
	const directoryCount = 20
	for index := range directoryCount {
		f.putDirectly(fmt.Sprintf("table/day=%02d/part", index), "x")
	}
	f.check(f.client.SyncPrefix(f.Context(), f.prefix))
	getHeadCount, getListCount := f.countRequests("table/", "HeadObject"), f.countRequests("table/day=", "ListObjectsV2")
	f.runShell(fmt.Sprintf(`test "$(find table -type f | wc -l)" = %d`, directoryCount))
	if count := getHeadCount(); count > directoryCount+maxViewCount {
		f.Errorf("the walk sent %d HEAD requests for the names of %d directories, expected at most %d", count, directoryCount, directoryCount+maxViewCount)
	}
	// A directory takes one LIST for all lookups and stats, and one for its first listing. The third allows for hedges.
	if count := getListCount(); count > 3*directoryCount {
		f.Errorf("the walk sent %d LIST requests for %d directories, expected at most three for each", count, directoryCount)
	}
}
