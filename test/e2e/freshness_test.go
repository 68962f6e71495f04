package e2e

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/worker/preload"
)

const policyBound = time.Second

// policyFixture is a cluster with a short staleness bound.
type policyFixture struct {
	t              *testing.T
	cluster        *localcluster.Cluster
	direct, cached storetest.Session
}

func startPolicyFixture(t *testing.T, workerArguments ...string) policyFixture {
	longtest.Require(t)
	cluster := startCluster(t, 3, append(workerArguments, fmt.Sprint("--staleness-bound=", policyBound))...)
	dial := func(endpoint string) storetest.Session {
		return storetest.Session{T: t, Backend: storetest.Dial(t, endpoint, cluster.AccessKeyID, cluster.Secret), Bucket: cluster.Bucket}
	}
	return policyFixture{t, cluster, dial(cluster.StoreEndpoint), dial(cluster.Workers[0].S3Endpoint)}
}

func (f policyFixture) formatURL(key string) string { return "s3://" + string(f.direct.Path(key)) }

func (f policyFixture) run(arguments ...string) string {
	f.t.Helper()
	return clustertest.RunCommand(f.t, f.cluster, arguments...)
}

func (f policyFixture) countStoreReads() int64 {
	stats, err := emulator.NewClient(f.cluster.StoreEndpoint, "", "").GetStats(f.t.Context())
	clustertest.RequireNoError(f.t, err)
	return stats.Requests["HeadObject"] + stats.Requests["GetObject"]
}

func TestRulesChangeUnderLoadWithoutAFailedRead(t *testing.T) {
	f := startPolicyFixture(t)
	const fileCount = 50
	for index := range fileCount {
		f.direct.Put(fmt.Sprint("data/", index), fmt.Sprint(index))
	}
	c := clustertest.Dial(t, f.cluster)
	ctx, stop := context.WithCancel(t.Context())
	var readers errgroup.Group
	for reader := range 4 {
		readers.Go(func() error {
			for index := reader; ctx.Err() == nil; index = (index + 7) % fileCount {
				if data, err := c.ReadFile(t.Context(), f.direct.Path(fmt.Sprint("data/", index))); err != nil || string(data) != fmt.Sprint(index) {
					return fmt.Errorf("file %d has %q: %w", index, data, err)
				}
			}
			return nil
		})
	}
	for round, rule := range []string{"--staleness=1h", "--immutable", "--staleness=100ms", "--staleness=24h"} {
		f.run("policy", "set", f.formatURL("data/"), rule)
		f.direct.Put("data/live/file", "old")
		f.run("sync", f.formatURL("data/live/file"))
		f.cached.ExpectContent("data/live/file", "old")
		f.direct.Put("data/live/file", fmt.Sprint("round ", round))
		f.run("policy", "set", f.formatURL("data/live/"), "--staleness=0")
		f.cached.ExpectContent("data/live/file", fmt.Sprint("round ", round))
		clustertest.RequireContains(t, f.run("status", f.formatURL("data/live/file")), "rule: staleness 0s (strict), set on "+f.formatURL("data/live/"))
		f.run("policy", "rm", f.formatURL("data/live/"))
		time.Sleep(policyBound)
	}
	stop()
	clustertest.RequireNoError(t, readers.Wait())

	if listed, expected := f.run("policy", "ls"), f.formatURL("data/")+"  staleness 24h0m0s\n"; listed != expected {
		t.Errorf("policy ls prints %q, expected %q", listed, expected)
	}
	clustertest.RequireContains(t, f.run("status", "--json", f.formatURL("data/live/")), `"staleness_seconds":86400`)
	clustertest.RequireContains(t, f.run("status", f.formatURL("other")), "rule: default")
	for expected, arguments := range map[string][]string{
		"expected 0 to 24h":    {"set", f.formatURL("a/"), "--staleness=25h"},
		"expected either":      {"set", f.formatURL("a/"), "--staleness=1h", "--immutable"},
		"`ringcache policy rm": {"set", f.formatURL("a/")},
		"no rule has exactly":  {"rm", f.formatURL("data")},
	} {
		clustertest.RequireContains(t, clustertest.RunFailingCommand(t, f.cluster, append([]string{"policy"}, arguments...)...), expected)
	}
}

