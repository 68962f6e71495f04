package store_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

// probeBehindProxy probes an emulator whose responses pass through change.
func probeBehindProxy(t *testing.T, change func(*http.Response)) (store.Capabilities, error) {
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(emulatortest.Start(t).Endpoint)))
	proxy.ModifyResponse = func(response *http.Response) error {
		change(response)
		return nil
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	return store.Probe(t.Context(), newClient(t, server.URL), emulatortest.Bucket+"/")
}

func TestProbeFindsWhetherTrailersAreVerified(t *testing.T) {
	setStatus := func(response *http.Response, status int) {
		response.StatusCode, response.Body = status, http.NoBody
		response.Header = http.Header{"Etag": {`"etag"`}}
	}
	hasTrailer := func(response *http.Response) bool { return response.Request.Header.Get("X-Amz-Trailer") != "" }
	for name, change := range map[string]func(*http.Response){
		"verified": func(*http.Response) {},
		"not verified": func(response *http.Response) {
			if hasTrailer(response) && response.StatusCode == http.StatusBadRequest {
				setStatus(response, http.StatusOK)
			}
		},
		"refused for parts": func(response *http.Response) {
			if hasTrailer(response) && response.Request.URL.Query().Has("uploadId") {
				setStatus(response, http.StatusBadRequest)
			}
		},
		"encoding is stored": func(response *http.Response) {
			if response.Request.Method == http.MethodGet && response.Header.Get("Etag") != "" {
				response.Header.Set("Content-Encoding", "aws-chunked")
			}
		},
	} {
		expected := store.Capabilities{IgnoresTrailingChecksum: name != "verified"}
		if actual, err := probeBehindProxy(t, change); actual != expected || err != nil {
			t.Errorf("%s: Probe returned %+v, %v, expected %+v", name, actual, err, expected)
		}
	}
}
