package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// fileAccess is one interface to the cache, reduced to what all of them can do.
type fileAccess interface {
	// readFile fails the test if key is absent.
	readFile(key string) string
	writeFile(key, content string)
	// listNames returns the sorted names in directory, without that prefix. A subdirectory ends with a slash.
	listNames(directory string) []string
}

// interfaces has a constructor for each interface. The build tag fuse adds the mount.
var interfaces = map[string]func(*fixture) fileAccess{
	"Native": func(f *fixture) fileAccess { return sessionAccess{f.native} },
	"S3":     func(f *fixture) fileAccess { return sessionAccess{f.workers[1]} },
	"CLI":    func(f *fixture) fileAccess { return commandAccess{f} },
	"Gateway": func(f *fixture) fileAccess {
		session, endpoint := f.native, "http://"+clustertest.StartGateway(f.T, f.cluster)
		session.Name, session.Backend = "gateway", storetest.Dial(f.T, endpoint, f.cluster.AccessKeyID, f.cluster.Secret)
		return sessionAccess{session}
	},
}

type sessionAccess struct{ storetest.Session }

func (s sessionAccess) readFile(key string) string {
	_, content, err := s.TryGet(key, object.GetOptions{})
	s.ExpectError("GET "+key, err, nil)
	return content
}

func (s sessionAccess) writeFile(key, content string) { s.Put(key, content) }

func (s sessionAccess) listNames(directory string) (names []string) {
	for _, entry := range s.List(s.NewListRequest(directory, "/")) {
		names = append(names, strings.TrimPrefix(entry.Key, directory))
	}
	return names
}

type commandAccess struct{ *fixture }

func (c commandAccess) getURL(key string) string { return "s3://" + string(c.store.Path(key)) }

func (c commandAccess) readFile(key string) string {
	return clustertest.RunCommand(c.T, c.cluster, "cat", c.getURL(key))
}

func (c commandAccess) writeFile(key, content string) {
	name := filepath.Join(c.T.TempDir(), "upload")
	c.check(os.WriteFile(name, []byte(content), 0o600))
	clustertest.RunCommand(c.T, c.cluster, "cp", name, c.getURL(key))
}

func (c commandAccess) listNames(directory string) (names []string) {
	for line := range strings.Lines(clustertest.RunCommand(c.T, c.cluster, "ls", c.getURL(directory))) {
		fields := strings.Fields(line)
		names = append(names, strings.TrimPrefix(fields[len(fields)-1], c.getURL(directory)))
	}
	return names
}

func expectFile(f *fixture, cache fileAccess, key, expected string) {
	f.T.Helper()
	if actual := cache.readFile(key); actual != expected {
		f.T.Errorf("%s has the content %q, expected %q", key, actual, expected)
	}
}

func expectDirectory(f *fixture, cache fileAccess, directory string, expected ...string) {
	f.T.Helper()
	if actual := cache.listNames(directory); !slices.Equal(actual, expected) {
		f.T.Errorf("%s has the names %q, expected %q", directory, actual, expected)
	}
}

func newPartNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("part-%04d", index))
	}
	return names
}

// putParts writes content to each of names in directory, straight to the store.
func (f *fixture) putParts(directory string, names []string, content string) {
	var writers errgroup.Group
	writers.SetLimit(8)
	for _, name := range names {
		writers.Go(func() error {
			_, err := f.store.TryPut(directory+name, content, unconditional)
			return err
		})
	}
	f.check(writers.Wait())
}

