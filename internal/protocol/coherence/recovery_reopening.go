package coherence

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/recovery"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// This file replaces the views of departed servers. The successor of such a view is the owner of its section's hash. It opens
// the section again by its plan, or as soon as a listing waits. None of it affects safety: a replacement is an ordinary view.

// reopening is a successor's record of a watch whose server has departed.
type reopening struct {
	isStarted, isFinished bool
	// waiters run when it finishes.
	waiters []func(error)
}

// reopeningCall is a sharer's one call of reopenMethod for a watch.
type reopeningCall struct {
	isFinished bool
	// waiters are the listings that resume when it finishes.
	waiters []func(error)
}

// reopenRequest asks the successor to reply once it has opened the section of View again, or has failed to.
type reopenRequest struct {
	_    struct{} `cbor:",toarray"`
	View ViewInfo
}

// reopenMethod is seldom retransmitted, because its handler waits for a takeover, and the successor has usually started already.
var reopenMethod = peer.Method[reopenRequest, peer.Empty]{Name: "reopen", IsBackground: true}

// isOrphaned reports whether the server of w has left, and no view has replaced it.
func (d *recoveryDriver) isOrphaned(w *watch) bool {
	return w.closedAt == 0 && d.network.HasLeft(w.Server) && !w.isReplaced && !d.sharer.hasReplacement(w)
}

// planReopening follows each settlement, for each watch of a departed server. An earlier successor can have left too.
func (d *recoveryDriver) planReopening(w *watch) {
	if w.reopening != nil || !w.HasExtent || d.network.IsOwnedElsewhere(w.HashSection(w.Start)) || !d.isOrphaned(w) {
		return
	}
	plan, ok := d.plan.PlanReopening(recovery.OrphanedView{
		Kind: w.Kind, ExpiresAt: w.expiresAt, UsedAt: w.usedAt,
		HasReplica: w.replica != nil, HasListings: w.hasListings, IsPrefetched: w.isPrefetched, IsStandby: w.isStandby,
	}, d.network.Now())
	if ok {
		d.addReopening(w)
		d.network.AfterFunc(plan.Delay, func() { d.startReopening(w, plan.IsPrefetched) })
	}
}

func (d *recoveryDriver) addReopening(w *watch) {
	d.network.CountEvent("view_reopened")
	w.reopening = new(reopening)
	d.plan.AddReopening()
}

// startReopening does nothing for a reopening that has started.
func (d *recoveryDriver) startReopening(w *watch, isPrefetched bool) {
	if w.reopening.isStarted {
		return
	}
	w.reopening.isStarted = true
	finish := func(*OpenReply, error) {
		waiters := w.reopening.waiters
		w.reopening.isFinished, w.reopening.waiters = true, nil
		d.plan.FinishReopening()
		d.runWaiters(waiters, nil)
	}
	request := &OpenRequest{Plan: d.sharer.planRelisting(w), Kind: w.Kind, IsInternal: w.IsInternal, IsReplacement: true, IsPrefetched: isPrefetched}
	if v := d.findOpeningView(w); v != nil { // A replacement can be orphaned too, and both have this successor.
		request.Sequence = v.Sequence
	}
	switch {
	case request.Sequence == 0 && (w.isReplaced || d.sharer.hasReplacement(w)):
		finish(nil, nil)
	case d.network.IsOwnedElsewhere(w.HashSection(w.Start)):
		request.Sequence = 0
		d.viewServer.requestView(request, finish)
	default:
		d.viewServer.handleOpen(d.network.GetSelf(), request, finish)
	}
	if w.hasListings {
		d.prioritizeOpening(w)
	}
}

// findOpeningView returns this worker's view at the start of w while its first update runs, or nil.
func (d *recoveryDriver) findOpeningView(w *watch) *view {
	if v := d.viewServer.findViewAt(viewStart{w.Query, w.Start, w.Kind}); v != nil && !v.isOpened && v.update != nil {
		return v
	}
	return nil
}

// prioritizeOpening gives the replacement of w the priority of a client's request, at the store and for its round.
func (d *recoveryDriver) prioritizeOpening(w *watch) {
	if v := d.findOpeningView(w); v != nil {
		v.update.addClient(scheduler.Priority{}, func(error) {})
	}
}

// handleReopen waits for the departure, because a LIST that started earlier would conflict on everything (R9).
func (d *recoveryDriver) handleReopen(_ peer.Worker, request *reopenRequest, reply func(*peer.Empty, error)) {
	info := &request.View
	done := func(err error) { reply(&peer.Empty{}, err) }
	d.waitForOwnership(info.HashSection(info.Start), d.ownership.ownsPath, d.network.NewDeadline(), func(_ clock.Time, err error) {
		if err == nil && d.network.GetDepartureTime(info.Server) == 0 {
			err = object.ErrNotOwner
		}
		if err != nil {
			done(err)
			return
		}
		d.sharer.runAsSharer(info.Prefix, func(err error) {
			if err != nil {
				done(err)
			} else {
				d.awaitReopening(d.sharer.recordWatch(info), done)
			}
		})
	})
}

// awaitReopening starts the reopening of w unless it has started, and calls done when that has finished, which can be at once.
func (d *recoveryDriver) awaitReopening(w *watch, done func(error)) {
	if w.reopening == nil && w.HasExtent && d.isOrphaned(w) {
		d.addReopening(w)
	}
	if w.reopening == nil || w.reopening.isFinished {
		done(nil)
		return
	}
	w.reopening.waiters = append(w.reopening.waiters, done)
	d.startReopening(w, false)
	d.prioritizeOpening(w)
}

// waitForReopening reports whether a listing of prefix should wait for the replacement of an orphaned view at position. If
// so, resume runs when the successor has replied, or after a timeout. It can run twice.
func (d *recoveryDriver) waitForReopening(prefix, position object.Path, resume func()) bool {
	for w := range d.sharer.findOpenWatchesAt(position) {
		if !prefix.HasPrefix(w.Prefix) || !w.getPolicy().IsAwaitedByListings || !d.avoidsRecalls() || !d.isOrphaned(w) {
			continue
		}
		if w.reopeningCall == nil {
			d.requestReopening(w)
		}
		if call := w.reopeningCall; !call.isFinished {
			d.network.CountEvent("reopening_awaited")
			call.waiters = append(call.waiters, func(error) { resume() })
			d.startReopeningTimer(call, resume)
			return true
		}
	}
	return false
}

func (d *recoveryDriver) avoidsRecalls() bool {
	return d.plan.AvoidsRecalls(d.sharer.getPollInterval())
}

func (d *recoveryDriver) requestReopening(w *watch) {
	call := new(reopeningCall)
	w.reopeningCall = call
	reopenMethod.CallOwner(d.network, w.HashSection(w.Start), &reopenRequest{View: w.ViewInfo}, d.network.NewDeadline(), func(*peer.Empty, error) {
		waiters := call.waiters
		call.isFinished, call.waiters = true, nil
		d.runWaiters(waiters, nil)
	})
}

// startReopeningTimer starts again after each removal. The reopening has waited for that member, and so would any other round.
func (d *recoveryDriver) startReopeningTimer(call *reopeningCall, resume func()) {
	startedAt := d.network.Now()
	d.network.StartScaledTimer(d.timing.MaxWait, func() bool { return !call.isFinished }, func() {
		if d.plan.HasRemovalAfter(startedAt) {
			d.startReopeningTimer(call, resume)
		} else {
			resume()
		}
	})
}
