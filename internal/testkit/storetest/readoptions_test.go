package storetest_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// readComparison sends each request to the store, a worker and a gateway, and expects one answer.
type readComparison struct {
	*testing.T
	bucket    *string
	store     *s3.Client
	endpoints map[string]*s3.Client
}

func describeFailure(err error) string {
	if failure, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return fmt.Sprint("status ", failure.HTTPStatusCode())
	}
	return err.Error()
}

// compare returns the store's answer.
func (c *readComparison) compare(description string, send func(sdk *s3.Client) (any, error)) string {
	c.Helper()
	describe := func(sdk *s3.Client) string {
		answer, err := send(sdk)
		if err != nil {
			return describeFailure(err)
		}
		return string(must.Get(json.Marshal(answer)))
	}
	expected := describe(c.store)
	for name, sdk := range c.endpoints {
		for range 2 { // The second is a hit.
			if answer := describe(sdk); answer != expected {
				c.Errorf("%s: the %s answers\n%s, and the store\n%s", description, name, answer, expected)
				break
			}
		}
	}
	return expected
}

// compareReads compares the GET and the HEAD of input, and returns the store's answer to the GET.
func (c *readComparison) compareReads(input s3.GetObjectInput) string {
	c.Helper()
	input.Bucket = c.bucket
	description := fmt.Sprintf("%s of version %q, part %d, range %q, owner %q", *input.Key, aws.ToString(input.VersionId),
		aws.ToInt32(input.PartNumber), aws.ToString(input.Range), aws.ToString(input.ExpectedBucketOwner))
	getVersionID := func(found *string) *string { // The cache returns none unasked.
		if aws.ToString(input.VersionId) == "" || *input.VersionId == "null" {
			return nil
		}
		return found
	}
	c.compare("HEAD "+description, func(sdk *s3.Client) (any, error) {
		var head s3.HeadObjectInput
		must.Get(0, json.Unmarshal(must.Get(json.Marshal(input)), &head))
		out, err := sdk.HeadObject(c.Context(), &head)
		if err != nil {
			return nil, err
		}
		return []any{out.ETag, out.ContentLength, out.PartsCount, out.Metadata, out.LastModified, getVersionID(out.VersionId)}, nil
	})
	return c.compare("GET "+description, func(sdk *s3.Client) (any, error) {
		out, err := sdk.GetObject(c.Context(), &input)
		if err != nil {
			return nil, err
		}
		defer out.Body.Close()
		content, err := io.ReadAll(out.Body)
		return []any{fmt.Sprintf("%x", sha256.Sum256(content)), out.ETag, out.ContentRange, out.PartsCount, out.Metadata, getVersionID(out.VersionId)}, err
	})
}

func (c *readComparison) compareAttributes(key string, versionID *string, names ...types.ObjectAttributes) {
	c.Helper()
	c.compare(fmt.Sprint("attributes ", names, " of ", key), func(sdk *s3.Client) (any, error) {
		return sdk.GetObjectAttributes(c.Context(), &s3.GetObjectAttributesInput{
			Bucket: c.bucket, Key: &key, VersionId: versionID, ObjectAttributes: names, MaxParts: new(int32(2)),
		})
	})
}

func (c *readComparison) put(sdk *s3.Client, key, content string) (versionID *string) {
	out, err := sdk.PutObject(c.Context(), &s3.PutObjectInput{
		Bucket: c.bucket, Key: &key, Body: bytes.NewReader([]byte(content)), Metadata: map[string]string{"size": fmt.Sprint(len(content))},
	})
	clustertest.RequireNoError(c.T, err)
	return out.VersionId
}

func (c *readComparison) putParts(sdk *s3.Client, key string, sizes ...int) (versionID *string) {
	upload, err := sdk.CreateMultipartUpload(c.Context(), &s3.CreateMultipartUploadInput{Bucket: c.bucket, Key: &key, ChecksumAlgorithm: "CRC32"})
	clustertest.RequireNoError(c.T, err)
	var completed types.CompletedMultipartUpload
	for index, size := range sizes {
		number := new(int32(index + 1))
		part, err := sdk.UploadPart(c.Context(), &s3.UploadPartInput{
			Bucket: c.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: number, ChecksumAlgorithm: "CRC32",
			Body: bytes.NewReader(dataset.Generate(uint64(size), int64(size))),
		})
		clustertest.RequireNoError(c.T, err)
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32})
	}
	out, err := sdk.CompleteMultipartUpload(c.Context(), &s3.CompleteMultipartUploadInput{Bucket: c.bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &completed})
	clustertest.RequireNoError(c.T, err)
	return out.VersionId
}

