package fuse

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/transfer"
)

const (
	// maxRenamedObjects bounds the rename of a directory. A larger one gets EXDEV, on which mv copies it.
	maxRenamedObjects = 10000
	renameParallelism = 32
	// maxListingCount bounds the wait for a directory in which another client keeps writing commit markers.
	maxListingCount = 3
	// storeClockTimeout bounds the read of the store's clock, which delays the reply to a finished rename.
	storeClockTimeout = 3 * time.Second
)

type markerVersions = map[object.Path]object.Fingerprint

// Rename copies, then deletes. The destination changes in one step, but both names exist in between.
// It has no timeout of its own, since the time of a copy grows with the object.
func (f *fileSystem) Rename(_ <-chan struct{}, in *gofuse.RenameIn, sourceName, destinationName string) gofuse.Status {
	if in.Flags != 0 {
		return gofuse.EINVAL
	}
	if err := f.writeBackMappings(f.getChildPath(in.NodeId, sourceName)); err != nil {
		f.Logger.Error("refused a rename, since the changes to a mapping are not written back", "path", f.getChildPath(in.NodeId, sourceName), "error", err)
		return gofuse.EBUSY
	}
	leave, err := f.nodes.enterDirectories(f.Timeout, in.NodeId, in.Newdir)
	source, destination := f.getChildPath(in.NodeId, sourceName), f.getChildPath(in.Newdir, destinationName)
	if err == nil {
		defer leave()
		err = f.runRemoval(source, destination, func() error { return f.renamePath(source, destination, in.Pid) })
	}
	if errors.Is(err, object.ErrAccessDenied) { // Only the message names the missing permission or the Object Lock.
		f.Logger.Error("refused a rename", "path", source, "error", err)
	}
	return f.toStatus("rename", source, err)
}

func (f *fileSystem) renamePath(source, destination object.Path, callerID uint32) error {
	isOpen := f.paths.findVisible(source) != nil
	key, err := f.resolve(source, f.Timeout, f.statFileContext)
	switch {
	case source == destination:
		return nil
	case key.version.Exists(), errors.Is(err, object.ErrNotFound) && isOpen:
		return f.renameFile(source, destination, callerID)
	case err == nil:
		return f.renameDirectory(source+"/", destination+"/", callerID)
	}
	return err
}

// renameFile succeeds only if it has deleted the version that it copied, so that only one of several renames does. A source that has
// been written again can have been renamed before that. The copy stays, since that rename can have the same destination.
func (f *fileSystem) renameFile(source, destination object.Path, callerID uint32) error {
	results, err := f.moveFiles(f.newMover(), []transfer.Pair{{Source: source, Destination: destination}}, nil, callerID)
	if err == nil && results[0].WasSourceAbsent {
		f.Logger.Warn("another client has removed the source of a rename, whose copy stays", "path", source, "destination", destination)
		return syscall.ENOENT
	}
	if err == nil && !results[0].IsSourceDeleted {
		f.Logger.Warn("another client has written the source of a rename, whose copy stays", "path", source, "destination", destination)
		return syscall.EIO // Callers take EBUSY to mean that the destination is unchanged.
	}
	return err
}

