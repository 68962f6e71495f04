package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// newOutdatedVersionCases starts a gateway, and returns each case for it and for a worker.
func newOutdatedVersionCases(t *testing.T, cluster *localcluster.Cluster) (cases []testCase) {
	for name, endpoint := range map[string]string{"Worker": cluster.Workers[0].S3Endpoint, "Gateway": "http://" + clustertest.StartGateway(t, cluster)} {
		addCase := func(caseName string, check func(f *fixture, client storetest.Session)) {
			cases = append(cases, testCase{"Outdated/" + name + "/" + caseName, func(f *fixture) {
				check(f, dialAsClient(f, name, endpoint))
			}})
		}
		addCase("RangesDoNotMix", checkRangesDoNotMix)
		addCase("RangeWithListedSize", checkRangeWithListedSize)
		addCase("PartCopyAfterNewListing", checkPartCopyAfterNewListing)
		addCase("MoveKeepsUnreadVersion", checkMoveKeepsUnreadVersion)
		addCase("PartCopyOfOutdatedVersion", checkPartCopyOfOutdatedVersion)
		addCase("PartCopyWithOutdatedMetadata", checkPartCopyWithOutdatedMetadata)
		addCase("PartCopyWithListedSize", checkPartCopyWithListedSize)
		addCase("PartCopyOfRestoredVersion", checkPartCopyOfRestoredVersion)
		addCase("RejectedCopySyncsSource", checkRejectedCopySyncsSource)
		addCase("OtherRequestsKeepTheRecord", checkOtherRequestsKeepTheRecord)
		addCase("DeleteAfterNotModified", checkDeleteAfterNotModified)
		addCase("DeleteAfterCachedAbsence", checkDeleteAfterCachedAbsence)
		addCase("DeleteIsNoLookup", checkDeleteIsNoLookup)
		addCase("MoveKeepsUnlistedFiles", checkMoveKeepsUnlistedFiles)
		addCase("OtherEndpoint", checkOtherEndpoint)
		addCase("WriteThroughRefusesNothing", checkWriteThroughRefusesNothing)
	}
	return append(cases, testCase{"Outdated/RefusedKeyFailsDeleteObjects", checkRefusedKeyFailsDeleteObjects})
}

// dialAsClient returns a session whose requests all have the User-Agent name. The store client sends two by itself.
func dialAsClient(f *fixture, name, endpoint string) storetest.Session {
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(endpoint)))
	proxy.Transport = new(http.Transport)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Set("User-Agent", name)
		proxy.ServeHTTP(writer, request)
	}))
	f.T.Cleanup(server.Close)
	client := f.workers[0]
	client.Name, client.Backend = name, storetest.Dial(f.T, server.URL, f.cluster.AccessKeyID, f.cluster.Secret)
	return client
}

// tryReadByte returns the ETag of the version that a ranged GET at offset returns.
func tryReadByte(client storetest.Session, key string, offset int64) (object.ETag, error) {
	result, _, err := client.TryGet(key, object.GetOptions{Range: object.Range{IsSet: true, Offset: offset, Length: 1}})
	return result.ETag, err
}

func expectByteOfVersion(client storetest.Session, key string, offset int64, expected object.ETag) {
	client.T.Helper()
	if actual, err := tryReadByte(client, key, offset); err != nil || actual != expected {
		client.T.Fatalf("%s: GET %s at offset %d returns ETag %q, %v; expected %q", client.Name, key, offset, actual, err, expected)
	}
}

func checkRangesDoNotMix(f *fixture, client storetest.Session) {
	const cachedOffset, coldOffset = 30 << 20, 10 << 20
	previous := f.addDataset("prefix=big,count=1,size=36MiB,seed=1").Fingerprint(0).ETag
	expectByteOfVersion(f.workers[1], "big0", cachedOffset, previous)
	current := f.store.Put("big0", generateContent(2, 31<<20))
	expectByteOfVersion(client, "big0", cachedOffset, previous)
	_, err := tryReadByte(client, "big0", coldOffset)
	client.ExpectError("the range after an outdated one", err, object.ErrPreconditionFailed)
	expectByteOfVersion(dialAsClient(f, "other", f.cluster.Workers[2].S3Endpoint), "big0", coldOffset, current)
	expectByteOfVersion(client, "big0", cachedOffset, current)
	expectByteOfVersion(client, "big0", coldOffset, current)
}

