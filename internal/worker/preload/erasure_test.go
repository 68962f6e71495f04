package preload_test

import (
	"errors"
	"io"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

var erasureDatasets = []string{"prefix=erased/,count=20,size=1KiB", "prefix=kept/,count=20,size=1KiB"}

func TestFetchInProgressStoresNoErasedBlock(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, EmulatorArguments: clustertest.FastStoreArguments, Datasets: erasureDatasets})
	worker := cluster.Workers[0]
	direct, cached := clustertest.NewS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret), clustertest.NewS3Client(t, worker.S3Endpoint, cluster.AccessKeyID, cluster.Secret)
	clustertest.RequireNoError(t, clustertest.PutObject(t, direct, "sample/erased/fetched", "content"))
	control := storetest.Control{T: t, Client: emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)}
	hold := control.Inject(emulator.Fault{Kind: emulator.FaultHoldResponse, Operations: []string{"GetObject"}, Prefix: "sample/erased/"})
	waitForRead := storetest.Start(func() ([]byte, error) {
		result, err := cached.Get(t.Context(), "sample/erased/fetched", object.GetOptions{})
		if err != nil {
			return nil, err
		}
		defer result.Body.Close()
		return io.ReadAll(result.Body)
	})
	hold.Wait(1)
	clustertest.RequireNoError(t, direct.Delete(t.Context(), "sample/erased/fetched", object.MutationOptions{}))
	clustertest.RunCommand(t, cluster, "evict", "s3://sample/erased/")
	hold.Remove()
	// A GET that is held beyond its timeout is repeated, and then finds the object deleted.
	if content, err := waitForRead(); string(content) != "content" && !errors.Is(err, object.ErrNotFound) {
		t.Fatalf("the read returned %q and %v, expected its content or ErrNotFound", content, err)
	} else if err != nil {
		t.Log("the GET was repeated after the delete")
	}
	clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "status", "s3://sample/erased/"), ": 0 objects")
	clustertest.RunCommand(t, cluster, "preload", "s3://sample/erased/0", "s3://sample/kept/", "-r")
	if hasKeyOnDisk(t, worker.DataDirectory, "erased/fetched") || !hasKeyOnDisk(t, worker.DataDirectory, "erased/0") {
		t.Error("the disk has the block of the fetch in progress, or lacks those of a later preload")
	}
}

func TestStoppedWorkerErasesWhatItHasMissed(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, EmulatorArguments: clustertest.FastStoreArguments, Datasets: erasureDatasets})
	absent := cluster.Workers[0]
	clustertest.RunCommand(t, cluster, "evict", "s3://sample/kept/") // The worker has applied this one, and must not repeat it.
	clustertest.RunCommand(t, cluster, "preload", "s3://sample/")
	other, err := cluster.AddWorker()
	clustertest.RequireNoError(t, err)
	clustertest.RequireNoError(t, other.WaitUntilReady(t.Context()))
	clustertest.RequireNoError(t, absent.Stop(t.Context()))
	clustertest.RunCommand(t, cluster, "evict", "s3://sample/erased/")
	if !hasKeyOnDisk(t, absent.DataDirectory, "erased/") {
		t.Fatal("the stopped worker has no block to erase")
	}
	other.Pause() // It would offer the kept blocks again.
	defer other.Resume()
	clustertest.RequireNoError(t, absent.Start())
	storetest.WaitUntil(t, "the worker has erased the blocks", func() bool { return !hasKeyOnDisk(t, absent.DataDirectory, "erased/") })
	if !hasKeyOnDisk(t, absent.DataDirectory, "kept/") {
		t.Error("the worker has also erased blocks that were cached after their erasure")
	}
}
