package s3server

import (
	"encoding/xml"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/timeouts"
)

const defaultKeepAliveInterval = timeouts.S3KeepAlive

// uploadKeepAliveDivisor shortens that interval for uploads, whose keep-alive does not commit the response to a status.
const uploadKeepAliveDivisor = 3

// runWithKeepAlive keeps the client from timing out during a copy or the completion of an upload, which can take the
// store minutes. As on S3, a slow one answers 200 and whitespace, and then the result or an Error document.
func runWithKeepAlive[Result any](c *call, operation func() (Result, error)) (Result, error) {
	defer c.startKeepAlive(c.server.keepAliveInterval, c.sendWhitespace)()
	return operation()
}

// startKeepAlive calls send once per interval, until stop returns.
func (c *call) startKeepAlive(interval time.Duration, send func()) (stop func()) {
	stopped := make(chan struct{})
	var sender sync.WaitGroup
	sender.Go(func() {
		for ticks := time.Tick(interval); ; {
			select {
			case <-ticks:
				c.outputMutex.Lock()
				send()
				c.outputMutex.Unlock()
			case <-stopped:
				return
			}
		}
	})
	return func() {
		close(stopped)
		sender.Wait()
	}
}

// uploadBody tells when an upload has been read to its end.
type uploadBody struct {
	source     io.Reader
	isComplete atomic.Bool
}

func (b *uploadBody) Read(buffer []byte) (int, error) {
	count, err := b.source.Read(buffer)
	if err == io.EOF { //nolint:errorlint // a wrapped io.EOF is a failure
		b.isComplete.Store(true)
	}
	return count, err
}

// storeWithKeepAlive keeps the client from timing out while a worker sends the spooled body to the store. The status
// and the ETag are not known yet, so only a client that accepts interim responses can be sent anything.
func (c *call) storeWithKeepAlive(body object.Body, store func(object.Body) (object.ETag, error)) (object.ETag, error) {
	if !c.exchange.AcceptsInterimResponses() {
		return store(body)
	}
	watched := &uploadBody{source: body.Reader}
	body.Reader = watched
	defer c.startKeepAlive(c.server.keepAliveInterval/uploadKeepAliveDivisor, func() {
		if watched.isComplete.Load() {
			_ = c.exchange.SendInterimByte() // The exchange keeps the error, and the disconnect cancels the request.
		}
	})()
	return store(body)
}

func (c *call) sendWhitespace() {
	text := " "
	if !c.hasSentWhitespace {
		c.startXMLResponse(http.StatusOK)
		c.hasSentWhitespace, text = true, xml.Header+text
	}
	_ = c.exchange.SendPart([]byte(text)) // The exchange keeps the error, and the disconnect cancels the request.
}

// HasKeepAlive implements object.TimeoutReporter.
func (c *call) HasKeepAlive() bool {
	return c.operation == CopyObject || c.operation == CompleteMultipartUpload
}

// ConfirmClient implements object.Confirmer. Concurrent calls, as for the keys of DeleteObjects, share probes.
func (c *call) ConfirmClient() error {
	earlierProbeCount := c.probeCount.Load()
	c.outputMutex.Lock()
	defer c.outputMutex.Unlock()
	if c.probeCount.Load() == earlierProbeCount {
		c.probeCount.Add(1)
		if c.operation == DeleteObjects && !c.hasSentWhitespace {
			c.sendWhitespace() // Its many probes would otherwise exceed clients' limits on interim responses.
		}
		c.probeErr = c.exchange.ProbeClient()
	}
	return c.probeErr
}
