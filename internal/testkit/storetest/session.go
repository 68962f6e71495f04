// Package storetest holds the store contract suite, which checks an S3 endpoint against Amazon S3's behavior, and the
// helpers that tests use to call any endpoint.
package storetest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
)

// Dial returns an S3 client of endpoint that retries nothing and has no rate limit. It is closed when the test ends.
func Dial(t testing.TB, endpoint, accessKeyID, secret string) *store.Client {
	t.Helper()
	client, err := store.New(t.Context(), store.Config{
		Endpoint: endpoint, Region: "us-east-1", AccessKeyID: accessKeyID, SecretAccessKey: secret, IsUnlimited: true,
		IsSingleAttempt: true,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	return client
}

// Session calls one bucket of a backend. Its Try methods return errors, and the others fail the test.
type Session struct {
	T       testing.TB
	Backend object.Backend
	Bucket  string
	// Name identifies the backend in failure messages.
	Name string
	ctx  context.Context
}

// Path returns the path of key.
func (s Session) Path(key string) object.Path { return object.NewPath(s.Bucket, key) }

// Context returns the context of the session's requests, which is the test's by default.
func (s Session) Context() context.Context {
	if s.ctx == nil {
		return s.T.Context()
	}
	return s.ctx
}

// WithContext returns a session whose requests use ctx.
func (s Session) WithContext(ctx context.Context) Session {
	s.ctx = ctx
	return s
}

// ExpectError fails the test unless err is expected, which may be nil.
func (s Session) ExpectError(description string, err, expected error) {
	s.T.Helper()
	if !errors.Is(err, expected) {
		s.T.Fatalf("%s: %s returned error %v, expected %v", s.Name, description, err, expected)
	}
}

// NewBody returns an upload body.
func NewBody(content string) object.Body {
	return object.Body{Reader: bytes.NewReader([]byte(content)), Size: int64(len(content))}
}

// TryPut writes content with conditions.
func (s Session) TryPut(key, content string, conditions object.WriteConditions) (object.ETag, error) {
	return s.Backend.Put(s.Context(), s.Path(key), NewBody(content), object.PutOptions{Confirmer: object.LocalCaller, Conditions: conditions})
}

// Put writes content unconditionally.
func (s Session) Put(key, content string) object.ETag {
	s.T.Helper()
	return s.PutWithAttributes(key, content, "")
}

// PutWithAttributes writes content and attributes unconditionally.
func (s Session) PutWithAttributes(key, content string, attributes object.Attributes) object.ETag {
	s.T.Helper()
	etag, err := s.Backend.Put(s.Context(), s.Path(key), NewBody(content), object.PutOptions{Confirmer: object.LocalCaller, Attributes: attributes})
	s.ExpectError("PUT "+key, err, nil)
	return etag
}

// TryDelete deletes key with conditions.
func (s Session) TryDelete(key string, conditions object.WriteConditions) error {
	return s.Backend.Delete(s.Context(), s.Path(key), object.MutationOptions{Conditions: conditions, Confirmer: object.LocalCaller})
}

// Delete deletes key unconditionally.
func (s Session) Delete(key string) {
	s.T.Helper()
	s.ExpectError("DELETE "+key, s.TryDelete(key, object.WriteConditions{}), nil)
}

// Head returns the zero Info for an absent key.
func (s Session) Head(key string) object.Info {
	s.T.Helper()
	info, err := s.Backend.Head(s.Context(), s.Path(key))
	if errors.Is(err, object.ErrNotFound) {
		return object.Info{}
	}
	s.ExpectError("HEAD "+key, err, nil)
	return info
}

// TryGet reads the whole body. With an error, content is what arrived before it.
func (s Session) TryGet(key string, options object.GetOptions) (result object.GetResult, content string, err error) {
	if result, err = s.Backend.Get(s.Context(), s.Path(key), options); err != nil {
		return result, "", err
	}
	defer result.Body.Close()
	data, err := io.ReadAll(result.Body)
	return result, string(data), err
}

// ExpectContent fails the test unless a GET of key returns expected.
func (s Session) ExpectContent(key, expected string) object.Info {
	s.T.Helper()
	result, content, err := s.TryGet(key, object.GetOptions{})
	s.ExpectError("GET "+key, err, nil)
	if content != expected || result.Size != int64(len(expected)) {
		s.T.Fatalf("%s: GET %q returned %.40q (%d bytes, size %d), expected %.40q (%d bytes)",
			s.Name, key, content, len(content), result.Size, expected, len(expected))
	}
	return result.Info
}

// ExpectAbsent fails the test unless both HEAD and GET report key as absent.
func (s Session) ExpectAbsent(key string) {
	s.T.Helper()
	_, err := s.Backend.Head(s.Context(), s.Path(key))
	s.ExpectError("HEAD "+key, err, object.ErrNotFound)
	_, _, err = s.TryGet(key, object.GetOptions{})
	s.ExpectError("GET "+key, err, object.ErrNotFound)
}

// TryList pages through a listing. With an error, entries are those that arrived before it.
func (s Session) TryList(request object.ListRequest) (entries []object.Entry, err error) {
	for entry, err := range store.ListAll(s.Context(), s.Backend, request) {
		if err != nil {
			return entries, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// NewListRequest returns the request of the first full page of a listing.
func (s Session) NewListRequest(prefix, delimiter string) object.ListRequest {
	return object.ListRequest{Prefix: s.Path(prefix), Delimiter: delimiter, MaxKeys: object.StorePageSize}
}

// List pages through a listing.
func (s Session) List(request object.ListRequest) []object.Entry {
	s.T.Helper()
	entries, err := s.TryList(request)
	s.ExpectError("LIST "+string(request.Prefix), err, nil)
	return entries
}

// GetNames returns the keys and common prefixes of entries.
func GetNames(entries []object.Entry) []string {
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Key
	}
	return names
}

// ExpectNames fails the test unless the listing has exactly the expected names, in order.
func (s Session) ExpectNames(request object.ListRequest, expected ...string) {
	s.T.Helper()
	if names := GetNames(s.List(request)); !slices.Equal(names, expected) {
		s.T.Fatalf("%s: LIST %+v returned %d names, expected %d: %q..., expected %q...",
			s.Name, request, len(names), len(expected),
			names[:min(len(names), 30)], expected[:min(len(expected), 30)])
	}
}

// Upload is a multipart upload whose parts are sent.
type Upload struct {
	object.Upload
	Parts []object.Part
}

// UploadParts creates an upload and sends one part for each of contents.
func (s Session) UploadParts(key string, contents ...string) Upload {
	s.T.Helper()
	id, err := s.Backend.CreateUpload(s.Context(), s.Path(key), object.PutOptions{})
	s.ExpectError("CreateMultipartUpload "+key, err, nil)
	upload := Upload{Upload: object.Upload{Path: s.Path(key), ID: id}}
	for index, content := range contents {
		part := object.Part{Number: index + 1}
		part.ETag, err = s.Backend.UploadPart(s.Context(), upload.Upload, part.Number, NewBody(content))
		s.ExpectError("UploadPart "+key, err, nil)
		upload.Parts = append(upload.Parts, part)
	}
	return upload
}

// TryComplete completes upload with conditions.
func (s Session) TryComplete(upload Upload, conditions object.WriteConditions) (object.ETag, error) {
	return s.Backend.CompleteUpload(s.Context(), upload.Upload, upload.Parts, object.MutationOptions{Conditions: conditions, Confirmer: object.LocalCaller})
}
