package router

import (
	"cmp"
	"context"
	"errors"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
)

// VisitTrashShard makes native.ListTrashCall or native.PurgeTrashCall for each page of request, and passes on its entries.
// Like RestoreFromTrash, it is for a router outside a worker.
func (r *Router) VisitTrashShard(ctx context.Context, name string, request native.TrashPageRequest, visit func([]native.TrashEntry)) error {
	for {
		var page native.TrashPage
		err := r.CallOwner(ctx, native.GetTrashShardKey(request.ShardIndex), func(remote *native.Remote) (err error) {
			page, err = native.CallMethod[native.TrashPage](ctx, remote, name, request)
			return err
		})
		if err != nil {
			return err
		}
		if visit(page.Entries); page.Next == nil {
			return nil
		}
		request.Cursor = *page.Next
	}
}

// RestoreFromTrash runs at the owner of the destination, as other mutations do. It is repeated after a lost response, and the
// repetition succeeds if it finds the first attempt's write. Any failure is then object.ErrInternal.
func (r *Router) RestoreFromTrash(ctx context.Context, request native.RestoreRequest) (etag object.ETag, err error) {
	var firstErr error
	err = r.CallOwner(ctx, request.Destination, func(remote *native.Remote) (err error) {
		etag, err = native.CallMethod[object.ETag](ctx, remote, native.RestoreTrashCall, request)
		if errors.Is(err, rpc.ErrDisconnected) || errors.Is(err, rpc.ErrOverloaded) {
			firstErr, request.IsRepeated = cmp.Or(firstErr, err), true
		}
		return err
	})
	if errors.Is(err, object.ErrPreconditionFailed) { // That shows a change of the destination, which later reads must see.
		err = cmp.Or(r.Sync(ctx, request.Destination), err)
	}
	if firstErr == nil {
		return etag, err
	}
	if err == nil { // The first attempt's worker can have failed before its sync.
		err = r.Sync(ctx, request.Destination)
	}
	if err != nil {
		return object.ETag{}, object.ErrInternal.Withf("s3://%s may have been restored by an attempt whose response was lost (%v); the repetition failed: %v",
			request.Destination, firstErr, err)
	}
	return etag, nil
}
