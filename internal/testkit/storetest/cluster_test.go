package storetest_test

import (
	"maps"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/transfer"
)

// multipartContent is the smallest object that the Go client uploads in parts.
var multipartContent = []byte(strings.Repeat("a", 8<<20+1))

// dialSessions returns sessions with a worker's S3 endpoint and with the store.
func dialSessions(t *testing.T, cluster *localcluster.Cluster) (cached, direct storetest.Session) {
	newSession := func(name, endpoint string) storetest.Session {
		return storetest.Session{T: t, Backend: storetest.Dial(t, endpoint, cluster.AccessKeyID, cluster.Secret), Bucket: cluster.Bucket, Name: name}
	}
	return newSession("cache", cluster.Workers[0].S3Endpoint), newSession("store", cluster.StoreEndpoint)
}

// checkPropertiesAreKept has each way of rewriting an object keep chosen, which the store must support.
func checkPropertiesAreKept(t *testing.T, cluster *localcluster.Cluster, chosen object.Properties) {
	cached, direct := dialSessions(t, cluster)
	checkChosenProperties(cached, direct, chosen)

	cache := clustertest.Dial(t, cluster)
	for _, content := range [][]byte{[]byte("appended"), multipartContent} {
		options := client.PutOptions{KeepsMetadata: true, Conditions: client.WriteConditions{IfMatch: direct.Head("put").ETag.Quoted()}}
		_, err := cache.Put(t.Context(), direct.Path("put"), content, options)
		direct.ExpectError("Put with KeepsMetadata", err, nil)
		expectProperties(direct, "put", chosen)
	}

	// A move onto equal bytes is repeated as a multipart copy.
	for _, destination := range []string{"absent", "equal"} {
		direct.Put("equal", "put")
		direct.ExpectError("Put", uploadFunctions["put"](direct, "source", object.PutOptions{Properties: chosen}), nil)
		direct.ExpectError("Sync", cache.Sync(t.Context(), direct.Path("equal")), nil)
		mover := transfer.Mover{Client: cache, AllowUnconditionalDelete: true}
		_, err := mover.Move(t.Context(), []transfer.Pair{{Source: direct.Path("source"), Destination: direct.Path(destination)}})
		direct.ExpectError("Move", err, nil)
		direct.ExpectAbsent("source")
		expectProperties(direct, destination, chosen)
	}
}

func newSDKClient(cluster *localcluster.Cluster, endpoint string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &endpoint, Region: localcluster.Region, UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(cluster.AccessKeyID, cluster.Secret, ""),
	})
}

// checkNullVersion names the version "null" before enableVersioning and, unless that is nil, after it and an overwrite.
func checkNullVersion(t *testing.T, cluster *localcluster.Cluster, enableVersioning func()) {
	ctx, bucket, key, null := t.Context(), &cluster.Bucket, new("versions"), new("null")
	cached, direct := dialSessions(t, cluster)
	sdk := newSDKClient(cluster, cluster.Workers[0].S3Endpoint)
	sendRequests := func() map[string]error {
		errs := map[string]error{}
		_, errs["HEAD"] = sdk.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: key, VersionId: null})
		_, errs["LIST"] = sdk.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: bucket, Prefix: key})
		_, errs["copy"] = sdk.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: new("version-copy"), CopySource: new(*bucket + "/versions?versionId=null")})
		_, errs["DELETE"] = sdk.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key, VersionId: null})
		return errs
	}
	cached.Put(*key, "old")
	for name, err := range sendRequests() {
		cached.ExpectError(name+" without versioning", err, nil)
	}
	direct.ExpectAbsent(*key)
	if enableVersioning == nil {
		return
	}
	cached.Put(*key, "old")
	enableVersioning()
	cached.Put(*key, "new")
	for name, err := range sendRequests() {
		if name != "HEAD" && (err == nil || !strings.Contains(err.Error(), "StatusCode: 501")) { // checkReadOptions covers reads.
			t.Errorf("%s with versioning returned %v, expected status 501", name, err)
		}
	}
	direct.ExpectContent(*key, "new")
	if output, err := sdk.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: bucket}); err != nil || output.Status != "Enabled" {
		t.Errorf("GetBucketVersioning returned %+v, %v, expected Enabled", output, err)
	}
}

