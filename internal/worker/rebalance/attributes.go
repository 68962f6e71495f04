package rebalance

import (
	"context"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/coherence"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// Final attributes move with their record, or alone if the recipient has its bytes. A sync ends them, so unlike bytes they
// need rule R25 of package coherence.

const (
	// maxBatchAttributeBytes bounds the attributes in one reply.
	maxBatchAttributeBytes = 1 << 20
	// A pull waits up to ownershipTimeout for this worker to own its paths. After that it gets only bytes.
	ownershipTimeout, ownershipPollInterval = 500 * time.Millisecond, 2 * time.Millisecond
)

// Owner is this worker's metadata owner. Its methods are those of coherence.Engine.
type Owner interface {
	GetIncarnation() ring.Incarnation
	IsAwaitingOwnership(path object.Path) bool
	ExportAttributes(path object.Path, startedAt clock.Time, recipient ring.Incarnation) (coherence.Handover, bool)
	CanImportAttributes(path object.Path, handover coherence.Handover, askedAt, pathSyncedAt clock.Time) bool
}

// DataPath is this worker's data path.
type DataPath interface {
	// GetSyncEndTime returns an upper bound on the end of every sync of path that has started at this worker.
	GetSyncEndTime(path object.Path) clock.Time
	// HasFinalAttributes reports whether this worker has final attributes of version that it may serve.
	HasFinalAttributes(path object.Path, version object.Fingerprint) bool
	// HasOtherAttributes reports whether the store has given this worker other provisional attributes than those of info.
	HasOtherAttributes(path object.Path, info object.Info) bool
}

// Connect makes final attributes move with the blocks. It precedes Register.
func (s *Service) Connect(owner Owner, dataPath DataPath) { s.owner, s.dataPath = owner, dataPath }

// movedBlock has a Handover if it has attributes.
type movedBlock struct {
	blockcache.Block
	Handover *coherence.Handover `cbor:",omitempty"`
}

// waitForOwnership precedes a pull of keys, because only the attributes that a worker asks for as their owner are valid.
func (s *Service) waitForOwnership(ctx context.Context, keys ...blockcache.Key) {
	ctx, cancel := context.WithTimeout(ctx, ownershipTimeout)
	defer cancel()
	for _, key := range keys {
		for s.owner != nil && key.Index <= 0 && s.owner.IsAwaitingOwnership(key.Path) {
			if clock.Sleep(ctx, ownershipPollInterval) != nil {
				return
			}
		}
	}
}

// addAttributes gives moved the final attributes in the record that request names. A moved without a path stands for bytes
// that were not exported. If the recipient has those, it becomes a record of only the attributes.
func (s *Service) addAttributes(moved *movedBlock, request *blockRequest, recipient ring.Incarnation) {
	version := moved.Info.Fingerprint
	if moved.Path == "" {
		version = request.Cached
	}
	if s.owner == nil || request.Key.Index > 0 || !version.Exists() {
		return
	}
	attributes, requestedAt := s.Cache.PeekAttributes(request.Key, version)
	if requestedAt == 0 {
		return
	}
	if handover, ok := s.owner.ExportAttributes(request.Key.Path, requestedAt, recipient); ok {
		moved.Info, moved.Handover = object.Info{Fingerprint: version, Attributes: attributes}, &handover
		if moved.Path == "" {
			moved.Key = blockcache.Key{Path: request.Key.Path, Index: blockcache.AttributesIndex}
		}
	}
}

// importBlock caches moved, with its attributes if no sync can have ended them. askedAt precedes the pull.
func (s *Service) importBlock(moved *movedBlock, askedAt clock.Time, isHot bool) {
	switch {
	case moved.Handover == nil:
	case s.dataPath.HasFinalAttributes(moved.Path, moved.Info.Fingerprint): // They can be newer.
		if cached, _ := s.Cache.Peek(moved.Key); moved.Index == blockcache.AttributesIndex || cached == moved.Info.Fingerprint {
			return
		}
	case s.dataPath.HasOtherAttributes(moved.Path, moved.Info): // A client can have seen those, and they can be newer.
	case s.owner.CanImportAttributes(moved.Path, *moved.Handover, askedAt, s.dataPath.GetSyncEndTime(moved.Path)):
		moved.RequestedAt = askedAt // So a sync that starts after the check ends them too.
	}
	moved.StartedAt = askedAt
	s.Cache.Import(&moved.Block, isHot)
}
