package main

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestDrainOfTheOnlyWorkerWithThePinsKeepsThem(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, EmulatorArguments: fastStoreArguments})
	clustertest.RunCommand(t, cluster, "pin", "--no-preload", "s3://sample/data/")
	_, err := cluster.AddWorker()
	requireNoError(t, err)
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	clustertest.RunCommand(t, cluster, "drain", cluster.Workers[0].Name)
	cluster.Workers[0].Kill()
	requireContains(t, clustertest.RunCommand(t, cluster, "pin"), "s3://sample/data/")
}

func TestPinsOutlastEveryDataDirectory(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 2, EmulatorArguments: fastStoreArguments})
	run := func(arguments ...string) string { t.Helper(); return clustertest.RunCommand(t, cluster, arguments...) }
	file, absent := writeTemporaryFile(t, []byte("bytes")), cluster.Workers[1]
	run("pin", "--no-preload", "s3://sample/kept/", "s3://sample/removed/")
	requireNoError(t, absent.Stop(t.Context()))
	run("unpin", "s3://sample/removed/")
	requireNoError(t, absent.Restart(t.Context()))
	requireNoError(t, cluster.Workers[0].Stop(t.Context()))
	if pins := run("pin"); pins != "s3://sample/kept/\n" {
		t.Errorf("the worker that missed the unpin lists %q, expected only s3://sample/kept/", pins)
	}
	requireNoError(t, os.RemoveAll(cluster.Workers[0].DataDirectory))
	requireNoError(t, cluster.Workers[0].Restart(t.Context()))
	absent.Kill()
	for prefix, expected := range map[string]string{"s3://sample/kept/": "pinned 5 B", "s3://sample/removed/": "pinned 0 B"} {
		run("cp", file, prefix+"file")
		run("preload", prefix)
		requireContains(t, run("status", prefix), expected)
	}
}

func TestListingEvictsNoPinnedBlock(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, Datasets: []string{"prefix=pinned/,count=60,size=256KiB", "prefix=listed/,count=300000,size=1"},
		EmulatorArguments: fastStoreArguments, WorkerArguments: []string{"--disk-limit=0", "--memory-limit=64MiB"},
	})
	clustertest.RunCommand(t, cluster, "pin", "s3://sample/pinned/")
	clustertest.RunCommand(t, cluster, "ls", "s3://sample/listed/")
	requireContains(t, clustertest.RunCommand(t, cluster, "status", "s3://sample/pinned/"), "60 objects")
}

func TestDeletedObjectsLeaveTheirPin(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, EmulatorArguments: fastStoreArguments, WorkerArguments: []string{"--disk-limit=32MiB"},
	})
	run := func(arguments ...string) string { t.Helper(); return clustertest.RunCommand(t, cluster, arguments...) }
	file := writeTemporaryFile(t, make([]byte, 14<<20)) // Two of them exceed the limit on pins.
	replaceObject := func(previous, next string) {
		run("rm", previous)
		run("cp", file, next)
	}
	run("cp", file, "s3://sample/pinned/1")
	run("pin", "s3://sample/pinned/")
	replaceObject("s3://sample/pinned/1", "s3://sample/pinned/2")
	requireContains(t, run("pin", "s3://sample/pinned/"), "pinned 1 object")

	replaceObject("s3://sample/pinned/2", "s3://sample/pinned/3")
	run("cp", "s3://sample/pinned/3", t.TempDir())
	storetest.WaitUntil(t, "only the object that was read is pinned", func() bool {
		status := run("status", "s3://sample/pinned/")
		return strings.Contains(status, "(14 MiB)") && strings.Contains(status, "pinned 14 MiB")
	})

	run("rm", "s3://sample/pinned/3")
	run("evict", "s3://sample/pinned/3")
	requireContains(t, run("status", "s3://sample/pinned/"), "0 objects")
}

func TestSearchForDeletedObjectsIsNotTheFirstListing(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 2, EmulatorArguments: fastStoreArguments})
	run := func(arguments ...string) string { t.Helper(); return clustertest.RunCommand(t, cluster, arguments...) }
	run("pin", "--no-preload", "s3://sample/output/")
	direct := newS3Client(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)
	requireNoError(t, putObject(t, direct, "sample/output/part-0", "first"))
	run("cat", "s3://sample/output/part-0")
	output, _ := clustertest.NewCommand(t, cluster, "evict", "s3://sample/output/").CombinedOutput()
	requireContains(t, string(output), "5 B are pinned")
	requireNoError(t, putObject(t, direct, "sample/output/part-1", "second"))
	requireContains(t, run("ls", "--recursive", "s3://sample/output/"), "part-1")
}

func TestPreloadNamesEveryEntryThatItHasNotLoaded(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, Datasets: []string{"prefix=few/,count=10,size=1", "prefix=many/,count=3000,size=1"}, EmulatorArguments: fastStoreArguments,
	})
	runPreload := func(paths ...string) (objectCount int, failedPaths []string) {
		output, err := clustertest.NewCommand(t, cluster, append([]string{"preload", "--json"}, paths...)...).Output()
		var result struct {
			Objects  int
			Failures []failureRecord
		}
		if err == nil || json.Unmarshal(output, &result) != nil {
			t.Fatalf("the preload of %q returned %v and %s, expected a failure with a report", paths, err, output)
		}
		for _, failure := range result.Failures {
			failedPaths = append(failedPaths, failure.Path)
		}
		return result.Objects, failedPaths
	}
	if count, failed := runPreload("s3://sample/absent/", "s3://sample/few/"); count != 10 || !slices.Equal(failed, []string{"s3://sample/absent/"}) {
		t.Errorf("%d objects were loaded and %q failed, expected 10 and the empty prefix", count, failed)
	}
	control := storetest.Control{T: t, Client: emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)}
	control.Inject(emulator.Fault{Kind: emulator.FaultError, Status: 501, Code: "NotImplemented", Operations: []string{"GetObject"}, Prefix: "sample/many/"})
	if _, failed := runPreload("s3://sample/many/"); !slices.Contains(failed, "s3://sample/many/") {
		t.Errorf("a preload that stopped names %d paths, and not its prefix", len(failed))
	}
}