func TestClusterOnEmulator(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 2})
	control := storetest.Control{T: t, Client: emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)}
	t.Run("PropertiesAreKept", func(t *testing.T) {
		checkPropertiesAreKept(t, cluster, testProperties)
		withDigests := testProperties // Under SSE-KMS no two objects have one ETag, so no move needs a multipart copy.
		withDigests.Encryption = object.Encryption{Algorithm: object.EncryptionS3}
		checkPropertiesAreKept(t, cluster, withDigests)
		if _, direct := dialSessions(t, cluster); direct.Head("equal").ETag.IsSinglePart() {
			t.Error("the move onto equal bytes made no multipart copy")
		}
	})
	t.Run("AttributesCanNameProperties", func(t *testing.T) {
		_, direct := dialSessions(t, cluster)
		cache, expected := clustertest.Dial(t, cluster), testProperties
		expected.Tags = ""
		attributes := must.Get(client.NewAttributes(maps.Collect(expected.Headers())))
		for _, content := range [][]byte{[]byte("a"), multipartContent} {
			_, err := cache.Put(t.Context(), direct.Path("named"), content, client.PutOptions{Attributes: attributes})
			direct.ExpectError("Put", err, nil)
			expectProperties(direct, "named", expected)
			_, err = cache.Put(t.Context(), direct.Path("keyless"), content, client.PutOptions{Attributes: attributes.WithoutMutableEncryption()})
			direct.ExpectError("Put without the KMS key", err, object.ErrInvalidArgument)
		}
		_, err := cache.CopyIf(t.Context(), direct.Path("named-copy"), direct.Path("named"), client.CopyOptions{Attributes: attributes})
		direct.ExpectError("CopyIf", err, nil)
		expectProperties(direct, "named-copy", expected)
	})
	t.Run("RejectedUploadSyncsItsPath", func(t *testing.T) {
		cached, direct := dialSessions(t, cluster)
		options := client.PutOptions{KeepsMetadata: true, Conditions: client.WriteConditions{IfMatch: cached.Put("stale", "old").Quoted()}}
		cached.ExpectContent("stale", "old")
		direct.Put("stale", "new")
		_, err := clustertest.Dial(t, cluster).Put(t.Context(), direct.Path("stale"), multipartContent, options)
		direct.ExpectError("Put", err, object.ErrPreconditionFailed)
		cached.ExpectContent("stale", "new")
	})
	t.Run("ReadOptionsAreThoseOfTheStore", func(t *testing.T) {
		longtest.Require(t)
		checkReadOptions(t, cluster, emulator.BucketOwner, func(bucket *string) {
			control.SetSettings(emulator.Settings{VersionedPrefixes: emulator.PrefixList(*bucket + "/")})
		})
	})
	t.Run("VersionsNeedAnUnversionedBucket", func(t *testing.T) {
		checkNullVersion(t, cluster, func() {
			control.SetSettings(emulator.Settings{VersionedPrefixes: emulator.PrefixList(cluster.Bucket + "/")})
		})
	})
	t.Run("TransientRejectionIsRetried", func(t *testing.T) { checkTransientRejections(t, cluster, control) })
}

func checkTransientRejections(t *testing.T, cluster *localcluster.Cluster, control storetest.Control) {
	cache, path := clustertest.Dial(t, cluster), object.NewPath(cluster.Bucket, "retried")
	put := func(content []byte) error {
		_, err := cache.Put(t.Context(), path, content, client.PutOptions{})
		return err
	}
	writes := []struct {
		operation string
		write     func() error
	}{
		{"PutObject", func() error { return put([]byte("a")) }},
		{"CompleteMultipartUpload", func() error { return put(multipartContent) }},
		{"CopyObject", func() error { _, err := cache.Copy(t.Context(), path+"-copy", path); return err }},
		{"DeleteObject", func() error { return cache.Delete(t.Context(), path) }},
	}
	// The SDK gives an error in the body of a 200 response the status 500.
	for code, status := range map[string]int{"ExpiredToken": 400, "RequestTimeout": 400, "SlowDown": 500} {
		for _, test := range writes {
			fault := control.Inject(emulator.Fault{
				Kind: emulator.FaultError, Operations: []string{test.operation}, Prefix: path, Status: status, Code: code, Count: 1,
			})
			if err := test.write(); err != nil {
				t.Errorf("%s after one %s returned %v", test.operation, code, err)
			}
			fault.Wait(1)
			fault.Remove()
		}
	}
}
