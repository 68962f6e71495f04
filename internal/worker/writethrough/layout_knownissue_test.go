package writethrough

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// A rewrite first replaces the safe ETag with the one that the late DELETE names, and only then changes the layout.
func TestKnownIssueFailedRewriteExposesAnAcknowledgedWrite(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.check(f.put("rows"))
	apply := f.deleteLate()
	f.check(errors.Join(f.delete(""), f.put("rows")))
	_, err := f.server.AddFault(t.Context(), emulator.Fault{Kind: emulator.FaultError, Operations: []string{"CreateMultipartUpload"}})
	f.check(err)
	_ = f.put("rows") // The path must have these bytes after either outcome.
	apply()
	knownissue.Check(t, f.readStored() == "rows", "an acknowledged write survives a late DELETE after a failed rewrite")
}

// The fault stands for versitygw and MinIO, which refuse a multipart upload of a key that ends with a slash.
func TestKnownIssueOneFailedDeleteBlocksADirectoryMarker(t *testing.T) {
	const path object.Path = emulatortest.Bucket + "/directory/"
	f := newFixture(t, emulatortest.Start(t))
	createMarker := func() error {
		_, err := f.Put(t.Context(), path, newBody(nil), object.PutOptions{Confirmer: object.LocalCaller})
		return err
	}
	_, err := f.server.AddFault(t.Context(), emulator.Fault{
		Kind: emulator.FaultError, Status: http.StatusBadRequest, Code: "DirectoryObjectContainsData", Operations: []string{"CreateMultipartUpload"},
	})
	f.check(errors.Join(err, createMarker()))
	f.failLate("DeleteObject", func() error {
		return f.Delete(t.Context(), path, object.MutationOptions{Confirmer: object.LocalCaller})
	})()
	knownissue.Check(t, createMarker() == nil, "a directory can be created again after one failed delete")
}

// An archived object cannot be the source of a copy.
func TestKnownIssueOneFailedDeleteBlocksAnArchivedRewrite(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.check(f.put("rows"))
	f.deleteLate()()
	_, err := f.Put(t.Context(), testPath, newBody([]byte("rows")), object.PutOptions{
		Properties: object.Properties{StorageClass: "GLACIER"}, Confirmer: object.LocalCaller,
	})
	knownissue.Check(t, err == nil, "a write to an archive class succeeds after one failed delete")
}

func TestKnownIssueFailedBulkDeleteBlocksOtherKeys(t *testing.T) {
	f := newFixture(t, emulatortest.Start(t))
	f.check(f.put("old"))
	for index := range 1 << 15 { // Each iteration is a DELETE that the store answers with status 500.
		request := &storeRequest{path: object.NewPath(emulatortest.Bucket, "old/"+strconv.Itoa(index)), ifMatch: `"etag"`}
		_, _, _ = f.sendRequest(t.Context(), request, func() (object.ETag, error) { return object.ETag{}, object.ErrInternal })
	}
	knownissue.Check(t, f.put("new") == nil, "an overwrite succeeds once the store has recovered")
}

// Under an immutable rule, a retry succeeds if the store has its bytes, even with an ETag that a late DELETE names.
func TestKnownIssueImmutableRetryAcknowledgesARefusedRewrite(t *testing.T) {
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
	apply()
	knownissue.Check(t, err != nil || f.readStored() == "rows", "an acknowledged retry survives a late DELETE")
}
