package trash

import (
	"net/http"
	"sync"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestPurgeOrphansNoCopyInProgress(t *testing.T) {
	const prefix, hashedPath = testBucket + "users/42/", testBucket + "users/42//alice"
	var f *fixture
	var firstCopy sync.Once
	f = newFixtureWithProxy(t, func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Header.Get("X-Amz-Copy-Source") != "" {
			firstCopy.Do(func() { _, _ = f.readAllPages(f.purgePage, administrator, prefix) }) // It may refuse a copy in progress.
		}
		next.ServeHTTP(response, request)
	})
	f.putDirectly(hashedPath, "personal data")
	_ = f.delete(hashedPath, object.RetainDefault) // The purge may make it fail.
	_, err := f.readAllPages(f.purgePage, administrator, prefix)
	f.check(err)
	if names := f.listStoredNames(testControl); len(names) > 0 {
		t.Errorf("the trash has %q after the second purge, expected nothing", names)
	}
}
