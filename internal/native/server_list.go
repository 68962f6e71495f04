package native

import (
	"context"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
)

func (h *handler) tryServeList(request *rpc.Request, reply *rpc.Reply) bool {
	listRequest, err := parseListRequest(request)
	if err != nil || h.config.TryList == nil {
		return false
	}
	page, ok := h.config.TryList(listRequest, request.Now)
	if ok {
		setPageReply(reply, &listRequest, &page)
	}
	return ok
}

func (h *handler) serveList(ctx context.Context, request *rpc.Request, reply *rpc.Reply) error {
	listRequest, err := parseListRequest(request)
	if err != nil {
		return err
	}
	page, err := h.getService(ctx, listRequest.Caller).List(ctx, listRequest)
	setPageReply(reply, &listRequest, &page)
	return err
}

func parseListRequest(request *rpc.Request) (object.ListRequest, error) {
	listRequest, err := decodeListRequest(request.Payload)
	if err != nil {
		return listRequest, err
	}
	identifyCaller(request, &listRequest.Caller)
	return listRequest, AuthorizePrefix(request.Caller, auth.Read, listRequest.Prefix)
}

func setPageReply(reply *rpc.Reply, request *object.ListRequest, page *object.ListPage) {
	if !request.NeedsStorageClasses {
		page.Entries = page.Entries.RemoveStorageClasses()
	}
	reply.Head, reply.Data = appendPageHead(reply.Head, page), page.Entries
}
