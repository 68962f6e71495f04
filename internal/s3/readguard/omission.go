package readguard

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
)

// A client that moves a directory lists it once to copy and again to delete. If only the first listing is outdated, it deletes
// files that it has not copied. So an endpoint remembers what each page had, and thereby what it omitted.

var errOmittedVersion = ErrObjectChanged.Withf("an earlier listing of this client omitted this version, which may be a direct write, " +
	"and the client has neither read nor copied it; do that first, or send If-Match: * to delete any version")

// pageOverhead is the size of a listedPage and of its share of a pageTable, without its keys and hashes.
const pageOverhead = 256

// listedPage is one response to a listing. It is immutable.
type listedPage struct {
	section object.Section
	// hashes has the low bits of each entry's object.HashVersion, and digest is their sum.
	hashes  []uint32
	digest  uint64
	shownAt timestamp
}

func (p *listedPage) getSize() int {
	return pageOverhead + len(p.section.Prefix) + len(p.section.Delimiter) + len(p.section.Start) + len(p.section.End) + 4*cap(p.hashes)
}

func (p *listedPage) covers(path object.Path) bool {
	if !strings.HasPrefix(string(path), string(p.section.Prefix)) {
		return false
	}
	name, _ := p.section.GetName(path.Key())
	return name > p.section.Start && (p.section.End == "" || name <= p.section.End)
}

// shows reports whether p, which covers path, has the version with versionHash or a common prefix of path.
func (p *listedPage) shows(path object.Path, versionHash uint64) bool {
	if name, isPrefix := p.section.GetName(path.Key()); isPrefix {
		versionHash = object.HashVersion(p.section.GetPath(name), object.ETag{})
	}
	return slices.Contains(p.hashes, uint32(versionHash))
}

// directoryPages are the pages of one client whose prefixes end in one directory, newest first.
type directoryPages struct {
	pages []*listedPage
	size  int
}

// pageTable is indexed by hashDirectory.
type pageTable struct {
	mutex          sync.Mutex
	directories    *recentmap.Map[uint64, directoryPages]
	generationSize int
}

func newPageTable(memoryLimit int64) *pageTable {
	// Each of the two generations can exceed its size by one directory.
	generationSize := max(int(memoryLimit/4), 16<<10)
	return &pageTable{
		directories:    recentmap.NewWeighted[uint64](generationSize, func(d directoryPages) int { return d.size }),
		generationSize: generationSize,
	}
}

func hashDirectory(clientHash uint64, directory object.Path) uint64 {
	return combineHashes(clientHash, xxhash.Sum64String(string(directory)))
}

func (t *pageTable) add(clientHash uint64, page *listedPage) {
	prefix := page.section.Prefix
	key := hashDirectory(clientHash, prefix[:strings.LastIndexByte(string(prefix), '/')+1])
	t.mutex.Lock()
	defer t.mutex.Unlock()
	earlierPages := t.directories.Get(key).pages
	next := directoryPages{append(make([]*listedPage, 0, len(earlierPages)+1), page), page.getSize()}
	for _, earlier := range earlierPages {
		if page.shownAt > earlier.shownAt+timestamp(retention) || next.size+earlier.getSize() > t.generationSize {
			break
		}
		if earlier.digest != page.digest || earlier.section != page.section {
			next.pages, next.size = append(next.pages, earlier), next.size+earlier.getSize()
		}
	}
	t.directories.Set(key, next)
}

// findPages returns the client's recent pages that cover the path of request.
func (t *pageTable) findPages(request *Request) (found []*listedPage) {
	for index, character := range []byte(request.Path) {
		if character != '/' {
			continue
		}
		t.mutex.Lock()
		pages := t.directories.Get(hashDirectory(request.ClientHash, request.Path[:index+1])).pages
		t.mutex.Unlock()
		for _, page := range pages {
			if toTimestamp(request.Now) <= page.shownAt+timestamp(retention) && page.covers(request.Path) {
				found = append(found, page)
			}
		}
	}
	return found
}

// checkOmission returns ErrObjectChanged if a page can have missed the store's version of the path, another has shown it,
// and the client does not have its bytes.
func (g *Guard) checkOmission(ctx context.Context, request *Request, current *storeVersion) error {
	path, pages := request.Path, g.pages.findPages(request)
	listedHash := g.listings.get(request.ClientHash, path).VersionHash
	if len(pages) < 2 || !slices.ContainsFunc(pages, func(page *listedPage) bool { return !page.shows(path, listedHash) }) {
		return nil
	}
	// A listing shows all of an empty object, and clients wait for such a flag file and then delete it.
	if err := g.fetchVersion(ctx, path, current); err != nil || current.Info.Size == 0 {
		return err
	}
	versionHash, isShown, isOmitted := object.HashVersion(path, current.Info.ETag), false, false
	for _, page := range pages {
		if page.shows(path, versionHash) {
			isShown = true
		} else if mayFollowWrite(page.shownAt, &current.Info.Fingerprint) {
			isOmitted = true
		}
	}
	if !isShown || !isOmitted || g.checkContent(ctx, request, current) == nil || g.cluster.WasWritten(ctx, path, current.Info.Fingerprint) {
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

// noteContent records a write of the version with versionHash or, if that is 0, a copy of whichever the store has.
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
	if shown.hasContent && shown.versionHash == versionHash || copied.versionHash == versionHash ||
		copied.versionHash == 0 && mayFollowWrite(copied.shownAt, &current.Info.Fingerprint) {
		return nil
	}
	return ErrObjectChanged
}
