//go:build versitygw

package storetest_test

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestVersionedPurgeFinishesEveryShard(t *testing.T) {
	t.Parallel()
	ctx, external := t.Context(), startVersityGateway(t, "--versioning-dir", t.TempDir())
	for _, bucket := range []string{localcluster.DefaultBucket, localcluster.ControlBucket} {
		clustertest.RequireNoError(t, storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret).CreateBucket(ctx, bucket))
	}
	next := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(external.Endpoint)))
	next.ErrorLog = log.New(io.Discard, "", 0) // The purge cancels requests.
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if query := request.URL.Query(); query.Has("list-type") && strings.Contains(query.Get("prefix"), ".ringcache-trash/1/0/sample/") {
			select { // The first shard is slower than the others.
			case <-time.After(3 * time.Second):
			case <-request.Context().Done():
			}
		}
		next.ServeHTTP(response, request)
	}))
	t.Cleanup(proxy.Close)
	external.Endpoint = proxy.URL
	cluster := clustertest.Start(t, localcluster.Options{ExternalStore: external, WorkerCount: 1})
	cached, direct := dialSessions(t, cluster)
	must.Get(newSDKClient(cluster, cluster.StoreEndpoint).PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: new(localcluster.ControlBucket), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	}))
	for index, shardIndex := 0, 0; shardIndex < 2; index++ { // The first two shards get one copy each.
		if key := fmt.Sprintf("users/42/%d", index); native.GetTrashShard(direct.Path(key)) == shardIndex {
			direct.Put(key, "unread")
			cached.Delete(key)
			shardIndex++
		}
	}
	clustertest.RequireContains(t, clustertest.RunFailingCommand(t, cluster, "trash", "purge", "s3://sample/users/42/"), "noncurrent versions")
	if copies := clustertest.ListTrash(t, cluster, "sample/users/42/"); len(copies) > 0 {
		t.Errorf("the purge has left %d current copies, expected none", len(copies))
	}
}
