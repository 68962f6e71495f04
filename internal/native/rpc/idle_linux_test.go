package rpc

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyTheClientSendsKeepAlives(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(ServerConfig{PeerSecret: "secret"}, nil)
	defer server.Close()
	go server.Serve(listener) //nolint:errcheck // returns nil after Close
	dialed, err := dial(t.Context(), listener.Addr().String(), DialConfig{Secret: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	defer dialed.Close()
	sides := map[string]net.Conn{"client": dialed}
	server.mutex.Lock()
	for accepted := range server.connections {
		sides["server"] = accepted.socket
	}
	server.mutex.Unlock()
	for _, name := range []string{"client", "server"} {
		var isEnabled, idleSeconds int
		_ = getSocket(sides[name]).GetRaw().Control(func(descriptor uintptr) {
			isEnabled, _ = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_KEEPALIVE)
			idleSeconds, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
		})
		isExpected := map[string]bool{"client": idleSeconds == 15, "server": time.Duration(idleSeconds)*time.Second > idleTimeout}
		if isEnabled != 1 || !isExpected[name] {
			t.Errorf("the %s has SO_KEEPALIVE %d and TCP_KEEPIDLE %d s, expected 1, and 15 s for a client or over %v for a server",
				name, isEnabled, idleSeconds, idleTimeout)
		}
	}
}
