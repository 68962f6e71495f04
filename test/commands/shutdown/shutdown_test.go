package shutdown

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func annotateWithPath(path object.Path, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", path, err)
}

func TestDrainAndSignalFinishLongWrites(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{EmulatorArguments: clustertest.FastStoreArguments})
	stopped, drained := cluster.Workers[0], cluster.Workers[1]
	writers := map[object.Path]object.Writer{}
	for _, worker := range []*localcluster.Worker{stopped, drained} {
		writers[object.Path("sample/native-"+worker.Name)] = clustertest.DialWorker(t, worker, cluster.AccessKeyID, cluster.Secret)
		writers[object.Path("sample/s3-"+worker.Name)] = clustertest.NewS3Client(t, worker.S3Endpoint, cluster.AccessKeyID, cluster.Secret)
	}
	started, release, results := make(chan struct{}, len(writers)), make(chan struct{}), make(chan error, len(writers))
	for path, writer := range writers {
		go func() {
			_, err := writer.Put(t.Context(), path, object.Body{Reader: clustertest.NewSlowBody(started, release), Size: clustertest.SlowBodySize}, object.PutOptions{Confirmer: object.LocalCaller})
			results <- annotateWithPath(path, err)
		}()
	}
	for range writers {
		<-started
	}
	exits := make(chan error, 2)
	go func() { exits <- stopped.Stop(t.Context()) }()
	go func() { exits <- clustertest.NewCommand(t, cluster, "drain", drained.NativeAddress).Run() }()
	clustertest.WaitForLog(t, stopped.Process, "msg=drained")
	clustertest.WaitForLog(t, drained.Process, "msg=drained")
	select {
	case err := <-exits:
		t.Fatalf("the worker or the drain command has exited with %v while its writes run", err)
	case <-time.After(2 * time.Second):
	}
	close(release)
	for range writers {
		clustertest.RequireNoError(t, <-results)
	}
	clustertest.RequireNoError(t, errors.Join(<-exits, <-exits))
	c := clustertest.Dial(t, cluster)
	for path := range writers {
		if version, err := c.Stat(t.Context(), path); err != nil || version.Size != clustertest.SlowBodySize {
			t.Errorf("%s has %d bytes (%v), expected %d", path, version.Size, err, clustertest.SlowBodySize)
		}
	}
}

func TestLastWorkerFinishesLongWrite(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 2, EmulatorArguments: clustertest.FastStoreArguments})
	writer := clustertest.DialWorker(t, cluster.Workers[0], cluster.AccessKeyID, cluster.Secret)
	started, release := make(chan struct{}, 1), make(chan struct{})
	var group errgroup.Group
	group.Go(func() error {
		_, err := writer.Put(t.Context(), "sample/file",
			object.Body{Reader: clustertest.NewSlowBody(started, release), Size: clustertest.SlowBodySize}, object.PutOptions{Confirmer: object.LocalCaller})
		return err
	})
	<-started
	time.AfterFunc(23*time.Second, func() { close(release) }) // A worker that is not the last leaves the ring after 20 s.
	for _, worker := range cluster.Workers {
		group.Go(func() error { return worker.Stop(t.Context()) })
	}
	clustertest.RequireNoError(t, group.Wait())
}

func TestStoppingClusterFinishesLongWritesOfEveryWorker(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{EmulatorArguments: clustertest.FastStoreArguments})
	started, release := make(chan struct{}, 2*len(cluster.Workers)), make(chan struct{})
	var group errgroup.Group
	for _, worker := range cluster.Workers {
		for index, writer := range []object.Writer{
			clustertest.DialWorker(t, worker, cluster.AccessKeyID, cluster.Secret), clustertest.NewS3Client(t, worker.S3Endpoint, cluster.AccessKeyID, cluster.Secret),
		} {
			path := object.Path(fmt.Sprint("sample/", worker.Name, "-", index))
			group.Go(func() error {
				_, err := writer.Put(t.Context(), path, object.Body{Reader: clustertest.NewSlowBody(started, release), Size: clustertest.SlowBodySize}, object.PutOptions{Confirmer: object.LocalCaller})
				return annotateWithPath(path, err)
			})
			<-started
		}
	}
	time.AfterFunc(25*time.Second, func() { close(release) }) // A worker can leave the ring after 20 s.
	for _, worker := range cluster.Workers {
		group.Go(func() error { return worker.Stop(t.Context()) })
	}
	clustertest.RequireNoError(t, group.Wait())
}

func TestLastWorkerWaitsForAWriteOutsideTheRing(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 2, EmulatorArguments: clustertest.FastStoreArguments})
	first, last := cluster.Workers[0], cluster.Workers[1]
	writer := clustertest.DialWorker(t, first, cluster.AccessKeyID, cluster.Secret)
	started, release := make(chan struct{}, 1), make(chan struct{})
	var group errgroup.Group
	group.Go(func() error {
		_, err := writer.Put(t.Context(), "sample/file", object.Body{Reader: clustertest.NewSlowBody(started, release), Size: clustertest.SlowBodySize}, object.PutOptions{Confirmer: object.LocalCaller})
		return err
	})
	<-started
	first.Signal(syscall.SIGTERM)
	clustertest.WaitForLog(t, first.Process, "msg=drained")
	time.AfterFunc(8*time.Second, func() { close(release) }) // It outlasts a hold that is not renewed.
	group.Go(func() error { return last.Stop(t.Context()) })
	clustertest.RequireNoError(t, group.Wait())
}

func TestWriteOutsideTheRingOutlastsEveryEarlierMember(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 2, EmulatorArguments: clustertest.FastStoreArguments})
	first, second := cluster.Workers[0], cluster.Workers[1]
	writer := clustertest.DialWorker(t, first, cluster.AccessKeyID, cluster.Secret)
	started, release := make(chan struct{}, 1), make(chan struct{})
	var group errgroup.Group
	group.Go(func() error {
		_, err := writer.Put(t.Context(), "sample/file", object.Body{Reader: clustertest.NewSlowBody(started, release), Size: clustertest.SlowBodySize}, object.PutOptions{Confirmer: object.LocalCaller})
		return err
	})
	<-started
	first.Signal(syscall.SIGTERM)
	clustertest.WaitForLog(t, first.Process, "msg=drained")
	second.Signal(syscall.SIGTERM)
	time.Sleep(20 * time.Second) // From now on, second only waits for a successor, so it shares few epochs with that one.
	_, err := cluster.AddWorker()
	clustertest.RequireNoError(t, err)
	clustertest.WaitForLog(t, second.Process, "msg=drained")
	close(release)
	clustertest.RequireNoError(t, group.Wait())
}
