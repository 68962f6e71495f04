package store

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"
)

func startListTransport(t *testing.T) *listTransport {
	transport := newListTransport(configureTransport(new(http.Transport)))
	t.Cleanup(transport.CloseIdleConnections)
	return transport
}

func getBody(ctx context.Context, transport http.RoundTripper, location string) (string, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

// startScriptedServer calls respond for each request, with the number of its connection and its own number there.
func startScriptedServer(t *testing.T, respond func(socket net.Conn, connectionNumber, requestNumber int)) (location string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connectionNumber := 1; ; connectionNumber++ {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer socket.Close()
				for reader, requestNumber := bufio.NewReader(socket), 1; ; requestNumber++ {
					if _, err := http.ReadRequest(reader); err != nil {
						return
					}
					respond(socket, connectionNumber, requestNumber)
				}
			}()
		}
	}()
	return "http://" + listener.Addr().String()
}

func formatResponse(connectionNumber, requestNumber int) string {
	return fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n%d.%d", connectionNumber, requestNumber)
}

func TestListTransportReusesOnlyCleanConnections(t *testing.T) {
	const unsolicited = "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nold"
	for name, test := range map[string]struct {
		// first is the first response, and later is sent before the second request.
		first, later       string
		dropsSecondRequest bool
		expected           string
	}{
		"a complete response":          {first: formatResponse(1, 1), expected: "1.2"},
		"an interim response":          {first: "HTTP/1.1 103 Early Hints\r\n\r\n" + formatResponse(1, 1), expected: "1.2"},
		"a chunked response":           {first: "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n3\r\n1.1\r\n0\r\n\r\n", expected: "1.2"},
		"Connection: close":            {first: "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 3\r\n\r\n1.1", expected: "2.1"},
		"two responses":                {first: formatResponse(1, 1) + unsolicited, expected: "2.1"},
		"a response while idle":        {first: formatResponse(1, 1), later: unsolicited, expected: "2.1"},
		"a close that meets a request": {first: formatResponse(1, 1), dropsSecondRequest: true, expected: "2.1"},
	} {
		sockets, transport := make(chan net.Conn, 1), startListTransport(t)
		location := startScriptedServer(t, func(socket net.Conn, connectionNumber, requestNumber int) {
			switch {
			case connectionNumber == 1 && requestNumber == 1:
				sockets <- socket
				fmt.Fprint(socket, test.first)
			case connectionNumber == 1 && test.dropsSecondRequest:
				socket.Close()
			default:
				fmt.Fprint(socket, formatResponse(connectionNumber, requestNumber))
			}
		})
		first, firstErr := getBody(t.Context(), transport, location)
		if test.later != "" {
			fmt.Fprint(<-sockets, test.later)
			time.Sleep(20 * time.Millisecond) // for its delivery
		}
		if second, err := getBody(t.Context(), transport, location); first != "1.1" || second != test.expected {
			t.Errorf("after %s, the bodies are %q and %q with the error %v, expected 1.1 and %s", name, first, second, errors.Join(firstErr, err), test.expected)
		}
	}
}

func TestListTransportAbandonsCancelledRequests(t *testing.T) {
	for _, sent := range []string{"", "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n1"} {
		ctx, cancel := context.WithCancelCause(t.Context())
		transport := startListTransport(t)
		location := startScriptedServer(t, func(socket net.Conn, connectionNumber, requestNumber int) {
			if connectionNumber == 1 {
				fmt.Fprint(socket, sent)
				time.AfterFunc(10*time.Millisecond, func() { cancel(errTimeout) })
			} else {
				fmt.Fprint(socket, formatResponse(connectionNumber, requestNumber))
			}
		})
		if _, err := getBody(ctx, transport, location); !errors.Is(err, errTimeout) {
			t.Errorf("after %q, the error is %v, expected %v", sent, err, errTimeout)
		}
		if body, err := getBody(t.Context(), transport, location); body != "2.1" {
			t.Errorf("after %q, the next body is %q with the error %v, expected 2.1", sent, body, err)
		}
	}
}

func TestListTransportVerifiesTLSAndClosesIdleConnections(t *testing.T) {
	var openCount atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "page") }))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		openCount.Add(map[http.ConnState]int32{http.StateNew: 1, http.StateClosed: -1}[state])
	}
	server.StartTLS()
	defer server.Close()
	transport := startListTransport(t)
	if _, err := getBody(t.Context(), transport, server.URL); err == nil {
		t.Error("a certificate of an unknown authority was accepted")
	}
	transport.template.TLSClientConfig, transport.template.IdleConnTimeout = server.Client().Transport.(*http.Transport).TLSClientConfig, 20*time.Millisecond
	if body, err := getBody(t.Context(), transport, server.URL); body != "page" {
		t.Fatalf("the body is %q with the error %v, expected page", body, err)
	}
	for deadline := time.Now().Add(10 * time.Second); openCount.Load() > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the idle connection is still open")
		}
	}
}

func TestListTransportUsesTheProxy(t *testing.T) {
	transport := startListTransport(t)
	proxy, _ := url.Parse(startScriptedServer(t, func(socket net.Conn, _, _ int) { fmt.Fprint(socket, formatResponse(9, 9)) }))
	transport.template.Proxy = http.ProxyURL(proxy)
	location := startScriptedServer(t, func(socket net.Conn, _, _ int) { fmt.Fprint(socket, formatResponse(1, 1)) })
	if body, err := getBody(t.Context(), transport, location); body != "9.9" {
		t.Errorf("the body is %q with the error %v, expected that of the proxy", body, err)
	}
}
