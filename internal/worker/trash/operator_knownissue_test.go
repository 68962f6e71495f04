package trash

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// The proxy reports SSE-S3 for the data, and for an object in the trash if its write has named it or the bucket had that default.
func TestKnownIssueCopyIsUnencryptedAfterDefaultIsRemoved(t *testing.T) {
	var hasDefault, isCopyEncrypted atomic.Bool
	f := newFixtureWithProxy(t, func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Header.Get("X-Amz-Copy-Source") != "" {
			isCopyEncrypted.Store(hasDefault.Load() || request.Header.Get(encryptionHeader) != "")
		}
		if !isControlRequest(request) || hasDefault.Load() || isCopyEncrypted.Load() {
			response.Header().Set(encryptionHeader, object.EncryptionS3)
		}
		next.ServeHTTP(response, request)
	})
	hasDefault.Store(true)
	f.checkLocation(t.Context(), testControl)
	hasDefault.Store(false)
	f.putAndDelete(testPath, "content")
	knownissue.Check(t, isCopyEncrypted.Load(), "the copy of an SSE-S3 object is encrypted")
}

func TestKnownIssueUnusedLocationBlocksTheTrash(t *testing.T) {
	const deniedLocation = testBucket + "denied/"
	f := newFixture(t)
	f.putAndDelete(testPath, "content")
	f.addFault(emulator.Fault{Kind: emulator.FaultError, Status: http.StatusForbidden, Prefix: deniedLocation})
	misconfigured := newWorker(t, f.server, Config{Policy: Policy{Locations: map[string]object.Path{testPath.Bucket(): deniedLocation}}})
	f.putDirectly(testPath, "later")
	f.expectError(misconfigured.delete(testPath, object.RetainDefault), ErrCopyFailed, "")
	entries, err := f.readAllPages(f.listPage, administrator, testPath)
	knownissue.Check(t, err == nil && len(entries) == 1, "a location that has never accepted a write fails no listing of the trash")
}

// The proxy gives every version one Last-Modified, as the store does within a second.
func TestKnownIssueReusedCopyIsNotTheNewest(t *testing.T) {
	var lastModified atomic.Value
	f := newFixtureWithProxy(t, func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Method == http.MethodHead && !isControlRequest(request) {
			response = &fixedTimeWriter{response, &lastModified}
		}
		next.ServeHTTP(response, request)
	})
	for _, content := range []string{"a", "bb", "a"} {
		f.putAndDelete(testPath, content)
	}
	entries := f.list(testPath)
	knownissue.Check(t, entries[len(entries)-1].Size == 1, "the newest copy of a path is the version that was destroyed last")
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

func TestKnownIssuePurgeMissesLateRecord(t *testing.T) {
	const hashedPath = testBucket + "users//name"
	f := newFixture(t)
	_, applyRecord := f.addFault(emulator.Fault{Kind: emulator.FaultApplyLate, Operations: []string{"PutObject"}, Prefix: testControl, Count: 1})
	f.putAndDelete(hashedPath, "content")
	purgeErr := f.purge(hashedPath)
	applyRecord()
	knownissue.Check(t, purgeErr != nil || len(f.listStoredNames(testControl)) == 0, "after a purge, the trash gets no record with the name of the path")
}
