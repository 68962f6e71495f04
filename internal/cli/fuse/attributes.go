package fuse

import (
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"github.com/loxbridge/ringcache/internal/object"
)

// computeInodeNumber gives each version its own number, as if every write replaced the file by a rename.
func computeInodeNumber(path object.Path, version object.Fingerprint) uint64 {
	var buffer [64]byte
	return (path.Hash() ^ xxhash.Sum64(object.AppendFingerprint(buffer[:0], version))) | 1<<1
}

// deriveInodeNumber returns the number of the version node with that ID. A file can get the path and the fingerprint of one
// that was moved or removed. While the table has the nodes of both, their IDs differ, and so do their numbers.
func (t *nodeTable) deriveInodeNumber(key nodeKey, id uint64) uint64 {
	return computeInodeNumber(key.path, key.version) + (id-t.computeFirstID(key))<<2
}

// getInodeNumber returns the number that a lookup of the directory or version would report.
func (t *nodeTable) getInodeNumber(key nodeKey) uint64 {
	if !key.version.Exists() {
		return computeInodeNumber(key.path, key.version)
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	if n := t.byKey[key]; n != nil {
		return n.inodeNumber
	}
	id, _ := t.deriveIDLocked(key)
	return t.deriveInodeNumber(key, id)
}

// Access agrees with the modes. Without it, the kernel would report every file as executable.
func (f *fileSystem) Access(_ <-chan struct{}, in *gofuse.AccessIn) gofuse.Status {
	n, _ := f.nodes.get(in.NodeId)
	if isFile := n == nil || n.kind != directoryNode; isFile && in.Mask&gofuse.X_OK != 0 {
		return gofuse.EACCES
	}
	return gofuse.OK
}

func (f *fileSystem) fillAttributes(n *node, path object.Path, out *gofuse.Attr) {
	*out = gofuse.Attr{
		Ino: n.inodeNumber, Mode: syscall.S_IFREG | 0o644, Nlink: 1, Owner: f.owner,
		Size: uint64(n.version.Size), Blksize: preferredIOSize,
	}
	modifiedAt := time.Unix(n.version.LastModified, 0)
	switch n.kind {
	case directoryNode:
		out.Ino = computeInodeNumber(path, n.version)
		out.Mode, modifiedAt = syscall.S_IFDIR|0o755, f.directoryTimes.getTime(path)
	case sharedNode:
		out.Ino, out.Size = n.file.inodeNumber.Load(), uint64(n.file.size.Load())
		modifiedAt = time.Unix(0, n.file.modifiedAt.Load())
		if f.paths.getPath(n.file.owner) == "" {
			out.Nlink = 0
		}
	}
	if n.kind != directoryNode { // The time of a directory reaches a program only through readDirectoryTime.
		f.sampledStats.recordExactTime(path, modifiedAt)
	}
	out.Blocks = (out.Size + 511) / 512
	out.SetTimes(&modifiedAt, &modifiedAt, &modifiedAt)
}
