package datapath

import (
	"math"
	"sync"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// syncEndTable has an upper bound on the end of the syncs of each path. Paths share its slots. The start of a sync would not
// do, because it can precede the ownership under which the sync is acknowledged.
type syncEndTable struct {
	mutex sync.Mutex
	slots [1 << 16]struct {
		pendingCount int
		endedAt      clock.Time
	}
}

// startSync returns the function to call before the sync of path is acknowledged.
func (t *syncEndTable) startSync(path object.Path) (finish func()) {
	slot := &t.slots[path.Hash()%uint64(len(t.slots))]
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slot.pendingCount++
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		slot.pendingCount, slot.endedAt = slot.pendingCount-1, clock.Now()
	}
}

// GetSyncEndTime implements rebalance.DataPath.
func (s *Service) GetSyncEndTime(path object.Path) clock.Time {
	t := &s.syncEnds
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slot := t.slots[path.Hash()%uint64(len(t.slots))]; slot.pendingCount == 0 {
		return slot.endedAt
	}
	return math.MaxInt64
}
