package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestProfilesAreServedOnlyToLoopback(t *testing.T) {
	handler := NewHTTPServer(func() bool { return true }).Handler
	for _, test := range []struct {
		peer, target   string
		expectedStatus int
	}{
		{"127.0.0.1:1", "/debug/pprof/heap", http.StatusOK}, {"[::1]:1", "/debug/pprof/heap", http.StatusOK},
		{"192.0.2.1:1", "/debug/pprof/heap", http.StatusForbidden}, {"192.0.2.1:1", "/debug/pprof/profile?seconds=1", http.StatusForbidden},
		{"192.0.2.1:1", "/debug/pprof/trace", http.StatusForbidden}, {"192.0.2.1:1", "/metrics", http.StatusOK},
	} {
		request, response := httptest.NewRequest(http.MethodGet, test.target, nil), httptest.NewRecorder()
		request.RemoteAddr = test.peer
		if handler.ServeHTTP(response, request); response.Code != test.expectedStatus {
			t.Errorf("%s from %s got status %d, expected %d", test.target, test.peer, response.Code, test.expectedStatus)
		}
	}
}
