package s3server

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

// openConnection returns a connection that stays open until the test ends.
func (s *testServer) openConnection(t *testing.T) net.Conn {
	connection := must.Get(net.Dial("tcp", s.address))
	t.Cleanup(func() { connection.Close() })
	must.Get(0, connection.SetDeadline(time.Now().Add(time.Minute)))
	return connection
}

func readResponse(connection net.Conn) *http.Response {
	response := must.Get(http.ReadResponse(bufio.NewReader(connection), nil))
	must.Get(io.Copy(io.Discard, response.Body))
	must.Get(0, response.Body.Close())
	return response
}

func TestOneAccessKeyCannotTakeEveryRequest(t *testing.T) {
	const limit = 16
	isDecided := make(chan struct{}, limit)
	server := startServer(t, Config{
		Backend: &recordingBackend{}, MaxActiveRequests: limit,
		BeforeOperation: func(ctx context.Context, _ Operation, path object.Path) error {
			if path == "bucket/read/a" {
				isDecided <- struct{}{}
				<-ctx.Done()
			}
			return nil
		},
	})
	for range limit {
		connection := server.openConnection(t)
		must.Get(0, server.newRequest(scopedKey, "GET /bucket/read/a", "").Write(connection))
		go func() {
			if _, err := connection.Read(make([]byte, 1)); err == nil {
				isDecided <- struct{}{}
			}
		}()
		<-isDecided
	}
	expectText(t, "the same key", server.sendRequest(scopedKey, "GET /bucket/read/a", ""), "status 503", "<Code>SlowDown<")
	expectText(t, "another key", server.sendRequest(adminKey, "GET /bucket/key", ""), "status 200")
}

func TestOneAccessKeyCannotTakeEveryConnection(t *testing.T) {
	const limit = 16
	for name, key := range map[string]*auth.Key{"valid key": scopedKey, "no key": nil} {
		server := startServer(t, Config{Backend: &recordingBackend{}}, func(s *Server) { s.http.MaxConnections = limit })
		waitForConnectionCount := func(expected int) {
			for deadline := time.Now().Add(time.Minute); server.http.ConnectionCount() != expected; time.Sleep(time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("%s: %d connections are open, expected %d", name, server.http.ConnectionCount(), expected)
				}
			}
		}
		// The second round shows that closed connections no longer count.
		for range 2 {
			var kept []net.Conn
			for range limit {
				connection := server.openConnection(t)
				must.Get(0, server.newRequest(key, "GET /bucket/read/a", "").Write(connection))
				if !readResponse(connection).Close {
					kept = append(kept, connection)
				}
				waitForConnectionCount(len(kept))
			}
			other := server.openConnection(t)
			must.Get(0, server.newRequest(adminKey, "GET /bucket/key", "").Write(other))
			if status := readResponse(other).StatusCode; status != http.StatusOK || len(kept) != limit*7/8 {
				t.Fatalf("%s: another key got status %d beside %d connections, expected 200 and %d", name, status, len(kept), limit*7/8)
			}
			for _, connection := range append(kept, other) {
				connection.Close()
			}
			waitForConnectionCount(0)
		}
	}
}

func TestInvalidRequestsGetTheStatusOfTheHTTPStandard(t *testing.T) {
	server := startServer(t, Config{Backend: &recordingBackend{}})
	for head, expected := range map[string]int{
		"GET /bucket/key HTTP/1.1\r\n\r\n":                                                http.StatusBadRequest,
		"GET /bucket/key HTTP/1.0\r\n\r\n":                                                http.StatusForbidden,
		"PUT /bucket/key HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip, chunked\r\n\r\n": http.StatusNotImplemented,
		"PUT /bucket/key HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip\r\n\r\n":          http.StatusBadRequest,
	} {
		connection := server.openConnection(t)
		must.Get(io.WriteString(connection, head))
		if status := readResponse(connection).StatusCode; status != expected {
			t.Errorf("%q got status %d, expected %d", head, status, expected)
		}
	}
	expectText(t, "PATCH of a key", server.sendRequest(adminKey, "PATCH /bucket/key", ""), "status 405", "Allow: GET, HEAD, PUT, DELETE\r")
	expectText(t, "PUT of the service", server.sendRequest(adminKey, "PUT /", ""), "status 405", "Allow: GET\r")
}
