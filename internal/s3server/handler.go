package s3server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/http1"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3api"
)

var anonymousKey = &auth.Key{ID: "anonymous", Grants: []auth.Grant{{Access: auth.Read}}}

// handler serves one connection.
type handler struct {
	server     *Server
	connection *http1.Connection
	statistics *statistics
	// contexts are immutable and created on first use, so a request allocates none.
	contexts [OperationCount]*operationContext
}

func (s *Server) newHandler(connection *http1.Connection) http1.Handler {
	return &handler{server: s, connection: connection, statistics: &s.shards[s.nextShard.Add(1)%statisticsShardCount]}
}

// operationContext is the context of every request of one operation on one connection.
type operationContext struct {
	context.Context
	connection *http1.Connection
	operation  Operation
}

func (c *operationContext) Value(key any) any {
	if key == (operationKey{}) {
		return c.operation
	}
	return c.Context.Value(key)
}

// Err is exact for a mutation, which may be resent to the store only while its client is connected.
func (c *operationContext) Err() error {
	if operations[c.operation].access == auth.Write {
		c.connection.CheckDisconnect()
	}
	return c.Context.Err()
}

// call is the state of one request. It is pooled for its buffers.
type call struct {
	server   *Server
	backend  object.Backend
	verifier s3api.Verifier
	request  s3api.Request
	document s3api.Document

	ctx       context.Context
	exchange  *http1.Exchange
	identity  s3api.Identity
	operation Operation
	// status is 0 if the request got no response.
	status                 int
	receivedSize, sentSize int64
}

func (h *handler) startCall(exchange *http1.Exchange) *call {
	c := h.server.calls.Get().(*call)
	c.exchange, c.operation, c.status, c.receivedSize, c.sentSize = exchange, Unknown, 0, 0, 0
	return c
}

func (h *handler) finishCall(c *call, err error) {
	if err != nil {
		c.sendError(err)
	}
	h.statistics.record(c, time.Since(c.exchange.ReceivedAt))
	c.ctx, c.exchange = nil, nil
	h.server.calls.Put(c)
}

// Reject implements http1.Handler.
func (h *handler) Reject(exchange *http1.Exchange, err error) {
	response := s3api.ErrInvalidRequest
	switch {
	case errors.Is(err, http1.ErrHeadTooLarge):
		response = s3api.ErrHeadTooLarge
	case errors.Is(err, http1.ErrTooManyConnections):
		response = object.ErrThrottled
	}
	h.finishCall(h.startCall(exchange), response.Withf("%v", err))
}

// Serve implements http1.Handler.
func (h *handler) Serve(exchange *http1.Exchange) {
	config := &h.server.config
	for prefix, route := range config.Routes {
		if strings.HasPrefix(exchange.Target, prefix) {
			serveRoute(h.connection.Context(), exchange, route)
			return
		}
	}
	c := h.startCall(exchange)
	defer h.server.activeCount.Add(-1)
	if h.server.activeCount.Add(1) > int64(config.MaxActiveRequests) {
		h.finishCall(c, object.ErrThrottled.Withf("the limit of %d requests in progress is reached", config.MaxActiveRequests))
		return
	}
	h.finishCall(c, h.runCall(c))
}

func (h *handler) runCall(c *call) (err error) {
	config, request := &h.server.config, &c.request
	if err := request.Parse(&c.exchange.Request, config.Domains); err != nil {
		return err
	}
	if c.identity, err = c.verifier.Authenticate(request, c.exchange.ReceivedAt); err != nil {
		return err
	}
	if c.identity.Key == nil {
		if !config.AllowAnonymousReads {
			return object.ErrAccessDenied.Withf("the request is not signed")
		}
		c.identity.Key = anonymousKey
	}
	if c.operation, err = findOperation(request); err != nil {
		return err
	}
	definition, path := &operations[c.operation], request.Path
	if definition.scope == scopePrefix {
		path += object.Path(request.Query.Get("prefix"))
	}
	if err := c.authorize(definition, path); err != nil {
		return err
	}
	if err := request.CheckHeaders(); err != nil {
		return err
	}
	if h.contexts[c.operation] == nil {
		h.contexts[c.operation] = &operationContext{h.connection.Context(), h.connection, c.operation}
	}
	if c.ctx = h.contexts[c.operation]; definition.access == auth.Write {
		c.exchange.WatchDisconnect()
	}
	if config.BeforeOperation != nil {
		if err := config.BeforeOperation(c.ctx, c.operation, path); err != nil {
			return err
		}
	}
	return definition.serve(c, path)
}

