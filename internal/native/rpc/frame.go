// Package rpc is the transport of the native and peer protocols: authenticated, multiplexed connections that carry
// length-prefixed frames.
//
// A connection carries three kinds of traffic:
//   - Calls: one request frame and one response frame. Many are in flight, and both sides coalesce their writes.
//   - Streams: a call with a body, alone on its connection, so that TCP is its flow control. The client sends the body
//     only after the server's continue frame, and the server acts only after the end frame. A stream that fails before
//     the end frame was sent is therefore proven not applied. The client then answers each
//     further continue frame with another end frame for as long as its caller waits (object.ConfirmClient).
//   - Messages: one-way and lossy, between peers.
package rpc

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/loxbridge/ringcache/internal/system/rawsocket"
)

// FormatVersion is the version of the handshake, the frames and the payloads. Both sides must have the same.
const FormatVersion = 6

// The limits on the size of a frame, in bytes.
const (
	MaxRequestSize  = 4 << 20
	MaxResponseSize = 32 << 20
	MaxMessageSize  = 16 << 20
	maxHeadSize     = 1<<16 - 1
	maxChunkSize    = 1 << 20
)

type frameType uint8

const (
	frameRequest frameType = iota + 1
	frameStream
	frameChunk
	frameEnd
	frameCancel
	frameMessage
	frameResponse
	frameError
	frameCongested
	frameOverloaded
	frameContinue
	frameHeartbeat
	framePing
	framePong
	frameTakeover
)

const headerSize = 12

// header precedes headSize bytes of metadata and dataSize bytes of data. Besides responses, only a peer's small requests
// have a head: the ID of the access key on whose behalf it calls.
type header struct {
	dataSize, callID uint32
	headSize         uint16
	frameType        frameType
	method           uint8
}

func (h header) append(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.dataSize)|uint64(h.callID)<<32)
	return binary.LittleEndian.AppendUint32(buffer, uint32(h.headSize)|uint32(h.frameType)<<16|uint32(h.method)<<24)
}

func decodeHeader(data []byte) header {
	_ = data[headerSize-1]
	return header{
		dataSize:  binary.LittleEndian.Uint32(data),
		callID:    binary.LittleEndian.Uint32(data[4:]),
		headSize:  binary.LittleEndian.Uint16(data[8:]),
		frameType: frameType(data[10]),
		method:    data[11],
	}
}

func (h header) newProtocolError() error {
	return fmt.Errorf("unexpected frame of type %d with %d bytes of head and %d bytes of data",
		h.frameType, h.headSize, h.dataSize)
}

const initialReadBufferSize = 2 << 10

// frameReader is a buffered reader whose buffer starts small and doubles, up to maxBufferSize, whenever a read fills
// it. A mostly idle connection therefore holds 2 KiB.
type frameReader struct {
	source          io.Reader
	maxBufferSize   int
	buffer          []byte
	start, end      int
	processBuffered func() bool
}

func (r *frameReader) getBuffered() []byte { return r.buffer[r.start:r.end] }

// reserve moves the buffered bytes to the front of a buffer of at least size bytes, and returns the free space.
func (r *frameReader) reserve(size int) []byte {
	buffered := r.getBuffered()
	if r.end == len(r.buffer) {
		size = max(size, initialReadBufferSize, min(2*len(r.buffer), r.maxBufferSize))
	}
	if size > len(r.buffer) {
		r.buffer = make([]byte, size)
	}
	r.start, r.end = 0, copy(r.buffer, buffered)
	return r.buffer[r.end:]
}

// take consumes size bytes. The result is valid until the next call of a method of r.
func (r *frameReader) take(size int) ([]byte, error) {
	if missing := size - (r.end - r.start); missing > 0 {
		count, err := io.ReadAtLeast(r.source, r.reserve(size), missing)
		if err != nil {
			return nil, err
		}
		r.end += count
	}
	r.start += size
	return r.buffer[r.start-size : r.start], nil
}

// readBatches is the fast path of a read loop. It calls processBuffered after each read, for as long as that returns
// true and leaves the buffer empty. The caller then reads one frame by the methods that block.
func (r *frameReader) readBatches(stream rawsocket.Stream, processBuffered func() bool) error {
	r.processBuffered = processBuffered
	if r.Consume(0) {
		return stream.ReadWhile(r)
	}
	return nil
}

// GetSpace implements rawsocket.Consumer.
func (r *frameReader) GetSpace() []byte { return r.reserve(0) }

// Consume implements rawsocket.Consumer.
func (r *frameReader) Consume(count int) bool {
	r.end += count
	return r.processBuffered() && r.start == r.end
}

// peekFrame returns the header of the first buffered frame. ok is true if all of that frame is buffered.
func (r *frameReader) peekFrame() (frame header, ok bool) {
	buffered := r.getBuffered()
	if len(buffered) < headerSize {
		return header{}, false
	}
	frame = decodeHeader(buffered)
	return frame, headerSize+int(frame.headSize)+int(frame.dataSize) <= len(buffered)
}

func (r *frameReader) readHeader() (header, error) {
	data, err := r.take(headerSize)
	if err != nil {
		return header{}, err
	}
	return decodeHeader(data), nil
}

// Read returns buffered bytes, or reads from the source straight into destination.
func (r *frameReader) Read(destination []byte) (int, error) {
	if r.start == r.end {
		return r.source.Read(destination)
	}
	count := copy(destination, r.getBuffered())
	r.start += count
	return count, nil
}

// readFull fills destination. A small one goes through the buffer, so that the same read fetches the next frames.
func (r *frameReader) readFull(destination []byte) error {
	if len(destination) > r.maxBufferSize/8 {
		_, err := io.ReadFull(r, destination)
		return err
	}
	data, err := r.take(len(destination))
	copy(destination, data)
	return err
}

func (r *frameReader) discard(size int) error {
	_, err := io.CopyN(io.Discard, r, int64(size))
	return err
}
