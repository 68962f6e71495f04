package fuse

import (
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
	"github.com/loxbridge/ringcache/internal/transfer"
)

// directoryTimeCount is the least number of recently changed directories whose times the mount holds.
const directoryTimeCount = 1 << 16

// directoryTimes supplies the modification times of directories, which the store lacks. It outlives the kernel's inodes.
// A time advances only with a change: programs that keep their newest checkpoint sort by it, and tar fails if it changes.
type directoryTimes struct {
	mountedAt time.Time
	mu        sync.Mutex
	// changedAt maps the hash of a path to Unix nanoseconds.
	changedAt *recentmap.Map[uint64, int64]
}

func newDirectoryTimes() *directoryTimes {
	return &directoryTimes{mountedAt: time.Now().Truncate(time.Second), changedAt: recentmap.New[uint64, int64](directoryTimeCount)}
}

// recordChange notes that this mount has created the directories, or has added or removed their entries.
func (t *directoryTimes) recordChange(directories ...object.Path) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, directory := range directories {
		t.changedAt.Set(directory.Hash(), time.Now().UnixNano())
	}
}

// getTime returns the time of the last recorded change of directory, or else the start of the mount.
func (t *directoryTimes) getTime(directory object.Path) time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	if changedAt := t.changedAt.Get(directory.Hash()); changedAt != 0 {
		return time.Unix(0, changedAt)
	}
	return t.mountedAt
}

// moveDirectory gives destination the time of source, and likewise for the directories of the moved keys.
func (t *directoryTimes) moveDirectory(source, destination object.Path, moved []transfer.Pair) {
	times := map[object.Path]time.Time{source: t.getTime(source)}
	for _, pair := range moved {
		// The suffix makes a directory's own key count as a file in it.
		for directory := getParent(pair.Source + "_"); times[directory].IsZero(); directory = getParent(directory) {
			times[directory] = t.getTime(directory)
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for directory, changedAt := range times {
		t.changedAt.Set((destination + directory[len(source):]).Hash(), changedAt.UnixNano())
	}
}
