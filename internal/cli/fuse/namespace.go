package fuse

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/transfer"
)

// emptinessTimeout bounds the check whether a removal has emptied a directory, which delays the removal's reply.
const emptinessTimeout = time.Second

// deletePollDelay separates the checks whether the store has applied a delete that is still unanswered.
const deletePollDelay = time.Second

// Mkdir stores an empty object whose key ends in a slash, as S3 consoles do, so that other clients see the directory.
// The condition makes it exclusive across mounts, for programs that use a directory as a lock.
func (f *fileSystem) Mkdir(_ <-chan struct{}, in *gofuse.MkdirIn, name string, out *gofuse.EntryOut) gofuse.Status {
	return f.serveInDirectory("mkdir", in.NodeId, name+"/", func(path object.Path) error {
		ctx, cancel := f.newRequestContext()
		defer cancel()
		options := client.PutOptions{Conditions: requireVersion(object.Fingerprint{})}
		_, err := retryUnapplied(func() (object.ETag, error) { return f.Client.Put(ctx, path, nil, options) })
		if errors.Is(err, object.ErrPreconditionFailed) {
			return syscall.EEXIST
		}
		if err == nil {
			f.nodes.recordKey(path)
			f.missCredits.recordMiss(path) // Its files are about to be created.
			f.directoryTimes.recordChange(getParent(path), path)
			n := f.nodes.reference(nodeKey{path: path})
			n.descendant.Store(new(object.Path)) // The marker's relative path is empty.
			f.fillEntry(n, path, out)
		}
		return err
	})
}

// runRemoval calls remove, which removes source, or moves it to destination unless that is empty. The directories from
// which it takes the last key remain on this mount, since `rm -r` goes on to remove them.
func (f *fileSystem) runRemoval(source, destination object.Path, remove func() error) error {
	var ancestors []*node
	for directory := getParent(source); len(directory) > len(f.Prefix) && !destination.HasPrefix(directory); directory = getParent(directory) {
		n := f.nodes.findDirectory(directory)
		if n == nil {
			break
		}
		n.removalCount.Add(1)
		defer n.removalCount.Add(-1)
		ancestors = append(ancestors, n)
	}
	if err := remove(); err != nil {
		return err
	}
	f.directoryTimes.recordChange(getParent(source))
	if destination != "" {
		f.directoryTimes.recordChange(getParent(destination))
	}
	ctx, cancel := context.WithTimeout(context.Background(), min(f.Timeout, emptinessTimeout))
	defer cancel()
	directory := source
	for _, n := range ancestors {
		// After an error the directory remains too, until the next lookup finds a key under it.
		directory = getParent(directory)
		if hasKey, _ := f.hasStoredKey(ctx, n, directory); hasKey {
			break
		}
		n.emptiedAt.Store(time.Now().UnixNano())
	}
	return nil
}

// checkListingIsEmpty returns ENOTEMPTY if the cache lists anything but the directory's marker under it.
func (f *fileSystem) checkListingIsEmpty(ctx context.Context, directory object.Path) (hasMarker bool, err error) {
	for entry, err := range f.Client.List(ctx, directory, client.ListOptions{Delimiter: "/", PageSize: 2}) {
		if err != nil {
			return false, err
		}
		if entry.Key != directory.Key() {
			return false, syscall.ENOTEMPTY
		}
		hasMarker = true
	}
	return hasMarker, nil
}

// checkDirectoryIsEmpty is checkListingIsEmpty for direct writes and unstored files too. It syncs only a directory that
// seems empty, so that a failing rmdir does not invalidate the metadata of a dataset.
func (f *fileSystem) checkDirectoryIsEmpty(ctx context.Context, directory object.Path) (hasMarker bool, err error) {
	if len(f.paths.listUnstored(directory)) > 0 {
		return false, syscall.ENOTEMPTY
	}
	_, err = f.checkListingIsEmpty(ctx, directory)
	if err == nil {
		err = f.Client.SyncPrefix(ctx, directory)
	}
	if err != nil {
		return false, err
	}
	return f.checkListingIsEmpty(ctx, directory)
}

