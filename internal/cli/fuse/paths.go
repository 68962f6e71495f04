package fuse

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/object"
)

// openPath is what all opens of one path share. It follows a rename, and outlives an unlink.
type openPath struct {
	id    uint64
	nodes *nodeTable
	locks lockTable
	// visible is the file that lookups return, or nil. It lets them proceed during an upload.
	visible atomic.Pointer[visibleFile]

	// mu guards the files of the path, their content and their handles. It is held across each mutation
	// of the path in the store, so a stat made under it differs from file.base only by another client's write.
	// Lock order: openPath.mu by ascending id, then any table's mutex.
	mu sync.Mutex
	// file is the one that new opens join, or nil.
	file *sharedFile
	// outdatedFiles were open when another client replaced their base, or when their last opening process was killed.
	outdatedFiles []*sharedFile
	// orphanedFile is the outdated file whose opener was killed, or nil. Its next change makes it the current file again,
	// unless the path has got another by then.
	orphanedFile *sharedFile
	renames      renameChain
	// creationClaim is nil unless file was created with O_EXCL and is not stored.
	creationClaim *creationClaim

	// path is empty after an unlink. It changes under both mu and pathTable.mu.
	path object.Path
	// referenceCount is guarded by pathTable.mu.
	referenceCount int
}

// renameChain lets the readers of a version follow it through renames, each of which can change its ETag.
type renameChain struct {
	count int
	// sourceETags are the earlier ETags of the bytes that the last rename has stored as copyETag.
	sourceETags []object.ETag
	copyETag    object.ETag
}

func (c *renameChain) add(sourceETag, copyETag object.ETag) {
	if sourceETag != c.copyETag {
		c.sourceETags = nil
	}
	if !slices.Contains(c.sourceETags, sourceETag) {
		c.sourceETags = append(c.sourceETags, sourceETag)
	}
	c.count, c.copyETag = c.count+1, copyETag
}

// listFilesLocked returns the outdated files, and then the current one.
func (p *openPath) listFilesLocked() []*sharedFile {
	if p.file == nil {
		return p.outdatedFiles
	}
	return append(slices.Clip(p.outdatedFiles), p.file)
}

// detachFileLocked leaves the current file to its handles, so that new opens do not join it.
func (p *openPath) detachFileLocked() {
	isClosed := func(s *sharedFile) bool { return len(s.handles) == 0 }
	p.file, p.outdatedFiles = nil, slices.DeleteFunc(append(p.outdatedFiles, p.file), isClosed)
}

// visibleFile is a file, and the ETag of the stored version from which it derives.
type visibleFile struct {
	file *sharedFile
	etag object.ETag
	// needsExactBase is set if the ETag alone does not show that the file is current.
	needsExactBase bool
	isMapped       bool
}

// isCurrent returns false if v is nil, or if only sharedFile.isCurrent can tell.
func (v *visibleFile) isCurrent(version object.Fingerprint) bool {
	return v != nil && v.etag == version.ETag && !v.needsExactBase
}

// unlock publishes the state of the file to lookups and to its claim, and unlocks p.mu.
func (p *openPath) unlock() {
	p.unlinkOriginsLocked()
	var visible *visibleFile
	if p.file != nil && p.file.isVisible() {
		visible = &visibleFile{p.file, p.file.base.ETag, p.file.needsExactBase(), p.file.pages.isMapped()}
	}
	p.visible.Store(visible)
	p.releaseCreationClaimLocked()
	p.mu.Unlock()
}

// pathTable holds the paths that are open or being changed.
type pathTable struct {
	nodes  *nodeTable
	mu     sync.RWMutex
	lastID uint64
	byPath map[object.Path]*openPath
}

// acquire returns a reference, which the caller passes to release.
func (t *pathTable) acquire(path object.Path) *openPath {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.byPath[path]
	if p == nil {
		t.lastID++
		p = &openPath{id: t.lastID, nodes: t.nodes, path: path}
		t.byPath[path] = p
	}
	p.referenceCount++
	return p
}

// retain adds a reference, and returns false if the last one has been released.
func (t *pathTable) retain(p *openPath) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.referenceCount == 0 {
		return false
	}
	p.referenceCount++
	return true
}

// isShared reports whether p has another reference than the caller's.
func (t *pathTable) isShared(p *openPath) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return p.referenceCount > 1
}

func (t *pathTable) release(p *openPath) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p.referenceCount--
	if p.referenceCount == 0 {
		delete(t.byPath, p.path)
	}
}

// lockAll acquires and locks the paths.
func (t *pathTable) lockAll(paths ...object.Path) (locked map[object.Path]*openPath, unlock func()) {
	locked = make(map[object.Path]*openPath, len(paths))
	for _, path := range paths {
		if locked[path] == nil {
			locked[path] = t.acquire(path)
		}
	}
	for _, p := range slices.SortedFunc(maps.Values(locked), func(a, b *openPath) int { return cmp.Compare(a.id, b.id) }) {
		p.mu.Lock()
	}
	unlock = func() {
		for _, p := range locked {
			p.unlock()
			t.release(p)
		}
	}
	for path, p := range locked {
		if p.path != path { // renamed or unlinked during the wait
			unlock()
			return t.lockAll(paths...)
		}
	}
	return locked, unlock
}

func (t *pathTable) lock(path object.Path) (p *openPath, unlock func()) {
	locked, unlock := t.lockAll(path)
	return locked[path], unlock
}

// moveLocked gives p another path, or none if path is empty. The previous entry at path must have been unlinked.
func (t *pathTable) moveLocked(p *openPath, path object.Path) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.byPath, p.path)
	p.path = path
	if path != "" {
		t.byPath[path] = p
	}
}

func (t *pathTable) getPath(p *openPath) object.Path {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return p.path
}

// findVisible returns nil unless lookups of path return a file that is open for writing.
func (t *pathTable) findVisible(path object.Path) *visibleFile {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if p := t.byPath[path]; p != nil {
		return p.visible.Load()
	}
	return nil
}

// listVisible returns the paths whose lookups return a file that is open for writing and satisfies isMatch.
func (t *pathTable) listVisible(isMatch func(object.Path, *visibleFile) bool) (paths []object.Path) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for path, p := range t.byPath {
		if visible := p.visible.Load(); visible != nil && isMatch(path, visible) {
			paths = append(paths, path)
		}
	}
	return paths
}

// listUnstored returns the new files, at any depth under directory, that the store does not hold yet.
func (t *pathTable) listUnstored(directory object.Path) []object.Path {
	return t.listVisible(func(path object.Path, visible *visibleFile) bool {
		return visible.etag.IsZero() && path.HasPrefix(directory)
	})
}
