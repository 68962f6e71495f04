package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

var mutationCases = []testCase{
	{"MutationsKeepTheirCaller", checkMutationsKeepTheirCaller},
	{"MutationNeedsAConfirmer", checkMutationNeedsAConfirmer},
	{"P1/ErrorInBodyIsNoSuccess", func(f *fixture) { checkFailedCommit(f, emulator.FaultErrorInBody) }},
	{"P1/DroppedRequestIsNoSuccess", func(f *fixture) { checkFailedCommit(f, emulator.FaultDropRequest) }},
	{"P1/LostResponseIsNoPreconditionFailure", checkLostResponseOfConditionalPut},
	{"P1/LateMutationPreservesLaterWrite", checkLateMutationPreservesLaterWrite},
	{"P1/AbandonedPutIsNotResent", checkAbandonedPutIsNotResent},
	{"P1/ResentPutKeepsItsBody", checkResentPutKeepsItsBody},
	{"P1/ConcurrentWritersAllSucceed", checkConcurrentWriters},
	{"P1/ConcurrentUploadsHaveOneWinner", checkConcurrentUploads},
	{"P2/LostResponseIsNotAppliedTwice", checkLostResponseIsNotAppliedTwice},
	{"P2/DeleteOfCachedAbsenceReachesStore", checkDeleteOfCachedAbsence},
	{"P2/SkippedDeleteSyncs", checkSkippedDeleteSyncs},
	{"P2/StoreEvaluatesClientCondition", checkStoreEvaluatesClientCondition},
	{"P2/AttributesDoNotGoBack", checkAttributesDoNotGoBack},
	{"P3/AttributesOfOneSecond", checkAttributesOfOneSecond},
	{"NewObjectTakesTwoStoreRequests", checkCostOfNewObject},
	{"AttributesOutlastNewViews", checkAttributesOutlastNewViews},
}

func (f *fixture) expectServerError(description string, err error) {
	f.T.Helper()
	if err == nil || object.ToError(err).Status < 500 {
		f.T.Fatalf("%s returned error %v, expected a 5xx", description, err)
	}
}

func checkFailedCommit(f *fixture, kind emulator.FaultKind) {
	etag := f.workers[0].Put("d/key", "v1")
	f.workers[0].Put("d/source", "v2")
	upload := f.workers[1].UploadParts("d/key", "v2")
	f.inject(emulator.Fault{Kind: kind}, "CompleteMultipartUpload", "CopyObject")
	for _, cache := range f.caches {
		_, err := cache.TryComplete(upload, unconditional)
		f.expectServerError(cache.Name+" Complete", err)
		_, err = cache.Backend.Copy(f.ctx, cache.Path("d/key"), object.CopySource{Path: cache.Path("d/source")}, localCopyOptions)
		f.expectServerError(cache.Name+" copy", err)
	}
	f.expectVersion("d/key", etag)
}

func checkLostResponseOfConditionalPut(f *fixture) {
	for _, cache := range f.caches {
		key := "d/" + cache.Name
		f.expectVersion(key, absent)
		f.inject(emulator.Fault{Kind: emulator.FaultLoseResponse, Count: 1}, "PutObject")
		if _, err := cache.TryPut(key, "content", object.WriteConditions{IfNoneMatch: "*"}); err != nil {
			f.expectServerError(cache.Name+" PUT", err)
		}
		f.expectVersion(key, f.store.ExpectContent(key, "content").ETag)
	}
}

func checkLostResponseIsNotAppliedTwice(f *fixture) {
	hold := f.holdResponse("PutObject")
	f.inject(emulator.Fault{Kind: emulator.FaultLoseResponse, Count: 1}, "PutObject")
	waitForPut := storetest.Start(func() (object.ETag, error) { return f.workers[0].TryPut("d/key", "v1", unconditional) })
	hold.Wait(1)
	f.workers[1].ExpectContent("d/key", "v1")
	etag := f.store.Put("d/key", "v2")
	f.syncPath("d/key")
	f.workers[2].ExpectContent("d/key", "v2")
	hold.Remove()
	if _, err := waitForPut(); err != nil {
		f.expectServerError("PUT", err)
	}
	f.expectVersion("d/key", etag)
}

// checkLateMutationPreservesLaterWrite lets each kind of failed mutation reach the store after a later acknowledged write.
func checkLateMutationPreservesLaterWrite(f *fixture) {
	f.addCachedFiles()
	cache := f.workers[0]
	for key, mutate := range map[string]func(key string) error{
		"d/0":   func(key string) error { _, err := cache.TryPut(key, "late", unconditional); return err },
		"d/new": func(key string) error { _, err := cache.TryPut(key, "late", unconditional); return err },
		"d/1":   func(key string) error { return cache.TryDelete(key, unconditional) },
		"d/2":   func(key string) error { return cache.TryDelete(key, object.WriteConditions{IfMatch: "*"}) },
		"d/3": func(key string) error {
			_, err := cache.Backend.Copy(f.ctx, cache.Path(key), object.CopySource{Path: cache.Path("d/9")}, localCopyOptions)
			return err
		},
		"d/4": func(key string) error {
			_, err := cache.TryComplete(cache.UploadParts(key, "late"), unconditional)
			return err
		},
	} {
		late := f.inject(emulator.Fault{Kind: emulator.FaultApplyLate, Count: 1})
		f.expectServerError("the mutation of "+key, mutate(key))
		etag := f.workers[1].Put(key, "acknowledged")
		late.Remove()
		f.expectVersion(key, etag)
	}
}

