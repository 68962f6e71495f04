package preload_test

import (
	"io"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestKnownIssueRestoredErasureLogDropsPins(t *testing.T) {
	const logPath = localcluster.ControlBucket + "/" + object.ErasureLogName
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
	status := clustertest.RunCommand(t, cluster, "status", "s3://sample/kept/")
	knownissue.Check(t, strings.Contains(status, ": 20 objects"), "a restored erasures.json repeats no erasure that a worker has applied")
}
