package native

import (
	"context"
	"errors"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
)

// ViewService answers from a worker's views, without a store request or another worker. Its errors are *object.Redirect.
type ViewService interface {
	// TryList answers a page in the read loop, as CachedService does a lookup.
	TryList(request object.ListRequest, now clock.Time) (page object.ListPage, ok bool, err error)
	// StatInViews returns the version of an existing path in place of its owner. ok is false only with isOwner, unless this
	// worker waits for the path's replica.
	StatInViews(path object.Path, caller object.Caller, isOwner bool) (_ object.Fingerprint, ok bool, err error)
	// TryStatInViews is StatInViews in the read loop. ok is also false while the worker is busy with its events.
	TryStatInViews(path object.Path, caller object.Caller, isOwner bool, now clock.Time) (_ object.Fingerprint, ok bool, err error)
}

// flagIsRedirect starts the head of a response to a listing or a stat that is a redirect.
const flagIsRedirect flags = 128

// StatInViews is ViewService.StatInViews at the worker. Its response has no attributes, which only an owner may serve.
func (r *Remote) StatInViews(ctx context.Context, path object.Path, caller object.Caller) (version object.Fingerprint, err error) {
	call := rpc.NewCall(methodStatInViews)
	defer call.Release()
	lookup := Lookup{ReadRequest: ReadRequest{StatRequest: StatRequest{Path: path, Caller: caller}}}
	call.Request, call.KeyID = appendReader(appendLookup(call.Request, &lookup, 0), &lookup.Reader), caller.KeyID
	if err := r.client.Call(ctx, rpc.SmallClass, call); err != nil {
		return version, err
	}
	d := decoder{data: call.Head}
	if d.readFlags().has(flagIsRedirect) {
		return version, d.readRedirect()
	}
	d.readFingerprint(&version)
	return version, d.finish()
}

func (h *handler) serveStatInViews(request *rpc.Request, reply *rpc.Reply) error {
	var lookup Lookup
	if _, err := parseLookup(request, &lookup); err != nil {
		return err
	}
	if h.config.Views == nil {
		return setRedirectReply(reply, new(object.Redirect))
	}
	version, _, err := h.config.Views.StatInViews(lookup.Path, lookup.Caller, false)
	return setViewReply(reply, version, err)
}

func (h *handler) tryStatInViews(request *rpc.Request, lookup *Lookup, reply *rpc.Reply) bool {
	if h.config.Views == nil {
		return false
	}
	version, ok, err := h.config.Views.TryStatInViews(lookup.Path, lookup.Caller, lookup.MayRedirect, request.Now)
	return ok && h.mayLeaveOwner(request, lookup) && setViewReply(reply, version, err) == nil
}

// redirectStat is tryStatInViews for an owner outside the read loop, where most stats arrive while partitions are installed.
// A redirect costs a fraction of the calls by which the owner would ask the view server itself.
func (h *handler) redirectStat(request *rpc.Request, lookup *Lookup, reply *rpc.Reply) bool {
	if h.config.Views == nil || !lookup.acceptsRedirect() {
		return false
	}
	version, ok, err := h.config.Views.StatInViews(lookup.Path, lookup.Caller, true)
	return ok && h.mayLeaveOwner(request, lookup) && setViewReply(reply, version, err) == nil
}

func (l *Lookup) acceptsRedirect() bool { return l.MayRedirect && l.IsStat && !l.NeedsAttributes }

// mayLeaveOwner is false for a hot path at its owner, because only the owner's own answers spread it over relays.
func (h *handler) mayLeaveOwner(request *rpc.Request, lookup *Lookup) bool {
	return !lookup.MayRedirect || h.hotPaths.recordLookup(lookup.Path, request) == NotHot
}

func setViewReply(reply *rpc.Reply, version object.Fingerprint, err error) error {
	if err != nil {
		return setRedirectReply(reply, err)
	}
	reply.Head = object.AppendFingerprint(append(reply.Head, 0), version)
	return nil
}

// setRedirectReply returns err unless that is a redirect, which it encodes.
func setRedirectReply(reply *rpc.Reply, err error) error {
	redirect, ok := errors.AsType[*object.Redirect](err)
	if !ok {
		return err
	}
	reply.Head = appendInt(append(reply.Head, byte(flagIsRedirect)), int64(redirect.Server))
	reply.Head = appendString(appendString(reply.Head, string(redirect.Start)), string(redirect.End))
	return nil
}

// readRedirect returns an *object.Redirect, unless the payload is malformed.
func (d *decoder) readRedirect() error {
	redirect := &object.Redirect{Server: uint64(d.readInt())}
	redirect.Start, redirect.End = object.Path(d.readString()).Clone(), object.Path(d.readString()).Clone()
	if err := d.finish(); err != nil {
		return err
	}
	return redirect
}
