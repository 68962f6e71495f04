package router

import (
	"context"
	"slices"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// immutableBatchSize keeps a request under rpc.MaxRequestSize.
const immutableBatchSize = 1000

// FindImmutablePath returns the first of paths that an immutable rule would keep from being replaced or deleted, or "".
func (r *Router) FindImmutablePath(ctx context.Context, paths ...object.Path) (found object.Path, err error) {
	for batch := range slices.Chunk(paths, immutableBatchSize) {
		err = r.CallOwner(ctx, batch[0], func(remote *native.Remote) (err error) {
			found, err = native.CallMethod[object.Path](ctx, remote, native.FindImmutablePathCall, batch)
			return err
		})
		if err != nil || found != "" {
			break
		}
	}
	return found, err
}
