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
	// newestAt is the latest Last-Modified of a file or of the first key of a subdirectory, in Unix nanoseconds.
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
	// renamedAt is the store's time after this mount's rename of the directory, whose copies are no change of it, or 0.
	renamedAt int64
}

// ownOverwrite is this mount's last upload of a file that it already showed, which is no change of its directory.
type ownOverwrite struct {
	// etag is zero during the upload, when any version can be its result.
	etag object.ETag
	// writtenAt is the end of the upload, and then the Last-Modified that the mount has seen with etag. A later version is another
	// client's. replacedAt dates the file for its directory. Both are Unix seconds.
	writtenAt, replacedAt int64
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
	// firstKeyByHash has the key that dates each subdirectory for its parent.
	firstKeyByHash *recentmap.Map[uint64, nodeKey]
	// overwriteByHash is indexed by the hash of a file's path.
	overwriteByHash *recentmap.Map[uint64, ownOverwrite]
	recent          recentTimes
}

func newDirectoryTimes() *directoryTimes {
	return &directoryTimes{
		mountedAt: time.Now().Truncate(time.Second).UnixNano(), byHash: recentmap.New[uint64, directoryTime](directoryTimeCount),
		firstKeyByHash: recentmap.New[uint64, nodeKey](directoryTimeCount), overwriteByHash: recentmap.New[uint64, ownOverwrite](directoryTimeCount),
	}
}

// beginOverwrite precedes an upload that replaces base, or else stores a file that was created on this mount at createdAt, in Unix
// seconds, unless that is 0. finish takes the new ETag, which is zero after a failure.
func (t *directoryTimes) beginOverwrite(path object.Path, base object.Fingerprint, createdAt int64) (finish func(object.ETag)) {
	if !base.Exists() && createdAt == 0 {
		return func(object.ETag) {}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	previous, hasPrevious := t.overwriteByHash.Lookup(path.Hash())
	replacedAt := base.LastModified
	if !base.Exists() {
		replacedAt = createdAt
	} else if hasPrevious && previous.etag == base.ETag { // After an upload, base has a time of the local clock.
		replacedAt = previous.replacedAt
	}
	t.overwriteByHash.Set(path.Hash(), ownOverwrite{replacedAt: replacedAt})
	return func(etag object.ETag) {
		t.mu.Lock()
		defer t.mu.Unlock()
		switch {
		case !etag.IsZero() && !base.Exists() && time.Now().Unix() == createdAt: // Most new files need no record.
			t.overwriteByHash.Delete(path.Hash())
		case !etag.IsZero():
			t.overwriteByHash.Set(path.Hash(), ownOverwrite{etag: etag, writtenAt: time.Now().Unix(), replacedAt: replacedAt})
		case hasPrevious:
			t.overwriteByHash.Set(path.Hash(), previous)
		default:
			t.overwriteByHash.Delete(path.Hash())
		}
	}
}

// dateFile returns the Last-Modified of version, or, if this mount has uploaded it, the file's time before those uploads.
func (t *directoryTimes) dateFile(path object.Path, version object.Fingerprint) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.dateFileLocked(path, version)
}

func (t *directoryTimes) dateFileLocked(path object.Path, version object.Fingerprint) int64 {
	overwrite, isOwn := t.overwriteByHash.Lookup(path.Hash())
	if isOwn && !overwrite.etag.IsZero() {
		isOwn = overwrite.etag == version.ETag && version.LastModified <= overwrite.writtenAt
		if isOwn {
			overwrite.writtenAt = version.LastModified
			t.overwriteByHash.Set(path.Hash(), overwrite)
		}
	}
	if isOwn {
		return min(overwrite.replacedAt, version.LastModified)
	}
	return version.LastModified
}

func (t *directoryTimes) getFirstKey(directory object.Path) nodeKey {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.firstKeyByHash.Get(directory.Hash())
}

func (t *directoryTimes) setFirstKey(directory object.Path, key nodeKey) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.firstKeyByHash.Set(directory.Hash(), key)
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

// getTime returns the time of the last known change of directory.
func (t *directoryTimes) getTime(directory object.Path) time.Time {
	return time.Unix(0, cmp.Or(t.get(directory).modifiedAt, t.mountedAt))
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

// recordEntries advances the time to that of the newest entry, and for names that have changed since the last stat.
//
// A deletion leaves no time, and counts as made just after that stat. The present would put a finished checkpoint after
// all that have followed it.
func (r *directoryTime) recordEntries(entries entrySummary, listedAt time.Time) {
	if r.entries != nil && (entries.subdirectoryHash != r.entries.subdirectoryHash || entries.fileHash != r.entries.fileHash) {
		r.modifiedAt = max(r.modifiedAt+1, r.listedAt)
	}
	r.recordWrite(entries.newestAt)
	r.entries, r.listedAt = &entries, listedAt.UnixNano()
}

// recordWrite advances the time to the Last-Modified of an entry. The store cannot tell an overwrite from a replacement.
func (r *directoryTime) recordWrite(writtenAt int64) {
	if writtenAt > r.renamedAt {
		r.modifiedAt = max(r.modifiedAt, writtenAt)
	}
}

// moveDirectory gives destination the time that a stat of source would have returned before the rename, and likewise for
// its subdirectories. moved is sorted by source. renamedAt is a time of the store's clock after the last copy.
func (t *directoryTimes) moveDirectory(source, destination object.Path, moved []*transfer.Result, renamedAt time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	records := map[object.Path]directoryTime{source: t.getLocked(source)}
	for _, result := range moved {
		// The suffix makes a directory's own key count as a file in it. The first key of a directory also dates its parent.
		for directory, isFirstKey := result.Source+"_", true; isFirstKey; {
			directory = getParent(directory)
			record, isRecorded := records[directory]
			if isFirstKey = !isRecorded; isFirstKey {
				record = t.getLocked(directory)
			}
			record.recordWrite(t.dateFileLocked(result.Source, result.SourceInfo.Fingerprint) * int64(time.Second))
			records[directory] = record
		}
	}
	for directory, record := range records {
		record.renamedAt = renamedAt.UnixNano()
		t.byHash.Set((destination + directory[len(source):]).Hash(), record)
	}
}
