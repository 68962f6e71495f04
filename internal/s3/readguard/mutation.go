package readguard

import (
	"context"
	"errors"

	"github.com/loxbridge/ringcache/internal/object"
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

// storeVersion is the result of Cluster.HeadInStore, if IsKnown is true.
type storeVersion struct {
	Info    object.Info
	IsKnown bool
}

func (g *Guard) fetchVersion(ctx context.Context, path object.Path, current *storeVersion) (err error) {
	if !current.IsKnown {
		current.Info, err = g.cluster.HeadInStore(ctx, path)
		current.IsKnown = err == nil
	}
	return err
}

// admitMutation returns ErrObjectChanged if the record at the endpoint or at the owner is of an outdated version.
// It fills in current if either had to be compared with the store's version.
func (g *Guard) admitMutation(ctx context.Context, request *Request, kind mutationKind, current *storeVersion) error {
	shown := g.table.get(request)
	found, err := g.askOwner(ctx, request, &shown, kind)
	if !current.IsKnown {
		*current = found
	}
	// One read must end the refusal of a delete, so the other record is updated too.
	if err != nil {
		if kind == deletion && errors.Is(err, ErrObjectChanged) {
			g.table.remove(request)
		}
		return err
	}
	err = g.applyMutation(ctx, request, &shown, kind, current)
	if kind == deletion && errors.Is(err, ErrObjectChanged) {
		_, _ = g.askOwner(ctx, request, &shown, refusedDeletion) // After a failure, the owner can admit a repetition.
	}
	return err
}

// finishMutation applies finishedCopy or finishedWrite, which cannot fail, to both records.
func (g *Guard) finishMutation(ctx context.Context, request *Request, kind mutationKind) {
	shown := g.table.get(request)
	// Few writes follow a read, and the owner's log of replaced versions covers most of those.
	if shown.shownAt != 0 || kind == finishedCopy {
		_, _ = g.askOwner(ctx, request, &shown, kind) // A failure can only cause a needless refusal.
		_ = g.applyMutation(ctx, request, &shown, kind, nil)
	}
}

// FinishWrite ends the client's read of the path, because the client has replaced the store's version by that with etag.
func (g *Guard) FinishWrite(ctx context.Context, request *Request, etag object.ETag) {
	if g == nil {
		return
	}
	g.finishMutation(ctx, request, finishedWrite)
	// The owner forgets at a restart that this was no direct write.
	if pages, evicted := g.pages.findPages(request); len(pages) > 0 || evicted.lastShownAt != 0 {
		g.noteContent(request, object.HashVersion(request.Path, etag))
	}
}

// applyMutation checks a mutation against shown, and updates the record in g's table.
func (g *Guard) applyMutation(ctx context.Context, request *Request, shown *record, kind mutationKind, current *storeVersion) error {
	err := g.applyToRecord(ctx, request, shown, kind, current)
	if err == nil && kind != replacingCopy && request.copiedHash != 0 {
		g.noteContent(request, request.copiedHash)
	}
	return err
}

func (g *Guard) applyToRecord(ctx context.Context, request *Request, shown *record, kind mutationKind, current *storeVersion) error {
	switch {
	case kind == omittedDeletion:
		return g.checkContent(ctx, request, current)
	case kind == finishedWrite:
		g.table.remove(request)
		return nil
	case kind == finishedCopy:
		g.table.update(request, func(r record) record {
			r.isCopied, r.isUnread, r.resemblesCopy = true, false, false
			return r
		})
		return nil
	case shown.shownAt == 0, kind == deletion && shown.isCopied, kind == replacingCopy && !shown.hasSize:
		return nil
	case kind == deletion && shown.resemblesCopy && shown.hasSize && toTimestamp(request.Now) < shown.refusedAt+timestamp(retention):
		return errUnreadVersion
	}
	if err := g.fetchVersion(ctx, request.Path, current); err != nil {
		return err
	}
	if request.listed.isRelisted(request.Path, shown, &current.Info) { // The client has started over, and copies current.
		return g.applyToRecord(ctx, request, shown, finishedCopy, current)
	}
	if request.refusesUnread && shown.isUnread && toTimestamp(request.Now) < shown.refusedAt+timestamp(retention) &&
		shown.versionHash == object.HashVersion(request.Path, current.Info.ETag) {
		return errUnreadVersion
	}
	err := g.checkCurrent(ctx, request, shown, kind, &current.Info)
	if kind == deletion && errors.Is(err, ErrObjectChanged) {
		g.noteRefusedDelete(request, &current.Info)
		return errUnreadVersion
	} else if kind != deletion && err == nil {
		g.table.update(request, func(r record) record {
			r.resemblesCopy, r.isUnread = false, false // The client copies the file again.
			return r
		})
	}
	return err
}

// checkCurrent returns ErrObjectChanged if current, the store's version, can have replaced shown before that was shown.
func (g *Guard) checkCurrent(ctx context.Context, request *Request, shown *record, kind mutationKind, current *object.Info) error {
	versionHash := object.HashVersion(request.Path, current.ETag)
	hasSameBytes, hasSameAttributes := versionHash == shown.versionHash, hashAttributes(current.Attributes) == shown.attributesHash
	switch {
	case hasSameAttributes && (hasSameBytes || kind == replacingCopy),
		!hasSameBytes && kind == conditionalPartCopy, // The store evaluates the ETag, but that does not cover the attributes.
		!current.Exists(), !mayFollowWrite(shown.shownAt, &current.Fingerprint):
		return nil
	}
	// The client's next attempt must find current. The sync also updates an outdated ring.
	if err := g.cluster.Sync(ctx, request.Path); err != nil {
		return err
	}
	if g.wasReplacedThroughCache(ctx, request, shown, versionHash) {
		return nil
	}
	return ErrObjectChanged
}
