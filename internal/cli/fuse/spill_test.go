package fuse

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func newSpillingTable(spoolDirectory string, sweepInterval int) *nodeTable {
	table := newNodeTable("bucket/", spoolDirectory, slog.New(slog.DiscardHandler))
	table.spill.sweepInterval = sweepInterval
	return table
}

func TestIdleDirectoriesLeaveMemory(t *testing.T) {
	const sweepInterval, directoryCount = 50, 2000
	table := newSpillingTable(t.TempDir(), sweepInterval)
	checkSize := func() {
		if size := max(len(table.byID), len(table.byKey), len(table.spill.resident), len(table.spill.forgottenIDs)); size > 2*sweepInterval+1 {
			t.Fatalf("%d directories are in memory, expected at most %d", size, 2*sweepInterval+1)
		}
	}
	paths := map[uint64]object.Path{}
	for index := range directoryCount {
		path := object.Path(fmt.Sprint("bucket/\xff", index, "/"))
		paths[table.reference(nodeKey{path: path}).id] = path
		checkSize()
	}
	for id, expected := range paths {
		if _, actual := table.get(id); actual != expected {
			t.Fatalf("the directory %d has the path %q, expected %q", id, actual, expected)
		}
		table.forget(id, 1)
		checkSize()
	}
	if count := len(table.spill.table.listIDs("bucket/")); count > sweepInterval {
		t.Errorf("%d forgotten directories have a record, expected at most %d", count, sweepInterval)
	}
}

// runRandomOperation returns what the caller can observe.
func runRandomOperation(table *nodeTable, random *rand.Rand) string {
	parent, other := object.Path(fmt.Sprint("bucket/", random.IntN(4), "/")), object.Path(fmt.Sprint("bucket/", random.IntN(4), "/"))
	path, id := parent+object.Path(fmt.Sprint(random.IntN(8), "/")), table.lastID-random.Uint64N(min(table.lastID, 64))
	var n *node
	switch random.IntN(12) {
	case 0:
		table.forget(id, 1+random.Uint64N(4))
	case 1:
		table.unlinkDirectory(path)
	case 2:
		if parent != other {
			table.moveDirectories(parent, other)
		}
	case 3:
		if n = table.findDirectory(path); n != nil {
			n.emptiedAt.Add(1)
			n.isCached.Store(true)
			table.recordDescendant(path + "file")
		}
	case 4:
		leave, err := table.enterDirectories(time.Second, id)
		if err == nil {
			leave()
		}
		return fmt.Sprint(err)
	case 5, 6, 7:
		n, _ = table.get(id)
	default:
		n = table.reference(nodeKey{path: path})
	}
	if n == nil {
		return "none"
	}
	return fmt.Sprint(n.id, n.path, n.lookupCount, n.emptiedAt.Load(), n.isCached.Load(), *cmp.Or(n.descendant.Load(), new(object.Path)))
}

func TestSpillsChangeNoAnswer(t *testing.T) {
	for seed, spoolDirectory := range []string{t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "absent")} {
		spilling, reference := newSpillingTable(spoolDirectory, 2+3*seed), newSpillingTable("", math.MaxInt)
		newRandom := func() *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 0)) }
		spillingRandom, referenceRandom := newRandom(), newRandom()
		for step := range 4000 {
			if actual, expected := runRandomOperation(spilling, spillingRandom), runRandomOperation(reference, referenceRandom); actual != expected {
				t.Fatalf("seed %d, step %d returned %q, expected %q", seed, step, actual, expected)
			}
		}
		if hasFile := seed < 2; (spilling.spill.table != nil) != hasFile {
			t.Errorf("seed %d has a table: %t, expected %t", seed, !hasFile, hasFile)
		}
	}
}
