package readguard

import (
	"context"
	"errors"

	"github.com/loxbridge/ringcache/internal/object"
)

// maxDeleteAttempts bounds the conditional deletes of a path that keeps changing.
const maxDeleteAttempts = 2

var errUnreadVersion = ErrObjectChanged.Withf("the object changed in the store, and this client has read only its previous version; " +
	"read it again, or send If-Match: * to delete any version")

// Deletion is a delete that a Guard has admitted.
type Deletion struct {
	guard   *Guard
	request Request
	current storeVersion
}

// AdmitDelete returns ErrObjectChanged if the client has only been shown an outdated version, or an outdated listing.
func (g *Guard) AdmitDelete(ctx context.Context, request *Request) (*Deletion, error) {
	d := &Deletion{guard: g, request: *request}
	return d, d.admit(ctx)
}

func (d *Deletion) admit(ctx context.Context) error {
	d.current = storeVersion{}
	if err := d.guard.admitMutation(ctx, &d.request, deletion, &d.current); err != nil {
		return err
	}
	return d.guard.checkOmission(ctx, &d.request, &d.current)
}

// Run deletes the path. It returns ErrObjectChanged if the path has changed since, and AdmitDelete would now refuse.
func (d *Deletion) Run(ctx context.Context, confirmer object.Confirmer) error {
	err := d.deleteAdmittedVersion(ctx, confirmer)
	if err == nil {
		d.guard.finishMutation(ctx, &d.request, finishedWrite)
	}
	return err
}

func (d *Deletion) deleteAdmittedVersion(ctx context.Context, confirmer object.Confirmer) error {
	cluster, path := d.guard.cluster, d.request.Path
	for attempt := 0; d.current.IsKnown; attempt++ {
		if !d.current.Info.Exists() {
			return cluster.Sync(ctx, path)
		}
		if attempt == maxDeleteAttempts {
			break
		}
		conditions := object.WriteConditions{IfMatch: d.current.Info.ETag.Quoted()}
		err := cluster.Delete(ctx, path, object.MutationOptions{Conditions: conditions, Confirmer: confirmer})
		if errors.Is(err, object.ErrNotImplemented) { // The store has no conditional delete.
			break
		} else if errors.Is(err, object.ErrNotFound) {
			return nil
		} else if !errors.Is(err, object.ErrPreconditionFailed) {
			return err
		}
		if err := d.admit(ctx); err != nil {
			return err
		}
	}
	return cluster.Delete(ctx, path, object.MutationOptions{Confirmer: confirmer})
}

// noteRefusedDelete records that the client has yet to read current. A HEAD will not do: rclone sends one before it repeats
// a delete, and with equal sizes it mistakes its outdated copy for current.
func (g *Guard) noteRefusedDelete(request *Request, current *object.Info) {
	g.table.update(request, func(shown record) record {
		now := toTimestamp(request.Now)
		return record{
			versionHash: object.HashVersion(request.Path, current.ETag), size: current.Size,
			attributesHash: hashAttributes(current.Attributes),
			requestedAt:    now, shownAt: now, refusedAt: now, isUnread: true, resemblesCopy: current.Size == shown.size,
		}
	})
}
