package s3server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

func TestReads(t *testing.T) {
	backend := &recordingBackend{}
	server := startServer(t, Config{Backend: backend})
	const lastModified = "Tue, 14 Nov 2023 22:13:20 GMT"
	etag := testInfo.ETag.Quoted()
	for _, test := range []struct {
		query    string
		headers  []string
		body     string
		expected []string
	}{
		{"", nil, "0123456789", []string{"status 200", "Content-Length: 10", "Etag: " + etag, "Last-Modified: " + lastModified, "X-Amz-Meta-A: b", "Date: "}},
		{"?versionId=null&x-id=GetObject", []string{"Range: bytes=8-99"}, "89", []string{"status 206", "Content-Range: bytes 8-9/10"}},
		{"", []string{"Range: bytes=10-"}, "", []string{"status 416"}},
		{"", []string{"Range: bytes=-2", "If-Range: " + etag}, "89", []string{"status 206"}},
		{"", []string{"Range: bytes=-2", `If-Range: "other"`}, "0123456789", []string{"status 200"}},
		{"", []string{`If-None-Match: "other"`, "If-None-Match: " + etag}, "", []string{"status 304", "Etag: " + etag}},
		{"", []string{"If-Modified-Since: " + lastModified}, "", []string{"status 304", "Cache-Control: max-age=1", "Expires: 0", "!X-Amz-Meta-A"}},
		{"", []string{`If-None-Match: "other", W/` + etag}, "", []string{"status 304"}},
		{"", []string{"If-Match: W/" + etag}, "", []string{"status 412"}},
		{"", []string{"If-Modified-Since: Fri, 01 Jan 2100 00:00:00 GMT"}, "0123456789", []string{"status 200"}},
		{"", []string{"If-Unmodified-Since: Thu, 01 Jan 1970 00:00:00 GMT"}, "", []string{"status 412"}},
		{"?response-content-type=a/b", nil, "0123456789", []string{"Content-Type: a/b", "!text/plain", "X-Amz-Meta-A: b"}},
		{"?response-expires=a%0D%0AInjected:%20b", nil, "", []string{"status 400"}},
	} {
		description := fmt.Sprint(test.query, test.headers)
		expectText(t, "HEAD "+description, server.sendRequest(adminKey, "HEAD /bucket/key"+test.query, "", test.headers...), test.expected...)
		expected := append(test.expected, "body:"+test.body, "error: <nil>")
		expectText(t, "GET "+description, server.sendRequest(adminKey, "GET /bucket/key"+test.query, "", test.headers...), expected...)
	}
	expectText(t, "a HEAD is revalidated before it fails with 412", backend.takeCalls(), "Sync bucket/key")
}

// failingHeadBackend returns the key as the message of an error.
type failingHeadBackend struct{ recordingBackend }

func (b *failingHeadBackend) Head(_ context.Context, path object.Path) (object.Info, error) {
	return object.Info{}, object.ErrVersionChanged.Withf("%s", path.Key())
}

func TestFailedHeadNamesItsCauseInHeaders(t *testing.T) {
	server := startServer(t, Config{Backend: &failingHeadBackend{}})
	for key, expectedMessage := range map[string]string{
		"a%20cause":                      "a cause",
		"a%0D%0AInjected%3A%20%C3%A9%25": "a%0D%0AInjected: %C3%A9%25",
		strings.Repeat("%0A", 1000):      strings.Repeat("%0A", 512) + "\r\n",
	} {
		expectText(t, "HEAD of "+key, server.sendRequest(adminKey, "HEAD /bucket/"+key, ""),
			"status 503", "X-Amz-Error-Code: ServiceUnavailable", "X-Amz-Error-Message: "+expectedMessage, "!\nInjected")
	}
	expectText(t, "unsigned HEAD", server.sendRequest(nil, "HEAD /bucket/key", ""), "X-Amz-Error-Code: AccessDenied", "the request is not signed")
}

