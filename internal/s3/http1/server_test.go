package http1

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"
)

const testTimeout = 30 * time.Second

type handlerFunc func(exchange *Exchange)

func (f handlerFunc) Serve(exchange *Exchange) { f(exchange) }

func (handlerFunc) Reject(exchange *Exchange, err error) { sendText(exchange, 400, err.Error()) }

func sendText(exchange *Exchange, status int, text string) {
	exchange.StartResponse(status)
	exchange.SendBody([]byte(text))
}

func echoRequest(exchange *Exchange) {
	content, err := io.ReadAll(exchange.Body())
	if err != nil {
		sendText(exchange, 400, err.Error())
		return
	}
	sendText(exchange, 200, exchange.Target+string(content))
}

type testServer struct {
	*Server
	t       *testing.T
	address string
}

func startServer(t *testing.T, handler handlerFunc, options ...func(*Server)) *testServer {
	server := &Server{NewHandler: func(*Connection) Handler { return handler }, MaxConnections: 100, Timeouts: DefaultTimeouts, Logger: slog.New(slog.DiscardHandler)}
	for _, option := range options {
		option(server)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		_ = server.Shutdown(t.Context())
		requireNoError(t, <-served)
	})
	return &testServer{server, t, listener.Addr().String()}
}

// runOnBothTransports runs test over TCP and over TLS, which use different read loops.
func runOnBothTransports(t *testing.T, test func(t *testing.T, transport func(*Server))) {
	t.Parallel()
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	for name, config := range map[string]*tls.Config{"TCP": nil, "TLS": {Certificates: certificateSource.TLS.Certificates}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, func(server *Server) { server.TLS = config })
		})
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func receiveValue[T any](t *testing.T, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		t.Fatal("timeout while waiting for the handler")
		panic("unreachable")
	}
}

type testClient struct {
	net.Conn
	t     *testing.T
	input *bufio.Reader
}

func (s *testServer) sendRequest(text string) *testClient {
	connection, err := net.Dial("tcp", s.address)
	requireNoError(s.t, err)
	s.t.Cleanup(func() { connection.Close() })
	requireNoError(s.t, connection.SetDeadline(time.Now().Add(testTimeout)))
	if s.TLS != nil {
		connection = tls.Client(connection, &tls.Config{InsecureSkipVerify: true})
	}
	client := &testClient{connection, s.t, bufio.NewReader(connection)}
	client.sendText(text)
	return client
}

func (c *testClient) sendText(text string) {
	c.t.Helper()
	_, err := io.WriteString(c, text)
	requireNoError(c.t, err)
}

func (c *testClient) expectResponse(status int, text string) *http.Response {
	c.t.Helper()
	response, err := http.ReadResponse(c.input, nil)
	requireNoError(c.t, err)
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != status || string(content) != text {
		c.t.Fatalf("received %d %.100q, %v; expected %d %.100q", response.StatusCode, content, err, status, text)
	}
	return response
}

func (c *testClient) expectClose() {
	c.t.Helper()
	if _, err := c.input.ReadByte(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Fatalf("read returned %v, expected a closed connection", err)
	}
}

// The read loop waits after a short read. A lost readiness edge would stall one of these connections.
func TestPipelinedRequestsSplitAtRandomOffsets(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, transport func(*Server)) {
		server := startServer(t, echoRequest, transport)
		random := rand.New(rand.NewPCG(3, 4))
		var stream strings.Builder
		var expected []string
		for i := range 3000 {
			target, content := fmt.Sprintf("/%d%s", i, strings.Repeat("k", random.IntN(1<<random.IntN(14)))), ""
			if random.IntN(4) > 0 {
				fmt.Fprintf(&stream, "GET %s HTTP/1.1\r\nHost: a\r\n\r\n", target)
			} else {
				content = strings.Repeat("b", random.IntN(1<<random.IntN(17)))
				fmt.Fprintf(&stream, "PUT %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", target, len(content), content)
			}
			expected = append(expected, target+content)
		}
		client := server.sendRequest("")
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() {
			for rest := stream.String(); rest != ""; {
				size, err := io.WriteString(client, rest[:min(len(rest), 1+random.IntN(1<<random.IntN(14)))])
				rest = rest[size:]
				if err != nil {
					return
				}
			}
		})
		for _, text := range expected {
			client.expectResponse(200, text)
		}
	})
}

