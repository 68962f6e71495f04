package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/system/descriptors"
	"github.com/loxbridge/ringcache/internal/system/rawsocket"
)

const (
	serverReadBufferSize = 64 << 10
	// MaxInlineRequestSize is the largest request that Handler.TryServe gets. It is not charged to MaxBufferedBytes.
	MaxInlineRequestSize = 8 << 10
	maxRequestHeadSize   = 255
	// maxCopiedDataSize is the largest response data that is copied into a batch. Larger data goes out by writev.
	maxCopiedDataSize = 32 << 10
	batchFlushSize    = 128 << 10
	// readTimeout is how long a client may pause within a large frame or a body.
	readTimeout = time.Minute
)

// serverConnection is one accepted connection. Its read loop answers hits itself, so a client that stops reading
// blocks the loop and is no longer read from. The server's poller runs that loop while it needs no wait.
type serverConnection struct {
	server *Server
	// stream is socket, or TLS over it. After the handshake, all input and output go through session.
	socket  *rawsocket.Conn
	stream  net.Conn
	session rawsocket.Stream
	slot    connectionSlot

	// The read loop owns these fields.
	reader  frameReader
	request Request
	reply   Reply
	batch   *Buffer // nil while empty
	// lastBatchSize is the length of the batch that was flushed last.
	lastBatchSize int
	// temporaryKey is nil for a static key. Otherwise request.Caller is a snapshot of checkedKey, its state at the last request.
	temporaryKey, checkedKey *auth.Key
	// lastBody is that of the latest stream, or nil.
	lastBody *requestBody
	// idleSince is when the loop last finished its buffered requests. isBusy is true from the next request on, and
	// isRefusing is the decision for all requests of that read.
	idleSince          time.Time
	isBusy, isRefusing bool
	// busySince is when isBusy was set, and hitCount has the hits since.
	busySince time.Time
	hitCount  int64
	// hasFlushedEarly means that a large response to that read has been written. A second one leaves the poller.
	hasFlushedEarly bool

	inlineCalls, sentBytes, unsentBytes  atomic.Int64
	isReadingPayload, isSwept, isExpired atomic.Bool
	// writeSequence is odd during a write.
	writeSequence atomic.Uint64
	// The server's sweep owns these fields.
	sweptSequence uint64
	stalledFor    time.Duration
	writtenAt     clock.Time

	writeMutex sync.Mutex // is taken before mutex

	mutex   sync.Mutex
	cancels map[uint32]context.CancelFunc // of the calls in Handler.Serve; nil after close
	queued  []byte                        // frames of other goroutines that wait for writeMutex
	// lastCallAt is the arrival of the latest call that went to Handler.Serve.
	lastCallAt clock.Time
}

func newServerConnection(server *Server, socket *rawsocket.Conn) *serverConnection {
	socket.UsePoller(server.poller)
	stream := net.Conn(socket)
	if server.config.TLS != nil {
		stream = tls.Server(socket, server.initialTLS)
	}
	return &serverConnection{
		server:  server,
		socket:  socket,
		stream:  stream,
		cancels: map[uint32]context.CancelFunc{},
	}
}

// close closes the socket before it cancels the calls, so a client sees a disconnect and not a cancelled call's error.
func (c *serverConnection) close() {
	c.socket.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cancel := range c.cancels {
		cancel()
	}
	c.cancels = nil
}

func (c *serverConnection) addStats(stats *Stats) {
	stats.InlineCalls += c.inlineCalls.Load()
	stats.SentBytes += c.sentBytes.Load()
}

func (c *serverConnection) authenticate() (*auth.Key, error) {
	_ = c.stream.SetDeadline(time.Now().Add(handshakeTimeout)) // fails only if the stream is closed, as the next read does
	if session, isTLS := c.stream.(*tls.Conn); isTLS {
		if err := session.HandshakeContext(context.WithValue(context.Background(), connectionKey{}, c)); err != nil {
			if record, ok := errors.AsType[tls.RecordHeaderError](err); ok && record.Conn != nil {
				writeMismatch(record.Conn)
			}
			return nil, fmt.Errorf("no handshake (%s): %w", handshakeHint, err)
		}
	}
	return authenticateClient(c.stream, &c.server.config, c.admitClient)
}

func (c *serverConnection) serve() (err error) {
	if c.request.Caller, err = c.authenticate(); err != nil {
		if !errors.Is(err, errExchanged) {
			c.server.failedHandshakes.Add(1)
		}
		return err
	}
	c.session = rawsocket.NewStream(c.stream)
	c.reader = frameReader{source: c.session, maxBufferSize: serverReadBufferSize}
	c.markIdentified()
	_ = c.stream.SetDeadline(time.Time{})
	defer c.watchExpiry()()
	if !c.request.IsFromPeer() {
		host, _, _ := net.SplitHostPort(c.stream.RemoteAddr().String())
		c.request.Usage = c.server.config.Usage.NewTally(host, c.request.Caller.ID)
	}
	for serveBuffered := c.serveBufferedRequests; err == nil; {
		if err = c.reader.readBatches(c.session, serveBuffered); err == nil {
			err = c.serveFrame()
		}
	}
	return err
}

