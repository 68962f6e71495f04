package readguard

import (
	"context"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
)

// A client can take the size of a file from a listing, and compute its ranges without a HEAD. Its last range then ends at
// that size. Only the endpoint has these records, in a table of their own, so that a long listing evicts no read.

// listedVersion is what the latest listing served one client of one path. It is a readhistory.Record with the size in place of
// the attributes. The zero value is no record.
type listedVersion struct {
	VersionHash           uint64
	Size                  int64
	RequestedAt, ServedAt readhistory.Time
}

// unknownSize replaces the Size of a listedVersion once its client has written the path.
const unknownSize = -1

func (l listedVersion) toRecord() readhistory.Record {
	return readhistory.Record{VersionHash: l.VersionHash, RequestedAt: l.RequestedAt, ServedAt: l.ServedAt}
}

// listingTable is a set-associative cache without pointers. The oldest record of a set is evicted first, and none
// expires, because a scan or a recursive move uses its listing for as long as it runs.
type listingTable []listingSet

type listingSet struct {
	mutex     sync.Mutex
	nextIndex int
	keys      [recordsPerSet]uint64
	versions  [recordsPerSet]listedVersion
}

func newListingTable(memoryLimit int64) listingTable {
	return make(listingTable, max(memoryLimit/int64(unsafe.Sizeof(listingSet{})), 1))
}

// lockSet returns the set and the key of clientHash and path. The caller unlocks the set.
func (t listingTable) lockSet(clientHash uint64, path object.Path) (s *listingSet, key uint64) {
	key = combineHashes(clientHash, path.Hash())
	s = &t[getSetIndex(key, len(t))]
	s.mutex.Lock()
	return s, key
}

func (t listingTable) get(clientHash uint64, path object.Path) listedVersion {
	s, key := t.lockSet(clientHash, path)
	defer s.mutex.Unlock()
	index := slices.Index(s.keys[:], key)
	if index < 0 {
		return listedVersion{}
	}
	return s.versions[index]
}

func (t listingTable) set(clientHash uint64, path object.Path, listed listedVersion) (replaced listedVersion) {
	s, key := t.lockSet(clientHash, path)
	defer s.mutex.Unlock()
	index := slices.Index(s.keys[:], key)
	if index < 0 {
		index, s.nextIndex = s.nextIndex, (s.nextIndex+1)%recordsPerSet
	} else {
		replaced = s.versions[index]
	}
	s.keys[index], s.versions[index] = key, listed
	return replaced
}

// forgetSize keeps the rest of the record, which the check of a delete needs.
func (t listingTable) forgetSize(clientHash uint64, path object.Path) {
	s, key := t.lockSet(clientHash, path)
	defer s.mutex.Unlock()
	if index := slices.Index(s.keys[:], key); index >= 0 {
		s.versions[index].Size = unknownSize
	}
}

// hashOtherProcesses returns the client hash under which an outdated size is kept after a new listing. Several processes
// can count as one client, and the others still have that size.
func hashOtherProcesses(clientHash uint64) uint64 { return ^clientHash }

// isBlockBoundary reports whether a client that has the current size is likely to end a range at offset too.
func isBlockBoundary(offset int64) bool { return offset%1024 == 0 || offset%1000 == 0 }

// findSize returns the record of a listing that has served size to the client, or the zero value. It needs request.listed.
func (t listingTable) findSize(request *Request, size int64) listedVersion {
	if request.listed.ServedAt == 0 || request.listed.Size == size {
		return request.listed
	}
	earlier := t.get(hashOtherProcesses(request.ClientHash), request.Path)
	if earlier.Size != size || readhistory.ToTime(request.Now) > earlier.ServedAt.Add(retention) {
		return listedVersion{}
	}
	return earlier
}

// RecordListing records that page, the answer to listing, is about to be sent. request.Path is its prefix.
func (g *Guard) RecordListing(request *Request, listing *object.ListRequest, page *object.ListPage) {
	if g == nil {
		return
	}
	requestedAt, servedAt := readhistory.ToTime(request.ReceivedAt), readhistory.ToTime(request.Now)
	cursor, _ := listing.ParseCursor() // The cache has accepted it.
	query := object.Query{Prefix: listing.Prefix.Clone(), Delimiter: strings.Clone(listing.Delimiter)}
	served := &readhistory.Page{Section: object.Section{Query: query, Start: cursor.After}, RequestedAt: requestedAt, ServedAt: servedAt}
	hashes := make([]uint32, 0, page.Count)
	bucketRoot := append(append(make([]byte, 0, 256), request.Path.Bucket()...), '/')
	var entry object.Entry
	for rest, ok := page.Entries.DecodeFirst(&entry); ok; rest, ok = rest.DecodeFirst(&entry) {
		text := append(bucketRoot, entry.Key...)
		path := object.Path(unsafe.String(&text[0], len(text))) // It is only hashed.
		versionHash := object.HashVersion(path, entry.ETag)
		hashes = append(hashes, uint32(versionHash))
		if entry.IsPrefix() {
			continue
		}
		listed := listedVersion{versionHash, entry.Size, requestedAt, servedAt}
		replaced := g.listings.set(request.ClientHash, path, listed)
		if replaced.Size != listed.Size && replaced.Size != unknownSize && mayFollowWrite(replaced.ServedAt, &entry.Fingerprint) && !isBlockBoundary(replaced.Size) {
			g.listings.set(hashOtherProcesses(request.ClientHash), path, replaced)
		}
	}
	if page.NextToken != "" {
		next, _ := (&object.ListRequest{Token: page.NextToken}).ParseCursor() // The cache has issued it.
		if served.Section.End = next.After; next.After == "" {                // The page covers no name.
			return
		}
	}
	g.pages.Add(request.ClientHash, served, hashes, page.Entries)
}

// checkListedSize returns ErrObjectChanged if selected, a range of current, ends at another size that the client's latest
// listing has served, or an earlier one that was outdated. The refusal has no time limit, because a client that repeats the
// range still has that size.
func (g *Guard) checkListedSize(ctx context.Context, request *Request, selected object.Range, current *object.Fingerprint) error {
	end := selected.Offset + selected.Length
	if selected.IsSuffix || selected.Length <= 0 || end == current.Size {
		return nil
	}
	listed := g.listings.findSize(request, end)
	isLatest := listed.ServedAt != 0 && listed == request.listed
	if !isLatest && !mayFollowWrite(listed.ServedAt, current) {
		return nil
	}
	versionHash := object.HashVersion(request.Path, current.ETag)
	if served := g.table.get(request); served.VersionHash == versionHash && served.hasSize && served.ServedAt > listed.ServedAt {
		return nil // A HEAD has served the current size.
	}
	if err := g.cluster.Sync(ctx, request.Path); err != nil { // The client's next listing must have current.
		return err
	}
	if !isLatest && readhistory.WasReplaced(ctx, g.cluster, request.Path, new(listed.toRecord()), current.ETag) {
		return nil
	}
	return ErrObjectChanged.Withf("the range ends at the listed size %d, but the object has changed in the store and has %d bytes; "+
		"list it again, or send a HEAD", listed.Size, current.Size)
}
