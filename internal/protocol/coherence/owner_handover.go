package coherence

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// This file is R25. Final attributes move with a path if its two owners together have received every sync of it.
// Its methods may run concurrently with hits.

// Handover states that an incarnation has received no sync of a path since its final attributes were requested, and that
// only it and the recipient have owned the path from then through Epoch.
type Handover struct {
	_             struct{} `cbor:",toarray"`
	From          ring.Incarnation
	Epoch         uint64
	PolicyVersion uint64
}

// ExportAttributes is CanServeFinalAttributes for a former owner of path, whose incarnation can have ended. Its caller has
// checked for syncs of path itself at this worker, after recipient asked.
func (e *Engine) ExportAttributes(path object.Path, startedAt clock.Time, recipient ring.Incarnation) (_ Handover, ok bool) {
	current, self := e.network.Ring, e.network.Self.Incarnation
	if current == nil || recipient == self || current.FindMember(recipient) == nil || !e.owner.canServeFinalAttributes(path, startedAt) {
		return Handover{}, false
	}
	handover, hash := Handover{From: self, Epoch: current.Epoch, PolicyVersion: e.policyVersion}, path.Hash()
	if first := current.GetOwner(hash).Incarnation; first != recipient {
		return handover, first == self
	}
	second := &current.Members[current.RankMembers(hash)[1]]
	return handover, second.Incarnation == self
}

// CanImportAttributes reports whether the attributes of handover count as those of a store request that started at askedAt,
// which precedes the request for them. pathSyncedAt is an upper bound on the end of every Sync of path that has started at
// this worker, or 0 if none has.
func (e *Engine) CanImportAttributes(path object.Path, handover Handover, askedAt, pathSyncedAt clock.Time) bool {
	o, hash := &e.owner, path.Hash()
	if !e.ownership.ownsPath(hash) || !o.canServeFinalAttributes(path, askedAt) {
		return false
	}
	if handover.PolicyVersion != e.policyVersion { // The attributes can be final only by an immutable rule.
		return false
	}
	// An announcement that has preceded its epoch is logged before the removal of a worker that did not receive it.
	if o.earlySyncEpoch > handover.Epoch {
		return false
	}
	takenOverAt, isDirect := o.membershipInterval.findTakeover(hash, handover)
	return isDirect && o.syncLog.getSyncTime(path) <= takenOverAt && pathSyncedAt <= takenOverAt
}

// IsAwaitingOwnership reports whether this worker can become the owner of path by the settlement of an epoch.
func (e *Engine) IsAwaitingOwnership(path object.Path) bool {
	return !e.network.IsOwnedElsewhere(path.Hash()) && !e.ownership.ownsPath(path.Hash())
}
