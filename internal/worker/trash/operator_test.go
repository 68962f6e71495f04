package trash

import (
	"cmp"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// The proxy reports SSE-S3 for the data, and for an object in the trash what its write has named, or else the bucket's default.
func TestCopyIsEncryptedAfterDefaultIsRemoved(t *testing.T) {
	for _, removedDefault := range []string{object.EncryptionS3, object.EncryptionKMS} {
		t.Run(removedDefault, func(t *testing.T) {
			var bucketDefault, storedEncryption atomic.Value
			f := newFixtureWithProxy(t, func(response http.ResponseWriter, request *http.Request, next http.Handler) {
				if request.Method == http.MethodPut {
					storedEncryption.Store(cmp.Or(request.Header.Get(encryptionHeader), bucketDefault.Load().(string)))
				}
				if !isControlRequest(request) {
					response.Header().Set(encryptionHeader, object.EncryptionS3)
				} else if algorithm, _ := storedEncryption.Load().(string); algorithm != "" {
					response.Header().Set(encryptionHeader, algorithm)
				}
				next.ServeHTTP(response, request)
			})
			bucketDefault.Store(removedDefault)
			f.checkLocation(t.Context(), testControl)
			bucketDefault.Store("")
			if f.putAndDelete(testPath, "content"); storedEncryption.Load() != object.EncryptionS3 {
				t.Errorf("the copy has the encryption %q, expected %q", storedEncryption.Load(), object.EncryptionS3)
			}
			if entries := f.list(testPath); len(entries) != 1 {
				t.Errorf("the trash has %v, expected one copy", entries)
			}
		})
	}
}

func TestOnlyAUsedLocationCanBlockTheTrash(t *testing.T) {
	const location = testBucket + "denied/"
	f := newFixture(t)
	f.putAndDelete(testPath, "content")
	denial := emulator.Fault{Kind: emulator.FaultError, Status: http.StatusForbidden, Prefix: location}
	_, removeDenial := f.addFault(denial)
	other := newWorker(t, f.server, Config{Policy: Policy{Locations: map[string]object.Path{testPath.Bucket(): location}}})
	f.putDirectly(testPath, "later")
	f.expectError(other.delete(testPath, object.RetainDefault), ErrCopyFailed, "")
	f.expectCopies("deleted:content")

	removeDenial()
	f.check(other.delete(testPath, object.RetainDefault))
	f.expectCopies("deleted:content", "deleted:later")
	f.addFault(denial)
	f.expectError(f.purge(testPath), object.ErrAccessDenied, hashLocation(location))
}

func TestStartRecordsOnlyAReadableLocation(t *testing.T) {
	const location = testBucket + "other/"
	f := newFixture(t)
	other := newWorker(t, f.server, Config{Policy: Policy{Locations: map[string]object.Path{testPath.Bucket(): location}}})
	_, removeDenial := f.addFault(emulator.Fault{Kind: emulator.FaultError, Status: http.StatusForbidden, Prefix: location})
	for expectedCount := range 2 {
		other.recordReadableLocation(t.Context(), testPath.Bucket())
		if names := f.listStoredNames(f.getLocationRecordPrefix("")); len(names) != expectedCount {
			t.Fatalf("the records are %q, expected %d", names, expectedCount)
		}
		if expectedCount == 0 {
			removeDenial()
		}
	}
}

// newFixtureWithFixedTime gives every version one Last-Modified, as the store does within a second.
func newFixtureWithFixedTime(t *testing.T) *fixture {
	var lastModified atomic.Value
	return newFixtureWithProxy(t, func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Method == http.MethodHead && !isControlRequest(request) {
			response = &fixedTimeWriter{response, &lastModified}
		}
		next.ServeHTTP(response, request)
	})
}

func TestNewestCopyIsTheLastDestroyedVersion(t *testing.T) {
	f := newFixtureWithFixedTime(t)
	for _, content := range []string{"a", "bb", "a"} {
		f.putAndDelete(testPath, content)
	}
	f.expectCopies("deleted:a", "deleted:bb", "deleted:a")
}

func TestKnownIssueReusedCopyIsNotTheNewest(t *testing.T) {
	f := newFixtureWithFixedTime(t)
	f.putAndDelete(testPath, "a")
	newWorker(t, f.server, Config{}).putAndDelete(testPath, "bb")
	f.putAndDelete(testPath, "a")
	entries := f.list(testPath)
	knownissue.Check(t, len(entries) == 3, "a version that recurs after another worker's copy of the path gets a new copy")
}

// fixedTimeWriter replaces each Last-Modified by the first.
type fixedTimeWriter struct {
	http.ResponseWriter
	lastModified *atomic.Value
}

func (w *fixedTimeWriter) WriteHeader(status int) {
	if value := w.Header().Get("Last-Modified"); value != "" {
		w.lastModified.CompareAndSwap(nil, value)
		w.Header().Set("Last-Modified", w.lastModified.Load().(string))
	}
	w.ResponseWriter.WriteHeader(status)
}

func TestPurgeFailsWhileARecordCanBeApplied(t *testing.T) {
	const hashedPath = testBucket + "users//name"
	f := newFixture(t)
	_, applyRecord := f.addFault(emulator.Fault{Kind: emulator.FaultApplyLate, Operations: []string{"PutObject"}, Prefix: testControl, Count: 1})
	f.putAndDelete(hashedPath, "content")
	f.expectError(f.purge(hashedPath), object.ErrUnavailable, "can still apply")
	applyRecord()
}