func TestUnsupportedRequestsChangeNothing(t *testing.T) {
	backend := &recordingBackend{}
	server := startServer(t, Config{Backend: backend})
	for _, test := range []struct{ requestLine, header, code string }{
		{"PUT /bucket/key?acl", "", "NotImplemented"},
		{"PUT /bucket/key?tagging", "", "NotImplemented"},
		{"PUT /bucket/key?futureSubresource", "", "NotImplemented"},
		{"PUT /bucket/key?partNumber=1", "", "NotImplemented"},
		{"PUT /bucket/key?partNumber=1&uploadId=", "", "NoSuchUpload"},
		{"PUT /bucket/key?partNumber=10001&uploadId=a", "", "InvalidArgument"},
		{"PUT /bucket?versioning", "", "NotImplemented"},
		{"DELETE /bucket?policy", "", "NotImplemented"},
		{"DELETE /bucket/key?tagging", "", "NotImplemented"},
		{"DELETE /bucket/key?versionId=3", "", "NotImplemented"},
		{"DELETE /bucket/key", "x-amz-if-match-size: 1", "NotImplemented"},
		{"DELETE /bucket/key?partNumber=1", "", "NotImplemented"},
		{"PATCH /bucket/key", "", "MethodNotAllowed"},
		{"PUT /bucket/key", "x-amz-server-side-encryption-customer-algorithm: AES256", "NotImplemented"},
		{"PUT /bucket/key?X-Amz-Grant-Read=a", "", "NotImplemented"},
		{"PUT /bucket/key", "x-amz-acl: public-read", "NotImplemented"},
		{"PUT /bucket/key", "x-amz-object-lock-mode: COMPLIANCE", "NotImplemented"},
		{"PUT /bucket/key", "x-amz-write-offset-bytes: 4", "NotImplemented"},
		{"PUT /bucket/key", "x-amz-copy-source: bucket/source?versionId=3", "NotImplemented"},
		{"PUT /bucket/key", "x-amz-copy-source: bucket", "InvalidArgument"},
		{"PUT /bucket/key", "x-amz-checksum-crc32: AAAAAQ==", "BadDigest"},
		{"POST /bucket?delete", "", "MalformedXML"},
		{"PUT /bucket/key?x-amz-copy-source=bucket/a&x-amz-copy-source-if-match=a%0Ab", "", "InvalidArgument"},
		{"GET /bucket?list-type=2&continuation-token=%21", "", "InvalidArgument"},
		{"GET /bucket?max-keys=-1", "", "InvalidArgument"},
	} {
		description := test.requestLine + " " + test.header
		expectText(t, description, server.sendRequest(adminKey, test.requestLine, "content", test.header), "<Code>"+test.code+"</Code>")
		if calls := backend.takeCalls(); calls != "" {
			t.Errorf("%s called %s", description, calls)
		}
	}
}

func TestAuthorization(t *testing.T) {
	backend := &recordingBackend{}
	server := startServer(t, Config{Backend: backend})
	for _, requestLine := range []string{
		"GET /bucket/other", "GET /bucket/read", "HEAD /bucket/rea", "GET /bucket/other?tagging", "GET /bucket/other?uploadId=a", "GET /bucket2/read/a",
		"PUT /bucket/read/a", "DELETE /bucket/read/a", "POST /bucket/read/a?uploads", "PUT /bucket/read/a?uploadId=a&partNumber=1",
		"POST /bucket/read/a?uploadId=a", "DELETE /bucket/read/a?uploadId=a", "GET /bucket", "GET /bucket?list-type=2&prefix=read",
		"GET /bucket?versions", "GET /bucket?uploads", "POST /bucket?sync", "POST /bucket/other?sync", "PUT /bucket", "DELETE /bucket",
		"HEAD /buck", "GET /bucket2?location", "POST /bucket2?delete",
	} {
		expectText(t, requestLine, server.sendRequest(scopedKey, requestLine, ""), "status 403")
	}
	for _, requestLine := range []string{"PUT /bucket/write/a", "PUT /bucket/write/a?uploadId=a&partNumber=1"} {
		expectText(t, requestLine, server.sendRequest(scopedKey, requestLine, "", "x-amz-copy-source: /bucket/other"), "status 403")
	}
	expectText(t, "the granted directory", server.sendRequest(scopedKey, "HEAD /bucket/read", ""), "status 404")
	expectText(t, "unsigned", server.sendRequest(nil, "GET /bucket/read/a", ""), "status 403")
	for _, requestLine := range []string{"GET /bucket/read/a", "GET /bucket?prefix=write/", "HEAD /bucket", "POST /bucket?sync&prefix=read/a"} {
		expectText(t, requestLine, server.sendRequest(scopedKey, requestLine, ""), "status 200")
	}
	expectText(t, "copy", server.sendRequest(scopedKey, "PUT /bucket/write/a", "", "x-amz-copy-source: bucket/read/a%2Bb+c"), "status 200")
	expectText(t, "ListBuckets", server.sendRequest(scopedKey, "GET /", ""), "<Name>bucket<", "!bucket2", "!<Name>buck<")
	const document = "<Delete><Object><Key>read/a</Key></Object><Object><Key>write/&lt;</Key><ETag>e</ETag></Object></Delete>"
	expectText(t, "DeleteObjects", server.sendRequest(scopedKey, "POST /bucket?delete", document),
		"<Error><Key>read/a</Key><Code>AccessDenied", "<Deleted><Key>write/&lt;</Key>")
	if calls, expected := backend.takeCalls(), "SyncPrefix bucket/read/a; Copy bucket/write/a bucket/read/a+b c; Delete bucket/write/< e"; calls != expected {
		t.Errorf("the backend received %q, expected %q", calls, expected)
	}

	anonymous := startServer(t, Config{Backend: backend, AllowAnonymousReads: true})
	expectText(t, "anonymous GET", anonymous.sendRequest(nil, "GET /bucket/a", ""), "status 200")
	expectText(t, "anonymous PUT", anonymous.sendRequest(nil, "PUT /bucket/a", ""), "status 403")
	expectText(t, "anonymous DeleteObjects", anonymous.sendRequest(nil, "POST /bucket?delete", document), "!<Deleted>")
}

