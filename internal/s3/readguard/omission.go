package readguard

import (
	"context"
	"errors"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
)

var errOmittedVersion = ErrObjectChanged.Withf("an earlier listing of this client can have omitted this version, which may be a direct write, " +
	"and the client has neither read nor copied it; do that first, or send If-Match: * to delete any version")

// checkOmission returns ErrObjectChanged if a page can have missed the store's version of the path, another has served it,
// and the client does not have its bytes.
func (g *Guard) checkOmission(ctx context.Context, request *Request, state *mutationState) error {
	path := request.Path
	pages, listedHash := g.pages.Find(request.ClientHash, path), g.listings.get(request.ClientHash, path).VersionHash
	mayBeListed := listedHash != 0 || pages.MayDiffer()
	if !mayBeListed || len(pages.FindOmissions(path, listedHash)) == 0 {
		return nil // Listings that agree cost no HEAD.
	}
	// A listing describes an empty object completely, and clients wait for such a flag file and then delete it.
	if err := g.fetchVersion(ctx, path, state); err != nil || state.current.Size == 0 {
		return err
	}
	if g.checkContent(ctx, request, state) == nil {
		return nil
	}
	versionHash := object.HashVersion(path, state.current.ETag)
	omissions, isServed := pages.FindOmissions(path, versionHash), versionHash == listedHash || pages.HaveVersion(path, versionHash)
	for index := range omissions {
		omissions[index].CanRefuse = isServed && omissions[index].ServedAt.GetAge() <= retention
	}
	verdict := readhistory.CheckOmissions(ctx, g.cluster, omissions, &state.current)
	if verdict == readhistory.Admit {
		return nil
	}
	// The client can have read the version at another endpoint.
	if err := g.queryOwner(ctx, request, &record{}, omittedDeletion, state); !errors.Is(err, ErrObjectChanged) {
		return err
	}
	if verdict == readhistory.Refuse {
		return errOmittedVersion
	}
	state.verdict = verdict
	return nil
}

// toCopyRequest returns the request under which a table has the client's latest copy or write of the path.
func toCopyRequest(request *Request) *Request {
	copyRequest := *request
	copyRequest.ClientHash = combineHashes(request.ClientHash, 1)
	return &copyRequest
}

// recordContent records a write or a copy of the version with versionHash.
func (g *Guard) recordContent(request *Request, versionHash uint64) {
	s, key := g.table.lockSet(toCopyRequest(request))
	defer s.mutex.Unlock()
	s.store(key, &record{Record: readhistory.Record{VersionHash: versionHash, ServedAt: readhistory.ToTime(request.Now)}})
}

// checkContent returns ErrObjectChanged unless g's table says that the client has read or copied the store's version.
func (g *Guard) checkContent(ctx context.Context, request *Request, state *mutationState) error {
	if err := g.fetchVersion(ctx, request.Path, state); err != nil {
		return err
	}
	served, copied := g.table.get(request), g.table.get(toCopyRequest(request))
	isRead := served.hasContent && served.HasBytes(request.Path, &state.current.Info)
	if isRead || copied.HasBytes(request.Path, &state.current.Info) {
		return nil
	}
	return ErrObjectChanged
}
