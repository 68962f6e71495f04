package readhistory_test

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/clientrouter"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/transfer"
)

// The steps are those of a mount under an incremental copy that opens no file, a later ls, and a much later rm.
func TestVersionThatAnOldListingOmittedIsRetained(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1})
	cache, history := clustertest.Dial(t, cluster), readhistory.New()
	direct := storetest.Session{T: t, Bucket: cluster.Bucket, Backend: storetest.Dial(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)}
	directory, path := direct.Path("d/"), direct.Path("d/missed")
	listDirectory := func(expectedCount int) {
		var hashes []uint32
		requestedAt := readhistory.Now()
		for entry, err := range cache.List(t.Context(), directory, client.ListOptions{Delimiter: "/"}) {
			clustertest.RequireNoError(t, err)
			hashes = append(hashes, readhistory.HashEntry(direct.Path(entry.Key), entry.ETag))
		}
		if history.RecordListing(directory, hashes, requestedAt); len(hashes) != expectedCount {
			t.Fatalf("the listing has %d entries, expected %d", len(hashes), expectedCount)
		}
	}
	direct.Put("d/copied", "copied")
	listDirectory(1)
	etag := direct.Put("d/missed", "missed")
	listDirectory(1)
	clustertest.RequireNoError(t, cache.SyncPrefix(t.Context(), directory))
	listDirectory(2)
	expectVerdict := func(expected readhistory.Verdict) object.Retention {
		verdict, err := history.CheckDeleteOfVersion(t.Context(), readhistory.Workers{Router: clientrouter.Get(cache)}, path, etag)
		if verdict != expected || err != nil {
			t.Fatalf("the verdict is %d (%v), expected %d", verdict, err, expected)
		}
		return verdict.GetRetention()
	}
	expectVerdict(readhistory.Refuse)
	history.SetMaxComparisonAge(time.Nanosecond)
	clustertest.RequireNoError(t, transfer.DeleteVersion(t.Context(), cache, path, etag, expectVerdict(readhistory.Retain)))
	direct.ExpectAbsent("d/missed")
	if entry := clustertest.RequireRetained(t, cluster, path, []byte("missed")); entry.Reason != "missed" {
		t.Errorf("the copy has the reason %q, expected \"missed\"", entry.Reason)
	}
}
