package s3server

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

// slowPutBackend reads the body, and answers once released is closed or after 5 s.
type slowPutBackend struct {
	object.Backend
	released chan struct{}
}

func (b slowPutBackend) Put(_ context.Context, _ object.Path, body object.Body, _ object.PutOptions) (object.ETag, error) {
	if _, err := io.Copy(io.Discard, body); err != nil {
		return object.ETag{}, err
	}
	select {
	case <-b.released:
		return object.ParseETag("stored"), nil
	case <-time.After(5 * time.Second):
		return object.ETag{}, object.ErrUnavailable
	}
}

func TestSlowUploadKeepsItsClientWaiting(t *testing.T) {
	backend := slowPutBackend{released: make(chan struct{})}
	server := startServer(t, Config{Backend: backend}, func(server *Server) { server.keepAliveInterval = 3 * time.Millisecond })
	request, interimCount := server.newRequest(adminKey, "PUT /bucket/a", "text"), 0
	request.Header.Set("Expect", "100-continue")
	trace := &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		if interimCount++; interimCount == 2 { // The first asks for the body.
			close(backend.released)
		}
		return nil
	}}
	response := must.Get(http.DefaultClient.Do(request.WithContext(httptrace.WithClientTrace(t.Context(), trace))))
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || response.Header.Get("Etag") != `"stored"` {
		t.Errorf("received %s with ETag %q, expected interim responses and then the result", response.Status, response.Header.Get("Etag"))
	}
}

func TestKnownIssueSpooledUploadShowsNoProgress(t *testing.T) {
	backend := slowPutBackend{released: make(chan struct{})}
	server := startServer(t, Config{Backend: backend}, func(server *Server) { server.keepAliveInterval = 3 * time.Millisecond })
	trace := &httptrace.ClientTrace{GotFirstResponseByte: func() { close(backend.released) }}
	request := server.newRequest(adminKey, "PUT /bucket/a", "text")
	response := must.Get(http.DefaultClient.Do(request.WithContext(httptrace.WithClientTrace(t.Context(), trace))))
	defer response.Body.Close()
	knownissue.Check(t, response.StatusCode == http.StatusOK, "every client sees progress while its spooled upload goes to the store")
}
