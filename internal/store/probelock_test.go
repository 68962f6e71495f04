package store

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"golang.org/x/net/netutil"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// The store has no lock, and only one connection, which the PUT occupies.
func TestKnownIssueProbeTakesConnectionShortageForLock(t *testing.T) {
	var isStored atomic.Bool
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			_, err := io.Copy(io.Discard, r.Body)
			isStored.Store(err == nil)
		}
		w.Header().Set("Connection", "close")
		w.Header().Set("Content-Length", "0")
		w.Header().Set("ETag", `"d41d8cd98f00b204e9800998ecf8427e"`)
		w.Header().Set("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
		if !isStored.Load() {
			w.WriteHeader(http.StatusNotFound)
		}
	}))
	server.Listener = netutil.LimitListener(server.Listener, 1)
	server.Start()
	defer server.Close()
	client, err := New(t.Context(), Config{Endpoint: server.URL, AccessKeyID: "key", SecretAccessKey: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	var isBlocked bool
	err = (&prober{ctx: t.Context(), backend: client, prefix: "bucket/control/"}).checkReadDuringPut(&isBlocked)
	t.Logf("checkReadDuringPut returned %v with isBlocked=%t", err, isBlocked)
	knownissue.Check(t, err == nil && !isBlocked, "the probe reports no lock on a store that is only short of connections")
}
