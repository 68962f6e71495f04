package s3server

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/http1"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
	"github.com/loxbridge/ringcache/internal/s3/s3api"
	"github.com/loxbridge/ringcache/internal/system/descriptors"
)

var anonymousKey = &auth.Key{ID: "anonymous", Grants: []auth.Grant{{Access: auth.Read}}}

var errOverloaded = object.ErrThrottled.Withf("the server is overloaded")

// handler serves one connection.
type handler struct {
	server     *Server
	connection *http1.Connection
	info       connectionInfo
	// idleSince is when the previous request ended.
	idleSince time.Time
	// share counts the connection toward the first access key that it has proved, or else toward the unauthenticated ones.
	share                      *auth.Share
	isCounted, isAuthenticated bool
	// contexts are immutable and created on first use, so a request allocates none.
	contexts [OperationCount]*operationContext
	// bindings holds the binding of the last cached request, and that of the last strict one.
	bindings [2]*binding
}

// connectionInfo describes the connection of a request.
type connectionInfo struct {
	host        string
	hostHash    uint64
	connectedAt time.Time
	// reader describes the HeadObject or GetObject in progress.
	reader native.Reader
}

func (s *Server) newHandler(connection *http1.Connection) http1.Handler {
	h := &handler{
		server: s, connection: connection,
		info: connectionInfo{host: connection.GetRemoteIP().String(), hostHash: readguard.HashHost(connection.GetRemoteIP()), connectedAt: time.Now()},
	}
	connection.OnClose = func() { h.share.Release() }
	return h
}

// countConnection reports whether keyID, which is empty for an unauthenticated request, may keep the connection open.
func (h *handler) countConnection(keyID string) (ok bool) {
	if h.isAuthenticated || (h.isCounted && keyID == "") {
		return true
	}
	h.share.Release()
	h.share, ok = h.server.connectionShares.TryAcquire(keyID, h.connection.CountFreeConnections())
	h.isCounted, h.isAuthenticated = ok, ok && keyID != ""
	return ok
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
	server *Server
	*binding
	// statistics belongs to the call because the pool keeps a call on one core, and a connection moves between cores.
	statistics *statistics
	verifier   s3api.Verifier
	request    s3api.Request
	document   s3api.Document

	ctx            context.Context
	exchange       *http1.Exchange
	connectionInfo *connectionInfo
	identity       s3api.Identity
	operation      Operation
	// path is the object or the prefix of the request, as far as that has been parsed.
	path object.Path
	// report is nil unless the request is a mutation.
	report *object.WriteReport
	// status is 0 if the request got no response.
	status                 int
	receivedSize, sentSize int64
	hasSentWhitespace      bool

	// outputMutex orders the probes and the whitespace that are sent while the backend runs a mutation.
	outputMutex sync.Mutex
	// probeErr is the result of the last of probeCount probes.
	probeCount atomic.Uint64
	probeErr   error
}

func (h *handler) startCall(exchange *http1.Exchange) *call {
	c := h.server.calls.Get().(*call)
	c.exchange, c.operation, c.status, c.receivedSize, c.sentSize = exchange, Unknown, 0, 0, 0
	c.connectionInfo, c.hasSentWhitespace, c.path, c.identity.Key = &h.info, false, "", nil
	return c
}

func (h *handler) finishCall(c *call, err error) {
	if err != nil {
		if !h.countConnection("") {
			c.exchange.CloseAfterResponse()
		}
		c.sendError(err)
	}
	duration := time.Since(c.exchange.ReceivedAt)
	c.statistics.record(c, duration)
	c.recordUsage(duration)
	h.idleSince = c.exchange.ReceivedAt.Add(duration)
	c.ctx, c.exchange, c.report = nil, nil, nil
	h.server.calls.Put(c)
}

// Reject implements http1.Handler.
func (h *handler) Reject(exchange *http1.Exchange, err error) {
	response := s3api.ErrInvalidRequest
	switch {
	case errors.Is(err, http1.ErrHeadTooLarge):
		response = s3api.ErrHeadTooLarge
	case errors.Is(err, http1.ErrUnknownCoding):
		response = object.ErrNotImplemented
	case errors.Is(err, http1.ErrTooManyConnections):
		response = object.ErrThrottled
	}
	h.finishCall(h.startCall(exchange), response.Withf("%v", err))
}

