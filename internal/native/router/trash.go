package router

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
)

// VisitTrashShard makes native.ListTrashCall or native.PurgeTrashCall for each page of request, and passes on its entries.
// Like RestoreFromTrash, it is for a router outside a worker.
func (r *Router) VisitTrashShard(ctx context.Context, name string, request native.TrashPageRequest, visit func([]native.TrashEntry)) error {
	call := native.CallMethod[native.TrashPage]
	if name == native.PurgeTrashCall {
		call = native.CallFencingMutation[native.TrashPage]
	}
	for {
		var page native.TrashPage
		err := r.CallOwner(ctx, native.GetTrashShardKey(request.ShardIndex), func(remote *native.Remote) (err error) {
			page, err = call(ctx, remote, name, request)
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

// WaitForTrashCopies makes native.WaitForTrashCopiesCall at every member, since any of them can have served a mutation.
func (r *Router) WaitForTrashCopies(ctx context.Context, prefix object.Path) error {
	return r.CallOwner(ctx, prefix, func(remote *native.Remote) error {
		current, err := remote.GetRing(ctx) // That of an idle client can lack a member.
		if err != nil {
			return err
		}
		var calls errgroup.Group
		for _, member := range current.Members {
			calls.Go(func() error {
				_, err := native.CallMethod[struct{}](ctx, r.GetRemote(member.Address), native.WaitForTrashCopiesCall, native.TrashPageRequest{Prefix: prefix})
				if errors.Is(err, rpc.ErrDisconnected) { // CallOwner would blame remote.
					return object.ErrNotOwner.Withf("worker %s: %v", member.Address, err)
				}
				return err
			})
		}
		return calls.Wait()
	})
}

// RestoreFromTrash runs at the owner of the destination, as other mutations do. Like them, it is repeated only when it is proven not
// applied: the condition of an attempt that the store still holds is true again after a delete.
func (r *Router) RestoreFromTrash(ctx context.Context, request native.RestoreRequest) (etag object.ETag, err error) {
	err = r.CallOwner(ctx, request.Destination, func(remote *native.Remote) (err error) {
		etag, err = native.CallMutation[object.ETag](ctx, remote, native.RestoreTrashCall, request)
		return err
	})
	if errors.Is(err, object.ErrPreconditionFailed) { // That shows a change of the destination, which later reads must see.
		err = cmp.Or(r.Sync(ctx, request.Destination), err)
	}
	return etag, err
}
