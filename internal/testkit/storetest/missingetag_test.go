//go:build versitygw

package storetest_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// versitygw keeps ETags in extended attributes, so a file that is restored without them has none.
func TestWriteKeepsFileWithoutETag(t *testing.T) {
	t.Parallel()
	address, storeDirectory := clustertest.ReserveAddress(t), t.TempDir()
	external := &localcluster.ExternalStore{Endpoint: "http://" + address, AccessKeyID: "test-access-key", Secret: rand.Text()}
	process := &localcluster.Process{
		Name: "versitygw", Binary: "versitygw",
		Arguments:   []string{"--port", address, "--health", "/health", "--keep-alive", "--quiet", "posix", storeDirectory},
		Environment: []string{"ROOT_ACCESS_KEY_ID=" + external.AccessKeyID, "ROOT_SECRET_ACCESS_KEY=" + external.Secret},
		LogPath:     filepath.Join(t.TempDir(), "versitygw.log"), ReadyURL: external.Endpoint + "/health",
	}
	t.Cleanup(process.Kill)
	clustertest.RequireNoError(t, process.Restart(t.Context()))
	for _, bucket := range []string{localcluster.DefaultBucket, localcluster.ControlBucket} {
		clustertest.RequireNoError(t, storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret).CreateBucket(t.Context(), bucket))
	}
	const original = "the only copy"
	fileName := filepath.Join(storeDirectory, localcluster.DefaultBucket, "file")
	clustertest.RequireNoError(t, os.WriteFile(fileName, []byte(original), 0o600))

	cluster := clustertest.Start(t, localcluster.Options{ExternalStore: external, WorkerCount: 1})
	cache := storetest.Session{
		T: t, Backend: storetest.Dial(t, cluster.Workers[0].S3Endpoint, cluster.AccessKeyID, cluster.Secret), Bucket: localcluster.DefaultBucket, Name: "worker",
	}
	for _, conditions := range []object.WriteConditions{{}, {IfNoneMatch: "*"}} {
		_, putErr := cache.TryPut("file", "new", conditions)
		stored, err := os.ReadFile(fileName)
		clustertest.RequireNoError(t, err)
		if putErr == nil || string(stored) != original {
			t.Fatalf("a PUT with %+v returned %v and left %q, expected an error and %q", conditions, putErr, stored, original)
		}
	}
	cache.Put("absent", "new")
}
