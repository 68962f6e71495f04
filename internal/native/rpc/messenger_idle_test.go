package rpc

import (
	"net"
	"testing"
)

func TestOnlyConnectionsOfClientsCloseWhenIdle(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	address, messenger := listener.Addr().String(), NewMessenger(DialConfig{}, nil)
	defer messenger.Close()
	for connection, expected := range map[*connection]bool{
		messenger.getConnection(classKey{address, 0}): false, newConnection(address, DialConfig{}, false, nil, nil): true,
	} {
		connection.checkProgress() // as after idleTimeout
		if connection.hasFailed() != expected {
			t.Errorf("the connection has failed: %v, expected %v", !expected, expected)
		}
	}
}
