package rawsocket

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/testkit/must"
)

// A cork that stayed would delay the end of every later response by 200 ms.
func TestLargeTLSMessageLeavesNoCork(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	listener := must.Get(tls.Listen("tcp", "127.0.0.1:0", certificateSource.TLS))
	defer listener.Close()
	head, data, received := []byte("head"), bytes.Repeat([]byte{1}, 2*minCorkedSize+1), make(chan []byte)
	go func() {
		connection := must.Get(listener.Accept())
		defer connection.Close()
		content, _ := io.ReadAll(connection)
		received <- content
	}()
	socket := Wrap(must.Get(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn))
	session := tls.Client(socket, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // The server is this test's.
	if err := WriteMessage(session, head, data, false); err != nil {
		t.Error(err)
	}
	cork := -1
	_ = socket.raw.Control(func(descriptor uintptr) {
		cork, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK)
	})
	session.Close()
	if content := <-received; cork != 0 || !bytes.Equal(content, append(head, data...)) {
		t.Errorf("TCP_CORK is %d, and %d bytes arrived, expected 0 and the message", cork, len(content))
	}
}
