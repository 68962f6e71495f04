package main

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestPreloadPinAndEvict(t *testing.T) {
	const smallBytes, largeBytes = 300 * 5000, 3 * 20 << 20
	cluster := clustertest.Start(t, localcluster.Options{
		Datasets:          []string{"prefix=data/small/,count=300,size=5000", "prefix=data/large/,count=3,size=20MiB", "prefix=other/,count=40,size=16MiB"},
		EmulatorArguments: fastStoreArguments, WorkerArguments: []string{"--disk-limit=96MiB", "--memory-limit=128MiB"},
	})
	control := storetest.Control{T: t, Client: emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)}
	requireNoError(t, putObject(t, newS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret), "sample/data/empty", ""))
	run := func(arguments ...string) string { t.Helper(); return clustertest.RunCommand(t, cluster, arguments...) }
	var countedBytes int64
	expectFetchedBytes := func(description string, expected int64) {
		t.Helper()
		served := control.GetStats().BytesServed
		// The store also counts a response that a worker timed out on and requested again.
		var retryCount int64
		for _, worker := range cluster.Workers {
			retryCount += int64(clustertest.GetMetric(t, worker, "ringcache_store_retries_total"))
		}
		if excess := served - countedBytes - expected; excess < 0 || excess > min(retryCount*native.RunSize, expected) {
			t.Errorf("%s fetched %d bytes with %d retries, expected %d", description, served-countedBytes, retryCount, expected)
		}
		countedBytes = served
	}

	// The removal of a stalled worker would make the next owners fetch its blocks again.
	unfreeze := clustertest.FreezeRing(t, cluster)
	denied := control.Inject(emulator.Fault{Kind: emulator.FaultError, Status: 403, Operations: []string{"GetObject"}, Prefix: "sample/data/large/"})
	output, err := clustertest.NewCommand(t, cluster, "preload", "--json", "s3://sample/data/").Output()
	var result struct {
		Objects  int
		Failures []failureRecord
	}
	requireNoError(t, json.Unmarshal(output, &result))
	if err == nil || result.Objects != 301 || len(result.Failures) != 3 {
		t.Fatalf("error = %v and output = %s, expected 301 objects and 3 failures", err, output)
	}
	denied.Remove()
	expectFetchedBytes("the preload that failed", smallBytes)

	// The failures are a list that resumes the preload, however an editor saves it.
	list := "\ufeff# failures\r\n\r\n  " + result.Failures[0].Path + " \r\n\"" + result.Failures[1].Path + "\"\r\n" + strings.Replace(result.Failures[2].Path, "s3:", "S3:", 1)
	requireContains(t, run("preload", "--from-file", writeTemporaryFile(t, []byte(list))), "cached 3 objects (60 MiB)")
	expectFetchedBytes("the preload of the list", largeBytes)
	requireContains(t, runFailingCommand(t, cluster, "preload", "--from-file", writeTemporaryFile(t, []byte("s3://sample/a\ndata/b\n"))), ":2:", "expected s3://")
	requireContains(t, runFailingCommand(t, cluster, "preload", "s3://sample/data/empty", "s3://sample/absent"), "s3://sample/absent", "1 of 2")
	requireContains(t, runFailingCommand(t, cluster, "preload", "s3://sample/absent/"), "no object")

	requireContains(t, run("pin", "s3://sample/data/"), "pinned 304 objects")
	requireContains(t, run("pin"), "s3://sample/data/")
	expectFetchedBytes("the pin of cached objects", 0)
	requireContains(t, runFailingCommand(t, cluster, "preload", "s3://sample/other/"), "NotCached", "of 40 objects are not cached")
	requireContains(t, runFailingCommand(t, cluster, "evict", "s3://sample/"), "pinned")
	requireContains(t, run("status", "s3://sample/other/"), "0 objects (0 B)")
	countedBytes = control.GetStats().BytesServed

	// The pin comes back from the store, and the blocks from the disk tier.
	restarted := cluster.Workers[0]
	unfreeze()
	restarted.Kill()
	requireNoError(t, restarted.Start())
	requireNoError(t, restarted.WaitUntilReady(t.Context()))
	unfreeze = clustertest.FreezeRing(t, cluster)
	storetest.WaitUntil(t, "every block is pinned again", func() bool { return strings.Contains(run("status", "s3://sample/data/"), "pinned 61 MiB") })
	run("cp", "-r", "s3://sample/data/", t.TempDir())
	expectFetchedBytes("a read after other traffic and a restart", 0)

	run("unpin", "s3://sample/data/")
	requireContains(t, run("evict", "s3://sample/data/small/", result.Failures[0].Path), "evicted 21 MiB")
	requireContains(t, run("status", "s3://sample/data/"), "2 objects (40 MiB)", "pinned 0 B")

	// A preload continues on the surviving workers.
	held := control.Inject(emulator.Fault{Kind: emulator.FaultHoldResponse, Operations: []string{"GetObject"}, Prefix: "sample/data/small/"})
	waitForPreload := storetest.Start(clustertest.NewCommand(t, cluster, "preload", "s3://sample/data/").CombinedOutput)
	held.Wait(300)
	unfreeze()
	cluster.Workers[1].Kill()
	held.Remove()
	if output, err := waitForPreload(); err != nil {
		t.Errorf("preload during a crash: %v\n%s", err, output)
	}
}
