package router

import (
	"context"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

func callTrash[Response any](ctx context.Context, r *Router, key object.Path, name string, request any) (response Response, err error) {
	err = r.CallOwner(ctx, key, func(remote *native.Remote) (err error) {
		response, err = native.CallMethod[Response](ctx, remote, name, request)
		return err
	})
	return response, err
}

// VisitTrashShard makes native.ListTrashCall or native.PurgeTrashCall for each page of request, and passes on its entries.
// Like RestoreFromTrash, it is for a router outside a worker.
func (r *Router) VisitTrashShard(ctx context.Context, name string, request native.TrashPageRequest, visit func([]native.TrashEntry)) error {
	for {
		page, err := callTrash[native.TrashPage](ctx, r, native.GetTrashShardKey(request.ShardIndex), name, request)
		if err != nil {
			return err
		}
		if visit(page.Entries); page.Next == nil {
			return nil
		}
		request.Cursor = *page.Next
	}
}

// RestoreFromTrash runs at the owner of the destination, as other mutations do.
func (r *Router) RestoreFromTrash(ctx context.Context, request native.RestoreRequest) (object.ETag, error) {
	return callTrash[object.ETag](ctx, r, request.Destination, native.RestoreTrashCall, request)
}
