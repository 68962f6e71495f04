package trash

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// newFixtureWithStoreClock returns a function that puts the store's Date ahead of the real time.
func newFixtureWithStoreClock(t *testing.T) (f *fixture, setOffset func(time.Duration)) {
	var offset atomic.Int64
	f = newFixtureWithProxy(t, func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		// The Date is taken afterwards, since a store's is never before the Last-Modified of the write that it confirms.
		recorded := httptest.NewRecorder()
		next.ServeHTTP(recorded, request)
		maps.Copy(response.Header(), recorded.Header())
		response.Header().Set("Date", time.Now().Add(time.Duration(offset.Load())).UTC().Format(http.TimeFormat))
		response.WriteHeader(recorded.Code)
		_, _ = response.Write(recorded.Body.Bytes())
	})
	return f, func(duration time.Duration) { offset.Store(int64(duration)) }
}

func TestCopiesExpireByTheStoreClock(t *testing.T) {
	f, setOffset := newFixtureWithStoreClock(t)
	const foreign = testControl + object.TrashDirectory + "/1/0/test/not-a-copy"
	f.putDirectly(foreign, "")
	f.putAndDelete(testPath, "plain")
	f.putAndDelete(testBucket+"a//b", "hashed")
	directory, _ := getShard(testControl, 0).getDirectory(testBucket + "crashed//b")
	name := directory + object.Path(copyID{time.Now().Add(DefaultRetention).Unix(), "deleted", newNonce(), false}.String())
	f.putDirectly(name+recordSuffix, "")
	_, err := f.server.Store.CreateUpload(t.Context(), name, object.PutOptions{})
	f.check(err)

	for _, step := range []struct {
		offset                 time.Duration
		isOwner                bool
		nameCount, uploadCount int
	}{
		{maxUploadAge - time.Minute, true, 5, 1}, {DefaultRetention - time.Minute, true, 5, 0},
		{DefaultRetention + time.Minute, false, 5, 0}, {DefaultRetention + time.Minute, true, 1, 0},
	} {
		setOffset(step.offset)
		f.config.IsOwner = func(object.Path) bool { return step.isOwner }
		f.sweepOwnedShards(t.Context())
		uploads, _ := f.server.Store.ListUploads(t.Context(), testControl)
		if names := f.listStoredNames(testControl); len(names) != step.nameCount || len(uploads) != step.uploadCount {
			t.Fatalf("after %+v the store has %q and the uploads %v", step, names, uploads)
		}
	}
	if count := f.getMetric("removals_total", causeExpired); count != 2 {
		t.Errorf("the metric counts %v expired copies, expected 2", count)
	}
}

func TestEveryCopyOfAPathLastsForTheRetention(t *testing.T) {
	f, setOffset := newFixtureWithStoreClock(t)
	f.putDirectly(testPath, "direct")
	for _, content := range []string{"first", "the largest", "third", "fourth", "last", "current"} {
		f.check(f.put(testPath, content, object.RetainClose))
		f.check(f.put(testPath+"/1", content[2:], object.RetainTruncation))
	}
	f.check(f.delete(testPath, object.RetainMissed))
	if log := f.log.String(); strings.Count(log, "level=WARN") != 1 {
		t.Errorf("the log is %q, expected one warning, of the missed version", log)
	}
	directory, _ := getShard(testControl, native.GetTrashShard(testPath+"/2")).getDirectory(testPath + "/2")
	for _, content := range []string{"a", "bb", "c"} { // as 0.2.0 named them
		f.putDirectly(directory+object.Path(copyID{time.Now().Add(DefaultRetention).Unix(), "close", newNonce(), true}.String()), content)
	}
	setOffset(DefaultRetention - time.Minute)
	f.sweepOwnedShards(t.Context())
	f.expectCopies("close:direct", "close:first", "close:the largest", "close:third", "close:fourth", "close:last", "missed:current",
		"truncation:rst", "truncation:e largest", "truncation:ird", "truncation:urth", "truncation:st", "close:a", "close:bb", "close:c")
	setOffset(DefaultRetention + time.Minute)
	f.sweepOwnedShards(t.Context())
	f.expectCopies()
}
