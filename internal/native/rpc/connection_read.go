package rpc

// Read counts the reads of the stream, for the watchdog.
func (c *connection) Read(destination []byte) (int, error) {
	count, err := c.stream.Read(destination)
	c.readCount.Add(1)
	return count, err
}

func (c *connection) readResponses() (err error) {
	reader := &frameReader{source: c, maxBufferSize: clientReadBufferSize}
	readBuffered := func() bool {
		c.readCount.Add(1)
		for _, isComplete := reader.peekFrame(); isComplete && err == nil; _, isComplete = reader.peekFrame() {
			err = c.readFrame(reader)
		}
		// While calls are in flight, the blocking path reads: it notices a disconnect without a further write.
		return err == nil && c.callCount.Load() == 0
	}
	for err == nil {
		if readErr := reader.readBatches(c.stream, readBuffered); readErr != nil {
			return readErr
		}
		if err == nil {
			err = c.readFrame(reader)
		}
	}
	return err
}

func (c *connection) readFrame(reader *frameReader) error {
	frame, err := reader.readHeader()
	switch {
	case err != nil:
	case frame == header{frameType: frameHeartbeat}:
	case frame == header{frameType: framePong}:
		c.endPacingWait()
	case frame == header{frameType: frameContinue, callID: frame.callID}:
		c.continueStream(frame.callID)
	case frame.frameType == frameTakeover && frame.dataSize == 0,
		frame.frameType >= frameResponse && frame.frameType <= frameOverloaded && frame.dataSize <= MaxResponseSize:
		return c.readResponse(reader, frame)
	default:
		return frame.newProtocolError()
	}
	return err
}

func (c *connection) readResponse(reader *frameReader, frame header) error {
	head, err := reader.take(int(frame.headSize))
	if err != nil {
		return err
	}
	call := c.claimCall(frame.callID)
	if call == nil {
		return reader.discard(int(frame.dataSize))
	}
	call.Head = append(call.Head[:0], head...)
	if frame.dataSize > maxCopiedDataSize {
		c.endPacingWait()
	}
	call.allocateData(int(frame.dataSize))
	c.isReceiving.Store(true)
	err = reader.readFull(call.Data)
	c.isReceiving.Store(false)
	switch {
	case err != nil:
		call.complete(&disconnectError{c.address, err})
	case frame.frameType == frameError:
		call.complete(decodeError(call.Head))
	case frame.frameType == frameCongested:
		call.complete(ErrCongested)
	case frame.frameType == frameTakeover:
		call.complete(ErrTakeover)
	case frame.frameType == frameOverloaded:
		call.complete(ErrOverloaded)
	default:
		call.complete(nil)
	}
	return err
}
