package coherence

import (
	"cmp"
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
)

// floor records one revocation at this worker.
type floor struct {
	names     span.Set
	isRemoval bool
	sender    ring.Incarnation
	// roundNumber counts the rounds of sender.
	roundNumber uint64
	// viewSequence is that of this worker's view whose round has set the floor, or 0.
	viewSequence uint64
	// response is that of this worker's store request, which started at startedAt. It is nil for a sync or another sender.
	response  *snapshot
	startedAt clock.Time
	time      clock.Time
	node      *span.Node[*floor]
}

// floorKey is equal for floors of one span that the later one replaces (R11).
type floorKey struct {
	bounds    span.Span
	isRemoval bool
	sender    ring.Incarnation
}

func (f *floor) getKey() floorKey { return floorKey{f.names.GetBounds(), f.isRemoval, f.sender} }

type floorLog struct {
	floors []*floor // oldest first
	// tree and byKey have the floors that are not replaced.
	tree  span.Tree[*floor]
	byKey map[floorKey]*floor
	// mergedAt is the floor of every path. It stands for the floors that the log has dropped (R11).
	mergedAt    clock.Time
	isScheduled bool
	// roundCount is the rounds that this worker has started.
	roundCount uint64
	// keptBytes is the memory of the snapshots that expireFloorResponse has kept.
	keptBytes int64
}

func (l *floorLog) unindex(f *floor) {
	l.tree.Remove(f.node)
	f.node = nil
	if l.byKey[f.getKey()] == f {
		delete(l.byKey, f.getKey())
	}
}

func (l *floorLog) mergeOldest() {
	if oldest := l.floors[0]; oldest.node != nil {
		l.mergedAt = oldest.time
		l.unindex(oldest)
	}
	l.floors[0], l.floors = nil, l.floors[1:]
}

// setFloor sets the time of added, and keeps it. Nothing may modify its names afterwards.
func (e *Engine) setFloor(added *floor) {
	l, names := &e.floors, added.names
	if len(names) == 0 {
		return
	}
	added.time = e.network.Now()
	if l.byKey == nil {
		l.byKey = map[floorKey]*floor{}
	}
	if len(names) == 1 {
		// A response says nothing of what has happened since its request started (R11).
		if replaced := l.byKey[added.getKey()]; replaced != nil && (added.response == nil || replaced.time < added.startedAt) {
			added.roundNumber = max(added.roundNumber, replaced.roundNumber)
			l.unindex(replaced)
		}
		l.byKey[added.getKey()] = added
	}
	l.floors, added.node = append(l.floors, added), l.tree.Insert(names.GetBounds(), added)
	if len(l.floors) > policy.MaxFloorCount {
		l.mergeOldest()
	}
	if !l.isScheduled {
		e.trimFloors()
	}
}

func (e *Engine) trimFloors() {
	l, delay := &e.floors, e.timing.Staleness/2
	horizon := e.network.Now().Add(-delay)
	for count := 0; len(l.floors) > 0 && l.floors[0].time < horizon; count++ {
		if count == policy.BatchSize { // Hits wait for the event.
			delay = 0
			break
		}
		l.mergeOldest()
	}
	l.isScheduled = len(l.floors) > 0
	if l.isScheduled {
		e.network.AfterFunc(delay, e.trimFloors)
	}
}

// findSince returns the floors from since on, newest first, clipped to names. Those of removals are clipped to removalScope instead,
// which contains names. It omits the floors that ignored has set.
func (l *floorLog) findSince(since clock.Time, names, removalScope span.Set, ignored ring.Incarnation) (found []floor) {
	for overlapping := range l.tree.Overlapping(removalScope.GetBounds()) {
		if overlapping.time < since || overlapping.sender == ignored {
			continue
		}
		f := *overlapping
		if f.isRemoval {
			f.names = f.names.Intersect(removalScope...)
		} else {
			f.names = f.names.Intersect(names...)
		}
		if len(f.names) > 0 {
			found = append(found, f)
		}
	}
	slices.SortFunc(found, func(a, b floor) int { return cmp.Compare(b.time, a.time) })
	if l.mergedAt != 0 && l.mergedAt >= since {
		found = append(found, floor{names: removalScope, time: l.mergedAt})
	}
	return found
}
