package fuse

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// maxComparedEntries limits the stat of a directory to ten pages of its listing.
	maxComparedEntries = 10*object.StorePageSize - 1
	// maxDatedSubdirectories limits the further listings of a stat.
	maxDatedSubdirectories = 64
	// overflowRecheckDelay is how long the stats of a directory above maxComparedEntries read only its first page.
	overflowRecheckDelay = time.Minute
	// rootComparisonTimeout keeps the stat of the mount point available in a store outage.
	rootComparisonTimeout = 3 * time.Second
)

// readDirectoryTime returns the modification time for a stat of the directory nodeID by the thread callerID.
//
// A directory that can only be sampled gets a recent time, so that no cleanup by age deletes it. For a thread that has
// it open, that time is constant: tar fails if it changes meanwhile. A failed listing fails the stat, because any time could
// misplace the directory in a rotation. The root belongs to none.
func (f *fileSystem) readDirectoryTime(directory object.Path, nodeID uint64, callerID uint32) (time.Time, error) {
	timeout, isRoot := f.Timeout, nodeID == rootID
	if isRoot {
		timeout = min(timeout, rootComparisonTimeout)
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	isComplete, err := f.compareEntries(ctx, directory)
	if err != nil && !isRoot {
		return time.Time{}, err
	}
	if isComplete {
		modifiedAt := f.directoryTimes.getTime(directory)
		if !isRoot {
			f.sampledStats.recordExactTime(directory, modifiedAt)
		}
		return modifiedAt, nil
	}
	modifiedAt := f.directoryTimes.getRecentTime(directory)
	for stream := range f.directories.all() {
		if stream.nodeID == nodeID && stream.openerID == callerID {
			stream.reportedAt.CompareAndSwap(0, modifiedAt)
			modifiedAt = min(modifiedAt, stream.reportedAt.Load())
		}
	}
	if !isRoot {
		f.sampledStats.record(directory, time.Unix(0, modifiedAt), time.Now())
	}
	return time.Unix(0, modifiedAt), nil
}

// compareEntries updates the time of directory from the cache's listing. Unless isComplete, that time rests on a sample.
func (f *fileSystem) compareEntries(ctx context.Context, directory object.Path) (isComplete bool, err error) {
	record, listedAt := f.directoryTimes.get(directory), time.Now()
	maxEntryCount := maxComparedEntries
	if listedAt.Sub(time.Unix(0, record.overflowedAt)) < overflowRecheckDelay {
		maxEntryCount = object.StorePageSize - 1
	}
	entries, subdirectories, isComplete, err := f.summarizeEntries(ctx, directory, maxEntryCount)
	if err != nil {
		return false, err
	}
	// Equal names do not show that the subdirectories are those of the last stat.
	subdirectoriesAt, err := f.dateSubdirectories(ctx, subdirectories[:min(len(subdirectories), maxDatedSubdirectories)])
	hasDeniedSubdirectory := errors.Is(err, object.ErrAccessDenied)
	if err != nil && !hasDeniedSubdirectory {
		return false, err
	}
	entries.newestAt = max(entries.newestAt, subdirectoriesAt)
	f.directoryTimes.update(directory, func(record *directoryTime) {
		record.recordEntries(entries, listedAt)
		if !isComplete && maxEntryCount == maxComparedEntries {
			record.overflowedAt = time.Now().UnixNano()
		}
	})
	return isComplete && len(subdirectories) <= maxDatedSubdirectories && !hasDeniedSubdirectory, nil
}

// summarizeEntries reads the listing of directory. Above maxEntryCount entries, the hashes cover only the first page, so
// that they do not depend on maxEntryCount.
func (f *fileSystem) summarizeEntries(
	ctx context.Context, directory object.Path, maxEntryCount int,
) (entries entrySummary, subdirectories []object.Path, isComplete bool, _ error) {
	var firstPage entrySummary
	entryCount := 0
	// A new file is an entry from its creation, so its upload must not change the hash.
	isUnlisted := map[string]bool{}
	for _, path := range f.paths.listUnstored(directory) {
		if getParent(path) == directory {
			isUnlisted[string(path[len(directory):])] = true
		}
	}
	for entry, err := range listInternally(ctx, f.Client, directory, "/", object.StorePageSize) {
		if err != nil {
			return entrySummary{}, nil, false, err
		}
		if entryCount++; entryCount == object.StorePageSize {
			firstPage = entries
		}
		if entryCount > maxEntryCount {
			firstPage.newestAt = entries.newestAt
			return firstPage, subdirectories, false, nil
		}
		name := entry.Key[len(directory.Key()):]
		nameHash := xxhash.Sum64String(name)
		delete(isUnlisted, name)
		if entry.IsPrefix() {
			entries.subdirectoryHash += nameHash
			subdirectories = append(subdirectories, object.NewPath(directory.Bucket(), entry.Key))
		} else {
			entries.fileHash += nameHash
			if entry.LastModified*int64(time.Second) > entries.newestAt {
				writtenAt := f.directoryTimes.dateFile(object.NewPath(directory.Bucket(), entry.Key), entry.Fingerprint)
				entries.newestAt = max(entries.newestAt, writtenAt*int64(time.Second))
			}
		}
	}
	for name := range isUnlisted {
		entries.fileHash += xxhash.Sum64String(name)
	}
	return entries, subdirectories, true, nil
}

// dateSubdirectories returns a time at which all the subdirectories existed, in Unix nanoseconds.
func (f *fileSystem) dateSubdirectories(ctx context.Context, subdirectories []object.Path) (int64, error) {
	var group errgroup.Group
	seconds := make([]int64, len(subdirectories)+1)
	for index, subdirectory := range subdirectories {
		group.Go(func() (err error) {
			seconds[index], err = f.readFirstKeyTime(ctx, subdirectory)
			return err
		})
	}
	err := group.Wait()
	return slices.Max(seconds) * int64(time.Second), err
}

// readFirstKeyTime returns the Last-Modified of the key that dates directory, or 0 if there is none. While that key is unchanged,
// the directory has not been replaced. Its stat is cached, unlike the listing of a new directory.
func (f *fileSystem) readFirstKeyTime(ctx context.Context, directory object.Path) (int64, error) {
	if known := f.directoryTimes.getFirstKey(directory); known.version.Exists() {
		if version, _ := f.statFileContext(ctx, known.path); version == known.version {
			return f.directoryTimes.dateFile(known.path, version), nil
		}
	}
	found, err := f.findFirstKey(ctx, directory)
	if err == nil {
		f.directoryTimes.setFirstKey(directory, found)
	}
	return f.directoryTimes.dateFile(found.path, found.version), err
}

// findFirstKey returns a zero result for an empty directory.
func (f *fileSystem) findFirstKey(ctx context.Context, directory object.Path) (nodeKey, error) {
	for entry, err := range listInternally(ctx, f.Client, directory, "/", 1) {
		if err != nil {
			return nodeKey{}, err
		}
		path := object.NewPath(directory.Bucket(), entry.Key)
		if entry.IsPrefix() {
			return f.findFirstKey(ctx, path)
		}
		return nodeKey{path, entry.Fingerprint}, nil
	}
	return nodeKey{}, nil
}
