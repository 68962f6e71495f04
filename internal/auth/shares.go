package auth

import (
	"sync"
	"sync/atomic"
)

// maxHeldPerFree is the ratio of an access key's units to the free ones at which it gets no more. So one key gets seven
// eighths of a resource, a second seven eighths of the rest, and busy keys tend toward equal shares as units are released.
const maxHeldPerFree = 7

// Shares keeps any access key from taking all units of one resource, such as connections. It is safe for concurrent use.
type Shares struct {
	keys KeySource
	// byKeyID has the *Share of each key that has been valid and in use. The temporary keys of a role have one.
	byKeyID sync.Map
	// unknown counts every other ID, including the empty one.
	unknown Share
}

// Share counts the units of one access key.
type Share struct{ heldCount atomic.Int64 }

// NewShares returns the shares of keys.
func NewShares(keys KeySource) *Shares { return &Shares{keys: keys} }

// findShare returns nil for the only key, which is not limited.
func (s *Shares) findShare(keyID string) *Share {
	var key *Key
	if s.keys != nil {
		key = s.keys.FindKey(keyID)
	}
	switch {
	case key == nil:
		return &s.unknown
	case s.keys.CountKeys() == 1:
		return nil
	}
	share, isKnown := s.byKeyID.Load(key.ID)
	if !isKnown {
		share, _ = s.byKeyID.LoadOrStore(key.ID, new(Share))
	}
	return share.(*Share)
}

// TryAcquire takes a unit for keyID unless that has its share. freeCount includes the unit. The caller enforces the total.
func (s *Shares) TryAcquire(keyID string, freeCount int) (_ *Share, ok bool) {
	share := s.findShare(keyID)
	if share != nil && (share.heldCount.Add(1)-1)/maxHeldPerFree >= int64(max(freeCount, 1)) {
		share.Release()
		return nil, false
	}
	return share, true
}

// Release returns one unit. s may be nil.
func (s *Share) Release() {
	if s != nil {
		s.heldCount.Add(-1)
	}
}
