//go:build versitygw && fuse

package storetest_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// With versioning, versitygw lists a common prefix whose keys are all deleted.
func TestKnownIssueVersionedVersityGatewayKeepsRemovedDirectory(t *testing.T) {
	external := startVersityGateway(t, "--versioning-dir", t.TempDir())
	for _, bucket := range []string{localcluster.DefaultBucket, localcluster.ControlBucket} {
		clustertest.RequireNoError(t, storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret).CreateBucket(t.Context(), bucket))
	}
	cluster := clustertest.Start(t, localcluster.Options{ExternalStore: external, WorkerCount: 1})
	must.Get(newSDKClient(cluster, cluster.StoreEndpoint).PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: new(cluster.Bucket), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	}))
	_, root := clustertest.StartMount(t, cluster, "s3://"+cluster.Bucket+"/")
	clustertest.RequireNoError(t, os.MkdirAll(root+"/step-1/rank-0", 0o755))
	clustertest.RequireNoError(t, os.WriteFile(root+"/step-1/rank-0/model", []byte("x"), 0o644))
	output, err := exec.Command("rm", "-r", root+"/step-1").CombinedOutput()
	t.Logf("rm printed %q", output)
	knownissue.Check(t, err == nil, "rm -r removes a directory with a subdirectory")
}
