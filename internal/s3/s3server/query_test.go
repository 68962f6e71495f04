package s3server

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// QueryStore has the version "old" of every path, and any other with the cached content. It accepts every owner but "other".
func (b argumentBackend) QueryStore(_ context.Context, query object.StoreQuery) (object.StoreAnswer, error) {
	answer, content := object.StoreAnswer{Info: testInfo, IsCurrent: query.VersionID != "old"}, "0123456789"
	if query.VersionID == "old" {
		answer.Info.ETag, content = object.ParseETag("old"), "abcdefghij"
	}
	if answer.Data = []byte(content[query.Offset:][:query.Length]); query.Owner == "other" {
		return answer, object.ErrAccessDenied
	}
	return answer, b.recordCall("QueryStore", query)
}

// cutBackend loses the cached version after four bytes.
type cutBackend struct{ argumentBackend }

func (b cutBackend) OpenVersion(context.Context, object.Path, object.Fingerprint, int64, int64) io.ReadCloser {
	_ = b.recordCall("OpenVersion")
	return io.NopCloser(io.MultiReader(strings.NewReader("0123"), iotest.ErrReader(object.ErrVersionChanged)))
}

func TestReadByVersionIDTakesOnlyTheCurrentVersionFromTheCache(t *testing.T) {
	backend := &recordingBackend{}
	server := startServer(t, Config{Backend: cutBackend{argumentBackend{backend}}})
	expectText(t, "an earlier version", server.sendRequest(scopedKey, "GET /bucket/read/a?versionId=old", "", "range: bytes=1-3"),
		"status 206", "X-Amz-Version-Id: old", `Etag: "old"`, "body:bcd;")
	expectText(t, "its calls", backend.takeCalls(), "QueryStore", "!Sync", "!OpenVersion")
	expectText(t, "the current version, overwritten during the read", server.sendRequest(scopedKey, "GET /bucket/read/a?versionId=new", ""),
		"status 200", "body:0123456789; error: <nil>")
	expectText(t, "its calls", backend.takeCalls(), "OpenVersion; QueryStore", "!Sync")
	for requestLine, status := range map[string]string{
		"GET /bucket/hidden?versionId=old": "403", "HEAD /bucket/hidden?versionId=old": "403", "GET /bucket/hidden?attributes&versionId=old": "403",
		"GET /bucket/read/../hidden?versionId=old": "403", "GET /bucket/read/a?versionId=../../hidden/old": "400", "GET /bucket/read/a?versionId=": "400",
		"DELETE /bucket/write/a?versionId=old": "501", "PUT /bucket/write/a?versionId=null&versionId=old": "501", "GET /bucket/read/a?tagging&versionId=old": "501",
	} {
		expectText(t, requestLine, server.sendRequest(scopedKey, requestLine, ""), "status "+status)
		if calls := backend.takeCalls(); calls != "" {
			t.Errorf("%s called %s", requestLine, calls)
		}
	}
}

// replacedBackend caches an outdated object until a sync. The store has one with parts of 6 and 4 bytes.
type replacedBackend struct {
	argumentBackend
	isSynced chan struct{}
}

func newMultipartInfo(digit string) object.Info {
	return object.Info{Fingerprint: object.Fingerprint{ETag: object.ParseETag(strings.Repeat(digit, 32) + "-2"), Size: 10, LastModified: 1}}
}

func (b replacedBackend) Head(context.Context, object.Path) (object.Info, error) {
	select {
	case <-b.isSynced:
		return newMultipartInfo("2"), nil
	default:
		return newMultipartInfo("1"), nil
	}
}

func (b replacedBackend) Get(ctx context.Context, path object.Path, options object.GetOptions) (object.GetResult, error) {
	result, err := b.argumentBackend.Get(ctx, path, options)
	result.Info, _ = b.Head(ctx, path)
	return result, err
}

func (b replacedBackend) Sync(context.Context, object.Path) error {
	close(b.isSynced)
	return nil
}

func (b replacedBackend) QueryStore(context.Context, object.StoreQuery) (object.StoreAnswer, error) {
	return object.StoreAnswer{Info: newMultipartInfo("2"), Part: object.PartExtent{Offset: 6, Length: 4, PartCount: 2}}, b.recordCall("QueryStore")
}

func TestPartHasTheLayoutAndTheBytesOfOneVersion(t *testing.T) {
	backend := &recordingBackend{}
	server := startServer(t, Config{Backend: replacedBackend{argumentBackend{backend}, make(chan struct{})}})
	for _, expectedCalls := range []string{"QueryStore; QueryStore", ""} {
		expectText(t, "part 2", server.sendRequest(adminKey, "GET /bucket/a?partNumber=2", ""),
			"status 206", `Etag: "2222`, "Content-Range: bytes 6-9/10", "X-Amz-Mp-Parts-Count: 2", "body:6789;")
		if calls := backend.takeCalls(); calls != expectedCalls {
			t.Errorf("the calls are %q, expected %q", calls, expectedCalls)
		}
	}
}

func TestExpectedOwnerIsCheckedOnHitsAndWrites(t *testing.T) {
	backend := &recordingBackend{}
	server := startServer(t, Config{Backend: argumentBackend{backend}})
	const own, other = expectedOwnerHeader + ": own", expectedOwnerHeader + ": other"
	expectText(t, "the first read", server.sendRequest(adminKey, "GET /bucket/a", "", own)+backend.takeCalls(), "status 200", "QueryStore")
	expectText(t, "a strict read", server.sendRequest(adminKey, "GET /bucket/a", "", own, "cache-control: no-cache")+backend.takeCalls(), "QueryStore")
	expectText(t, "another bucket", server.sendRequest(adminKey, "GET /bucket2/a", "", own)+backend.takeCalls(), "QueryStore")
	expectText(t, "a write", server.sendRequest(adminKey, "PUT /bucket/a", "", own)+backend.takeCalls(), "QueryStore", "; Put")
	for _, request := range [][]string{
		{"GET /bucket/a", other}, {"GET /bucket?list-type=2", other}, {"PUT /bucket/a", other}, {"DELETE /bucket/a", other},
		{"PUT /bucket/a", "x-amz-copy-source: bucket2/a", sourceOwnerHeader + ": other"},
	} {
		expectText(t, request[0], server.sendRequest(adminKey, request[0], "", request[1:]...), "status 403")
		if calls := backend.takeCalls(); calls != "" {
			t.Errorf("%q called %s", request, calls)
		}
	}
}

func TestOneReadRenewsAnOwnerUntilItExpires(t *testing.T) {
	var owners ownerTable
	key, start := bucketOwner{"bucket", "own"}, time.Now()
	owners.record(key, true, start)
	for _, step := range []struct {
		age        time.Duration
		isAccepted bool
	}{{ownerLifetime / 4, true}, {ownerLifetime * 3 / 4, false}, {ownerLifetime * 3 / 4, true}, {ownerLifetime, false}} {
		if owners.isAccepted(key, start.Add(step.age)) != step.isAccepted {
			t.Errorf("after %v, isAccepted is %t", step.age, !step.isAccepted)
		}
	}
}
