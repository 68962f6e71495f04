package native

import (
	"context"
	"errors"
	"io"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
)

// Mutation is the request of an admin call that can undo a later change. Its handler reads the state that it will change, then calls
// object.ConfirmClient with Confirmer, and then sends only changes that are bound to what it has read, by a condition or a unique name.
type Mutation[Request any] struct {
	Request   Request
	Confirmer object.Confirmer
}

// RegisterMutation is RegisterMethod for a Mutation, which is sent as a stream.
func RegisterMutation[Request, Response any](
	server *Server, name string, access auth.Access, serve func(ctx context.Context, caller *auth.Key, mutation Mutation[Request]) (Response, error),
) {
	server.adminHandlers[name] = adminHandler{access, true, func(ctx context.Context, call *rpc.Request, payload []byte) (any, error) {
		mutation := Mutation[Request]{Confirmer: call.Body}
		if err := decodeCBORRequest(payload, &mutation.Request); err != nil {
			return nil, err
		}
		if err := server.admitMutation(call); err != nil {
			return nil, err
		}
		if _, err := io.Copy(io.Discard, &sizedReader{source: call.Body}); err != nil {
			return nil, err
		}
		return serve(ctx, call.Caller, mutation)
	}}
}

// confirmationRecorder is the Confirmer of a client in this process.
type confirmationRecorder struct{ hasConfirmed bool }

func (r *confirmationRecorder) ConfirmClient() error {
	r.hasConfirmed = true
	return nil
}

// CallMutation makes a call that the worker added with RegisterMutation. If it is lost after its confirmation, the error is
// object.ErrInternal. rpc.ErrDisconnected and ctx.Err() prove that it will never be applied.
func CallMutation[Response any](ctx context.Context, remote *Remote, name string, request any) (Response, error) {
	return callMutation[Response](ctx, remote, name, request, false)
}

// CallFencingMutation is CallMutation for a call whose success leaves an earlier attempt nothing to change. Every loss is
// rpc.ErrDisconnected or ctx.Err(), so that the caller repeats it.
func CallFencingMutation[Response any](ctx context.Context, remote *Remote, name string, request any) (Response, error) {
	return callMutation[Response](ctx, remote, name, request, true)
}

func callMutation[Response any](ctx context.Context, remote *Remote, name string, request any, isFencing bool) (response Response, err error) {
	call := rpc.NewCall(methodAdminMutation)
	call.Request = appendString(call.Request, name)
	err = exchangeCBOR(call, request, &response, func() error {
		var recorder confirmationRecorder
		err := remote.client.Stream(ctx, call, nil, &recorder)
		if errors.Is(err, object.ErrInternal) && (isFencing || !recorder.hasConfirmed) {
			return call.GetCause(ctx)
		}
		return err
	})
	return response, err
}
