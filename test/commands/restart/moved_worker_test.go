package restart

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// A worker keeps its address and its data directory, and moves to a cluster whose store is another with the same keys.
func TestMovedWorkerTakesNoClientOrPinAlong(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{EmulatorArguments: clustertest.FastStoreArguments})
	methods := map[string]accessMethod{}
	for name, newMethod := range accessMethods {
		methods[name] = newMethod(t, cluster)
	}
	clustertest.RunCommand(t, cluster, "pin", "--no-preload", "s3://sample/pinned/")

	otherAddress, err := cluster.ReserveAddress()
	clustertest.RequireNoError(t, err)
	otherStore := clustertest.NewProcess(t, cluster, "other-store", slices.Concat([]string{"emulator", "--listen", otherAddress,
		"--data-dir", t.TempDir(), "--bucket", cluster.Bucket, "--bucket", localcluster.ControlBucket}, clustertest.FastStoreArguments)...)
	otherStore.ReadyURL = "http://" + otherAddress + "/_emulator/stats"
	clustertest.RequireNoError(t, otherStore.Restart(t.Context()))
	moved := cluster.Workers[2]
	clustertest.RequireNoError(t, moved.Stop(t.Context()))
	moved.Arguments = append(moved.Arguments, "--store-endpoint", "http://"+otherAddress)
	clustertest.RequireNoError(t, moved.Restart(t.Context()))

	direct := clustertest.NewS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	for name, method := range methods {
		for index := range 20 {
			path := object.Path(fmt.Sprint("sample/checkpoints/", name, index))
			clustertest.RequireNoError(t, method.write(path, []byte("content")))
			if _, err := direct.Head(t.Context(), path); err != nil {
				t.Errorf("the acknowledged write of %s is not in the store: %v", path, err)
			}
		}
	}
	if pins := clustertest.RunCommand(t, cluster, "pin", "--endpoints", moved.NativeAddress); strings.Contains(pins, "s3://") {
		t.Errorf("the other cluster has the pins %q, expected none", pins)
	}
	clustertest.RequireContains(t, clustertest.RunFailingCommand(t, cluster, "ls"), "belong to different clusters")
}
