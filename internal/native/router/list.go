package router

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

var errPageWithheld = errors.New("the page is hot and must be read at a relay")

// List implements object.Reader. A page has at most native.MaxListKeys entries.
func (r *Router) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	r.recordStart()
	defer r.recordFinish()
	r.applyCaller(&request.Caller)
	request.AcceptsRelay = false // A worker's service gets the request of a client.
	hash, err := request.Hash()
	if err != nil {
		return object.ListPage{}, err
	}
	isHot := r.hotListings.contains(request.HashListing())
	if native.IsRelayed(ctx) || (isHot && r.local != nil) {
		return r.combineListing(ctx, hash, request)
	}
	if !isHot {
		request.AcceptsRelay = r.local == nil && r.shouldRelay(native.Hot)
		if page, err := r.routePage(ctx, hash, request); !errors.Is(err, errPageWithheld) {
			return page, err
		}
	}
	request.AcceptsRelay = false
	if page, ok := r.listAtRelay(ctx, hash, request); ok {
		return page, nil
	}
	return r.routePage(ctx, hash, request)
}

// listAtRelay makes one attempt.
func (r *Router) listAtRelay(ctx context.Context, hash uint64, request object.ListRequest) (page object.ListPage, ok bool) {
	relay := r.selectRelay(hash)
	if relay == nil {
		return page, false
	}
	result, err := r.listHedged(ctx, hash, relay, request, object.ViaOwner)
	r.recordDisconnect(relay.direct, err)
	return result.ListPage, err == nil
}

// routePage reads a page at the server of its view if that can answer it, and otherwise at the owner of hash.
func (r *Router) routePage(ctx context.Context, hash uint64, request object.ListRequest) (object.ListPage, error) {
	p := pageRoute{hash: hash, query: viewQuery{listing: request}, routing: object.ViaOwnerOrRedirect}
	isAnswered := false
	switch {
	case request.Caller.IsStrict, r.refusedPages.contains(hash, r.getUptime()):
		p.routing = object.ViaOwner
	case rand.N(object.ListSamplingPeriod) == 0:
		p.routing = object.ViaOwnerAsSample
	default:
		isAnswered = r.listAtViewServer(ctx, &p, r.viewHints.findServer(request.Prefix, r.getUptime()))
	}
	var err error
	if !isAnswered {
		err = r.listAtOwner(ctx, &p)
	}
	if r.shouldRelay(p.result.LoadLevel) {
		r.hotListings.add(request.HashListing())
	}
	if err == nil && p.result.IsWithheld {
		err = errPageWithheld
	}
	return p.result.ListPage, err
}

// pageRoute is the state of one page request across its calls.
type pageRoute struct {
	hash  uint64
	query viewQuery
	// routing is that of the next call to the owner.
	routing object.ListRouting
	// refusingServer is the incarnation of the last view server that has not answered, or 0.
	refusingServer uint64
	result         native.ListResult
}

// listAtViewServer reports whether the member with the incarnation server, or one that it names, has answered. The calls
// have no timeout, since the owner would wait for the same worker.
func (r *Router) listAtViewServer(ctx context.Context, p *pageRoute, server uint64) bool {
	for range maxDetourCallCount - 1 {
		if server == 0 || server == p.refusingServer {
			break
		}
		worker := r.findViewServer(server)
		if p.refusingServer = server; worker == nil {
			break
		}
		answer, err := r.askViewServer(ctx, worker, &p.query)
		redirect, isRedirect := errors.AsType[*object.Redirect](err)
		if !isRedirect {
			p.result = answer.page
			return err == nil
		}
		if server = redirect.Server; server == 0 {
			r.refusedPages.add(p.hash, r.getUptime())
		}
	}
	return false
}

func (r *Router) listAtOwner(ctx context.Context, p *pageRoute) error {
	request := p.query.listing
	mayDetour := !request.Caller.IsStrict
	var err error
	return r.callOwner(ctx, p.hash, func(called *target) error {
		if mayDetour && r.shouldAvoid(called, err) {
			mayDetour = false
			if answer, ok := r.takeDetour(ctx, p.hash, &p.query); ok {
				p.result = answer.page
				return nil
			}
		}
		if !mayDetour {
			p.result, err = r.listAt(ctx, called, request, p.routing)
		} else {
			p.result, err = r.listHedged(ctx, p.hash, called, request, p.routing)
		}
		if redirect, ok := errors.AsType[*object.Redirect](err); ok {
			if r.listAtViewServer(ctx, p, redirect.Server) {
				return nil
			}
			p.routing = object.ViaOwner
			p.result, err = r.listAt(ctx, called, request, p.routing)
		}
		return err
	})
}

// listHedged is listAt with a hedge, if the page can have one.
func (r *Router) listHedged(
	ctx context.Context, hash uint64, called *target, request object.ListRequest, routing object.ListRouting,
) (native.ListResult, error) {
	if request.Caller.IsStrict || !r.canHedge(ctx, called) {
		return r.listAt(ctx, called, request, routing)
	}
	call := r.startHedgedCall(ctx, called, hash, viewQuery{listing: request}, endsCall)
	result, err := r.listAt(call, called, request, routing)
	if answer := call.finish(err, false); answer != nil && err != nil {
		return answer.page, nil
	}
	return result, err
}

// listAt makes one call, and records the hint of a redirect.
func (r *Router) listAt(
	ctx context.Context, worker *target, request object.ListRequest, routing object.ListRouting,
) (result native.ListResult, err error) {
	request.Routing = routing
	if worker.remote != nil {
		result, err = worker.remote.ReadPage(ctx, &request)
	} else {
		ctx, cancel := worker.limitLocalWait(ctx)
		defer cancel()
		result.ListPage, err = worker.service.List(ctx, request)
	}
	if redirect, ok := errors.AsType[*object.Redirect](err); ok {
		r.viewHints.add(redirect, r.getUptime())
	}
	return result, err
}

func cloneListRequest(request object.ListRequest) object.ListRequest {
	request.Prefix, request.Delimiter = request.Prefix.Clone(), strings.Clone(request.Delimiter)
	request.StartAfter, request.Token = strings.Clone(request.StartAfter), strings.Clone(request.Token)
	request.Caller.KeyID = strings.Clone(request.Caller.KeyID)
	return request
}