// checkRangeWithListedSize reads a file as pyarrow reads those of a directory.
func checkRangeWithListedSize(f *fixture, client storetest.Session) {
	readListedSize := func(listedSize int64) (object.ETag, error) {
		result, _, err := client.TryGet("d/0", object.GetOptions{Range: object.Range{IsSet: true, Length: listedSize}})
		return result.ETag, err
	}
	f.addDataset("prefix=d/,count=1,size=100")
	listedSize := client.List(client.NewListRequest("d/", "/"))[0].Size
	current := f.store.Put("d/0", generateContent(1, 150))
	for range 2 {
		_, err := readListedSize(listedSize)
		client.ExpectError("a range with an outdated size", err, object.ErrPreconditionFailed)
	}
	listedSize = client.List(client.NewListRequest("d/", "/"))[0].Size
	if etag, err := readListedSize(listedSize); err != nil || etag != current || listedSize != 150 {
		f.T.Fatalf("the next read of %d bytes returns ETag %q, %v; expected 150 bytes of %q", listedSize, etag, err, current)
	}
	_, err := readListedSize(100)
	client.ExpectError("the range of a process that still has the first listing", err, object.ErrPreconditionFailed)
	client.Head("d/0")
	_, err = readListedSize(100)
	f.check(err)
}

// checkPartCopyAfterNewListing starts a move over as s3fs does, here at another endpoint than that of the outdated read.
func checkPartCopyAfterNewListing(f *fixture, client storetest.Session) {
	d, content := f.addCachedFiles(), generateContent(1, 150)
	f.store.Put("d/0", content)
	expectObject(dialAsClient(f, client.Name, f.cluster.Workers[1].S3Endpoint), d, 0)
	f.syncPrefix("d/")
	f.check(tryCopyStart(f, client, "d/0", client.List(client.NewListRequest("d/", "/"))[0].Size, object.ReadConditions{}))
	client.Delete("d/0")
	f.store.ExpectContent("copy", content)
}

func checkMoveKeepsUnreadVersion(f *fixture, client storetest.Session) {
	d := f.addCachedFiles()
	f.store.Put("d/0", "unread")
	expectObject(client, d, 0)
	client.ExpectError("DELETE after an outdated GET", client.TryDelete("d/0", unconditional), object.ErrPreconditionFailed)
	client.Head("d/0") // as rclone does before its retry
	client.ExpectError("the repeated DELETE", client.TryDelete("d/0", unconditional), object.ErrPreconditionFailed)
	client.ExpectContent("d/0", "unread")
	client.Delete("d/0")
	f.store.ExpectAbsent("d/0")
}

// checkMoveKeepsUnlistedFiles lists in small pages once to copy and again to delete, as `aws s3 sync` and `aws s3 rm` do.
func checkMoveKeepsUnlistedFiles(f *fixture, client storetest.Session) {
	f.addDataset("prefix=d/,count=5,size=100")
	request := client.NewListRequest("d/", "")
	request.MaxKeys = 2
	client.List(request)
	addedKeys := []string{"d/1-added", "d/added"}
	for _, key := range addedKeys {
		f.store.Put(key, "unread")
	}
	if entries := client.List(request); len(entries) != 5 {
		f.T.Fatalf("the repeated listing has %d entries, expected the 5 cached ones", len(entries))
	}
	f.syncPrefix("d/")
	for _, entry := range client.List(request) {
		if slices.Contains(addedKeys, entry.Key) {
			client.ExpectError("DELETE of the omitted "+entry.Key, client.TryDelete(entry.Key, unconditional), object.ErrPreconditionFailed)
		} else {
			client.Delete(entry.Key)
		}
	}
	for _, key := range addedKeys {
		client.ExpectContent(key, "unread")
		client.Delete(key)
	}
}

