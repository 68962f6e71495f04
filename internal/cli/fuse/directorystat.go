package fuse

import (
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// maxComparedEntries limits the stat of a directory to one page of its listing.
	maxComparedEntries = object.StorePageSize - 1
	// maxDatedSubdirectories limits the further listings of a stat that finds other subdirectories.
	maxDatedSubdirectories = 64
	// overflowRecheckDelay keeps the stats of a dataset's directory from listing it all the time.
	overflowRecheckDelay = time.Minute
	// comparisonTimeout keeps the stat of a known directory available in a store outage.
	comparisonTimeout = 3 * time.Second
)

// readDirectoryTime returns the modification time for a stat of the directory nodeID by the thread callerID.
//
// A directory whose entries cannot be compared counts as just changed, so that no cleanup by age deletes it. For a thread
// that has it open, that time is the open's: tar fails if it changes meanwhile.
func (f *fileSystem) readDirectoryTime(directory object.Path, nodeID uint64, callerID uint32) time.Time {
	if f.compareEntries(directory) {
		return f.directoryTimes.getTime(directory)
	}
	modifiedAt := time.Now()
	for stream := range f.directories.all() {
		if stream.nodeID == nodeID && stream.openerID == callerID && stream.openedAt.Before(modifiedAt) {
			modifiedAt = stream.openedAt
		}
	}
	return modifiedAt
}

// compareEntries updates the time of directory from the cache's listing, and returns false if it cannot.
func (f *fileSystem) compareEntries(directory object.Path) bool {
	record := f.directoryTimes.get(directory)
	if time.Since(time.Unix(0, record.overflowedAt)) < overflowRecheckDelay && !f.Client.IsStrict() {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), min(f.Timeout, comparisonTimeout))
	defer cancel()
	listedAt, entryCount := time.Now(), 0
	var entries entrySummary
	var subdirectories []object.Path
	for entry, err := range f.Client.List(ctx, directory, client.ListOptions{Delimiter: "/"}) {
		if err != nil {
			return false
		}
		if entryCount++; entryCount > maxComparedEntries {
			f.directoryTimes.update(directory, func(record *directoryTime) {
				record.modifiedAt, record.overflowedAt = time.Now().UnixNano(), time.Now().UnixNano()
			})
			return false
		}
		nameHash := xxhash.Sum64String(entry.Key[len(directory.Key()):])
		if entry.IsPrefix() {
			entries.subdirectoryHash += nameHash
			subdirectories = append(subdirectories, object.NewPath(directory.Bucket(), entry.Key))
		} else {
			entries.fileHash += nameHash
			entries.newestAt = max(entries.newestAt, entry.LastModified*int64(time.Second))
		}
	}
	var subdirectoriesAt int64
	if record.entries == nil || record.entries.subdirectoryHash != entries.subdirectoryHash {
		subdirectoriesAt = f.dateSubdirectories(ctx, subdirectories)
	}
	f.directoryTimes.update(directory, func(record *directoryTime) { record.recordEntries(entries, subdirectoriesAt, listedAt) })
	return true
}

// dateSubdirectories returns a time at which all the subdirectories existed, in Unix nanoseconds. It is the present if they
// are too many or cannot be listed.
func (f *fileSystem) dateSubdirectories(ctx context.Context, subdirectories []object.Path) int64 {
	if len(subdirectories) > maxDatedSubdirectories {
		return time.Now().UnixNano()
	}
	var group errgroup.Group
	seconds := make([]int64, len(subdirectories)+1)
	for index, subdirectory := range subdirectories {
		group.Go(func() (err error) {
			seconds[index], err = f.readFirstKeyTime(ctx, subdirectory)
			return err
		})
	}
	if group.Wait() != nil {
		return time.Now().UnixNano()
	}
	return slices.Max(seconds) * int64(time.Second)
}

// readFirstKeyTime returns the Last-Modified of the first key under directory, or 0 if there is none. It sends the listings
// that the lookups of those directories send.
func (f *fileSystem) readFirstKeyTime(ctx context.Context, directory object.Path) (int64, error) {
	for entry, err := range f.Client.List(ctx, directory, client.ListOptions{Delimiter: "/", PageSize: 1}) {
		switch {
		case err != nil:
			return 0, err
		case entry.IsPrefix():
			return f.readFirstKeyTime(ctx, object.NewPath(directory.Bucket(), entry.Key))
		}
		return entry.LastModified, nil
	}
	return 0, nil
}
