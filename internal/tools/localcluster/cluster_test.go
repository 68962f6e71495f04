package localcluster_test

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestEmulatorRestartKeepsAReplacedDataset(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, Datasets: []string{"prefix=p/,count=1,size=10"}})
	direct := storetest.Session{T: t, Backend: storetest.Dial(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret), Bucket: cluster.Bucket}
	control := emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	direct.ExpectError("AddDataset", control.AddDataset(t.Context(), dataset.Spec{Bucket: cluster.Bucket, Prefix: "p/", Count: 1, MinSize: 20}), nil)
	cluster.Emulator.Kill()
	direct.ExpectError("Restart", cluster.Emulator.Restart(t.Context()), nil)
	if size := direct.Head("p/0").Size; size != 20 {
		t.Errorf("the object has %d bytes after the restart, expected 20", size)
	}
}
