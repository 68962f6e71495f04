package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/timeouts"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

const sharedKeyCount = 48

// callInterval is the time from a request to its result, at the client.
type callInterval struct{ start, end time.Time }

func (a callInterval) overlaps(b callInterval) bool {
	return !a.end.Before(b.start) && !b.end.Before(a.start)
}

// directVersion is an acknowledged direct write. Its content is unique.
type directVersion struct {
	key, content string
	etag         object.ETag
	callInterval
}

// destructionRecord has what direct writers and the cache's clients did to shared keys.
type destructionRecord struct {
	mutex    sync.Mutex
	versions []directVersion
	// directlyReplaced has the versions that a direct write has replaced, or may have.
	directlyReplaced map[object.ETag]bool
	// overwrites has every overwrite through the cache by its key, whatever its result.
	overwrites map[string][]callInterval
	// successCount counts the acknowledged mutations through the cache.
	successCount int
}

// writeDirectly names the version that it replaces, so the record tells its losses from the cache's.
func (r *destructionRecord) writeDirectly(store storetest.Session, key, content string) {
	current, err := store.Backend.Head(store.Context(), store.Path(key))
	conditions := object.WriteConditions{IfMatch: current.ETag.Quoted()}
	if errors.Is(err, object.ErrNotFound) {
		conditions = object.WriteConditions{IfNoneMatch: "*"}
	} else if err != nil {
		return
	}
	start := time.Now()
	etag, err := store.TryPut(key, content, conditions)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil || errors.Is(err, object.ErrInternal) {
		r.directlyReplaced[current.ETag] = true
	}
	if err == nil {
		r.versions = append(r.versions, directVersion{key, content, etag, callInterval{start, time.Now()}})
	}
}

