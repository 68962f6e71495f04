package monitoring

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/tools/top"
	"github.com/loxbridge/ringcache/internal/usage"
	"github.com/loxbridge/ringcache/internal/worker/admin"
)

const teamSecret = "secret-of-the-team"

func startWithKeys(t *testing.T, logPath string) *localcluster.Cluster {
	keysPath := filepath.Join(t.TempDir(), "keys.toml")
	return clustertest.Start(t, localcluster.Options{
		WorkerCount: 2, ZoneCount: 2, WorkerArguments: []string{"--keys-file=" + keysPath, "--access-log=" + logPath},
		ConfigureWorker: func(cluster *localcluster.Cluster, _ *localcluster.Worker) {
			clustertest.RequireNoError(t, os.WriteFile(keysPath, []byte(`key = [
				{id = "`+cluster.AccessKeyID+`", secret = "`+cluster.Secret+`", read-write = ["*"]},
				{id = "reader", secret = "`+teamSecret+`", read-only = ["s3://sample/images/"]},
				{id = "writer", secret = "`+teamSecret+`", read-write = ["s3://sample/checkpoints/"]},
			]`), 0o600))
		},
	})
}

// sumUsage returns the cluster's counts as keyID sees them.
func sumUsage(t *testing.T, cluster *localcluster.Cluster, keyID, secret string) (byKey, byPrefix map[string]usage.Counts) {
	byKey, byPrefix = map[string]usage.Counts{}, map[string]usage.Counts{}
	for _, worker := range cluster.Workers {
		reading, err := admin.GetUsage(t.Context(), clustertest.DialWorker(t, worker, keyID, secret))
		clustertest.RequireNoError(t, err)
		for name, counts := range reading.ByKey {
			byKey[name] = counts.Add(byKey[name])
		}
		for name, counts := range reading.ByPrefix {
			byPrefix[name] = counts.Add(byPrefix[name])
		}
	}
	return byKey, byPrefix
}

func TestUsageIsVisible(t *testing.T) {
	longtest.Require(t)
	const imagePath, imageSize, readCount, checkpointSize = "sample/images/1", 1000, 20, 3000
	logPath := filepath.Join(t.TempDir(), "access.log")
	cluster := startWithKeys(t, logPath)
	store := clustertest.NewS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	clustertest.RequireNoError(t, clustertest.PutObject(t, store, imagePath, strings.Repeat("x", imageSize)))
	reader, err := client.Dial(t.Context(), client.Config{Endpoints: cluster.NativeAddresses(), AccessKeyID: "reader", SecretAccessKey: teamSecret})
	clustertest.RequireNoError(t, err)
	defer reader.Close()
	for range readCount {
		_, err := reader.ReadFile(t.Context(), imagePath)
		clustertest.RequireNoError(t, err)
	}
	writer := clustertest.NewS3Client(t, cluster.Workers[0].S3Endpoint, "writer", teamSecret)
	clustertest.RequireNoError(t, clustertest.PutObject(t, writer, "sample/checkpoints/a\n\"b", strings.Repeat("x", checkpointSize)))
	if _, err := writer.Head(t.Context(), "sample/forbidden/1"); !errors.Is(err, object.ErrAccessDenied) {
		t.Fatalf("HEAD without a grant returned %v", err)
	}

	t.Run("counts", func(t *testing.T) {
		var byKey, byPrefix map[string]usage.Counts
		storetest.WaitUntil(t, "the requests are counted", func() bool {
			byKey, byPrefix = sumUsage(t, cluster, cluster.AccessKeyID, cluster.Secret)
			return byKey["reader"][usage.SentBytes] >= readCount*imageSize && byKey["writer"][usage.Requests] == 2
		})
		for _, counts := range []usage.Counts{byKey["reader"], byPrefix["sample/images/"]} {
			if counts[usage.Requests] < readCount || counts[usage.StoreReads] == 0 || counts[usage.StoreReadBytes] < imageSize {
				t.Errorf("the reads have the counts %v", counts)
			}
		}
		for _, counts := range []usage.Counts{byKey["writer"], byPrefix["sample/checkpoints/"]} {
			if counts[usage.ReceivedBytes] != checkpointSize || counts[usage.StoreWrites] == 0 {
				t.Errorf("the write has the counts %v", counts)
			}
		}
		if _, isCounted := byPrefix["sample/forbidden/"]; isCounted || byKey["writer"][usage.Errors] != 1 {
			t.Errorf("the denied request has a prefix (%t), or is not the one error in %v", isCounted, byKey["writer"])
		}
		if size := clustertest.GetMetric(t, cluster.Workers[0], "ringcache_key_received_bytes_total", "writer"); size != checkpointSize {
			t.Errorf("the metric has %g bytes, expected %d", size, checkpointSize)
		}
	})
	t.Run("a team sees only its own names", func(t *testing.T) {
		byKey, byPrefix := sumUsage(t, cluster, "reader", teamSecret)
		names := slices.Concat(slices.Sorted(maps.Keys(byKey)), slices.Sorted(maps.Keys(byPrefix)))
		if expected := []string{usage.OtherName, "reader", usage.OtherName, "sample/images/"}; !slices.Equal(names, expected) {
			t.Errorf("the names are %q, expected %q", names, expected)
		}
	})
	t.Run("access log", func(t *testing.T) {
		for _, text := range []string{
			`"interface":"native","client":"127.0.0.1","access_key":"reader","operation":"Read","path":"sample/images/1","status":200,"sent_bytes":1000,`,
			`"interface":"s3","client":"127.0.0.1","access_key":"writer","operation":"PutObject","path":"sample/checkpoints/a%0A%22b","status":200,`,
			`"operation":"HeadObject","path":"sample/forbidden/1","status":403,`,
		} {
			storetest.WaitUntil(t, "the access log has "+text, func() bool {
				content, _ := os.ReadFile(logPath)
				return bytes.Contains(content, []byte(text))
			})
		}
	})
	t.Run("top and status", func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan struct{})
		defer func() { cancel(); <-done }()
		go func() {
			defer close(done)
			for ctx.Err() == nil {
				_, _ = reader.Stat(ctx, imagePath)
			}
		}()
		storetest.WaitUntil(t, "top shows the reader first", func() bool {
			var report top.Report
			clustertest.RequireNoError(t, json.Unmarshal([]byte(clustertest.RunCommand(t, cluster, "top", "--count=1", "--interval=100ms", "--json")), &report))
			return report.Total.Requests > 0 && report.Keys[0].Name == "reader" && report.Prefixes[0].Name == "sample/images/" && report.Workers[0].NativeP99 > 0
		})
		clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "top", "--count=1", "--interval=10ms"), "2 workers", "per day", "zone-1")
		clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "status"), "ZONE", "zone-0", "zone-1")
	})
}
