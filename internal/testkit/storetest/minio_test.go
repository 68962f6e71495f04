//go:build minio

package storetest_test

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func startMinIOServer(t *testing.T, dataDirectory string) *localcluster.ExternalStore {
	address, secret := clustertest.ReserveAddress(t), cryptorand.Text()
	process := &localcluster.Process{
		Name: "minio", Binary: "minio",
		Arguments: []string{"server", "--quiet", "--address", address, "--certs-dir", t.TempDir(), dataDirectory},
		Environment: []string{
			"MINIO_ROOT_USER=test-access-key", "MINIO_ROOT_PASSWORD=" + secret, "MINIO_BROWSER=off", "MINIO_UPDATE=off", "HOME=" + t.TempDir(),
			"MINIO_KMS_SECRET_KEY=own-key:" + base64.StdEncoding.EncodeToString(make([]byte, 32)),
		},
		LogPath:  filepath.Join(t.TempDir(), "minio.log"),
		ReadyURL: "http://" + address + "/minio/health/cluster",
	}
	t.Cleanup(process.Kill)
	if err := process.Restart(t.Context()); err != nil {
		t.Fatal(err)
	}
	return &localcluster.ExternalStore{Endpoint: "http://" + address, AccessKeyID: "test-access-key", Secret: secret}
}

// startMinIO runs MinIO on dataDirectory, and returns a probed client with an empty bucket.
func startMinIO(t *testing.T, dataDirectory string) storetest.Session {
	return connectToMinIO(t, startMinIOServer(t, dataDirectory))
}

func connectToMinIO(t *testing.T, external *localcluster.ExternalStore) storetest.Session {
	client := storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret)
	s := storetest.Session{T: t, Backend: client, Bucket: "data", Name: "minio"}
	s.ExpectError("CreateBucket", client.CreateBucket(t.Context(), s.Bucket), nil)
	_, err := store.Probe(t.Context(), client, s.Path("control/"))
	s.ExpectError("Probe", err, nil)
	return s
}

// currentReader lists as a worker does.
type currentReader struct{ object.Reader }

func (r currentReader) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	return store.ListCurrent(ctx, request, r.Reader.List)
}

func TestListingsOnMinIOAreComplete(t *testing.T) {
	s, random := startMinIO(t, t.TempDir()), rand.New(rand.NewPCG(1, 2))
	var keys []string
	for _, directory := range []string{"t/", "t/train/", "t/train-labels/", "t/train.old/", "t/train0/", "t/val/", "t/val/a/", "t/val/a-b/"} {
		for index := range 3 + random.IntN(30) {
			keys = append(keys, fmt.Sprintf("%sf%d", directory, index))
		}
	}
	for index := range 25 {
		keys = append(keys, fmt.Sprintf("t/part=%d/", index), fmt.Sprintf("t/part=%d/f", index), fmt.Sprintf("t/val-%d", index))
	}
	slices.Sort(keys)
	for _, key := range keys {
		s.Put(key, "")
	}
	for range 150 {
		prefix, delimiter := []string{"t/", "t/", "t/tr", "t/val/"}[random.IntN(4)], []string{"", "", "/", "/", "-"}[random.IntN(5)]
		request := object.ListRequest{Prefix: s.Path(prefix), Delimiter: delimiter, MaxKeys: []int{1, 2, 3, 7, 40, 1000}[random.IntN(6)]}
		if random.IntN(4) > 0 {
			if key := keys[random.IntN(len(keys))]; strings.HasPrefix(key, prefix) {
				request.StartAfter = key
			}
		}
		var expected, listed []string
		for _, name := range keys {
			suffix, isUnderPrefix := strings.CutPrefix(name, prefix)
			if before, _, ok := strings.Cut(suffix, delimiter); ok && delimiter != "" {
				name = prefix + before + delimiter
			}
			if isUnderPrefix && name > request.StartAfter {
				expected = append(expected, name)
			}
		}
		for entry, err := range store.ListAll(t.Context(), currentReader{s.Backend}, request) {
			if err != nil {
				t.Fatalf("%+v: %v", request, err)
			}
			listed = append(listed, entry.Key)
		}
		if expected = slices.Compact(expected); !slices.Equal(listed, expected) {
			missing := slices.DeleteFunc(slices.Clone(expected), func(name string) bool { return slices.Contains(listed, name) })
			t.Errorf("%+v listed %d names, expected %d; missing: %q", request, len(listed), len(expected), missing)
		}
	}
}

