package readguard

import (
	"context"
	"errors"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
)

// maxDeleteAttempts bounds the conditional deletes of a path that keeps changing.
const maxDeleteAttempts = 2

var errUnreadVersion = ErrObjectChanged.Withf("the object changed in the store, and this client has read only its previous version; " +
	"read it again, or send If-Match: * to delete any version")

// Deletion is a delete that a Guard has admitted.
type Deletion struct {
	guard   *Guard
	request Request
	state   mutationState
}

// AdmitDelete returns ErrObjectChanged if the client has only been served an outdated version, or an outdated listing.
func (g *Guard) AdmitDelete(ctx context.Context, request *Request) (*Deletion, error) {
	d := &Deletion{guard: g, request: *request}
	return d, d.admit(ctx)
}

func (d *Deletion) admit(ctx context.Context) error {
	d.state = mutationState{}
	if err := d.guard.admitMutation(ctx, &d.request, deletion, &d.state); err != nil {
		return err
	}
	return d.guard.checkOmission(ctx, &d.request, &d.state)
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
	sendDelete := func(conditions object.WriteConditions) error {
		return cluster.Delete(ctx, path, object.MutationOptions{
			Conditions: conditions, Retention: d.state.verdict.GetRetention(), Confirmer: confirmer,
		})
	}
	for attempt := 0; d.state.isKnown; attempt++ {
		if !d.state.current.Exists() {
			return cluster.Sync(ctx, path)
		}
		if attempt == maxDeleteAttempts {
			break
		}
		err := sendDelete(object.WriteConditions{IfMatch: d.state.current.ETag.Quoted()})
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
	return sendDelete(object.WriteConditions{})
}

// checkRead returns ErrObjectChanged if served, the client's last read of the path, can have missed the store's version.
func (g *Guard) checkRead(ctx context.Context, request *Request, served *record, state *mutationState) error {
	if served.ServedAt == 0 || served.isCopied {
		return nil
	}
	isRecentlyRefused := readhistory.ToTime(request.Now) < served.refusedAt.Add(retention)
	if isRecentlyRefused && served.resemblesCopy && served.hasSize {
		return errUnreadVersion
	}
	if err := g.fetchVersion(ctx, request.Path, state); err != nil {
		return err
	}
	if request.refusesUnread && served.isUnread && served.HasBytes(request.Path, &state.current.Info) {
		if isRecentlyRefused {
			return errUnreadVersion
		}
		state.verdict = readhistory.Retain
	}
	verdict, err := readhistory.CheckRead(ctx, g.cluster, &served.Record, &state.current, readhistory.WasReadReplaced)
	if err != nil {
		return err
	}
	if verdict == readhistory.Refuse {
		g.recordRefusedDelete(request, &state.current.Info)
		return errUnreadVersion
	}
	state.verdict = max(state.verdict, verdict)
	return nil
}

// recordRefusedDelete records that the client has yet to read current. A HEAD will not do: rclone sends one before it repeats
// a delete, and with equal sizes it mistakes its outdated copy for current.
func (g *Guard) recordRefusedDelete(request *Request, current *object.Info) {
	now := readhistory.ToTime(request.Now)
	refused := readhistory.Record{
		VersionHash: object.HashVersion(request.Path, current.ETag), AttributesHash: readhistory.HashAttributes(current.Attributes),
		RequestedAt: now, ServedAt: now,
	}
	g.table.update(request, func(served record) record {
		return record{Record: refused, size: current.Size, refusedAt: now, isUnread: true, resemblesCopy: current.Size == served.size}
	})
}