func checkWriteThroughRefusesNothing(f *fixture, client storetest.Session) {
	for _, key := range getKeys(f.addCachedFiles()) { // Every worker is likely to own one.
		for offset := range int64(3) {
			expectByteOfVersion(client, key, offset, f.native.Put(key, generateContent(uint64(offset), 100)))
		}
		f.native.Put(key, "last")
		client.Delete(key)
		f.store.ExpectAbsent(key)
	}
}

// tryCopyStart copies the first length bytes of source to "copy" in a multipart upload.
func tryCopyStart(f *fixture, client storetest.Session, source string, length int64, conditions object.ReadConditions) (err error) {
	upload, part := object.Upload{Path: client.Path("copy")}, object.Part{Number: 1}
	upload.ID, err = client.Backend.CreateUpload(f.ctx, upload.Path, object.PutOptions{})
	f.check(err)
	part.Fingerprint, err = client.Backend.UploadPartCopy(f.ctx, upload, part.Number, object.CopySource{
		Path: client.Path(source), Conditions: conditions, Range: object.Range{IsSet: true, Length: length},
	})
	if err == nil {
		_, err = client.Backend.CompleteUpload(f.ctx, upload, []object.Part{part}, object.MutationOptions{Conditions: unconditional})
	}
	return err
}

// checkPartCopyOfOutdatedVersion moves a file as s3fs, s3cmd and rclone do.
func checkPartCopyOfOutdatedVersion(f *fixture, client storetest.Session) {
	f.addCachedFiles()
	content := generateContent(1, 150)
	f.store.Put("d/0", content)
	err := tryCopyStart(f, client, "d/0", client.Head("d/0").Size, object.ReadConditions{})
	client.ExpectError("a copy with an outdated size", err, object.ErrPreconditionFailed)
	f.store.ExpectAbsent("copy")
	f.check(tryCopyStart(f, client, "d/0", client.Head("d/0").Size, object.ReadConditions{}))
	client.Delete("d/0")
	f.store.ExpectContent("copy", content)
}

// checkPartCopyWithOutdatedMetadata copies a file as the AWS CLI does.
func checkPartCopyWithOutdatedMetadata(f *fixture, client storetest.Session) {
	f.store.Put("d/0", "content")
	time.Sleep(3 * time.Second) // The cache does not keep the attributes of a version that is under 2 s old.
	f.native.Head("d/0")
	f.store.PutWithAttributes("d/0", "content", "x-amz-meta-label: new\r\n")
	served := client.Head("d/0")
	conditions := object.ReadConditions{IfMatch: served.ETag.Quoted()}
	client.ExpectError("a copy with outdated metadata", tryCopyStart(f, client, "d/0", served.Size, conditions), object.ErrPreconditionFailed)
	if label := client.Head("d/0").Attributes.Get("x-amz-meta-label"); label != "new" {
		f.T.Fatalf("the label after the refusal is %q, expected \"new\"", label)
	}
	f.check(tryCopyStart(f, client, "d/0", served.Size, conditions))
}

// checkPartCopyWithListedSize copies a file as a recursive move does.
func checkPartCopyWithListedSize(f *fixture, client storetest.Session) {
	f.addDataset("prefix=d/,count=1,size=100")
	listedSize := client.List(client.NewListRequest("d/", "/"))[0].Size
	f.store.Put("d/0", generateContent(1, 150))
	client.ExpectError("a copy with an outdated size", tryCopyStart(f, client, "d/0", listedSize, object.ReadConditions{}), object.ErrPreconditionFailed)
	f.store.ExpectAbsent("copy")
	f.check(tryCopyStart(f, client, "d/0", client.List(client.NewListRequest("d/", "/"))[0].Size, object.ReadConditions{}))
	f.native.Put("d/0", "written through")
	client.ExpectError("a copy of the start without a condition", tryCopyStart(f, client, "d/0", 7, object.ReadConditions{}), object.ErrPreconditionFailed)
	f.check(tryCopyStart(f, client, "d/0", 7, object.ReadConditions{IfMatch: client.Head("d/0").ETag.Quoted()}))
	f.store.ExpectContent("copy", "written")
}

