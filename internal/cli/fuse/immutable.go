package fuse

import (
	"syscall"

	"github.com/loxbridge/ringcache/internal/clientrouter"
	"github.com/loxbridge/ringcache/internal/object"
)

// Under an immutable rule, the first upload of a file is also its last. The workers would refuse a second one at a close, whose
// result shells ignore. So the mount refuses the open or the write that would need it, and closemachine.go delays the first.

func (f *fileSystem) isImmutable(path object.Path) (bool, error) {
	ctx, cancel := f.newRequestContext()
	defer cancel()
	found, err := clientrouter.Get(f.Client).FindImmutablePath(ctx, path)
	return found != "", err
}

// checkOpenForWriting returns EACCES if n, the node of path, is a stored file under an immutable rule.
func (f *fileSystem) checkOpenForWriting(n *node, path object.Path) (err error) {
	isFinal := n.kind == sharedNode && n.file.isFinal()
	if n.kind == versionNode && path != "" {
		isFinal, err = f.isImmutable(path)
	}
	if isFinal {
		return syscall.EACCES
	}
	return err
}

// isFinal reports whether s has had its only upload.
func (s *sharedFile) isFinal() bool { return s.isImmutable.Load() && !s.isDirty.Load() }