// Serve implements http1.Handler.
func (h *handler) Serve(exchange *http1.Exchange) {
	config := &h.server.config
	if len(config.Routes) > 0 && h.tryRoutes(exchange) {
		return
	}
	c := h.startCall(exchange)
	defer h.server.activeCount.Add(-1)
	if h.server.activeCount.Add(1) > int64(config.MaxActiveRequests) {
		h.finishCall(c, object.ErrThrottled.Withf("the limit of %d requests in progress is reached", config.MaxActiveRequests))
		return
	}
	h.finishCall(c, h.runCall(c))
}

func (h *handler) tryRoutes(exchange *http1.Exchange) (isServed bool) {
	for prefix, route := range h.server.config.Routes {
		if strings.HasPrefix(exchange.Target, prefix) {
			serveRoute(h.connection.Context(), exchange, route)
			return true
		}
	}
	return false
}

func (h *handler) runCall(c *call) (err error) {
	config, request := &h.server.config, &c.request
	if err := request.Parse(&c.exchange.Request, config.Domains); err != nil {
		return err
	}
	if isSTSRequest(request) {
		return h.serveSTS(c)
	}
	c.path = request.Path
	// The signature is not verified first, because a refusal has to cost less than a hit.
	if config.Overload.ShouldRefuse(h.connection.GetRaw(), h.idleSince, c.exchange.ReceivedAt) {
		if operation, _ := findOperation(request); operation == HeadObject || operation == GetObject {
			c.operation = operation
			return errOverloaded
		}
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
	keyID := c.identity.Key.ID
	if !h.countConnection(keyID) {
		c.exchange.CloseAfterResponse()
		return object.ErrThrottled.Withf("access key %s has its share of the connections", keyID)
	}
	share, ok := h.server.requestShares.TryAcquire(keyID, config.MaxActiveRequests-int(h.server.activeCount.Load()-1))
	if !ok {
		return object.ErrThrottled.Withf("access key %s has its share of the %d requests in progress", keyID, config.MaxActiveRequests)
	}
	defer share.Release()
	if c.operation, err = findOperation(request); err != nil {
		return err
	}
	definition, path := &operations[c.operation], request.Path
	if definition.scope == scopePrefix {
		path += object.Path(request.Query.Get("prefix"))
	}
	c.path = path
	if err := c.authorize(definition, path); err != nil {
		return err
	}
	if err := c.checkHeaders(definition.access == auth.Write); err != nil {
		return err
	}
	if h.contexts[c.operation] == nil {
		h.contexts[c.operation] = &operationContext{h.connection.Context(), h.connection, c.operation}
	}
	c.binding = h.bindCaller(c.getCaller(), c.identity.Key)
	c.ctx = h.contexts[c.operation]
	if definition.access == auth.Write {
		if !descriptors.CanStartWrite(h.connection.GetRaw()) {
			return object.ErrThrottled.Withf("the server is near its limit of file descriptors")
		}
		c.exchange.WatchDisconnect()
		c.ctx, c.report = object.WithWriteReport(c.ctx)
	}
	if config.CheckSessionToken != nil {
		if err := config.CheckSessionToken(request.Headers.Get("x-amz-security-token")); err != nil {
			return err
		}
	}
	if config.BeforeOperation != nil {
		if err := config.BeforeOperation(c.ctx, c.operation, path); err != nil {
			return err
		}
	}
	if err := c.checkVersionParameter(); err != nil {
		return err
	}
	if definition.scope != scopeService && c.operation != CreateBucket {
		if err := c.checkOwner(expectedOwnerHeader, path.Bucket()); err != nil {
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
		return c.checkGrant(c.identity.Key.Allows(definition.access, path), path)
	}
	err := c.checkAccess(definition.access, path)
	if err != nil && c.operation == HeadObject && c.identity.Key.IsGrantedDirectory(path) {
		return object.ErrNotFound
	}
	return err
}

func (c *call) checkAccess(access auth.Access, path object.Path) error {
	return c.checkGrant(c.identity.Key.AllowsObject(access, path), path)
}

func (c *call) checkGrant(isAllowed bool, path object.Path) error {
	if !isAllowed {
		return object.ErrAccessDenied.Withf("access key %s may not use %s on %q", c.identity.Key.ID, c.operation, path)
	}
	return nil
}
