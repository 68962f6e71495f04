package faultsuite

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

var previousBinary = flag.String("previous-binary", "", "executable of a release with ring format 1 or 2, for TestUpgrade, which is skipped by default")

// TestUpgrade follows the changelog's steps, after a rolling update by mistake and with one worker left running, and
// then rolls back. The clients of the previous release run throughout.
func TestUpgrade(t *testing.T) {
	if *previousBinary == "" {
		t.Skip("set -previous-binary to run it")
	}
	h := &harness{t: t, Cluster: clustertest.Start(t, localcluster.Options{Binary: *previousBinary, Datasets: []string{"prefix=d/,count=200,size=64KiB"}})}
	h.connect(harnessOptions{}, nil)
	gateway := storetest.Dial(t, "http://"+clustertest.StartGateway(t, h.Cluster), h.AccessKeyID, h.Secret)
	_, mountDirectory := clustertest.StartMount(t, h.Cluster, "s3://"+h.Bucket)
	path := object.NewPath(h.Bucket, "step")
	runPrevious := func(arguments ...string) string {
		command := exec.CommandContext(t.Context(), *previousBinary, arguments...)
		command.Env = append(os.Environ(), h.Environment()...)
		output, err := command.Output()
		h.check(err)
		return string(output)
	}
	checkClients := func(step string) {
		_, err := gateway.Put(t.Context(), path, object.Body{Reader: strings.NewReader(step), Size: int64(len(step))}, object.PutOptions{})
		h.check(err)
		mounted, err := os.ReadFile(filepath.Join(mountDirectory, path.Key()))
		h.check(err)
		printed := runPrevious("cat", "s3://"+string(path))
		if string(mounted) != step || printed != step {
			t.Fatalf("the mount read %q and cat %q, expected %q", mounted, printed, step)
		}
	}
	const zoneFlag = "--zone=a" // The release of ring format 1 rejects it.
	restart := func(binary string, workers ...*localcluster.Worker) {
		runOnEach(workers, func(worker *localcluster.Worker) { _ = worker.Stop(t.Context()) })
		for _, worker := range workers {
			worker.Binary, worker.Arguments = binary, slices.DeleteFunc(worker.Arguments, func(argument string) bool { return argument == zoneFlag })
			if binary != *previousBinary {
				worker.Arguments = append(worker.Arguments, zoneFlag)
			}
			h.check(worker.Start())
		}
	}
	waitForLog := func(worker *localcluster.Worker, text string) {
		h.waitUntil(worker.Name+" to log "+text, func() bool { return strings.Contains(worker.ReadLogTail(maxLogSize), text) })
	}
	checkClients("before")
	runPrevious("preload", "s3://"+h.Bucket+"/d/")
	before, err := h.readDocument()
	h.check(err)

	current, forgotten := clustertest.BuildBinary(t), h.Workers[0]
	restart(current, h.Workers[2])
	waitForLog(h.Workers[2], "runs an earlier release")
	checkClients("during a rolling update")

	h.check(h.Workers[1].Stop(t.Context()))
	checkClients("with one worker")
	forgotten.Pause()
	restart(current, h.Workers[1])
	h.check(h.Workers[1].WaitUntilReady(t.Context()))
	checkClients("after the upgrade")
	forgotten.Resume()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	info, err := storetest.Dial(t, forgotten.S3Endpoint, h.AccessKeyID, h.Secret).Head(ctx, path)
	if err == nil {
		t.Fatalf("a worker of the previous release answered beside the new ring, with %+v", info)
	}
	waitForLog(forgotten, "format_version is 4")
	restart(current, forgotten)
	h.check(h.WaitUntilReady(t.Context()))
	after, err := h.readDocument()
	if err != nil || after.FormatVersion != ring.FormatVersion || after.ClusterID != before.ClusterID {
		t.Fatalf("the ring is %+v (%v), expected format %d and the cluster ID %s", after, err, ring.FormatVersion, before.ClusterID)
	}
	countGets := func() int64 {
		stats, err := h.control.GetStats(t.Context())
		h.check(err)
		return stats.Requests["GetObject"]
	}
	getCount := countGets()
	runPrevious("preload", "s3://"+h.Bucket+"/d/")
	if refetched := countGets() - getCount; refetched > 0 {
		t.Errorf("%d of 200 cached files were fetched again, expected none", refetched)
	}

	runOnEach(h.Workers, (*localcluster.Worker).Kill)
	h.check(h.workload.Store.Delete(t.Context(), documentPath, object.MutationOptions{}))
	restart(*previousBinary, h.Workers...)
	h.check(h.WaitUntilReady(t.Context()))
	checkClients("after the rollback")
}
