//go:build moto

package storetest_test

import (
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/transfer"
)

// startClusterOnMoto runs a worker on moto, an independent model of S3. MinIO and versitygw have no ACLs for objects.
func startClusterOnMoto(t *testing.T) *localcluster.Cluster {
	host, port, _ := net.SplitHostPort(clustertest.ReserveAddress(t))
	external := &localcluster.ExternalStore{Endpoint: "http://" + host + ":" + port, AccessKeyID: "test-access-key", Secret: "test-secret"}
	process := &localcluster.Process{
		Name: "moto", Binary: "moto_server", Arguments: []string{"--host", host, "--port", port},
		LogPath: filepath.Join(t.TempDir(), "moto.log"), ReadyURL: external.Endpoint + "/moto-api/",
	}
	t.Cleanup(process.Kill)
	clustertest.RequireNoError(t, process.Restart(t.Context()))
	for _, bucket := range []string{localcluster.DefaultBucket, localcluster.ControlBucket} {
		backend := storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret)
		clustertest.RequireNoError(t, backend.CreateBucket(t.Context(), bucket))
	}
	return clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, ExternalStore: external,
		ConfigureWorker: func(_ *localcluster.Cluster, worker *localcluster.Worker) {
			worker.Arguments = append(worker.Arguments, "--allow-unconditional-writes")
		},
	})
}

func TestRewriteResetsACLAsTheStore(t *testing.T) {
	cluster := startClusterOnMoto(t)
	ctx, bucket, sdk := t.Context(), &cluster.Bucket, newSDKClient(cluster, cluster.StoreEndpoint)
	expectGrants := func(key string, expected ...types.Permission) {
		t.Helper()
		acl, err := sdk.GetObjectAcl(ctx, &s3.GetObjectAclInput{Bucket: bucket, Key: &key})
		clustertest.RequireNoError(t, err)
		var actual []types.Permission
		for _, grant := range acl.Grants {
			actual = append(actual, grant.Permission)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("%s has the grants %v, expected %v", key, actual, expected)
		}
	}
	putPublic := func(key string) {
		_, err := sdk.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader("a"), ACL: types.ObjectCannedACLPublicRead})
		clustertest.RequireNoError(t, err)
		expectGrants(key, types.PermissionFullControl, types.PermissionRead)
	}
	for key, appendByte := range getAppendFunctions(t, cluster, *bucket) {
		putPublic(key)
		clustertest.RequireNoError(t, appendByte(key))
		expectGrants(key, types.PermissionFullControl)
	}

	putPublic("source")
	_, err := sdk.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: new("moved-by-store"), CopySource: new(*bucket + "/source")})
	clustertest.RequireNoError(t, err)
	expectGrants("moved-by-store", types.PermissionFullControl)
	_, direct := dialSessions(t, cluster)
	mover := transfer.Mover{Client: clustertest.Dial(t, cluster), AllowUnconditionalDelete: true}
	_, err = mover.Move(ctx, []transfer.Pair{{Source: direct.Path("source"), Destination: direct.Path("moved-by-cache")}})
	clustertest.RequireNoError(t, err)
	t.Run("KnownIssueMoveDropsACL", func(t *testing.T) {
		acl, err := sdk.GetObjectAcl(ctx, &s3.GetObjectAclInput{Bucket: bucket, Key: new("moved-by-cache")})
		clustertest.RequireNoError(t, err)
		knownissue.Check(t, len(acl.Grants) == 2, "a move keeps the ACL, as a local rename keeps the permissions")
	})
	expectGrants("moved-by-cache", types.PermissionFullControl)
}