// checkPartCopyOfRestoredVersion has the size of the version in between from a listing of which the endpoint has no record.
func checkPartCopyOfRestoredVersion(f *fixture, client storetest.Session) {
	content := generateContent(1, 150)
	f.native.Put("d/0", content)
	f.store.Put("d/0", generateContent(2, 100))
	time.Sleep(3 * time.Second) // The owner allows for a clock that is 2 s behind the store's.
	f.store.Put("d/0", content)
	client.ExpectError("a copy with an outdated size", tryCopyStart(f, client, "d/0", 100, object.ReadConditions{}), object.ErrPreconditionFailed)
	f.store.ExpectAbsent("copy")
}

func checkRejectedCopySyncsSource(f *fixture, client storetest.Session) {
	cached := f.addCachedFiles().Fingerprint(0)
	current := f.store.Put("d/0", generateContent(1, 150))
	source := object.CopySource{Path: client.Path("d/0"), Conditions: object.ReadConditions{IfMatch: cached.ETag.Quoted()}}
	_, err := client.Backend.Copy(f.ctx, client.Path("copy"), source, object.CopyOptions{})
	client.ExpectError("a copy of the cached version", err, object.ErrPreconditionFailed)
	f.expectVersion("d/0", current)
}

func checkOtherRequestsKeepTheRecord(f *fixture, client storetest.Session) {
	previous := f.addCachedFiles().Fingerprint(0).ETag
	f.store.Put("d/0", generateContent(1, 100))
	expectByteOfVersion(client, "d/0", 0, previous)
	_, err := client.Backend.Copy(f.ctx, client.Path("copy"), object.CopySource{Path: client.Path("d/0")}, object.CopyOptions{})
	f.check(err)
	_, err = client.TryPut("d/0", "rejected", object.WriteConditions{IfNoneMatch: "*"})
	client.ExpectError("a PUT of an existing key", err, object.ErrPreconditionFailed)
	_, err = tryReadByte(client, "d/0", 1)
	client.ExpectError("the range after an outdated one", err, object.ErrPreconditionFailed)
}

func checkDeleteAfterNotModified(f *fixture, client storetest.Session) {
	previous := f.addDataset("prefix=d/,count=1,size=100").Fingerprint(0).ETag
	f.native.Head("d/0")
	_, _, err := f.native.TryGet("d/0", object.GetOptions{})
	f.check(err)
	f.store.Put("d/0", "unread")
	_, _, err = client.TryGet("d/0", object.GetOptions{Conditions: object.ReadConditions{IfNoneMatch: previous.Quoted()}})
	client.ExpectError("a conditional GET", err, object.ErrNotModified)
	client.ExpectError("DELETE after an outdated 304", client.TryDelete("d/0", unconditional), object.ErrPreconditionFailed)
	f.store.ExpectContent("d/0", "unread")
}

func checkDeleteAfterCachedAbsence(f *fixture, client storetest.Session) {
	d := f.addCachedFiles()
	f.store.Put("d/0", "unread")
	expectObject(client, d, 0)
	f.syncPath("d/0")
	fault := f.inject(emulator.Fault{Kind: emulator.FaultError, Status: 404, Code: "NoSuchKey"}, "HeadObject", "GetObject")
	f.native.ExpectAbsent("d/0") // as between a direct DELETE and a direct PUT
	fault.Remove()
	client.ExpectError("DELETE after an outdated GET", client.TryDelete("d/0", unconditional), object.ErrPreconditionFailed)
	f.store.ExpectContent("d/0", "unread")
}

func checkDeleteIsNoLookup(f *fixture, client storetest.Session) {
	f.native.Put("d/0", "first")
	client.ExpectContent("d/0", "first")
	f.native.Delete("d/0")
	client.Delete("d/0")
	client.ExpectNames(client.NewListRequest("d/", "/"))
	f.store.Put("d/0", "second")
	client.ExpectContent("d/0", "second")
}

