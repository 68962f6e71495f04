package readguard

import (
	"bytes"
	"context"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

// memoryStore lists one object per page. An upload's ID selects the result of ListParts.
type memoryStore struct {
	objects  map[object.Path][]byte
	getCount int
}

func newMemoryStore() *memoryStore { return &memoryStore{objects: map[object.Path][]byte{}} }

func (s *memoryStore) Put(_ context.Context, path object.Path, body object.Body, options object.PutOptions) (_ object.ETag, err error) {
	if s.objects[path] != nil && options.Conditions.IfNoneMatch == "*" {
		return object.ETag{}, object.ErrPreconditionFailed
	}
	s.objects[path], err = io.ReadAll(body.Reader)
	return object.ETag{}, err
}

func (s *memoryStore) Get(_ context.Context, path object.Path, _ object.GetOptions) (object.GetResult, error) {
	if s.getCount++; s.objects[path] == nil {
		return object.GetResult{}, object.ErrNotFound
	}
	return object.GetResult{Body: io.NopCloser(bytes.NewReader(s.objects[path]))}, nil
}

func (s *memoryStore) Delete(_ context.Context, path object.Path, _ object.MutationOptions) error {
	delete(s.objects, path)
	return nil
}

func (s *memoryStore) List(_ context.Context, request object.ListRequest) (page object.ListPage, _ error) {
	for _, path := range slices.Sorted(maps.Keys(s.objects)) {
		if path.HasPrefix(request.Prefix) && path.Key() > request.Token {
			return object.ListPage{Entries: page.Entries.Append(path.Key(), object.Fingerprint{ETag: object.ETag{Form: 1}}), NextToken: path.Key()}, nil
		}
	}
	return page, nil
}

func (s *memoryStore) ListParts(_ context.Context, upload object.Upload) ([]object.Part, error) {
	return nil, map[string]error{"ended": object.ErrNoSuchUpload, "unknown": object.ErrUnavailable}[upload.ID]
}

func TestSweepDeletesOnlyRecordsOfEndedUploads(t *testing.T) {
	records := CopyRecords{Store: newMemoryStore(), Control: "control/one/"}
	getPath := func(id string) object.Path { return records.getPath(object.Upload{Path: testPath, ID: id}, 1) }
	for _, id := range []string{"open", "ended", "unknown"} {
		if err := records.write(t.Context(), getPath(id), copyRecord{UploadPath: []byte(testPath), UploadID: id}); err != nil {
			t.Fatal(err)
		}
	}
	if err := records.sweep(t.Context()); err == nil {
		t.Error("sweep returned nil, expected the error of the unknown upload")
	}
	for id, isExpected := range map[string]bool{"open": true, "ended": false, "unknown": true} {
		if record := must.Get(records.read(t.Context(), getPath(id))); (record != nil) != isExpected {
			t.Errorf("the record of the %s upload is %v, expected one: %t", id, record, isExpected)
		}
	}
}

func TestUploadOfBodiesReadsNoRecord(t *testing.T) {
	cluster, store, etag := &fakeCluster{}, newMemoryStore(), object.ParseETag("uploaded")
	owner := NewOwner(cluster, cluster, 0)
	owner.Copies.Store = store
	guard := New(cluster, owner, 0)
	guard.FinishPart(object.Upload{}, 1, etag)
	for expectedCount, completed := range []object.ETag{etag, object.ParseETag("copied")} {
		must.Get(guard.AdmitCompletion(t.Context(), object.Upload{}, []object.Part{{Number: 1, Fingerprint: object.Fingerprint{ETag: completed}}}))
		if store.getCount != expectedCount {
			t.Errorf("after the completion with the part %s the store has had %d GETs, expected %d", completed.Quoted(), store.getCount, expectedCount)
		}
	}
}

func TestRepeatedPartKeepsItsFirstRecord(t *testing.T) {
	records := CopyRecords{Store: newMemoryStore()}
	for _, etag := range []string{"first", "second"} {
		if err := records.write(t.Context(), "control/record", copyRecord{SourceETag: []byte(etag)}); err != nil {
			t.Fatal(err)
		}
	}
	if record := must.Get(records.read(t.Context(), "control/record")); string(record.SourceETag) != "first" {
		t.Errorf("the record has the ETag %q, expected the first", record.SourceETag)
	}
}
