package rpc_test

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/native/rpc"
)

// A client of version 2 set the highest bit of its version if it sent a cluster identity after its key ID.
func TestServerRefusesClientOfAnotherVersion(t *testing.T) {
	for version, identitySize := range map[byte]int{2: 0, 0x82: 24} {
		var log bytes.Buffer
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		server := rpc.NewServer(rpc.ServerConfig{PeerSecret: peer.Secret, Logger: slog.New(slog.NewTextHandler(&log, nil))}, nil)
		go server.Serve(listener) //nolint:errcheck // returns nil after Close
		connection, err := net.Dial("tcp", listener.Addr().String())
		check(t, err)
		_, err = connection.Write(append([]byte{'R', 'N', 'G', 'C', version}, make([]byte, 17+identitySize)...))
		check(t, err)
		check(t, connection.(*net.TCPConn).CloseWrite())
		answer, err := io.ReadAll(connection)
		check(t, err)
		check(t, connection.Close())
		server.Close()
		if len(answer) != 22 || answer[4] != rpc.FormatVersion {
			t.Errorf("the answer to version %#x is %x, expected only a hello with version %d", version, answer, rpc.FormatVersion)
		}
		if expected := "the client has protocol version 2, and this program has version 6"; !strings.Contains(log.String(), expected) {
			t.Errorf("the log is %q, expected %q", log.String(), expected)
		}
	}
}
