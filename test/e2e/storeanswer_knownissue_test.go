package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestKnownIssueAttributesGoBackAfterAVersionRead(t *testing.T) {
	runInOrder(t, startCluster(t, 1, "--staleness-bound", "5m"), testCase{"RewriteWithinOneSecond", func(f *fixture) {
		f.SetSettings(emulator.Settings{VersionedPrefixes: emulator.PrefixList(f.store.Path(""))})
		key := f.rewriteWithinOneSecond(f.store, func(key string) { f.expectColor(key, "red") })
		r, _ := f.newRevealer(key)
		answer, err := f.router.QueryStore(f.ctx, object.StoreQuery{Kind: object.QueryHead, Path: r.path, VersionID: r.versionID})
		f.check(err)
		if color := answer.Info.Attributes.Get("x-amz-meta-color"); color != "blue" {
			f.T.Fatalf("the read of versionId %q returns color %q, expected blue", r.versionID, color)
		}
		color := f.workers[0].Head(key).Attributes.Get("x-amz-meta-color")
		knownissue.Check(f.T, color == "blue", "later reads see the attributes that a read by versionId has shown")
	}})
}

func TestKnownIssueTagsOfAMarkerInvalidateItsDirectory(t *testing.T) {
	runInOrder(t, startCluster(t, 1, "--staleness-bound", "5m"), testCase{"UnchangedMarker", func(f *fixture) {
		const fileKey, markerKey = "d/file", "d/index.json"
		f.store.Put(fileKey, "content")
		f.store.Put(markerKey, "{}")
		// Every read in the first second of a marker's version can sync its directory.
		time.Sleep(3 * time.Second)
		f.stat(markerKey)
		f.stat(fileKey)
		f.inject(emulator.Fault{Kind: emulator.FaultError, Status: http.StatusForbidden}, "HeadObject", "ListObjectsV2")
		isFileCached := func() bool { return ignoreResult(f.router.Stat(f.ctx, f.store.Path(fileKey))) == nil }
		if !isFileCached() {
			f.T.Fatalf("%s is not cached after its stat", fileKey)
		}
		f.check(ignoreResult(f.router.ListTags(f.ctx, f.store.Path(markerKey))))
		knownissue.Check(f.T, isFileCached(), "the other files of a directory stay cached after a read of the tags of its unchanged marker")
	}})
}
