package coherence

import (
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
)

// roundRunner runs this worker's rounds and prefix syncs, and is its part in those of other workers (R4, R5).
type roundRunner struct {
	*environment
	owner      *owner
	sharer     *sharer
	viewServer *viewServer
	home       *home

	// watermarks has, for every name, a time that is not before its latest revocation at this worker (R5, R11).
	watermarks watermarkLog
	// prefixSyncs has a key for each prefix whose round is running. Its value is the next round, or nil.
	prefixSyncs map[object.Path]*prefixSync
	batch       roundBatch
}

func (rr *roundRunner) initialize(e *Engine) {
	*rr = roundRunner{
		environment: e.environment, owner: &e.owner, sharer: &e.sharer, viewServer: &e.viewServer, home: &e.home,
		prefixSyncs: map[object.Path]*prefixSync{},
	}
	revokeMethod.Handle(rr.network, rr.handleRevoke)
	revokeBatchMethod.Handle(rr.network, rr.handleRevokeBatch)
	watermarkMethod.Handle(rr.network, rr.handleWatermark)
}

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
	// markerReports has the records of the homes among the targets of a view's round, this worker included (R14).
	markerReports []homeReport
	// promises has the versions under immutable rules that the round replaces.
	promises []promisedVersion
}

// homeReport is the markers that one home has in the names of a round.
type homeReport struct {
	peer.Worker
	reports []markerReport
}

func (r *round) addMarkerReports(home peer.Worker, reports []markerReport) {
	if len(reports) > 0 {
		r.markerReports = append(r.markerReports, homeReport{home, reports})
	}
}

// target is a worker with the names that are revoked there, or that it has revoked.
type target struct {
	peer.Worker
	names span.Set
}

// targetReply has those watermarks of names at a target that can be later than the store request's start. They include the
// watermarks of the target's first roundCount rounds.
type targetReply struct {
	names      span.Set
	roundCount uint64
	watermarks []watermarkReport
}

func (r *round) addTargets(workers ...peer.Worker) {
	for _, worker := range workers {
		r.targets = append(r.targets, target{worker, r.names})
	}
}

// addWatchedServers adds the servers of the overlapping watches. One whose view was withdrawn during the store request
// still has the watermarks of that view's refreshes (R11).
func (rr *roundRunner) addWatchedServers(r *round) {
	for w := range rr.sharer.findWatchesIn(r.names...) {
		wasOpen := w.closedAt == 0 || (r.startedAt != 0 && w.closedAt >= r.startedAt)
		if wasOpen && len(w.selectRevoked(r.names, r.isRemoval)) > 0 {
			r.addTargets(w.Server)
		}
	}
}

// runRound calls done, possibly at once, when every target has replied and this worker holds its leases (R1).
func (rr *roundRunner) runRound(r *round, done func(now clock.Time, err error)) {
	self := rr.network.GetSelf()
	r.deadline, r.replies = rr.network.NewDeadline(), map[ring.Incarnation]targetReply{}
	rr.setOwnWatermark(r)
	if r.startedAt == 0 {
		rr.sharer.recordSync(r.names)
	} else {
		r.promises = rr.takePromises(r.names, r.view)
	}
	rr.revokeNames(self, r.names, r.isRemoval, r.view, r.getOpening())
	if r.view != nil {
		r.addMarkerReports(self, rr.home.reportMarkers(r.names))
	}
	conclude := func(err error) {
		if err != nil {
			done(0, err)
			return
		}
		rr.waitForLeases(r.deadline, func(now clock.Time, err error) {
			if r.startedAt != 0 {
				rr.findConflicts(r)
				rr.checkPromises(r)
			}
			done(now, err)
		})
	}
	finish := peer.Join(len(r.targets)+1, func(err error) {
		if err != nil {
			done(0, err)
		} else {
			rr.recallForDeparted(r, conclude)
		}
	})
	isSent := map[ring.Incarnation]bool{self.Incarnation: true}
	for _, t := range r.targets {
		if isSent[t.Incarnation] {
			finish(nil)
		} else {
			isSent[t.Incarnation] = true
			rr.sendRevocation(r, t, finish)
		}
	}
	rr.viewServer.waitForRecalls(r.names, finish)
}

func (r *round) getOpening() *ViewInfo {
	if r.isOpening && r.opening == nil {
		r.opening = new(r.view.ViewInfo)
	}
	return r.opening
}

// sendRevocation needs no synchronized clocks. The target reports the ages of its watermarks, and the reply's arrival less
// an age is an upper bound on that watermark by this worker's clock.
func (rr *roundRunner) sendRevocation(r *round, t target, done func(error)) {
	request := &revokeRequest{IsRemoval: r.isRemoval, Opening: r.getOpening(), RoundNumber: r.number, NeedsMarkers: r.view != nil}
	if !r.isOpening {
		request.Names = t.names.Coarsen(maxPartBytes)
	}
	if r.startedAt != 0 {
		request.MaxAge = 2*rr.network.Now().Sub(r.startedAt) + rr.network.ScaleTimeout(rr.timing.Margin/4)
	}
	method := revokeMethod
	method.IsPaced = r.isOwnPath && r.startedAt != 0 // the round of a miss
	rr.callRevoke(method, t.Worker, request, r.deadline, func(reply *revokeReply, err error) {
		if departedAt := rr.network.GetDepartureTime(t.Worker); err != nil && departedAt != 0 {
			rr.replaceDepartedTarget(r, t, departedAt)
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
		r.promises = append(r.promises, reply.Promises...)
		elapsed := rr.network.Now().Sub(r.startedAt)
		canFollowStart := func(age time.Duration) bool { return clock.SubtractDrift(age+reply.Delay) <= elapsed }
		if canFollowStart(request.MaxAge) {
			rr.network.CountEvent("revocation_repeated")
			rr.sendRevocation(r, t, done)
			return
		}
		watermarks := slices.DeleteFunc(slices.Clone(reply.Watermarks), func(f watermarkReport) bool { return !canFollowStart(f.Age) })
		r.addMarkerReports(t.Worker, reply.Markers)
		r.replies[t.Incarnation] = targetReply{t.names, reply.RoundCount, watermarks}
		done(nil)
	})
}
