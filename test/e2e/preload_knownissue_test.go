package e2e

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

func TestKnownIssuePreloadTakesFirstListing(t *testing.T) {
	f := newFixture(t, startCluster(t, 1))
	f.store.Put("output/part-0", "rows")
	clustertest.RunCommand(t, f.cluster, "preload", "s3://"+string(f.store.Path("output/")))
	f.store.Put("output/part-1", "rows")
	entries := f.native.List(f.native.NewListRequest("output/", ""))
	knownissue.Check(t, len(entries) == 2, "a client's first listing of a preloaded directory has every file")
}
