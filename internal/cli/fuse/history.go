package fuse

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
)

const (
	// readHistorySize is the least number of recent opens that the history holds.
	readHistorySize = 1 << 18
	// listingHistorySize is the least number of recently listed names that the history holds.
	listingHistorySize = 1 << 22
	// summaryCount is the number of intervals into which evicted records are merged.
	summaryCount = 1 << 16
	// maxComparisonAge is how long a listing that no read has followed counts as part of a copy, once another has shown
	// what it omitted. An incremental copy that finds nothing to do makes such a listing, and so does every program that
	// polls a directory.
	maxComparisonAge = 10 * time.Minute
	// maxStaleness is the assumed limit of the cluster's staleness bound. It applies only to evicted records.
	maxStaleness = 10 * time.Minute
	// maxClockSkew is the lead of the store's clock over this host's that the history tolerates. Its caller corrects for more.
	maxClockSkew = 2 * time.Second
	// maxPublicationDelay is how long after its upload a listing can still take a new file for an unstored one.
	maxPublicationDelay = time.Second
	// maxHintAge is how long a listing decides that a name is a directory rather than an object.
	maxHintAge = time.Minute
)

// readRecord is the version of a path that this mount has opened or written last. All times in this file are Unix
// nanoseconds, and 0 means never.
type readRecord struct {
	versionHash, directoryHash uint64
	// readAt is 0 for a write, and writtenAt for a read.
	readAt, writtenAt int64
	// lookupStartedAt is the start of a lookup that has returned the version to a read, or 0.
	lookupStartedAt int64
}

// omission has the latest start and the latest end of the listings without an entry, and the end of the next one.
type omission struct{ startedAt, omittedAt, shownAt int64 }

// directoryRecord is what the complete listings of a directory have shown.
type directoryRecord struct {
	// entries are the sorted hashEntry values of the last listing.
	entries []uint64
	// omissions covers those entries that an earlier listing lacked. It also has the start for each unlisted entry to which
	// startedAt does not apply.
	omissions               map[uint64]omission
	firstListedAt, listedAt int64
	// copiedAt is the last open of a file under the directory, at any depth, or its last listing that was empty.
	copiedAt int64
	// startedAt is the latest start of a listing. If listings overlap, it is not that of the last.
	startedAt int64
}

func (r *directoryRecord) getWeight() int { return 16 + len(r.entries) + 7*len(r.omissions) }

// getOmission returns the last omission of entry. If the last listing lacks entry, it counts as shown at now.
func (r *directoryRecord) getOmission(entry uint64, now time.Time) omission {
	if _, isListed := slices.BinarySearch(r.entries, entry); isListed {
		return r.omissions[entry]
	}
	last, hasOwnStart := r.omissions[entry]
	if !hasOwnStart {
		last.startedAt = r.startedAt
	}
	return omission{last.startedAt, r.listedAt, now.UnixNano()}
}

// mergeLaterStart keeps the starts of previous, which has a listing that began after the one of r and ended before it.
func (r *directoryRecord) mergeLaterStart(previous *directoryRecord) {
	// The listing that began last may have shown these entries, so its start does not apply to them.
	for _, entry := range slices.AppendSeq(slices.Clone(previous.entries), maps.Keys(previous.omissions)) {
		if _, isListed := slices.BinarySearch(r.entries, entry); !isListed {
			r.omissions[entry] = omission{startedAt: max(r.startedAt, previous.omissions[entry].startedAt)}
		}
	}
	r.startedAt = previous.startedAt
}

// hashEntry identifies a version of a file, or a directory, whose path ends in a slash.
func hashEntry(path object.Path, etag object.ETag) uint64 {
	if strings.HasSuffix(string(path), "/") {
		return path.Hash()
	}
	return object.HashVersion(path, etag)
}

// interval covers the times of evicted records.
type interval struct{ first, last int64 }

func (i *interval) extend(first, last int64) {
	if i.first == 0 || first < i.first {
		i.first = first
	}
	i.last = max(i.last, last)
}

// readHistory remembers what this mount has shown, so that a move to another file system, which copies and then
// removes, cannot remove a direct write that the copy has missed and the cache has discovered since.
type readHistory struct {
	mu          sync.Mutex
	reads       *recentmap.Map[uint64, readRecord]
	directories *recentmap.Map[uint64, *directoryRecord]
	// The summaries are indexed by the hash of a directory. A collision can only cause a needless refusal.
	evictedReads, evictedListings [summaryCount]interval
}

func newReadHistory(readCount, listedNameCount int) *readHistory {
	h := &readHistory{
		reads:       recentmap.New[uint64, readRecord](readCount),
		directories: recentmap.NewWeighted[uint64](listedNameCount, (*directoryRecord).getWeight),
	}
	h.reads.OnEvict = func(_ uint64, read readRecord) {
		if read.readAt != 0 {
			h.evictedReads[read.directoryHash%summaryCount].extend(read.readAt, read.readAt)
		}
	}
	h.directories.OnEvict = func(directoryHash uint64, record *directoryRecord) {
		h.evictedListings[directoryHash%summaryCount].extend(record.firstListedAt, record.listedAt)
	}
	return h
}

