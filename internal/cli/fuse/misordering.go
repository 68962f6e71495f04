package fuse

import (
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// A sampled directory is reported as recent, and so as newer than its exactly dated siblings, even those that changed after all
// that the sample shows. Only its whole listing could tell their order. A rotation by time would delete such a sibling in its
// place, so those deletes keep a copy in the trash.

// misorderingTimeout is how long after its stats, or its previous delete, a program is taken to act on their order.
const misorderingTimeout = 15 * time.Minute

// statRecord has the time of a stat, and of the latest change that was known then, in Unix nanoseconds.
type statRecord struct{ statAt, changedAt int64 }

func (r statRecord) isRecent(now time.Time) bool {
	return r.statAt != 0 && now.Sub(time.Unix(0, r.statAt)) < misorderingTimeout
}

// mayFollow reports whether the change of r can be later than that of other. Last-Modified is in seconds, so changes within
// one second have no known order.
func (r statRecord) mayFollow(other statRecord) bool {
	return r.changedAt > other.changedAt-int64(time.Second)
}

// recordStat notes that a program gets the time of directory. Unless isExact, that time rests on a sample.
func (t *directoryTimes) recordStat(directory object.Path, isExact bool, now time.Time) {
	stat := statRecord{statAt: now.UnixNano()}
	t.update(directory, func(record *directoryTime) {
		stat.changedAt, record.exactStat = record.modifiedAt, statRecord{}
		if isExact {
			record.exactStat = stat
		}
	})
	t.markMisordered(directory, isExact, stat)
	if isExact {
		return
	}
	t.update(getParent(directory), func(parent *directoryTime) {
		if parent.sampledStat.isRecent(now) {
			stat.changedAt = min(stat.changedAt, parent.sampledStat.changedAt)
		}
		parent.sampledStat = stat
	})
}

// recordRemoval reports whether file, which dates from modifiedAt, or a directory above it can have seemed older than a sampled
// directory that it has followed.
func (t *directoryTimes) recordRemoval(file object.Path, modifiedAt, now time.Time) (isMisordered bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// The kernel caches the attributes of a file, so any file counts as just examined.
	child := directoryTime{exactStat: statRecord{now.UnixNano(), modifiedAt.UnixNano()}}
	for path, directory := file, getParent(file); directory != ""; path, directory = directory, getParent(directory) {
		parent := t.getLocked(directory)
		if child.exactStat.mayFollow(parent.sampledStat) && child.exactStat.isRecent(now) && parent.sampledStat.isRecent(now) {
			child.exactStat.statAt, parent.sampledStat.statAt = now.UnixNano(), now.UnixNano()
			t.byHash.Set(directory.Hash(), parent)
			if path != file {
				t.byHash.Set(path.Hash(), child)
			}
			return true
		}
		child = parent
	}
	return t.renewMarkLocked(file, now)
}