func (f *fileSystem) renameDirectory(source, destination object.Path, callerID uint32) error {
	claims, err := f.takeClaims(true, nil, source, destination)
	defer claims.releaseClaims()
	ctx, cancel := f.newRequestContext()
	defer cancel()
	if errors.Is(err, errClaimIsTaken) {
		_, err = f.checkListingIsEmpty(ctx, destination)
		return cmp.Or[error](err, syscall.EBUSY)
	} else if err != nil {
		return err
	}
	unblock, err := f.nodes.blockDirectory(ctx, source)
	defer unblock()
	if err != nil {
		return err
	}
	// The rename that had the claim before can have moved the source, also to this destination.
	if _, err := f.resolve(source[:len(source)-1], f.Timeout, f.statFileContext); err != nil {
		return err
	}
	hasMarker, err := f.checkDirectoryIsEmpty(ctx, destination)
	if err != nil {
		return err
	}
	unstored := f.paths.listUnstored(source)
	sources, listedMarkers, err := f.listSettledSources(source)
	if err != nil {
		return err
	}
	slices.Sort(sources)
	var pairs []transfer.Pair
	for _, path := range slices.Compact(sources) {
		pairs = append(pairs, transfer.Pair{Source: path, Destination: destination + path[len(source):]})
	}
	mover := f.newMover()
	mover.ListedMarkers, mover.CheckClaim = listedMarkers, claims.checkClaims
	results, err := f.moveFiles(mover, pairs, unstored, callerID)
	if err == nil {
		f.moveDirectoryTimes(source, destination, results)
		f.nodes.moveDirectories(source, destination)
		f.reservations.moveDirectory(source, destination)
		return nil
	}
	var kept object.Path
	if hasMarker {
		kept = destination
	}
	if removalErr := mover.RemoveCopies(context.Background(), results, kept); removalErr != nil {
		f.Logger.Error("cannot remove the copies of a failed rename", "path", destination, "error", removalErr)
	}
	// ENOTEMPTY and ENOENT would say that nothing has changed.
	if errors.Is(err, transfer.ErrDestinationExists) || errors.Is(err, object.ErrNotFound) {
		f.Logger.Error("another client has interrupted a rename, whose copies stay", "path", source, "destination", destination, "error", err)
		return syscall.EBUSY
	}
	return err
}

func (f *fileSystem) newMover() *transfer.Mover {
	return &transfer.Mover{
		Client: f.Client, RetryDelays: retryDelays, RequestTimeout: f.Timeout, AllowUnconditionalDelete: true,
		GetRetention: func(result *transfer.Result) object.Retention {
			if f.sampledStats.needsCopyAtRename(result.Source, result.Destination, time.Unix(result.SourceInfo.LastModified, 0), time.Now()) {
				return object.RetainMisordered
			}
			return object.RetainDefault
		},
	}
}

// moveDirectoryTimes keeps the times of renamed directories. Without the store's clock they advance to those of the copies,
// as on every other mount.
func (f *fileSystem) moveDirectoryTimes(source, destination object.Path, moved []*transfer.Result) {
	ctx, cancel := context.WithTimeout(context.Background(), min(f.Timeout, storeClockTimeout))
	defer cancel()
	renamedAt, _ := f.Client.ReadStoreClock(ctx, destination)
	f.directoryTimes.moveDirectory(source, destination, moved, renamedAt)
}

// listSettledSources returns the files under directory, and the versions of the commit markers among them. Only a
// listing that starts after a marker was seen has every file that the marker publishes.
func (f *fileSystem) listSettledSources(directory object.Path) (sources []object.Path, markers markerVersions, err error) {
	for listingCount := 1; ; listingCount++ {
		previous, syncedAt := markers, clock.Now()
		sources, markers, err = f.listSources(directory)
		if err != nil || maps.Equal(markers, previous) {
			return sources, markers, err
		}
		if listingCount == maxListingCount {
			return nil, nil, syscall.EBUSY
		}
		ctx, cancel := f.newRequestContext()
		mayKeepFingerprint := transfer.MayKeepFingerprint(ctx, f.Client, markers, syncedAt)
		cancel()
		if mayKeepFingerprint {
			time.Sleep(transfer.MarkerSettleTime)
		}
	}
}

func (f *fileSystem) listSources(directory object.Path) ([]object.Path, markerVersions, error) {
	ctx, cancel := f.newRequestContext()
	defer cancel()
	if err := f.Client.SyncPrefix(ctx, directory); err != nil {
		return nil, nil, err
	}
	sources, markers, order := f.paths.listUnstored(directory), markerVersions{}, transfer.NewMarkerOrder(f.Client)
	for entry, err := range f.Client.List(ctx, directory, client.ListOptions{}) {
		if err != nil {
			return nil, nil, err
		}
		path := object.NewPath(directory.Bucket(), entry.Key)
		if f.isTemporarySibling(path) {
			continue
		}
		sources = append(sources, path)
		if order.GetStage(path) > 0 {
			markers[path] = entry.Fingerprint
		}
		if len(sources) > maxRenamedObjects {
			return nil, nil, syscall.EXDEV
		}
	}
	return sources, markers, nil
}