func TestImmutablePrefix(t *testing.T) {
	f := startPolicyFixture(t)
	keys := []string{"data/a", "data/b", "data/c", "data/d", "data/e", "data/f"}
	for _, key := range keys {
		f.direct.Put(key, key)
	}
	time.Sleep(4 * time.Second) // The attributes of a newer version are provisional.
	f.run("policy", "set", f.formatURL("data/"), "--immutable")
	f.run("pin", f.formatURL("data/"))
	time.Sleep(4 * policyBound)

	c, readCount := clustertest.Dial(t, f.cluster), f.countStoreReads()
	readNatively := func() {
		for _, key := range keys {
			if data, err := c.ReadFile(t.Context(), f.direct.Path(key)); err != nil || string(data) != key {
				t.Fatalf("%s has %q (%v)", key, data, err)
			}
		}
	}
	readNatively()
	for _, key := range keys {
		f.cached.ExpectContent(key, key)
	}
	clustertest.RequireNoError(t, f.cluster.Workers[1].Stop(t.Context()))
	clustertest.RequireNoError(t, f.cluster.Workers[1].Restart(t.Context()))
	clustertest.RequireNoError(t, f.cluster.WaitUntilReady(t.Context()))
	time.Sleep(4 * policyBound)
	if readNatively(); f.countStoreReads() != readCount {
		t.Errorf("the reads of pinned files took %d store requests, expected none", f.countStoreReads()-readCount)
	}

	_, err := f.cached.TryPut("data/a", "other", object.WriteConditions{})
	f.cached.ExpectError("an overwrite", err, object.ErrAccessDenied)
	f.cached.ExpectError("a delete", f.cached.TryDelete("data/a", object.WriteConditions{}), object.ErrAccessDenied)
	_, err = f.cached.TryComplete(f.cached.UploadParts("data/a", "other"), object.WriteConditions{})
	f.cached.ExpectError("a completion", err, object.ErrAccessDenied)
	_, err = c.Copy(t.Context(), f.direct.Path("data/a"), f.direct.Path("data/b"))
	f.cached.ExpectError("a copy", err, object.ErrAccessDenied)
	f.direct.ExpectContent("data/a", "data/a")
	for _, content := range []string{"1", "2"} {
		f.cached.Put("data/log/latest", content)
	}

	f.direct.Put("data/new", "new")
	f.direct.Put("data/a", "broken")
	f.cached.ExpectContent("data/new", "new")
	time.Sleep(policyBound)
	clustertest.RequireContains(t, f.run("ls", f.formatURL("data/")), "new")
	f.run("sync", f.formatURL("data/a"))
	f.cached.ExpectContent("data/a", "broken")
	storetest.WaitUntil(t, "a worker logs the broken promise", func() bool {
		for _, worker := range f.cluster.Workers {
			if log, _ := os.ReadFile(worker.LogPath); strings.Contains(string(log), "a file under an immutable rule has changed") {
				return true
			}
		}
		return false
	})
}

// The worker resumes with the earlier rules and without its leases, and cannot read the ring document.
func TestWorkerThatHasMissedAnImmutableRuleOverwritesNothing(t *testing.T) {
	f := startPolicyFixture(t)
	const fileCount = 12
	for index := range fileCount {
		f.direct.Put(fmt.Sprint("data/", index), "original")
	}
	f.cluster.Workers[0].Pause()
	storetest.WaitUntil(t, "the worker is removed", func() bool { return clustertest.GetMetric(t, f.cluster.Workers[1], "ringcache_ring_members") == 2 })
	f.run("policy", "set", f.formatURL("data/"), "--immutable", "--endpoints", f.cluster.NativeAddresses()[1])
	control := storetest.Control{T: t, Client: emulator.NewClient(f.cluster.StoreEndpoint, f.cluster.AccessKeyID, f.cluster.Secret)}
	var writers sync.WaitGroup
	for index := range fileCount {
		writers.Go(func() { _, _ = f.cached.TryPut(fmt.Sprint("data/", index), "other", object.WriteConditions{}) })
	}
	fault := control.Inject(emulator.Fault{Kind: emulator.FaultError, Operations: []string{"GetObject"}, Prefix: localcluster.ControlBucket + "/ring.json"})
	f.cluster.Workers[0].Resume()
	time.Sleep(time.Second)
	fault.Remove()
	writers.Wait()
	for index := range fileCount {
		f.direct.ExpectContent(fmt.Sprint("data/", index), "original")
	}
}