func (c *call) authorize(definition *operationDefinition, path object.Path) error {
	switch {
	case definition.scope == scopeService, definition.scope == scopeBucket && c.identity.Key.AllowsBucket(path.Bucket()):
		return nil
	case definition.scope == scopePrefix:
		if err := path.ValidatePrefix(); err != nil {
			return err
		}
	}
	return c.checkAccess(definition.access, path)
}

func (c *call) checkAccess(access auth.Access, path object.Path) error {
	if !c.identity.Key.Allows(access, path) {
		return object.ErrAccessDenied.Withf("access key %s may not use %s on %q", c.identity.Key.ID, c.operation, path)
	}
	return nil
}

func (c *call) startResponse(status int) {
	c.status = status
	c.exchange.StartResponse(status)
}

func (c *call) sendEmpty(status int) {
	if c.startResponse(status); status == http.StatusNoContent {
		c.exchange.EndHeaderWithoutBody()
	} else {
		c.exchange.EndHeader(0)
	}
}

// startDocument starts an XML response. Headers can be added until the document is sent.
func (c *call) startDocument(status int, root string) *s3api.Document {
	c.startResponse(status)
	c.exchange.AddHeader("Content-Type", "application/xml")
	c.document.Start(root)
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
	if c.exchange.HasSent() || errors.Is(err, ErrDropConnection) {
		c.status = 0
		c.exchange.Abort()
		return
	}
	failure := object.ToError(err)
	status := failure.Status
	if errors.Is(err, ErrErrorInBody) {
		status = http.StatusOK
	}
	if c.exchange.Method == http.MethodHead {
		c.sendEmpty(failure.Status)
		return
	}
	document := c.startDocument(status, "Error")
	if status == http.StatusOK {
		document.Bytes = bytes.Replace(document.Bytes, []byte("\n"), []byte("\n        "), 1)
	}
	requestID := fmt.Sprintf("%016X", rand.Uint64())
	c.exchange.AddHeader("x-amz-request-id", requestID)
	c.server.config.Logger.Debug("S3 request failed", "operation", c.operation, "request_id", requestID, "error", err)
	addErrorFields(document, failure)
	if errors.Is(failure, object.ErrPreconditionFailed) && c.request.ParseWriteConditions() == (object.WriteConditions{IfNoneMatch: "*"}) {
		document.AddText("Condition", "If-None-Match") // s3fs raises FileExistsError only with this element.
	}
	document.AddText("RequestId", requestID)
	c.endDocument("Error")
}

func addErrorFields(document *s3api.Document, failure *object.Error) {
	code, message := failure.Code, failure.Message
	switch code {
	case object.ErrVersionChanged.Code, object.ErrNotOwner.Code:
		code = object.ErrUnavailable.Code // S3 clients know to retry this one.
	case object.ErrPreconditionFailed.Code:
		message = "At least one of the pre-conditions you specified did not hold" // s3fs matches S3's text.
	}
	document.AddText("Code", code)
	// A client can always parse the message, because it has only what XML 1.0 can hold.
	document.AddText("Message", strings.Map(func(r rune) rune {
		if r < ' ' || r == 0xfffe || r == 0xffff {
			return '?'
		}
		return r
	}, message))
}
