package router

import (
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

// RestoreFromTrash runs at the owner of the destination, as other mutations do. It is repeated after a lost response, so a
// failure is then object.ErrInternal: the repetition can have been rejected because of the first attempt's write.
func (r *Router) RestoreFromTrash(ctx context.Context, request native.RestoreRequest) (etag object.ETag, err error) {
	hasLostResponse := false
	err = r.CallOwner(ctx, request.Destination, func(remote *native.Remote) (err error) {
		etag, err = native.CallMethod[object.ETag](ctx, remote, native.RestoreTrashCall, request)
		hasLostResponse = hasLostResponse || errors.Is(err, rpc.ErrDisconnected) || errors.Is(err, rpc.ErrOverloaded)
		return err
	})
	if err != nil && hasLostResponse {
		err = object.ErrInternal.Withf("s3://%s may have been restored by an attempt whose response was lost; the last attempt failed: %v",
			request.Destination, err)
	}
	return etag, err
}
