package blockcache

import (
	"context"
	"slices"
)

// Residence describes a block that Walk found.
type Residence struct {
	// Key aliases the cache's memory, and is valid only during the callback.
	Key
	DataLength                     int
	IsInMemory, IsOnDisk, IsPinned bool
}

// walk calls visit for each record that is in the index. finish, if not nil, runs after the records of each segment.
func (t *tier) walk(
	ctx context.Context, match func(Key) bool, visit func(key Key, e entry, dataLength int), finish func(*segment),
) error {
	step := t.maintenance.startOperation()
	defer func() { t.maintenance.endOperation(step) }()
	t.mu.Lock()
	segments := slices.Clone(t.segments)
	t.mu.Unlock()
	for _, s := range segments {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		t.maintenance.endOperation(step)
		step = t.maintenance.startOperation()
		if !t.acquireSegment(s) {
			continue
		}
		t.medium.visitRecords(s, func(key Key, written entry, dataLength int) {
			if !match(key) {
				return
			}
			if e, ok := t.find(key.hash()); ok && e.hasLocation(written) {
				visit(key, e, dataLength)
			}
		})
		if finish != nil {
			finish(s)
		}
		s.Release()
	}
	return nil
}

func (t *tier) acquireSegment(s *segment) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.isEvicted.Load() {
		return false
	}
	s.referenceCount.Add(1)
	return true
}

// Walk calls visit once for each cached block that match accepts. It takes time in proportion to the whole cache, and
// can miss a block that is written or moved meanwhile.
func (c *Cache) Walk(ctx context.Context, match func(Key) bool, visit func(Residence)) error {
	if c.disk != nil {
		err := c.disk.walk(ctx, match, func(key Key, e entry, dataLength int) {
			_, isInMemory := c.memory.find(key.hash())
			visit(Residence{Key: key, DataLength: dataLength, IsInMemory: isInMemory, IsOnDisk: true, IsPinned: e.isPinned})
		}, nil)
		if err != nil {
			return err
		}
	}
	return c.memory.walk(ctx, match, func(key Key, e entry, dataLength int) {
		if c.disk != nil {
			if _, isOnDisk := c.disk.find(key.hash()); isOnDisk {
				return
			}
		}
		visit(Residence{Key: key, DataLength: dataLength, IsInMemory: true, IsPinned: e.isPinned})
	}, nil)
}

// Evict removes the blocks that match accepts from both tiers, unless they are under a pinned prefix. It calls visit
// once for each, with IsPinned set if it stays.
func (c *Cache) Evict(ctx context.Context, match func(Key) bool, visit func(Residence)) error {
	return c.evictUnlessKept(ctx, match, c.isPinned, visit)
}

// Remove is Evict for pinned blocks too.
func (c *Cache) Remove(ctx context.Context, match func(Key) bool, visit func(Residence)) error {
	return c.evictUnlessKept(ctx, match, func(Key) bool { return false }, visit)
}

func (c *Cache) evictUnlessKept(ctx context.Context, match, isKept func(Key) bool, visit func(Residence)) error {
	for _, t := range []*tier{c.disk, c.memory} {
		if t == nil {
			continue
		}
		var rows []byte
		hasRemoved := false
		err := t.walk(ctx, match, func(key Key, e entry, dataLength int) {
			hash, isPinned := key.hash(), isKept(key)
			if !isPinned {
				t.remove(hash, e)
				hasRemoved = true
				if t == c.disk {
					rows = encodeRow(rows, key, entry{offset: e.offset}, 0)
				}
			}
			// A block that both tiers have is reported with the memory tier.
			if _, isInMemory := c.memory.find(hash); t == c.memory || !isInMemory {
				visit(Residence{Key: key, DataLength: dataLength, IsPinned: isPinned})
			}
		}, func(s *segment) {
			if len(rows) > 0 {
				if err := appendRows(s, rows); err != nil {
					c.reportDiskError(err)
				}
			}
			if hasRemoved {
				t.retire(s)
			}
			rows, hasRemoved = rows[:0], false
		})
		if err != nil {
			return err
		}
	}
	return nil
}
