package rpc

import (
	"errors"

	"github.com/loxbridge/ringcache/internal/object"
)

// appendFrame appends the header, head and, if it is small, data. It returns the data that it did not append.
func appendFrame(buffer []byte, frame header, head, data []byte) (extended, uncopied []byte) {
	frame.headSize, frame.dataSize = uint16(len(head)), uint32(len(data))
	buffer = append(frame.append(buffer), head...)
	if len(data) > maxCopiedDataSize {
		return buffer, data
	}
	return append(buffer, data...), nil
}

// appendToBatch queues a frame of the read loop. It no longer refers to head and data when it returns.
func (c *serverConnection) appendToBatch(frame header, head, data []byte) {
	c.reserveBatch(headerSize + len(head) + min(len(data), maxCopiedDataSize))
	c.batch.Bytes, data = appendFrame(c.batch.Bytes, frame, head, data)
	if data != nil || len(c.batch.Bytes) > batchFlushSize {
		if c.hasFlushedEarly {
			c.socket.LeavePoller()
		}
		c.hasFlushedEarly = true
		c.flushBatch(data)
	}
}

// reserveBatch makes room for size more bytes. A batch starts with room for the previous one: thousands of connections
// can each hold a single refusal while they wait for a processor.
func (c *serverConnection) reserveBatch(size int) {
	previous := c.batch
	if previous == nil {
		c.batch = NewBuffer(max(size, c.lastBatchSize))
		c.batch.Bytes = c.batch.Bytes[:0]
	} else if length := len(previous.Bytes); length+size > cap(previous.Bytes) {
		c.batch = NewBuffer(length + size)
		c.batch.Bytes = c.batch.Bytes[:copy(c.batch.Bytes, previous.Bytes)]
		previous.Release()
	}
}

// flushBatch writes the read loop's frames and then data, and discards the batch's clock reading.
func (c *serverConnection) flushBatch(data []byte) {
	c.request.Now = 0
	if c.batch == nil {
		return
	}
	if !c.writeMutex.TryLock() {
		c.socket.LeavePoller()
		c.writeMutex.Lock()
	}
	c.writeLocked(c.batch.Bytes, data)
	c.writeMutex.Unlock()
	c.lastBatchSize = len(c.batch.Bytes)
	c.batch.Release()
	c.batch = nil
}

// sendResult sends the result of Handler.Serve. A large response that would wait behind another while the server is
// over MaxBufferedBytes is shed, which is safe because only streams mutate.
func (c *serverConnection) sendResult(request header, reply *Reply, err error) {
	frame := header{frameType: frameResponse, callID: request.callID}
	if err == nil && (len(reply.Head) > maxHeadSize || len(reply.Data) > MaxResponseSize) {
		err = object.ErrInternal.Withf("response has %d bytes of head and %d of data, the limits are %d and %d",
			len(reply.Head), len(reply.Data), maxHeadSize, MaxResponseSize)
	}
	if size := int64(len(reply.Data)); err == nil && size > 0 {
		isWaiting := c.unsentBytes.Add(size) > size
		defer c.unsentBytes.Add(-size)
		if isWaiting && request.frameType == frameRequest {
			if c.server.bufferedBytes.Add(size) > c.server.config.MaxBufferedBytes && size > 1<<minBufferShift {
				c.server.bufferedBytes.Add(-size)
				c.server.shedCalls.Add(1)
				err = ErrCongested
			} else {
				defer c.server.bufferedBytes.Add(-size)
			}
		}
	}
	if err != nil {
		reply.release()
		switch {
		case errors.Is(err, ErrTakeover):
			frame.frameType = frameTakeover
		case errors.Is(err, ErrCongested):
			frame.frameType = frameCongested
		case errors.Is(err, ErrOverloaded):
			frame.frameType = frameOverloaded
		default:
			frame.frameType, reply.Head = frameError, appendError(nil, err)
		}
	}
	c.send(frame, reply.Head, reply.Data)
	reply.release()
}

// send writes a frame from outside the read loop. Small frames that arrive during a write share the next one.
func (c *serverConnection) send(frame header, head, data []byte) {
	var frames []byte
	if len(data) > maxCopiedDataSize {
		frames, data = appendFrame(nil, frame, head, data)
	} else {
		c.mutex.Lock()
		c.queued, data = appendFrame(c.queued, frame, head, data)
		c.mutex.Unlock()
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if frames == nil {
		c.mutex.Lock()
		frames, c.queued = c.queued, nil
		c.mutex.Unlock()
	}
	if frames != nil {
		c.writeLocked(frames, data)
	}
}

// writeLocked writes frames and data, and closes the connection if that fails.
func (c *serverConnection) writeLocked(frames, data []byte) {
	c.writeSequence.Add(1)
	size, canHandOff := len(frames)+len(data), c.server.recordWrite(len(data) > 0)
	// Only a write that blocks needs the sweeper. With many clients, each hit would add its connection there.
	isBrief := len(data) == 0 || (size <= batchFlushSize && c.socket.IsPolled())
	count, isComplete := 0, false
	if isBrief {
		count, isComplete = c.session.TryWrite(frames, data)
		frames, data = frames[min(count, len(frames)):], data[max(count-len(frames), 0):]
	}
	var err error
	if !isComplete {
		c.socket.LeavePoller()
		c.server.sweeper.add(c)
		_, err = c.session.WritePair(frames, data, canHandOff)
	}
	c.writeSequence.Add(1)
	c.sentBytes.Add(int64(size))
	if err != nil {
		c.close()
	}
}

// recordWrite reports whether a write is large and competes with small ones. Handing its processor off keeps their p99
// low, and costs CPU that a server with only large responses can save (journal/hit-path.md).
func (s *Server) recordWrite(isLarge bool) (canHandOff bool) {
	if s.hasSmallWrites.Load() != isLarge {
		return false
	}
	s.hasSmallWrites.Store(!isLarge)
	return isLarge
}
