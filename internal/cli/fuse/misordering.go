package fuse

import (
	"slices"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// The time of a sampled directory has no proven order with any file or directory outside it, and the mount cannot see which
// times a program compares, or when it acts on them. So a delete keeps a copy in the trash if the mount has reported such a time
// since the file was written, for any directory that does not contain the file. See journal/mount-lookups.md.

const (
	// misorderingSlack extends that to the files that are written just after the stat, as the rest of a checkpoint is.
	misorderingSlack = 15 * time.Minute
	// maxStoreClockLead is how far the store's clock is allowed to be ahead, where the Last-Modified of a copy is predicted.
	maxStoreClockLead = 5 * time.Minute
	// maxSampledStatCount bounds the directories that are told apart. Earlier ones count as containing no file.
	maxSampledStatCount = 16
)

type sampledStat struct {
	directory object.Path
	statAt    time.Time
}

// sampledStats has the last stat of each sampled directory. Its zero value is ready for use.
type sampledStats struct {
	mu sync.Mutex
	// recent is ordered by statAt.
	recent []sampledStat
	// evictedStatAt is the latest statAt that has left recent.
	evictedStatAt time.Time
}

func (s *sampledStats) record(directory object.Path, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent = slices.DeleteFunc(s.recent, func(stat sampledStat) bool { return stat.directory == directory })
	if s.recent = append(s.recent, sampledStat{directory, now}); len(s.recent) > maxSampledStatCount {
		s.evictedStatAt = s.recent[0].statAt
		s.recent = slices.Delete(s.recent, 0, 1)
	}
}

// needsCopy reports whether the delete of file, whose Last-Modified is modifiedAt, can follow from a wrong order.
func (s *sampledStats) needsCopy(file object.Path, modifiedAt time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	earliestStatAt := modifiedAt.Add(-misorderingSlack)
	return s.evictedStatAt.After(earliestStatAt) || slices.ContainsFunc(s.recent, func(stat sampledStat) bool {
		return stat.statAt.After(earliestStatAt) && !file.HasPrefix(stat.directory)
	})
}

// needsCopyAtRename reports whether the rename would take that protection from source. It gives the file a new Last-Modified.
func (s *sampledStats) needsCopyAtRename(source, destination object.Path, modifiedAt, now time.Time) bool {
	return s.needsCopy(source, modifiedAt) && !s.needsCopy(destination, now.Add(maxStoreClockLead))
}
