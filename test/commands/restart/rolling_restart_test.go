package restart

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// accessMethod is one way for a job to reach the cluster. None of its functions retries.
type accessMethod struct {
	read         func(path object.Path) ([]byte, error)
	write        func(path object.Path, content []byte) error
	countEntries func(directory object.Path) (int, error)
}

// accessMethods gains the mount under the fuse build tag.
var accessMethods = map[string]func(*testing.T, *localcluster.Cluster) accessMethod{"client": newClientMethod, "gateway": newGatewayMethod}

func newClientMethod(t *testing.T, cluster *localcluster.Cluster) accessMethod {
	c := clustertest.Dial(t, cluster)
	return accessMethod{
		read: func(path object.Path) ([]byte, error) { return c.ReadFile(t.Context(), path) },
		write: func(path object.Path, content []byte) error {
			_, err := c.Put(t.Context(), path, content, client.PutOptions{})
			return err
		},
		countEntries: func(directory object.Path) (count int, err error) {
			for _, err = range c.List(t.Context(), directory, client.ListOptions{}) {
				count++
			}
			return count, err
		},
	}
}

func newGatewayMethod(t *testing.T, cluster *localcluster.Cluster) accessMethod {
	c := clustertest.NewS3Client(t, "http://"+clustertest.StartGateway(t, cluster), cluster.AccessKeyID, cluster.Secret)
	return accessMethod{
		read: func(path object.Path) ([]byte, error) {
			result, err := c.Get(t.Context(), path, object.GetOptions{})
			if err != nil {
				return nil, err
			}
			defer result.Body.Close()
			return io.ReadAll(result.Body)
		},
		write: func(path object.Path, content []byte) error {
			return clustertest.PutObject(t, c, path, string(content))
		},
		countEntries: func(directory object.Path) (int, error) {
			page, err := c.List(t.Context(), object.ListRequest{Prefix: directory, MaxKeys: object.StorePageSize})
			return page.Count, err
		},
	}
}

// runIteration reads a file of the dataset, lists the dataset, and overwrites and reads back the caller's own file.
func (m accessMethod) runIteration(random *rand.Rand, files *dataset.Dataset, fileCount int, ownPath object.Path) error {
	index := random.Int64N(int64(fileCount))
	version := files.Fingerprint(index)
	seed, _ := dataset.SeedFromETag(version.ETag)
	if content, err := m.read(files.Path(index)); err != nil || !bytes.Equal(content, dataset.Generate(seed, version.Size)) {
		return fmt.Errorf("read of %s gave %d bytes that differ from the %d expected: %w", files.Path(index), len(content), version.Size, err)
	}
	if count, err := m.countEntries("sample/train/"); err != nil || count != fileCount {
		return fmt.Errorf("listing gave %d entries, expected %d: %w", count, fileCount, err)
	}
	size := 1 + random.Int64N(64<<10)
	if random.IntN(20) == 0 {
		size += 9 << 20 // A multipart upload in the native client.
	}
	expected := dataset.Generate(random.Uint64(), size)
	if err := m.write(ownPath, expected); err != nil {
		return fmt.Errorf("write of %d bytes: %w", size, err)
	}
	if content, err := m.read(ownPath); err != nil || !bytes.Equal(content, expected) {
		return fmt.Errorf("read after write gave %d bytes that differ from the %d written: %w", len(content), size, err)
	}
	return nil
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	const specText, fileCount, callerCount = "bucket=sample,prefix=train/,count=200,size=1KiB-3MiB", 200, 4
	spec, err := dataset.ParseSpec(specText)
	clustertest.RequireNoError(t, err)
	files, err := dataset.New(spec)
	clustertest.RequireNoError(t, err)
	cluster := clustertest.Start(t, localcluster.Options{Datasets: []string{specText}})

	var callers sync.WaitGroup
	ctx, stopLoad := context.WithCancel(t.Context())
	defer callers.Wait()
	defer stopLoad()
	var iterationCounts []*atomic.Int64
	for name, newMethod := range accessMethods {
		method := newMethod(t, cluster)
		for caller := range callerCount {
			count := new(atomic.Int64)
			iterationCounts = append(iterationCounts, count)
			callers.Go(func() {
				random := rand.New(rand.NewPCG(1, uint64(caller)))
				for ; ctx.Err() == nil; count.Add(1) {
					if err := method.runIteration(random, files, fileCount, object.Path(fmt.Sprint("sample/checkpoints/", name, caller))); err != nil {
						t.Errorf("%s: %v", name, err)
					}
				}
			})
		}
	}
	waitForProgress := func() {
		for _, count := range iterationCounts {
			target := count.Load() + 2
			storetest.WaitUntil(t, "every caller has progressed", func() bool { return count.Load() >= target })
		}
	}
	for _, usesCommand := range []bool{false, true} {
		for _, worker := range cluster.Workers {
			waitForProgress()
			if usesCommand {
				clustertest.RunCommand(t, cluster, "drain", worker.Name)
				waitForProgress()
				clustertest.RunCommand(t, cluster, "drain", worker.Name)
				clustertest.RequireContains(t, clustertest.RunCommand(t, cluster, "status", "--json"), `"serving_count":2`, `"state":"drained"`)
				worker.Kill()
			} else {
				clustertest.RequireNoError(t, worker.Stop(t.Context()))
			}
			waitForProgress()
			clustertest.RequireNoError(t, worker.Restart(t.Context()))
		}
	}
	waitForProgress()
}
