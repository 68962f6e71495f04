package rpc

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// If a firewall has forgotten them, the connections of the bulk class delay one large read in turn.
func TestIdleBulkConnectionSendsKeepAlives(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(ServerConfig{PeerSecret: "secret"}, nil)
	defer server.Close()
	go server.Serve(listener) //nolint:errcheck // returns nil after Close
	client := NewClient(listener.Addr().String(), DialConfig{Secret: "secret"}, nil)
	defer client.Close()
	bulk := client.openConnection(BulkClass, 0)
	var stream net.Conn
	for stream == nil {
		time.Sleep(time.Millisecond)
		bulk.mutex.Lock()
		stream, err = bulk.stream, bulk.err
		bulk.mutex.Unlock()
		if err != nil {
			t.Fatal(err)
		}
	}
	var idleSeconds int
	_ = getSocket(stream).GetRaw().Control(func(descriptor uintptr) {
		idleSeconds, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
	})
	if err != nil {
		t.Fatal(err)
	}
	if idleSeconds != 15 {
		t.Errorf("TCP_KEEPIDLE is %d, expected 15", idleSeconds)
	}
}
