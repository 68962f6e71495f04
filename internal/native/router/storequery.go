package router

import (
	"context"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// QueryStore implements object.StoreQuerier.
func (r *Router) QueryStore(ctx context.Context, query object.StoreQuery) (object.StoreAnswer, error) {
	return callAnywhere(ctx, r, nil, func(service native.Service) (object.StoreAnswer, error) {
		return native.QueryStore(ctx, service, query)
	})
}