// MinIO deletes an object and then its empty parents, so such a directory exists for a moment.
func TestDirectoryWithoutObjectsIsNotListedOnMinIO(t *testing.T) {
	dataDirectory := t.TempDir()
	s := startMinIO(t, dataDirectory)
	s.Put("t/full/file", "")
	if err := os.MkdirAll(filepath.Join(dataDirectory, s.Bucket, "t/empty/deleted"), 0o755); err != nil {
		t.Fatal(err)
	}
	s.ExpectNames(s.NewListRequest("t/", "/"), "t/full/")
}

// A split key of read-ahead, like a client's start-after, can have segments that MinIO allows in no key.
func TestListingOnMinIOStartsAtAnyPosition(t *testing.T) {
	s, random := startMinIO(t, t.TempDir()), rand.New(rand.NewPCG(3, 4))
	keys := []string{"-", ".a", "0", "d/ x", "d/-", "d/-a", "d/.-", "d/..a", "d/.0", "d/.a/f", "d/0", "d/1/-", "d/1/0/f", "d/1/f", "d/z", "e"}
	for _, key := range keys {
		s.Put(key, "")
	}
	segments := []string{"", "", ".", "..", " .", ". ", "d", "1", "0", "\x00", strings.Repeat("1", 300)}
	for range 300 {
		startAfter := []string{"", "d/", "d/1/"}[random.IntN(3)] + segments[random.IntN(len(segments))]
		for range random.IntN(3) {
			startAfter += "/" + segments[random.IntN(len(segments))]
		}
		request := object.ListRequest{Prefix: s.Path([]string{"", "d", "d/"}[random.IntN(3)]), StartAfter: startAfter, MaxKeys: 1000}
		expected := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
			return key <= startAfter || !strings.HasPrefix(key, request.Prefix.Key())
		})
		var listed []string
		for entry, err := range store.ListAll(t.Context(), currentReader{s.Backend}, request) {
			if err != nil {
				t.Errorf("LIST of %q after %q: %v", request.Prefix, startAfter, err)
			}
			listed = append(listed, entry.Key)
		}
		if !slices.Equal(listed, expected) {
			t.Errorf("LIST of %q after %q returned %q, expected %q", request.Prefix, startAfter, listed, expected)
		}
	}
}

func TestWriteThatHidesKeysOnMinIOIsRefused(t *testing.T) {
	s := startMinIO(t, t.TempDir())
	keys := []string{"d/directory/", "d/directory/part", "d/empty/", "d/empty", "d/out", "d/out/", "d/out-1/part"}
	for _, key := range keys {
		s.Put(key, "")
	}
	for key, code := range map[string]string{
		"d/out/part": "ObjectParentIsFile", "d/out/a/b": "ObjectParentIsFile",
		"d/directory": "ExistingObjectIsDirectory", "d": "ExistingObjectIsDirectory",
	} {
		_, putErr := s.TryPut(key, "", object.WriteConditions{})
		_, copyErr := s.Backend.Copy(t.Context(), s.Path(key), object.CopySource{Path: s.Path("d/out")}, object.CopyOptions{})
		_, completeErr := s.TryComplete(s.UploadParts(key, "content"), object.WriteConditions{})
		for name, err := range map[string]error{"PUT": putErr, "copy": copyErr, "Complete": completeErr} {
			if err == nil || object.ToError(err).Code != code {
				t.Errorf("%s of %q returned %v, expected %s", name, key, err, code)
			}
		}
	}
	s.ExpectNames(s.NewListRequest("d", ""), slices.Sorted(slices.Values(keys))...)
}

