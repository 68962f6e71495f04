package readguard

import (
	"context"
	"errors"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
)

// mutationKind is what a client does with a path that it may have read. The values are part of the native protocol.
type mutationKind uint8

const (
	deletion mutationKind = iota
	// replacingCopy is a whole copy of the path that sets the attributes.
	replacingCopy
	partCopy
	// conditionalPartCopy has a condition on the path's ETag.
	conditionalPartCopy
	finishedCopy
	finishedWrite
	// refusedDeletion is a deletion that the endpoint has refused.
	refusedDeletion
	// omittedDeletion is a deletion of a version that a listing has omitted.
	omittedDeletion
)

// mutationState is what the checks of one mutation have found so far.
type mutationState struct {
	// current is set if isKnown is true.
	current readhistory.StoreVersion
	isKnown bool
	// verdict is readhistory.Admit or readhistory.Retain, because a refusal is an error.
	verdict readhistory.Verdict
}

func (g *Guard) fetchVersion(ctx context.Context, path object.Path, state *mutationState) (err error) {
	if !state.isKnown {
		state.current, err = readhistory.FetchVersion(ctx, g.cluster, path)
		state.isKnown = err == nil
	}
	return err
}

// admitMutation returns ErrObjectChanged if the record at the endpoint or at the owner is of an outdated version.
func (g *Guard) admitMutation(ctx context.Context, request *Request, kind mutationKind, state *mutationState) error {
	served := g.table.get(request)
	// One read must end the refusal of a delete, so the other record is updated too.
	if err := g.queryOwner(ctx, request, &served, kind, state); err != nil {
		if kind == deletion && errors.Is(err, ErrObjectChanged) {
			g.table.remove(request)
		}
		return err
	}
	err := g.applyMutation(ctx, request, &served, kind, state)
	if kind == deletion && errors.Is(err, ErrObjectChanged) {
		_ = g.queryOwner(ctx, request, &served, refusedDeletion, state) // After a failure, the owner can admit a repetition.
	}
	return err
}

// finishMutation applies finishedCopy or finishedWrite, which cannot fail, to both records.
func (g *Guard) finishMutation(ctx context.Context, request *Request, kind mutationKind) {
	served := g.table.get(request)
	// Few writes follow a read, and the owner's log of replaced versions covers most of those.
	if served.ServedAt != 0 || kind == finishedCopy {
		var state mutationState
		_ = g.queryOwner(ctx, request, &served, kind, &state) // A failure can only cause a needless refusal.
		_ = g.applyMutation(ctx, request, &served, kind, &state)
	}
}

// FinishWrite ends the client's read of the path, because the client has replaced the store's version by that with etag.
func (g *Guard) FinishWrite(ctx context.Context, request *Request, etag object.ETag) {
	if g == nil {
		return
	}
	g.finishMutation(ctx, request, finishedWrite)
	g.listings.forgetSize(request.ClientHash, request.Path)
	// The owner forgets at a restart that this was no direct write.
	if len(g.pages.Find(request.ClientHash, request.Path)) > 0 {
		g.recordContent(request, object.HashVersion(request.Path, etag))
	}
}

// applyMutation checks a mutation against served, and updates the record in g's table.
func (g *Guard) applyMutation(ctx context.Context, request *Request, served *record, kind mutationKind, state *mutationState) (err error) {
	switch kind {
	case deletion:
		err = g.checkRead(ctx, request, served, state)
	case omittedDeletion:
		err = g.checkContent(ctx, request, state)
	case finishedWrite:
		g.table.remove(request)
	case finishedCopy:
		g.recordCopy(request)
	default:
		err = g.checkCopy(ctx, request, served, kind, state)
	}
	if err == nil && kind != replacingCopy && request.copiedHash != 0 {
		g.recordContent(request, request.copiedHash)
	}
	return err
}