// serveBufferedRequests serves the complete request frames at the front of the read buffer, and flushes the responses.
// Each request leads to a response or a heartbeat, so a disconnect that the fast path missed is noticed within 500 ms.
func (c *serverConnection) serveBufferedRequests() bool {
	prefetcher, _ := c.server.handler.(Prefetcher)
	for prefetchedCount := 0; ; prefetchedCount-- {
		frame, isComplete := c.reader.peekFrame()
		if isComplete && c.tryDeliverMessage(frame) {
			continue
		}
		if !isComplete || !frame.isServedInline() {
			c.flushBatch(nil)
			c.request.Usage.Flush()
			c.idleSince, c.isBusy, c.isRefusing, c.hasFlushedEarly = time.Now(), false, false, false
			c.server.config.Usage.RecordHitLatency(c.idleSince.Sub(c.busySince), c.hitCount)
			c.hitCount = 0
			return true
		}
		if prefetchedCount <= 0 && prefetcher != nil && frame.frameType == frameRequest && !c.isRefusing {
			prefetchedCount = prefetcher.Prefetch(BufferedRequests{c.reader})
		}
		c.serveRequest(frame, c.reader.takePeeked(frame))
	}
}

// tryDeliverMessage consumes the first buffered frame if it is a message that the poller can deliver. Nothing answers a
// message, so the connection's own goroutine leaves it to serveFrame, after which a read notices any disconnect.
func (c *serverConnection) tryDeliverMessage(frame header) bool {
	tryMessage := c.server.config.TryPeerMessage
	if !frame.isSmallMessage() || !c.socket.IsPolled() || !c.request.IsFromPeer() || tryMessage == nil ||
		!tryMessage(bytes.Clone(c.reader.getBuffered()[headerSize:][:frame.dataSize])) {
		return false
	}
	c.reader.takePeeked(frame)
	return true
}

func (h header) isSmallMessage() bool {
	return h.frameType == frameMessage && h.headSize == 0 && h.dataSize <= MaxInlineRequestSize
}

func (h header) isServedInline() bool {
	return (h.frameType == frameRequest && h.headSize <= maxRequestHeadSize && h.dataSize <= MaxInlineRequestSize) ||
		h == header{frameType: framePing}
}

// serveFrame blocks until it has read and dispatched one frame of any type.
func (c *serverConnection) serveFrame() error {
	frame, err := c.reader.readHeader()
	if err != nil {
		return err
	}
	size := int(frame.dataSize)
	if !frame.isSmallMessage() {
		c.socket.LeavePoller() // The poller would hand the next such frame back too.
	}
	switch {
	case frame.isServedInline():
		content, err := c.reader.take(int(frame.headSize) + size)
		if err == nil {
			c.serveRequest(frame, content)
		}
		return err
	case frame.headSize != 0:
	case (frame.frameType == frameRequest || frame.frameType == frameStream) && size <= MaxRequestSize:
		return c.serveLargeRequest(frame)
	case frame.frameType == frameMessage && size <= MaxMessageSize && c.request.IsFromPeer() &&
		c.server.config.OnPeerMessage != nil:
		payload, err := c.readPayload(size)
		if err == nil {
			c.server.config.OnPeerMessage(payload)
		}
		return err
	case frame.frameType == frameCancel && size == 0:
		c.cancelCall(frame.callID)
		return nil
	case c.lastBody != nil && frame == header{frameType: frameEnd, callID: c.lastBody.callID}:
		trySignal(c.lastBody.confirmed)
		return nil
	case (frame.frameType == frameChunk || frame.frameType == frameEnd) && size <= maxChunkSize:
		return c.reader.discard(size) // the rest of a body whose handler has returned
	}
	return frame.newProtocolError()
}

func (c *serverConnection) readPayload(size int) ([]byte, error) {
	if size > len(c.reader.getBuffered()) {
		defer c.limitReadTime()()
		c.isReadingPayload.Store(true)
		c.server.sweeper.add(c)
		defer c.isReadingPayload.Store(false)
	}
	payload := make([]byte, size)
	return payload, c.reader.readFull(payload)
}

// limitReadTime applies readTimeout until the returned function is called.
func (c *serverConnection) limitReadTime() func() {
	_ = c.stream.SetReadDeadline(time.Now().Add(readTimeout)) // fails only if the stream is closed, as the next read does
	return func() { _ = c.stream.SetReadDeadline(time.Time{}) }
}

