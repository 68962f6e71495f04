package writethrough

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestFailedRewriteKeepsAnAcknowledgedWrite(t *testing.T) {
	large := strings.Repeat("a", minPartSize+2)
	for name, test := range map[string]struct {
		content string
		write   func(*fixture, string) error
	}{
		"put": {"rows", (*fixture).put}, "large put": {large, (*fixture).put},
		"copy": {"copied", func(f *fixture, _ string) error { return f.copyFrom(object.CopySource{Path: "test/source"}) }},
	} {
		t.Run(name, func(t *testing.T) {
			if stored := failRewrite(t, test.content, test.write, "CreateMultipartUpload"); stored != test.content {
				t.Errorf("the store has %.20q, expected the acknowledged write", stored)
			}
		})
	}
}

// The client has fixed the parts, so the completion is stored before its ETag can change.
func TestKnownIssueFailedCompletionExposesAnAcknowledgedWrite(t *testing.T) {
	stored := failRewrite(t, "rows", (*fixture).uploadInParts, "PutObject")
	knownissue.Check(t, stored == "rows", "an acknowledged write survives a late DELETE after a failed rewrite")
}

// failRewrite returns what the store has after an acknowledged write, a rewrite whose change of layout fails, and a late DELETE.
func failRewrite(t *testing.T, content string, write func(*fixture, string) error, failedOperation string) string {
	f := newFixture(t, emulatortest.Start(t))
	f.check(write(f, content))
	apply := f.deleteLate()
	f.check(errors.Join(f.delete(""), write(f, content)))
	_, err := f.server.AddFault(t.Context(), emulator.Fault{Kind: emulator.FaultError, Operations: []string{failedOperation}})
	f.check(err)
	_ = write(f, content) // The path must have these bytes after either outcome.
	apply()
	return f.readStored()
}

func TestCopyInAnotherLayoutKeepsMetadata(t *testing.T) {
	const source object.Path = emulatortest.Bucket + "/tagged"
	f := newFixture(t, emulatortest.Start(t))
	options := object.PutOptions{Attributes: "content-type: text/csv\r\nx-amz-meta-run: 2\r\n", Properties: object.Properties{Tags: "team=a"}}
	_, err := f.server.Store.Put(t.Context(), source, newBody([]byte("rows")), options)
	f.check(errors.Join(err, f.put("rows")))
	apply := f.deleteLate()
	f.check(f.copyFrom(object.CopySource{Path: source}))
	apply()
	tags, err := f.server.Store.ListTags(t.Context(), testPath)
	info, headErr := f.config.Store.Head(t.Context(), testPath)
	f.check(errors.Join(err, headErr))
	if info.Attributes.WithoutStoreHeaders() != options.Attributes || object.EncodeTags(tags) != "team=a" {
		t.Errorf("the store has %+v with %v, expected %+v", info, tags, options)
	}
}

const markerPath object.Path = emulatortest.Bucket + "/directory/"

// failMarkerDelete has the store refuse a multipart upload of a key that ends with a slash, as versitygw and MinIO do.
func (f *fixture) failMarkerDelete() (createMarker func() error, apply func()) {
	t := f.t
	createMarker = func() error {
		_, err := f.Put(t.Context(), markerPath, newBody(nil), object.PutOptions{Confirmer: object.LocalCaller})
		return err
	}
	_, err := f.server.AddFault(t.Context(), emulator.Fault{
		Kind: emulator.FaultError, Status: http.StatusBadRequest, Code: "DirectoryObjectContainsData", Operations: []string{"CreateMultipartUpload"},
	})
	f.check(errors.Join(err, createMarker()))
	return createMarker, f.failLate("DeleteObject", func() error {
		return f.Delete(t.Context(), markerPath, object.MutationOptions{Confirmer: object.LocalCaller})
	})
}

func TestKnownIssueLateDeleteRemovesADirectoryMarker(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	createMarker, apply := f.failMarkerDelete()
	f.check(createMarker())
	apply()
	_, err := f.server.Store.Head(t.Context(), markerPath)
	knownissue.Check(t, err == nil, "an acknowledged directory marker survives a late DELETE")
}

func TestDirectoryMarkerIsCreatedAfterAFailedDelete(t *testing.T) {
	createMarker, apply := newFixture(t, emulatortest.Start(t)).failMarkerDelete()
	if apply(); createMarker() != nil {
		t.Error("expected that a directory can be created again after one failed delete")
	}
}

// An archived object cannot be the source of a copy.
func TestArchivedRewriteSucceedsAfterAFailedDelete(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.check(f.put("rows"))
	f.deleteLate()()
	_, err := f.Put(t.Context(), testPath, newBody([]byte("rows")), object.PutOptions{
		Properties: object.Properties{StorageClass: "GLACIER"}, Confirmer: object.LocalCaller,
	})
	if err != nil {
		t.Error("expected that a write to an archive class succeeds after one failed delete")
	}
}

func TestFailedBulkDeleteBlocksNoKey(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.check(f.put("old"))
	apply := f.deleteLate()
	for index := range 1 << 15 { // Each iteration is a DELETE that the store answers with status 500.
		request := &storeRequest{path: object.NewPath(emulatortest.Bucket, "old/"+strconv.Itoa(index)), ifMatch: `"etag"`}
		_, _, _ = f.sendRequest(t.Context(), request, func() (object.ETag, error) { return object.ETag{}, object.ErrInternal })
	}
	if f.check(errors.Join(f.put("new"), f.delete(""), f.put("old"))); f.requests.unknown.Len() != maxUnknownOutcomeCount {
		t.Errorf("the table has %d requests, expected %d", f.requests.unknown.Len(), maxUnknownOutcomeCount)
	}
	if apply(); f.readStored() != "old" {
		t.Errorf("the store has %q, expected that the write survives an evicted request", f.readStored())
	}
	f.requests.overflow[0].expiresAt = clock.Now() - 1
	if f.requests.hasUnknownOutcome(testPath) {
		t.Error("the evicted request remains after its expiry")
	}
}

// The store has the bytes of the write, with an ETag that a late DELETE names.
func TestImmutableRetryDoesNotAcknowledgeAnUnsafeVersion(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.check(f.put("rows"))
	apply := f.deleteLate()
	f.config.IsImmutable = func(context.Context, object.Path) (bool, error) { return true, nil }
	err := f.put("rows")
	if apply(); err == nil && f.readStored() != "rows" {
		t.Error("a late DELETE has removed an acknowledged repetition")
	}
}

func TestImmutableRetrySurvivesALateDelete(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.check(f.put("rows"))
	apply := f.deleteLate()
	f.check(f.delete(""))
	f.config.IsImmutable = func(context.Context, object.Path) (bool, error) { return true, nil }
	_, err := f.server.AddFault(t.Context(), emulator.Fault{Kind: emulator.FaultError, Operations: []string{"CreateMultipartUpload"}, Count: 1})
	f.check(err)
	if err = f.put("rows"); err != nil {
		err = f.put("rows")
	}
	if apply(); err != nil || f.readStored() != "rows" {
		t.Errorf("the retry returned %v, and the store has %q, expected the write", err, f.readStored())
	}
}
