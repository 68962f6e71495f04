//go:build versitygw && fuse

package storetest_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestKnownIssueAppendOnMountDropsTags(t *testing.T) {
	external := startVersityGateway(t)
	store := storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret)
	direct := storetest.Session{T: t, Backend: store, Bucket: localcluster.DefaultBucket, Name: "versitygw"}
	for _, bucket := range []string{direct.Bucket, localcluster.ControlBucket} {
		direct.ExpectError("CreateBucket", store.CreateBucket(t.Context(), bucket), nil)
	}
	sdk := s3.New(s3.Options{
		BaseEndpoint: &external.Endpoint, Region: localcluster.Region, UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(external.AccessKeyID, external.Secret, ""),
	})
	_, err := sdk.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: &direct.Bucket, Key: new("log"), Body: strings.NewReader("a"), Tagging: new("retain=yes"),
	})
	direct.ExpectError("PutObject", err, nil)
	_, root := clustertest.StartMount(t, clustertest.Start(t, localcluster.Options{ExternalStore: external}), "s3://"+direct.Bucket+"/")
	direct.ExpectError("the append", exec.Command("sh", "-c", `printf b >> "$1/log"`, "sh", root).Run(), nil)
	direct.ExpectContent("log", "ab")
	tags, err := store.ListTags(t.Context(), direct.Path("log"))
	direct.ExpectError("ListTags", err, nil)
	knownissue.Check(t, len(tags) == 1, "an append on a mount keeps the object's tags")
}
