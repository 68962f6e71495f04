package trash

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"unicode/utf8"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// These tests give the emulator a behavior of another store.

const encryptionHeader = "X-Amz-Server-Side-Encryption"

func isControlRequest(request *http.Request) bool {
	return strings.HasPrefix(request.URL.Path, "/"+string(testControl))
}

func denyRequest(response http.ResponseWriter) {
	response.WriteHeader(http.StatusForbidden)
	_, _ = io.WriteString(response, "<Error><Code>AccessDenied</Code></Error>")
}

// versitygw fails each listing that enters a directory whose name is not UTF-8.
func TestKeyThatIsNotUTF8IsHashed(t *testing.T) {
	f := newFixture(t)
	const path = testBucket + "caf\xe9"
	f.putAndDelete(path, "hashed")
	if names := strings.Join(f.listStoredNames(testControl), " "); !utf8.ValidString(names) {
		t.Errorf("the trash has the names %q, expected UTF-8", names)
	}
	shardIndex := native.GetTrashShard(path)
	f.putDirectly(object.Path(getShard(testControl, shardIndex))+path+"/4000000000-close-0064af6cb5d9103fab16e3", "of 0.2.0")
	f.maxPageSize = 1
	f.expectCopies("close:of 0.2.0", "deleted:hashed")
	page, err := f.listPage(t.Context(), administrator, native.TrashPageRequest{Prefix: path, IsExact: true, ShardIndex: shardIndex})
	if f.check(err); len(page.Entries) != 1 || page.Entries[0].Reason != "close" {
		t.Errorf("the first page of the path has %v, expected the copy of 0.2.0", page.Entries)
	}
	if f.check(f.purge(path)); len(f.listStoredNames(testControl)) > 0 {
		t.Errorf("the purge left %q", f.listStoredNames(testControl))
	}
}

func TestCopyNamesSSES3OnlyIfItWouldBeUnencrypted(t *testing.T) {
	for locationDefault, expected := range map[string]string{"aws:kms": "", "": object.EncryptionS3} {
		t.Run(locationDefault, func(t *testing.T) {
			var named atomic.Value
			f := newFixtureWithProxy(t, func(response http.ResponseWriter, request *http.Request, next http.Handler) {
				switch {
				case request.Header.Get("X-Amz-Copy-Source") != "":
					named.Store(request.Header.Get(encryptionHeader))
				case !isControlRequest(request):
					response.Header().Set(encryptionHeader, object.EncryptionS3)
				case locationDefault != "":
					response.Header().Set(encryptionHeader, locationDefault)
				}
				next.ServeHTTP(response, request)
			})
			if f.putAndDelete(testPath, "content"); named.Load() != expected {
				t.Errorf("the copy named the encryption %q, expected %q", named.Load(), expected)
			}
		})
	}
}

// A bucket with a default retention of Object Lock requires that.
func TestUploadsOfTheTrashHaveADigest(t *testing.T) {
	f := newFixtureWithProxy(t, func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Method == http.MethodPut && request.ContentLength > 0 && request.Header.Get("Content-Md5") == "" {
			denyRequest(response)
			return
		}
		next.ServeHTTP(response, request)
	})
	f.config.Capabilities.IgnoresCopyConditions = true // A restore is then a PUT.
	f.putAndDelete(testBucket+"logs//out", "content")
	f.expectCopies("deleted:content")
}

// MinIO drops Expires from a copy that does not name it.
func TestCopyNamesExpires(t *testing.T) {
	const expires = "Wed, 21 Oct 2037 07:28:00 GMT"
	var named atomic.Value
	f := newFixtureWithProxy(t, func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Header.Get("X-Amz-Copy-Source") != "" {
			named.Store(request.Header.Get("Expires"))
		}
		next.ServeHTTP(response, request)
	})
	attributes, _ := object.NewAttributes(map[string]string{"expires": expires})
	_, err := f.server.Store.Put(t.Context(), testPath, newBody("content"), object.PutOptions{Attributes: attributes})
	f.check(err)
	if f.check(f.delete(testPath, object.RetainDefault)); named.Load() != expires {
		t.Errorf("the copy named Expires %q, expected %q", named.Load(), expires)
	}
}

// Without versioning, versitygw checks the If-Match of a DELETE and then unlinks the file, with no lock against a PUT.
func TestKnownIssueDeleteThatIsNotAtomicLosesRacingWrite(t *testing.T) {
	var f *fixture
	f = newFixtureWithProxy(t, func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Method != http.MethodDelete || isControlRequest(request) {
			next.ServeHTTP(response, request)
			return
		}
		f.putDirectly(testPath, "racing write")
		if err := f.server.Store.Delete(request.Context(), testPath, object.MutationOptions{}); err != nil {
			t.Error(err)
		}
		response.WriteHeader(http.StatusNoContent)
	})
	f.putAndDelete(testPath, "first")
	knownissue.Check(t, f.readStored(testPath) == "racing write" || len(f.list(testPath)) == 2, "a write that races with a delete is in the store or the trash")
}
