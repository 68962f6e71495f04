package store_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/store"
)

// newResponseCache returns a change that repeats the first response to each unconditional read for which isCached is true.
func newResponseCache(isCached func(*http.Response) bool) func(*http.Response) {
	type entry struct {
		response http.Response
		body     []byte
	}
	var entries sync.Map
	return func(response *http.Response) {
		request := response.Request
		key := request.Method + request.URL.String()
		if (request.Method != http.MethodGet && request.Method != http.MethodHead) || request.Header.Get("If-Match") != "" {
			return
		}
		if isCached(response) {
			body, _ := io.ReadAll(response.Body)
			entries.LoadOrStore(key, entry{*response, body})
		}
		if first, ok := entries.Load(key); ok {
			_ = response.Body.Close()
			*response = first.(entry).response
			response.Header, response.Body = response.Header.Clone(), io.NopCloser(bytes.NewReader(first.(entry).body))
		}
	}
}

func TestProbeRefusesAStoreThatIsSeenStale(t *testing.T) {
	for expected, change := range map[string]func(*http.Response){
		"HEAD of a key after its second creation": newResponseCache(func(response *http.Response) bool {
			return response.Request.Method == http.MethodHead && response.StatusCode == http.StatusNotFound
		}),
		"LIST of a key after its overwrite": newResponseCache(func(response *http.Response) bool { return response.Request.URL.Query().Has("prefix") }),
		"GET of a key after its overwrite": newResponseCache(func(response *http.Response) bool {
			return response.Request.Method == http.MethodGet && response.Header.Get("Etag") != ""
		}),
		"its clocks disagree": func(response *http.Response) {
			response.Header.Set("Date", time.Now().Add(time.Minute).UTC().Format(http.TimeFormat))
		},
	} {
		if _, err := probeBehindProxy(t, change); !errors.Is(err, store.ErrUnsupportedStore) || !strings.Contains(err.Error(), expected) {
			t.Errorf("Probe returned %v, expected a refusal with %q", err, expected)
		}
	}
}
