package blockcache

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/object"
)

// Export returns a copy of the cached block for key without its attributes, if accept accepts its version. It does not
// count as an access.
func (c *Cache) Export(key Key, accept func(version object.Fingerprint) bool) (Block, bool) {
	block := Block{Key: key}
	acceptRecord := func(r record) (ok bool) {
		block.Info.Fingerprint, ok = r.decodeVersion()
		return ok && r.key() == key && accept(block.Info.Fingerprint)
	}
	hit, ok := c.findWhole(key, acceptRecord)
	if !ok {
		return Block{}, false
	}
	defer hit.Owner.Release()
	block.Data = slices.Clone(hit.Data)
	return block, true
}

func (c *Cache) findWhole(key Key, accept func(record) bool) (Hit, bool) {
	e, s, _ := c.memory.acquire(key.hash(), false)
	if s == nil {
		return c.readFromQueueOrDisk(key, 0, MaxBlockSize, false, accept)
	}
	whole := c.memory.medium.readRecord(s, e)
	if !accept(whole) {
		s.Release()
		return Hit{}, false
	}
	return Hit{Data: whole[whole.headerSize():], Owner: s, header: whole, hasAttributes: e.hasAttributes}, true
}

// Import caches a block that another worker has exported. One that is not isHot stays out of the memory tier, unless
// there is no other tier.
func (c *Cache) Import(block *Block, isHot bool) {
	if isHot || !c.hasDisks() {
		c.Put(block, AdmitByPolicy, nil)
	} else if header := c.encodeHeader(block); header != nil {
		c.writeQueue.cancel(block.hash())
		c.memory.updateEntry(block.hash(), func(*entry) bool { return false }) // Peek must not find an older version
		c.putOnDiskInOrder(content{header: header, data: block.Data, startedAt: block.StartedAt}, AdmitByPolicy, c.checkRequestTime(header))
	}
}
