package readguard

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// pageOverhead is the size of a listedPage and of its share of a pageTable, without its keys and hashes.
	pageOverhead = 256
	// clientOverhead is the size of a clientPages without pages, and with a summary whose paths have the usual length.
	clientOverhead = 512
	// One directory of one client takes at most one in directoryShare bytes of a pageTable, because its pages are scanned.
	directoryShare = 4
	// Once a client has over one in replacementShare bytes of a pageTable, its new pages replace earlier ones.
	replacementShare = 2 * directoryShare
)

// listedPage is one response to a listing. It is immutable.
type listedPage struct {
	section object.Section
	// hashes has the low bits of each entry's object.HashVersion, and digest is their sum.
	hashes               []uint32
	digest               uint64
	requestedAt, shownAt timestamp
	// maxWrittenAt is the maximum of getMaxWrittenAt over the entries, with those of replaced pages.
	maxWrittenAt timestamp
	replaced     *replacedPages
}

func (p *listedPage) getSize() int {
	return pageOverhead + len(p.section.Prefix) + len(p.section.Delimiter) + len(p.section.Start) + len(p.section.End) + 4*cap(p.hashes) +
		p.replaced.getSize()
}

func (p *listedPage) getFirstShownAt() timestamp {
	if p.replaced != nil {
		return p.replaced.firstShownAt
	}
	return p.shownAt
}

// repeats reports whether p has all that earlier has.
func (p *listedPage) repeats(earlier *listedPage) bool {
	return earlier.digest == p.digest && earlier.section == p.section && earlier.replaced == nil
}

func (p *listedPage) covers(path object.Path) bool {
	if !strings.HasPrefix(string(path), string(p.section.Prefix)) {
		return false
	}
	name, _ := p.section.GetName(path.Key())
	return p.coversName(name)
}

func (p *listedPage) coversName(name string) bool {
	return name > p.section.Start && (p.section.End == "" || name <= p.section.End)
}

// shows reports whether p, which covers path, has the version with versionHash or a common prefix of path.
func (p *listedPage) shows(path object.Path, versionHash uint64) bool {
	return slices.Contains(p.hashes, p.hashEntry(path, versionHash))
}

// hashEntry returns the element of hashes by which p would show the version of path with versionHash.
func (p *listedPage) hashEntry(path object.Path, versionHash uint64) uint32 {
	if name, isPrefix := p.section.GetName(path.Key()); isPrefix {
		versionHash = object.HashVersion(p.section.GetPath(name), object.ETag{})
	}
	return uint32(versionHash)
}

func isExpired(shownAt, now timestamp) bool { return now > shownAt+timestamp(retention) }

// evictionSummary replaces all evicted pages of one client. The zero value has none.
type evictionSummary struct {
	// The pages cover no path below start or above end.
	start, end                              object.Path
	firstShownAt, lastShownAt, maxWrittenAt timestamp
}

func (s *evictionSummary) addPage(page *listedPage, now timestamp) {
	if isExpired(page.shownAt, now) {
		return
	}
	start, end := page.section.Prefix, page.section.Prefix
	if page.section.End != "" {
		end = page.section.GetPath(page.section.End)
	}
	if isExpired(s.lastShownAt, now) {
		*s = evictionSummary{start: start, firstShownAt: page.shownAt}
	}
	s.start, s.end = min(s.start, start), max(s.end, end+"\xff") // UTF-8 has no such byte.
	s.firstShownAt, s.lastShownAt = min(s.firstShownAt, page.getFirstShownAt()), max(s.lastShownAt, page.shownAt)
	s.maxWrittenAt = max(s.maxWrittenAt, page.maxWrittenAt)
}

// clientPages is what the listings of one client have shown.
type clientPages struct {
	// directories is indexed by the hash of the directory in which a page's prefix ends. Its slices are immutable,
	// and have the newest page first.
	directories map[uint64][]*listedPage
	evicted     evictionSummary
	size        int
	lastShownAt timestamp
}

// evictOlderHalf evicts at least one page. c must have one.
func (c *clientPages) evictOlderHalf(now timestamp) {
	var times []timestamp
	for _, pages := range c.directories {
		for _, page := range pages {
			times = append(times, page.shownAt)
		}
	}
	slices.Sort(times)
	median, directories := times[(len(times)-1)/2], map[uint64][]*listedPage{} // A map does not shrink.
	for key, pages := range c.directories {
		for _, page := range pages {
			if page.shownAt > median {
				directories[key] = append(directories[key], page)
			} else {
				c.evictPage(page, now)
			}
		}
	}
	c.directories = directories
}

