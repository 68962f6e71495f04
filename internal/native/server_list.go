package native

import (
	"context"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
)

// maxSmallPageKeys keeps a page on the small connection class within MaxSmallSize, even with the longest keys.
const maxSmallPageKeys = 100

// minWithheldPageSize is the size from which sending a page costs its worker much more than a response without it.
const minWithheldPageSize = 8 << 10

// ListResult is a page with the load that its listing causes at the worker that has answered.
type ListResult struct {
	object.ListPage
	LoadLevel LoadLevel
	// IsWithheld means that the result has no page. It is true only for a request with AcceptsRelay.
	IsWithheld bool
}

// List implements MetadataService.
func (r *Remote) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	result, err := r.ReadPage(ctx, &request)
	return result.ListPage, err
}

// ReadPage is List. Its error is an *object.Redirect only if request.Routing permits that.
func (r *Remote) ReadPage(ctx context.Context, request *object.ListRequest) (ListResult, error) {
	call := rpc.NewCall(methodList | r.methodBits)
	defer call.Release()
	call.Request, call.KeyID = appendListRequest(call.Request, request), request.Caller.KeyID
	if err := r.client.Call(ctx, selectClass(request.MaxKeys > maxSmallPageKeys), call); err != nil {
		return ListResult{}, err
	}
	return decodePage(call.Head, call.Data)
}

func (h *handler) tryServeList(request *rpc.Request, reply *rpc.Reply) bool {
	listRequest, err := parseListRequest(request)
	if err != nil || h.config.Views == nil {
		return false
	}
	page, ok, err := h.config.Views.TryList(listRequest, request.Now)
	if err != nil {
		return setRedirectReply(reply, err) == nil
	}
	if ok {
		setPageReply(reply, &listRequest, &page, h.hotPaths.recordListing(&listRequest, pageCost, request))
	}
	return ok
}

func (h *handler) serveList(ctx context.Context, request *rpc.Request, reply *rpc.Reply) error {
	listRequest, err := parseListRequest(request)
	if err != nil {
		return err
	}
	if !IsRelayed(ctx) {
		h.hotPaths.recordListing(&listRequest, slowPageCost, request)
	}
	page, err := h.getService(ctx, listRequest.Caller).List(ctx, listRequest)
	if err != nil {
		return setRedirectReply(reply, err)
	}
	// The requests that arrived while this one waited can have made the listing hot.
	setPageReply(reply, &listRequest, &page, h.hotPaths.getLevel(listRequest.HashListing, request.Now))
	return nil
}

func parseListRequest(request *rpc.Request) (object.ListRequest, error) {
	listRequest, err := decodeListRequest(request.Payload)
	if err != nil {
		return listRequest, err
	}
	identifyCaller(request, &listRequest.Caller)
	request.Path = listRequest.Prefix
	return listRequest, AuthorizePrefix(request.Caller, auth.Read, listRequest.Prefix)
}

func setPageReply(reply *rpc.Reply, request *object.ListRequest, page *object.ListPage, level LoadLevel) {
	if request.AcceptsRelay && level != NotHot && len(page.Entries) >= minWithheldPageSize {
		reply.Head = appendPageHead(reply.Head, &object.ListPage{}, flags(level)|flagIsWithheld)
		return
	}
	if !request.NeedsStorageClasses {
		page.Entries = page.Entries.RemoveStorageClasses()
	}
	reply.Head, reply.Data = appendPageHead(reply.Head, page, flags(level)), page.Entries
}