func (c *serverConnection) serveRequest(frame header, content []byte) {
	if frame.frameType == framePing {
		c.appendToBatch(header{frameType: framePong}, nil, nil)
		return
	}
	if c.closeIfKeyIsInvalid() {
		return
	}
	if !c.isBusy {
		c.isBusy, c.busySince = true, time.Now()
		c.isRefusing = c.server.config.Overload.ShouldRefuse(c.socket.GetRaw(), c.idleSince, c.busySince)
	}
	if c.isRefusing && slices.Contains(c.server.config.SheddableMethods, frame.method) {
		c.shedCall(frame, frameOverloaded)
		return
	}
	c.request.IsFirst = c.request.Now == 0
	if c.request.IsFirst {
		c.request.Now = clock.Now()
	}
	c.request.IsLast = len(c.reader.getBuffered()) <= headerSize // at most a ping follows
	head, payload := content[:frame.headSize], content[frame.headSize:]
	c.request.Method, c.request.Payload = frame.method, payload
	if !c.server.handler.TryServe(&c.request, &c.reply) {
		c.startCall(frame, head, bytes.Clone(payload), nil, 0)
		return
	}
	if c.reply.Refusal != nil {
		c.appendToBatch(header{frameType: frameError, callID: frame.callID}, appendError(c.reply.Head, c.reply.Refusal), nil)
		c.reply.Refusal = nil
		return
	}
	c.inlineCalls.Add(1)
	c.hitCount++
	c.appendToBatch(header{frameType: frameResponse, callID: frame.callID}, c.reply.Head, c.reply.Data)
	c.reply.release()
}

// serveLargeRequest starts a stream or a call with a large payload. It lends the reader to a stream until its body ends.
func (c *serverConnection) serveLargeRequest(frame header) error {
	size := int64(frame.dataSize)
	if c.server.bufferedBytes.Add(size) > c.server.config.MaxBufferedBytes && size > MaxInlineRequestSize {
		c.server.bufferedBytes.Add(-size)
		c.shedCall(frame, frameOverloaded)
		return c.reader.discard(int(size))
	}
	payload, err := c.readPayload(int(size))
	if err != nil {
		c.server.bufferedBytes.Add(-size)
		return err
	}
	if c.closeIfKeyIsInvalid() {
		c.server.bufferedBytes.Add(-size)
		return net.ErrClosed
	}
	c.request.Now = clock.Now()
	if frame.frameType == frameRequest {
		c.startCall(frame, nil, payload, nil, size)
		return nil
	}
	body := &requestBody{connection: c, callID: frame.callID, released: make(chan struct{}), confirmed: make(chan struct{}, 1)}
	c.lastBody = body
	if !c.startCall(frame, nil, payload, body, size) {
		return nil
	}
	<-body.released
	c.request.Now = 0
	return body.finish()
}

func (c *serverConnection) shedCall(frame header, refusal frameType) {
	c.server.shedCalls.Add(1)
	c.appendToBatch(header{frameType: refusal, callID: frame.callID}, nil, nil)
}

// startCall runs Handler.Serve on a new goroutine, or sheds the call. Either way it refunds chargedBytes.
func (c *serverConnection) startCall(frame header, head, payload []byte, body *requestBody, chargedBytes int64) bool {
	server := c.server
	keyID := c.request.Caller.ID
	if c.request.IsFromPeer() {
		keyID = string(head)
	}
	freeCount := server.config.MaxInFlight - int(server.inFlight.Add(1)-1)
	share, isInShare := server.callShares.TryAcquire(keyID, freeCount)
	refund := func() {
		share.Release()
		server.inFlight.Add(-1)
		server.bufferedBytes.Add(-chargedBytes)
	}
	hasCapacity := freeCount > 0 && isInShare && (body == nil || descriptors.CanStartWrite(c.socket.GetRaw()))
	c.mutex.Lock()
	if !hasCapacity || c.cancels == nil || len(c.cancels) >= maxCallsPerConnection || c.cancels[frame.callID] != nil {
		c.mutex.Unlock()
		refund()
		refusal := frameOverloaded
		if server.config.Overload.IsInTakeover() { // Calls that wait for it fill the limit at any load.
			refusal = frameTakeover
		}
		c.shedCall(frame, refusal)
		return false
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.cancels[frame.callID], c.lastCallAt = cancel, c.request.Now
	c.mutex.Unlock()
	server.sweeper.add(c)

	request := &Request{Caller: c.request.Caller, Method: frame.method, Payload: payload, Now: c.request.Now, Usage: c.request.Usage}
	request.SetForwardedKeyID(keyID)
	if body != nil {
		request.Body, body.cancelled = body, ctx.Done()
	}
	server.startTask(func() {
		defer refund()
		var reply Reply
		err := server.handler.Serve(ctx, request, &reply)
		isAbandoned := ctx.Err() != nil && frame.frameType == frameRequest
		cancel()
		if isAbandoned { // The client would discard the response, which costs a system call.
			reply.release()
		} else {
			c.sendResult(frame, &reply, err)
		}
		if request.AfterReply != nil {
			request.AfterReply()
		}
		c.mutex.Lock()
		delete(c.cancels, frame.callID)
		c.mutex.Unlock()
		if body != nil {
			body.release()
		}
	})
	return true
}

func (c *serverConnection) cancelCall(callID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cancel := c.cancels[callID]; cancel != nil {
		cancel()
	}
}
