package e2e

import (
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

var listingCases = []testCase{
	{"P5/FailedListingIsNotRemembered", func(f *fixture) {
		checkFailureIsNotRemembered(f, func() error {
			_, err := f.workers[0].TryList(f.store.NewListRequest("d/", "/"))
			return err
		})
	}},
	{"P5/FailedPreloadIsNotRemembered", func(f *fixture) {
		checkFailureIsNotRemembered(f, clustertest.NewCommand(f.T, f.cluster, "preload", "s3://"+string(f.store.Path("d/"))).Run)
	}},
	{"P2/DeletedBucket", func(f *fixture) {
		request := f.store.NewListRequest("", "/")
		f.workers[0].ExpectNames(request)
		f.check(f.workers[1].Backend.DeleteBucket(f.ctx, f.store.Bucket))
		for _, cache := range f.caches {
			_, err := cache.TryList(request)
			cache.ExpectError("a listing of the deleted bucket", err, object.ErrNoSuchBucket)
		}
	}},
	{"P5/EmptyAndShortPages", checkEmptyAndShortPages},
	{"P5/ByteOrder", func(f *fixture) { checkByteOrder(f, false) }},
	{"P5/UnorderedStore", func(f *fixture) { checkByteOrder(f, true) }},
	{"P5/ControlCharactersInKeys", checkControlCharactersInKeys},
	{"P5/ListedDirectoryKeepsItsFiles", checkListedDirectoryKeepsItsFiles},
	{"P5/PageOfDeletedKeysIsNotEmpty", checkPageOfDeletedKeys},
}

// statDataset returns an error unless batch stats return every object of d.
func (f *fixture) statDataset(d *dataset.Dataset) error {
	const batchSize = 250
	paths := make([]object.Path, 0, batchSize)
	for first := int64(0); first < d.Count; first += batchSize {
		paths = paths[:0]
		for index := first; index < min(first+batchSize, d.Count); index++ {
			paths = append(paths, d.Path(index))
		}
		versions, err := f.router.StatBatch(f.ctx, paths)
		if err != nil {
			return err
		}
		for offset, path := range paths {
			if expected := d.Fingerprint(first + int64(offset)); versions[offset] != expected {
				return fmt.Errorf("stat of %s returns %+v, expected %+v", path, versions[offset], expected)
			}
		}
	}
	return nil
}

// listDataset returns an error unless a listing returns every object of the flat dataset d once and in order.
// It calls visit after each entry.
func listDataset(cache storetest.Session, d *dataset.Dataset, pageSize int, visit func(entryCount int64)) error {
	var index int64
	var key []byte
	for entry, err := range store.ListAll(cache.Context(), cache.Backend, object.ListRequest{Prefix: cache.Path(d.Prefix), Delimiter: "/", MaxKeys: pageSize}) {
		if err != nil {
			return fmt.Errorf("%s: LIST failed after %d entries: %w", cache.Name, index, err)
		}
		key = d.AppendKey(key[:0], min(index, d.Count-1))
		if index == d.Count || entry.Key != string(key) || entry.Fingerprint != d.Fingerprint(index) {
			return fmt.Errorf("%s: entry %d is %q with ETag %q, which is not the dataset's", cache.Name, index, entry.Key, entry.ETag)
		}
		index++
		visit(index)
	}
	if index != d.Count {
		return fmt.Errorf("%s: the listing ended after %d entries, expected %d", cache.Name, index, d.Count)
	}
	return nil
}

func checkFailureIsNotRemembered(f *fixture, listDirectory func() error) {
	d := f.addDataset("prefix=d/,count=5000,size=10")
	failure := f.inject(emulator.Fault{Kind: emulator.FaultError, Skip: 2}, "ListObjectsV2")
	if listDirectory() == nil {
		f.T.Fatal("the call succeeded although the store served only two of five pages")
	}
	failure.Wait(1)
	failure.Remove()
	f.check(f.statDataset(d))
	f.workers[1].ExpectNames(f.store.NewListRequest("d/", "/"), getKeys(d)...)
}

func checkEmptyAndShortPages(f *fixture) {
	d := f.addDataset("prefix=d/,count=3000,size=10")
	var faults []storetest.InjectedFault
	for _, fault := range []emulator.Fault{{Count: 2}, {Count: 1, Limit: 7}, {Skip: 1, Count: 2}, {Skip: 1, Count: 1, Limit: 300}} {
		fault.Kind = emulator.FaultShortPage
		faults = append(faults, f.inject(fault))
	}
	f.workers[0].ExpectNames(f.store.NewListRequest("d/", "/"), getKeys(d)...)
	for _, fault := range faults {
		fault.Wait(1)
	}
	f.check(f.statDataset(d))
}

func checkByteOrder(f *fixture, isStoreUnordered bool) {
	keys := []string{"p/foo/x", "p/foo.conda", "p/foo-1", "p/foo0"}
	for _, key := range keys {
		f.store.Put(key, "content")
	}
	if isStoreUnordered {
		f.inject(emulator.Fault{Kind: emulator.FaultUnorderedListing})
	}
	expected := []string{"p/foo-1", "p/foo.conda", "p/foo/", "p/foo0"}
	entries, err := f.workers[0].TryList(object.ListRequest{Prefix: f.store.Path("p/"), Delimiter: "/", MaxKeys: 1})
	if names := storetest.GetNames(entries); !slices.Equal(names, expected) && (err == nil || !isStoreUnordered) {
		f.T.Fatalf("the listing is %q with error %v, expected %q", names, err, expected)
	}
	for _, key := range keys {
		f.workers[1].ExpectContent(key, "content")
	}
}

func checkControlCharactersInKeys(f *fixture) {
	keys := []string{"d/\x03", "d/\n", "d/\r", "d/ +", "d/%0A", "d/&", "d/../up", "d/./here", "d//", "d/<", "d/ok"}
	for _, key := range keys {
		f.store.Put(key, "content of "+key)
	}
	for _, cache := range f.caches {
		cache.ExpectNames(object.ListRequest{Prefix: cache.Path("d/"), MaxKeys: 2}, keys...)
		for _, key := range keys {
			cache.ExpectContent(key, "content of "+key)
		}
	}
}

// checkListedDirectoryKeepsItsFiles lists directories whose pages, and so sections, end on common prefixes.
func checkListedDirectoryKeepsItsFiles(f *fixture) {
	d := f.addDataset("prefix=d/,count=9000000,size=10,fanout=3000")
	entries := f.workers[0].List(f.store.NewListRequest("d/", "/"))
	if len(entries) != 3000 {
		f.T.Fatalf("the listing has %d entries, expected 3000 directories", len(entries))
	}
	for _, directoryIndex := range []int64{0, 998, 999, 1000, 1999, 2000, 2999} {
		for _, index := range []int64{directoryIndex * 3000, directoryIndex*3000 + 2999} {
			if version := f.stat(d.Key(index)); version != d.Fingerprint(index) {
				f.T.Errorf("stat of %s returns %+v, expected %+v", d.Key(index), version, d.Fingerprint(index))
			}
		}
	}
}

// checkPageOfDeletedKeys asks for one key, as clients do to test for a directory, after the cached first keys are gone.
func checkPageOfDeletedKeys(f *fixture) {
	d := f.addDataset("prefix=d/,count=1001,size=10")
	request := object.ListRequest{Prefix: f.store.Path("d/"), MaxKeys: 1}
	f.native.ExpectNames(f.store.NewListRequest("d/", ""), getKeys(d)...)
	var deletes errgroup.Group
	deletes.SetLimit(32)
	for index := range d.Count - 1 {
		deletes.Go(func() error { return f.native.TryDelete(d.Key(index), unconditional) })
	}
	f.check(deletes.Wait())
	for _, cache := range f.caches {
		page, err := cache.Backend.List(f.ctx, request)
		if names := page.Entries; err != nil || page.Count != 1 || !slices.Equal(names, object.Entries(nil).Append(d.Key(1000), d.Fingerprint(1000))) {
			f.T.Fatalf("%s: the first page is %q with error %v, expected %s", cache.Name, names, err, d.Key(1000))
		}
	}
}
