//go:build versitygw

package storetest_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestTrashOnVersityGateway(t *testing.T) {
	t.Parallel()
	checkTrash(t, startVersityGateway(t))
}

func TestPurgeFailsWhileVersionsOfCopiesRemain(t *testing.T) {
	t.Parallel()
	ctx, external, controlBucket := t.Context(), startVersityGateway(t, "--versioning-dir", t.TempDir()), new(localcluster.ControlBucket)
	for _, bucket := range []string{localcluster.DefaultBucket, *controlBucket} {
		clustertest.RequireNoError(t, storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret).CreateBucket(ctx, bucket))
	}
	cluster := clustertest.Start(t, localcluster.Options{ExternalStore: external, WorkerCount: 1})
	cached, direct := dialSessions(t, cluster)
	sdk := newSDKClient(cluster, cluster.StoreEndpoint)
	must.Get(sdk.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: controlBucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	}))
	direct.Put("users/42/a b", "unread")
	cached.Delete("users/42/a b")
	for range 2 {
		clustertest.RequireContains(t, clustertest.RunFailingCommand(t, cluster, "trash", "purge", "s3://sample/users/42/"), "noncurrent versions")
	}
	clustertest.RunCommand(t, cluster, "trash", "purge", "s3://sample/users/43/")
	page := must.Get(sdk.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: controlBucket, Prefix: new(".ringcache-trash/")}))
	for _, version := range page.Versions {
		must.Get(sdk.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: controlBucket, Key: version.Key, VersionId: version.VersionId}))
	}
	for _, marker := range page.DeleteMarkers {
		must.Get(sdk.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: controlBucket, Key: marker.Key, VersionId: marker.VersionId}))
	}
	clustertest.RunCommand(t, cluster, "trash", "purge", "s3://sample/users/42/")
}