// getParent returns the directory that contains a file or directory. That of a bucket is empty.
func getParent(path object.Path) object.Path {
	return path[:strings.LastIndexByte(string(path[:len(path)-1]), '/')+1]
}

func (h *readHistory) recordRead(path object.Path, etag object.ETag, lookupStartedAt int64, now time.Time) {
	if path == "" { // unlinked
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.reads.Set(path.Hash(), readRecord{object.HashVersion(path, etag), getParent(path).Hash(), now.UnixNano(), 0, lookupStartedAt})
	for directory := getParent(path); directory != ""; directory = getParent(directory) {
		if record := h.directories.Get(directory.Hash()); record != nil {
			record.copiedAt = now.UnixNano()
		}
	}
}

// recordWrite exempts a version that this mount has stored from isUncopied, until a later listing omits it. With the zero
// etag, it records a removal.
func (h *readHistory) recordWrite(path object.Path, etag object.ETag) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.reads.Set(path.Hash(), readRecord{versionHash: object.HashVersion(path, etag), writtenAt: time.Now().UnixNano()})
}

// recordListing takes the hashEntry values of a complete listing that has taken duration, and ended at now.
func (h *readHistory) recordListing(directory object.Path, entries []uint64, duration time.Duration, now time.Time) {
	slices.Sort(entries)
	record := &directoryRecord{
		entries: entries, firstListedAt: now.UnixNano(), listedAt: now.UnixNano(), startedAt: now.Add(-duration).UnixNano(),
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if previous := h.directories.Get(directory.Hash()); previous != nil {
		record.firstListedAt, record.copiedAt = previous.firstListedAt, previous.copiedAt
		record.omissions = map[uint64]omission{}
		for _, entry := range entries {
			if last := previous.getOmission(entry, now); last.omittedAt != 0 {
				record.omissions[entry] = last
			}
		}
		if previous.startedAt > record.startedAt {
			record.mergeLaterStart(previous)
		}
	}
	if len(entries) == 0 {
		record.copiedAt = record.listedAt
	}
	h.directories.Set(directory.Hash(), record)
}

// isListedDirectory reports whether a recent listing of its parent had directory, and no object of the same name.
func (h *readHistory) isListedDirectory(directory object.Path) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	record := h.directories.Get(getParent(directory).Hash())
	if record == nil || time.Since(time.Unix(0, record.listedAt)) > maxHintAge {
		return false
	}
	_, isListed := slices.BinarySearch(record.entries, directory.Hash())
	return isListed
}

// getOmissionStart returns the latest start of a listing without that version of path, or of the lookup for an open of
// another version, or the zero time.
func (h *readHistory) getOmissionStart(path object.Path, etag object.ETag) (startedAt time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	entry := object.HashVersion(path, etag)
	if read := h.reads.Get(path.Hash()); read.versionHash != entry && read.lookupStartedAt != 0 {
		startedAt = time.Unix(0, read.lookupStartedAt)
	}
	for directory := getParent(path); directory != ""; entry, directory = directory.Hash(), getParent(directory) {
		if record := h.directories.Get(directory.Hash()); record != nil {
			last := record.getOmission(entry, time.Now())
			if start := time.Unix(0, last.startedAt); last.omittedAt != 0 && start.After(startedAt) {
				startedAt = start
			}
		}
	}
	return startedAt
}

// isUncopied reports whether an open or a listing may have missed version when the store held it already, and this
// mount has not opened version since.
func (h *readHistory) isUncopied(path object.Path, version object.Fingerprint, now time.Time) bool {
	omissionStart := h.getOmissionStart(path, version.ETag)
	h.mu.Lock()
	defer h.mu.Unlock()
	entry, read := object.HashVersion(path, version.ETag), h.reads.Get(path.Hash())
	var openedAt int64
	if read.versionHash == entry {
		if read.readAt == 0 && omissionStart.Before(time.Unix(0, read.writtenAt).Add(maxPublicationDelay)) {
			return false
		}
		openedAt = read.readAt
	}
	storedAt := time.Unix(version.LastModified, 0).Add(-maxClockSkew).UnixNano()
	mayHaveMissed := func(shownAt int64) bool { return shownAt > openedAt && shownAt >= storedAt }
	mayHaveMissedAny := func(evicted interval) bool {
		return mayHaveMissed(evicted.last) && storedAt >= evicted.first-int64(maxStaleness)
	}
	if mayHaveMissed(read.readAt) || mayHaveMissedAny(h.evictedReads[getParent(path).Hash()%summaryCount]) {
		return true
	}
	for directory := getParent(path); directory != ""; directory = getParent(directory) {
		directoryHash := directory.Hash()
		if mayHaveMissedAny(h.evictedListings[directoryHash%summaryCount]) {
			return true
		}
		if record := h.directories.Get(directoryHash); record != nil {
			last := record.getOmission(entry, now)
			if mayHaveMissed(last.omittedAt) && (record.copiedAt >= storedAt || now.Sub(time.Unix(0, last.shownAt)) < maxComparisonAge) {
				return true
			}
		}
		entry = directoryHash
	}
	return false
}
