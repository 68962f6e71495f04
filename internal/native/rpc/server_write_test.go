package rpc

import (
	"bytes"
	"testing"
)

func TestBatchGrowsWithItsFrames(t *testing.T) {
	var connection serverConnection
	frame := header{frameType: frameOverloaded}
	connection.appendToBatch(frame, nil, nil)
	if size := cap(connection.batch.Bytes); size > 1<<minBufferShift {
		t.Errorf("one refusal holds %d bytes, expected at most %d", size, 1<<minBufferShift)
	}
	expected := frame.append(nil)
	for size := 1; size <= maxCopiedDataSize; size *= 2 {
		data := bytes.Repeat([]byte{byte(size % 251)}, size)
		connection.appendToBatch(frame, []byte("head"), data)
		expected, _ = appendFrame(expected, frame, []byte("head"), data)
	}
	if !bytes.Equal(connection.batch.Bytes, expected) {
		t.Errorf("the batch has %d bytes that differ from the %d appended", len(connection.batch.Bytes), len(expected))
	}
}
