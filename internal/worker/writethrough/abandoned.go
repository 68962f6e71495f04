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

var (
	errTooManyUnknownOutcomes = object.ErrUnavailable.Withf(
		"the store has left the outcome of too many overwrites and deletes unknown in the last %v", unknownOutcomeLifetime)
	errDeleteInProgress = object.ErrUnavailable.Withf("the path's owner is still running a delete of it")
)

// sendRequest calls send, and keeps request in the table for as long as the store can apply it. isAtRisk says that another
// request can destroy the version that this one has created.
func (w *Writer) sendRequest(
	ctx context.Context, request *storeRequest, send func() (object.ETag, error),
) (etag object.ETag, isAtRisk bool, err error) {
	w.requests.add(request)
	etag, err = send()
	if err == nil && request.ifMatch != "" {
		w.requests.markOvertaken(request)
	}
	isAtRisk = w.requests.finish(request, getOutcome(err), etag)
	switch {
	case isAtRisk, w.config.Metadata.IsOwner(request.path):
	case getOutcome(err) == outcomeUnknown && request.ifMatch != "":
		abandoned := native.AbandonedRequest{Path: request.path, ETag: object.ParseETag(request.ifMatch)}
		_, _ = askOwner[bool](ctx, w, native.RecordAbandonedRequestCall, abandoned) // The outcome is unknown either way.
	case err == nil && !etag.IsZero():
		if isAtRisk, err = askOwner[bool](ctx, w, native.FindAbandonedRequestCall, native.AbandonedRequest{Path: request.path, ETag: etag}); err != nil {
			return object.ETag{}, false, object.ErrInternal.Withf("the store holds the write, but the path's owner could not be reached: %v", err)
		}
	}
	return etag, isAtRisk, err
}

// isVersionAtRisk reports whether a request that this worker or the owner knows of can destroy the version etag of path.
func (w *Writer) isVersionAtRisk(ctx context.Context, path object.Path, etag object.ETag) (bool, error) {
	if isAtRisk := w.requests.hasConditionalRequest(path, etag); isAtRisk || w.config.Metadata.IsOwner(path) {
		return isAtRisk, nil
	}
	return askOwner[bool](ctx, w, native.FindAbandonedRequestCall, native.AbandonedRequest{Path: path, ETag: etag})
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
	const recordCall, findCall = native.RecordAbandonedRequestCall, native.FindAbandonedRequestCall
	native.RegisterMethod(server, recordCall, auth.Read, func(ctx context.Context, caller *auth.Key, request native.AbandonedRequest) (bool, error) {
		if err := cmp.Or(native.AuthorizeObject(caller, auth.Write, request.Path), request.Path.Validate()); err != nil {
			return false, err
		}
		return native.ServeAtOwner(ctx, server, caller, request.Path, recordCall, request, func() (bool, error) {
			err := w.recordAbandonedRequest(request)
			return w.requests.isOvertaken(request.Path, request.ETag), err
		})
	})
	native.RegisterMethod(server, findCall, auth.Read, func(ctx context.Context, caller *auth.Key, request native.AbandonedRequest) (bool, error) {
		if err := cmp.Or(native.AuthorizeObject(caller, auth.Write, request.Path), request.Path.Validate()); err != nil {
			return false, err
		}
		return native.ServeAtOwner(ctx, server, caller, request.Path, findCall, request, func() (bool, error) {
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
	w.requests.mutex.Lock()
	w.requests.removeExpiredLocked()
	unknownCount, deleteCount := w.requests.unknown.Len(), w.requests.deleteCounts[request.path]
	w.requests.mutex.Unlock()
	switch {
	case abandoned.IsDelete && deleteCount > 0: // If that is the client's, it will be answered, and a record would outlast the answer.
		return errDeleteInProgress
	case unknownCount >= maxUnknownOutcomeCount/2: // No client can fill the overflowFilters with reports.
		return errTooManyUnknownOutcomes
	}
	w.requests.add(request)
	w.requests.finish(request, outcomeUnknown, object.ETag{})
	return nil
}