func (f *fileSystem) Rmdir(_ <-chan struct{}, header *gofuse.InHeader, name string) gofuse.Status {
	return f.serveInDirectory("rmdir", header.NodeId, name+"/", func(path object.Path) error {
		return f.runRemoval(path, "", func() error { return f.removeDirectory(path) })
	})
}

func (f *fileSystem) removeDirectory(path object.Path) error {
	ctx, cancel := f.newRequestContext()
	defer cancel()
	hasMarker, err := f.checkDirectoryIsEmpty(ctx, path)
	if hasMarker {
		err = f.Client.Delete(ctx, path)
	}
	if err == nil {
		f.nodes.unlinkDirectory(path)
	}
	return err
}

// Unlink removes only the version that this mount serves, and none that a copy has missed. It reports another version
// with EBUSY, because after ESTALE the kernel would repeat the request.
func (f *fileSystem) Unlink(_ <-chan struct{}, header *gofuse.InHeader, name string) gofuse.Status {
	return f.serveInDirectory("unlink", header.NodeId, name, func(path object.Path) error {
		return f.runRemoval(path, "", func() error { return f.removeFile(path) })
	})
}

func (f *fileSystem) removeFile(path object.Path) error {
	p, unlock := f.paths.lock(path)
	defer unlock()
	version, err := f.statFile(path)
	if version.Exists() {
		var retention object.Retention
		if retention, err = f.checkRemoval(path, version); err == nil {
			if !retention.IsRequested() && f.sampledStats.needsCopy(path, time.Unix(version.LastModified, 0)) {
				retention = object.RetainMisordered
			}
			f.preserveContentLocked(p)
			err = f.deleteVersion(path, version, retention)
		}
	}
	if errors.Is(err, object.ErrPreconditionFailed) {
		f.Logger.Warn("kept a version that this mount has not read; read the file first, or delete it with `ringcache rm`", "path", path)
		return syscall.EBUSY
	}
	if err == nil {
		f.nodes.unlink(nodeKey{path, version})
		f.history.RecordWrite(path, object.ETag{})
		f.paths.moveLocked(p, "")
	}
	return err
}

// preserveContentLocked downloads an open file whose stored version is about to be removed. If that fails, its reads
// and writes fail with ESTALE.
func (f *fileSystem) preserveContentLocked(p *openPath) {
	f.preserveVersionsLocked(p)
	if p.file != nil && len(p.file.handles) > 0 {
		_ = f.loadSpoolLocked(p.file, p.file.size.Load())
	}
}

// deleteVersion makes path absent, or returns object.ErrPreconditionFailed if the store holds another version. It does
// not repeat an attempt with an unknown outcome, which could yet delete a later write of the same bytes. Like an upload, it
// has no timeout of its own, since the time of a copy to the trash grows with the object.
func (f *fileSystem) deleteVersion(path object.Path, version object.Fingerprint, retention object.Retention) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	isAbsent := func() bool {
		current, err := f.statCurrentFile(path)
		return err == nil && !current.Exists()
	}
	isConfirmed := func() bool {
		ctx, cancel := f.newRequestContext()
		defer cancel()
		return transfer.ConfirmDeletion(ctx, f.Client, path, version.ETag) == nil
	}
	// The kernel locks the directory until the reply, so that must not wait for a worker that has paused after the delete.
	var wasConfirmed atomic.Bool
	go func() {
		for clock.Sleep(ctx, deletePollDelay) == nil {
			if isAbsent() && isConfirmed() {
				wasConfirmed.Store(true)
				cancel()
			}
		}
	}()
	_, err := retryUnapplied(func() (struct{}, error) {
		return struct{}{}, transfer.DeleteVersion(ctx, f.Client, path, version.ETag, retention)
	})
	if wasConfirmed.Load() || (errors.Is(err, object.ErrInternal) && isConfirmed()) {
		return nil
	}
	return err
}
