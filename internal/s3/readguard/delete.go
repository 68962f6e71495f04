package readguard

import (
	"context"
	"errors"

	"github.com/loxbridge/ringcache/internal/object"
)

// maxDeleteAttempts bounds the conditional deletes of a path that keeps changing.
const maxDeleteAttempts = 2

// Delete deletes the path, or returns ErrObjectChanged if the client has only been shown an outdated version.
func (g *Guard) Delete(ctx context.Context, request *Request) error {
	shown := g.table.get(request)
	err := g.deleteUnlessOutdated(ctx, request, &shown)
	if err == nil {
		g.Forget(request)
	}
	return err
}

func (g *Guard) deleteUnlessOutdated(ctx context.Context, request *Request, shown *record) error {
	if shown.shownAt == 0 || shown.isCopied {
		return g.cluster.Delete(ctx, request.Path, object.WriteConditions{})
	}
	if shown.resemblesCopy && shown.hasSize && toTimestamp(request.Now) < shown.refusedAt+timestamp(retention) {
		return ErrObjectChanged
	}
	for range maxDeleteAttempts {
		current, err := g.cluster.HeadInStore(ctx, request.Path)
		if err != nil {
			return err
		}
		if !current.Exists() {
			return g.cluster.Sync(ctx, request.Path)
		}
		if err := g.checkCurrent(ctx, request, shown, &current); err != nil {
			if errors.Is(err, ErrObjectChanged) {
				g.noteRefusedDelete(request, &current)
			}
			return err
		}
		err = g.cluster.Delete(ctx, request.Path, object.WriteConditions{IfMatch: current.ETag.Quoted()})
		if errors.Is(err, object.ErrNotImplemented) { // The store has no conditional delete.
			break
		} else if errors.Is(err, object.ErrNotFound) {
			return nil
		} else if !errors.Is(err, object.ErrPreconditionFailed) {
			return err
		}
	}
	return g.cluster.Delete(ctx, request.Path, object.WriteConditions{})
}

// noteRefusedDelete lets the client repeat the delete, unless a HEAD makes it mistake its outdated copy for current.
func (g *Guard) noteRefusedDelete(request *Request, current *object.Info) {
	g.table.update(request, func(shown record) record {
		if current.Size != shown.size {
			return record{}
		}
		now := toTimestamp(request.Now)
		return record{
			versionHash: object.HashVersion(request.Path, current.ETag), size: current.Size,
			attributesHash: hashAttributes(current.Attributes),
			requestedAt:    now, shownAt: now, refusedAt: now, resemblesCopy: true,
		}
	})
}