// checkOtherEndpoint sends a client's second request to another endpoint, as a load balancer does.
func checkOtherEndpoint(f *fixture, client storetest.Session) {
	d, second := f.addCachedFiles(), dialAsClient(f, client.Name, f.cluster.Workers[1].S3Endpoint)
	for index, key := range getKeys(d) { // Every worker is likely to own one.
		current := f.store.Put(key, generateContent(1, 150))
		expectByteOfVersion(client, key, 0, d.Fingerprint(int64(index)).ETag)
		f.syncPath(key)
		_, err := tryReadByte(second, key, 1)
		second.ExpectError("the range after an outdated one", err, object.ErrPreconditionFailed)
		second.ExpectError("DELETE after an outdated range", second.TryDelete(key, unconditional), object.ErrPreconditionFailed)
		second.ExpectError("the repeated DELETE", second.TryDelete(key, unconditional), object.ErrPreconditionFailed)
		expectByteOfVersion(second, key, 0, current)
		second.Delete(key)
	}
}

func checkRefusedKeyFailsDeleteObjects(f *fixture) {
	f.addCachedFiles()
	f.store.Put("d/0", "unread")
	sdk := s3.New(s3.Options{
		BaseEndpoint: new(f.cluster.Workers[0].S3Endpoint), UsePathStyle: true, Region: localcluster.Region,
		Credentials: credentials.NewStaticCredentialsProvider(f.cluster.AccessKeyID, f.cluster.Secret, ""),
	})
	_, err := sdk.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: &f.store.Bucket, Key: new("d/0")})
	f.check(err)
	input := &s3.DeleteObjectsInput{Bucket: &f.store.Bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("d/1")}, {Key: new("d/0")}}}}
	for attempt := range 2 {
		if _, err := sdk.DeleteObjects(f.ctx, input); err == nil || !strings.Contains(err.Error(), "StatusCode: 412") {
			f.T.Fatalf("DeleteObjects %d after an outdated HEAD returned %v, expected status 412", attempt, err)
		}
	}
	if !f.store.Head("d/0").Exists() || !f.store.Head("d/1").Exists() {
		f.T.Fatal("the refused DeleteObjects has deleted a key")
	}
	read, err := sdk.GetObject(f.ctx, &s3.GetObjectInput{Bucket: &f.store.Bucket, Key: new("d/0")})
	f.check(err)
	f.check(read.Body.Close())
	_, err = sdk.DeleteObjects(f.ctx, input)
	f.check(err)
	f.store.ExpectAbsent("d/0")
	f.store.ExpectAbsent("d/1")
}

// checkOutdatedReadAcrossRestart restarts a client's endpoint, which is the owner of some of its paths.
func checkOutdatedReadAcrossRestart(f *fixture) {
	defer f.restoreCluster()
	d, worker := f.addCachedFiles(), f.findOwner("d/0")
	reader, mover := dialAsClient(f, "reader", worker.S3Endpoint), dialAsClient(f, "mover", worker.S3Endpoint)
	for index, key := range getKeys(d) {
		f.store.Put(key, generateContent(1, 150))
		expectObject(mover, d, int64(index))
		expectByteOfVersion(reader, key, 0, d.Fingerprint(int64(index)).ETag)
	}
	time.Sleep(time.Second) // The record of a whole GET reaches the next owner after the response.
	worker.Kill()
	f.restoreCluster()
	f.syncPrefix("d/")
	for _, key := range getKeys(d) {
		_, err := tryReadByte(reader, key, 1)
		reader.ExpectError("the range of "+key+" after an outdated one", err, object.ErrPreconditionFailed)
		mover.ExpectError("DELETE of "+key+" after an outdated GET", mover.TryDelete(key, unconditional), object.ErrPreconditionFailed)
		expectByteOfVersion(reader, key, 0, f.store.Head(key).ETag)
		expectByteOfVersion(mover, key, 0, f.store.Head(key).ETag)
		mover.Delete(key)
	}
}
