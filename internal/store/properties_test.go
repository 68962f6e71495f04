package store

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestDeniedTagsNameThePermission(t *testing.T) {
	isolateConfiguration(t)
	client := connectToMock(t, Config{}, func(response http.ResponseWriter, _ *http.Request) {
		sendError(response, http.StatusForbidden, "AccessDenied")
	})
	_, err := client.ListTags(t.Context(), amazonPath)
	if !errors.Is(err, object.ErrAccessDenied) || !strings.Contains(err.Error(), "s3:GetObjectTagging") {
		t.Errorf("ListTags returned %v, expected AccessDenied with the permission s3:GetObjectTagging", err)
	}
}

// connectToSource returns a client of a store whose objects have encryption, and the headers of its PUTs.
func connectToSource(t *testing.T, settings Config, encryption string, listAnnotations http.HandlerFunc) (*Client, chan http.Header) {
	puts := make(chan http.Header, 1)
	return connectToMock(t, settings, func(response http.ResponseWriter, request *http.Request) {
		switch query := request.URL.Query(); {
		case query.Has("annotation"):
			listAnnotations(response, request)
		case query.Has("tagging"):
			fmt.Fprint(response, "<Tagging><TagSet/></Tagging>")
		default:
			if request.Method == http.MethodPut {
				puts <- request.Header
			}
			response.Header().Set(object.HeaderEncryption, encryption)
			sendObjectHeaders(response)
		}
	}), puts
}

var inheritingOptions = object.PutOptions{
	Inheritance: object.Inheritance{Path: amazonPath, IfMatch: amazonETag, Properties: object.AllProperties},
}

func TestUploadThatWouldLoseAnnotationsIsRefused(t *testing.T) {
	isolateConfiguration(t)
	const annotated = "<Result><Annotations><Annotation><AnnotationName>a</AnnotationName></Annotation></Annotations></Result>"
	for name, test := range map[string]struct {
		send     func(http.ResponseWriter)
		expected error
	}{
		"annotations":  {func(w http.ResponseWriter) { fmt.Fprint(w, annotated) }, object.ErrNotImplemented},
		"denial":       {func(w http.ResponseWriter) { sendError(w, http.StatusForbidden, "AccessDenied") }, object.ErrAccessDenied},
		"cut response": {func(w http.ResponseWriter) { fmt.Fprint(w, annotated[:20]) }, object.ErrUnavailable},
		"none":         {func(w http.ResponseWriter) { fmt.Fprint(w, "<Result><Annotations/></Result>") }, nil},
		"no support":   {func(w http.ResponseWriter) { sendError(w, http.StatusNotImplemented, "NotImplemented") }, nil},
		"object":       {func(w http.ResponseWriter) { w.Header().Set("ETag", amazonETag); fmt.Fprint(w, annotated) }, nil},
	} {
		client, puts := connectToSource(t, Config{IsSingleAttempt: true}, "", func(w http.ResponseWriter, _ *http.Request) { test.send(w) })
		_, err := client.Put(t.Context(), "bucket/copy", object.Body{}, inheritingOptions)
		if !errors.Is(err, test.expected) || (len(puts) == 1) != (test.expected == nil) {
			t.Errorf("%s: Put returned %v after %d PUTs, expected %v", name, err, len(puts), test.expected)
		}
		if err := client.CheckChangeInPlace(t.Context(), amazonPath); !errors.Is(err, test.expected) {
			t.Errorf("%s: CheckChangeInPlace returned %v, expected %v", name, err, test.expected)
		}
	}
}

// The mock's HEAD omits the lock, as S3 does for credentials that may not read it.
func TestMoveThatCouldLoseUnreadableLockIsRefused(t *testing.T) {
	isolateConfiguration(t)
	for _, test := range []struct{ versionID, deniedQuery, expectedPermission string }{
		{"v1", "retention", "s3:GetObjectRetention"}, {"null", "legal-hold", "s3:GetObjectLegalHold"}, {"v1", "", ""}, {"", "retention", ""},
	} {
		var putCount atomic.Int32
		client := connectToMock(t, Config{IsSingleAttempt: true}, func(response http.ResponseWriter, request *http.Request) {
			switch query := request.URL.Query(); {
			case query.Has(test.deniedQuery):
				sendError(response, http.StatusForbidden, "AccessDenied")
			case query.Has("retention"), query.Has("legal-hold"):
				sendError(response, http.StatusBadRequest, "InvalidRequest")
			default:
				if request.Method == http.MethodPut {
					putCount.Add(1)
				}
				response.Header().Set("X-Amz-Version-Id", test.versionID)
				sendObjectHeaders(response)
			}
		})
		options := inheritingOptions
		options.Inheritance.Properties = object.PropertyLock
		_, err := client.Put(t.Context(), "bucket/copy", object.Body{}, options)
		isRefused := errors.Is(err, object.ErrAccessDenied) && strings.Contains(err.Error(), test.expectedPermission) && putCount.Load() == 0
		if isRefused != (test.expectedPermission != "") || (err == nil) == isRefused {
			t.Errorf("%+v: Put returned %v after %d PUTs", test, err, putCount.Load())
		}
	}
}

func TestOnlyAmazonsBaselineEncryptionYieldsToAnotherBucket(t *testing.T) {
	isolateConfiguration(t)
	for _, test := range []struct {
		endpoint            string
		destination         object.Path
		algorithm, expected string
	}{
		{"", "bucket/copy", object.EncryptionS3, object.EncryptionS3},
		{"", "other/copy", object.EncryptionS3, ""},
		{"", "other/copy", object.EncryptionKMS, object.EncryptionKMS},
		{"https://example.com", "other/copy", object.EncryptionS3, object.EncryptionS3},
	} {
		client, puts := connectToSource(t, Config{Endpoint: test.endpoint}, test.algorithm, http.NotFound)
		if _, err := client.Put(t.Context(), test.destination, object.Body{}, inheritingOptions); err != nil {
			t.Fatal(err)
		}
		if actual := (<-puts).Get(object.HeaderEncryption); actual != test.expected {
			t.Errorf("%+v: the PUT has the encryption %q", test, actual)
		}
	}
}

func TestOnlyTheBucketOwnersACLIsSent(t *testing.T) {
	isolateConfiguration(t)
	client, puts := connectToSource(t, Config{}, "", http.NotFound)
	for acl, expected := range map[string]error{object.ACLBucketOwner: nil, "public-read": object.ErrNotImplemented} {
		_, err := client.Put(t.Context(), amazonPath, object.Body{}, object.PutOptions{Properties: object.Properties{ACL: acl}})
		if !errors.Is(err, expected) || (err == nil && (<-puts).Get(object.HeaderACL) != acl) {
			t.Errorf("Put with the ACL %s returned %v, expected %v and the header on success", acl, err, expected)
		}
	}
}
