package e2e

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// TestHealthyCluster runs every case that needs neither a short staleness bound nor a process failure.
func TestHealthyCluster(t *testing.T) {
	cluster := startCluster(t, 3)
	runConcurrently(t, cluster, slices.Concat(orderingCases(), mutationCases, readCases, listingCases, newOutdatedVersionCases(t, cluster))...)
}

// change mutates key through session and returns the new version.
type change struct {
	name, key string
	apply     func(session storetest.Session, key string) object.ETag
}

func putNewContent(session storetest.Session, key string) object.ETag {
	return session.Put(key, "written through "+session.Name)
}

var changes = []change{
	{"Overwrite", "d/1", putNewContent},
	{"Create", "d/new", putNewContent},
	{"Delete", "d/2", func(session storetest.Session, key string) object.ETag {
		session.Delete(key)
		return absent
	}},
	{"Copy", "d/3", func(session storetest.Session, key string) object.ETag {
		version, err := session.Backend.Copy(session.Context(), session.Path(key), object.CopySource{Path: session.Path("d/9")}, localCopyOptions)
		session.ExpectError("copy", err, nil)
		return version.ETag
	}},
	{"Multipart", "d/4", func(session storetest.Session, key string) object.ETag {
		etag, err := session.TryComplete(session.UploadParts(key, "one part"), unconditional)
		session.ExpectError("Complete", err, nil)
		return etag
	}},
}

// observation is a cache request that makes the cache send the store one of operations.
type observation struct {
	name       string
	operations []string
	send       func(session storetest.Session, key string) error
}

var observations = []observation{
	{"Listing", []string{"ListObjectsV2"}, func(session storetest.Session, _ string) error {
		_, err := session.TryList(session.NewListRequest("d/", "/"))
		return err
	}},
	{"Head", []string{"HeadObject", "GetObject"}, func(session storetest.Session, key string) error {
		_, err := session.Backend.Head(session.Context(), session.Path(key))
		return err
	}},
	{"Get", []string{"GetObject"}, func(session storetest.Session, key string) error {
		_, _, err := session.TryGet(key, object.GetOptions{})
		return err
	}},
}

func orderingCases() []testCase {
	cases := []testCase{
		{"P1/AcknowledgmentWaitsForStore", checkAcknowledgmentWaitsForStore},
		{"P2/DirectoryFollowsItsLastFile", checkDirectoryFollowsItsLastFile},
		{"P3/PrefixSyncServesReplacedPartition", func(f *fixture) { checkReplacedPartition(f, func() { f.syncPrefix("t/") }) }},
	}
	for index, c := range changes {
		cases = append(cases, testCase{"P2/CachedVersionAfter" + c.name, func(f *fixture) {
			f.addCachedFiles()
			f.expectVersion(c.key, c.apply(f.caches[index%len(f.caches)], c.key))
		}})
		for _, o := range observations {
			cases = append(cases, testCase{fmt.Sprintf("P2/%sHeldAcross%s", o.name, c.name), func(f *fixture) {
				checkHeldObservation(f, o, c.key, func() object.ETag { return c.apply(f.workers[1], c.key) })
			}})
		}
	}
	for _, c := range changes[:3] {
		for name, sync := range map[string]func(*fixture){
			"PathSync": func(f *fixture) { f.syncPath(c.key) }, "PrefixSync": func(f *fixture) { f.syncPrefix("d") },
		} {
			applyDirectly := func(f *fixture) object.ETag {
				defer sync(f)
				return c.apply(f.store, c.key)
			}
			cases = append(cases, testCase{fmt.Sprintf("P3/%sAfterDirect%s", name, c.name), func(f *fixture) {
				f.addCachedFiles()
				f.expectVersion(c.key, applyDirectly(f))
			}})
			for _, o := range observations {
				cases = append(cases, testCase{fmt.Sprintf("P3/%sHeldAcrossDirect%sAnd%s", o.name, c.name, name), func(f *fixture) {
					checkHeldObservation(f, o, c.key, func() object.ETag { return applyDirectly(f) })
				}})
			}
		}
		for _, o := range observations {
			cases = append(cases, testCase{fmt.Sprintf("P2/%sHeldAcrossServedDirect%s", o.name, c.name), func(f *fixture) {
				checkHeldObservation(f, o, c.key, func() object.ETag {
					etag := c.apply(f.store, c.key)
					storetest.WaitUntil(f.T, "a recursive listing returns the direct write", func() bool {
						return findETag(f.native.List(f.native.NewListRequest("", "")), c.key) == etag
					})
					return etag
				})
			}})
		}
	}
	return cases
}

