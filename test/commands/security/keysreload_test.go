package security

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/worker/preload"
)

func TestChangedKeysFileAppliesToOpenConnections(t *testing.T) {
	longtest.Require(t)
	keysPath := clustertest.WriteTemporaryFile(t, []byte(testKeys))
	arguments := []string{"--keys-file", keysPath}
	cluster := clustertest.Start(t, localcluster.Options{WorkerArguments: arguments, EmulatorArguments: clustertest.FastStoreArguments})
	direct := clustertest.NewS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	cluster.AccessKeyID, cluster.Secret = "operator", "operator-secret"
	gatewayEndpoint := "http://" + clustertest.StartGateway(t, cluster, arguments...)
	cluster.AccessKeyID, cluster.Secret = "trainer", "trainer-secret"
	nativeClient := clustertest.Dial(t, cluster)
	stats := map[string]func(object.Path) (int64, error){"native": func(path object.Path) (int64, error) {
		info, err := nativeClient.Stat(t.Context(), path)
		return info.Size, err
	}}
	for name, endpoint := range map[string]string{"worker": cluster.Workers[0].S3Endpoint, "gateway": gatewayEndpoint} {
		s3Client := clustertest.NewS3Client(t, endpoint, "trainer", "trainer-secret")
		stats[name] = func(path object.Path) (int64, error) {
			info, err := s3Client.Head(t.Context(), path)
			return info.Size, err
		}
	}
	waitUntil := func(description string, isTrue func() bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); !isTrue(); time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("timed out waiting until %s", description)
			}
		}
	}
	// The grant of marker tells that a server has read the file.
	applyKeys := func(text string, marker object.Path, expected error) {
		t.Helper()
		clustertest.RequireNoError(t, os.WriteFile(keysPath, []byte(text), 0o600))
		for name, stat := range stats {
			waitUntil(name+" applies the grant of "+string(marker), func() bool { _, err := stat(marker); return errors.Is(err, expected) })
		}
	}
	applyKeys(testKeys, "sample/data/file", object.ErrNotFound)
	moved := strings.Replace(testKeys, "sample/data/", "sample/other/", 1)
	applyKeys(moved, "sample/data/file", object.ErrAccessDenied)
	applyKeys(moved, "sample/other/file", object.ErrNotFound)

	applyKeys(moved+"[[key", "sample/other/file", object.ErrNotFound)
	for _, worker := range cluster.Workers {
		waitUntil("the metric reports the file", func() bool { return clustertest.GetMetric(t, worker, "ringcache_keys_file_broken") == 1 })
		clustertest.WaitForLog(t, worker.Process, "--keys-file has an error")
	}
	applyKeys(moved+"[[key", "sample/other/file", object.ErrNotFound)
	clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "status"), "worker-0 has an error in its keys file: only a key that may read")
	cluster.AccessKeyID, cluster.Secret = "operator", "operator-secret"
	clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "status"), "worker-0 has an error in its keys file: "+keysPath+": line 12")
	applyKeys(moved+"readonly = []", "sample/other/file", object.ErrAccessDenied)

	withoutGrants := strings.NewReplacer(`"s3://sample/data/"`, "", `"s3://sample/runs/"`, "").Replace(testKeys)
	for _, revoking := range []string{withoutGrants, ""} {
		applyKeys(testKeys, "sample/data/file", object.ErrNotFound)
		applyKeys(revoking, "sample/data/file", object.ErrAccessDenied)
	}
	// The gateway's last denial can be that of its own key at a worker, while it still has the grant of the next marker.
	applyKeys(moved, "sample/other/file", object.ErrNotFound)

	applyKeys(testKeys+"strict = true\n", "sample/data/file", object.ErrNotFound)
	content := ""
	for name, stat := range stats {
		content += "x"
		clustertest.RequireNoError(t, clustertest.PutObject(t, direct, "sample/data/file", content))
		if size, err := stat("sample/data/file"); err != nil || size != int64(len(content)) {
			t.Errorf("%s: a key that has become strict got the size %d (%v), expected %d", name, size, err, len(content))
		}
	}

	applyKeys(strings.Replace(testKeys, "trainer-secret", "new-secret", 1), "sample/data/file", object.ErrAccessDenied)
	_, err := clustertest.NewS3Client(t, gatewayEndpoint, "trainer", "new-secret").Head(t.Context(), "sample/data/file")
	clustertest.RequireNoError(t, err)
}

func TestOpenClientFollowsItsKeysGrantsAndStrictness(t *testing.T) {
	longtest.Require(t)
	keysPath := clustertest.WriteTemporaryFile(t, []byte(testKeys))
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, WorkerArguments: []string{"--keys-file", keysPath}})
	dial := func(keyID string) *router.Router {
		workers, err := router.Dial(t.Context(), cluster.NativeAddresses(), router.Config{
			Dial: rpc.DialConfig{KeyID: keyID, Secret: keyID + "-secret"}, RingPollInterval: 50 * time.Millisecond,
		})
		clustertest.RequireNoError(t, err)
		t.Cleanup(workers.Close)
		return workers.ForCaller(object.Caller{})
	}
	operator, trainer := dial("operator"), dial("trainer")
	for _, prefix := range []object.Path{"sample/data/", "sample/other/"} {
		clustertest.RequireNoError(t, preload.SetFreshness(t.Context(), operator, prefix, &freshness.Rule{IsImmutable: true}))
	}
	checkRules := func(granted object.Path) {
		if rules, err := preload.ListFreshness(t.Context(), trainer); err != nil || len(rules) != 1 || rules[0].Prefix != granted {
			t.Fatalf("the key lists %v (%v), expected only the rule of %s", rules, err, granted)
		}
	}
	checkRules("sample/data/")
	moved := strings.Replace(testKeys, "sample/data/", "sample/other/", 1)
	clustertest.RequireNoError(t, os.WriteFile(keysPath, []byte(moved+"strict = true\n"), 0o600))
	clustertest.WaitForLog(t, cluster.Workers[0].Process, "reloaded --keys-file")
	checkRules("sample/other/")
	// A mount asks IsStrict whether it may cache directories.
	storetest.WaitUntil(t, "the client is strict", trainer.IsStrict)
	strictTrainer := dial("trainer")
	clustertest.RequireNoError(t, os.WriteFile(keysPath, []byte(moved), 0o600))
	storetest.WaitUntil(t, "no client is strict", func() bool { return !trainer.IsStrict() && !strictTrainer.IsStrict() })
}
