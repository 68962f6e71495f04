package preload_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func startErasureCluster(t *testing.T, workerCount int) *localcluster.Cluster {
	t.Parallel()
	return clustertest.Start(t, localcluster.Options{WorkerCount: workerCount, EmulatorArguments: clustertest.FastStoreArguments, Datasets: erasureDatasets})
}

// interruptEvict sends signal to an evict of paths once the store has its log entry. A second evict makes the workers apply the log.
func interruptEvict(t *testing.T, cluster *localcluster.Cluster, signal os.Signal, paths ...string) {
	control := storetest.Control{T: t, Client: emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)}
	hold := control.Inject(emulator.Fault{
		Kind: emulator.FaultHoldResponse, Operations: []string{"PutObject"}, Prefix: localcluster.ControlBucket + "/" + object.ErasureLogName,
	})
	command := clustertest.NewCommand(t, cluster, append([]string{"evict"}, paths...)...)
	clustertest.RequireNoError(t, command.Start())
	hold.Wait(1)
	clustertest.RequireNoError(t, command.Process.Signal(signal))
	_ = command.Wait() // The signal makes it fail.
	hold.Remove()
	clustertest.RunCommand(t, cluster, "evict", paths[0])
}

func TestInterruptedEvictKeepsOtherBlocks(t *testing.T) {
	cluster := startErasureCluster(t, 1)
	clustertest.RunCommand(t, cluster, "preload", "s3://sample/kept/")
	paths := make([]string, 9000) // One entry of the log has at most 8,192 digests.
	for index := range paths {
		paths[index] = fmt.Sprintf("s3://sample/e/%d", index)
	}
	interruptEvict(t, cluster, os.Interrupt, paths...)
	status := clustertest.RunCommand(t, cluster, "status", "s3://sample/kept/")
	clustertest.RequireContains(t, status, ": 20 objects")
}

func TestCachingResumesAfterKilledEvict(t *testing.T) {
	cluster := startErasureCluster(t, 1)
	interruptEvict(t, cluster, os.Kill, "s3://sample/erased/")
	clustertest.RunCommand(t, cluster, "preload", "s3://sample/erased/")
}

func TestOldErasureCountHidesNoNewErasure(t *testing.T) {
	cluster := startErasureCluster(t, 1)
	absent, direct := cluster.Workers[0], clustertest.NewS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	clustertest.RunCommand(t, cluster, "evict", "s3://sample/kept/")
	clustertest.RunCommand(t, cluster, "preload", "s3://sample/erased/")
	other, err := cluster.AddWorker()
	clustertest.RequireNoError(t, err)
	clustertest.RequireNoError(t, other.WaitUntilReady(t.Context()))
	clustertest.RequireNoError(t, absent.Stop(t.Context()))
	clustertest.RequireNoError(t, direct.Delete(t.Context(), localcluster.ControlBucket+"/"+object.ErasureLogName, object.MutationOptions{}))
	clustertest.RunCommand(t, cluster, "evict", "s3://sample/erased/")
	if !hasKeyOnDisk(t, absent.DataDirectory, "erased/") {
		t.Fatal("the stopped worker has no block to erase")
	}
	clustertest.RequireNoError(t, absent.Restart(t.Context()))
	clustertest.RunCommand(t, cluster, "evict", "s3://sample/kept/") // Every member applies the log.
	if hasKeyOnDisk(t, absent.DataDirectory, "erased/") {
		t.Error("the worker has kept the blocks of an erasure of the new log")
	}
}
