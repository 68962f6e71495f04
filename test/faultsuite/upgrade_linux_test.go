package faultsuite

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

var previousBinary = flag.String("previous-binary", "", "executable of an earlier release, for TestUpgrade, which is skipped by default")

// protocolVersions has the protocol version of each earlier release, by its ring format.
var protocolVersions = map[int]int{1: 2, 2: 2, 3: 2, 4: 2, 6: 5}

// TestUpgrade follows the changelog's steps, after a rolling update by mistake and with one worker left running, and
// then rolls back. The clients of each release are refused by the workers of the other.
func TestUpgrade(t *testing.T) {
	if *previousBinary == "" {
		t.Skip("set -previous-binary to run it")
	}
	h := &harness{t: t, Cluster: clustertest.Start(t, localcluster.Options{Binary: *previousBinary, Datasets: []string{"prefix=d/,count=200,size=64KiB"}})}
	h.control = emulator.NewClient(h.StoreEndpoint, h.AccessKeyID, h.Secret)
	h.workload.Store = clustertest.NewS3Client(t, h.StoreEndpoint, h.AccessKeyID, h.Secret)
	path, current := object.NewPath(h.Bucket, "step"), clustertest.BuildBinary(t)
	tryRun := func(binary string, arguments ...string) (string, error) {
		command := exec.CommandContext(t.Context(), binary, arguments...)
		command.Env = append(os.Environ(), h.Environment()...)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	run := func(binary string, arguments ...string) string {
		output, err := tryRun(binary, arguments...)
		if err != nil {
			t.Fatalf("%s %q returned %v: %s", binary, arguments, err, output)
		}
		return output
	}
	expectRefusal := func(binary, cause string) {
		if output, err := tryRun(binary, "cat", "s3://"+string(path)); err == nil || !strings.Contains(output, cause) {
			t.Errorf("%s returned %v and printed %q, expected %q", binary, err, output, cause)
		}
	}
	startClients := func(binary string) (checkClients func(step string), gateway *store.Client) {
		h.SetBinary(binary)
		gateway = storetest.Dial(t, "http://"+clustertest.StartGateway(t, h.Cluster), h.AccessKeyID, h.Secret)
		_, mountDirectory := clustertest.StartMount(t, h.Cluster, "s3://"+h.Bucket)
		return func(step string) {
			h.check(clustertest.PutObject(t, gateway, path, step))
			mounted, err := os.ReadFile(filepath.Join(mountDirectory, path.Key()))
			h.check(err)
			if printed := run(binary, "cat", "s3://"+string(path)); string(mounted) != step || printed != step {
				t.Fatalf("the mount read %q and cat %q, expected %q", mounted, printed, step)
			}
		}, gateway
	}
	checkPreviousClients, previousGateway := startClients(*previousBinary)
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
	checkPreviousClients("before")
	run(*previousBinary, "pin", "s3://"+h.Bucket+"/d/")
	before, err := h.readDocument()
	h.check(err)
	previousVersion, isKnown := protocolVersions[before.FormatVersion]
	if !isKnown {
		t.Fatalf("-previous-binary writes ring format %d, expected a key of %v", before.FormatVersion, protocolVersions)
	}
	mismatch := fmt.Sprintf("has protocol version %d, and this program has version %d", previousVersion, rpc.FormatVersion)
	expectRefusal(current, "the worker "+mismatch)

	forgotten := h.Workers[0]
	// A client without cluster identities that meets the new protocol at a member's address fails, and asks for no new ring.
	h.check(h.Workers[2].Stop(t.Context()))
	if before.FormatVersion < 3 {
		checkPreviousClients, previousGateway = startClients(*previousBinary)
	}
	restart(current, h.Workers[2])
	waitForLog(h.Workers[2], "runs an earlier release")
	checkPreviousClients("during a rolling update")

	h.check(h.Workers[1].Stop(t.Context()))
	checkPreviousClients("with one worker")
	forgotten.Pause()
	restart(current, h.Workers[1])
	h.check(h.Workers[1].WaitUntilReady(t.Context()))
	checkClients, _ := startClients(current)
	checkClients("after the upgrade")
	forgotten.Resume()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	info, err := storetest.Dial(t, forgotten.S3Endpoint, h.AccessKeyID, h.Secret).Head(ctx, path)
	if err == nil {
		t.Fatalf("a worker of the previous release answered beside the new ring, with %+v", info)
	}
	waitForLog(forgotten, fmt.Sprint("format_version is ", ring.FormatVersion))
	restart(current, forgotten)
	h.check(h.WaitUntilReady(t.Context()))
	after, err := h.readDocument()
	if err != nil || after.FormatVersion != ring.FormatVersion || after.ClusterID != before.ClusterID {
		t.Fatalf("the ring is %+v (%v), expected format %d and the cluster ID %s", after, err, ring.FormatVersion, before.ClusterID)
	}
	previousRefusal := fmt.Sprintf("the worker has protocol version %d, and this program has version %d", rpc.FormatVersion, previousVersion)
	if before.FormatVersion < 6 {
		previousRefusal = fmt.Sprintf("has protocol version %d, expected %d", rpc.FormatVersion, previousVersion)
	}
	expectRefusal(*previousBinary, previousRefusal)
	ctx, cancel = context.WithTimeout(t.Context(), 3*time.Second) // The gateway can retry for longer.
	defer cancel()
	if _, err := previousGateway.Put(ctx, path, storetest.NewBody("refused"), object.PutOptions{}); err == nil {
		t.Error("a write through the gateway of the previous release has succeeded")
	}
	waitForLog(h.Workers[1], "the client "+mismatch)
	if content, pins := run(current, "cat", "s3://"+string(path)), run(current, "pin"); content != "after the upgrade" || pins != "s3://"+h.Bucket+"/d/\n" {
		t.Errorf("the object is %q and the pins are %q, expected the last acknowledged write and the pin of the previous release", content, pins)
	}
	countGets := func() int64 {
		stats, err := h.control.GetStats(t.Context())
		h.check(err)
		return stats.Requests["GetObject"]
	}
	getCount := countGets()
	run(current, "preload", "s3://"+h.Bucket+"/d/")
	if refetched := countGets() - getCount; refetched > 0 {
		t.Errorf("%d of 200 cached files were fetched again, expected none", refetched)
	}

	runOnEach(h.Workers, (*localcluster.Worker).Kill)
	h.check(h.workload.Store.Delete(t.Context(), documentPath, object.MutationOptions{}))
	restart(*previousBinary, h.Workers...)
	h.check(h.WaitUntilReady(t.Context()))
	checkPreviousClients, _ = startClients(*previousBinary)
	checkPreviousClients("after the rollback")
	expectRefusal(current, "the worker "+mismatch)
}
