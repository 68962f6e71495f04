package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// holdTrashCopies holds the copies of the fixture's key, which is in exactly one shard.
func (f *fixture) holdTrashCopies(kind emulator.FaultKind, key string) storetest.InjectedFault {
	path := f.store.Path(key)
	prefix := fmt.Sprintf("%s%s/1/%x/%s/", emulator.DefaultControl, object.TrashDirectory, native.GetTrashShard(path), path)
	return f.Inject(emulator.Fault{Kind: kind, Operations: []string{"CopyObject"}, Prefix: object.Path(prefix)})
}

func TestTrash(t *testing.T) {
	cluster := startCluster(t, 3)
	runConcurrently(t, cluster,
		testCase{"a missed version is retained by every interface", checkMissedVersionIsRetained},
		testCase{"writes that can wait outlast a slow copy", checkWritesOutlastSlowTrashCopy},
		testCase{"a slow copy gives S3 a 503 and lets a native client wait", checkSlowTrashCopy},
	)
	runInOrder(t, cluster,
		testCase{"a burst of deletes costs no lease", checkTrashBurstKeepsLeases},
		testCase{"a crash during the copy destroys nothing", checkCrashDuringTrashCopy},
		testCase{"a restore that was applied before a crash has an unknown outcome", checkCrashAfterRestore},
	)
}

func checkMissedVersionIsRetained(f *fixture) {
	for _, cache := range f.caches {
		for key, destroy := range map[string]func(string){"deleted": cache.Delete, "overwritten": func(key string) { cache.Put(key, "derived") }} {
			key = cache.Name + "/" + key
			cache.Put(key, "old")
			f.store.Put(key, "missed")
			destroy(key)
			clustertest.RequireRetained(f.T, f.cluster, cache.Path(key), []byte("missed"))
		}
		cache.Put("own", "a")
		cache.Put("own", "b")
		cache.Delete("own")
	}
	if entries := clustertest.ListTrash(f.T, f.cluster, f.store.Path("own")); len(entries) > 0 {
		f.T.Errorf("the trash has %+v, expected no copy of a version that was written through the cache", entries)
	}
}

func checkSlowTrashCopy(f *fixture) {
	longtest.Require(f.T)
	f.store.Put("file", "content")
	hold := f.holdTrashCopies(emulator.FaultHoldRequest, "file")
	waitForNative := storetest.Start(func() (struct{}, error) { return struct{}{}, f.native.TryDelete("file", unconditional) })
	hold.Wait(1)
	// This S3 client has the status of a 503 only in its message.
	clustertest.RequireContains(f.T.(*testing.T), fmt.Sprint(f.workers[0].TryDelete("file", unconditional)), "503 ServiceUnavailable", "being copied to the trash")
	f.store.ExpectContent("file", "content")
	hold.Remove()
	_, err := waitForNative()
	f.check(err)
	f.store.ExpectAbsent("file")
	if entries := clustertest.ListTrash(f.T, f.cluster, f.store.Path("")); len(entries) != 1 {
		f.T.Errorf("the trash has %+v, expected one copy for all the attempts", entries)
	}
}

func checkWritesOutlastSlowTrashCopy(f *fixture) {
	longtest.Require(f.T)
	const copyDuration = 22 * time.Second // One request waits for 20 s.
	large := strings.Repeat("n", 6<<20)
	f.store.Put("source", large)
	writes := map[string]func(key string) (object.ETag, error){
		"native-put": func(key string) (object.ETag, error) { return f.native.TryPut(key, large, unconditional) },
		"s3-upload": func(key string) (object.ETag, error) {
			return f.workers[0].TryComplete(f.workers[0].UploadParts(key, large), unconditional)
		},
		"s3-copy": func(key string) (object.ETag, error) {
			version, err := f.workers[0].Backend.Copy(f.ctx, f.store.Path(key), object.CopySource{Path: f.store.Path("source")}, object.CopyOptions{})
			return version.ETag, err
		},
	}
	var group sync.WaitGroup
	for key, write := range writes {
		f.store.Put(key, "missed")
		hold := f.holdTrashCopies(emulator.FaultHoldRequest, key)
		waitForWrite := storetest.Start(func() (object.ETag, error) { return write(key) })
		group.Go(func() {
			hold.Wait(1)
			time.Sleep(copyDuration)
			hold.Remove()
			if _, err := waitForWrite(); err != nil {
				f.T.Errorf("%s: %v", key, err)
			}
		})
	}
	group.Wait()
	for key := range writes {
		f.store.ExpectContent(key, large)
		clustertest.RequireRetained(f.T, f.cluster, f.store.Path(key), []byte("missed"))
	}
}

