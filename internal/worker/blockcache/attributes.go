package blockcache

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// The attributes in a record count only while its index entry has hasAttributes, so ending them takes no disk operation.
// A record that is still being written has no entry. It gets the flag from an attributeCheck.

// AttributesIndex is the block index of a record with attributes and no data.
const AttributesIndex = -1

// attributeCheck returns entry.hasAttributes for a record that has been written. It runs under the lock of the entry's shard.
type attributeCheck func() bool

// checkRequestTime accepts the attributes in header unless an EndAttributes covers their store request.
func (c *Cache) checkRequestTime(header record) attributeCheck {
	_, requestedAt := header.decodeAttributes(c.id)
	return func() bool { return requestedAt != 0 && requestedAt > c.GetAttributesEndTime(header.key().Path) }
}

func (c *Cache) getEndTimeSlot(path object.Path) *atomic.Int64 {
	return &c.attributeEndTimes[path.Hash()%uint64(len(c.attributeEndTimes))]
}

// GetAttributesEndTime returns an upper bound on the requestedBy of every EndAttributes for path. Paths share these bounds.
func (c *Cache) GetAttributesEndTime(path object.Path) clock.Time {
	return clock.Time(c.getEndTimeSlot(path).Load())
}

// EndAttributes ends the attributes of the cached block for key, and those of any block of its path that is stored later with
// a RequestedAt of at most requestedBy. It keeps the bytes, and does not block.
func (c *Cache) EndAttributes(key Key, requestedBy clock.Time) {
	slot := c.getEndTimeSlot(key.Path)
	for previous := slot.Load(); previous < int64(requestedBy) && !slot.CompareAndSwap(previous, int64(requestedBy)); {
		previous = slot.Load()
	}
	// The disk tier is first, because readFromDisk copies its flag to the memory tier.
	clearFlag := func(e *entry) bool {
		e.hasAttributes = false
		return true
	}
	for _, d := range c.disks {
		d.updateEntry(key.hash(), clearFlag)
	}
	c.memory.updateEntry(key.hash(), clearFlag)
}

// ContradictsAttributes reports whether the block for key has the fingerprint of info with other attributes, or has
// attributes that the disk is too busy to read.
func (c *Cache) ContradictsAttributes(key Key, info object.Info) bool {
	attributes, requestedAt, isRead := c.readAttributes(key, info.Fingerprint)
	return !isRead || (requestedAt != 0 && attributes != info.Attributes)
}

// PeekAttributes is GetAttributes for the block for key in either tier. It does not count as an access.
func (c *Cache) PeekAttributes(key Key, version object.Fingerprint) (_ object.Attributes, requestedAt clock.Time) {
	attributes, requestedAt, _ := c.readAttributes(key, version)
	return attributes, requestedAt
}

func (c *Cache) readAttributes(key Key, version object.Fingerprint) (_ object.Attributes, requestedAt clock.Time, isRead bool) {
	decode := func(hit Hit) (object.Attributes, clock.Time, bool) {
		if hit.header.key() != key || !hit.header.hasContent(version) {
			return "", 0, true
		}
		attributes, requestedAt := c.GetAttributes(hit, version)
		return attributes, requestedAt, true
	}
	if e, s, _ := c.memory.acquire(key.hash(), false); s != nil {
		defer s.Release()
		if e.hasAttributes {
			return decode(Hit{header: c.memory.medium.readRecord(s, e), hasAttributes: true})
		}
	}
	if _, e := c.findOnDisk(key.hash()); !e.hasAttributes {
		return "", 0, true
	}
	hit, ok := c.readFromDisk(key, 0, 0, false, func(record) bool { return true })
	if !ok {
		return "", 0, false
	}
	defer hit.Owner.Release()
	return decode(hit)
}

// GetAttributes returns the attributes stored with hit, which outlive it, and their Block.RequestedAt. That is 0 unless they
// are those of version, were stored since Open, and had not ended when hit was found.
func (c *Cache) GetAttributes(hit Hit, version object.Fingerprint) (_ object.Attributes, requestedAt clock.Time) {
	encoded, requestedAt := hit.header.decodeAttributes(c.id)
	if !hit.hasAttributes || requestedAt == 0 || hit.header.lastModified() != version.LastModified {
		return "", 0
	}
	slot := &c.internedAttributes[xxhash.Sum64(encoded)%uint64(len(c.internedAttributes))]
	if interned := slot.Load(); interned != nil && string(*interned) == string(encoded) {
		return *interned, requestedAt
	}
	attributes := object.Attributes(encoded)
	slot.Store(&attributes)
	return attributes, requestedAt
}