// The staleness bound outlasts every case, so only P6 can reveal a direct write.
func TestPublicationOrder(t *testing.T) {
	cluster := startCluster(t, 3, "--staleness-bound=5m", "--commit-markers=default,READY")
	cases := []testCase{
		{"P6/RepeatedLookupsOfMissingFileAreCached", checkCachedAbsence},
		{"P6/ListingDoesNotCountAsLookup", checkLookupAfterResolvedDeletion},
		{"P6/WriteDoesNotCountAsLookup", checkLookupAfterWrite},
		{"P6/FirstListingWithSeveralPages", checkLongFirstListing},
		{"P6/MarkerNames", checkMarkerNames},
		{"P6/MarkerOfEqualMultipartUploads", checkMarkerOfEqualUploads},
		{"P6/ListingsBesideFrequentMarkers", checkFrequentMarkers},
	}
	for name, connect := range interfaces {
		if name == "CLI" && clustertest.IsRaceEnabled() {
			continue // the race detector delays the exit of each command by a second
		}
		cases = append(cases, testCase{"P6/" + name, func(f *fixture) {
			cache := connect(f)
			checkNewPaths(f, cache)
			checkCheckpoint(f, cache)
			checkPartition(f, cache, "acknowledged/", func(marker string) { cache.writeFile(marker, "") })
			checkPartition(f, cache, "read/", func(marker string) {
				f.store.Put(marker, "")
				cache.readFile(marker)
			})
			checkPartition(f, cache, "listed/", func(marker string) {
				f.store.Put(marker, "")
				f.syncPath(marker)
			})
		}})
	}
	runConcurrently(t, cluster, cases...)
}

func checkNewPaths(f *fixture, cache fileAccess) {
	f.store.Put("table/old", "old")
	f.native.ExpectNames(f.native.NewListRequest("table/", ""), "table/old")
	expectDirectory(f, cache, "table/", "old")
	f.putParts("table/", []string{"new", "day=1/new", "day=2/a", "day=2/b/c"}, "new")
	expectFile(f, cache, "table/new", "new")
	expectFile(f, cache, "table/day=1/new", "new")
	expectDirectory(f, cache, "table/day=2/", "a", "b/")
}

// After overwrites of uncached keys, a write asks the owner for its condition. That must leave no tombstone.
func checkLookupAfterWrite(f *fixture) {
	overwritten, deleted := newPartNames(60), newPartNames(6)
	f.putParts("job/state/", overwritten, "old")
	for _, name := range overwritten {
		f.native.Put("job/state/"+name, "new")
	}
	for _, name := range deleted {
		f.native.Delete("job/output/" + name)
	}
	f.native.ExpectNames(f.native.NewListRequest("job/output/", "/"))
	f.putParts("job/output/", deleted, "new")
	for _, name := range deleted {
		f.native.ExpectContent("job/output/"+name, "new")
	}
}

func checkCheckpoint(f *fixture, cache fileAccess) {
	shards := newPartNames(4)
	f.putParts("checkpoints/", shards, "step 1")
	for _, shard := range shards[:2] {
		expectFile(f, cache, "checkpoints/"+shard, "step 1")
	}
	f.putParts("checkpoints/", shards, "step 2")
	f.store.Put("checkpoints/step2.done", "")
	expectFile(f, cache, "checkpoints/step2.done", "")
	for _, shard := range shards {
		// A stat goes first, because a read that needs attributes could repair a stale entry.
		if key := "checkpoints/" + shard; f.stat(key) != f.store.Head(key).Fingerprint {
			f.T.Errorf("a stat of %s returns the version from before the marker", key)
		}
		expectFile(f, cache, "checkpoints/"+shard, "step 2")
	}
}

// checkPartition lists a directory while it is being written, and again after writeMarker.
func checkPartition(f *fixture, cache fileAccess, directory string, writeMarker func(key string)) {
	parts := newPartNames(10)
	f.putParts(directory, []string{parts[0], "_temporary/0"}, "rows")
	expectDirectory(f, cache, directory, "_temporary/", parts[0])
	f.putParts(directory, parts[1:], "rows")
	f.store.Delete(directory + "_temporary/0")
	writeMarker(directory + "_SUCCESS")
	expectDirectory(f, cache, directory, append([]string{"_SUCCESS"}, parts...)...)
}

