package fuse

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestEvictionKeepsOpenFilesAndIDs(t *testing.T) {
	table := newNodeTable("bucket/", t.TempDir(), slog.Default())
	table.maxClosedFileCount = 4
	newKey := func(index int) nodeKey {
		return nodeKey{object.Path(fmt.Sprint("bucket/", index)), object.Fingerprint{ETag: object.ETag{Form: 1}, Size: 1}}
	}
	open, closed, written := table.reference(newKey(0)), table.reference(newKey(1)), table.referenceShared(&sharedFile{node: node{kind: sharedNode}})
	table.pin(open)
	for index := 2; index < 100; index++ {
		table.reference(newKey(index))
	}
	if expected := 2 + table.maxClosedFileCount; len(table.byID) != expected || len(table.byKey) != expected {
		t.Fatalf("the table has %d IDs and %d keys, expected %d", len(table.byID), len(table.byKey), expected)
	}
	for n, expected := range map[*node]*node{open: open, closed: nil, written: nil} {
		if actual, _ := table.get(n.id); actual != expected {
			t.Errorf("the node of %q is %p, expected %p", n.path, actual, expected)
		}
	}
	if again := table.reference(newKey(1)); again.id != closed.id || again.generation != closed.generation {
		t.Errorf("the evicted version has the ID %d, expected %d again", again.id, closed.id)
	}
	table.unlink(newKey(0))
	if recreated := table.reference(newKey(0)); recreated.id == open.id {
		t.Error("a new file has the ID of a removed one that is still open")
	}
}
