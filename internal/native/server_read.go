package native

import (
	"context"
	"errors"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/cpucache"
)

// handler is a Server as an rpc.Handler.
type handler Server

// Prefetch implements rpc.Prefetcher.
func (h *handler) Prefetch(requests rpc.BufferedRequests) (requestCount int) {
	var paths, firstBlocks cpucache.Batch
	for ; requestCount < cpucache.BatchSize; requestCount++ {
		method, payload, ok := requests.TakeNext()
		if !ok {
			break
		}
		if method == methodStat || method == methodRead {
			var lookup Lookup
			if _, err := decodeLookup(method, payload, &lookup); err == nil {
				lookup.addTo(&paths, &firstBlocks)
			}
		}
	}
	// A lone stat has no independent CPU cache misses to overlap.
	if len(paths.GetHashes())+len(firstBlocks.GetHashes()) > 1 {
		h.config.Cached.Prefetch(paths, firstBlocks)
	}
	return requestCount
}

func (h *handler) tryServe(request *rpc.Request, reply *rpc.Reply) bool {
	switch request.Method {
	case methodStat, methodRead:
		var lookup Lookup
		bits, err := parseLookup(request, &lookup)
		if err != nil {
			return false
		}
		result, ok := lookup.tryOn(h.config.Cached, request.Now)
		if !ok {
			return lookup.acceptsRedirect() && h.tryStatInViews(request, &lookup, reply)
		}
		responseBits := flags(h.hotPaths.recordLookup(lookup.Path, request))
		if bits.has(flagOnSmallClass) && len(result.Data.Bytes) > MaxSmallSize {
			result.Data.Release()
			result.Data, responseBits = Buffer{}, responseBits|flagNeedsBulkClass
		}
		setLookupReply(reply, &result, responseBits)
		return true
	case methodStatInViews:
		var lookup Lookup
		_, err := parseLookup(request, &lookup)
		return err == nil && h.tryStatInViews(request, &lookup, reply)
	case methodReadCopy:
		ok, _ := h.serveCopy(request, reply, false)
		return ok
	case methodList:
		return h.tryServeList(request, reply)
	case methodStatHits:
		h.serveStatHits(request, reply)
		return true
	case methodReadHits:
		h.serveReadHits(request, reply)
		return true
	case methodReadBlock:
		var block BlockRequest
		if parseBlockRequest(request, &block) != nil || block.Length == 0 {
			return false
		}
		data, ok := h.config.Cached.TryReadBlock(block)
		if ok {
			setBlockReply(reply, data)
		}
		return ok
	}
	return false
}

// Serve answers everything else.
func (h *handler) Serve(ctx context.Context, request *rpc.Request, reply *rpc.Reply) (err error) {
	if request.Method&relayBit != 0 && h.config.Relay != nil {
		ctx = markRelayedRequest(ctx, request)
	}
	switch request.Method &^= relayBit; {
	case request.Method >= methodCount:
		return object.ErrNotImplemented.Withf("method %d is unknown", request.Method)
	case isMutation(request.Method) != (request.Body != nil):
		err = errMalformed.Withf("method %s has the wrong frame type", methodNames[request.Method])
	case request.Method == methodStatHits, request.Method == methodReadHits: // too large for the read loop: no path is a hit
	case request.Method == methodStatInViews:
		err = h.serveStatInViews(request, reply)
	case request.Method == methodReadCopy:
		_, err = h.serveCopy(request, reply, true)
	case request.Method < methodGetRing:
		err = h.serveRead(ctx, request, reply)
	case request.Method == methodAdmin, request.Method == methodAdminMutation:
		err = h.serveAdmin(ctx, request, reply)
	default:
		err = h.serveCBOR(ctx, request, reply)
	}
	h.recordCall(request, reply, err, clock.Now().Sub(request.Now))
	return err
}

func (h *handler) serveRead(ctx context.Context, request *rpc.Request, reply *rpc.Reply) error {
	ctx, cancel := context.WithTimeout(ctx, ReadTimeout)
	defer cancel()
	switch request.Method {
	case methodList:
		return h.serveList(ctx, request, reply)
	case methodReadBlock:
		return h.serveBlock(ctx, request, reply)
	}
	var lookup Lookup
	var result LookupResult
	_, err := parseLookup(request, &lookup)
	switch {
	case errors.Is(err, object.ErrAccessDenied) && lookup.IsStat && request.Caller.IsGrantedDirectory(lookup.Path):
		err = nil // The result is "absent".
	case err != nil:
	case IsRelayed(ctx):
		result, err = h.config.Relay.RelayLookup(ctx, lookup)
	case h.redirectStat(request, &lookup, reply):
		return nil
	default:
		// A miss sends its data on the connection class of the request: asking again would count as a second use of the block.
		result.ReadResult, err = lookup.CallOn(ctx, h.config.Service)
	}
	if err == nil {
		setLookupReply(reply, &result.ReadResult, flags(result.LoadLevel)|flagWasFetched)
	}
	return err
}

func (h *handler) serveBlock(ctx context.Context, request *rpc.Request, reply *rpc.Reply) error {
	var block BlockRequest
	if err := parseBlockRequest(request, &block); err != nil {
		return err
	}
	data, err := h.config.Service.ReadBlock(ctx, block)
	if err == nil {
		setBlockReply(reply, data)
	}
	return err
}

func parseLookup(request *rpc.Request, lookup *Lookup) (flags, error) {
	bits, err := decodeLookup(request.Method, request.Payload, lookup)
	if err != nil {
		return 0, err
	}
	identifyCaller(request, &lookup.Caller)
	request.Path = lookup.Path
	return bits, AuthorizeObject(request.Caller, auth.Read, lookup.Path)
}

func parseBlockRequest(request *rpc.Request, block *BlockRequest) error {
	if err := decodeBlockRequest(request.Payload, block); err != nil {
		return err
	}
	identifyCaller(request, &block.Caller)
	request.Path = block.Path
	return AuthorizeObject(request.Caller, auth.Read, block.Path)
}

func setLookupReply(reply *rpc.Reply, result *ReadResult, bits flags) {
	reply.Head = appendInfo(reply.Head, bits|setIf(result.Data.IsHot, flagIsDataHot), &result.Info)
	reply.Data, reply.Owner = result.Data.Bytes, result.Data.Owner
}

func setBlockReply(reply *rpc.Reply, data Buffer) {
	bits := setIf(data.IsHot, flagIsDataHot) | setIf(data.IsShared, flagIsShared) | setIf(data.WasFetched, flagWasFetched)
	reply.Head, reply.Data, reply.Owner = append(reply.Head, byte(bits)), data.Bytes, data.Owner
}
