package s3server

import (
	"bytes"
	"sync"
	"time"
	"weak"

	"github.com/cespare/xxhash/v2"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// pageLifetime is how long the XML of a page is kept. Nothing is evicted sooner, so a listing that is larger than
	// the cache does not churn it.
	pageLifetime = 5 * time.Second
	// Shorter entries cost less to encode than to look up. Longer ones are sent in parts, to bound the memory that a
	// client holds by not reading.
	minCachedEntryBytes, maxCachedEntryBytes = 4 << 10, 256 << 10
	// textExpansion is the usual size of the XML, as a multiple of the entries' size.
	textExpansion = 4
)

// pageFormat is everything but the entries that determines the XML of a page.
type pageFormat struct {
	root, startText, endText string
	encodesKeys              bool
}

type pageKey struct {
	pageFormat
	// hash covers only the first minCachedEntryBytes.
	hash      uint64
	byteCount int
}

func (k *pageKey) estimateBytes() int64 { return (1 + textExpansion) * int64(k.byteCount) }

type encodedPage struct {
	entries object.Entries
	// source is the first byte that entries was copied from. Entries are immutable, so that address needs no comparison.
	source weak.Pointer[byte]
	text   []byte // from the first entry to the end of the document
}

// pageCache holds the XML of the pages that are requested repeatedly. The backend answers every request, and the XML
// is used only for byte-identical entries, so the cache needs no coherence.
type pageCache struct {
	mutex     sync.Mutex
	freeBytes int64
	pages     map[pageKey]*encodedPage
	// recentHashes is a lossy set of the pages that were encoded, so that one pass over a listing stores nothing.
	recentHashes [1024]uint64
}

// getText returns the XML of entries, or nil. It calls encode for a page that it admits.
func (c *pageCache) getText(format pageFormat, entries object.Entries, encode func() []byte) []byte {
	if len(entries) < minCachedEntryBytes || len(entries) > maxCachedEntryBytes {
		return nil
	}
	key := pageKey{format, xxhash.Sum64(entries[:minCachedEntryBytes]), len(entries)}
	page, isAdmitted := c.findOrAdmit(key)
	if isAdmitted {
		page = &encodedPage{bytes.Clone(entries), weak.Make(&entries[0]), encode()}
		c.storePage(key, page)
	}
	if page == nil || (page.source.Value() != &entries[0] && !bytes.Equal(page.entries, entries)) {
		return nil
	}
	return page.text
}

// findOrAdmit reserves the key and the memory of an admitted page, so that concurrent requests do not each store a copy.
func (c *pageCache) findOrAdmit(key pageKey) (page *encodedPage, isAdmitted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	page, isReserved := c.pages[key]
	recent := &c.recentHashes[key.hash%uint64(len(c.recentHashes))]
	isAdmitted = !isReserved && *recent == key.hash && c.freeBytes >= key.estimateBytes()
	if isAdmitted {
		c.pages[key], c.freeBytes = nil, c.freeBytes-key.estimateBytes()
	}
	*recent = key.hash
	return page, isAdmitted
}

func (c *pageCache) storePage(key pageKey, page *encodedPage) {
	byteCount := int64(cap(page.entries) + cap(page.text))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pages[key], c.freeBytes = page, c.freeBytes+key.estimateBytes()-byteCount
	time.AfterFunc(pageLifetime, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.pages, key)
		c.freeBytes += byteCount
	})
}
