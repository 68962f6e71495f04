package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/worker/preload"
)

func TestQuotaReserveAndPinGrant(t *testing.T) {
	longtest.Require(t)
	keysPath := filepath.Join(t.TempDir(), "keys.toml")
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 2, EmulatorArguments: fastStoreArguments, WorkerArguments: []string{"--disk-limit=64MiB", "--memory-limit=128MiB", "--keys-file=" + keysPath},
		Datasets: []string{"prefix=kept/,count=24,size=1MiB", "prefix=limited/,count=96,size=1MiB", "prefix=scan/,count=384,size=1MiB"},
		ConfigureWorker: func(cluster *localcluster.Cluster, _ *localcluster.Worker) {
			requireNoError(t, os.WriteFile(keysPath, []byte(`key = [
				{id = "`+cluster.AccessKeyID+`", secret = "`+cluster.Secret+`", read-write = ["*"]},
				{id = "writer", secret = "s", read-write = ["s3://sample/"]},
				{id = "pinner", secret = "s", read-only = ["s3://sample/"], pin = ["s3://sample/limited/"]},
			]`), 0o600))
		},
	})
	run := func(arguments ...string) string { t.Helper(); return clustertest.RunCommand(t, cluster, arguments...) }
	runAs := func(keyID string, arguments ...string) string {
		command := clustertest.NewCommand(t, cluster, arguments...)
		command.Env = append(command.Env, "AWS_ACCESS_KEY_ID="+keyID, "AWS_SECRET_ACCESS_KEY=s")
		output, _ := command.CombinedOutput()
		return string(output)
	}
	getUsage := func(prefix string) (usage preload.Usage) {
		requireNoError(t, json.Unmarshal([]byte(run("status", "--json", prefix)), &usage))
		return usage
	}
	const kept, limited = "s3://sample/kept/", "s3://sample/limited/"
	run("policy", "set", kept, "--reserve=24MiB", "--immutable")
	run("policy", "set", limited, "--quota=32MiB")
	requireContains(t, run("policy", "set", limited, "--reserve=1MiB"), "quota 32 MiB, reserve 1.0 MiB")
	requireContains(t, run("policy", "ls"), kept+"  immutable, reserve 24 MiB\n"+limited+"  quota 32 MiB")
	requireContains(t, clustertest.RunFailingCommand(t, cluster, "policy", "set", limited, "--reserve=1GiB"), "no reserve above the quota")
	requireContains(t, runAs("writer", "policy", "set", limited, "--quota=1TiB"), "no read-write grant for every bucket")

	run("preload", kept)
	requireContains(t, runAs("writer", "pin", limited), "no pin grant")
	requireContains(t, runAs("pinner", "pin", kept), "no pin grant")
	requireContains(t, runAs("pinner", "pin", limited), "NotCached")
	storetest.WaitUntil(t, "the pin has filled the quota and no more", func() bool {
		usage := getUsage(limited)
		t.Logf("the pinned prefix has %+v", usage)
		return usage.Bytes <= 32<<20 && usage.PinnedBytes >= 20<<20
	})
	requireContains(t, runAs("writer", "unpin", limited), "no pin grant")
	requireContains(t, runAs("pinner", "unpin", limited), "unpinned")
	run("cp", "--recursive", "s3://sample/scan/", t.TempDir())
	if usage := getUsage(kept); usage.Bytes != 24<<20 {
		t.Errorf("after a scan of three tiers the reserved prefix has %+v", usage)
	}
	run("policy", "rm", kept)
	run("policy", "set", limited, "--quota=0", "--reserve=0")
	if rules := run("policy", "ls"); rules != "" {
		t.Errorf("the remaining rules are %q", rules)
	}
}
