package rpc

// minPacedCallCount is the least recentCallCount of a paced connection. Calls also overlap because the server holds them. At a
// low rate there is then nothing to batch, and each pong would be a write and a packet of its own.
const minPacedCallCount = 16

// outbox is the write side of a connection. connection.mutex guards it.
//
// A system call costs both sides several times what a hit does, so concurrent calls are paced: a write ends in a ping,
// and later frames wait for the pong, which the server's read loop sends with the hits of that write. The busier the
// server, the larger the batches. A call waits at most one round trip, and a lone caller never does.
type outbox struct {
	queued, spare []byte
	// frameCount counts the frames queued since the last writeQueued, and lastFrameCount those that it wrote.
	frameCount, lastFrameCount int
	// recentCallCount grows with each call, and halves with each tick of the watchdog.
	recentCallCount int
	// isWriting gives one goroutine the write side of the stream. It is true while connecting.
	isWriting               bool
	canPace, isAwaitingPong bool
	// isIncomplete means that the stream needs a write after tryWriteLocked, even if nothing is queued.
	isIncomplete bool
}

// sendAndUnlock queues a frame and releases mutex.
func (c *connection) sendAndUnlock(frame header, payload []byte, isAlone bool) {
	c.queueFrame(frame, payload)
	c.flushAndUnlock(isAlone)
}

func (c *connection) queueFrame(frame header, payload []byte) {
	c.queueFrameWithHead(frame, "", payload)
}

func (c *connection) queueFrameWithHead(frame header, head string, payload []byte) {
	frame.headSize, frame.dataSize = uint16(len(head)), uint32(len(payload))
	c.queued, c.wasUsed = append(append(frame.append(c.queued), head...), payload...), true
	c.frameCount++
}

// tryWriteLocked writes as much of the queue as the stream takes without blocking, unless a write is in progress.
func (c *connection) tryWriteLocked() {
	if !c.isWriting {
		count, isComplete := c.stream.TryWrite(nil, c.queued)
		c.queued, c.isIncomplete = c.queued[:copy(c.queued, c.queued[count:])], !isComplete
	}
}

// endPacingWait follows a pong, or the start of a large response. The server would otherwise be idle while the client
// receives the rest of those, and a system call is small beside them.
func (c *connection) endPacingWait() {
	c.mutex.Lock()
	c.isAwaitingPong = false
	c.flushAndUnlock(false)
}

func (o *outbox) hasSendableFrames() bool {
	return (len(o.queued) > 0 || o.isIncomplete) && !o.isAwaitingPong
}

// flushAndUnlock starts a write if none is in progress. A caller that is alone writes itself, which saves a goroutine
// switch. Others wake the writer goroutine, which batches them.
func (c *connection) flushAndUnlock(isAlone bool) {
	canWrite := !c.isWriting && c.hasSendableFrames()
	c.isWriting = c.isWriting || canWrite
	c.mutex.Unlock()
	if canWrite && (!isAlone || c.writeQueued()) {
		select {
		case c.wake <- struct{}{}:
		default: // the writer goroutine has ended
		}
	}
}

// writeQueued makes one write, for the goroutine that holds isWriting. If more can be sent it returns true, and
// otherwise it clears isWriting.
func (c *connection) writeQueued() (hasMore bool) {
	c.mutex.Lock()
	frames, mustWrite := c.queued, len(c.queued) > 0 || c.isIncomplete
	c.isIncomplete = false
	if c.canPace && len(frames) > 0 && len(c.calls) > 1 && c.recentCallCount >= minPacedCallCount {
		frames, c.isAwaitingPong = header{frameType: framePing}.append(frames), true
	}
	c.queued, c.spare, c.lastFrameCount, c.frameCount = c.spare[:0], nil, c.frameCount, 0
	c.mutex.Unlock()
	if mustWrite {
		if _, err := c.stream.Write(frames); err != nil {
			c.fail(err)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cap(frames) <= clientReadBufferSize {
		c.spare = frames
	}
	c.isWriting = c.hasSendableFrames()
	return c.isWriting
}
