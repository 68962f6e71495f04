package readguard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// A client that moves a directory lists it once to copy and again to delete. If only the first listing is outdated, it deletes
// files that it has not copied. So an endpoint remembers what each page had, and thereby what it omitted.

var errOmittedVersion = ErrObjectChanged.Withf("an earlier listing of this client can have omitted this version, which may be a direct write, " +
	"and the client has neither read nor copied it; do that first, or send If-Match: * to delete any version")

// getMaxWrittenAt allows for a PUT of at least minSlowPutSize bytes at minUploadRate bytes a second. A smaller one gets no
// allowance, so that most files can be deleted after the staleness bound.
const minSlowPutSize, minUploadRate = 16 << 20, 1_000_000

// getMaxWrittenAt returns when version can have become visible, by the store's clock. The Last-Modified of a multipart upload
// is its start, and so can that of a PUT be.
func getMaxWrittenAt(version *object.Fingerprint) timestamp {
	writtenAt := timestamp(version.LastModified+1) * timestamp(time.Second)
	if !version.ETag.IsSinglePart() {
		writtenAt += timestamp(retention)
	} else if version.Size >= minSlowPutSize {
		writtenAt += timestamp(min(version.Size/minUploadRate, int64(retention/time.Second))) * timestamp(time.Second)
	}
	return writtenAt
}

// canEvictedPageOmit reports whether a recent page of evicted can have missed a write that ended by maxWrittenAt. No listing
// misses one that is older than the staleness bound.
func (g *Guard) canEvictedPageOmit(ctx context.Context, request *Request, evicted *evictionSummary, maxWrittenAt timestamp) bool {
	if evicted.lastShownAt == 0 {
		return false
	}
	firstShownAt := max(evicted.firstShownAt, toTimestamp(request.Now)-timestamp(retention))
	discoveredAt := maxWrittenAt + timestamp(cmp.Or(g.cluster.GetStalenessBound(), retention)+maxClockLag)
	return firstShownAt <= discoveredAt || firstShownAt <= discoveredAt+timestamp(g.measureExcessStoreLag(ctx, request.Path))
}

// checkOmission returns ErrObjectChanged if a page can have missed the store's version of the path, another has shown it,
// and the client does not have its bytes.
func (g *Guard) checkOmission(ctx context.Context, request *Request, current *storeVersion) error {
	pages, evicted := g.pages.findPages(request)
	path, listedHash, maxWrittenAt := request.Path, g.listings.get(request.ClientHash, request.Path).VersionHash, evicted.maxWrittenAt
	for _, page := range pages {
		maxWrittenAt = max(maxWrittenAt, page.maxWrittenAt)
	}
	doPagesDiffer := len(pages) > 1 && slices.ContainsFunc(pages, func(page *listedPage) bool { return !page.shows(path, listedHash) })
	// A replaced page can have shown any version.
	hasReplacedPage := slices.ContainsFunc(pages, func(page *listedPage) bool { return page.hasReplacedPageOf(path) })
	if !doPagesDiffer && !hasReplacedPage && !g.canEvictedPageOmit(ctx, request, &evicted, maxWrittenAt) {
		return nil
	}
	// A listing shows all of an empty object, and clients wait for such a flag file and then delete it.
	if err := g.fetchVersion(ctx, path, current); err != nil || current.Info.Size == 0 {
		return err
	}
	version, versionHash := &current.Info.Fingerprint, object.HashVersion(path, current.Info.ETag)
	isShown := hasReplacedPage || getMaxWrittenAt(version) <= evicted.maxWrittenAt && mayFollowWrite(evicted.lastShownAt, version)
	isOmitted := mayFollowWrite(evicted.lastShownAt, version) && g.canEvictedPageOmit(ctx, request, &evicted, getMaxWrittenAt(version))
	var omittedAt time.Time
	for _, page := range pages {
		isShown = isShown || page.shows(path, versionHash)
		if o := page.findOmission(path, versionHash); mayFollowWrite(o.shownAt, version) && !isExpired(o.shownAt, toTimestamp(request.Now)) {
			isOmitted = true
			if requestedAt := time.Unix(0, int64(o.requestedAt)); requestedAt.After(omittedAt) {
				omittedAt = requestedAt
			}
		}
	}
	if !isShown || !isOmitted || g.checkContent(ctx, request, current) == nil || g.cluster.WasWrittenSince(ctx, path, *version, omittedAt) {
		return nil
	}
	_, err := g.askOwner(ctx, request, &record{}, omittedDeletion) // The client can have used another endpoint.
	if errors.Is(err, ErrObjectChanged) {
		return errOmittedVersion
	}
	return err
}

// toCopyRequest returns the request under which a table has the client's latest copy or write of the path.
func toCopyRequest(request *Request) *Request {
	copyRequest := *request
	copyRequest.ClientHash = combineHashes(request.ClientHash, 1)
	return &copyRequest
}

// noteContent records a write or a copy of the version with versionHash.
func (g *Guard) noteContent(request *Request, versionHash uint64) {
	s, key := g.table.lockSet(toCopyRequest(request))
	defer s.mutex.Unlock()
	s.store(key, &record{versionHash: versionHash, shownAt: toTimestamp(request.Now)})
}

// checkContent returns ErrObjectChanged unless g's table says that the client has read or copied the store's version.
func (g *Guard) checkContent(ctx context.Context, request *Request, current *storeVersion) error {
	if err := g.fetchVersion(ctx, request.Path, current); err != nil {
		return err
	}
	shown, copied := g.table.get(request), g.table.get(toCopyRequest(request))
	versionHash := object.HashVersion(request.Path, current.Info.ETag)
	if shown.hasContent && shown.versionHash == versionHash || copied.versionHash == versionHash {
		return nil
	}
	return ErrObjectChanged
}