func TestListings(t *testing.T) {
	entries := object.Entries{}.Append("a b/", object.Fingerprint{})
	for i := range 999 {
		entries = entries.Append(fmt.Sprintf("k%03d", i), testInfo.Fingerprint)
	}
	backend := &recordingBackend{pages: map[string]object.ListPage{"": {NextToken: "\xff"}, "\xff": {Entries: entries, Count: 1000, NextToken: "end"}}}
	for _, upload := range []object.Upload{{Path: "bucket/d/1", ID: "x"}, {Path: "bucket/a", ID: "2"}, {Path: "bucket/d/2", ID: "y"}, {Path: "bucket/a", ID: "1"}} {
		backend.uploads = append(backend.uploads, object.PendingUpload{Upload: upload})
	}
	server := startServer(t, Config{Backend: backend})
	for query, expected := range map[string][]string{
		"list-type=2": {"<IsTruncated>true", "<KeyCount>0<", "<NextContinuationToken>_w<"},
		"list-type=2&continuation-token=_w&encoding-type=url": {
			"<KeyCount>1000<", "<Key>k998<", "</Contents><CommonPrefixes><Prefix>a%20b/</Prefix></CommonPrefixes></ListBucketResult>",
		},
		"list-type=2&max-keys=0":            {"<IsTruncated>false", "<MaxKeys>0<"},
		"max-keys=5000":                     {"<MaxKeys>1000<", "<NextMarker>k998<", "<Prefix>a b/<"}, // It skips the empty page.
		"versions":                          {"<NextKeyMarker>k998<", "<VersionId>null<"},
		"uploads&delimiter=/&max-uploads=1": {"<IsTruncated>true", "<NextKeyMarker>a</NextKeyMarker><NextUploadIdMarker>1<"},
		"uploads&delimiter=/&max-uploads=2&key-marker=a&upload-id-marker=1": {"<IsTruncated>false", "!<UploadId>1<", "<UploadId>2<", "<Prefix>d/<"},
	} {
		expectText(t, query, server.sendRequest(adminKey, "GET /bucket?"+query, ""), append(expected, "error: <nil>")...)
	}
}

type failingBodyBackend struct{ recordingBackend }

// Get returns the key as the body, followed by an error.
func (*failingBodyBackend) Get(_ context.Context, path object.Path, _ object.GetOptions) (object.GetResult, error) {
	body := io.MultiReader(strings.NewReader(strings.TrimPrefix(path.Key(), "-")), iotest.ErrReader(object.ErrVersionChanged))
	return object.GetResult{Info: testInfo, Length: testInfo.Size, Body: io.NopCloser(body)}, nil
}

