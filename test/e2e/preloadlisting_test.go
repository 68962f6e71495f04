package e2e

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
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

func TestRepeatedPreloadTakesItsLaterPagesFromTheCache(t *testing.T) {
	const pageCount = 4
	f := newFixture(t, startCluster(t, 1, "--staleness-bound", "5m"))
	f.addDataset("prefix=d/,count=%d,size=10", pageCount*1000)
	prefix := f.store.Path("d/")
	clustertest.RunCommand(t, f.cluster, "preload", "s3://"+string(prefix))
	// The hold is too short to have an effect, and counts the requests.
	id, err := f.Client.AddFault(f.ctx, emulator.Fault{Kind: emulator.FaultHoldResponse, Delay: 1, Prefix: prefix, Operations: []string{"ListObjectsV2"}})
	f.check(err)
	clustertest.RunCommand(t, f.cluster, "preload", "s3://"+string(prefix))
	status, err := f.Client.GetFault(f.ctx, id)
	f.check(err)
	if status.TriggerCount >= pageCount {
		t.Errorf("the second preload of %d pages took %d LISTs, expected one for each of its two passes", pageCount, status.TriggerCount)
	}
}
