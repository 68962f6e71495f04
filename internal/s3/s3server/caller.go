package s3server

import (
	"strings"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
)

// binding serves the requests of one caller on one connection.
type binding struct {
	keyID   string
	backend object.Backend
	// syncer and guard are nil if the backend has no cache.
	syncer object.Syncer
	guard  *readguard.Guard
	// checksumReader is nil also unless the caller is strict.
	checksumReader object.ChecksumReader
	// querier can be nil.
	querier  object.StoreQuerier
	isStrict bool
}

// bindCaller allocates only for the first request of caller on the connection.
func (h *handler) bindCaller(caller object.Caller, key *auth.Key) *binding {
	slot := &h.bindings[0]
	if caller.IsStrict {
		slot = &h.bindings[1]
	}
	if *slot == nil || (*slot).keyID != caller.KeyID {
		config := &h.server.config
		bound := &binding{keyID: caller.KeyID, isStrict: caller.IsStrict, backend: config.Backend, guard: config.Guard.ForCaller(caller)}
		if binder, hasCache := config.Backend.(native.CallerBinder); hasCache {
			bound.backend = binder.BindCaller(caller, key, &h.info.reader)
		}
		bound.syncer, _ = bound.backend.(object.Syncer)
		bound.querier, _ = bound.backend.(object.StoreQuerier)
		if caller.IsStrict {
			bound.checksumReader, _ = bound.backend.(object.ChecksumReader)
		}
		*slot = bound
	}
	return *slot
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