func TestChunkedBodyAndExpectContinue(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, transport func(*Server)) {
		client := startServer(t, echoRequest, transport).sendRequest("PUT /a HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n")
		client.expectResponse(100, "")
		client.sendText("2\r\nbc\r\n1;extension\r\nd\r\n0\r\nTrailer: x\r\n\r\n")
		client.expectResponse(200, "/abcd")
		client.sendText("PUT /empty HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 0\r\n\r\n")
		client.expectResponse(100, "")
		client.expectResponse(200, "/empty")
	})
}

func TestUnreadBodyIsNeverParsedAsARequest(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, transport func(*Server)) {
		server := startServer(t, func(exchange *Exchange) { sendText(exchange, 403, exchange.Target) }, transport)
		const inner = "GET /inner HTTP/1.1\r\nHost: a\r\n\r\n"
		client := server.sendRequest(fmt.Sprintf("PUT /a HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%sGET /b HTTP/1.1\r\nHost: a\r\n\r\n", len(inner), inner))
		client.expectResponse(403, "/a")
		client.expectResponse(403, "/b")
		for _, rest := range []string{
			"Expect: 100-continue\r\nContent-Length: 5\r\n\r\n",
			"Transfer-Encoding: chunked\r\n\r\n" + inner,
			fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(inner)<<19, strings.Repeat(inner, 1<<19)),
		} {
			client := server.sendRequest("PUT /c HTTP/1.1\r\nHost: a\r\n" + rest)
			client.expectResponse(403, "/c")
			client.expectClose()
		}
	})
}

func TestLimitsGetAResponse(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, transport func(*Server)) {
		server := startServer(t, echoRequest, transport)
		server.sendRequest("GET /"+strings.Repeat("k", 1<<20)).expectResponse(400, ErrHeadTooLarge.Error())
		server.sendRequest("GET / HTTP/1.1\r\nHost: a\r\n"+strings.Repeat("a: b\r\n", MaxHeaderCount+1)).expectResponse(400, ErrHeadTooLarge.Error())
		server = startServer(t, echoRequest, transport, func(server *Server) { server.MaxConnections = 1 })
		server.sendRequest("GET /1 HTTP/1.1\r\nHost: a\r\n\r\n").expectResponse(200, "/1")
		server.sendRequest("GET /2 HTTP/1.1\r\nHost: a\r\n\r\n").expectResponse(400, ErrTooManyConnections.Error())
	})
}

func TestStalledClientsAreDisconnected(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, transport func(*Server)) {
		failures := make(chan error, 2)
		server := startServer(t, func(exchange *Exchange) {
			_, err := io.ReadAll(exchange.Body())
			exchange.StartResponse(200)
			if exchange.Target == "/idle" {
				exchange.EndHeader(0)
				return
			}
			for err == nil {
				err = exchange.SendPart(make([]byte, 1<<20))
			}
			failures <- err
		}, transport, func(server *Server) { server.Timeouts = Timeouts{time.Second, time.Second, time.Second} })
		idle, partial := server.sendRequest("GET /idle HTTP/1.1\r\nHost: a\r\n\r\n"), server.sendRequest("GET / HTTP/1.1\r\nHost: a\r\n")
		server.sendRequest("GET /unread HTTP/1.1\r\nHost: a\r\n\r\n")
		slowSender := server.sendRequest("PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 1000000\r\n\r\n")
		go func() {
			for err := error(nil); err == nil; time.Sleep(50 * time.Millisecond) {
				_, err = slowSender.Write([]byte{0})
			}
		}()
		idle.expectResponse(200, "")
		idle.expectClose()
		partial.expectClose()
		_ = receiveValue(t, failures)
		_ = receiveValue(t, failures)
	})
}

