package fuse

import (
	"cmp"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
	"github.com/loxbridge/ringcache/internal/transfer"
)

// directoryTimeCount is the least number of recently used directories whose times the mount holds.
const directoryTimeCount = 1 << 16

// entrySummary is what one listing shows of a directory. The hashes are sums over the names.
type entrySummary struct {
	fileHash, subdirectoryHash uint64
	// newestAt is the latest Last-Modified, in Unix nanoseconds.
	newestAt int64
}

// directoryTime is the record of one directory. Its times are Unix nanoseconds.
type directoryTime struct {
	// modifiedAt is the latest known change, or 0.
	modifiedAt int64
	// entries are those at the last stat. They are nil before the first, and after a change by this mount.
	entries *entrySummary
	// listedAt is the start of the listing that found entries.
	listedAt int64
	// overflowedAt is when a stat last found more than maxComparedEntries entries.
	overflowedAt int64
	// hasDeniedSubdirectory is set if the mount may not list one of the subdirectories in entries.
	hasDeniedSubdirectory bool
}

// directoryTimes supplies the modification times of directories, which the store lacks. It outlives the kernel's inodes.
// A time advances only with a change, and to the time of that change where it is known: programs that keep their newest
// checkpoint sort by it, and tar fails if it changes.
type directoryTimes struct {
	// mountedAt is in Unix nanoseconds.
	mountedAt int64
	mu        sync.Mutex
	// byHash is indexed by the hash of the path.
	byHash *recentmap.Map[uint64, directoryTime]
	recent recentTimes
}

func newDirectoryTimes() *directoryTimes {
	return &directoryTimes{
		mountedAt: time.Now().Truncate(time.Second).UnixNano(), byHash: recentmap.New[uint64, directoryTime](directoryTimeCount),
	}
}

func (t *directoryTimes) get(directory object.Path) directoryTime {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.getLocked(directory)
}

func (t *directoryTimes) getLocked(directory object.Path) directoryTime {
	return t.byHash.Get(directory.Hash())
}

func (t *directoryTimes) update(directory object.Path, change func(*directoryTime)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	record := t.getLocked(directory)
	change(&record)
	t.byHash.Set(directory.Hash(), record)
}

// getTime returns the time of the last known change of directory. One that precedes the mount is raised to just before its
// start, since deletions can have followed it.
func (t *directoryTimes) getTime(directory object.Path) time.Time {
	return time.Unix(0, raiseTime(cmp.Or(t.get(directory).modifiedAt, t.mountedAt), t.mountedAt))
}

// getRecentTime is getTime for a directory that can have changed unnoticed at any time. It returns Unix nanoseconds.
func (t *directoryTimes) getRecentTime(directory object.Path) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.recent.assignTime(cmp.Or(t.getLocked(directory).modifiedAt, t.mountedAt), time.Now().UnixNano())
}

// recordChange notes that this mount has created the directories, or has added or removed their entries.
func (t *directoryTimes) recordChange(directories ...object.Path) {
	for _, directory := range directories {
		t.update(directory, func(record *directoryTime) { record.modifiedAt, record.entries = time.Now().UnixNano(), nil })
	}
}

// recordEntries advances the time for what has changed since the last stat. subdirectoriesAt is a time at which all the
// subdirectories existed, or 0 if they are those of that stat.
//
// A deletion leaves no time, and counts as made just after that stat. The present would put a finished checkpoint after
// all that have followed it.
func (r *directoryTime) recordEntries(entries entrySummary, subdirectoriesAt int64, listedAt time.Time) {
	switch previous := r.entries; {
	case previous == nil:
		r.modifiedAt = max(r.modifiedAt, entries.newestAt, subdirectoriesAt)
	case entries.subdirectoryHash != previous.subdirectoryHash, entries.fileHash != previous.fileHash:
		r.modifiedAt = max(r.modifiedAt+1, r.listedAt, entries.newestAt, subdirectoriesAt)
	}
	r.entries, r.listedAt = &entries, listedAt.UnixNano()
}

// moveDirectory gives destination the record of source, and likewise for the directories of the moved keys.
func (t *directoryTimes) moveDirectory(source, destination object.Path, moved []transfer.Pair) {
	t.mu.Lock()
	defer t.mu.Unlock()
	records := map[object.Path]directoryTime{source: t.getLocked(source)}
	for _, pair := range moved {
		// The suffix makes a directory's own key count as a file in it.
		for directory := getParent(pair.Source + "_"); ; directory = getParent(directory) {
			if _, isRecorded := records[directory]; isRecorded {
				break
			}
			records[directory] = t.getLocked(directory)
		}
	}
	for directory, record := range records {
		t.byHash.Set((destination + directory[len(source):]).Hash(), record)
	}
}
