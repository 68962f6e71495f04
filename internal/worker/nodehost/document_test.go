package nodehost

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

func TestThrottledPollIsSentAgain(t *testing.T) {
	server := emulatortest.Start(t)
	client := storetest.Dial(t, server.Endpoint, emulatortest.AccessKeyID, emulatortest.SecretAccessKey).NewControlClient()
	defer client.Close()
	documents, err := OpenDocumentStore(t.Context(), client, emulatortest.Bucket+"/", slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	for throttledCount, expected := range map[int64]error{maxThrottledRetries: object.ErrNotFound, maxThrottledRetries + 1: object.ErrThrottled} {
		if _, err := server.AddFault(t.Context(), emulator.Fault{Kind: emulator.FaultError, Status: http.StatusServiceUnavailable, Count: throttledCount}); err != nil {
			t.Fatal(err)
		}
		if _, _, err := documents.get(t.Context(), object.ETag{}); !errors.Is(err, expected) {
			t.Errorf("a poll with %d throttled attempts returned %v, expected %v", throttledCount, err, expected)
		}
	}
}

func TestLargeDocumentHasAChecksum(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := io.Copy(io.Discard, r.Body); err != nil || r.Header.Get("Content-Md5") == "" {
			t.Errorf("reading the PUT returned %v, and its headers are %v, expected Content-MD5", err, r.Header)
		}
		w.Header().Set("ETag", `"1"`)
	}))
	defer server.Close()
	documents := &DocumentStore{backend: storetest.Dial(t, server.URL, "key", "secret"), control: "bucket/"}
	if _, err := documents.WriteObject(t.Context(), DocumentName, make([]byte, store.MaxSmallBodySize+1), object.ETag{}); err != nil {
		t.Error(err)
	}
}
