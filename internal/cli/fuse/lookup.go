package fuse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
)

const (
	// The kernel refuses to create a file over a cached directory without asking the mount. So it caches a directory
	// only after busyLookupCount lookups, when they slow down the opens under it: for 1 s, and 1 s longer with each
	// further lookup, up to maxDirectoryTimeout.
	busyLookupCount     = 32
	maxDirectoryTimeout = 10 * time.Second
	// revalidationTimeout bounds the lookup of a directory that the kernel knows. Every path under it waits meanwhile.
	revalidationTimeout = 500 * time.Millisecond
)

var errUnconfirmedAbsence = errors.New("the cache lacks the name, and the store has not confirmed that")

// statFile returns the zero fingerprint if path is absent.
func (f *fileSystem) statFile(path object.Path) (object.Fingerprint, error) {
	ctx, cancel := f.newRequestContext()
	defer cancel()
	return f.statFileContext(ctx, path)
}

// statCurrentFile is statFile for direct writes too.
func (f *fileSystem) statCurrentFile(path object.Path) (object.Fingerprint, error) {
	ctx, cancel := f.newRequestContext()
	defer cancel()
	if err := f.Client.Sync(ctx, path); err != nil {
		return object.Fingerprint{}, err
	}
	return f.statFileContext(ctx, path)
}

func (f *fileSystem) statFileContext(ctx context.Context, path object.Path) (object.Fingerprint, error) {
	version, err := f.Client.Stat(ctx, path)
	if errors.Is(err, object.ErrNotFound) {
		return object.Fingerprint{}, nil
	}
	return version, err
}

// hasDirectory reports whether anything lies under directory, in the store or on this mount.
func (f *fileSystem) hasDirectory(ctx context.Context, directory object.Path) (bool, error) {
	if len(f.paths.listUnstored(directory)) > 0 {
		return true, nil
	}
	n := f.nodes.findDirectory(directory)
	if n == nil {
		return f.hasStoredKey(ctx, nil, directory)
	}
	emptiedAt := n.emptiedAt.Load()
	hasKey, err := f.hasStoredKey(ctx, n, directory)
	if hasKey {
		n.emptiedAt.CompareAndSwap(emptiedAt, 0)
	} else if n.removalCount.Load() > 0 || n.emptiedAt.Load() != 0 {
		return true, nil
	}
	return hasKey, err
}

// hasStoredKey reports whether the cache serves a key under directory, whose node is n or nil.
func (f *fileSystem) hasStoredKey(ctx context.Context, n *node, directory object.Path) (bool, error) {
	if n != nil {
		if descendant := n.descendant.Load(); descendant != nil {
			version, err := f.statFileContext(ctx, directory+*descendant)
			if version.Exists() || ctx.Err() != nil {
				return version.Exists(), err
			}
			n.descendant.Store(nil)
		}
	}
	return hasListedKey(ctx, f.Client, directory, "/")
}

func hasListedKey(ctx context.Context, lister *client.Client, directory object.Path, delimiter string) (bool, error) {
	if len(directory.Key()) <= object.MaxKeyLength {
		for _, err := range listInternally(ctx, lister, directory, delimiter, 1) {
			return err == nil, err
		}
	}
	return false, nil
}

// resolve returns what path names in the store: an object, else a directory, else object.ErrNotFound.
func (f *fileSystem) resolve(
	path object.Path, timeout time.Duration, stat func(context.Context, object.Path) (object.Fingerprint, error),
) (nodeKey, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	directory := nodeKey{path: path + "/"}
	check := f.newAbsenceCheck(ctx, directory.path)
	version, statErr := stat(ctx, path)
	if check != nil {
		check.timer.Stop()
	}
	if version.Exists() {
		return nodeKey{path, version}, nil
	}
	// A policy that allows "a/" may deny "a".
	if statErr != nil && !errors.Is(statErr, object.ErrAccessDenied) {
		return nodeKey{}, statErr
	}
	parent := getParent(path)
	if isAbsent := check != nil && f.missCredits.afterStat.trySpend(parent.Hash()) && check.provesAbsence(); !isAbsent {
		if exists, err := f.hasDirectory(ctx, directory.path); exists || err != nil {
			return directory, err
		}
		if exists, err := f.discoverDirectory(directory.path); exists {
			return directory, err
		} else if err != nil {
			return nodeKey{}, fmt.Errorf("%w: %w", errUnconfirmedAbsence, err)
		}
	}
	f.missCredits.recordMiss(parent)
	return nodeKey{}, cmp.Or[error](statErr, object.ErrNotFound)
}

func (f *fileSystem) Lookup(_ <-chan struct{}, header *gofuse.InHeader, name string, out *gofuse.EntryOut) gofuse.Status {
	if len(name) > maxNameLength {
		return gofuse.Status(syscall.ENAMETOOLONG)
	}
	return f.serveInDirectory("lookup", header.NodeId, name, func(path object.Path) error {
		s, err := f.findSharedFile(reservationKey{path, header.Pid})
		if s != nil {
			f.fillEntry(f.nodes.referenceShared(s), path, out)
		} else if err == nil {
			err = f.lookUpStored(path, header.Pid, out)
		}
		return err
	})
}

