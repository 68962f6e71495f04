package restart

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestHealthChecksAnswerWithoutStore(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, EmulatorArguments: clustertest.FastStoreArguments})
	worker := cluster.Workers[0]
	worker.Kill()
	cluster.Emulator.Kill()
	clustertest.RequireNoError(t, worker.Start())
	clustertest.WaitForLog(t, worker.Process, "the store is not ready")
	for path, expected := range map[string]string{"/healthz": "200 OK", "/readyz": "503", "/metrics": "\nringcache_serving 0\n"} {
		response, err := (&http.Client{Timeout: 10 * time.Second}).Get(worker.AdminEndpoint + path)
		clustertest.RequireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		clustertest.RequireNoError(t, errors.Join(err, response.Body.Close()))
		clustertest.RequireContains(t, response.Status+string(body), expected)
	}
	clustertest.RequireNoError(t, cluster.Emulator.Restart(t.Context()))
	clustertest.RequireNoError(t, worker.WaitUntilReady(t.Context()))
}

func requireWritesAndReads(t *testing.T, method accessMethod) {
	t.Helper()
	for index := range 10 {
		path := object.Path(fmt.Sprint("sample/", index))
		clustertest.RequireNoError(t, method.write(path, []byte("content")))
		_, err := method.read(path)
		clustertest.RequireNoError(t, err)
	}
}

func TestClientFollowsRestartWithoutOneControlObject(t *testing.T) {
	longtest.Require(t)
	for _, name := range []object.Path{"peer-secret", "ring.json"} {
		t.Run(string(name), func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, localcluster.Options{EmulatorArguments: clustertest.FastStoreArguments})
			method, direct := newClientMethod(t, cluster), clustertest.NewS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
			requireWritesAndReads(t, method)
			for _, worker := range cluster.Workers {
				worker.Kill()
			}
			clustertest.RequireNoError(t, direct.Delete(t.Context(), localcluster.ControlBucket+"/"+name, object.MutationOptions{}))
			for _, worker := range cluster.Workers {
				clustertest.RequireNoError(t, worker.Start())
			}
			clustertest.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
			requireWritesAndReads(t, method)
		})
	}
}

// The second deletion is that of all control objects, as for a separate cluster on a copy of the store.
func TestIdleClientFollowsNewRingDocumentAndLaterSecret(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, EmulatorArguments: clustertest.FastStoreArguments})
	worker, direct := cluster.Workers[0], clustertest.NewS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	restartWithout := func(names ...object.Path) {
		clustertest.RequireNoError(t, worker.Stop(t.Context()))
		for _, name := range names {
			clustertest.RequireNoError(t, direct.Delete(t.Context(), localcluster.ControlBucket+"/"+name, object.MutationOptions{}))
		}
		clustertest.RequireNoError(t, worker.Start())
		clustertest.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
	}
	idle, err := router.Dial(t.Context(), []string{worker.NativeAddress}, router.Config{
		Dial: rpc.DialConfig{KeyID: cluster.AccessKeyID, Secret: cluster.Secret}, RetryTimeout: 5 * time.Second,
	})
	clustertest.RequireNoError(t, err)
	t.Cleanup(idle.Close)
	restartWithout("ring.json")
	restartWithout("peer-secret")
	clustertest.RequireNoError(t, clustertest.PutObject(t, idle, "sample/file", "content"))
	restartWithout("ring.json", "peer-secret")
	clustertest.RequireContains(t, fmt.Sprint(clustertest.PutObject(t, idle, "sample/file", "content")), "another ring document and peer secret: restart this client")
}

func TestWorkersFollowReplacedPeerSecret(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{EmulatorArguments: clustertest.FastStoreArguments})
	direct := clustertest.NewS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	dialRouter := func() *router.Router {
		dialed, err := router.Dial(t.Context(), []string{cluster.Workers[0].NativeAddress}, router.Config{
			Dial: rpc.DialConfig{KeyID: cluster.AccessKeyID, Secret: cluster.Secret}, RetryTimeout: 3 * time.Second,
		})
		clustertest.RequireNoError(t, err)
		t.Cleanup(func() { dialed.Close() })
		return dialed
	}
	earlier := dialRouter()
	earlierMembers := earlier.Ring().Members
	clustertest.RunCommand(t, cluster, "pin", "--no-preload", "s3://sample/pinned/")
	// This is the state after the control prefix was emptied, and a starting worker has generated a secret.
	clustertest.RequireNoError(t, cluster.Workers[0].Stop(t.Context()))
	clustertest.RequireNoError(t, clustertest.PutObject(t, direct, localcluster.ControlBucket+"/peer-secret", "another secret"))
	clustertest.RequireNoError(t, direct.Delete(t.Context(), localcluster.ControlBucket+"/ring.json", object.MutationOptions{}))
	clustertest.RequireNoError(t, cluster.Workers[0].Start())
	for _, worker := range cluster.Workers[1:] {
		clustertest.WaitForLog(t, worker.Process, "peer-secret under the control prefix was replaced")
	}
	clustertest.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
	requireWritesAndReads(t, newClientMethod(t, cluster))
	// A running worker that was a member under the new ring document keeps its directory's ID. If none was, it is another cluster for a client.
	hasKnownDirectory := func(member ring.Member) bool {
		return slices.ContainsFunc(earlierMembers, func(known ring.Member) bool { return known.DirectoryID == member.DirectoryID })
	}
	if err := clustertest.PutObject(t, earlier, "sample/file", "content"); slices.ContainsFunc(dialRouter().Ring().Members, hasKnownDirectory) {
		clustertest.RequireNoError(t, err)
	} else {
		clustertest.RequireContains(t, fmt.Sprint(err), "another ring document and peer secret: restart this client")
	}
	clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "pin"), "s3://sample/pinned/")
}
