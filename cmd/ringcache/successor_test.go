package main

import (
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestLastWorkerWaitsForAWriteOutsideTheRing(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 2, EmulatorArguments: fastStoreArguments})
	first, last := cluster.Workers[0], cluster.Workers[1]
	writer := dialWorker(t, first, cluster.AccessKeyID, cluster.Secret)
	started, release := make(chan struct{}, 1), make(chan struct{})
	var group errgroup.Group
	group.Go(func() error {
		_, err := writer.Put(t.Context(), "sample/file", object.Body{Reader: &slowBody{slowBodySize, started, release}, Size: slowBodySize}, object.PutOptions{})
		return err
	})
	<-started
	first.Signal(syscall.SIGTERM)
	waitForLog(t, first.Process, "msg=drained")
	time.AfterFunc(8*time.Second, func() { close(release) }) // It outlasts a hold that is not renewed.
	group.Go(func() error { return last.Stop(t.Context()) })
	requireNoError(t, group.Wait())
}
