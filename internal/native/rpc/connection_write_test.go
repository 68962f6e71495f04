package rpc

import (
	"bytes"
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
