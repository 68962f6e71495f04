package fuse

import (
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// A rotation can also sort directories of different parents, as those of a pattern, or move its victim before it deletes that.
// So the stats of one depth that are close in time count as one sort, which marks the directories that it can have misordered.
// A mark follows a rename.

// sortDuration is the longest time between two stats of one sort.
const sortDuration = time.Minute

// sortedStat is the stat of a directory whose path has depth slashes.
type sortedStat struct {
	statRecord
	depth int
}

// sortTracker has the stats that a later one can be compared with. It is guarded by directoryTimes.mu.
type sortTracker struct {
	// sampledByDepth has the last sampled stat, and the earliest change among those of its sort.
	sampledByDepth map[int]statRecord
	// exactByHash has the unmarked directories, by the hash of their path.
	exactByHash map[uint64]sortedStat
}

func (r statRecord) isInSortOf(later statRecord) bool {
	return r.statAt != 0 && time.Duration(later.statAt-r.statAt) < sortDuration
}

// markMisordered compares the stat of directory with the earlier ones of its sort.
func (t *directoryTimes) markMisordered(directory object.Path, isExact bool, stat statRecord) {
	t.mu.Lock()
	defer t.mu.Unlock()
	mark := func(hash uint64) {
		record := t.byHash.Get(hash)
		record.misorderedAt = stat.statAt
		t.byHash.Set(hash, record)
		delete(t.sorts.exactByHash, hash)
	}
	depth := strings.Count(string(directory), "/")
	sampled := t.sorts.sampledByDepth[depth]
	if isExact {
		if len(t.sorts.exactByHash) >= directoryTimeCount {
			clear(t.sorts.exactByHash)
		}
		t.sorts.exactByHash[directory.Hash()] = sortedStat{stat, depth}
		if sampled.isInSortOf(stat) && stat.mayFollow(sampled) {
			mark(directory.Hash())
		}
		return
	}
	if sampled.isInSortOf(stat) {
		stat.changedAt = min(stat.changedAt, sampled.changedAt)
	}
	t.sorts.sampledByDepth[depth] = stat
	delete(t.sorts.exactByHash, directory.Hash())
	for hash, exact := range t.sorts.exactByHash {
		if !exact.isInSortOf(stat) {
			delete(t.sorts.exactByHash, hash)
		} else if exact.depth == depth && exact.mayFollow(stat) {
			mark(hash)
		}
	}
}

// renewMarkLocked reports whether a directory above file has a mark, which then lasts for the next delete.
func (t *directoryTimes) renewMarkLocked(file object.Path, now time.Time) bool {
	for directory := getParent(file); directory != ""; directory = getParent(directory) {
		if record := t.getLocked(directory); (statRecord{statAt: record.misorderedAt}).isRecent(now) {
			record.misorderedAt = now.UnixNano()
			t.byHash.Set(directory.Hash(), record)
			return true
		}
	}
	return false
}