// checkHeldObservation delivers a store response with the old version of key after serve has made a new one visible.
func checkHeldObservation(f *fixture, o observation, key string, serve func() object.ETag) {
	f.addDataset("prefix=d/,count=10,size=100")
	hold := f.holdResponse(o.operations...)
	waitForHeldRequest := storetest.Start(func() (any, error) { return nil, o.send(f.workers[0], key) })
	hold.Wait(1)
	etag := serve()
	// This listing arrives after the change, and may share the held response.
	waitForLaterListing := storetest.Start(func() ([]object.Entry, error) { return f.workers[2].TryList(f.workers[2].NewListRequest("d/", "/")) })
	time.Sleep(deliveryDelay)
	hold.Remove()
	if _, err := waitForHeldRequest(); err != nil {
		f.workers[0].ExpectError("the held request", err, object.ErrNotFound)
	}
	entries, err := waitForLaterListing()
	if err != nil || findETag(entries, key) != etag {
		f.T.Fatalf("the later listing returns ETag %q with error %v, expected %q", findETag(entries, key), err, etag)
	}
	f.expectVersion(key, etag)
}

func checkAcknowledgmentWaitsForStore(f *fixture) {
	d := f.addCachedFiles()
	hold := f.inject(emulator.Fault{Kind: emulator.FaultHoldRequest}, "PutObject")
	var isAnswered atomic.Bool
	waitForPut := storetest.Start(func() (object.ETag, error) {
		defer isAnswered.Store(true)
		return f.workers[0].TryPut("d/0", "new", unconditional)
	})
	hold.Wait(1)
	f.expectVersion("d/0", d.Fingerprint(0).ETag) // Readers are not blocked meanwhile.
	if isAnswered.Load() {
		f.T.Fatal("the PUT was answered before the store applied it")
	}
	hold.Remove()
	etag, err := waitForPut()
	f.check(err)
	f.store.ExpectContent("d/0", "new")
	f.expectVersion("d/0", etag)
}

func checkDirectoryFollowsItsLastFile(f *fixture) {
	f.store.Put("p/old/deep/file", "content")
	request := f.store.NewListRequest("p/", "/")
	hold := f.holdResponse("ListObjectsV2")
	waitForListing := storetest.Start(func() ([]object.Entry, error) { return f.workers[0].TryList(request) })
	hold.Wait(1)
	f.workers[1].Delete("p/old/deep/file")
	f.workers[2].Put("p/new/deep/file", "content")
	hold.Remove()
	_, err := waitForListing()
	f.check(err)
	for _, cache := range f.caches {
		cache.ExpectNames(request, "p/new/")
	}
	f.native.Delete("p/new/deep/file")
	for _, cache := range f.caches {
		cache.ExpectNames(request)
	}
}

// checkReplacedPartition rewrites a table's files directly, with an identical marker file, and calls refresh.
func checkReplacedPartition(f *fixture, refresh func()) {
	oldKeys := getKeys(f.addDataset("prefix=t/old-,count=10,size=100"))
	f.store.Put("t/_SUCCESS", "")
	request := f.store.NewListRequest("t/", "/")
	f.workers[0].ExpectNames(request, append([]string{"t/_SUCCESS"}, oldKeys...)...)
	expected := []string{"t/_SUCCESS"}
	for index, key := range oldKeys {
		f.workers[1].Head(key)
		f.store.Delete(key)
		expected = append(expected, fmt.Sprintf("t/new-%d", index))
		f.store.Put(expected[index+1], "content")
	}
	f.store.Put("t/_SUCCESS", "")
	refresh()
	for index, cache := range f.caches {
		cache.ExpectNames(request, expected...)
		cache.ExpectAbsent(oldKeys[index])
	}
}
