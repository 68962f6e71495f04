package preload_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// blockIndexFiles replaces the index file of each segment with a FIFO, whose open blocks until release is called.
// A reader and a writer would unblock each other.
func blockIndexFiles(t *testing.T, worker *localcluster.Worker) (release func()) {
	t.Helper()
	names, err := filepath.Glob(filepath.Join(worker.DataDirectory, "blocks", "*.index"))
	if err != nil || len(names) == 0 {
		t.Fatalf("the index files are %q (%v), expected at least one", names, err)
	}
	for _, name := range names {
		// The worker appends to an open index for as long as that has a name, so a rename would not do.
		content, err := os.ReadFile(name)
		clustertest.RequireNoError(t, errors.Join(err, os.WriteFile(name+".saved", content, 0o600), os.Remove(name)))
		clustertest.RequireNoError(t, syscall.Mkfifo(name, 0o600))
	}
	return func() {
		for _, name := range names {
			fifo, err := os.OpenFile(name, os.O_RDWR, 0)
			clustertest.RequireNoError(t, err)
			clustertest.RequireNoError(t, os.Rename(name+".saved", name))
			clustertest.RequireNoError(t, fifo.Close())
		}
	}
}

func TestCommandsFailAtHungDisk(t *testing.T) {
	longtest.Require(t)
	for name, commands := range map[string][]string{
		"read":  {"status s3://sample/data/", "evict s3://sample/data/1/", "pin --no-preload s3://sample/data/2/"},
		"write": {"preload s3://sample/data/2/"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, localcluster.Options{
				WorkerCount: 1, WorkerArguments: []string{"--disk-limit=64MiB"},
				Datasets: []string{"prefix=data/1/,count=1,size=4KiB", "prefix=data/2/,count=1,size=4KiB"},
			})
			clustertest.RunCommand(t, cluster, "preload", "s3://sample/data/1/")
			release := sync.OnceFunc(blockIndexFiles(t, cluster.Workers[0]))
			defer time.AfterFunc(2*time.Minute, release).Stop()
			var group sync.WaitGroup
			for _, command := range commands {
				group.Go(func() {
					output, err := clustertest.NewCommand(t, cluster, strings.Fields(command)...).CombinedOutput()
					if err == nil || !strings.Contains(string(output), "--data-dir has not ended within") {
						t.Errorf("%q returned %v and printed %q, expected it to fail and name the disk", command, err, output)
					}
				})
			}
			group.Wait()
			release()
			for _, command := range commands {
				clustertest.RunCommand(t, cluster, strings.Fields(command)...)
			}
		})
	}
}
