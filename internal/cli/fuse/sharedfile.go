package fuse

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// sharedFile is the inode and the content of a path that is open for writing.
type sharedFile struct {
	node  node
	owner *openPath
	// The atomic fields change under owner.mu, and are read without it.
	inodeNumber atomic.Uint64
	size        atomic.Int64
	modifiedAt  atomic.Int64 // Unix nanoseconds
	// isDirty is set while the store lacks the content.
	isDirty atomic.Bool
	// isImmutable is set from a creation under an immutable rule until the file has no handle.
	isImmutable atomic.Bool
	// wasChangedByMapping is set from the write-back of a page until the file has no handle.
	wasChangedByMapping atomic.Bool
	// uploadingSpool is spool during an upload, which holds owner.mu and does not change the content. Otherwise it is nil.
	uploadingSpool atomic.Pointer[spoolFile]

	// origin is the node of the version whose inode number the file has, or nil. The file's handles pin it, so that no
	// other node gets that number. originKey is its key, or zero once unlinkOriginsLocked has unlinked it.
	origin    *node
	originKey nodeKey
	// base is the version that the file was opened on, or has stored last. It is absent for a new file.
	base object.Fingerprint
	// createdAt is the time of the creation, in Unix seconds, while the store lacks that. Otherwise it is 0.
	createdAt int64
	// hasExactBase is false while the Last-Modified of base is an estimate, as after an upload or a rename.
	hasExactBase bool
	// wasBaseSynced is set once base has been compared with the store, not only with the cache.
	wasBaseSynced bool
	// isBaseReplaced is set until the next upload once the mount has found that it will replace another client's version.
	isBaseReplaced bool
	// spool holds the content. While it is nil, the content is that of base, or empty if size is 0.
	spool *spoolFile
	// stream sends the spool's parts before the next upload, or is nil. unstreamedCount bytes were written while it was.
	stream          *uploadStream
	unstreamedCount int64
	// attributes are those of the version that was changed in place. If empty, the key's extension decides.
	attributes      object.Attributes
	keepsAttributes bool
	// spoolError is the first failure to change the spool. Content with a gap is never uploaded.
	spoolError error
	truncation truncationState
	// needsRetry is set from a failed close until the content is stored. Meanwhile every close tries to store it.
	needsRetry bool
	// hasDelegatedClose is set from an actionDelegate until the content is stored.
	hasDelegatedClose bool
	// isKept is set from keepDroppedContentLocked until the next change.
	isKept bool
	// isExclusive and hasAppend are set while the store lacks a creation with O_EXCL, or an append.
	isExclusive, hasAppend bool
	uncertain              uncertainUploads
	pages                  pageTracker
	handles                []*handle
}

// describe returns the state of s for a close of h, or for an upload if h is nil.
func (s *sharedFile) describe(h *handle) fileState {
	isUnlinked := s.owner.path == ""
	return fileState{
		truncation:           s.truncation,
		isEmpty:              s.size.Load() == 0 && s.spoolError == nil,
		dropsStoredBytes:     s.isBaseReplaced || (s.truncation != truncationNone && s.base.Size > 0),
		mayReplaceAnyVersion: s.mayReplaceAnyVersion(),
		needsRetry:           s.needsRetry,
		hasDelegatedClose:    s.hasDelegatedClose,
		isUnlinked:           isUnlinked,
		isImmutable:          s.isImmutable.Load(),
		isMapped:             s.pages.isMapped(),
		hasOtherOpen:         slices.ContainsFunc(s.handles, func(other *handle) bool { return other != h && other.isWriter }),
		awaitsOtherClose:     slices.ContainsFunc(s.handles, func(other *handle) bool { return other != h && other.awaitsClose() }),
	}
}

// awaitsClose reports whether h has unstored changes, and a close of it is certain to follow.
func (h *handle) awaitsClose() bool {
	return h.state.change != changeNone && (len(h.state.writers) > 0 || !h.wasClosed)
}

// isVisible reports whether lookups return the file instead of the stored version. A mapped file is visible even before its
// first close and after a failed one, because writeBackMappings reaches it by its name.
func (s *sharedFile) isVisible() bool {
	hasWriterUpTo := func(phase closePhase) bool {
		return slices.ContainsFunc(s.handles, func(h *handle) bool { return h.isWriter && h.state.phase <= phase })
	}
	if s.truncation == truncationCreated && !s.needsRetry {
		return s.hasWriter() // The kill of one process must not take the name from the others.
	}
	if s.pages.isMapped() {
		return hasWriterUpTo(phaseFailed)
	}
	return s.truncation != truncationUnclosed && hasWriterUpTo(phasePending)
}

func (s *sharedFile) hasWriter() bool {
	return slices.ContainsFunc(s.handles, func(h *handle) bool { return h.isWriter })
}

func (s *sharedFile) mayReplaceAnyVersion() bool {
	return slices.ContainsFunc(s.handles, func(h *handle) bool { return h.state.mayReplaceAnyVersion() })
}

// isChangedInPlace reports whether the content is a change of base, which none of its opens with O_TRUNC has made.
func (s *sharedFile) isChangedInPlace() bool {
	return s.base.Exists() && !slices.ContainsFunc(s.handles, func(h *handle) bool { return h.isOverwrite && h.state.change != changeNone })
}

// isCurrent reports whether the file is at least as new as version, which the store holds.
func (s *sharedFile) isCurrent(version object.Fingerprint) bool {
	isBase := s.base == version || (s.base.ETag == version.ETag && !s.needsExactBase())
	return isBase || s.mayReplaceAnyVersion()
}