func checkCachedAbsence(f *fixture) {
	f.addCachedFiles()
	f.native.ExpectAbsent("d/missing")
	f.inject(emulator.Fault{Kind: emulator.FaultError, Status: 403})
	for range 20 {
		for _, cache := range f.caches {
			cache.ExpectAbsent("d/missing")
		}
	}
}

func checkLookupAfterResolvedDeletion(f *fixture) {
	cache := sessionAccess{f.native}
	f.putParts("d/", []string{"a", "b"}, "old")
	expectDirectory(f, cache, "d/", "a", "b")
	f.native.Delete("d/a")
	expectDirectory(f, cache, "d/", "b")
	f.store.Put("d/a", "new")
	expectFile(f, cache, "d/a", "new")
}

func checkLongFirstListing(f *fixture) {
	parts := newPartNames(object.StorePageSize + 100)
	f.store.Put("table/day=1/"+parts[0], "")
	f.native.ExpectNames(f.native.NewListRequest("table/", ""), "table/day=1/"+parts[0])
	f.putParts("table/day=1/", parts[1:], "")
	if names := (sessionAccess{f.native}).listNames("table/day=1/"); !slices.Equal(names, parts) {
		f.T.Errorf("the first listing has %d names, expected %d", len(names), len(parts))
	}
}

func checkMarkerNames(f *fixture) {
	for index, marker := range []string{"READY", ".metadata", "model.safetensors.index.json", ".hoodie/1.commit"} {
		directory := fmt.Sprintf("%d/", index)
		key := directory + "nested/file"
		f.store.Put(key, "old")
		f.stat(key)
		expected := f.store.Put(key, "new")
		f.store.Put(directory+marker, "")
		if !f.stat(directory+marker).Exists() || f.stat(key).ETag != expected {
			f.T.Errorf("the marker %s did not publish %s", marker, key)
		}
	}
}

// checkFrequentMarkers requires that pages finish, and are complete, although each read of one finds a new marker.
func checkFrequentMarkers(f *fixture) {
	var isStopped atomic.Bool
	waitForWriter := storetest.Start(func() (commitCount int, err error) {
		for ; err == nil && !isStopped.Load(); commitCount++ {
			key := fmt.Sprintf("log/%05d", commitCount)
			_, dataErr := f.store.TryPut(key, "rows", unconditional)
			_, markerErr := f.store.TryPut(key+".done", "", unconditional)
			err = errors.Join(dataErr, markerErr, f.router.Sync(f.ctx, f.store.Path(key+".done")))
			time.Sleep(10 * time.Millisecond)
		}
		return commitCount, err
	})
	defer isStopped.Store(true)
	for checkedCount := 0; checkedCount < 4; {
		page, err := f.router.List(f.ctx, f.native.NewListRequest("log/", "/"))
		f.check(err)
		previous := ""
		for entry := range page.Entries.All() {
			if data, isMarker := strings.CutSuffix(entry.Key, ".done"); isMarker && data != previous {
				f.T.Fatalf("a page has %s after %q, expected it after %s", entry.Key, previous, data)
			}
			previous = entry.Key
		}
		if page.Count > 1 {
			checkedCount++
		}
	}
	isStopped.Store(true)
	_, err := waitForWriter()
	f.check(err)
}

func checkMarkerOfEqualUploads(f *fixture) {
	first, second := f.store.UploadParts("m/_SUCCESS", "done"), f.store.UploadParts("m/_SUCCESS", "done")
	f.store.Put("m/data", "old")
	_, err := f.store.TryComplete(first, unconditional)
	f.check(err)
	time.Sleep(8 * time.Second) // until a single PUT could no longer have the marker's fingerprint
	f.stat("m/_SUCCESS")
	f.stat("m/data")
	etag := f.store.Put("m/data", "new")
	_, err = f.store.TryComplete(second, unconditional)
	f.check(err)
	f.syncPath("m/_SUCCESS")
	f.stat("m/_SUCCESS")
	if f.stat("m/data").ETag != etag {
		f.T.Errorf("the marker's second multipart upload did not publish m/data")
	}
}