func TestFailedBodyIsNeverASuccess(t *testing.T) {
	server := startServer(t, Config{Backend: &failingBodyBackend{}})
	expectText(t, "no bytes", server.sendRequest(adminKey, "GET /bucket/-", ""), "status 503", "<Code>ServiceUnavailable<")
	expectText(t, "some bytes", server.sendRequest(adminKey, "GET /bucket/-0123", ""), "body:0123; error: unexpected EOF")
	expectText(t, "all bytes", server.sendRequest(adminKey, "GET /bucket/-0123456789", ""), "status 503")
	expectText(t, "excess bytes", server.sendRequest(adminKey, "GET /bucket/-0123456789a", ""), "status 500")
}

type slowCopyBackend struct {
	recordingBackend
	results chan error
}

func (b *slowCopyBackend) Copy(context.Context, object.Path, object.CopySource, object.CopyOptions) (object.Fingerprint, error) {
	return testInfo.Fingerprint, <-b.results
}

func TestSlowCopySendsWhitespaceFirst(t *testing.T) {
	backend := &slowCopyBackend{results: make(chan error)}
	server := startServer(t, Config{Backend: backend}, func(server *Server) { server.keepAliveInterval = time.Millisecond })
	for root, result := range map[string]error{"CopyObjectResult": nil, "Error": object.ErrNotFound} {
		response := must.Get(http.DefaultClient.Do(server.newRequest(adminKey, "PUT /bucket/a", "", "x-amz-copy-source: bucket/b")))
		backend.results <- result
		text := string(must.Get(io.ReadAll(response.Body)))
		response.Body.Close()
		if !regexp.MustCompile(`^<\?xml[^>]*>\n +<` + root + `.*</` + root + `>$`).MatchString(text) {
			t.Errorf("received %s and %q, expected whitespace and the element %s", response.Status, text, root)
		}
	}
}

func TestHooks(t *testing.T) {
	server := startServer(t, Config{
		Backend: &recordingBackend{},
		Routes: map[string]http.Handler{"/_test/": http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			response.Header().Set("Method", request.Method)
			response.WriteHeader(http.StatusAccepted)
			must.Get(io.Copy(response, request.Body))
		})},
		BeforeOperation: func(ctx context.Context, operation Operation, path object.Path) error {
			return map[string]error{"drop": ErrDropConnection, "body": ErrErrorInBody, "name": fmt.Errorf("%s %s\x01", operation, GetOperation(ctx))}[path.Key()]
		},
	})
	expectText(t, "route", server.sendRequest(nil, "POST /_test/a", "text"), "status 202", "Method: POST", "body:text;")
	expectText(t, "drop", server.sendRequest(adminKey, "PUT /bucket/drop", "text"), "no response")
	expectText(t, "error in body", server.sendRequest(adminKey, "POST /bucket/body?uploadId=a", ""), "status 200", "?>\n <Error><Code>InternalError<")
	expectText(t, "operation", server.sendRequest(adminKey, "GET /bucket?list-type=2&prefix=name", ""), "ListObjectsV2 ListObjectsV2?<")
}

func TestOverloadIsShedAndCounted(t *testing.T) {
	events := make(chan error)
	server := startServer(t, Config{Backend: &recordingBackend{}, MaxActiveRequests: 1, BeforeOperation: func(ctx context.Context, _ Operation, _ object.Path) error {
		events <- ctx.Err()
		<-ctx.Done()
		events <- ctx.Err()
		return ctx.Err()
	}})
	ctx, disconnect := context.WithCancel(t.Context())
	go http.DefaultClient.Do(server.newRequest(adminKey, "DELETE /bucket/key", "").WithContext(ctx)) //nolint:errcheck // It is cancelled.
	must.Get(0, <-events)
	expectText(t, "second request", server.sendRequest(adminKey, "GET /bucket/key", ""), "status 503", "<Code>SlowDown<")
	disconnect()
	if !errors.Is(<-events, context.Canceled) {
		t.Error("the mutation's context was not cancelled")
	}
	server.Close()
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(server)
	var counts []string
	for _, family := range must.Get(registry.Gather()) {
		for _, metric := range family.Metric {
			if family.GetName() == "ringcache_s3_requests_total" {
				counts = append(counts, fmt.Sprint(metric.Label[0].GetValue(), " ", metric.Label[1].GetValue(), " ", metric.Counter.GetValue()))
			}
		}
	}
	expectText(t, "metrics", strings.Join(counts, ", "), "DeleteObject 5xx 1, Unknown 5xx 1")
}
