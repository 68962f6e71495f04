package fuse

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"

	"github.com/loxbridge/ringcache/internal/object"
)

// The kernel can name a directory without a lookup, as a working directory, until it sends a FORGET. So the node of an idle
// directory cannot be dropped like that of a file, and moves to a spillTable instead. A node in memory hides its record there,
// which changes only in a sweep. See journal/mount-reads.md.

// defaultSweepInterval is the number of directories that enter memory between two sweeps, which keep about as many more.
const defaultSweepInterval = 1 << 12

// spillState is guarded by nodeTable.mu.
type spillState struct {
	// directory is that of the table's file, which the first sweep creates.
	directory string
	logger    *slog.Logger
	table     *spillTable
	// resident has the directories in memory, and forgottenIDs those whose records the next sweep removes.
	resident     map[*node]struct{}
	forgottenIDs map[uint64]bool
	// changeCount is the number of directories that have entered memory or forgottenIDs since the last sweep.
	changeCount, sweepInterval int
}

// markUsed keeps a directory in memory through the next sweep. Its caller holds nodeTable.mu, at least for reading.
func (n *node) markUsed() {
	if n != nil && !n.isUsed.Load() {
		n.isUsed.Store(true)
	}
}

// getLocked returns nil for an unknown ID. It restores a spilled directory, which needs t.mu for writing.
func (t *nodeTable) getLocked(id uint64) *node {
	n := t.byID[id]
	if n == nil && !t.spill.forgottenIDs[id] {
		if spilled, ok := t.spill.table.get(id); ok {
			n = &node{id: id, path: object.Path(spilled.Path), lookupCount: spilled.LookupCount, hasSpilledRecord: true}
			n.emptiedAt.Store(spilled.EmptiedAt)
			n.isCached.Store(spilled.IsCached)
			if len(spilled.Descendant) > 0 {
				n.descendant.Store(new(object.Path(spilled.Descendant)))
			}
			t.byID[id], t.byKey[nodeKey{path: n.path}] = n, n
			t.addResidentLocked(n)
		}
	}
	n.markUsed()
	return n
}

// findSpilledIDLocked returns 0 unless key is a directory that only the spillTable has.
func (t *nodeTable) findSpilledIDLocked(key nodeKey) uint64 {
	if key.version.Exists() {
		return 0
	}
	if id := t.spill.table.findID(key.path); t.byID[id] == nil && !t.spill.forgottenIDs[id] {
		return id
	}
	return 0
}

// findLocked is getLocked for the node that a lookup of key returns.
func (t *nodeTable) findLocked(key nodeKey) *node {
	if n := t.byKey[key]; n != nil {
		n.markUsed()
		return n
	}
	if id := t.findSpilledIDLocked(key); id != 0 {
		return t.getLocked(id)
	}
	return nil
}

func (t *nodeTable) addResidentLocked(n *node) {
	t.spill.resident[n] = struct{}{}
	t.spill.changeCount++
}

func (t *nodeTable) removeResidentLocked(n *node) {
	if delete(t.spill.resident, n); n.hasSpilledRecord {
		t.spill.forgottenIDs[n.id] = true
	}
}

// unlockAfterSweep unlocks t.mu. The nodes that the caller has used stay in memory.
func (t *nodeTable) unlockAfterSweep() {
	defer t.mu.Unlock()
	if t.spill.changeCount < t.spill.sweepInterval {
		return
	}
	t.spill.changeCount = 0
	if err := t.sweepLocked(); err != nil {
		t.spill.changeCount = -len(t.spill.resident) // The next attempt waits until their number has doubled.
		t.spill.logger.Warn("idle directories stay in memory, because --spool-dir cannot hold them", "error", err)
	}
}

// sweepLocked spills the directories that were not used since the last sweep. One that lookups no longer return stays, since the
// kernel forgets it with its last user.
func (t *nodeTable) sweepLocked() (err error) {
	var idle []*node
	for n := range t.spill.resident {
		isBusy := n.isUsed.Swap(false) || n.requestCount.Load() > 0 || n.removalCount.Load() > 0
		if !isBusy && n.id != rootID && t.byKey[nodeKey{path: n.path}] == n {
			idle = append(idle, n)
		}
	}
	if len(idle)+len(t.spill.forgottenIDs) == 0 {
		return nil
	}
	if t.spill.table == nil {
		if t.spill.table, err = openSpillTable(t.spill.directory); err != nil {
			return err
		}
	}
	slices.SortFunc(idle, func(a, b *node) int { return cmp.Compare(a.id, b.id) })
	added := make([]spilledDirectory, len(idle))
	for index, n := range idle {
		added[index] = spilledDirectory{
			ID: n.id, LookupCount: n.lookupCount, Path: []byte(n.path), EmptiedAt: n.emptiedAt.Load(), IsCached: n.isCached.Load(),
		}
		if descendant := n.descendant.Load(); descendant != nil {
			added[index].Descendant = []byte(*descendant)
		}
	}
	if err := t.spill.table.replace(slices.Sorted(maps.Keys(t.spill.forgottenIDs)), added); err != nil {
		return err
	}
	clear(t.spill.forgottenIDs)
	for _, n := range idle {
		delete(t.spill.resident, n)
		t.removeLocked(n)
	}
	return nil
}
