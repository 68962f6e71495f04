package rawsocket

import (
	"crypto/tls"
	"net"
)

// minCorkedSize is four TLS records.
const minCorkedSize = 64 << 10

// WriteMessage writes head and then data to stream, which can be a Conn or a TLS session on one. canHandOff is that of WritePair.
func WriteMessage(stream net.Conn, head, data []byte, canHandOff bool) (err error) {
	if socket, isPlain := stream.(*Conn); isPlain && len(data) > 0 {
		_, err = socket.WritePair(head, data, canHandOff)
		return err
	}
	// Package tls writes each record by itself. Without the cork, each would take a packet, and wake the reader.
	if session, ok := stream.(*tls.Conn); ok && len(data) >= minCorkedSize {
		if socket, ok := session.NetConn().(*Conn); ok {
			socket.setCork(true)
			defer socket.setCork(false)
		}
	}
	if _, err = stream.Write(head); err == nil && len(data) > 0 {
		_, err = stream.Write(data)
	}
	return err
}
