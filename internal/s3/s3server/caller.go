package s3server

import (
	"strings"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// boundBackend is the backend for the requests of one access key on one connection.
type boundBackend struct {
	object.Backend
	keyID string
}

// bindBackend allocates only for the first request of caller on the connection.
func (h *handler) bindBackend(caller object.Caller) object.Backend {
	bound := &h.backends[0]
	if caller.IsStrict {
		bound = &h.backends[1]
	}
	if bound.Backend == nil || bound.keyID != caller.KeyID {
		*bound = boundBackend{h.server.config.Backend, caller.KeyID}
		if binder, hasCache := bound.Backend.(native.CallerBinder); hasCache {
			bound.Backend = binder.BindCaller(caller, &h.info.reader)
		}
	}
	return bound.Backend
}

// getCaller returns the caller of an authenticated request. In a mutation, Cache-Control is an attribute of the object.
func (c *call) getCaller() object.Caller {
	isRead := c.request.Method == "GET" || c.request.Method == "HEAD"
	return object.Caller{KeyID: c.identity.Key.ID, IsStrict: isRead && (c.identity.Key.IsStrict || c.hasNoCacheDirective())}
}

// hasNoCacheDirective reads Cache-Control as in RFC 9111: any number of headers, each a list, in any letter case.
func (c *call) hasNoCacheDirective() bool {
	for _, header := range c.request.Headers {
		if header.Name != "cache-control" {
			continue
		}
		for directive := range strings.SplitSeq(header.Value, ",") {
			if strings.EqualFold(strings.TrimSpace(directive), "no-cache") {
				return true
			}
		}
	}
	return false
}
