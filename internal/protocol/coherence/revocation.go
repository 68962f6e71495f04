package coherence

import (
	"slices"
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
	// MaxAge is the age up to which floors are reported. It is 0 for a sync.
	MaxAge time.Duration
	// RoundNumber counts the rounds of the sender.
	RoundNumber uint64
}

type revokeReply struct {
	_      struct{} `cbor:",toarray"`
	Floors []floorReport
	// Delay is the time from the revocation to the reply, which every age lacks.
	Delay time.Duration
	// RoundCount is the number of the target's last round before the revocation.
	RoundCount uint64
	// Publications are those of the target's views whose first rounds have revoked all the names (R9).
	Publications []publication
}

var revokeMethod = peer.Method[revokeRequest, revokeReply]{
	Name: "revoke", AwaitsDeparture: true, GetHandlerDelay: func(reply *revokeReply) time.Duration { return reply.Delay },
}

// handleRevoke is R5. The sender's own floors are not reported: it has the exact times of its operations.
func (e *Engine) handleRevoke(from peer.Worker, request *revokeRequest, reply func(*revokeReply, error)) {
	names, removalScope := request.Names, request.Names
	floorNames := names
	if request.Opening != nil {
		opening := newCoverage(*request.Opening)
		names, removalScope = opening.extent, span.Set{opening.bounds}
		floorNames = e.limitExtent(&opening)
	}
	result := &revokeReply{RoundCount: e.floors.roundCount}
	if !names.GetBounds().IsPath() {
		result.Publications = e.findPublications(names)
	}
	if request.MaxAge > 0 {
		floors := e.floors.findSince(e.network.Now().Add(-request.MaxAge), names, removalScope, from.Incarnation)
		result.Floors = mergeOldReports(e.reportFloors(floors))
	} else {
		e.recordSync(names)
	}
	e.setFloor(&floor{names: floorNames, isRemoval: request.IsRemoval, sender: from.Incarnation, roundNumber: request.RoundNumber})
	e.revokeNames(from, names, request.IsRemoval, nil, request.Opening)
	revokedAt := e.network.Now()
	e.waitForRecalls(names, func(err error) {
		result.Delay = e.network.Now().Sub(revokedAt)
		reply(result, err)
	})
}

// revokeNames drops names from everything here except the view that has listed them.
func (e *Engine) revokeNames(from peer.Worker, names span.Set, isRemoval bool, except *view, opening *ViewInfo) {
	e.entries.revoke(names)
	e.applyRecall(names)
	for _, v := range slices.Collect(e.viewTree.OverlappingSet(names)) {
		revoked := v.selectRevoked(names, isRemoval)
		if v == except || len(revoked) == 0 {
			continue
		}
		if from.Incarnation != e.network.Self.Incarnation {
			v.recordRevoker(from, revoked)
		}
		e.markDirty(v, revoked)
		e.reviewRevokedView(v, revoked, isRemoval)
	}
	if opening == nil {
		return
	}
	if w := e.recordWatch(opening); w != nil {
		w.expiresAt = e.network.Now().Add(e.timing.Staleness)
		w.pollAt = w.expiresAt
		if opening.IsShared {
			w.isShared, w.shareAt = true, e.network.Now().Add(e.getPollInterval()/2)
		}
		e.fetchForWaitingFlights(w)
		if opening.IsRangeSync {
			e.resumeReopeningWaiters(w)
		}
	}
}

const maxRevokerSpanCount = 1 << 14

func (v *view) recordRevoker(worker peer.Worker, names span.Set) {
	index := slices.IndexFunc(v.revokers, func(revoker target) bool { return revoker.Incarnation == worker.Incarnation })
	if index < 0 {
		index, v.revokers = len(v.revokers), append(v.revokers, target{Worker: worker})
	}
	revoker := &v.revokers[index]
	revoker.names.AddAll(names)
	// The names in a dirty range that no refresh reclaims would grow without bound.
	if len(revoker.names) > maxRevokerSpanCount {
		revoker.names = revoker.names.Coarsen(revoker.names.CountBytes() / 2)
	}
}
