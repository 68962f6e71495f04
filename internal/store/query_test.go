package store

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestQueryFailsOnAStoreThatIgnoresItsParameter(t *testing.T) {
	const etag = `"0123456789abcdef0123456789abcdef-2"`
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Etag", etag)
		response.Header().Set("Last-Modified", "Tue, 01 Dec 2026 00:00:00 GMT")
		_, _ = response.Write([]byte("<a>current</a>"))
	}))
	defer server.Close()
	client, err := New(t.Context(), Config{Endpoint: server.URL, Region: "us-east-1", AccessKeyID: "id", SecretAccessKey: "secret", IsUnlimited: true, IsSingleAttempt: true})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for query, expected := range map[object.StoreQuery]error{
		{Kind: object.QueryHead, VersionID: "old"}:                                            object.ErrNoSuchVersion,
		{Kind: object.QueryBytes, VersionID: "old", Length: 14, ETag: object.ParseETag(etag)}: object.ErrNoSuchVersion,
		{Kind: object.QueryHead, PartNumber: 2}:                                               object.ErrNotImplemented,
		{Kind: object.QueryAttributes, Names: "ETag"}:                                         object.ErrNotImplemented,
	} {
		query.Path = "bucket/key"
		if _, err := client.QueryStore(t.Context(), query); !errors.Is(err, expected) {
			t.Errorf("%+v returned %v, expected %v", query, err, expected)
		}
	}
}

func TestAttributesWithoutAVersionIDAreConfirmedByAHead(t *testing.T) {
	const requestedETag, otherETag = `"0123456789abcdef0123456789abcdef"`, `"ffffffffffffffffffffffffffffffff"`
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Last-Modified", "Tue, 01 Dec 2026 00:00:00 GMT")
		switch versionID := request.URL.Query().Get("versionId"); {
		case request.Method == http.MethodGet && versionID == "existing":
			fmt.Fprintf(response, "<GetObjectAttributesResponse><ETag>%s</ETag></GetObjectAttributesResponse>", requestedETag)
		case request.Method == http.MethodGet: // The parameter is ignored.
			fmt.Fprintf(response, "<GetObjectAttributesResponse><ETag>%s</ETag></GetObjectAttributesResponse>", otherETag)
		case versionID == "absent":
			response.WriteHeader(http.StatusNotFound)
		default:
			response.Header().Set("Etag", requestedETag)
			response.Header().Set("Content-Length", "1")
			response.Header().Set(object.HeaderVersionID, versionID)
		}
	}))
	defer server.Close()
	client, err := New(t.Context(), Config{Endpoint: server.URL, Region: "us-east-1", AccessKeyID: "id", SecretAccessKey: "secret", IsUnlimited: true, IsSingleAttempt: true})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for versionID, expected := range map[string]error{"existing": nil, "ignored": object.ErrNotImplemented, "absent": object.ErrNoSuchVersion} {
		answer, err := client.QueryStore(t.Context(), object.StoreQuery{Kind: object.QueryAttributes, Path: "bucket/key", Names: "ETag", VersionID: versionID})
		if !errors.Is(err, expected) || (err == nil && answer.VersionID != versionID) {
			t.Errorf("versionId %q returned the version %q and %v, expected %v", versionID, answer.VersionID, err, expected)
		}
	}
}
