package e2e

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
)

func TestPreloadLeavesFirstListing(t *testing.T) {
	f := newFixture(t, startCluster(t, 1))
	f.store.Put("output/part-0", "rows")
	clustertest.RunCommand(t, f.cluster, "preload", "s3://"+string(f.store.Path("output/")))
	f.store.Put("output/part-1", "rows")
	entries := f.native.List(f.native.NewListRequest("output/", ""))
	if len(entries) != 2 {
		t.Errorf("the first listing of a preloaded directory has %d files, expected 2", len(entries))
	}
}
