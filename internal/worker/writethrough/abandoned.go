package writethrough

import (
	"cmp"
	"context"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// A client with an outdated ring, or with a broken link, sends its mutations to another worker than the path's owner. So that
// worker tells the owner of its requests of unknown outcome, and asks it for the others'.

// findRequestCall takes a native.AbandonedRequest, and returns whether the owner's requestTable has a request like it.
const findRequestCall = "find-abandoned-request"

// sendRequest calls send, and keeps request in the table for as long as the store can apply it. isAtRisk says that another
// request can destroy the version that this one has created.
func (w *Writer) sendRequest(
	ctx context.Context, request *storeRequest, send func() (object.ETag, error),
) (etag object.ETag, isAtRisk bool, err error) {
	if err := w.requests.add(request, maxUnknownOutcomeCount); err != nil {
		return etag, false, err
	}
	etag, err = send()
	isAtRisk = w.requests.finish(request, getOutcome(err), etag)
	switch {
	case isAtRisk, w.config.Metadata.IsOwner(request.path):
	case getOutcome(err) == outcomeUnknown && request.ifMatch != "":
		abandoned := native.AbandonedRequest{Path: request.path, ETag: object.ParseETag(request.ifMatch)}
		_, _ = askOwner[struct{}](ctx, w, native.RecordAbandonedRequestCall, abandoned) // The outcome is unknown either way.
	case err == nil && !etag.IsZero():
		if isAtRisk, err = askOwner[bool](ctx, w, findRequestCall, native.AbandonedRequest{Path: request.path, ETag: etag}); err != nil {
			return object.ETag{}, false, object.ErrInternal.Withf("the store holds the write, but the path's owner could not be reached: %v", err)
		}
	}
	return etag, isAtRisk, err
}

// askOwner returns the zero Response if this worker has become the owner. Like a sync, it continues without the client.
func askOwner[Response any](ctx context.Context, w *Writer, name string, request native.AbandonedRequest) (response Response, err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), syncTimeout)
	defer cancel()
	err = w.config.Metadata.CallOwner(ctx, request.Path, func(owner *native.Remote) (err error) {
		if owner != nil {
			response, err = native.CallMethod[Response](ctx, owner, name, request)
		}
		return err
	})
	return response, err
}

func (w *Writer) registerAbandonedRequestCalls(server *native.Server) {
	const recordCall = native.RecordAbandonedRequestCall
	native.RegisterMethod(server, recordCall, auth.Read, func(ctx context.Context, caller *auth.Key, request native.AbandonedRequest) (struct{}, error) {
		if err := cmp.Or(native.AuthorizeObject(caller, auth.Write, request.Path), request.Path.Validate()); err != nil {
			return struct{}{}, err
		}
		return native.ServeAtOwner(ctx, server, caller, request.Path, recordCall, request, func() (struct{}, error) {
			return struct{}{}, w.recordAbandonedRequest(request)
		})
	})
	native.RegisterMethod(server, findRequestCall, native.PeerOnly, func(ctx context.Context, caller *auth.Key, request native.AbandonedRequest) (bool, error) {
		return native.ServeAtOwner(ctx, server, caller, request.Path, findRequestCall, request, func() (bool, error) {
			return w.requests.hasConditionalRequest(request.Path, request.ETag), nil
		})
	})
}

func (w *Writer) recordAbandonedRequest(abandoned native.AbandonedRequest) error {
	request := &storeRequest{path: abandoned.Path.Clone(), ifMatch: abandoned.ETag.Quoted(), namesWrite: true}
	if len(request.ifMatch) > object.MaxKeyLength {
		return object.ErrInvalidArgument.Withf("the ETag has %d bytes, the limit is %d", len(request.ifMatch), object.MaxKeyLength)
	}
	if abandoned.IsDelete && w.config.Capabilities.IgnoresDeleteConditions { // No ETag fences that request.
		return nil
	}
	// Half of the table is left to this worker's own requests, so that no client can make it refuse them.
	if err := w.requests.add(request, maxUnknownOutcomeCount/2); err != nil {
		return err
	}
	w.requests.finish(request, outcomeUnknown, object.ETag{})
	return nil
}
