package security

import (
	"errors"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestNameWithoutSlashCoversNoSibling(t *testing.T) {
	t.Parallel()
	const keys = testKeys + "[[key]]\nid = 'team'\nsecret = 'team-secret'\nread-write = ['s3://sample/run-1', 's3://sample/log-*']\n"
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, EmulatorArguments: clustertest.FastStoreArguments, WorkerArguments: []string{
		"--keys-file", clustertest.WriteTemporaryFile(t, []byte(keys)), "--no-trash=s3://sample/tmp",
	}})
	ctx, direct := t.Context(), clustertest.NewS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)

	t.Run("no-trash", func(t *testing.T) {
		cluster.AccessKeyID, cluster.Secret = "operator", "operator-secret"
		operator := clustertest.NewS3Client(t, cluster.Workers[0].S3Endpoint, cluster.AccessKeyID, cluster.Secret)
		for path, expectedCount := range map[object.Path]int{"sample/tmp": 0, "sample/tmp/model": 0, "sample/tmp-results/model": 1} {
			clustertest.RequireNoError(t, errors.Join(clustertest.PutObject(t, direct, path, "unread"), clustertest.PutObject(t, operator, path, "new")))
			if copies := clustertest.ListTrash(t, cluster, path); len(copies) != expectedCount {
				t.Errorf("the trash has %d copies of %s, expected %d", len(copies), path, expectedCount)
			}
		}
	})

	t.Run("grant", func(t *testing.T) {
		cluster.AccessKeyID, cluster.Secret = "team", "team-secret"
		s3Client := clustertest.NewS3Client(t, cluster.Workers[0].S3Endpoint, cluster.AccessKeyID, cluster.Secret)
		worker := clustertest.DialWorker(t, cluster.Workers[0], cluster.AccessKeyID, cluster.Secret)
		for path, expected := range map[object.Path]error{
			"sample/run-1": nil, "sample/run-1/a": nil, "sample/log-10/a": nil,
			"sample/run-10": object.ErrAccessDenied, "sample/run-10/a": object.ErrAccessDenied,
		} {
			if errs := [...]error{clustertest.PutObject(t, s3Client, path, "a"), worker.Sync(ctx, path, false)}; !errors.Is(errs[0], expected) || !errors.Is(errs[1], expected) {
				t.Errorf("a PUT and a native sync of %s returned %v, expected %v", path, errs, expected)
			}
		}
		for prefix, expected := range map[object.Path]error{"sample/run-1/": nil, "sample/log-": nil, "sample/run-1": object.ErrAccessDenied} {
			_, err := s3Client.List(ctx, object.ListRequest{Prefix: prefix, MaxKeys: 10})
			if errs := [...]error{err, worker.SyncPrefix(ctx, prefix)}; !errors.Is(errs[0], expected) || !errors.Is(errs[1], expected) {
				t.Errorf("a listing and a native sync of the prefix %s returned %v, expected %v", prefix, errs, expected)
			}
		}
		for _, command := range [][]string{{"cat"}, {"preload"}, {"evict"}, {"trash", "ls"}, {"trash", "purge"}} {
			clustertest.RunCommand(t, cluster, append(command, "s3://sample/run-1")...)
		}
		clustertest.RequireContains(t, clustertest.RunFailingCommand(t, cluster, "evict", "-r", "s3://sample/run-1"), "AccessDenied")
	})
}
