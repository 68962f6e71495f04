package preload_test

import (
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestPinKeepsPagesUntilTheirBlockIsPinned(t *testing.T) {
	longtest.Require(t)
	const prefix, path = "s3://sample/table/", "sample/table/part.parquet"
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, WorkerArguments: []string{"--disk-limit=64MiB"}})
	clustertest.RunCommand(t, cluster, "pin", "--no-preload", prefix)
	store := clustertest.NewS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	clustertest.RequireNoError(t, clustertest.PutObject(t, store, path, string(make([]byte, 3*native.BlockSize))))
	_, _, err := clustertest.Dial(t, cluster).ReadInto(t.Context(), path, make([]byte, 4*native.PageSize), native.BlockSize)
	clustertest.RequireNoError(t, err)
	storetest.WaitUntil(t, "the pages are pinned", func() bool {
		return strings.Contains(clustertest.RunCommand(t, cluster, "status", prefix), "pinned 128 KiB")
	})
	clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "status", prefix), "1 object (128 KiB) cached")
	clustertest.RequireContains(t, clustertest.RunFailingCommand(t, cluster, "evict", prefix), "128 KiB are pinned")
	clustertest.RunCommand(t, cluster, "preload", prefix)
	clustertest.RequireContains(t, clustertest.RunFailingCommand(t, cluster, "evict", prefix), "3.0 MiB are pinned")
}
