package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestAttributesDoNotGoBackAfterAVersionRead(t *testing.T) {
	runInOrder(t, startCluster(t, 1, "--staleness-bound", "5m"), testCase{"RewriteWithinOneSecond", func(f *fixture) {
		f.SetSettings(emulator.Settings{VersionedPrefixes: emulator.PrefixList(f.store.Path(""))})
		key := f.rewriteWithinOneSecond(f.store, func(key string) { f.expectColor(key, "red") })
		r, _ := f.newRevealer(key)
		answer, err := f.router.QueryStore(f.ctx, object.StoreQuery{Kind: object.QueryHead, Path: r.path, VersionID: r.versionID})
		f.check(err)
		if color := answer.Info.Attributes.Get("x-amz-meta-color"); color != "blue" {
			f.T.Fatalf("the read of versionId %q returns color %q, expected blue", r.versionID, color)
		}
		f.expectColor(key, "blue")
	}})
}

func TestVersionReadOfTheCachedWriteSyncsNothing(t *testing.T) {
	runInOrder(t, startCluster(t, 1, "--staleness-bound", "5m"), testCase{"UnchangedFile", func(f *fixture) {
		f.SetSettings(emulator.Settings{VersionedPrefixes: emulator.PrefixList(f.store.Path(""))})
		f.store.PutWithAttributes("file", "content", newColor("red"))
		r, _ := f.newRevealer("file")
		f.check(r.send("GET", "file?versionId="+r.versionID, ""))
		f.inject(emulator.Fault{Kind: emulator.FaultError, Status: http.StatusForbidden}, "HeadObject", "GetObject", "ListObjectsV2")
		f.check(ignoreResult(f.router.Stat(f.ctx, r.path)))
	}})
}

// With three workers, most markers have another owner than the worker that has the store's answer.
func TestTagsOfAMarkerSyncItsDirectoryOnlyIfItHasChanged(t *testing.T) {
	var cases []testCase
	for index := range 6 {
		cases = append(cases, testCase{fmt.Sprint(index), checkTagsOfMarker})
	}
	runConcurrently(t, startCluster(t, 3, "--staleness-bound", "5m"), cases...)
}

func checkTagsOfMarker(f *fixture) {
	const fileKey, markerKey = "d/file", "d/index.json"
	cached := f.store.Put(fileKey, "first")
	f.store.Put(markerKey, "{}")
	// The home confirms a young marker at a read that follows its first read by more than a second.
	f.stat(markerKey)
	time.Sleep(2 * time.Second)
	f.stat(markerKey)
	f.stat(fileKey)
	stored := f.store.Put(fileKey, "second")
	r, _ := f.newRevealer(markerKey)
	expectCached := func(step string) {
		if version, err := f.router.Stat(f.ctx, f.store.Path(fileKey)); err != nil || version.ETag != cached {
			f.T.Fatalf("%s is not cached after %s (error %v)", fileKey, step, err)
		}
	}
	expectCached("its stat")
	f.check(r.send("GET", markerKey+"?tagging", ""))
	expectCached("a read of the marker's tags")
	if err := r.send("GET", "d/_SUCCESS?tagging", ""); err == nil {
		f.T.Fatal("the read of the tags of an absent marker has succeeded")
	}
	expectCached("a read of an absent marker's tags")
	f.check(r.send("PUT", "copies/marker", "", "X-Amz-Copy-Source: "+string(r.path)))
	expectCached("a copy of the marker")
	changed := f.store.Put(markerKey, `{"changed":true}`)
	f.check(r.send("GET", markerKey+"?tagging", ""))
	f.expectVersion(fileKey, stored)
	f.expectVersion(markerKey, changed)
}
