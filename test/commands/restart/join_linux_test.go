package restart

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestWorkerWithAnotherStoreOrSettingStaysOut(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{EmulatorArguments: clustertest.FastStoreArguments})
	method, changed := newClientMethod(t, cluster), cluster.Workers[2]
	direct := clustertest.NewS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	copyAddress, err := cluster.ReserveAddress()
	clustertest.RequireNoError(t, err)
	copyProcess := clustertest.NewProcess(t, cluster, "store-copy", slices.Concat([]string{"emulator", "--listen", copyAddress,
		"--data-dir", t.TempDir(), "--bucket", cluster.Bucket, "--bucket", localcluster.ControlBucket}, clustertest.FastStoreArguments)...)
	copyProcess.ReadyURL = "http://" + copyAddress + "/_emulator/stats"
	clustertest.RequireNoError(t, copyProcess.Restart(t.Context()))
	for _, name := range []object.Path{"/ring.json", "/peer-secret"} {
		result, err := direct.Get(t.Context(), localcluster.ControlBucket+name, object.GetOptions{})
		clustertest.RequireNoError(t, err)
		content, err := io.ReadAll(result.Body)
		clustertest.RequireNoError(t, err)
		clustertest.RequireNoError(t, result.Body.Close())
		storeCopy := clustertest.NewS3Client(t, "http://"+copyAddress, cluster.AccessKeyID, cluster.Secret)
		clustertest.RequireNoError(t, clustertest.PutObject(t, storeCopy, localcluster.ControlBucket+name, string(content)))
	}

	arguments := changed.Arguments
	for index, test := range []struct{ flag, value, storeName, expectedLog string }{
		{"--store-endpoint", "http://" + copyAddress, cluster.StoreEndpoint, "uses another store"},
		{"--store-endpoint", strings.Replace(cluster.StoreEndpoint, "127.0.0.1", "localhost", 1), "", "--store-endpoint (or --store-name) is"},
		{"--staleness-bound", "5s", "", "--staleness-bound is 5s, but 30s on the ring's workers"},
		{"--commit-markers", "default,READY", "", "only on this worker"},
	} {
		clustertest.RequireNoError(t, changed.Stop(t.Context()))
		changed.Arguments = slices.Concat(arguments, []string{test.flag, test.value, "--store-name", test.storeName})
		clustertest.RequireNoError(t, changed.Start())
		clustertest.WaitForLog(t, changed.Process, test.expectedLog)
		for fileIndex := range 20 {
			path := object.Path(fmt.Sprintf("sample/%d-%d", index, fileIndex))
			clustertest.RequireNoError(t, method.write(path, []byte("content")))
			if _, err := direct.Head(t.Context(), path); err != nil {
				t.Errorf("with %s, the acknowledged write of %s is not in the store: %v", test.flag, path, err)
			}
		}
		if clustertest.GetMetric(t, changed, "ringcache_serving") != 0 {
			t.Errorf("the worker with %s %s serves", test.flag, test.value)
		}
	}
}

// The worker keeps its connections to its peers and for the ring document.
func TestWorkerWithoutDescriptorsLeavesAndReturns(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{EmulatorArguments: clustertest.FastStoreArguments})
	method, limited := newClientMethod(t, cluster), cluster.Workers[2]
	var original unix.Rlimit
	clustertest.RequireNoError(t, unix.Prlimit(limited.PID(), unix.RLIMIT_NOFILE, nil, &original))
	readMissingFiles := func(prefix string) {
		for index := range 30 {
			if _, err := method.read(object.Path(fmt.Sprint(prefix, index))); err == nil || !strings.Contains(err.Error(), "NoSuchKey") {
				t.Fatalf("a read of a missing file returned %v, expected NoSuchKey", err)
			}
		}
	}
	readMissingFiles("sample/before/")
	clustertest.RequireNoError(t, unix.Prlimit(limited.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 1, Max: original.Max}, nil))
	// The idle connections of data requests expire meanwhile.
	time.Sleep(17 * time.Second)
	readMissingFiles("sample/during/")
	clustertest.WaitForLog(t, limited.Process, "cannot open connections to the store")
	clustertest.RequireNoError(t, unix.Prlimit(limited.PID(), unix.RLIMIT_NOFILE, &original, nil))
	clustertest.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
}

// No request reaches the worker, so none of its connections to the store fails.
func TestWorkerThatCannotAcceptLeavesAndReturns(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{EmulatorArguments: clustertest.FastStoreArguments})
	limited := cluster.Workers[2]
	var original unix.Rlimit
	clustertest.RequireNoError(t, unix.Prlimit(limited.PID(), unix.RLIMIT_NOFILE, nil, &original))
	clustertest.RequireNoError(t, unix.Prlimit(limited.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 1, Max: original.Max}, nil))
	connection, err := net.Dial("tcp", limited.NativeAddress)
	clustertest.RequireNoError(t, err)
	defer connection.Close()
	clustertest.WaitForLog(t, limited.Process, "cannot open connections to the store")
	clustertest.RequireNoError(t, unix.Prlimit(limited.PID(), unix.RLIMIT_NOFILE, &original, nil))
	clustertest.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
}

func TestWorkerThatLeftForConnectionsReturnsToSlowStore(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{EmulatorArguments: clustertest.FastStoreArguments})
	limited := cluster.Workers[2]
	var original unix.Rlimit
	clustertest.RequireNoError(t, unix.Prlimit(limited.PID(), unix.RLIMIT_NOFILE, nil, &original))
	clustertest.RequireNoError(t, unix.Prlimit(limited.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 1, Max: original.Max}, nil))
	connection, err := net.Dial("tcp", limited.NativeAddress)
	clustertest.RequireNoError(t, err)
	defer connection.Close()
	clustertest.WaitForLog(t, limited.Process, "cannot open connections to the store")
	control := storetest.Control{T: t, Client: emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)}
	control.Inject(emulator.Fault{Kind: emulator.FaultHoldResponse, Operations: []string{"HeadObject"}, Delay: 1500 * time.Millisecond})
	clustertest.RequireNoError(t, unix.Prlimit(limited.PID(), unix.RLIMIT_NOFILE, &original, nil))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	clustertest.RequireNoError(t, cluster.WaitUntilReady(ctx))
}
