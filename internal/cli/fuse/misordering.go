package fuse

import (
	"slices"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// The time of a sampled directory has no proven order with any file or directory outside it, and the mount cannot see which
// times a program compares, or when it acts on them. So a delete keeps a copy in the trash if the mount has reported such a time
// since the file was written, for any directory that does not contain the file. That time also lags behind its stat, and the
// directory can have changed in between. So its own files need a copy too if the mount has reported an exact time in that interval.
// See journal/mount-lookups.md.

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
	// reportedAt is the time that the stat has returned.
	reportedAt time.Time
	// hasSeemedOlder is set once an exact time lies after reportedAt, or after that of an earlier stat.
	hasSeemedOlder bool
}

// sampledStats has the last stat of each sampled directory. Its zero value is ready for use.
type sampledStats struct {
	mu sync.Mutex
	// recent is ordered by statAt.
	recent []sampledStat
	// evictedStatAt is the latest statAt that has left recent.
	evictedStatAt time.Time
	// latestExactAt is the latest exact time that the mount has reported.
	latestExactAt time.Time
}

func (s *sampledStats) record(directory object.Path, reportedAt, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	added := sampledStat{directory, now, reportedAt, s.latestExactAt.After(reportedAt)}
	if index := slices.IndexFunc(s.recent, func(stat sampledStat) bool { return stat.directory == directory }); index >= 0 {
		added.hasSeemedOlder = added.hasSeemedOlder || s.recent[index].hasSeemedOlder
		s.recent = slices.Delete(s.recent, index, index+1)
	}
	if s.recent = append(s.recent, added); len(s.recent) > maxSampledStatCount {
		s.evictedStatAt = s.recent[0].statAt
		s.recent = slices.Delete(s.recent, 0, 1)
	}
}

// recordExactTime notes that a program gets modifiedAt as the time of a file, or of a directory that is not sampled.
func (s *sampledStats) recordExactTime(path object.Path, modifiedAt time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if modifiedAt.After(s.latestExactAt) {
		s.latestExactAt = modifiedAt
	}
	for index, stat := range s.recent {
		if modifiedAt.After(stat.reportedAt) && !modifiedAt.After(stat.statAt) && !path.HasPrefix(stat.directory) {
			s.recent[index].hasSeemedOlder = true
		}
	}
}

// needsCopy reports whether the delete of file, whose Last-Modified is modifiedAt, can follow from a wrong order.
func (s *sampledStats) needsCopy(file object.Path, modifiedAt time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	earliestStatAt := modifiedAt.Add(-misorderingSlack)
	return s.evictedStatAt.After(earliestStatAt) || slices.ContainsFunc(s.recent, func(stat sampledStat) bool {
		return stat.statAt.After(earliestStatAt) && (stat.hasSeemedOlder || !file.HasPrefix(stat.directory))
	})
}

// needsCopyAtRename reports whether the rename would take that protection from source. It gives the file a new Last-Modified.
func (s *sampledStats) needsCopyAtRename(source, destination object.Path, modifiedAt, now time.Time) bool {
	return s.needsCopy(source, modifiedAt) && !s.needsCopy(destination, now.Add(maxStoreClockLead))
}
