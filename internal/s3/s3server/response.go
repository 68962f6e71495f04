package s3server

import (
	"encoding/xml"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/s3api"
)

func (c *call) startResponse(status int) {
	c.status = status
	c.exchange.StartResponse(status)
	c.exchange.Output = append(c.exchange.Output, c.report.GetEncryption()...)
	if versionID := c.report.GetVersionID(c.path); versionID != "" {
		c.exchange.AddHeader(object.HeaderVersionID, versionID)
	}
	if status == http.StatusMethodNotAllowed {
		c.exchange.AddHeader("Allow", getAllowedMethods(c.request.Path))
	}
}

func (c *call) sendEmpty(status int) {
	c.startResponse(status)
	if status == http.StatusNoContent {
		c.exchange.EndHeaderWithoutBody()
	} else {
		c.exchange.EndHeader(0)
	}
}

func (c *call) startXMLResponse(status int) {
	c.startResponse(status)
	c.exchange.AddHeader("Content-Type", "application/xml")
}

// startDocument starts an XML response. Unless whitespace was sent, headers can be added until the document is sent.
func (c *call) startDocument(status int, root string) *s3api.Document {
	c.document.Start(root)
	if c.hasSentWhitespace {
		c.status = status // for the metrics only
		c.document.Bytes = append(c.document.Bytes[:0], c.document.Bytes[len(xml.Header):]...)
	} else {
		c.startXMLResponse(status)
	}
	return &c.document
}

// documentPartSize bounds the memory that a client holds by not reading a long document.
const documentPartSize = 128 << 10

// flushDocument sends the text so far if there is enough. It reports whether the connection still accepts output.
func (c *call) flushDocument() bool {
	if len(c.document.Bytes) < documentPartSize {
		return true
	}
	err := c.exchange.SendPart(c.document.Bytes)
	c.sentSize += int64(len(c.document.Bytes))
	c.document.Bytes = c.document.Bytes[:0]
	return err == nil
}

func (c *call) endDocument(root string) {
	c.document.Close(root)
	c.sentSize += int64(len(c.document.Bytes))
	c.exchange.SendBody(c.document.Bytes)
}

func (c *call) sendError(err error) {
	if (c.exchange.HasSent() && !c.hasSentWhitespace) || errors.Is(err, ErrDropConnection) {
		c.status = 0
		c.exchange.Abort()
		return
	}
	failure := object.ToError(err)
	if c.exchange.Method == http.MethodHead {
		c.startResponse(failure.Status)
		c.exchange.Output = s3api.AppendErrorHeaders(c.exchange.Output, getS3Code(failure), failure.Message)
		c.exchange.EndHeader(0)
		return
	}
	if errors.Is(err, ErrErrorInBody) {
		c.sendWhitespace()
	}
	document := c.startDocument(failure.Status, "Error")
	requestID := fmt.Sprintf("%016X", rand.Uint64())
	if !c.hasSentWhitespace {
		c.exchange.AddHeader("x-amz-request-id", requestID)
	}
	c.server.config.Logger.Debug("S3 request failed", "operation", c.operation, "request_id", requestID, "error", err)
	addErrorFields(document, failure)
	if errors.Is(failure, object.ErrPreconditionFailed) &&
		c.request.ParseWriteConditions() == (object.WriteConditions{IfNoneMatch: "*"}) {
		document.AddText("Condition", "If-None-Match") // s3fs raises FileExistsError only with this element.
	}
	document.AddText("RequestId", requestID)
	c.endDocument("Error")
}

// getS3Code replaces the codes that only the cache has with one that S3 clients know to retry.
func getS3Code(failure *object.Error) string {
	if failure.Code == object.ErrVersionChanged.Code || failure.Code == object.ErrNotOwner.Code {
		return object.ErrUnavailable.Code
	}
	return failure.Code
}

func addErrorFields(document *s3api.Document, failure *object.Error) {
	message := failure.Message
	if failure.Code == object.ErrPreconditionFailed.Code {
		message = "At least one of the pre-conditions you specified did not hold" // s3fs matches S3's text.
	}
	document.AddText("Code", getS3Code(failure))
	// A client can always parse the message, because it has only what XML 1.0 can hold.
	document.AddText("Message", strings.Map(func(r rune) rune {
		if r < ' ' || r == 0xfffe || r == 0xffff {
			return '?'
		}
		return r
	}, message))
}