func TestWriteUnderDeleteMarkerOnMinIOIsRefused(t *testing.T) {
	external := startMinIOServer(t, t.TempDir())
	s := connectToMinIO(t, external)
	_, err := s3.New(s3.Options{
		BaseEndpoint: &external.Endpoint, Region: "us-east-1", UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(external.AccessKeyID, external.Secret, ""),
	}).PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: &s.Bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	s.ExpectError("PutBucketVersioning", err, nil)
	s.Put("d/out", "")
	s.ExpectError("DELETE", s.Backend.Delete(t.Context(), s.Path("d/out"), object.MutationOptions{}), nil)
	if _, err := s.TryPut("d/out/part", "", object.WriteConditions{}); err == nil || object.ToError(err).Code != "ObjectParentIsFile" {
		t.Errorf("PUT under a delete marker returned %v, expected ObjectParentIsFile", err)
	}
	s.Put("d/out", "")
	s.Put("d/other/part", "")
	s.ExpectNames(s.NewListRequest("d/", ""), "d/other/part", "d/out")
}

func TestOverwriteOfHiddenKeyOnMinIOIsAccepted(t *testing.T) {
	external := startMinIOServer(t, t.TempDir())
	s := connectToMinIO(t, external)
	direct := storetest.Session{T: t, Backend: storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret), Bucket: s.Bucket, Name: "direct"}
	direct.Put("d/out", "")
	direct.Put("d/out/part", "old")
	_, err := s.TryPut("d/out/part", "new", object.WriteConditions{IfNoneMatch: "*"})
	s.ExpectError("PUT with If-None-Match", err, object.ErrPreconditionFailed)
	s.Put("d/out/part", "new")
	s.ExpectContent("d/out/part", "new")
}

func TestProbeFindsThatPutBlocksReadsOnMinIO(t *testing.T) {
	s := startMinIO(t, t.TempDir())
	if capabilities, err := store.Probe(t.Context(), s.Backend.(*store.Client), s.Path("control/")); err != nil || !capabilities.BlocksReadsDuringPut {
		t.Errorf("Probe returned %+v, %v, expected BlocksReadsDuringPut", capabilities, err)
	}
}

func TestAliasOfKeyOnMinIOIsRefused(t *testing.T) {
	s := startMinIO(t, t.TempDir())
	s.Put("d/a", "content")
	s.Put("d/b/", "")
	expectRefusedKeys(s, "/d/a", "d/b__XLDIR__", "d/b__XLDIR__/c")
	s.ExpectNames(s.NewListRequest("d/", ""), "d/a", "d/b/")
}

// The key is written directly, because a worker would refuse it.
func TestKeyThatMinIODoesNotListIsReadable(t *testing.T) {
	t.Parallel()
	external := startMinIOServer(t, t.TempDir())
	dial := func(endpoint string) storetest.Session {
		backend := storetest.Dial(t, endpoint, external.AccessKeyID, external.Secret)
		return storetest.Session{T: t, Backend: backend, Bucket: localcluster.DefaultBucket, Name: endpoint}
	}
	direct := dial(external.Endpoint)
	for _, bucket := range []string{direct.Bucket, localcluster.ControlBucket} {
		direct.ExpectError("CreateBucket", direct.Backend.CreateBucket(t.Context(), bucket), nil)
	}
	cluster := clustertest.Start(t, localcluster.Options{ExternalStore: external, WorkerCount: 1})
	cached := dial(cluster.Workers[0].S3Endpoint)
	cached.Put("d/out", "")
	cached.ExpectAbsent("d/out/part")
	direct.Put("d/out/part", "content")
	clustertest.RunCommand(t, cluster, "sync", "s3://"+string(direct.Path("d/out/part")))
	for range 3 {
		cached.List(cached.NewListRequest("d/", ""))
		cached.ExpectContent("d/out/part", "content")
	}
}

