package native

import (
	"cmp"
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
)

const storeQueryCall = "store-query"

// maxQueriedBytes bounds the buffers of the store queries that a worker runs for gateways.
const maxQueriedBytes = 8 * object.MaxQueryLength

// QueryStore implements object.StoreQuerier. Any worker serves it.
func (r *Remote) QueryStore(ctx context.Context, query object.StoreQuery) (object.StoreAnswer, error) {
	return CallMethod[object.StoreAnswer](ctx, r, storeQueryCall, query)
}

// QueryStore passes query to service, if that is an object.StoreQuerier.
func QueryStore(ctx context.Context, service Service, query object.StoreQuery) (object.StoreAnswer, error) {
	querier, ok := service.(object.StoreQuerier)
	if !ok {
		return object.StoreAnswer{}, object.ErrNotImplemented.Withf("the worker does not pass queries to the store")
	}
	return querier.QueryStore(ctx, query)
}

func (s *Server) registerStoreQuery() {
	buffers := semaphore.NewWeighted(maxQueriedBytes)
	RegisterMethod(s, storeQueryCall, auth.Read, func(ctx context.Context, caller *auth.Key, query object.StoreQuery) (answer object.StoreAnswer, err error) {
		if query.Kind == object.QueryOwner {
			err = cmp.Or(query.Path.ValidatePrefix(), checkAccess(caller.AllowsBucket(query.Path.Bucket()), caller, query.Path))
		} else {
			err = AuthorizeObject(caller, auth.Read, query.Path)
		}
		if err = cmp.Or(err, query.Validate()); err != nil {
			return answer, err
		}
		ctx, cancel := context.WithTimeout(ctx, ReadTimeout)
		defer cancel()
		queryStore := func(query object.StoreQuery) (object.StoreAnswer, error) {
			return QueryStore(ctx, BindService(s.config.Service, caller.GetCaller()), query)
		}
		if query.Kind != object.QueryOwner {
			if err := AuthorizeVersion(caller, query.Path, query.VersionID, queryStore); err != nil {
				return answer, err
			}
		}
		if query.Kind == object.QueryBytes {
			if err := buffers.Acquire(ctx, query.Length); err != nil {
				return answer, object.ErrThrottled.Withf("other reads by versionId have held the worker's buffers for %v", ReadTimeout)
			}
			defer buffers.Release(query.Length)
		}
		return queryStore(query)
	})
}
