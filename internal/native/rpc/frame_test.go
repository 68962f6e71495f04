package rpc_test

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

func TestStalledReaderIsBoundedAndDisconnected(t *testing.T) {
	const budget = 4 << 20
	server, address := startServer(t, rpc.ServerConfig{Limits: rpc.Limits{MaxBufferedBytes: budget, WriteTimeout: time.Second}})
	stalled, err := rpc.DialRaw(t.Context(), address, user)
	check(t, err)
	defer stalled.Close()
	var requests []byte
	for callID := range uint32(500) {
		requests = rpc.AppendRequest(requests, callID, methodLarge, nil)
	}
	_, err = stalled.Write(requests)
	check(t, err)
	waitUntil(t, "the responses past the budget are shed", func() bool {
		stats := server.GetStats()
		return stats.ShedCalls > 0 && stats.BufferedBytes <= budget
	})
	check(t, callMethod(t.Context(), newClient(t, address, user), methodEcho, largeData[:4096]))
	waitUntil(t, "the connection is closed and its memory released", func() bool {
		stats := server.GetStats()
		return stats.StalledConnections == 1 && stats.InFlight == 0 && stats.BufferedBytes == 0
	})
}

// The server can see the last frame and the end of the connection in one readiness event.
func TestDisconnectWithLastFrameCancelsCall(t *testing.T) {
	server, address := startServer(t, rpc.ServerConfig{})
	for range 200 {
		connection, err := rpc.DialRaw(t.Context(), address, user)
		check(t, err)
		_, err = connection.Write(rpc.AppendRequest(nil, 1, methodHold, nil))
		check(t, err)
		connection.Close()
	}
	waitUntil(t, "every call and connection has ended", func() bool {
		stats := server.GetStats()
		return stats.InFlight == 0 && stats.Connections == 0
	})
}

// FuzzServer sends arbitrary bytes before or after the handshake. The server must end the connection, release what it
// holds, and keep serving.
func FuzzServer(f *testing.F) {
	f.Add(true, rpc.AppendRequest(rpc.AppendRequest(nil, 1, methodEchoInline, []byte("a")), 1, methodHold, nil))
	f.Add(true, rpc.AppendStream(rpc.AppendStream(nil, 1, methodFail, []byte("a")), 2, methodEcho, []byte("b")))
	f.Add(true, rpc.AppendRequest(nil, 1, methodEcho, make([]byte, 9000)))
	f.Add(true, bytes.Repeat([]byte{0xff}, 12))
	f.Add(false, []byte("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	f.Add(false, append([]byte("RNGC\x02\x03"), make([]byte, 60)...))
	server, address := startServer(f, rpc.ServerConfig{OnPeerMessage: func([]byte) {}})
	client := newClient(f, address, user)
	f.Fuzz(func(t *testing.T, isAuthenticated bool, input []byte) {
		dial := func() (net.Conn, error) { return net.Dial("tcp", address) }
		if isAuthenticated {
			dial = func() (net.Conn, error) { return rpc.DialRaw(t.Context(), address, peer) }
		}
		connection, err := dial()
		check(t, err)
		// The server may close first, so these calls may fail. The reset avoids a port in TIME_WAIT for each input.
		_ = connection.(interface{ SetLinger(int) error }).SetLinger(0)
		_, _ = connection.Write(input)
		_ = connection.SetReadDeadline(time.Now().Add(2 * time.Millisecond))
		_, _ = io.Copy(io.Discard, connection)
		connection.Close()
		check(t, callMethod(t.Context(), client, methodEchoInline, input[:min(len(input), 100)]))
		waitUntil(t, "the server has released the connection", func() bool {
			stats := server.GetStats()
			return stats.Connections == 1 && stats.InFlight == 0 && stats.BufferedBytes == 0
		})
	})
}

// FuzzClient answers a call with arbitrary bytes. The call must return, with data only from the input.
func FuzzClient(f *testing.F) {
	f.Add(rpc.AppendResponse(rpc.AppendResponse(nil, 7, nil, []byte("other")), 1, []byte("head"), []byte("data")))
	f.Add(bytes.Repeat([]byte{0xff}, 12))
	listener := nativetest.Listen(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		go rpc.ServeFrames(listener, peer.Secret, input)
		call := rpc.NewCall(methodEcho)
		err := newClient(t, listener.Addr().String(), peer).Call(t.Context(), rpc.SmallClass, call)
		if err == nil && !bytes.Contains(input, append(call.Head, call.Data...)) {
			t.Errorf("the response %q, %q is not in the input", call.Head, call.Data)
		}
	})
}