// The store admits little more than the trash's own limit on the control prefix, and far more on the data.
func checkTrashBurstKeepsLeases(f *fixture) {
	longtest.Require(f.T)
	const fileCount, concurrency = 3000, 256
	runForEachFile := func(run func(key string)) {
		var group sync.WaitGroup
		for firstIndex := range concurrency {
			group.Go(func() {
				for index := firstIndex; index < fileCount; index += concurrency {
					run(fmt.Sprintf("%d/%d", index%32, index))
				}
			})
		}
		group.Wait()
	}
	runForEachFile(func(key string) { f.store.Put(key, key) })
	f.SetSettings(emulator.Settings{RequestRate: 1200})
	defer f.SetSettings(emulator.Settings{})
	epoch, before := f.router.Ring().Epoch, f.GetStats().TrashRequests["CopyObject"]
	runForEachFile(f.native.Delete)
	if count := f.GetStats().TrashRequests["CopyObject"] - before; count != fileCount {
		f.T.Errorf("the store got %d copy requests, expected %d: each further one was throttled, as the ring's polls can be", count, fileCount)
	}
	for _, worker := range f.cluster.Workers {
		if actual := clustertest.GetMetric(f.T, worker, "ringcache_ring_epoch"); actual != float64(epoch) {
			f.T.Errorf("%s has epoch %v, expected still %d", worker.Name, actual, epoch)
		}
	}
}

func (f *fixture) findWorker(nativeAddress string) *localcluster.Worker {
	return f.cluster.Workers[slices.Index(f.cluster.NativeAddresses(), nativeAddress)]
}

func (f *fixture) killOwner(key string) {
	f.findWorker(f.router.Ring().GetOwner(f.store.Path(key).Hash()).Address).Kill()
}

func checkCrashAfterRestore(f *fixture) {
	storetest.WaitUntil(f.T, "the ring has only running workers", func() bool {
		f.router.RequestRefresh()
		return !slices.ContainsFunc(f.router.Ring().Members, func(member ring.Member) bool { return !f.findWorker(member.Address).IsRunning() })
	})
	// Both restores are applied. Equal bytes at the destination would not prove that to the client: another can have restored them.
	replacedKey := "replaced"
	for index := 0; f.router.Ring().GetOwner(f.store.Path(replacedKey).Hash()).ID != f.router.Ring().GetOwner(f.store.Path("file").Hash()).ID; index++ {
		replacedKey = fmt.Sprint("replaced", index)
	}
	c := clustertest.Dial(f.T, f.cluster)
	startRestore := func(key string) (hold storetest.InjectedFault, wait func() (client.TrashEntry, error)) {
		f.store.Put(key, "content")
		f.native.Delete(key)
		hold = f.holdResponse("CopyObject")
		wait = storetest.Start(func() (client.TrashEntry, error) {
			return c.RestoreFromTrash(f.ctx, f.store.Path(key), client.RestoreOptions{})
		})
		hold.Wait(1)
		storetest.WaitUntil(f.T, "the store has the restored object", func() bool {
			_, err := f.store.Backend.Head(f.ctx, f.store.Path(key))
			return err == nil
		})
		return hold, wait
	}
	hold, waitForRestore := startRestore("file")
	replacedHold, waitForReplaced := startRestore(replacedKey)
	f.store.Put(replacedKey, "CONTENT")
	f.killOwner("file")
	_, err := waitForRestore()
	_, replacedErr := waitForReplaced()
	hold.Remove()
	replacedHold.Remove()
	f.native.ExpectError("the restore whose response was lost", err, object.ErrInternal)
	f.native.ExpectContent("file", "content")
	f.native.ExpectError("the restore whose result was replaced", replacedErr, object.ErrInternal)
	f.store.ExpectContent(replacedKey, "CONTENT")
}