// checkAbandonedPutIsNotResent has the client disconnect while the cache's PUT is on its way to a 412.
func checkAbandonedPutIsNotResent(f *fixture) {
	f.addCachedFiles()
	for index, cache := range f.caches {
		key := fmt.Sprint("d/", index)
		hold := f.inject(emulator.Fault{Kind: emulator.FaultHoldRequest, Count: 1}, "PutObject")
		ctx, cancel := context.WithCancel(f.ctx)
		waitForPut := storetest.Start(func() (object.ETag, error) { return cache.WithContext(ctx).TryPut(key, "abandoned", unconditional) })
		hold.Wait(1)
		cancel()
		if _, err := waitForPut(); err == nil {
			f.T.Fatal("the cancelled PUT succeeded")
		}
		etag := f.workers[1].Put(key, "acknowledged")
		hold.Remove()
		time.Sleep(deliveryDelay)
		f.expectVersion(key, etag)
	}
}

// checkResentPutKeepsItsBody makes the cache's own condition false, for a body in memory and for one on disk.
func checkResentPutKeepsItsBody(f *fixture) {
	d := f.addCachedFiles()
	for index, cache := range f.caches {
		key, content := d.Key(int64(index)), generateContent(uint64(index), []int64{100, 24 << 20}[index%2])
		f.store.Put(key, "direct")
		cache.Put(key, content)
		f.store.ExpectContent(key, content)
	}
}

func checkConcurrentWriters(f *fixture) {
	var group errgroup.Group
	for index := range 32 {
		group.Go(func() error {
			cache := f.caches[index%len(f.caches)]
			if index%5 == 0 {
				return cache.TryDelete("d/key", unconditional)
			}
			_, err := cache.TryPut("d/key", fmt.Sprint(index), unconditional)
			return err
		})
	}
	f.check(group.Wait())
	f.expectVersion("d/key", f.store.Head("d/key").ETag)
}

// checkConcurrentUploads completes the older upload last. The store would acknowledge it and never return it.
func checkConcurrentUploads(f *fixture) {
	older, newer := f.workers[0].UploadParts("d/key", "older"), f.workers[1].UploadParts("d/key", "newer")
	expected, err := f.workers[1].TryComplete(newer, unconditional)
	f.check(err)
	if etag, err := f.workers[0].TryComplete(older, unconditional); !errors.Is(err, object.ErrConflict) {
		f.check(err)
		expected = etag
	}
	f.expectVersion("d/key", expected)
}

func checkDeleteOfCachedAbsence(f *fixture) {
	f.expectVersion("d/key", absent)
	f.store.Put("d/key", "direct")
	f.workers[0].Delete("d/key")
	f.store.ExpectAbsent("d/key")
	f.expectVersion("d/key", absent)
}

func checkSkippedDeleteSyncs(f *fixture) {
	f.addCachedFiles()
	f.store.Delete("d/0")
	f.workers[0].Delete("d/0")
	f.expectVersion("d/0", absent)
}

func checkStoreEvaluatesClientCondition(f *fixture) {
	d := f.addCachedFiles()
	etag := f.store.Put("d/0", "direct")
	_, err := f.workers[0].TryPut("d/0", "rejected", object.WriteConditions{IfMatch: d.Fingerprint(0).ETag.Quoted()})
	f.workers[0].ExpectError("PUT with the cached ETag", err, object.ErrPreconditionFailed)
	f.expectVersion("d/0", etag) // The 412 has told the client about the newer version.

	etag, err = f.workers[1].TryPut("d/1", "accepted", object.WriteConditions{IfMatch: f.store.Put("d/1", "direct").Quoted()})
	f.check(err)
	f.expectVersion("d/1", etag)
}

func newColor(color string) object.Attributes {
	return object.Attributes("x-amz-meta-color: " + color + "\r\n")
}

func (f *fixture) expectColor(key, expected string) {
	f.T.Helper()
	for _, cache := range f.caches {
		for _, info := range []object.Info{cache.Head(key), cache.ExpectContent(key, "content")} {
			if color := info.Attributes.Get("x-amz-meta-color"); color != expected {
				f.T.Fatalf("%s returns color %q, expected %q", cache.Name, color, expected)
			}
		}
	}
}

// rewriteWithinOneSecond writes equal bytes in red and then in blue, with between in the middle, and repeats that on
// new keys until both writes have one fingerprint.
func (f *fixture) rewriteWithinOneSecond(writer storetest.Session, between func(key string)) (key string) {
	storetest.WaitUntil(f.T, "two writes fall in one second", func() bool {
		key = "d/" + rand.Text()
		f.store.PutWithAttributes(key, "content", newColor("red"))
		first := f.store.Head(key).Fingerprint
		between(key)
		writer.PutWithAttributes(key, "content", newColor("blue"))
		return f.store.Head(key).Fingerprint == first
	})
	return key
}

func checkAttributesDoNotGoBack(f *fixture) {
	var releases []func()
	key := f.rewriteWithinOneSecond(f.workers[1], func(key string) {
		hold := f.holdResponse("HeadObject", "GetObject")
		wait := storetest.Start(func() (object.Info, error) { return f.workers[0].Backend.Head(f.ctx, f.store.Path(key)) })
		hold.Wait(1)
		releases = append(releases, func() {
			hold.Remove()
			_, err := wait()
			f.check(err)
		})
	})
	for _, release := range releases {
		release()
	}
	f.expectColor(key, "blue")
}
