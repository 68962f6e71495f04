package rpc

import (
	"context"
	"errors"
	"io"

	"github.com/loxbridge/ringcache/internal/object"
)

const copyBufferSize = 256 << 10

var errAnswered = errors.New("the server answered before the end of the body")

func (c *connection) continueStream(callID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if call := c.calls[callID]; call != nil && call.continued != nil {
		c.isContinued = true
		trySignal(call.continued)
	}
}

// trySignal leaves a value in signals, which has capacity 1.
func trySignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// abortUnlessContinued closes the connection unless the server has accepted its stream.
func (c *connection) abortUnlessContinued(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isContinued {
		c.failLocked(cause)
	}
}

// runStream performs a stream on a connection that carries nothing else. body may be nil.
func (c *connection) runStream(ctx context.Context, call *Call, body io.Reader, confirmer object.Confirmer) error {
	call.continued = make(chan struct{}, 1)
	if err := c.startCall(call, frameStream); err != nil {
		return err
	}
	stopClosing := context.AfterFunc(ctx, func() { c.fail(errCancelled) })
	defer stopClosing()
	select {
	case <-call.done:
		return preferContextError(ctx, call.err)
	case <-call.continued:
	}
	// The server has read the request frame, so no other goroutine writes to the stream from here on.
	writer := chunkWriter{connection: c, call: call}
	if body != nil {
		buffer := NewBuffer(copyBufferSize)
		_, err := io.CopyBuffer(&writer, body, buffer.Bytes)
		buffer.Release()
		if err != nil {
			c.fail(errors.New(err.Error())) // as text, so that an *object.Error of body is not taken for the server's
			<-call.done
			if !writer.hasFailed {
				return err
			}
			return preferContextError(ctx, call.err)
		}
	}
	end := header{frameType: frameEnd, callID: call.id}
	if _, err := c.stream.Write(end.append(nil)); err != nil {
		c.fail(err)
		<-call.done
		return preferContextError(ctx, call.err)
	}
	c.confirmUntilDone(ctx, call, end, confirmer)
	if errors.Is(call.err, ErrDisconnected) {
		return object.ErrInternal.Withf("the outcome of the mutation is unknown: %s",
			object.ToError(preferContextError(ctx, call.err)).Message)
	}
	return call.err
}

// confirmUntilDone answers the server's requests for confirmation until call is complete.
func (c *connection) confirmUntilDone(ctx context.Context, call *Call, confirmation header, confirmer object.Confirmer) {
	for {
		select {
		case <-call.done:
			return
		case <-call.continued:
		}
		answer := confirmation
		if object.ConfirmClient(ctx, confirmer) != nil {
			answer.frameType = frameCancel
		}
		if _, err := c.stream.Write(answer.append(nil)); err != nil {
			c.fail(err)
		}
	}
}

// GetCause returns, after Stream has returned object.ErrInternal, the server's error, or else ctx.Err() or ErrDisconnected.
func (c *Call) GetCause(ctx context.Context) error { return preferContextError(ctx, c.err) }

func preferContextError(ctx context.Context, err error) error {
	if ctx.Err() != nil && errors.Is(err, ErrDisconnected) {
		return ctx.Err()
	}
	return err
}

// chunkWriter writes the body of a stream as chunk frames.
type chunkWriter struct {
	connection *connection
	call       *Call
	hasFailed  bool
}

func (w *chunkWriter) Write(data []byte) (count int, err error) {
	for count < len(data) {
		chunk := data[count:min(len(data), count+maxChunkSize)]
		err = errAnswered
		if len(w.call.done) == 0 {
			frame := header{frameType: frameChunk, callID: w.call.id, dataSize: uint32(len(chunk))}
			_, err = w.connection.stream.WritePair(frame.append(nil), chunk, false)
		}
		if err != nil {
			w.hasFailed = true
			return count, err
		}
		count += len(chunk)
	}
	return count, nil
}
