package localcluster_test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/timeouts"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestWorkersOnAnotherStoreWaitForTheStoreLease(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	clustertest.AcquireSlot(t)
	options := localcluster.Options{Binary: clustertest.BuildBinary(t), WorkerCount: 1, DataDirectory: t.TempDir()}
	other, err := localcluster.Start(t.Context(), options)
	clustertest.RequireNoError(t, err)
	t.Cleanup(other.Kill)

	// The worker would find no ring document, as after a deletion.
	options.DataDirectory = t.TempDir()
	options.WorkerArguments = []string{"--store-endpoint=" + other.StoreEndpoint, "--control=s3://" + localcluster.ControlBucket + "/other/"}
	options.ConfigureWorker = func(_ *localcluster.Cluster, worker *localcluster.Worker) {
		worker.Environment = append(worker.Environment, "AWS_SECRET_ACCESS_KEY="+other.Secret)
	}
	startedAt := time.Now()
	cluster, err := localcluster.Start(t.Context(), options)
	clustertest.RequireNoError(t, err)
	t.Cleanup(cluster.Kill)
	if duration := time.Since(startedAt); duration < timeouts.StoreLease {
		t.Errorf("workers on an existing store started in %v, expected at least the store lease", duration)
	}
}

func TestOnlyTheFirstRingOfANewStoreSkipsTheStoreLease(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	clustertest.AcquireSlot(t)
	options := localcluster.Options{Binary: clustertest.BuildBinary(t), WorkerCount: 1, DataDirectory: t.TempDir()}
	measureStart := func() (*localcluster.Cluster, time.Duration) {
		startedAt := time.Now()
		cluster, err := localcluster.Start(t.Context(), options)
		clustertest.RequireNoError(t, err)
		t.Cleanup(cluster.Kill)
		return cluster, time.Since(startedAt)
	}
	cluster, duration := measureStart()
	if duration >= timeouts.StoreLease {
		t.Errorf("a cluster on a new store started in %v, expected less than the store lease", duration)
	}

	worker, direct := cluster.Workers[0], storetest.Dial(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	worker.Kill()
	clustertest.RequireNoError(t, direct.Delete(t.Context(), localcluster.ControlBucket+"/ring.json", object.MutationOptions{}))
	cluster.Kill()
	// An interrupted start leaves this file.
	clustertest.RequireNoError(t, os.WriteFile(filepath.Join(worker.DataDirectory, ring.NewStoreFileName), []byte(strconv.Itoa(os.Getpid())), 0o600))
	if _, duration := measureStart(); duration < timeouts.StoreLease {
		t.Errorf("a cluster whose ring document was deleted started in %v, expected at least the store lease", duration)
	}
}
