package fuse

import (
	"context"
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

// checkStoreByNonWriterLocked returns EACCES if an upload of s would be the only one of an immutable file, whose writers may not
// have finished. The rule can be newer than the file.
func (f *fileSystem) checkStoreByNonWriterLocked(s *sharedFile) error {
	if !s.isDirty.Load() || s.base.Exists() || s.owner.path == "" {
		return nil
	}
	return f.checkPathsAreMutable(s.owner.path)
}

// checkPathsAreMutable returns object.ErrAccessDenied if any of paths is under an immutable rule.
func (f *fileSystem) checkPathsAreMutable(paths ...object.Path) error {
	ctx, cancel := f.newRequestContext()
	defer cancel()
	return f.checkPathsAreMutableContext(ctx, paths...)
}

func (f *fileSystem) checkPathsAreMutableContext(ctx context.Context, paths ...object.Path) error {
	found, err := clientrouter.Get(f.Client).FindImmutablePath(ctx, paths...)
	if found != "" {
		return object.ErrAccessDenied.Withf("s3://%s is under an immutable rule", found)
	}
	return err
}

// isFinal reports whether s has had its only upload.
func (s *sharedFile) isFinal() bool { return s.isImmutable.Load() && !s.isDirty.Load() }
