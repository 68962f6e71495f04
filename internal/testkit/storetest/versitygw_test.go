//go:build versitygw

package storetest_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// startVersityGateway runs versitygw, an independent S3 server, on a temporary directory.
func startVersityGateway(t *testing.T, options ...string) *localcluster.ExternalStore {
	address := clustertest.ReserveAddress(t)
	external := &localcluster.ExternalStore{Endpoint: "http://" + address, AccessKeyID: "test-access-key", Secret: rand.Text()}
	process := &localcluster.Process{
		Name: "versitygw", Binary: "versitygw",
		Arguments:   slices.Concat([]string{"--port", address, "--health", "/health", "--keep-alive", "--quiet", "posix"}, options, []string{t.TempDir()}),
		Environment: []string{"ROOT_ACCESS_KEY_ID=" + external.AccessKeyID, "ROOT_SECRET_ACCESS_KEY=" + external.Secret},
		LogPath:     filepath.Join(t.TempDir(), "versitygw.log"),
		ReadyURL:    external.Endpoint + "/health",
	}
	t.Cleanup(process.Kill)
	if err := process.Restart(t.Context()); err != nil {
		t.Fatal(err)
	}
	return external
}

func TestVersityGatewayKeepsContract(t *testing.T) {
	external := startVersityGateway(t)
	storetest.RunContract(t, storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret))
}

func TestReadOptionsAreThoseOfVersityGateway(t *testing.T) {
	t.Parallel()
	external := startVersityGateway(t, "--versioning-dir", t.TempDir())
	for _, bucket := range []string{localcluster.DefaultBucket, localcluster.ControlBucket} {
		clustertest.RequireNoError(t, storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret).CreateBucket(t.Context(), bucket))
	}
	checkReadOptions(t, clustertest.Start(t, localcluster.Options{ExternalStore: external, WorkerCount: 2}), external.AccessKeyID, nil)
}

func TestClusterRunsOnVersityGateway(t *testing.T) {
	t.Parallel()
	external := startVersityGateway(t)
	direct := storetest.Session{T: t, Backend: storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret), Bucket: localcluster.DefaultBucket, Name: "versitygw"}
	for _, bucket := range []string{direct.Bucket, localcluster.ControlBucket} {
		direct.ExpectError("CreateBucket", direct.Backend.CreateBucket(t.Context(), bucket), nil)
	}
	cluster := clustertest.Start(t, localcluster.Options{ExternalStore: external})
	var workers []storetest.Session
	for _, worker := range cluster.Workers {
		workers = append(workers, storetest.Session{T: t, Backend: storetest.Dial(t, worker.S3Endpoint, cluster.AccessKeyID, cluster.Secret), Bucket: direct.Bucket, Name: worker.Name})
	}
	t.Run("Contract", func(t *testing.T) { storetest.RunContract(t, workers[0].Backend) })
	t.Run("ChecksumsAreThoseOfTheStore", func(t *testing.T) { checkChecksums(t, cluster, true) })
	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC64NVME"} {
		t.Run("PartsWithout"+string(algorithm), func(t *testing.T) { checkPartsWithoutChecksums(t, cluster, algorithm) })
	}
	t.Run("NullVersion", func(t *testing.T) { checkNullVersion(t, cluster, nil) })
	t.Run("PropertiesAreKept", func(t *testing.T) { // It has one storage class and no encryption.
		checkPropertiesAreKept(t, cluster, object.Properties{StorageClass: "STANDARD", Tags: testProperties.Tags})
	})

	// Each round follows a direct write and a write-through of a multi-block object. The last has lost a worker.
	for round := range 3 {
		if round == 2 {
			cluster.Workers[2].Kill()
			workers = workers[:2]
		}
		directContent, cachedContent := fmt.Sprint("direct ", round), string(dataset.Generate(uint64(round), 20<<20))
		direct.Put("d/direct", directContent)
		clustertest.RunCommand(t, cluster, "sync", "s3://"+string(direct.Path("d/direct")))
		workers[round%2].Put("d/cached", cachedContent)
		for _, session := range append([]storetest.Session{direct}, workers...) {
			session.ExpectContent("d/direct", directContent)
			session.ExpectContent("d/cached", cachedContent)
			session.ExpectNames(session.NewListRequest("d/", "/"), "d/cached", "d/direct")
		}
	}
}

func TestAliasOfKeyOnVersityGatewayIsRefused(t *testing.T) {
	external := startVersityGateway(t)
	client := storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret)
	s := storetest.Session{T: t, Backend: client, Bucket: "data", Name: "versitygw"}
	s.ExpectError("CreateBucket", client.CreateBucket(t.Context(), s.Bucket), nil)
	capabilities, err := store.Probe(t.Context(), client, s.Path(""))
	if err != nil || capabilities.HidesKeysUnderObjects {
		t.Fatalf("Probe returned %+v, %v, expected a store that hides no keys", capabilities, err)
	}
	s.Put("d/a", "content")
	s.Put("d/b__XLDIR__", "")
	expectRefusedKeys(s, "/d/a", "d//a", "d//b", "d/c//")
	s.ExpectContent("d/a", "content")
	s.ExpectNames(s.NewListRequest("", ""), "d/a", "d/b__XLDIR__")
}