// moveFiles moves objects together with their handles and locks. A source that another client overwrites after its copy
// counts as a new file, and stays. A commit marker must have its version in mover.ListedMarkers, unless this call stores it.
// unstored are the sources that can vanish, because they were new files whose writer can have been killed since.
func (f *fileSystem) moveFiles(mover *transfer.Mover, pairs []transfer.Pair, unstored []object.Path, callerID uint32) ([]*transfer.Result, error) {
	var sources, destinations []object.Path
	for _, pair := range pairs {
		sources, destinations = append(sources, pair.Source), append(destinations, pair.Destination)
	}
	locked, unlock := f.paths.lockAll(slices.Concat(sources, destinations)...)
	defer unlock()
	// The mover checks this too, but only after the open files are stored.
	if slices.ContainsFunc(sources, func(source object.Path) bool { return len(locked[source].listFilesLocked()) > 0 }) {
		if err := f.checkPathsAreMutable(sources...); err != nil {
			return nil, err
		}
	}
	if err := f.claimWALDestinations(pairs); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(renameParallelism)
	for _, pair := range pairs {
		if s := locked[pair.Source].file; s != nil && s.isDirty.Load() {
			delete(mover.ListedMarkers, pair.Source)
		}
		group.Go(func() error {
			f.preserveContentLocked(locked[pair.Destination])
			return f.storeSourceLocked(locked[pair.Source], callerID)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	pairs = slices.DeleteFunc(pairs, func(pair transfer.Pair) bool {
		s := locked[pair.Source].file
		return (s == nil || !s.base.Exists()) && slices.Contains(unstored, pair.Source) && f.isAbsent(pair.Source)
	})
	results, err := mover.Move(context.Background(), pairs)
	for _, result := range results {
		if err == nil || result.IsSourceDeleted {
			f.followMoveLocked(locked[result.Source], locked[result.Destination], result)
		}
	}
	if errors.Is(err, object.ErrVersionChanged) {
		return results, syscall.EBUSY
	}
	return results, err
}

// storeSourceLocked uploads a source that is open for writing: writers that rename before they close do not check the
// close.
func (f *fileSystem) storeSourceLocked(source *openPath, callerID uint32) error {
	for _, s := range source.listFilesLocked() {
		if err := f.storeForNonWriterLocked(s, callerID); err != nil {
			return err
		}
	}
	return nil
}

// followMoveLocked gives the handles and locks of source the path of destination, whose own are unlinked.
func (f *fileSystem) followMoveLocked(source, destination *openPath, result *transfer.Result) {
	copied := result.SourceInfo.Fingerprint
	for _, s := range source.listFilesLocked() {
		if s.base.ETag == copied.ETag {
			// A base that an equal rewrite has superseded stays distinct from the copy.
			needsCopy := s.needsExactBase() && s.base == copied
			s.base.ETag, s.hasExactBase = result.CopyETag, s.needsExactBase() && !needsCopy
			if needsCopy {
				if version, err := f.statFile(result.Destination); err == nil && version.ETag == result.CopyETag {
					s.base, s.hasExactBase = version, true
				}
			}
		}
	}
	source.renames.add(copied.ETag, result.CopyETag)
	f.nodes.unlink(nodeKey{result.Source, copied})
	f.nodes.recordKey(result.Destination)
	f.history.RecordWrite(result.Source, object.ETag{})
	f.history.RecordWrite(result.Destination, result.CopyETag)
	f.paths.moveLocked(destination, "")
	f.paths.moveLocked(source, result.Destination)
}
