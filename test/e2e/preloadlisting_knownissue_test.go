package e2e

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestKnownIssueRepeatedPreloadListsEveryPageAgain(t *testing.T) {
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
	t.Logf("the second preload of %d pages took %d LISTs", pageCount, status.TriggerCount)
	knownissue.Check(t, status.TriggerCount < pageCount, "a repeated preload of old files takes its listing from the cache")
}
