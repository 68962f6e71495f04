package store

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/netutil"
)

func expectNoLockFound(t *testing.T, endpoint string) {
	t.Helper()
	client, err := New(t.Context(), Config{Endpoint: endpoint, AccessKeyID: "key", SecretAccessKey: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	var isBlocked bool
	err = (&prober{ctx: t.Context(), backend: probeBackend{Backend: client}, prefix: "bucket/control/"}).checkReadDuringPut(client, &isBlocked)
	if err != nil || isBlocked {
		t.Errorf("checkReadDuringPut returned %v with isBlocked=%t, expected nil and false", err, isBlocked)
	}
}

// The store has no lock, and only one connection, which the PUT occupies.
func TestProbeDoesNotTakeConnectionShortageForLock(t *testing.T) {
	t.Parallel()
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
	expectNoLockFound(t, server.URL)
}

// The store has a lock, and accepts its second connection only after longer than a HEAD may wait.
func TestProbeFindsLockAfterConnectionShortage(t *testing.T) {
	t.Parallel()
	var keyLock sync.RWMutex
	var connectionCount atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "0")
		w.Header().Set("ETag", `"d41d8cd98f00b204e9800998ecf8427e"`)
		w.Header().Set("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
		switch {
		case r.Method == http.MethodPut:
			keyLock.Lock()
			defer keyLock.Unlock()
			_, _ = io.Copy(io.Discard, r.Body) // The probe's result shows a failure.
		case strings.HasSuffix(r.URL.Path, "/object"):
			keyLock.RLock()
			defer keyLock.RUnlock()
		default:
			w.WriteHeader(http.StatusNotFound)
		}
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew && connectionCount.Add(1) == 2 {
			time.Sleep(blockedHeadTimeout * 3 / 2)
		}
	}
	server.Start()
	defer server.Close()
	client, err := New(t.Context(), Config{Endpoint: server.URL, AccessKeyID: "key", SecretAccessKey: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	var isBlocked bool
	err = (&prober{ctx: t.Context(), backend: probeBackend{Backend: client}, prefix: "bucket/control/"}).checkReadDuringPut(client, &isBlocked)
	if err != nil || !isBlocked {
		t.Errorf("checkReadDuringPut returned %v with isBlocked=%t, expected nil and true", err, isBlocked)
	}
}

// The store has no lock, and is slow only for the first HEAD of the PUT's key.
func TestProbeDoesNotTakeOneLateHeadForLock(t *testing.T) {
	t.Parallel()
	var storedPaths sync.Map
	var headCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			_, _ = io.Copy(io.Discard, r.Body) // The probe's result shows a failure.
			storedPaths.Store(r.URL.Path, true)
		} else if strings.HasSuffix(r.URL.Path, "/object") && headCount.Add(1) == 1 {
			time.Sleep(blockedHeadTimeout * 3 / 2)
		}
		w.Header().Set("Content-Length", "0")
		w.Header().Set("ETag", `"d41d8cd98f00b204e9800998ecf8427e"`)
		w.Header().Set("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
		if _, isStored := storedPaths.Load(r.URL.Path); !isStored {
			w.WriteHeader(http.StatusNotFound)
		}
	}))
	defer server.Close()
	expectNoLockFound(t, server.URL)
}
