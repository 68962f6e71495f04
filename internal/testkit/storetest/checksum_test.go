//go:build minio || versitygw

package storetest_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

var (
	checksumFieldPattern = regexp.MustCompile(`"Checksum\w+":"[^"]+"`)
	withStrictRead       = s3.WithAPIOptions(smithyhttp.SetHeaderValue("Cache-Control", "no-cache"))
)

// formatChecksums returns the checksum fields that an output of the SDK has.
func formatChecksums(output any) string {
	return strings.Join(checksumFieldPattern.FindAllString(string(must.Get(json.Marshal(output))), -1), " ")
}

// checksumWriter writes one key with checksums, and records those of the responses.
type checksumWriter struct {
	t           *testing.T
	sdk         *s3.Client
	bucket, key *string
	algorithm   types.ChecksumAlgorithm
	responses   []string
}

func (w *checksumWriter) record(output any, err error) {
	w.t.Helper()
	clustertest.RequireNoError(w.t, err)
	w.responses = append(w.responses, formatChecksums(output))
}

func (w *checksumWriter) put(content []byte, contentEncoding *string) {
	output, err := w.sdk.PutObject(w.t.Context(), &s3.PutObjectInput{
		Bucket: w.bucket, Key: w.key, Body: bytes.NewReader(content), ChecksumAlgorithm: w.algorithm, ContentEncoding: contentEncoding,
	})
	clustertest.RequireNoError(w.t, err)
	output.ChecksumType = "" // That of a PUT is always FULL_OBJECT, and not every store says so.
	w.record(output, nil)
}

// uploadParts lists the parts in the completion as ListParts returns them, like a client that resumes an upload.
func (w *checksumWriter) uploadParts(checksumType types.ChecksumType, sendPart func(uploadID *string)) {
	ctx := w.t.Context()
	upload, err := w.sdk.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: w.bucket, Key: w.key, ChecksumAlgorithm: w.algorithm, ChecksumType: checksumType,
	})
	w.record(upload, err)
	sendPart(upload.UploadId)
	listing, err := w.sdk.ListParts(ctx, &s3.ListPartsInput{Bucket: w.bucket, Key: w.key, UploadId: upload.UploadId})
	clustertest.RequireNoError(w.t, err)
	w.record(listing.Parts, nil)
	var completed types.CompletedMultipartUpload
	clustertest.RequireNoError(w.t, json.Unmarshal(must.Get(json.Marshal(listing.Parts)), &completed.Parts))
	w.record(w.sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: w.bucket, Key: w.key, UploadId: upload.UploadId, MultipartUpload: &completed, ChecksumType: checksumType,
	}))
}

func (w *checksumWriter) uploadContents(checksumType types.ChecksumType, contents ...[]byte) {
	w.uploadParts(checksumType, func(uploadID *string) {
		for index, content := range contents {
			w.record(w.sdk.UploadPart(w.t.Context(), &s3.UploadPartInput{
				Bucket: w.bucket, Key: w.key, UploadId: uploadID, PartNumber: new(int32(index + 1)),
				Body: bytes.NewReader(content), ChecksumAlgorithm: w.algorithm,
			}))
		}
	})
}

func (w *checksumWriter) putSource() *string {
	source := *w
	source.key = new(*w.key + "-source")
	source.put([]byte("source"), nil)
	return new(*w.bucket + "/" + *source.key)
}

