package shutdown

import (
	"errors"
	"fmt"
	"testing"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/worker/writethrough"
)

func dialEndpoint(t *testing.T, cluster *localcluster.Cluster) (*router.Router, *readguard.Guard) {
	routes, err := router.Dial(t.Context(), cluster.NativeAddresses(), router.Config{
		Dial: rpc.DialConfig{KeyID: cluster.AccessKeyID, Secret: cluster.Secret},
	})
	clustertest.RequireNoError(t, err)
	t.Cleanup(routes.Close)
	return routes, readguard.New(writethrough.Cluster{Router: routes}, nil, 1<<20)
}

func TestDrainedWorkerAdmitsNoDelete(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 2, EmulatorArguments: clustertest.FastStoreArguments})
	drainedAddress := cluster.Workers[0].NativeAddress
	idleRouter, idleGuard := dialEndpoint(t, cluster)
	var path object.Path
	for index := 0; path == "" || idleRouter.Ring().GetOwner(path.Hash()).Address != drainedAddress; index++ {
		if index == 1000 {
			t.Fatalf("%s owns none of %d paths", drainedAddress, index)
		}
		path = object.Path(fmt.Sprint("sample/file", index))
	}
	clustertest.RunCommand(t, cluster, "drain", drainedAddress)

	store := clustertest.NewS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	readerRouter, readerGuard := dialEndpoint(t, cluster)
	clustertest.RequireNoError(t, clustertest.PutObject(t, store, path, "old"))
	reader := readerGuard.NewReader(&readguard.Request{Path: path}, readguard.Head, object.Range{})
	_, err := readerRouter.BindCaller(object.Caller{}, nil, &reader).Head(t.Context(), path)
	clustertest.RequireNoError(t, err)
	clustertest.RequireNoError(t, clustertest.PutObject(t, store, path, "unread"))
	_, err = readerRouter.BindCaller(object.Caller{}, nil, &reader).Head(t.Context(), path)
	clustertest.RequireNoError(t, err)

	if _, err := idleGuard.AdmitDelete(t.Context(), &readguard.Request{Path: path}); !errors.Is(err, readguard.ErrObjectChanged) {
		t.Errorf("AdmitDelete with the ring from before the drain returned %v, expected ErrObjectChanged", err)
	}
}
