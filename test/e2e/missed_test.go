package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// slowUploadKey has a Last-Modified that is an hour early, as if the store dated a long upload by its start.
const slowUploadKey = "d/slow-upload"

// TestMissedVersionIsRetained has S3 clients move a direct write that they have missed, where no record can refuse the delete.
func TestMissedVersionIsRetained(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, WorkerArguments: []string{"--memory-limit=128MiB"}, EmulatorArguments: emulator.Settings{}.Arguments(),
		ConfigureWorker: func(cluster *localcluster.Cluster, worker *localcluster.Worker) {
			reverseProxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(cluster.StoreEndpoint)))
			reverseProxy.ModifyResponse = backdateSlowUpload
			proxy := httptest.NewServer(reverseProxy)
			t.Cleanup(proxy.Close)
			worker.Arguments = append(worker.Arguments, "--store-endpoint", proxy.URL)
		},
	})
	gateway := "http://" + clustertest.StartGateway(t, cluster)
	runInOrder(t, cluster,
		testCase{"LaterRewrite", checkLaterRewriteIsRetained},
		testCase{"ListingAtOtherEndpoint", func(f *fixture) { checkListingAtOtherEndpoint(f, gateway) }},
		testCase{"PartialCopyOfSlowUpload", func(f *fixture) { checkPartialCopyIsRefused(f, gateway) }},
		testCase{"SlowUploadAfterEvictedListing", checkEvictedListing},
		testCase{"RecordsLostInRestart", checkLostRecords})
}

func backdateSlowUpload(response *http.Response) error {
	date, err := http.ParseTime(response.Header.Get("Last-Modified"))
	if err == nil && strings.HasSuffix(response.Request.URL.Path, slowUploadKey) {
		response.Header.Set("Last-Modified", date.Add(-time.Hour).Format(http.TimeFormat))
	}
	return nil
}

// expectRetainedDelete deletes key, and restores content from the trash.
func (f *fixture) expectRetainedDelete(client storetest.Session, key, content, reason string) {
	f.T.Helper()
	client.Delete(key)
	f.store.ExpectAbsent(key)
	if entry := clustertest.RequireRetained(f.T, f.cluster, client.Path(key), []byte(content)); entry.Reason != reason {
		f.T.Fatalf("the copy of %s has the reason %q, expected %q", key, entry.Reason, reason)
	}
}

// listWithout writes key directly, and returns a listing that lacks that write.
func (f *fixture) listWithout(client storetest.Session, key, content string) []object.Entry {
	f.T.Helper()
	request := client.NewListRequest("d/", "/")
	f.native.List(request)
	etag := f.store.Put(key, content)
	entries := client.List(request)
	if findETag(entries, key) == etag {
		f.T.Fatalf("the listing has the direct write of %s, expected the cached entries", key)
	}
	f.syncPrefix("d/")
	return entries
}

func checkLaterRewriteIsRetained(f *fixture) {
	d, worker := f.addCachedFiles(), f.cluster.Workers[0]
	client := dialAsClient(f, "mover", worker.S3Endpoint)
	f.store.Put("d/0", "unread")
	expectObject(client, d, 0)
	time.Sleep(4 * time.Second) // The rewrite is dated after the read and the allowance for clocks.
	f.store.Put("d/0", "unread")
	f.expectRetainedDelete(client, "d/0", "unread", "missed")
	clustertest.WaitForLog(f.T.(*testing.T), worker.Process, "the deleting client can have missed")
}

func checkListingAtOtherEndpoint(f *fixture, gateway string) {
	f.addDataset("prefix=d/,count=5,size=100")
	f.listWithout(dialAsClient(f, "mover", gateway), "d/added", "unread")
	client := dialAsClient(f, "mover", f.cluster.Workers[0].S3Endpoint)
	client.List(client.NewListRequest("d/", "/"))
	f.expectRetainedDelete(client, "d/added", "unread", "deleted")
}

// checkPartialCopyIsRefused lists at one endpoint, copies the part at a second, and completes the upload at the first.
func checkPartialCopyIsRefused(f *fixture, gateway string) {
	content := generateContent(1, 150)
	f.store.Put(slowUploadKey, generateContent(2, 100))
	first, second := dialAsClient(f, "mover", gateway), dialAsClient(f, "mover", f.cluster.Workers[0].S3Endpoint)
	tryCopy := func(length int64) error {
		upload, part := object.Upload{Path: first.Path("copy")}, object.Part{Number: 1}
		upload.ID = must.Get(first.Backend.CreateUpload(f.ctx, upload.Path, object.PutOptions{}))
		source := object.CopySource{Path: first.Path(slowUploadKey), Range: object.Range{IsSet: true, Length: length}}
		part.Fingerprint = must.Get(second.Backend.UploadPartCopy(f.ctx, upload, part.Number, source))
		_, err := first.Backend.CompleteUpload(f.ctx, upload, []object.Part{part}, object.MutationOptions{Conditions: unconditional})
		if err != nil {
			f.check(first.Backend.AbortUpload(f.ctx, upload))
		}
		return err
	}
	first.ExpectError("a copy with an outdated size", tryCopy(f.listWithout(first, slowUploadKey, content)[0].Size), object.ErrPreconditionFailed)
	f.store.ExpectAbsent("copy")
	f.check(tryCopy(first.List(first.NewListRequest("d/", "/"))[0].Size))
	f.store.ExpectContent("copy", content)
	request := object.ListRequest{Prefix: localcluster.ControlBucket + "/" + object.CopyRecordPrefix, MaxKeys: 10}
	if page := must.Get(f.store.Backend.List(f.ctx, request)); page.Count > 0 {
		f.T.Errorf("the control prefix has %d records of ended uploads, expected none", page.Count)
	}
}

func checkEvictedListing(f *fixture) {
	longtest.Require(f.T)
	f.addDataset("prefix=d/,count=5,size=100")
	client := dialAsClient(f, "mover", f.cluster.Workers[0].S3Endpoint)
	f.listWithout(client, slowUploadKey, "unread")
	var listings errgroup.Group
	listings.SetLimit(16)
	for index := range 2000 { // The endpoint keeps under 1,000 pages.
		listings.Go(func() error {
			_, err := client.TryList(client.NewListRequest(fmt.Sprint("other/", index, "/"), "/"))
			return err
		})
	}
	f.check(listings.Wait())
	client.List(client.NewListRequest("d/", "/"))
	f.expectRetainedDelete(client, slowUploadKey, "unread", "deleted")
}

func checkLostRecords(f *fixture) {
	longtest.Require(f.T)
	d, worker := f.addCachedFiles(), f.cluster.Workers[0]
	client := dialAsClient(f, "mover", worker.S3Endpoint)
	f.store.Put("d/0", "unread")
	expectObject(client, d, 0)
	f.check(worker.Stop(f.ctx))
	f.restoreCluster()
	f.expectRetainedDelete(client, "d/0", "unread", "deleted")
}
