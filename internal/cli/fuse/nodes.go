package fuse

import (
	"container/list"
	"hash/maphash"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"github.com/loxbridge/ringcache/internal/object"
)

const rootID = gofuse.FUSE_ROOT_ID

type nodeKind uint8

const (
	// A directoryNode is a prefix. Its path ends in a slash.
	directoryNode nodeKind = iota
	// A versionNode is one version of an object. Its attributes and pages never change.
	versionNode
	// A sharedNode is a file that is open for writing. It shares no pages with any version.
	sharedNode
)

// node is one kernel inode.
type node struct {
	id uint64
	// generation is set for a versionNode. See deriveIDLocked.
	generation uint32
	kind       nodeKind
	version    object.Fingerprint // of a versionNode
	file       *sharedFile        // of a sharedNode
	// inodeNumber is set for a versionNode.
	inodeNumber uint64
	// lookupStartedAt is the start of the last lookup that has found the version of a versionNode, or the base of a
	// sharedNode, in Unix nanoseconds.
	lookupStartedAt atomic.Int64
	// A directory exists without a key while removalCount removals under it are in progress, and from the one that has
	// emptied it, at emptiedAt (Unix nanoseconds), until a key is seen under it again.
	removalCount, emptiedAt atomic.Int64
	// requestCount requests are in progress in a directory. The previous one ended at lastRequestAt (Unix nanoseconds).
	requestCount, lastRequestAt atomic.Int64
	// isCached is set once the kernel has been allowed to cache the entry of a directory.
	isCached         atomic.Bool
	totalLookupCount atomic.Int64
	// descendant is the relative path of a key under a directory, or nil. Its stat saves a listing.
	descendant atomic.Pointer[object.Path]
	// isUsed is set if a directory was used since the last sweep.
	isUsed atomic.Bool

	// The fields below are guarded by nodeTable.mu.
	path object.Path
	// lookupCount is the kernel's reference count of a directory.
	lookupCount uint64
	// hasSpilledRecord is set for a directory that was restored from the spillTable.
	hasSpilledRecord bool
	// openCount handles keep a file from eviction. While it is 0, closedElement is the file's element of closedFiles.
	openCount     int
	closedElement *list.Element
}

// nodeKey names a directory, with the zero version, or one version of an object.
type nodeKey struct {
	path    object.Path
	version object.Fingerprint
}

// nodeTable holds the directories that the kernel references, the open files, and the files that were used last.
type nodeTable struct {
	mu     sync.RWMutex
	lastID uint64
	byID   map[uint64]*node
	// byKey holds the nodes that lookups return. It lacks those that were removed while the kernel references them.
	byKey    map[nodeKey]*node
	barriers []*renameBarrier
	// closedFiles has the least recently used file at its front, and at most maxClosedFileCount.
	closedFiles        list.List
	maxClosedFileCount int
	seeds              [2]maphash.Seed
	spill              spillState
}

func newNodeTable(root object.Path, spoolDirectory string, logger *slog.Logger) *nodeTable {
	t := &nodeTable{
		lastID: rootID - 1, byID: map[uint64]*node{}, byKey: map[nodeKey]*node{},
		maxClosedFileCount: defaultMaxClosedFileCount, seeds: [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()},
		spill: spillState{
			directory: spoolDirectory, logger: logger, sweepInterval: defaultSweepInterval,
			resident: map[*node]struct{}{}, forgottenIDs: map[uint64]bool{},
		},
	}
	t.reference(nodeKey{path: root})
	return t
}

// get returns the node and its current path, or nil for a file that has been evicted.
func (t *nodeTable) get(id uint64) (*node, object.Path) {
	t.mu.RLock()
	if n := t.byID[id]; n != nil {
		defer t.mu.RUnlock()
		n.markUsed()
		return n, n.path
	}
	t.mu.RUnlock()
	t.mu.Lock()
	defer t.unlockAfterSweep()
	if n := t.getLocked(id); n != nil {
		return n, n.path
	}
	return nil, ""
}