func (c *clientPages) evictPage(page *listedPage, now timestamp) {
	c.size -= page.getSize()
	c.evicted.addPage(page, now)
}

// pageTable evicts from the client that has the most, so that no client's listings evict those of a smaller one.
type pageTable struct {
	mutex           sync.Mutex
	clients         map[uint64]*clientPages
	size, sizeLimit int
}

func newPageTable(memoryLimit int64) *pageTable {
	return &pageTable{clients: map[uint64]*clientPages{}, sizeLimit: max(int(memoryLimit), 64<<10)}
}

// add records page, whose hashes are those of entries.
func (t *pageTable) add(clientHash uint64, page *listedPage, entries object.Entries) {
	prefix, now := string(page.section.Prefix), page.shownAt
	key := xxhash.Sum64String(prefix[:strings.LastIndexByte(prefix, '/')+1])
	t.mutex.Lock()
	defer t.mutex.Unlock()
	client := t.clients[clientHash]
	if client == nil {
		client = &clientPages{directories: map[uint64][]*listedPage{}, size: clientOverhead}
		t.clients[clientHash] = client
	} else {
		t.size -= client.size
	}
	earlierPages := client.directories[key]
	if client.size > t.sizeLimit/replacementShare {
		earlierPages = client.replacePages(earlierPages, page, entries)
	}
	pages, directorySize := append(make([]*listedPage, 0, len(earlierPages)+1), page), page.getSize()
	for _, earlier := range earlierPages {
		if page.repeats(earlier) {
			client.size -= earlier.getSize()
		} else if directorySize += earlier.getSize(); isExpired(earlier.shownAt, now) || directorySize > t.sizeLimit/directoryShare {
			client.evictPage(earlier, now)
		} else {
			pages = append(pages, earlier)
		}
	}
	client.directories[key], client.size, client.lastShownAt = pages, client.size+page.getSize(), max(client.lastShownAt, now)
	if t.size += client.size; t.size > t.sizeLimit {
		t.shrink(now)
	}
}

// shrink frees an eighth of the table, so that it runs rarely.
func (t *pageTable) shrink(now timestamp) {
	targetSize := t.sizeLimit - t.sizeLimit/8
	t.removeClientsUntil(now - timestamp(retention))
	for t.size > targetSize {
		clients := slices.Collect(maps.Values(t.clients))
		maxSize := slices.MaxFunc(clients, func(a, b *clientPages) int { return a.size - b.size }).size
		if maxSize == clientOverhead { // There are too many clients even for their summaries.
			slices.SortFunc(clients, func(a, b *clientPages) int { return int(a.lastShownAt - b.lastShownAt) })
			t.removeClientsUntil(clients[len(clients)/8].lastShownAt)
			continue
		}
		for _, client := range clients {
			if t.size > targetSize && 2*(client.size-clientOverhead) > maxSize-clientOverhead {
				t.size -= client.size
				client.evictOlderHalf(now)
				t.size += client.size
			}
		}
	}
}

func (t *pageTable) removeClientsUntil(lastShownAt timestamp) {
	for clientHash, client := range t.clients {
		if client.lastShownAt <= lastShownAt {
			t.size -= client.size
			delete(t.clients, clientHash)
		}
	}
}

// findPages returns the client's recent pages that cover the path of request, and their summary if evicted ones can too.
func (t *pageTable) findPages(request *Request) (found []*listedPage, evicted evictionSummary) {
	path, now := string(request.Path), toTimestamp(request.Now)
	directories := make([][]*listedPage, 0, 16)
	t.mutex.Lock()
	if client := t.clients[request.ClientHash]; client != nil {
		for index, character := range []byte(path) {
			if character == '/' {
				directories = append(directories, client.directories[xxhash.Sum64String(path[:index+1])])
			}
		}
		if !isExpired(client.evicted.lastShownAt, now) && client.evicted.start <= request.Path && request.Path <= client.evicted.end {
			evicted = client.evicted
		}
	}
	t.mutex.Unlock()
	for _, pages := range directories {
		for _, page := range pages {
			if !isExpired(page.shownAt, now) && page.covers(request.Path) {
				found = append(found, page)
			}
		}
	}
	return found, evicted
}
