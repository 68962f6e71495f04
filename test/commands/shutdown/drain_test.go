package shutdown

import (
	"context"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestDrainWithoutStoreReportsNoRemoval(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 2, EmulatorArguments: clustertest.FastStoreArguments})
	cluster.Emulator.Pause()
	output := clustertest.RunCommand(t, cluster, "drain", cluster.Workers[0].NativeAddress)
	clustertest.RequireContains(t, output, "can be stopped, but has not seen its removal")
}

func TestDrainReportsRemovalInJSON(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 3, EmulatorArguments: clustertest.FastStoreArguments})
	clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "drain", "--json", cluster.Workers[0].NativeAddress), `"is_removal_confirmed":true`)
	cluster.Emulator.Pause()
	clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "drain", "--json", cluster.Workers[1].NativeAddress), `"is_removal_confirmed":false`)
}

func TestIdleClientFindsTheRingThroughADrainedWorker(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, EmulatorArguments: clustertest.FastStoreArguments})
	idle, err := router.Dial(t.Context(), cluster.NativeAddresses(), router.Config{
		Dial: rpc.DialConfig{KeyID: cluster.AccessKeyID, Secret: cluster.Secret},
	})
	clustertest.RequireNoError(t, err)
	defer idle.Close()
	added, err := cluster.AddWorker()
	clustertest.RequireNoError(t, err)
	clustertest.RequireNoError(t, added.WaitUntilReady(t.Context()))
	clustertest.RunCommand(t, cluster, "drain", cluster.Workers[0].NativeAddress)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	clustertest.RequireNoError(t, idle.SyncPath(ctx, "sample/file", true))
}

func TestEvictedBlocksDoNotReturnWithAStoppedWorker(t *testing.T) {
	t.Parallel()
	const prefix = "s3://sample/d/"
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 2, EmulatorArguments: clustertest.FastStoreArguments, Datasets: []string{"prefix=d/,count=20,size=1KiB"},
	})
	absent := cluster.Workers[0]
	clustertest.RunCommand(t, cluster, "preload", prefix)
	clustertest.RequireNoError(t, absent.Stop(t.Context()))
	clustertest.RunCommand(t, cluster, "evict", prefix)
	clustertest.RequireNoError(t, absent.Restart(t.Context()))
	clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "status", prefix), ": 0 objects")
}