// checkReadOptions compares partNumber, the expected owner, GetObjectAttributes and versionId with the store's own answers.
// enableVersioning is nil for a store that has PutBucketVersioning and keeps earlier versions.
func checkReadOptions(t *testing.T, cluster *localcluster.Cluster, owner string, enableVersioning func(bucket *string)) {
	worker := newSDKClient(cluster, cluster.Workers[0].S3Endpoint)
	c := &readComparison{t, new("read-options"), newSDKClient(cluster, cluster.StoreEndpoint), map[string]*s3.Client{
		"worker": worker, "gateway": newSDKClient(cluster, "http://"+clustertest.StartGateway(t, cluster)),
	}}
	_, err := c.store.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: c.bucket})
	clustertest.RequireNoError(t, err)
	c.put(worker, "small", "content")
	c.putParts(worker, "parts", 5<<20+1, 5<<20, 7)
	c.checkParts()
	for _, expectedOwner := range []string{owner, "111111111111"} {
		c.compareReads(s3.GetObjectInput{Key: new("small"), ExpectedBucketOwner: &expectedOwner})
		c.compare("a write for the owner "+expectedOwner, func(sdk *s3.Client) (any, error) {
			_, err := sdk.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: c.bucket, Key: new("absent"), ExpectedBucketOwner: &expectedOwner})
			return nil, err
		})
	}
	if enableVersioning != nil {
		enableVersioning(c.bucket)
		head := must.Get(c.store.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: c.bucket, Key: new("parts")}))
		c.compareReads(s3.GetObjectInput{Key: new("parts"), VersionId: head.VersionId, PartNumber: new(int32(2))})
		c.compareReads(s3.GetObjectInput{Key: new("small"), VersionId: head.VersionId})
		return
	}
	_, err = c.store.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: c.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	clustertest.RequireNoError(t, err)
	c.checkVersions()
}

func (c *readComparison) checkParts() {
	for number := range int32(4) {
		c.compareReads(s3.GetObjectInput{Key: new("parts"), PartNumber: new(number + 1)})
	}
	for _, key := range []string{"small", "absent", "parts"} {
		c.compareAttributes(key, nil, "ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize")
		c.compareAttributes(key, nil, "ObjectSize")
	}
	c.compareReads(s3.GetObjectInput{Key: new("small"), PartNumber: new(int32(1))})
	c.compareReads(s3.GetObjectInput{Key: new("small"), PartNumber: new(int32(2))})
	c.compareReads(s3.GetObjectInput{Key: new("parts"), PartNumber: new(int32(1)), Range: new("bytes=0-1")})
	// An answer that shows a direct write must not be followed by the earlier version.
	c.put(c.store, "small", "written directly")
	c.compareAttributes("small", nil, "ObjectSize")
	c.compareReads(s3.GetObjectInput{Key: new("small")})
}

func (c *readComparison) checkVersions() {
	key, worker := new("small"), c.endpoints["worker"]
	versionIDs := []*string{new("null"), c.putParts(worker, *key, 5<<20, 5<<20+3), c.put(c.endpoints["gateway"], *key, "third"), c.put(worker, *key, "current")}
	for index, versionID := range versionIDs {
		if answer := c.compareReads(s3.GetObjectInput{Key: key, VersionId: versionID}); versionID == nil || answer[0] != '[' {
			c.Fatalf("version %d has the ID %v, and the store answers %s", index, versionID, answer)
		}
		c.compareReads(s3.GetObjectInput{Key: key, VersionId: versionID, Range: new("bytes=2-9000000")})
		c.compareReads(s3.GetObjectInput{Key: key, VersionId: versionID, IfMatch: new(`"other"`)})
		c.compareAttributes(*key, versionID, "ETag", "ObjectSize")
		c.compareReads(s3.GetObjectInput{Key: key})
	}
	c.compareReads(s3.GetObjectInput{Key: key, VersionId: versionIDs[1], PartNumber: new(int32(2))})
	c.compareReads(s3.GetObjectInput{Key: new("parts"), VersionId: versionIDs[2]})
	_, err := c.store.DeleteObject(c.Context(), &s3.DeleteObjectInput{Bucket: c.bucket, Key: key, VersionId: versionIDs[2]})
	clustertest.RequireNoError(c.T, err)
	c.compareReads(s3.GetObjectInput{Key: key, VersionId: versionIDs[2]})
	marker, err := c.store.DeleteObject(c.Context(), &s3.DeleteObjectInput{Bucket: c.bucket, Key: key})
	clustertest.RequireNoError(c.T, err)
	c.compareReads(s3.GetObjectInput{Key: key, VersionId: marker.VersionId})
	c.compareReads(s3.GetObjectInput{Key: key, VersionId: versionIDs[3]})
}