// reference records one lookup of the directory or version, and adds its node if the table has none.
func (t *nodeTable) reference(key nodeKey) *node {
	t.mu.Lock()
	defer t.unlockAfterSweep()
	n := t.findLocked(key)
	if n == nil {
		n = &node{path: key.path, version: key.version}
		if key.version.Exists() {
			n.kind = versionNode
			n.id, n.generation = t.deriveIDLocked(key)
			n.inodeNumber = t.deriveInodeNumber(key, n.id)
		} else {
			n.markUsed()
			t.addResidentLocked(n)
		}
		t.byKey[key] = n
	}
	t.referenceLocked(n)
	return n
}

// referenceShared records one lookup of the file's node.
func (t *nodeTable) referenceShared(s *sharedFile) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.referenceLocked(&s.node)
	return &s.node
}

func (t *nodeTable) referenceLocked(n *node) {
	if n.id == 0 {
		t.lastID++
		n.id = t.lastID
	}
	t.byID[n.id] = n
	if n.kind == directoryNode {
		n.lookupCount++
	} else {
		t.recordUseLocked(n)
	}
}

// forget ignores files, which leave by eviction.
func (t *nodeTable) forget(id, lookupCount uint64) {
	t.mu.Lock()
	defer t.unlockAfterSweep()
	n := t.getLocked(id)
	if n == nil || n.kind != directoryNode || id == rootID {
		return
	}
	n.lookupCount -= min(lookupCount, n.lookupCount)
	if n.lookupCount == 0 {
		t.removeResidentLocked(n)
		t.removeLocked(n)
	}
}

func (t *nodeTable) removeLocked(n *node) {
	delete(t.byID, n.id)
	t.unlinkLocked(n)
}

// unlinkLocked reports whether lookups have returned n until now.
func (t *nodeTable) unlinkLocked(n *node) bool {
	key := nodeKey{n.path, n.version}
	isLinked := t.byKey[key] == n
	if isLinked {
		delete(t.byKey, key)
	}
	return isLinked
}

// unlink makes the next lookup of a removed directory or version return a new node. The kernel marks a removed directory
// dead, and a new file can have the fingerprint of a removed one.
func (t *nodeTable) unlink(key nodeKey) {
	t.mu.Lock()
	defer t.unlockAfterSweep()
	if n := t.findLocked(key); n != nil {
		t.unlinkLocked(n)
	}
}

func (t *nodeTable) unlinkNode(n *node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unlinkLocked(n)
}

func (t *nodeTable) unlinkDirectory(path object.Path) { t.unlink(nodeKey{path: path}) }

// find returns nil if the table lacks the directory or version.
func (t *nodeTable) find(key nodeKey) *node {
	t.mu.RLock()
	n := t.byKey[key]
	n.markUsed()
	isSpilled := n == nil && t.findSpilledIDLocked(key) != 0
	t.mu.RUnlock()
	if !isSpilled {
		return n
	}
	t.mu.Lock()
	defer t.unlockAfterSweep()
	return t.findLocked(key)
}

func (t *nodeTable) findDirectory(path object.Path) *node { return t.find(nodeKey{path: path}) }

// recordKey notes that the store holds path, so that the directories above it are no longer empty.
func (t *nodeTable) recordKey(path object.Path) {
	t.recordDescendant(path)
	for directory := getParent(path); directory != ""; directory = getParent(directory) {
		if n := t.findDirectory(directory); n != nil {
			n.emptiedAt.Store(0)
		}
	}
}

// recordDescendant gives the file at path to the directories above it that have no descendant.
func (t *nodeTable) recordDescendant(path object.Path) {
	for directory := getParent(path); directory != ""; directory = getParent(directory) {
		if n := t.findDirectory(directory); n != nil && n.descendant.Load() == nil {
			n.descendant.Store(new(path[len(directory):]))
		}
	}
}

// moveDirectories follows the kernel, which keeps the directory entries under a renamed directory.
func (t *nodeTable) moveDirectories(source, destination object.Path) {
	t.mu.Lock()
	defer t.unlockAfterSweep()
	for _, id := range slices.Concat(t.spill.table.listIDs(source), t.spill.table.listIDs(destination)) {
		t.getLocked(id)
	}
	var linked []*node
	for n := range t.spill.resident {
		switch {
		case n.path.HasPrefix(destination):
			t.unlinkLocked(n)
		case n.path.HasPrefix(source):
			if t.unlinkLocked(n) {
				linked = append(linked, n)
			}
			n.path = destination + n.path[len(source):]
		}
	}
	for _, n := range linked {
		t.byKey[nodeKey{path: n.path}] = n
	}
}