func TestClusterOnMinIO(t *testing.T) {
	t.Parallel()
	external := startMinIOServer(t, t.TempDir())
	client := storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret)
	direct := storetest.Session{T: t, Backend: client, Bucket: localcluster.DefaultBucket, Name: "minio"}
	for _, bucket := range []string{direct.Bucket, localcluster.ControlBucket} {
		direct.ExpectError("CreateBucket", client.CreateBucket(t.Context(), bucket), nil)
	}
	cluster := clustertest.Start(t, localcluster.Options{
		ExternalStore: external, WorkerCount: 1,
		ConfigureWorker: func(_ *localcluster.Cluster, worker *localcluster.Worker) {
			worker.Arguments = append(worker.Arguments, "--allow-unconditional-writes")
		},
	})
	t.Run("CopiedMarkerKeepsItsStorageClass", func(t *testing.T) {
		_, direct := dialSessions(t, cluster)
		options := object.PutOptions{Properties: object.Properties{StorageClass: "REDUCED_REDUNDANCY"}}
		for _, name := range []string{"part", "_SUCCESS"} {
			direct.ExpectError("Put", uploadFunctions["put"](direct, "tree/"+name, options), nil)
		}
		clustertest.RunCommand(t, cluster, "cp", "-r", "s3://"+string(direct.Path("tree/")), "s3://"+string(direct.Path("copy/")))
		for _, name := range []string{"part", "_SUCCESS"} {
			expectProperties(direct, "copy/"+name, options.Properties)
		}
	})
	t.Run("KeyUnderObjectIsListedAsByTheStore", func(t *testing.T) {
		cached, direct := dialSessions(t, cluster)
		direct.Put("d/out", "") // Without a probe, the store's client does not refuse such keys.
		direct.Put("d/out/part", "content")
		t.Run("KnownIssueListingOmitsAKey", func(t *testing.T) {
			entries, err := cached.TryList(cached.NewListRequest("d/", ""))
			knownissue.Check(t, err != nil || len(entries) == 2, "a listing has every key, or fails")
		})
		for _, s := range []storetest.Session{direct, cached} {
			s.ExpectNames(s.NewListRequest("d/", ""), "d/out")
			s.ExpectContent("d/out/part", "content")
		}
	})
	t.Run("PropertiesAreKept", func(t *testing.T) { checkPropertiesAreKept(t, cluster, testProperties) })
	t.Run("MoveKeepsObjectLockOrIsRefused", func(t *testing.T) { checkMoveKeepsLock(t, cluster, external.Endpoint) })
	t.Run("AppendLeavesObjectLockAsTheStore", func(t *testing.T) { checkAppendLeavesLockAsTheStore(t, cluster) })
	t.Run("ChecksumsAreThoseOfTheStore", func(t *testing.T) { checkChecksums(t, cluster, false) })
	t.Run("ReadOptionsAreThoseOfTheStore", func(t *testing.T) { checkReadOptions(t, cluster, external.AccessKeyID, nil) })
	t.Run("VersionsNeedAnUnversionedBucket", func(t *testing.T) {
		checkNullVersion(t, cluster, func() {
			_, err := newSDKClient(cluster, external.Endpoint).PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
				Bucket: &cluster.Bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
			})
			clustertest.RequireNoError(t, err)
		})
	})
}

func TestUploadListingOnMinIOStaysInItsBucket(t *testing.T) {
	t.Parallel()
	external := startMinIOServer(t, t.TempDir())
	direct := storetest.Dial(t, external.Endpoint, external.AccessKeyID, external.Secret)
	for _, bucket := range []string{localcluster.DefaultBucket, localcluster.ControlBucket, "payroll"} {
		clustertest.RequireNoError(t, direct.CreateBucket(t.Context(), bucket))
	}
	expected := []object.Path{"sample/.hidden", "sample/a", "sample/a/b", "sample/shared"}
	for _, path := range append([]object.Path{"payroll/dismissals", "payroll/shared"}, expected...) {
		_, err := direct.CreateUpload(t.Context(), path, object.PutOptions{})
		clustertest.RequireNoError(t, err)
	}
	cluster := clustertest.Start(t, localcluster.Options{ExternalStore: external, WorkerCount: 1})
	uploads, err := clustertest.DialWorker(t, cluster.Workers[0], cluster.AccessKeyID, cluster.Secret).ListUploads(t.Context(), "sample/")
	var paths []object.Path
	for _, upload := range uploads {
		paths = append(paths, upload.Path)
	}
	if slices.Sort(paths); err != nil || !slices.Equal(paths, expected) {
		t.Errorf("ListUploads returned %q and %v, expected %q", paths, err, expected)
	}
}
