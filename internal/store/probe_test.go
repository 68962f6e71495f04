package store_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3server"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

// deviatingStore lets evaluate change or reject the conditions of a PUT.
type deviatingStore struct {
	object.Backend
	evaluate func(conditions *object.WriteConditions, exists bool) error
}

func (s deviatingStore) Put(
	ctx context.Context, path object.Path, body object.Body, options object.PutOptions,
) (object.ETag, error) {
	_, err := s.Head(ctx, path)
	if err := s.evaluate(&options.Conditions, err == nil); err != nil {
		return object.ETag{}, err
	}
	return s.Backend.Put(ctx, path, body, options)
}

func TestProbeAcceptsDeviationsThatKeepCompareAndSwap(t *testing.T) {
	rejectIf := func(isRejected bool) error {
		if isRejected {
			return object.ErrPreconditionFailed
		}
		return nil
	}
	for name, test := range map[string]struct {
		evaluate    func(*object.WriteConditions, bool) error
		expected    store.Capabilities
		expectedErr error
	}{
		"If-Match creates an absent key": {
			evaluate: func(c *object.WriteConditions, exists bool) error {
				if !exists {
					c.IfMatch = ""
				}
				return nil
			},
			expected: store.Capabilities{IgnoresIfMatchOnAbsentKey: true},
		},
		"only unquoted ETags match": {
			evaluate: func(c *object.WriteConditions, _ bool) error { return rejectIf(strings.Contains(c.IfMatch, `"`)) },
		},
		"no ETag matches": {
			evaluate:    func(c *object.WriteConditions, _ bool) error { return rejectIf(c.IfMatch != "") },
			expectedErr: store.ErrUnsupportedStore,
		},
	} {
		t.Run(name, func(t *testing.T) {
			server := s3server.New(s3server.Config{
				Backend: deviatingStore{emulatortest.Start(t).Store, test.evaluate},
				Keys:    auth.Keyring{"key": auth.NewUnrestrictedKey("key", "secret")},
			})
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
			client := storetest.Dial(t, "http://"+listener.Addr().String(), "key", "secret")
			control := storetest.Session{T: t, Backend: client.NewControlClient(), Bucket: emulatortest.Bucket}
			actual, err := store.Probe(t.Context(), client, control.Path(""))
			if actual != test.expected || !errors.Is(err, test.expectedErr) {
				t.Fatalf("Probe returned %+v, %v, expected %+v, %v", actual, err, test.expected, test.expectedErr)
			}
			if err != nil {
				return
			}
			conditions := object.WriteConditions{IfMatch: control.Put("ring", "first").Quoted()}
			for _, expected := range []error{nil, object.ErrPreconditionFailed} {
				_, err := control.TryPut("ring", "second", conditions)
				control.ExpectError("conditional PUT of the control client", err, expected)
			}
		})
	}
}

func TestCompleteWithEmptyETagElement(t *testing.T) {
	reference := storetest.Session{T: t, Backend: emulatortest.Start(t).Store, Bucket: emulatortest.Bucket}
	upload := reference.UploadParts("key", "content")
	expected, err := reference.TryComplete(upload, object.WriteConditions{})
	reference.ExpectError("Complete", err, nil)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, "<CompleteMultipartUploadResult><Key>key</Key><ETag></ETag></CompleteMultipartUploadResult>")
	}))
	defer server.Close()
	etag, err := storetest.Dial(t, server.URL, "key", "secret").CompleteUpload(t.Context(), upload.Upload, upload.Parts, object.MutationOptions{})
	if etag != expected || err != nil {
		t.Errorf("Complete returned %v, %v, expected %v", etag, err, expected)
	}
}
