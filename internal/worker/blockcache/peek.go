package blockcache

import "github.com/loxbridge/ringcache/internal/object"

// PeekInMemory is Peek for the memory tier. It does not block.
func (c *Cache) PeekInMemory(key Key) (version object.Fingerprint, ok bool) {
	if e, s, _ := c.memory.acquire(key.hash(), false); s != nil {
		defer s.Release()
		if whole := c.memory.medium.readRecord(s, e); whole.key() == key {
			return whole.decodeVersion()
		}
	}
	return version, false
}

// IsPrefixPinned reports whether path is under a pinned prefix, whichever worker holds its blocks.
func (c *Cache) IsPrefixPinned(path object.Path) bool { return c.pinnedPrefixes.Load().Matches(path) }
