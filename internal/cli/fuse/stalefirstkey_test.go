//go:build fuse

package fuse_test

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// The rule lengthens only the staleness of lookups. New files and listings must still show within the bound.
func TestKnownIssueLongStalenessKeepsOldDirectoryTime(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	const stalenessBound = 5 * time.Second
	cluster := clustertest.Start(t, localcluster.Options{
		EmulatorArguments: emulator.Settings{}.Arguments(),
		ConfigureWorker: func(_ *localcluster.Cluster, worker *localcluster.Worker) {
			worker.Arguments = append(worker.Arguments, "--staleness-bound="+stalenessBound.String())
		},
	})
	f := connectFixture(t, cluster).startMount()
	f.setRule("run/", "--staleness=24h")
	f.putDirectly("run/slot/rank-0/model-1", "x")
	time.Sleep(stalenessBound + time.Second)
	f.getModificationTime("run/slot")
	time.Sleep(stalenessBound + time.Second)
	previous := f.getModificationTime("run/slot") // This stat looks up the first key.
	waitForNextSecond()
	f.check(f.direct.Delete(t.Context(), f.getObjectPath("run/slot/rank-0/model-1"), object.MutationOptions{}))
	f.putDirectly("run/slot/rank-0/model-2", "x")
	time.Sleep(stalenessBound + time.Second)
	knownissue.Check(t, f.getModificationTime("run/slot").After(previous), "a replaced subdirectory advances the time of its parent within the bound")
}
