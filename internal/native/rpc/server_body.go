package rpc

import (
	"errors"
	"io"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// confirmationTimeout is how long a client that hears nothing from the server waits for the response to a stream.
const confirmationTimeout = continuedSilenceTicks * tickInterval

var errUnconfirmed = errors.New("the client did not confirm the mutation")

// Body is the body of a stream. Once it has been read to its end, it can confirm that the client still waits.
type Body interface {
	io.Reader
	object.Confirmer
}

// requestBody reads the chunks of a stream from the connection.
type requestBody struct {
	connection  *serverConnection
	callID      uint32
	released    chan struct{}
	releaseOnce sync.Once
	// confirmed receives a value for each end frame after the first. cancelled is closed when the call's context ends.
	confirmed chan struct{}
	cancelled <-chan struct{}

	mutex       sync.Mutex
	isContinued bool
	remaining   int // bytes of the current chunk
	err         error
}

// release returns the connection's reader to the read loop, which then notices a disconnect.
func (b *requestBody) release() { b.releaseOnce.Do(func() { close(b.released) }) }

// finish makes further reads fail, and leaves the connection at a frame boundary unless it returns an error.
func (b *requestBody) finish() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case errors.Is(b.err, io.EOF):
		return nil
	case b.err == nil:
		b.err = io.ErrClosedPipe
		return b.connection.reader.discard(b.remaining)
	}
	return b.err
}

func (b *requestBody) Read(destination []byte) (count int, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.err != nil {
		return 0, b.err
	}
	if !b.isContinued {
		b.isContinued = true
		b.connection.send(header{frameType: frameContinue, callID: b.callID}, nil, nil)
	}
	stopLimit := b.connection.limitReadTime()
	count, isEnd, err := b.readChunk(destination)
	stopLimit()
	switch {
	case isEnd:
		b.err = io.EOF
	case err != nil:
		b.err = object.ErrUnavailable.Withf("the request body ended early: %v", err)
	default:
		return count, nil
	}
	b.release()
	return count, b.err
}

// ConfirmClient implements object.Confirmer. It fails until the body has been read to its end.
func (b *requestBody) ConfirmClient() error {
	b.mutex.Lock()
	isComplete := errors.Is(b.err, io.EOF)
	b.mutex.Unlock()
	if !isComplete {
		return errUnconfirmed
	}
	b.connection.send(header{frameType: frameContinue, callID: b.callID}, nil, nil)
	select {
	case <-b.confirmed:
		return nil
	case <-b.cancelled:
	case <-time.After(confirmationTimeout):
		b.connection.cancelCall(b.callID) // so that a late answer is not taken for that of another request
	}
	return errUnconfirmed
}

func (b *requestBody) readChunk(destination []byte) (count int, isEnd bool, err error) {
	for b.remaining == 0 {
		frame, err := b.connection.reader.readHeader()
		switch {
		case err != nil:
			return 0, false, err
		case frame == header{frameType: frameEnd, callID: b.callID}:
			return 0, true, nil
		case frame != header{frameType: frameChunk, callID: b.callID, dataSize: frame.dataSize} ||
			frame.dataSize > maxChunkSize:
			return 0, false, frame.newProtocolError()
		}
		b.remaining = int(frame.dataSize)
	}
	count, err = b.connection.reader.Read(destination[:min(len(destination), b.remaining)])
	b.remaining -= count
	return count, false, err
}
