package coherence

import (
	"time"

	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// revokeRequest revokes Names, or the extent of the view Opening.
type revokeRequest struct {
	_         struct{} `cbor:",toarray"`
	Names     span.Set
	Opening   *ViewInfo
	IsRemoval bool
	// MaxAge is the age up to which watermarks are reported. It is 0 for a sync.
	MaxAge time.Duration
	// RoundNumber counts the rounds of the sender.
	RoundNumber uint64
	// NeedsMarkers is true for the round of a view.
	NeedsMarkers bool
}

type revokeReply struct {
	_          struct{} `cbor:",toarray"`
	Watermarks []watermarkReport
	// Delay is the time from the revocation to the reply, which every age lacks.
	Delay time.Duration
	// RoundCount is the number of the target's last round before the revocation.
	RoundCount uint64
	// Publications are those of the target's views whose first rounds have revoked all the names (R9).
	Publications []publication
	// Markers are those in the names whose home the target is (R14).
	Markers []markerReport
	// Promises are the versions under immutable rules that the target's sources have had.
	Promises []promisedVersion
}

var revokeMethod = peer.Method[revokeRequest, revokeReply]{
	Name: "revoke", AwaitsDeparture: true, GetHandlerDelay: func(reply *revokeReply) time.Duration { return reply.Delay },
}

// handleRevoke is R5. The sender's own watermarks are not reported: it has the exact times of its operations.
func (rr *roundRunner) handleRevoke(from peer.Worker, request *revokeRequest, reply func(*revokeReply, error)) {
	names, removalScope := request.Names, request.Names
	watermarkNames := names
	if request.Opening != nil {
		opening := newCoverage(*request.Opening)
		names, removalScope = opening.extent, span.Set{opening.bounds}
		watermarkNames = rr.sharer.limitExtent(&opening)
	}
	result := &revokeReply{RoundCount: rr.watermarks.roundCount}
	if !names.GetBounds().IsPath() {
		result.Publications = rr.viewServer.findPublications(names)
	}
	if request.NeedsMarkers {
		result.Markers = rr.home.reportMarkers(names)
	}
	if request.MaxAge > 0 {
		watermarks := rr.watermarks.findSince(rr.network.Now().Add(-request.MaxAge), names, removalScope, from.Incarnation)
		result.Watermarks = mergeOldReports(rr.reportWatermarks(watermarks))
		result.Promises = rr.takePromises(names, nil)
	} else {
		rr.sharer.recordSync(names)
	}
	rr.setWatermark(&revocationWatermark{names: watermarkNames, isRemoval: request.IsRemoval, sender: from.Incarnation, roundNumber: request.RoundNumber})
	rr.revokeNames(from, names, request.IsRemoval, nil, request.Opening)
	revokedAt := rr.network.Now()
	rr.viewServer.waitForRecalls(names, func(err error) {
		result.Delay = rr.network.Now().Sub(revokedAt)
		reply(result, err)
	})
}

// revokeNames drops names from everything here except the view that has listed them.
func (rr *roundRunner) revokeNames(from peer.Worker, names span.Set, isRemoval bool, except *view, opening *ViewInfo) {
	rr.owner.revokeEntries(names)
	rr.sharer.applyRecall(names)
	rr.viewServer.revokeViews(from, names, isRemoval, except)
	if opening != nil {
		rr.sharer.recordOpening(opening)
	}
}
