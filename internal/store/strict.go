package store

import "net/http"

// strictTransport implements Config.IsStrict. A signature need not cover Cache-Control.
type strictTransport struct{ next http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (t strictTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet || request.Method == http.MethodHead {
		request = request.Clone(request.Context())
		request.Header.Set("Cache-Control", "no-cache")
	}
	return t.next.RoundTrip(request)
}
