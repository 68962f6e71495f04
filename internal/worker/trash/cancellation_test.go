package trash

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

// MinIO cancels its requests when it stops, and then answers 499 even if it has applied the write.
func TestCanceledStoreRequestHasAnUnknownOutcome(t *testing.T) {
	const statusClientClosedRequest = 499
	f := newFixtureWithProxy(t, func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Method != http.MethodPut {
			next.ServeHTTP(response, request)
			return
		}
		next.ServeHTTP(httptest.NewRecorder(), request)
		response.WriteHeader(statusClientClosedRequest)
		_, _ = io.WriteString(response, "<Error><Code>ClientDisconnected</Code><Message>Client disconnected before response was ready</Message></Error>")
	})
	err := f.put(testPath, "content", object.RetainDefault)
	if stored := f.readStored(testPath); stored != "content" {
		t.Fatalf("the store has %q, expected the write", stored)
	}
	if err != nil && !errors.Is(err, object.ErrInternal) {
		t.Errorf("the applied write returned %v, expected nil or ErrInternal", err)
	}
}
