package preload_test

import (
	"io"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

const logPath = localcluster.ControlBucket + "/" + object.ErasureLogName

func TestRestoredErasureLogKeepsPins(t *testing.T) {
	cluster := startErasureCluster(t, 1)
	direct := clustertest.NewS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	clustertest.RunCommand(t, cluster, "evict", "s3://sample/")
	clustertest.RunCommand(t, cluster, "pin", "s3://sample/kept/")
	result, err := direct.Get(t.Context(), logPath, object.GetOptions{})
	clustertest.RequireNoError(t, err)
	defer result.Body.Close()
	backup, err := io.ReadAll(result.Body)
	clustertest.RequireNoError(t, err)
	clustertest.RunCommand(t, cluster, "evict", "s3://sample/erased/")
	clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "status", "s3://sample/kept/"), ": 20 objects")

	clustertest.RequireNoError(t, clustertest.PutObject(t, direct, logPath, string(backup)))
	clustertest.RunCommand(t, cluster, "evict", "s3://sample/erased/") // Every member applies the log.
	clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "status", "s3://sample/kept/"), ": 20 objects")

	// The worker starts without a log, and so knows the restored entries only from its directory.
	clustertest.RequireNoError(t, cluster.Workers[0].Stop(t.Context()))
	clustertest.RequireNoError(t, direct.Delete(t.Context(), logPath, object.MutationOptions{}))
	clustertest.RequireNoError(t, cluster.Workers[0].Restart(t.Context()))
	clustertest.RunCommand(t, cluster, "evict", "s3://sample/erased/")
	clustertest.RequireNoError(t, clustertest.PutObject(t, direct, logPath, string(backup)))
	clustertest.RunCommand(t, cluster, "evict", "s3://sample/erased/")
	clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "status", "s3://sample/kept/"), ": 20 objects")
}

func TestErasureOfAllBlocksIsLogged(t *testing.T) {
	cluster := startErasureCluster(t, 1)
	direct := clustertest.NewS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	clustertest.RequireNoError(t, clustertest.PutObject(t, direct, logPath, `{"format_version":1,"count":1,"erasures":[{"id":"without-digests"}]}`))
	clustertest.RunCommand(t, cluster, "evict", "s3://sample/erased/") // Every member applies the log.
	clustertest.RequireContains(t, cluster.Workers[0].ReadLogTail(1<<20), "erasing all cached blocks")
}