// destroyThroughCache deletes key or overwrites it, by the operation that random selects.
func (r *destructionRecord) destroyThroughCache(cache storetest.Session, key, content string, random *rand.Rand) {
	ctx, start, isOverwrite := cache.Context(), time.Now(), true
	var err error
	switch random.IntN(6) {
	case 0:
		_, err = cache.TryPut(key, content, unconditional)
	case 1:
		_, err = cache.TryPut(key, content, object.WriteConditions{IfMatch: "*"})
	case 2:
		_, err = cache.Backend.Copy(ctx, cache.Path(key), object.CopySource{Path: cache.Path("source")}, localCopyOptions)
	case 3:
		err = uploadOnePart(cache, key, content)
	default:
		isOverwrite, err = false, cache.TryDelete(key, unconditional)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isOverwrite {
		r.overwrites[key] = append(r.overwrites[key], callInterval{start, time.Now()})
	}
	if err == nil {
		r.successCount++
	}
}

func uploadOnePart(cache storetest.Session, key, content string) (err error) {
	ctx, upload, part := cache.Context(), object.Upload{Path: cache.Path(key)}, object.Part{Number: 1}
	if upload.ID, err = cache.Backend.CreateUpload(ctx, upload.Path, object.PutOptions{}); err != nil {
		return err
	}
	if part.ETag, err = cache.Backend.UploadPart(ctx, upload, part.Number, storetest.NewBody(content)); err != nil {
		return err
	}
	_, err = cache.Backend.CompleteUpload(ctx, upload, []object.Part{part}, object.MutationOptions{Confirmer: object.LocalCaller})
	return err
}

func (r *destructionRecord) waitForProgress(t *testing.T) {
	getSuccessCount := func() int {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.successCount
	}
	target := getSuccessCount() + 150
	storetest.WaitUntil(t, "the cache's clients make progress", func() bool { return getSuccessCount() >= target })
}

// startClients runs direct writers and the cache's clients on the same keys. stop waits for their last requests.
func (r *destructionRecord) startClients(f *fixture) (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var clients sync.WaitGroup
	for clientIndex := range 3 * len(f.caches) {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(clientIndex)))
			for index := 0; ctx.Err() == nil; index++ {
				key, content := fmt.Sprintf("shared/%d", random.IntN(sharedKeyCount)), fmt.Sprintf("write %d of client %d", index, clientIndex)
				if clientIndex < 2*len(f.caches) {
					r.destroyThroughCache(f.caches[clientIndex%len(f.caches)], key, content, random)
				} else {
					r.writeDirectly(f.store, key, content)
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	stop = func() { cancel(); clients.Wait() }
	f.T.Cleanup(stop)
	return stop
}

// readTrashContents restores every copy under the shared keys, and returns the set of their contents.
func readTrashContents(f *fixture) *sync.Map {
	c, contents := clustertest.Dial(f.T, f.cluster), new(sync.Map)
	var restores errgroup.Group
	restores.SetLimit(16)
	for _, entry := range clustertest.ListTrash(f.T, f.cluster, f.store.Path("shared/")) {
		restores.Go(func() error {
			key := "restored/" + entry.ID
			_, restoreErr := c.RestoreFromTrash(f.ctx, entry.Path, client.RestoreOptions{ID: entry.ID, Destination: f.store.Path(key)})
			_, content, err := f.store.TryGet(key, object.GetOptions{})
			contents.Store(content, entry.Path)
			return errors.Join(restoreErr, err)
		})
	}
	f.check(restores.Wait())
	return contents
}

// A direct write may disappear without a copy only under another direct write, or under an overwrite that overlaps it.
func TestDestroyedVersionsOfSharedKeysAreRestorable(t *testing.T) {
	longtest.Require(t)
	f := newFixture(t, startCluster(t, 3))
	f.store.Put("source", "source")
	f.SetSettings(emulator.Settings{Latency: 5 * time.Millisecond})
	var faults []storetest.InjectedFault
	for _, kind := range []emulator.FaultKind{emulator.FaultError, emulator.FaultLoseResponse, emulator.FaultApplyLate} {
		fault := emulator.Fault{Kind: kind, Probability: 0.02, Delay: 300 * time.Millisecond}
		faults = append(faults, f.inject(fault, "PutObject", "CopyObject", "CompleteMultipartUpload", "DeleteObject"))
		fault.Probability, fault.Prefix, fault.Operations = 0.1, emulator.DefaultControl+object.TrashDirectory, []string{"CopyObject"}
		faults = append(faults, f.Inject(fault))
	}
	record := &destructionRecord{directlyReplaced: map[object.ETag]bool{}, overwrites: map[string][]callInterval{}}
	stopClients := record.startClients(f)

	record.waitForProgress(t)
	denial := f.Inject(emulator.Fault{Kind: emulator.FaultError, Status: 403, Prefix: emulator.DefaultControl + object.TrashDirectory})
	denial.Wait(50)
	denial.Remove()
	f.cluster.Workers[0].Kill()
	record.waitForProgress(t)
	f.check(f.cluster.Workers[0].Restart(f.ctx))
	record.waitForProgress(t)
	f.cluster.Workers[1].Pause()
	time.Sleep(timeouts.UsualTakeover)
	f.cluster.Workers[1].Resume()
	record.waitForProgress(t)
	stopClients()
	for _, fault := range faults {
		fault.Remove()
	}
	f.SetSettings(emulator.Settings{})
	f.check(f.cluster.WaitUntilReady(f.ctx))

	retained, restoredCount, overlappedCount := readTrashContents(f), 0, 0
	for _, version := range record.versions {
		switch path, _ := retained.Load(version.content); {
		case record.directlyReplaced[version.etag]:
		case path == f.store.Path(version.key):
			restoredCount++
		case slices.ContainsFunc(record.overwrites[version.key], version.overlaps):
			overlappedCount++
		default:
			f.store.ExpectContent(version.key, version.content)
		}
	}
	t.Logf("%d mutations through the cache and %d direct writes: %d restored, %d overlapped by an overwrite",
		record.successCount, len(record.versions), restoredCount, overlappedCount)
	if restoredCount < 100 {
		t.Errorf("%d direct writes were restored, expected at least 100", restoredCount)
	}
}