// needsExactBase reports whether a rewrite of base with equal bytes supersedes the content. That holds for the overwrite of a
// killed job, whose rerun often stores the same bytes as the last complete run.
func (s *sharedFile) needsExactBase() bool {
	return s.hasExactBase && !s.keepsAttributes &&
		slices.ContainsFunc(s.handles, func(h *handle) bool { return h.state.job >= jobLostWriter && h.state.change != changeNone })
}

// setCurrentBase makes the version that a sync has just found the base of an overwrite.
func (s *sharedFile) setCurrentBase(version object.Fingerprint) {
	if version.ETag != s.base.ETag {
		s.isBaseReplaced = version.Size > 0
	}
	s.base, s.hasExactBase, s.wasBaseSynced = version, true, true
}

// getCurrentFileLocked returns the file that an open for writing joins if the store holds version. A file that another
// client's write has outdated stays with its handles.
func (p *openPath) getCurrentFileLocked(version object.Fingerprint) *sharedFile {
	if p.file != nil && !p.file.isCurrent(version) {
		p.detachFileLocked()
	}
	p.orphanedFile = nil
	if p.file == nil {
		p.file = &sharedFile{owner: p}
		p.file.node = node{kind: sharedNode, file: p.file, path: p.path}
	}
	if len(p.file.handles) == 0 || !p.file.isDirty.Load() {
		p.file.base, p.file.hasExactBase = version, true
	}
	if len(p.file.handles) == 0 {
		p.file.revert()
		p.assignInodeNumberLocked(version)
	}
	return p.file
}

// assignInodeNumberLocked gives the current file the number of version, because programs compare the numbers of a path and a
// descriptor to detect that a file was replaced. If an outdated file has it, or version is absent, the file gets a new one.
func (p *openPath) assignInodeNumberLocked(version object.Fingerprint) {
	if key := (nodeKey{p.path, version}); version.Exists() {
		origin := p.nodes.reference(key)
		hasSameNumber := func(s *sharedFile) bool { return len(s.handles) > 0 && s.inodeNumber.Load() == origin.inodeNumber }
		if !slices.ContainsFunc(p.outdatedFiles, hasSameNumber) {
			p.file.origin, p.file.originKey = origin, key
			p.file.inodeNumber.Store(origin.inodeNumber)
			return
		}
	}
	version.LastModified = time.Now().UnixNano()
	p.file.origin, p.file.originKey = nil, nodeKey{}
	p.file.inodeNumber.Store(computeInodeNumber(p.path, version))
}

// unlinkOriginsLocked unlinks the origin of each file whose path or stored content has changed. A later file with the
// origin's path and fingerprint then gets another node, and thus another inode number.
func (p *openPath) unlinkOriginsLocked() {
	for _, s := range p.listFilesLocked() {
		if key := s.originKey; key.version.Exists() && (key.path != p.path || key.version.ETag != s.base.ETag) {
			p.nodes.unlinkNode(s.origin)
			s.originKey = nodeKey{}
		}
	}
}

// revert makes the content that of base.
func (s *sharedFile) revert() {
	s.discardSpool()
	s.markStored()
	s.wasBaseSynced = false
	s.size.Store(s.base.Size)
	s.modifiedAt.Store(s.base.LastModified * int64(time.Second))
}

func (s *sharedFile) discardSpool() {
	s.dropStream()
	if s.spool != nil {
		_ = s.spool.Close()
	}
	s.pages.reset()
	s.spool, s.spoolError, s.attributes, s.keepsAttributes = nil, nil, "", false
}

func (s *sharedFile) markStored() {
	s.dropStream()
	s.isDirty.Store(false)
	s.truncation, s.uncertain, s.createdAt = truncationNone, uncertainUploads{}, 0
	s.isBaseReplaced, s.isExclusive, s.hasAppend, s.hasDelegatedClose = false, false, false, false
	s.clearChanges()
}

// clearChanges relieves every handle of storing the content.
func (s *sharedFile) clearChanges() {
	s.needsRetry = false
	for _, h := range s.handles {
		h.state = h.state.clearChanges()
	}
}

// markChanged makes a close of h store the content. lockOwner identifies the process, and is 0 if that is unknown.
func (s *sharedFile) markChanged(h *handle, lockOwner uint64) {
	if p := s.owner; p.orphanedFile == s {
		p.file, p.orphanedFile = s, nil
		p.outdatedFiles = slices.DeleteFunc(p.outdatedFiles, func(other *sharedFile) bool { return other == s })
	}
	s.markDirty()
	h.state = h.state.recordChange(h.getChangeKind(), lockOwner)
}

// markChangedByMapping makes a close of any writable handle store the content, since the kernel writes a mapped page
// back through any of them. For the same reason it is an overwrite only if they all are.
func (s *sharedFile) markChangedByMapping() {
	s.markDirty()
	s.wasChangedByMapping.Store(true)
	kind := changeOverwrite
	for _, h := range s.handles {
		if h.isWriter {
			kind = min(kind, h.getChangeKind())
		}
	}
	for _, h := range s.handles {
		if h.isWriter {
			h.state = h.state.recordMappedChange(kind)
		}
	}
}

func (s *sharedFile) markDirty() {
	s.isDirty.Store(true)
	s.isKept = false
	for _, h := range s.handles {
		h.isOverwritten = h.isOverwritten || h.readsOneVersion
	}
	s.modifiedAt.Store(time.Now().UnixNano())
	if s.truncation == truncationDeferred {
		s.truncation = truncationVisible
	}
}

func (h *handle) getChangeKind() changeKind {
	if h.isOverwrite {
		return changeOverwrite
	}
	return changeToBase
}