func checkCrashDuringTrashCopy(f *fixture) {
	f.store.Put("file", "content")
	hold := f.holdTrashCopies(emulator.FaultHoldResponse, "file")
	waitForDelete := storetest.Start(func() (struct{}, error) { return struct{}{}, f.native.TryDelete("file", unconditional) })
	hold.Wait(1)
	f.killOwner("file")
	_, err := waitForDelete()
	f.native.ExpectError("the delete at the crashed worker", err, object.ErrInternal)
	hold.Remove()
	f.store.ExpectContent("file", "content")
	f.native.Delete("file")
	clustertest.RequireRetained(f.T, f.cluster, f.store.Path("file"), []byte("content"))
}

// An idle client learns of a restart late. It then closes its connections to that address, which the new process has accepted.
func TestRestoreSurvivesTheAdoptionOfARing(t *testing.T) {
	longtest.Require(t)
	f := newFixture(t, startCluster(t, 3))
	f.store.Put("file", "content")
	f.native.Delete("file")
	path := f.store.Path("file")
	request := native.RestoreRequest{Path: path, ID: clustertest.ListTrash(t, f.cluster, path)[0].ID, Destination: path}
	idle := newFixture(t, f.cluster).router
	owner := *idle.Ring().GetOwner(path.Hash())
	f.findWorker(owner.Address).Kill()
	f.check(f.findWorker(owner.Address).Restart(f.ctx))

	hold := f.holdResponse("CopyObject")
	waitForRestore := storetest.Start(func() (object.ETag, error) { return idle.RestoreFromTrash(f.ctx, request) })
	hold.Wait(1)
	storetest.WaitUntil(t, "the client has a ring without the old process", func() bool {
		idle.RequestRefresh()
		return idle.Ring().FindMember(owner.Incarnation) == nil
	})
	hold.Remove()
	_, err := waitForRestore()
	f.check(err)
	f.native.ExpectContent("file", "content")
}

// Each client writes a key directly and destroys it through the cache. Whatever the outcome, the bytes must still exist.
func TestNoDirectWriteIsLostWhileWorkersCrash(t *testing.T) {
	longtest.Require(t)
	f := newFixture(t, startCluster(t, 3))
	f.SetSettings(emulator.Settings{Latency: 10 * time.Millisecond})
	c := clustertest.Dial(t, f.cluster)
	ctx, stop := context.WithCancel(f.ctx)
	var keys sync.Map
	var destroyedCount atomic.Int64
	var clients sync.WaitGroup
	for clientIndex := range 12 {
		clients.Go(func() {
			cache := f.caches[clientIndex%len(f.caches)]
			for index := 0; ctx.Err() == nil; index++ {
				key := fmt.Sprintf("%d/%d", clientIndex, index)
				f.store.Put(key, key)
				keys.Store(key, true)
				var err error
				if index%2 == 0 {
					err = cache.TryDelete(key, unconditional)
				} else {
					_, err = cache.TryPut(key, "replacement", unconditional)
				}
				if err == nil {
					destroyedCount.Add(1)
				} else {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	for _, worker := range f.cluster.Workers[:2] {
		target := destroyedCount.Load() + 100
		storetest.WaitUntil(t, "the clients make progress", func() bool { return destroyedCount.Load() >= target })
		worker.Kill()
		f.check(worker.Restart(f.ctx))
	}
	stop()
	clients.Wait()

	f.SetSettings(emulator.Settings{})
	for key := range keys.Range {
		key := key.(string)
		if _, content, _ := f.store.TryGet(key, object.GetOptions{}); content != key {
			_, err := c.RestoreFromTrash(f.ctx, f.store.Path(key), client.RestoreOptions{Destination: f.store.Path("restored/" + key)})
			if errors.Is(err, client.ErrNotFound) {
				t.Fatalf("%s has %q, and no copy in the trash", key, content)
			}
			f.check(err)
			f.store.ExpectContent("restored/"+key, key)
		}
	}
	t.Logf("%d versions were destroyed with an acknowledgment", destroyedCount.Load())
}
