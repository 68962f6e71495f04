package rpc

import (
	"bytes"
	"net"
	"testing"
)

func TestOnlyALargeResponseEndsThePacingWait(t *testing.T) {
	for size, expected := range map[int]bool{maxCopiedDataSize: true, maxCopiedDataSize + 1: false} {
		call := NewCall(0)
		c := &connection{calls: map[uint32]*Call{1: call}, outbox: outbox{isAwaitingPong: true}}
		response := append(header{frameType: frameResponse, callID: 1, dataSize: uint32(size)}.append(nil), make([]byte, size)...)
		if err := c.readFrame(&frameReader{source: bytes.NewReader(response)}); err != nil || len(call.Data) != size {
			t.Fatalf("the response has %d bytes and error %v, expected %d", len(call.Data), err, size)
		}
		if c.isAwaitingPong != expected {
			t.Errorf("after a response of %d bytes, isAwaitingPong is %t, expected %t", size, c.isAwaitingPong, expected)
		}
	}
}

func TestOnlyFrequentCallsArePaced(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	c := newConnection(listener.Addr().String(), DialConfig{Secret: "secret"}, true, nil, nil)
	defer c.fail(errClientClosed)
	accepted, err := listener.Accept()
	if err == nil {
		defer accepted.Close()
		_, err = authenticateClient(accepted, &ServerConfig{PeerSecret: "secret"}, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	reader := frameReader{source: accepted}
	// No call is answered, so each overlaps all earlier ones. A write is one frame, or two with its ping.
	for callCount := 1; callCount <= 1000; callCount++ {
		if err := c.startCall(NewCall(0), frameRequest); err != nil {
			t.Fatal(err)
		}
		frame, err := reader.readHeader()
		if err != nil {
			t.Fatal(err)
		}
		if frame.frameType == framePing || len(reader.getBuffered()) > 0 {
			if callCount < minPacedCallCount {
				t.Errorf("call %d has a ping, expected none before call %d", callCount, minPacedCallCount)
			}
			return
		}
	}
	t.Error("1,000 concurrent calls have no ping, expected one")
}
