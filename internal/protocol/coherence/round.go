package coherence

import (
	"errors"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
)

// round revokes names at every other source (R4).
type round struct {
	names     span.Set
	isRemoval bool
	// isOwnPath means that names is one path, which this worker owns.
	isOwnPath bool
	// startedAt is the start of the store request, and response is its result. Both are zero for a sync.
	startedAt clock.Time
	response  *snapshot
	// view is the view that has listed the names, or nil. isOpening is true for its first round.
	view      *view
	isOpening bool
	// opening is the result of getOpening, a copy that outlasts releaseExtent.
	opening *ViewInfo
	// renewed is the names that a refresh has listed, with those that need no revocation.
	renewed span.Set

	number   uint64
	targets  []target
	deadline clock.Time
	// replies is by target. It is empty for a sync.
	replies map[ring.Incarnation]targetReply
	// conflicts is the names that must not be cached.
	conflicts span.Set
	// departed is the targets whose replicas may still need a recall, and publications is those that the others report (R9).
	departed     []target
	publications []publication
}

// target is a worker with the names that are revoked there, or that it has revoked.
type target struct {
	peer.Worker
	names span.Set
}

// targetReply has those floors of names at a target that can be later than the store request's start. They include the
// floors of the target's first roundCount rounds.
type targetReply struct {
	names      span.Set
	roundCount uint64
	floors     []floorReport
}

func (r *round) addTargets(workers ...peer.Worker) {
	for _, worker := range workers {
		r.targets = append(r.targets, target{worker, r.names})
	}
}

// addWatchedHolders adds the holders of the overlapping watches. One whose view was withdrawn during the store request
// still has the floors of that view's refreshes (R11).
func (e *Engine) addWatchedHolders(r *round) {
	for w := range e.watchTree.OverlappingSet(r.names) {
		wasOpen := w.closedAt == 0 || r.startedAt != 0 && w.closedAt >= r.startedAt
		if wasOpen && len(w.selectRevoked(r.names, r.isRemoval)) > 0 {
			r.addTargets(w.Holder)
		}
	}
}

// runRound calls done, possibly at once, when every target has replied and this worker holds its leases (R1).
func (e *Engine) runRound(r *round, done func(now clock.Time, err error)) {
	self := e.network.GetSelf()
	r.deadline, r.replies = e.network.NewDeadline(), map[ring.Incarnation]targetReply{}
	e.setOwnFloor(r)
	if r.startedAt == 0 {
		e.recordSync(r.names)
	}
	e.revokeNames(self, r.names, r.isRemoval, r.view, r.getOpening())
	conclude := func(err error) {
		if err != nil {
			done(0, err)
			return
		}
		e.waitForLeases(r.deadline, func(now clock.Time, err error) {
			if r.startedAt != 0 {
				e.findConflicts(r)
			}
			done(now, err)
		})
	}
	finish := peer.Join(len(r.targets)+1, func(err error) {
		if err != nil {
			done(0, err)
		} else {
			e.recallForDeparted(r, conclude)
		}
	})
	isSent := map[ring.Incarnation]bool{self.Incarnation: true}
	for _, t := range r.targets {
		if isSent[t.Incarnation] {
			finish(nil)
		} else {
			isSent[t.Incarnation] = true
			e.sendRevocation(r, t, finish)
		}
	}
	e.waitForRecalls(r.names, finish)
}

func (r *round) getOpening() *ViewInfo {
	if r.isOpening && r.opening == nil {
		r.opening = new(r.view.ViewInfo)
	}
	return r.opening
}

// setOwnFloor gives r its number, and sets its floor at this worker.
func (e *Engine) setOwnFloor(r *round) {
	e.floors.roundCount++
	r.number = e.floors.roundCount
	own := &floor{
		names: r.names, isRemoval: r.isRemoval, sender: e.network.Self.Incarnation, roundNumber: r.number,
		response: r.response, startedAt: r.startedAt,
	}
	if len(r.renewed) > 0 {
		own.names = r.renewed // R6
	}
	e.setFloor(own)
	if r.view != nil {
		own.viewSequence = r.view.Sequence
		e.network.AfterFunc(e.network.ScaleTimeout(e.timing.Lead), func() { e.expireFloorResponse(own) })
	}
}

// keptResponseDivisor gives the part of the memory limit that the snapshots of old floors may take in addition.
const keptResponseDivisor = 64

// expireFloorResponse drops the snapshot of f, which the memory limit does not count once its view has dropped it. Without
// it, a slow LIST conflicts on unchanged names and leaves them in no view. So small ones last as long as their floors.
func (e *Engine) expireFloorResponse(f *floor) {
	if f.response == nil {
		return
	}
	size := f.response.countBytes()
	if f.node == nil || size > maxComparedBytes || e.floors.keptBytes+size > e.config.MemoryLimit/keptResponseDivisor {
		f.response = nil
		return
	}
	e.floors.keptBytes += size
	e.network.AfterFunc(e.timing.Staleness/2-e.timing.Lead, func() { e.floors.keptBytes, f.response = e.floors.keptBytes-size, nil })
}

// sendRevocation needs no synchronized clocks. The target reports the ages of its floors, and the reply's arrival less
// an age is an upper bound on that floor by this worker's clock.
func (e *Engine) sendRevocation(r *round, t target, done func(error)) {
	request := &revokeRequest{IsRemoval: r.isRemoval, Opening: r.getOpening(), RoundNumber: r.number}
	if !r.isOpening {
		request.Names = t.names.Coarsen(maxPartBytes)
	}
	if r.startedAt != 0 {
		request.MaxAge = 2*e.network.Now().Sub(r.startedAt) + e.network.ScaleTimeout(e.timing.Margin/4)
	}
	revokeMethod.Call(e.network, t.Worker, request, r.deadline, func(reply *revokeReply, err error) {
		if departedAt := e.network.GetDepartureTime(t.Worker); err != nil && departedAt != 0 {
			e.replaceDepartedTarget(r, t, departedAt)
			done(nil)
			return
		}
		if err == nil && len(reply.Publications) > 0 && t.names.Covers(r.names...) {
			r.publications = append(r.publications, reply.Publications...)
		}
		if err != nil || r.startedAt == 0 {
			done(err)
			return
		}
		elapsed := e.network.Now().Sub(r.startedAt)
		canFollowStart := func(age time.Duration) bool { return clock.SubtractDrift(age+reply.Delay) <= elapsed }
		if canFollowStart(request.MaxAge) {
			e.network.CountEvent("revocation_repeated")
			e.sendRevocation(r, t, done)
			return
		}
		floors := slices.DeleteFunc(slices.Clone(reply.Floors), func(f floorReport) bool { return !canFollowStart(f.Age) })
		r.replies[t.Incarnation] = targetReply{t.names, reply.RoundCount, floors}
		done(nil)
	})
}

// isRefusal reports whether err is a 4xx status, with which the store can answer one kind of request and not another.
func isRefusal(err error) bool { return err != nil && object.ToError(err).Status/100 == 4 }

// isRetryable reports whether a request that failed with err should be routed again.
func (e *Engine) isRetryable(err error) bool {
	return errors.Is(err, object.ErrNotOwner) && !e.network.IsStopped()
}
