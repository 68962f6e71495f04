package router

import (
	"cmp"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// ForCaller returns a Router for caller that shares the ring and the connections of r. It is strict if either is.
func (r *Router) ForCaller(caller object.Caller) *Router {
	r.inheritCaller(&caller)
	return &Router{routing: r.routing, caller: caller}
}

// BindCaller implements native.CallerBinder.
func (r *Router) BindCaller(caller object.Caller, key *auth.Key, reader *native.Reader) object.Backend {
	bound := r.ForCaller(caller)
	bound.key, bound.reader = key, reader
	return bound
}

// BindRelay implements native.Relay.
func (r *Router) BindRelay(caller object.Caller) native.Relay { return r.ForCaller(caller) }

// bindService returns the service of worker for the calls of r whose arguments name no caller.
func (r *Router) bindService(worker *target) native.Service {
	return native.BindService(worker.service, r.caller)
}

// IsStrict reports whether the lookups and listings of r are strict, by its caller or by its access key.
func (r *Router) IsStrict() bool { return r.caller.IsStrict || r.isStrictKey.Load() }

// applyCaller completes the caller of a request with that of r.
func (r *Router) applyCaller(caller *object.Caller) {
	r.inheritCaller(caller)
	caller.IsStrict = caller.IsStrict || r.isStrictKey.Load()
}

// inheritCaller is applyCaller without the strictness of the access key, which can change.
func (r *Router) inheritCaller(caller *object.Caller) {
	caller.KeyID, caller.IsStrict = cmp.Or(caller.KeyID, r.caller.KeyID), caller.IsStrict || r.caller.IsStrict
}

// newAttributesRequest returns the request of a Head or a Get.
func (r *Router) newAttributesRequest(path object.Path) native.StatRequest {
	request := native.StatRequest{Path: path, NeedsAttributes: true}
	if r.reader != nil {
		request.Reader = *r.reader
	}
	return request
}
