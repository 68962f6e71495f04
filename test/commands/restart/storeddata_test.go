package restart

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// Each archive is the data directory of `ringcache up --workers 2 --dataset prefix=d/,count=8,size=100` of an earlier release.
// Through its cache, the objects below were written, an upload was left open, d/7 was deleted and everything was read over S3.
// Then d/ and removed/ were pinned, removed/ was unpinned, and the workers were stopped in turn.
func TestDataDirectoryOfEarlierReleaseOpensWhole(t *testing.T) {
	longtest.Require(t)
	// Release 0.1.0 has changed the ETags of procedural datasets, so their earlier blocks are of other versions.
	for archive, expectedFetchCount := range map[string]int64{"data-ring-format-2.tar.gz": 7, "data-0.1.0.tar.gz": 0} {
		t.Run(archive, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			clustertest.RequireNoError(t, exec.CommandContext(t.Context(), "tar", "-xzof", "testdata/"+archive, "-C", directory).Run())
			cluster := clustertest.Start(t, localcluster.Options{
				WorkerCount: 2, DataDirectory: directory, EmulatorArguments: clustertest.FastStoreArguments,
			})
			run := func(arguments ...string) string { t.Helper(); return clustertest.RunCommand(t, cluster, arguments...) }
			if pins := run("pin"); pins != "s3://sample/d/\n" {
				t.Errorf("the pins are %q, expected only s3://sample/d/", pins)
			}
			clustertest.RequireContains(t, run("status", "s3://sample/d/"), "7 objects", "pinned 700 B")
			run("preload", "s3://sample/")
			stats := storetest.Control{T: t, Client: emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)}.GetStats()
			if count := stats.Requests["GetObject"]; count != expectedFetchCount {
				t.Errorf("%d objects were fetched again, expected %d", count, expectedFetchCount)
			}

			cached := clustertest.NewS3Client(t, cluster.Workers[0].S3Endpoint, cluster.AccessKeyID, cluster.Secret)
			direct := clustertest.NewS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
			for key, expected := range map[string]string{"small": "small", "parts": "small", "large": strings.Repeat("x", 300_000)} {
				if content := run("cat", "s3://sample/"+key); content != expected {
					t.Errorf("%s has %d bytes that differ from the %d written", key, len(content), len(expected))
				}
			}
			for _, path := range []object.Path{"sample/small", "sample/d/0"} {
				info, err := cached.Head(t.Context(), path)
				stored, storeErr := direct.Head(t.Context(), path)
				if err != nil || storeErr != nil || info != stored {
					t.Errorf("%s is %+v (%v) in the cache, and %+v (%v) in the store", path, info, err, stored, storeErr)
				}
			}
			clustertest.RequireContains(t, fmt.Sprint(direct.Head(t.Context(), "sample/small")), "text/plain", "x-amz-meta-color: red")
			clustertest.RequireContains(t, fmt.Sprint(direct.ListUploads(t.Context(), "sample/")), "sample/pending")
			if listing := run("ls", "--recursive", "s3://sample/"); strings.Count(listing, "\n") != 10 || strings.Contains(listing, "d/7") {
				t.Errorf("the listing is %q, expected 10 objects without d/7", listing)
			}
		})
	}
}
