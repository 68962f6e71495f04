package router

import (
	"context"
	"io"
	"math/rand/v2"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// QueryStore implements object.StoreQuerier. The description of a VersionID goes to the path's owner, which compares it with the cache.
func (r *Router) QueryStore(ctx context.Context, query object.StoreQuery) (answer object.StoreAnswer, err error) {
	hash, needsOwner := rand.Uint64(), query.VersionID != "" && query.Kind != object.QueryBytes
	if needsOwner {
		hash = query.Path.Hash()
	}
	err = r.callAny(ctx, hash, !needsOwner, nil, func(service native.Service) (err error) {
		answer, err = native.QueryStore(ctx, service, query)
		return err
	})
	return answer, err
}

// OpenVersion implements object.VersionOpener.
func (r *Router) OpenVersion(ctx context.Context, path object.Path, version object.Fingerprint, offset, length int64) io.ReadCloser {
	return r.NewRangeStream(ctx, path, version, offset, length)
}
