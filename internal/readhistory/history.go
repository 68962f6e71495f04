package readhistory

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
)

const (
	// historyPathCount is the least number of recent paths, and of listed directories, that a History holds.
	historyPathCount = 1 << 18
	// historyListingBytes holds about 16 million listed names, or 250,000 small directories.
	historyListingBytes = 64 << 20
	// maxComparisonAge is how long a listing that no read has followed counts as part of a copy, once another has served
	// what it omitted. An incremental copy that finds nothing to do makes such a listing, and so does every program that
	// polls a directory.
	maxComparisonAge = 10 * time.Minute
	// maxPublicationDelay is how long after its upload a mount's listing can still take a new file for an unstored one.
	maxPublicationDelay = time.Second
)

// pathRecord is the client's last read or write of a path.
type pathRecord struct {
	Record
	isWrite bool
}

// History has the records of one client: a mount, or the processes of a sidecar. Its records do not expire, because a move
// can copy for hours before it deletes. It is safe for concurrent use.
type History struct {
	listings         *Listings
	maxComparisonAge time.Duration

	mutex sync.Mutex
	// Both maps are indexed by the hash of a path.
	paths *recentmap.Map[uint64, pathRecord]
	// copiedAt has, for a listed directory, the last read of a file under it at any depth, or its last empty listing.
	copiedAt    *recentmap.Map[uint64, Time]
	hasListings bool
}

// New returns an empty History.
func New() *History {
	return &History{
		listings:         NewListings(historyListingBytes, 0),
		maxComparisonAge: maxComparisonAge,
		paths:            recentmap.New[uint64, pathRecord](historyPathCount),
		copiedAt:         recentmap.New[uint64, Time](historyPathCount),
	}
}

// RecordRead follows a read of the version with etag. requestedAt is the start of the lookup that returned that version, or 0.
// It ignores the empty path, which an unlinked file has.
func (h *History) RecordRead(path object.Path, etag object.ETag, requestedAt Time) {
	if path == "" {
		return
	}
	read := Record{VersionHash: object.HashVersion(path, etag), RequestedAt: requestedAt, ServedAt: Now()}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if requestedAt == 0 { // The caller has named the version, as it does for a file that a batch had no room for.
		if previous := h.paths.Get(path.Hash()); previous.VersionHash == read.VersionHash {
			read.RequestedAt = previous.RequestedAt
		}
	}
	h.paths.Set(path.Hash(), pathRecord{Record: read})
	if !h.hasListings {
		return
	}
	for directory := range iterateDirectories(path) {
		if _, isListed := h.copiedAt.Lookup(directory.Hash()); isListed {
			h.copiedAt.Set(directory.Hash(), read.ServedAt)
		}
	}
}

// RecordWrite follows a mutation that has acted on the store's version of path. etag is that of the version which it has
// written, or zero.
func (h *History) RecordWrite(path object.Path, etag object.ETag) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// Without listings, a write only ends a read. Its record would evict those of other reads.
	if _, isRecorded := h.paths.Lookup(path.Hash()); isRecorded || h.hasListings {
		h.paths.Set(path.Hash(), pathRecord{Record{VersionHash: object.HashVersion(path, etag), ServedAt: Now()}, true})
	}
}

// RecordListing follows a complete listing of directory with the delimiter "/". hashes has the HashEntry value of each entry.
func (h *History) RecordListing(directory object.Path, hashes []uint32, requestedAt Time) {
	page := &Page{Section: object.Section{Query: object.Query{Prefix: directory, Delimiter: "/"}}, RequestedAt: requestedAt, ServedAt: Now()}
	h.listings.Add(0, page, hashes, nil)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	copiedAt := h.copiedAt.Get(directory.Hash())
	if len(hashes) == 0 {
		copiedAt = page.ServedAt
	}
	h.copiedAt.Set(directory.Hash(), copiedAt)
	h.hasListings = true
}

// CheckDelete returns the verdict on a delete of any version of path.
func (h *History) CheckDelete(ctx context.Context, cluster Cluster, path object.Path) (Verdict, error) {
	return h.CheckDeleteOfVersion(ctx, cluster, path, object.ETag{})
}

// CheckDeleteOfVersion is CheckDelete for a delete with a condition on etag. It takes no request if all records agree with that.
func (h *History) CheckDeleteOfVersion(ctx context.Context, cluster Cluster, path object.Path, etag object.ETag) (Verdict, error) {
	// The records must not be later than the HEAD, or they could be of a later version.
	h.mutex.Lock()
	last := h.paths.Get(path.Hash())
	h.mutex.Unlock()
	pages := h.listings.Find(0, path)
	if read, omissions := findEvidence(&last, pages, path, etag); read.ServedAt == 0 && len(omissions) == 0 {
		return Admit, nil
	}
	current, err := FetchVersion(ctx, cluster, path)
	if err != nil {
		return Refuse, err
	}
	read, omissions := findEvidence(&last, pages, path, current.ETag)
	h.mutex.Lock()
	for index := range omissions {
		omission := &omissions[index]
		isRecent := omission.RevealedAt == 0 || omission.RevealedAt.GetAge() < h.maxComparisonAge
		omission.CanRefuse = isRecent || current.MayPrecede(h.copiedAt.Get(omission.Prefix.Hash()))
	}
	h.mutex.Unlock()
	verdict, err := CheckRead(ctx, cluster, &read, &current, wasWrittenSince)
	if verdict == Refuse {
		return verdict, err
	}
	return max(verdict, CheckOmissions(ctx, cluster, omissions, &current)), nil
}

// findEvidence returns last if it is a read of another version than that with etag, and the omissions of that version since
// the client has last read or written it.
func findEvidence(last *pathRecord, pages Pages, path object.Path, etag object.ETag) (read Record, omissions []Omission) {
	versionHash := object.HashVersion(path, etag)
	omissions = pages.FindOmissions(path, versionHash)
	switch {
	case last.VersionHash == versionHash && last.isWrite:
		omissions = slices.DeleteFunc(omissions, func(o Omission) bool { return o.RequestedAt < last.ServedAt.Add(maxPublicationDelay) })
	case last.VersionHash == versionHash:
		omissions = slices.DeleteFunc(omissions, func(o Omission) bool { return o.ServedAt <= last.ServedAt })
	case !last.isWrite:
		read = last.Record
	}
	return read, omissions
}
