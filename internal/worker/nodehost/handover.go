package nodehost

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/coherence"
	"github.com/loxbridge/ringcache/internal/ring"
)

// GetIncarnation returns the current incarnation.
func (r *Runtime) GetIncarnation() (incarnation ring.Incarnation) {
	r.readState(func(*coherence.Engine, clock.Time) { incarnation = r.node.Network.Self.Incarnation })
	return incarnation
}

// ExportAttributes is coherence.Engine.ExportAttributes.
func (r *Runtime) ExportAttributes(path object.Path, startedAt clock.Time, recipient ring.Incarnation) (handover coherence.Handover, ok bool) {
	r.readState(func(e *coherence.Engine, _ clock.Time) { handover, ok = e.ExportAttributes(path, startedAt, recipient) })
	return handover, ok
}

// CanImportAttributes is coherence.Engine.CanImportAttributes.
func (r *Runtime) CanImportAttributes(path object.Path, handover coherence.Handover, askedAt, pathSyncedAt clock.Time) (canImport bool) {
	r.readState(func(e *coherence.Engine, _ clock.Time) {
		canImport = e.CanImportAttributes(path, handover, askedAt, pathSyncedAt)
	})
	return canImport
}

// IsAwaitingOwnership is coherence.Engine.IsAwaitingOwnership.
func (r *Runtime) IsAwaitingOwnership(path object.Path) (isAwaiting bool) {
	r.readState(func(e *coherence.Engine, _ clock.Time) { isAwaiting = e.IsAwaitingOwnership(path) })
	return isAwaiting
}