func TestRulesOutlastTheRingDocument(t *testing.T) {
	f := startPolicyFixture(t)
	f.run("policy", "set", f.formatURL("data/"), "--staleness=0")
	control := f.direct
	control.Bucket = localcluster.ControlBucket
	_, stored, err := control.TryGet("policy.json", object.GetOptions{})
	clustertest.RequireNoError(t, err)
	for _, worker := range f.cluster.Workers {
		worker.Kill()
	}
	control.Delete("ring.json")
	control.Put("policy.json", stored[:len(stored)/2])
	worker := f.cluster.Workers[0]
	clustertest.RequireNoError(t, worker.Start())
	clustertest.WaitForLog(t, worker.Process, "cannot start a ring without its freshness rules")
	control.Put("policy.json", stored)
	clustertest.RequireNoError(t, worker.WaitUntilReady(t.Context()))
	for _, content := range []string{"first", "second"} {
		f.direct.Put("data/file", content)
		f.cached.ExpectContent("data/file", content)
	}
}

func TestRestrictedKeyNeitherChangesNorSeesOtherRules(t *testing.T) {
	const keysFile = "[[key]]\nid = \"team\"\nsecret = \"the secret of the team\"\nread-write = [\"s3://sample/shared/team/\"]\n"
	f := startPolicyFixture(t, "--keys-file="+clustertest.WriteTemporaryFile(t, []byte(keysFile+
		"[[key]]\nid = \"operator\"\nsecret = \"the secret of the operator\"\nread-write = [\"*\"]\n")))
	dial := func(keyID string) *router.Router {
		workers, err := router.Dial(t.Context(), f.cluster.NativeAddresses(), router.Config{
			Dial: rpc.DialConfig{KeyID: keyID, Secret: "the secret of the " + keyID},
		})
		clustertest.RequireNoError(t, err)
		t.Cleanup(workers.Close)
		return workers
	}
	operator := dial("operator")
	for _, prefix := range []object.Path{"sample/shared/", "sample/shared/other/"} {
		clustertest.RequireNoError(t, preload.SetFreshness(t.Context(), operator, prefix, &freshness.Rule{IsImmutable: true}))
	}
	team := dial("team")
	f.cached.ExpectError("a change", preload.SetFreshness(t.Context(), team, "sample/shared/team/", new(freshness.Rule)), object.ErrAccessDenied)
	if rules, err := preload.ListFreshness(t.Context(), team); err != nil || len(rules) != 1 || rules[0].Prefix != "sample/shared/" || team.Ring().Policy != nil {
		t.Errorf("the key lists %v (%v) and its ring has %v, expected only the rule above its grant", rules, err, team.Ring().Policy)
	}
}

func TestPolicyFileAndRingConverge(t *testing.T) {
	f := startPolicyFixture(t)
	control := f.direct
	control.Bucket = localcluster.ControlBucket
	f.run("policy", "set", f.formatURL("data/"), "--staleness=0")
	_, backup, err := control.TryGet("policy.json", object.GetOptions{})
	clustertest.RequireNoError(t, err)
	f.run("policy", "rm", f.formatURL("data/"))

	control.Put("policy.json", backup)
	storetest.WaitUntil(t, "the restored rule is in force", func() bool { return strings.Contains(f.run("policy", "ls"), f.formatURL("data/")) })
	control.Delete("policy.json")
	storetest.WaitUntil(t, "policy.json has the rule again", func() bool {
		_, stored, _ := control.TryGet("policy.json", object.GetOptions{})
		return strings.Contains(stored, string(f.direct.Path("data/")))
	})
}