// checkChecksums sends each kind of write to the cache and to the store, and compares the responses and the stored checksums.
func checkChecksums(t *testing.T, cluster *localcluster.Cluster, copiesPartsWithChecksum bool) {
	small, large := []byte("content"), dataset.Generate(1, 5<<20+1) // A worker streams the large one.
	writes := map[string]func(*checksumWriter){
		"empty":     func(w *checksumWriter) { w.put(nil, nil) },
		"small":     func(w *checksumWriter) { w.put(small, nil) },
		"large":     func(w *checksumWriter) { w.put(large, nil) },
		"encoded":   func(w *checksumWriter) { w.put(large, new("br")) },
		"multipart": func(w *checksumWriter) { w.uploadContents("", large, small) },
		"copy": func(w *checksumWriter) {
			w.record(w.sdk.CopyObject(w.t.Context(), &s3.CopyObjectInput{
				Bucket: w.bucket, Key: w.key, CopySource: w.putSource(), ChecksumAlgorithm: w.algorithm,
			}))
		},
		"full-object": func(w *checksumWriter) { w.uploadContents(types.ChecksumTypeFullObject, large, small) },
	}
	if copiesPartsWithChecksum {
		writes["part-copy"] = func(w *checksumWriter) {
			w.uploadParts("", func(uploadID *string) {
				w.record(w.sdk.UploadPartCopy(w.t.Context(), &s3.UploadPartCopyInput{
					Bucket: w.bucket, Key: w.key, UploadId: uploadID, PartNumber: new(int32(1)), CopySource: w.putSource(),
				}))
			})
		}
	}
	cached, direct := newSDKClient(cluster, cluster.Workers[0].S3Endpoint), newSDKClient(cluster, cluster.StoreEndpoint)
	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
		for name, write := range writes {
			if name == "full-object" && strings.HasPrefix(string(algorithm), "SHA") {
				continue
			}
			t.Run(fmt.Sprint(algorithm, "/", name), func(t *testing.T) {
				var writers [2]checksumWriter
				for index, sdk := range []*s3.Client{direct, cached} {
					w := &writers[index]
					*w = checksumWriter{t: t, sdk: sdk, bucket: &cluster.Bucket, key: new(fmt.Sprint("checksums/", algorithm, name, index)), algorithm: algorithm}
					write(w)
					w.record(direct.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: w.bucket, Key: w.key, ChecksumMode: types.ChecksumModeEnabled}))
				}
				expected, actual := writers[0].responses, writers[1].responses
				stored := expected[len(expected)-1]
				if !slices.Equal(actual, expected) || !strings.Contains(stored, `"Checksum`+string(algorithm)+`"`) {
					t.Errorf("the responses and the stored object have %q, expected the store's %q", actual, expected)
				}
				checkReadChecksums(t, cached, writers[1].bucket, writers[1].key, stored)
			})
		}
	}
	t.Run("UnsupportedAlgorithm", func(t *testing.T) { checkAnyAlgorithmIsAccepted(t, cached, &cluster.Bucket) })
}

// checkReadChecksums expects stored in strict reads of the whole object, and no checksum in others. The SDK verifies each one.
func checkReadChecksums(t *testing.T, sdk *s3.Client, bucket, key *string, stored string) {
	const enabled = types.ChecksumModeEnabled
	head, err := sdk.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: bucket, Key: key, ChecksumMode: enabled}, withStrictRead)
	if clustertest.RequireNoError(t, err); formatChecksums(head) != stored {
		t.Errorf("a strict HEAD has %q, expected %q", formatChecksums(head), stored)
	}
	withoutDefaultMode := func(options *s3.Options) {
		options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	}
	for name, test := range map[string]struct {
		input    s3.GetObjectInput
		options  []func(*s3.Options)
		expected string
	}{
		"strict":       {s3.GetObjectInput{ChecksumMode: enabled}, []func(*s3.Options){withStrictRead}, stored},
		"cached":       {s3.GetObjectInput{ChecksumMode: enabled}, nil, ""},
		"range":        {s3.GetObjectInput{ChecksumMode: enabled, Range: new("bytes=-2")}, []func(*s3.Options){withStrictRead}, ""},
		"without mode": {s3.GetObjectInput{}, []func(*s3.Options){withStrictRead, withoutDefaultMode}, ""},
	} {
		test.input.Bucket, test.input.Key = bucket, key
		output, err := sdk.GetObject(t.Context(), &test.input, test.options...)
		clustertest.RequireNoError(t, err)
		_, err = io.Copy(io.Discard, output.Body)
		clustertest.RequireNoError(t, output.Body.Close())
		if output.Body = nil; err != nil || formatChecksums(output) != test.expected {
			t.Errorf("GET %s has %q and the error %v, expected %q", name, formatChecksums(output), err, test.expected)
		}
	}
}

// checkAnyAlgorithmIsAccepted uses SHA-512, which not every store has.
func checkAnyAlgorithmIsAccepted(t *testing.T, sdk *s3.Client, bucket *string) {
	ctx, key, content, digest := t.Context(), new("checksums/sha512"), dataset.Generate(2, 2<<20), object.ChecksumSHA512.NewHash()
	digest.Write(content)
	checksum := new(base64.StdEncoding.EncodeToString(digest.Sum(nil)))
	upload, err := sdk.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key, ChecksumAlgorithm: "SHA512"})
	clustertest.RequireNoError(t, err)
	part, err := sdk.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: bytes.NewReader(content), ChecksumSHA512: checksum,
	})
	clustertest.RequireNoError(t, err)
	parts := []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag, ChecksumSHA512: checksum}}
	_, err = sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	clustertest.RequireNoError(t, err)
}
