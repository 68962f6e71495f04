//go:build minio && versitygw && fuse

package storetest_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestConcurrentDirectoryRenamesOnMounts(t *testing.T) {
	t.Run("minio", func(t *testing.T) {
		checkConcurrentRenames(t, startMinIOServer(t, t.TempDir()), "--allow-unconditional-writes")
	})
	t.Run("versitygw", func(t *testing.T) { checkConcurrentRenames(t, startVersityGateway(t)) })
}

func checkConcurrentRenames(t *testing.T, external *localcluster.ExternalStore, workerArguments ...string) {
	store := storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret)
	direct := storetest.Session{T: t, Backend: store, Bucket: localcluster.DefaultBucket, Name: "store"}
	for _, bucket := range []string{direct.Bucket, localcluster.ControlBucket} {
		direct.ExpectError("CreateBucket", store.CreateBucket(t.Context(), bucket), nil)
	}
	cluster := clustertest.Start(t, localcluster.Options{
		ExternalStore: external,
		ConfigureWorker: func(_ *localcluster.Cluster, worker *localcluster.Worker) {
			worker.Arguments = append(worker.Arguments, workerArguments...)
		},
	})
	var roots [2]string
	for index := range roots {
		_, roots[index] = clustertest.StartMount(t, cluster, "s3://"+direct.Bucket+"/")
	}
	for round := range 5 {
		destination := fmt.Sprint("output-", round)
		var sources [2]string
		for index, root := range roots {
			sources[index] = fmt.Sprint("attempt-", round, "-", index)
			directory := filepath.Join(root, sources[index])
			direct.ExpectError("the write", errors.Join(os.Mkdir(directory, 0o755), os.WriteFile(directory+"/part", []byte(sources[index]), 0o644)), nil)
		}
		var results [2]error
		var group sync.WaitGroup
		for index, root := range roots {
			group.Go(func() {
				results[index] = syscall.Rename(filepath.Join(root, sources[index]), filepath.Join(root, destination))
			})
		}
		group.Wait()
		winner := 0
		if results[0] != nil {
			winner = 1
		}
		if results[winner] != nil || !errors.Is(results[1-winner], syscall.ENOTEMPTY) {
			t.Fatalf("the renames returned %v, expected one success and one ENOTEMPTY", results)
		}
		direct.ExpectContent(destination+"/part", sources[winner])
		direct.ExpectContent(sources[1-winner]+"/part", sources[1-winner])
	}
}