func TestDisconnectCancelsTheContext(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, transport func(*Server)) {
		events := make(chan error, 1)
		server := startServer(t, func(exchange *Exchange) {
			if exchange.Method == "PUT" {
				exchange.WatchDisconnect()
			}
			_, _ = io.ReadAll(exchange.Body())
			ctx := exchange.connection.Context()
			exchange.connection.CheckDisconnect()
			if exchange.Target == "/wait" {
				events <- ctx.Err()
				<-ctx.Done()
				events <- ctx.Err()
			}
			sendText(exchange, 200, "")
		}, transport)
		for _, request := range []string{"GET /wait HTTP/1.1\r\nHost: a\r\n\r\n", "PUT /wait HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nx"} {
			client := server.sendRequest("PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nx")
			client.expectResponse(200, "")
			client.sendText(request)
			requireNoError(t, receiveValue(t, events))
			client.Close()
			if err := receiveValue(t, events); !errors.Is(err, context.Canceled) {
				t.Fatalf("context error is %v", err)
			}
		}
	})
}

// An HTTP client library under a backend may still be reading the body when the backend returns.
func TestResponseInterruptsABodyReadOnAnotherGoroutine(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, transport func(*Server)) {
		failure := make(chan error, 1)
		client := startServer(t, func(exchange *Exchange) {
			body := exchange.Body()
			_, _ = body.Read(make([]byte, 1))
			go func() {
				_, err := io.ReadAll(body)
				failure <- err
			}()
			sendText(exchange, 503, "")
		}, transport).sendRequest("PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: 100\r\n\r\nxy")
		client.expectResponse(503, "")
		if receiveValue(t, failure) == nil {
			t.Fatal("a partial body was read without an error")
		}
	})
}

func TestResponseBodies(t *testing.T) {
	content := make([]byte, 3*transferUnit+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	runOnBothTransports(t, func(t *testing.T, transport func(*Server)) {
		server := startServer(t, func(exchange *Exchange) {
			exchange.StartResponse(200)
			if exchange.Target == "/parts" {
				_ = exchange.SendPart(bytes.Clone(content[:10]))
				exchange.SendBody(bytes.Clone(content[10:]))
				return
			}
			exchange.EndHeader(int64(len(content)))
			switch exchange.Target {
			case "/memory":
				_, _ = exchange.Write(content[:10])
				_, _ = exchange.Write(content[10:])
			case "/reader":
				_, _ = exchange.ReadFrom(bytes.NewReader(content))
			case "/short":
				_, _ = exchange.Write(content[:10])
			case "/panic":
				panic("handler failure")
			}
		}, transport)
		server.sendRequest("GET /panic HTTP/1.1\r\nHost: a\r\n\r\n").expectClose()
		server.sendRequest("GET /parts HTTP/1.0\r\n\r\n").expectResponse(200, string(content))
		client := server.sendRequest("")
		for _, target := range []string{"/parts", "/memory", "/reader"} {
			client.sendText("GET " + target + " HTTP/1.1\r\nHost: a\r\n\r\n")
			client.expectResponse(200, string(content))
		}
		client.sendText("GET /short HTTP/1.1\r\nHost: a\r\n\r\n")
		response, err := http.ReadResponse(client.input, nil)
		requireNoError(t, err)
		if _, err := io.ReadAll(response.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("a short body ended with %v", err)
		}
	})
}

func TestShutdownFinishesRequestsAndClosesIdleConnections(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, transport func(*Server)) {
		server := startServer(t, echoRequest, transport)
		idle := server.sendRequest("GET /a HTTP/1.1\r\nHost: a\r\n\r\n")
		idle.expectResponse(200, "/a")
		active := server.sendRequest("PUT /b HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n")
		active.expectResponse(100, "")
		stopped := make(chan error, 1)
		go func() { stopped <- server.Shutdown(t.Context()) }()
		idle.expectClose()
		active.sendText("c")
		if !active.expectResponse(200, "/bc").Close {
			t.Error("the last response has no Connection: close")
		}
		requireNoError(t, receiveValue(t, stopped))
	})
}
