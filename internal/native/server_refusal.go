package native

import (
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/usage"
)

// tryRefuse answers a miss in the read loop if the worker has too many. There a refusal needs no goroutine, and shares a write.
func (h *handler) tryRefuse(request *rpc.Request, reply *rpc.Reply) bool {
	if h.config.RefuseMiss == nil || (request.Method != methodStat && request.Method != methodRead) || request.IsFromPeer() {
		return false
	}
	var lookup Lookup
	if _, err := parseLookup(request, &lookup); err == nil && !lookup.IsHitOnly {
		reply.Refusal = h.config.RefuseMiss(lookup.Path, lookup.Caller, request.Now)
	}
	if reply.Refusal == nil {
		return false
	}
	h.errorCounts[request.Method].Add(1)
	request.Usage.RecordCall(usage.Request{Operation: methodNames[request.Method], Path: lookup.Path, Status: object.ToError(reply.Refusal).Status})
	return true
}
