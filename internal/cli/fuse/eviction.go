package fuse

import "hash/maphash"

// The kernel keeps an inode until the host runs short of memory, so the mount evicts the nodes of files without asking it.
// That is safe because every use of a name begins with a lookup, which adds the node again. A request for an evicted node
// gets ESTALE, on which the kernel repeats the lookup. Only an O_PATH descriptor, which has no handle, can see that error.

// defaultMaxClosedFileCount has to cover only the files between their lookup and their open.
const defaultMaxClosedFileCount = 1 << 16

// deriveIDLocked returns the same ID for a version after its eviction, so that the kernel keeps the inode and its pages.
// The top bit keeps these IDs apart from the sequential ones. If two versions share an ID, their generations differ, and the
// kernel replaces the inode.
func (t *nodeTable) deriveIDLocked(key nodeKey) (id uint64, generation uint32) {
	for id = t.computeFirstID(key); t.byID[id] != nil; {
		id = (id + 1) | 1<<63
	}
	return id, uint32(maphash.Comparable(t.seeds[1], key))
}

func (t *nodeTable) computeFirstID(key nodeKey) uint64 {
	return maphash.Comparable(t.seeds[0], key) | 1<<63
}

// recordUseLocked makes the file n the last to be evicted.
func (t *nodeTable) recordUseLocked(n *node) {
	switch {
	case n.openCount > 0:
	case n.closedElement != nil:
		t.closedFiles.MoveToBack(n.closedElement)
	default:
		n.closedElement = t.closedFiles.PushBack(n)
	}
	if t.closedFiles.Len() > t.maxClosedFileCount {
		oldest := t.closedFiles.Remove(t.closedFiles.Front()).(*node)
		oldest.closedElement = nil
		if t.byID[oldest.id] == oldest {
			t.removeLocked(oldest)
		}
	}
}

// pin keeps the file n in the table until the call of unpin. It adds n again if that was evicted during its open.
func (t *nodeTable) pin(n *node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n.closedElement != nil {
		t.closedFiles.Remove(n.closedElement)
		n.closedElement = nil
	}
	if n.openCount++; t.byID[n.id] == nil {
		t.byID[n.id] = n
	}
}

func (t *nodeTable) unpin(n *node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n.openCount--
	t.recordUseLocked(n)
}
