package fuse

import (
	"bytes"
	"maps"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// Column reads bypass the page cache, and a repeated query reads exactly the same ranges again. So the mount keeps those. Like
// pages, they belong to a version, which each open has looked up. See journal/column-reads.md.

const (
	// maxCachedRangeBytes bounds the memory of a rangeCache. Each range also counts rangeOverhead and its path.
	maxCachedRangeBytes, rangeOverhead = 128 << 20, 256
	// A range is removed after one to two rangeSweepIntervals without a read.
	rangeSweepInterval = time.Minute
)

type rangeKey struct {
	path    object.Path
	version object.Fingerprint
	offset  int64
	length  int
}

func (k *rangeKey) countBytes() int { return k.length + len(k.path) + rangeOverhead }

type cachedRange struct {
	// data is never modified.
	data []byte
	// isUsed is set if the range was read since the last sweep.
	isUsed bool
}

// rangeCache refuses new ranges while it is full. With eviction, a query of more bytes would copy all of them and never hit.
// The zero value is ready.
type rangeCache struct {
	mu        sync.Mutex
	byKey     map[rangeKey]*cachedRange
	byteCount int
}

// find returns nil unless the cache has the range.
func (c *rangeCache) find(key rangeKey) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	cached := c.byKey[key]
	if cached == nil {
		return nil
	}
	cached.isUsed = true
	return cached.data
}

// add keeps a copy of data, which is the bytes of key, if there is room.
func (c *rangeCache) add(key rangeKey, data []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byteCount+key.countBytes() > maxCachedRangeBytes || c.byKey[key] != nil {
		return
	}
	if c.byKey == nil {
		c.byKey = map[rangeKey]*cachedRange{}
		time.AfterFunc(rangeSweepInterval, c.removeUnused)
	}
	c.byKey[key] = &cachedRange{bytes.Clone(data), true}
	c.byteCount += key.countBytes()
}

func (c *rangeCache) removeUnused() {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.byKey, func(key rangeKey, cached *cachedRange) bool {
		wasUsed := cached.isUsed
		if cached.isUsed = false; !wasUsed {
			c.byteCount -= key.countBytes()
		}
		return !wasUsed
	})
	if len(c.byKey) == 0 {
		c.byKey = nil
	} else {
		time.AfterFunc(rangeSweepInterval, c.removeUnused)
	}
}