// checkPartsWithoutChecksums sends such parts to a FULL_OBJECT upload, and lists them with the checksums of their responses.
func checkPartsWithoutChecksums(t *testing.T, cluster *localcluster.Cluster, algorithm types.ChecksumAlgorithm) {
	contents := [][]byte{dataset.Generate(1, 5<<20+1), []byte("content")} // A worker streams the first.
	withoutChecksum := func(options *s3.Options) {
		options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	}
	var responses [2][]string
	for index, endpoint := range []string{cluster.StoreEndpoint, cluster.Workers[0].S3Endpoint} {
		ctx, sdk := t.Context(), newSDKClient(cluster, endpoint)
		w := checksumWriter{t: t, bucket: &cluster.Bucket, key: new(fmt.Sprint("checksums/none", algorithm, index))}
		upload, err := sdk.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
			Bucket: w.bucket, Key: w.key, ChecksumAlgorithm: algorithm, ChecksumType: types.ChecksumTypeFullObject,
		})
		w.record(upload, err)
		var completed types.CompletedMultipartUpload
		for partIndex, content := range contents {
			number := new(int32(partIndex + 1))
			part, err := sdk.UploadPart(ctx, &s3.UploadPartInput{
				Bucket: w.bucket, Key: w.key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(content),
			}, withoutChecksum)
			clustertest.RequireNoError(t, err)
			if algorithm != types.ChecksumAlgorithmCrc32 { // A worker cannot tell the CRC32 of a streamed part from its own.
				w.record(part, nil)
			}
			completed.Parts = append(completed.Parts, types.CompletedPart{
				PartNumber: number, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32, ChecksumCRC64NVME: part.ChecksumCRC64NVME,
			})
		}
		w.record(sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: w.bucket, Key: w.key, UploadId: upload.UploadId, MultipartUpload: &completed,
		}))
		responses[index] = w.responses
	}
	if !slices.Equal(responses[1], responses[0]) {
		t.Errorf("the responses have %q, expected the store's %q", responses[1], responses[0])
	}
}

func TestReadKeyGetsNullVersionOnlyWhileItIsCurrent(t *testing.T) {
	t.Parallel()
	ctx, external := t.Context(), startVersityGateway(t, "--versioning-dir", t.TempDir())
	for _, bucket := range []string{localcluster.DefaultBucket, localcluster.ControlBucket} {
		clustertest.RequireNoError(t, storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret).CreateBucket(ctx, bucket))
	}
	const keys = "[[key]]\nid = 'reader'\nsecret = 'secret'\nread-only = ['*']\n[[key]]\nid = 'writer'\nsecret = 'secret'\nread-write = ['s3://sample']\n"
	cluster := clustertest.Start(t, localcluster.Options{
		ExternalStore: external, WorkerCount: 1, WorkerArguments: []string{"--keys-file", clustertest.WriteTemporaryFile(t, []byte(keys))},
	})
	_, direct := dialSessions(t, cluster)
	for _, key := range []string{"current", "replaced", "deleted"} {
		direct.Put(key, "personal data")
	}
	_, err := newSDKClient(cluster, cluster.StoreEndpoint).PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
		Bucket: &cluster.Bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	clustertest.RequireNoError(t, err)
	direct.Put("replaced", "new")
	direct.ExpectError("Delete", direct.Backend.Delete(ctx, direct.Path("deleted"), object.MutationOptions{}), nil)
	for _, keyID := range []string{"reader", "writer"} {
		cluster.AccessKeyID, cluster.Secret = keyID, "secret"
		sdk, worker := newSDKClient(cluster, cluster.Workers[0].S3Endpoint), clustertest.DialWorker(t, cluster.Workers[0], keyID, "secret")
		for _, key := range []string{"current", "replaced", "deleted"} {
			output, s3Err := sdk.GetObject(ctx, &s3.GetObjectInput{Bucket: &cluster.Bucket, Key: &key, VersionId: new("null")})
			if s3Err == nil {
				output.Body.Close()
			}
			_, nativeErr := worker.QueryStore(ctx, object.StoreQuery{Kind: object.QueryHead, Path: direct.Path(key), VersionID: "null"})
			for _, err := range []error{s3Err, nativeErr} {
				if isAllowed := keyID == "writer" || key == "current"; (err == nil) != isAllowed || (err != nil && !strings.Contains(err.Error(), "AccessDenied")) {
					t.Errorf("%s reads the null version of %q with the result %v, expected access: %t", keyID, key, err, isAllowed)
				}
			}
		}
	}
}
