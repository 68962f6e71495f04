package e2e

import (
	"errors"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestKnownIssuesOfDirectWrites(t *testing.T) {
	runConcurrently(t, startCluster(t, 1),
		testCase{"OverwriteAfterOutdatedRead", func(f *fixture) {
			client := f.workers[0]
			f.store.Put("key", "old")
			client.ExpectContent("key", "old")
			f.store.Put("key", "direct")
			_, content, err := client.TryGet("key", object.GetOptions{})
			f.check(err)
			_, err = client.TryPut("key", content+", edited", unconditional)
			knownissue.Check(f.T, content == "direct" || err != nil, "an edit that starts after a direct write keeps it, or fails")
		}},
		testCase{"MarkerInBucketRoot", func(f *fixture) {
			f.store.Put("part", "old")
			f.native.ExpectContent("part", "old")
			f.store.Put("part", "new")
			f.store.Put("_SUCCESS", "done")
			f.native.ExpectContent("_SUCCESS", "done")
			_, content, err := f.native.TryGet("part", object.GetOptions{})
			f.check(err)
			knownissue.Check(f.T, content == "new", "a commit marker publishes the files that were written before it")
		}},
		testCase{"ParentListsEmptiedDirectory", func(f *fixture) {
			parent := f.native.NewListRequest("d/", "/")
			f.store.Put("d/sub/file", "a")
			for range 3 {
				f.native.ExpectNames(parent, "d/sub/")
			}
			f.store.Delete("d/sub/file")
			f.native.ExpectNames(f.native.NewListRequest("d/sub/", "/"))
			knownissue.Check(f.T, len(f.native.List(parent)) == 0, "a directory that was listed as empty is not in a later listing of its parent")
		}},
		testCase{"WrongAbsenceIsCached", func(f *fixture) {
			f.store.Put("key", "content")
			fault := f.inject(emulator.Fault{Kind: emulator.FaultError, Status: 404, Count: 1}, "GetObject", "HeadObject")
			_, _, _ = f.native.TryGet("key", object.GetOptions{})
			fault.Wait(1)
			_, _, err := f.native.TryGet("key", object.GetOptions{})
			knownissue.Check(f.T, !errors.Is(err, object.ErrNotFound), "one wrong 404 of the store affects only one request")
		}})
}
