package native

import (
	"context"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
)

// PeerOnly is the access level of an admin call that only other workers may make.
const PeerOnly auth.Access = -1

type adminHandler struct {
	access     auth.Access
	isMutation bool
	serve      func(ctx context.Context, request *rpc.Request, payload []byte) (any, error)
}

// RegisterMethod adds a CBOR call to server, before Serve. With auth.Read every key may call it, and serve checks the
// paths that it touches against caller. With auth.Write the key needs write access to every bucket.
// The call must be idempotent, because its response can be lost or shed. It can also run after its client has given up, so one
// that can undo a later change needs RegisterMutation.
func RegisterMethod[Request, Response any](
	server *Server, name string, access auth.Access, serve func(ctx context.Context, caller *auth.Key, request Request) (Response, error),
) {
	server.adminHandlers[name] = adminHandler{access, false, func(ctx context.Context, call *rpc.Request, payload []byte) (any, error) {
		var request Request
		if err := decodeCBORRequest(payload, &request); err != nil {
			return nil, err
		}
		return serve(ctx, call.Caller, request)
	}}
}

func (h *handler) serveAdmin(ctx context.Context, request *rpc.Request, reply *rpc.Reply) error {
	d := decoder{data: request.Payload}
	name := d.readString()
	admin, ok := h.adminHandlers[name]
	switch {
	case !ok, admin.isMutation != (request.Body != nil):
		return object.ErrNotImplemented.Withf("admin call %.64q is unknown", name)
	case admin.access == PeerOnly && !request.IsFromPeer(), admin.access == auth.Write &&
		!request.Caller.Allows(auth.Write, ""):
		return object.ErrAccessDenied.Withf("access key ID %q may not make admin call %q", request.Caller.ID, name)
	}
	response, err := admin.serve(ctx, request, d.data)
	if err == nil {
		reply.Data, err = cborEncoder.Marshal(response)
	}
	return err
}

// ServeAtOwner answers the call name, whose result depends on the state at the owner of path. It runs serve if this worker is
// the owner, and otherwise passes request on. The owner then sees a peer, so caller must have been authorized for request.
func ServeAtOwner[Response any](
	ctx context.Context, server *Server, caller *auth.Key, path object.Path, name string, request any, serve func() (Response, error),
) (response Response, err error) {
	relay := server.config.Relay
	if relay != nil && !relay.HoldsLeases() {
		return response, object.ErrNotOwner
	}
	if relay == nil || relay.IsOwner(path) {
		return serve()
	}
	// A client with an outdated ring sets no relayBit. A peer retries instead, so that two workers with different rings do not loop.
	if caller.IsPeer && !IsRelayed(ctx) {
		return response, object.ErrNotOwner
	}
	ctx = MarkRelayed(ctx)
	err = relay.BindRelay(caller.GetCaller()).CallOwner(ctx, path, func(owner *Remote) (err error) {
		if owner == nil {
			response, err = serve()
		} else {
			response, err = CallMethod[Response](ctx, owner, name, request)
		}
		return err
	})
	return response, err
}

// CallMethod makes a call that the worker added with RegisterMethod. The request is limited to rpc.MaxRequestSize.
func CallMethod[Response any](ctx context.Context, remote *Remote, name string, request any) (response Response, err error) {
	call := rpc.NewCall(methodAdmin | remote.methodBits)
	call.Request, call.KeyID = appendString(call.Request, name), remote.keyID
	err = exchangeCBOR(call, request, &response, func() error { return remote.client.Call(ctx, rpc.BulkClass, call) })
	return response, err
}
