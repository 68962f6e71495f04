package store_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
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

func TestProbeFindsIgnoredChecksums(t *testing.T) {
	capabilities, err := probeBehindProxy(t, func(response *http.Response) {
		switch header := response.Request.Header; {
		case header.Get("X-Amz-Trailer") == object.ChecksumSHA1.GetHeader():
			response.StatusCode, response.Body, response.Header = http.StatusOK, http.NoBody, http.Header{"Etag": {`"etag"`}}
		case header.Get(object.ChecksumMD5.GetHeader()) != "", header.Get(object.HeaderChecksumAlgorithm) == "CRC64NVME":
			response.StatusCode, response.Body, response.Header = http.StatusBadRequest, http.NoBody, http.Header{}
		}
	})
	expected := []object.ChecksumAlgorithm{object.ChecksumCRC64NVME, object.ChecksumSHA1, object.ChecksumMD5}
	ignored := slices.DeleteFunc(slices.Collect(object.ChecksumAlgorithms()), capabilities.AcceptsChecksum)
	if err != nil || !slices.Equal(ignored, expected) || len(capabilities.Warnings()) != 1 {
		t.Errorf("Probe found %v ignored, with %q and %v, expected %v and one warning", ignored, capabilities.Warnings(), err, expected)
	}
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
