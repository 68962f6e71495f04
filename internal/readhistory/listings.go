package readhistory

import (
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// clientOverhead is the size of a clientPages without pages.
	clientOverhead = 256
	// One directory of one client takes at most one in directoryShare bytes of a Listings, because its pages are scanned.
	directoryShare  = 4
	minListingsSize = 64 << 10
)

// Listings holds the recent pages of each client. It evicts from the client that has the most, so that no client's listings
// evict those of a smaller one. It is safe for concurrent use.
type Listings struct {
	maxAge time.Duration

	mutex           sync.Mutex
	clients         map[uint64]*clientPages
	size, sizeLimit int
}

type clientPages struct {
	// directories is indexed by the hash of the directory in which a page's prefix ends. Its slices are immutable,
	// and have the newest page first.
	directories map[uint64][]*Page
	size        int
}

// NewListings returns a Listings of memoryLimit bytes. Records may be dropped after maxAge, unless that is 0.
func NewListings(memoryLimit int64, maxAge time.Duration) *Listings {
	return &Listings{maxAge: maxAge, clients: map[uint64]*clientPages{}, sizeLimit: max(int(memoryLimit), minListingsSize)}
}

// Add records page. hashes has the HashEntry value of each of entries, in their order. entries may be nil if every page of
// the query has the same section.
func (l *Listings) Add(clientHash uint64, page *Page, hashes []uint32, entries object.Entries) {
	page.hashes = slices.Clone(hashes)
	slices.Sort(page.hashes)
	var oldest Time
	if l.maxAge != 0 {
		oldest = page.ServedAt.Add(-l.maxAge)
	}
	prefix := page.Section.Prefix
	key := prefix[:strings.LastIndexByte(string(prefix), '/')+1].Hash()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	client := l.clients[clientHash]
	if client == nil {
		client = &clientPages{directories: map[uint64][]*Page{}, size: clientOverhead}
		l.clients[clientHash], l.size = client, l.size+clientOverhead
	}
	earlierPages := client.directories[key]
	pages := append(make([]*Page, 0, len(earlierPages)+1), page)
	for _, earlier := range earlierPages {
		if page.canReplace(earlier) {
			earlier = page.replace(earlier, hashes, entries, oldest)
		}
		if earlier != nil && earlier.ServedAt > oldest {
			pages = append(pages, earlier)
		}
	}
	l.setPages(client, key, limitSize(pages, l.sizeLimit/directoryShare))
	if l.size > l.sizeLimit {
		l.shrink()
	}
}

// limitSize returns the first of pages, and as many more as fit in sizeLimit bytes.
func limitSize(pages []*Page, sizeLimit int) []*Page {
	size := 0
	for index, page := range pages {
		if size += page.getSize(); size > sizeLimit && index > 0 {
			return slices.Clone(pages[:index])
		}
	}
	return pages
}

func sumSizes(pages []*Page) (size int) {
	for _, page := range pages {
		size += page.getSize()
	}
	return size
}

func (l *Listings) setPages(client *clientPages, key uint64, pages []*Page) {
	growth := sumSizes(pages) - sumSizes(client.directories[key])
	client.directories[key], client.size, l.size = pages, client.size+growth, l.size+growth
}

// shrink frees an eighth of the memory, so that it runs rarely.
func (l *Listings) shrink() {
	for targetSize := l.sizeLimit - l.sizeLimit/8; l.size > targetSize; {
		maxSize := 0
		for _, client := range l.clients {
			maxSize = max(maxSize, client.size)
		}
		for clientHash, client := range l.clients {
			if l.size > targetSize && 2*client.size > maxSize {
				l.evictOlderHalf(clientHash, client)
			}
		}
	}
}

// evictOlderHalf evicts at least one page, and removes a client that is left without any.
func (l *Listings) evictOlderHalf(clientHash uint64, client *clientPages) {
	var times []Time
	for _, pages := range client.directories {
		for _, page := range pages {
			times = append(times, page.ServedAt)
		}
	}
	slices.Sort(times)
	median, directories := times[(len(times)-1)/2], client.directories
	l.size -= client.size - clientOverhead
	*client = clientPages{directories: map[uint64][]*Page{}, size: clientOverhead} // A map does not shrink.
	for key, pages := range directories {
		if pages = slices.DeleteFunc(slices.Clone(pages), func(page *Page) bool { return page.ServedAt <= median }); len(pages) > 0 {
			l.setPages(client, key, pages)
		}
	}
	if len(client.directories) == 0 {
		delete(l.clients, clientHash)
		l.size -= clientOverhead
	}
}

// iterateDirectories yields each prefix of path that ends in a slash.
func iterateDirectories(path object.Path) iter.Seq[object.Path] {
	return func(yield func(object.Path) bool) {
		for index := range len(path) {
			if path[index] == '/' && !yield(path[:index+1]) {
				return
			}
		}
	}
}

// Find returns the client's pages that cover path.
func (l *Listings) Find(clientHash uint64, path object.Path) (found Pages) {
	directories := make([][]*Page, 0, 16)
	l.mutex.Lock()
	if client := l.clients[clientHash]; client != nil {
		for directory := range iterateDirectories(path) {
			directories = append(directories, client.directories[directory.Hash()])
		}
	}
	l.mutex.Unlock()
	for _, pages := range directories {
		for _, page := range pages {
			if page.covers(path) {
				found = append(found, page)
			}
		}
	}
	return found
}
