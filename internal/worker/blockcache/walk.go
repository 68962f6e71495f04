package blockcache

import (
	"context"
	"errors"
	"iter"
	"slices"
)

// Residence describes a block that Walk found.
type Residence struct {
	// Key aliases the cache's memory, and is valid only during the callback.
	Key
	DataLength                     int
	IsInMemory, IsOnDisk, IsPinned bool
}

// walkSegments calls visit for each segment, with the records that were written to it, and the error that has cost any
// keys. The segment can have been evicted by then.
func (t *tier) walkSegments(ctx context.Context, visit func(s *segment, records iter.Seq[listedRecord], listErr error) error) error {
	var segments []*segment
	if err := t.runStep(func() error {
		t.mu.Lock()
		defer t.mu.Unlock()
		segments = slices.Clone(t.segments)
		return nil
	}); err != nil {
		return err
	}
	for _, s := range segments {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		var records iter.Seq[listedRecord]
		var listErr error
		err := t.runOnSegment(s, func() error {
			records, listErr = t.medium.listRecords(s)
			return nil
		})
		if err == nil && records != nil {
			err = visit(s, records, listErr)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runOnSegment is runStep with a reference to s. It does nothing if s is evicted.
func (t *tier) runOnSegment(s *segment, step func() error) error {
	return t.runStep(func() error {
		if !t.acquireSegment(s) {
			return nil
		}
		defer s.Release()
		return step()
	})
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

// findLive returns written with its entry, if it is in the index.
func (t *tier) findLive(written listedRecord) (_ listedRecord, isLive bool) {
	e, ok := t.find(written.hash())
	return listedRecord{written.Key, e, written.dataLength}, ok && e.hasLocation(written.entry)
}

// walk calls visit for each record in the index that match accepts.
func (t *tier) walk(ctx context.Context, match func(Key) bool, visit func(listedRecord)) error {
	return t.walkSegments(ctx, func(_ *segment, records iter.Seq[listedRecord], _ error) error {
		for written := range records {
			if !match(written.Key) {
				continue
			}
			if found, isLive := t.findLive(written); isLive {
				visit(found)
			}
		}
		return nil
	})
}

// Walk calls visit once for each cached block that match accepts. It takes time in proportion to the whole cache, and
// can miss a block that is written or moved meanwhile. Of several disks, it skips those that hang.
func (c *Cache) Walk(ctx context.Context, match func(Key) bool, visit func(Residence)) error {
	_ = c.writeQueue.flush(ctx, diskQueueTimeout)
	// A block that still waits can reach a disk behind the walk of that disk.
	queued := c.writeQueue.listBlocks()
	var walked []*disk
	isReported := func(key Key) bool {
		return slices.ContainsFunc(walked, func(d *disk) bool {
			_, ok := d.find(key.hash())
			return ok
		})
	}
	for _, d := range c.disks {
		err := d.walk(ctx, match, func(found listedRecord) {
			if _, isInMemory := c.memory.find(found.hash()); !isReported(found.Key) {
				delete(queued, found.hash())
				visit(Residence{Key: found.Key, DataLength: found.dataLength, IsInMemory: isInMemory, IsOnDisk: true, IsPinned: found.isPinned})
			}
		})
		if err == nil {
			walked = append(walked, d)
		} else if !errors.Is(err, errDiskHangs) {
			return err
		}
	}
	for hash, block := range queued {
		if _, block.IsInMemory = c.memory.find(hash); match(block.Key) {
			visit(block)
		}
	}
	return c.memory.walk(ctx, match, func(found listedRecord) {
		if _, isQueued := queued[found.hash()]; !isQueued && !isReported(found.Key) {
			visit(Residence{Key: found.Key, DataLength: found.dataLength, IsInMemory: true, IsPinned: found.isPinned})
		}
	})
}
