package coherence

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// revokeViews makes names dirty in every view but except, and records from as their revoker (R5).
func (vs *viewServer) revokeViews(from peer.Worker, names span.Set, isRemoval bool, except *view) {
	for _, v := range slices.Collect(vs.viewTree.OverlappingSet(names)) {
		revoked := v.selectRevoked(names, isRemoval)
		if v == except || len(revoked) == 0 {
			continue
		}
		if from.Incarnation != vs.network.Self.Incarnation {
			v.recordRevoker(from, revoked)
		}
		vs.markDirty(v, revoked)
		vs.reviewRevokedView(v, revoked, isRemoval)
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

// findPublications returns the publications of the views whose first rounds have revoked names.
func (vs *viewServer) findPublications(names span.Set) (found []publication) {
	for v := range vs.viewTree.OverlappingSet(names) {
		if v.isOpened && v.extent.Covers(names...) {
			found = append(found, v.publication)
		}
	}
	return found
}