// findSharedFile returns the file that a lookup returns instead of the stored version, or nil.
func (f *fileSystem) findSharedFile(key reservationKey) (*sharedFile, error) {
	visible, isReserved := f.paths.findVisible(key.path), f.reservations.has(key)
	if visible == nil && !isReserved {
		return nil, nil
	}
	startedAt := int64(readhistory.Now())
	if !isReserved {
		version, err := f.statFile(key.path)
		if err != nil {
			return nil, err
		}
		visible = f.paths.findVisible(key.path)
		if visible.isCurrent(version) {
			visible.file.node.lookupStartedAt.Store(startedAt)
			return visible.file, nil
		}
	}
	// Only under the lock can another client's write be told from this mount's upload.
	p, unlock := f.paths.lock(key.path)
	defer unlock()
	version, err := f.statOpenPathLocked(p)
	isShared := p.file != nil && p.file.isVisible() && p.file.isCurrent(version)
	if err != nil || (!version.Exists() && !isShared) {
		f.reservations.complete(key)
		return nil, err
	}
	if isReserved {
		f.reservations.retain(key, p)
	} else if !isShared {
		return nil, nil
	}
	s := p.getCurrentFileLocked(version)
	if s.base.ETag == version.ETag {
		s.node.lookupStartedAt.Store(startedAt)
	}
	return s, nil
}

func (f *fileSystem) lookUpStored(path object.Path, callerID uint32, out *gofuse.EntryOut) error {
	timeout, startedAt := f.Timeout, time.Now()
	isKnownDirectory := f.nodes.findDirectory(path+"/") != nil
	// A strict mount asks the store about each directory of a path, and the kernel caches none.
	isStrict := f.Client.IsStrict()
	if isKnownDirectory && !isStrict {
		timeout = revalidationTimeout
	}
	stat := f.statFileContext
	if !isKnownDirectory {
		stat = func(ctx context.Context, path object.Path) (object.Fingerprint, error) {
			return f.statWithFirstBlock(ctx, path, callerID)
		}
	}
	resolve := func() (nodeKey, error) { return f.resolve(path, timeout, stat) }
	var key nodeKey
	var err error
	if isKnownDirectory { // It can exist without a key.
		key, err = resolve()
	} else {
		key, err = f.resolveProbablyNew(path, resolve)
	}
	// A directory is only a step towards a key, whose own lookup decides. A cached one is checked by stat and opendir.
	// One that the cache lacks is not reported, because the kernel would fail its mkdir with EEXIST.
	isUnchecked := isKnownDirectory && !isStrict && err != nil && isTransient(object.ToError(err)) && !errors.Is(err, errUnconfirmedAbsence)
	if isUnchecked {
		key, err = nodeKey{path: path + "/"}, nil
	}
	if isKnownDirectory && (key.version.Exists() || errors.Is(err, object.ErrNotFound)) {
		f.nodes.unlinkDirectory(path + "/")
	}
	if err != nil {
		return err
	}
	n := f.nodes.reference(key)
	f.fillEntry(n, key.path, out)
	if n.kind == versionNode {
		n.lookupStartedAt.Store(int64(readhistory.ToTime(startedAt)))
		f.nodes.recordDescendant(path)
		return nil
	}
	excessCount := n.totalLookupCount.Add(1) - busyLookupCount
	if !isStrict && (excessCount > 0 || isUnchecked) {
		n.isCached.Store(true)
		out.SetEntryTimeout(min(time.Duration(max(excessCount, 1))*time.Second, maxDirectoryTimeout))
	}
	return nil
}

func (f *fileSystem) fillEntry(n *node, path object.Path, out *gofuse.EntryOut) {
	*out = gofuse.EntryOut{NodeId: n.id, Generation: uint64(n.generation)}
	f.fillAttributes(n, path, &out.Attr)
	// A lookup does not compare a directory's entries, so a stat must send GETATTR.
	if n.kind == versionNode {
		out.SetAttrTimeout(constantAttributeTimeout)
	}
}

func (f *fileSystem) Forget(id, lookupCount uint64) { f.nodes.forget(id, lookupCount) }

// checkCachedDirectory returns ESTALE if the kernel may have skipped the lookup, and the name is now absent or a file.
func (f *fileSystem) checkCachedDirectory(n *node) gofuse.Status {
	if !n.isCached.Load() {
		return gofuse.OK
	}
	return f.serveInDirectory("stat", n.id, "", func(directory object.Path) error {
		key, err := f.resolve(directory[:len(directory)-1], f.Timeout, f.statFileContext)
		if key.version.Exists() || errors.Is(err, object.ErrNotFound) {
			f.nodes.unlinkDirectory(directory)
			return syscall.ESTALE
		}
		return err
	})
}

func (f *fileSystem) GetAttr(_ <-chan struct{}, in *gofuse.GetAttrIn, out *gofuse.AttrOut) gofuse.Status {
	n, path := f.nodes.get(in.NodeId)
	if n == nil {
		return statusStale
	}
	status := f.checkCachedDirectory(n)
	if !status.Ok() {
		return status
	}
	f.fillAttributeReply(n, path, out)
	if n.kind != directoryNode {
		return gofuse.OK
	}
	// During a rename of the directory, its keys are spread over two prefixes.
	return f.serveInDirectory("stat", n.id, "", func(directory object.Path) error {
		modifiedAt, err := f.readDirectoryTime(directory, n.id, in.Pid)
		out.SetTimes(&modifiedAt, &modifiedAt, &modifiedAt)
		return err
	})
}

func (f *fileSystem) fillAttributeReply(n *node, path object.Path, out *gofuse.AttrOut) {
	*out = gofuse.AttrOut{}
	f.fillAttributes(n, path, &out.Attr)
	if n.kind == versionNode {
		out.SetTimeout(constantAttributeTimeout)
	}
}
