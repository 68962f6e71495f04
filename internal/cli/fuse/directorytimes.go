package fuse

import (
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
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

// moveDirectory gives destination the time of source.
func (t *directoryTimes) moveDirectory(source, destination object.Path) {
	changedAt := t.getTime(source)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.changedAt.Set(destination.Hash(), changedAt.UnixNano())
}
