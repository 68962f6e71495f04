package blockcache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"slices"
	"syscall"
)

// Evict removes the blocks that match accepts from both tiers, unless they are under a pinned prefix, and erases all their
// versions and their keys from the disks. It calls visit once for each, with IsPinned set if it stays. A disk that fails
// does not stop it, and causes an error. match must be safe for concurrent use.
func (c *Cache) Evict(ctx context.Context, match func(Key) bool, visit func(Residence)) error {
	return cmp.Or(c.evictUnlessKept(ctx, match, c.isPinned, visit), c.evictFromUnusedDirectories(ctx, match))
}

// Erase is Evict for pinned blocks too.
func (c *Cache) Erase(ctx context.Context, match func(Key) bool) error {
	return cmp.Or(c.Remove(ctx, match, func(Residence) {}), c.evictFromUnusedDirectories(ctx, match))
}

// Remove is Erase without the unused directories.
func (c *Cache) Remove(ctx context.Context, match func(Key) bool, visit func(Residence)) error {
	return c.evictUnlessKept(ctx, match, func(Key) bool { return false }, visit)
}

func (c *Cache) evictUnlessKept(ctx context.Context, match, isKept func(Key) bool, visit func(Residence)) (firstErr error) {
	started := c.writeQueue.discardMatching(func(key Key) bool { return match(key) && !isKept(key) })
	if err := waitForWrites(ctx, started, diskHangTimeout); err != nil {
		firstErr = fmt.Errorf("wait for the writes of the blocks to erase: %w", err)
	}
	for _, d := range c.disks {
		err := d.removeMatching(ctx, match, isKept, func(block Residence) {
			// A block that both tiers have is reported with the memory tier.
			if _, isInMemory := c.memory.find(block.hash()); !isInMemory {
				visit(block)
			}
		})
		if err == nil {
			err = d.runStep(func() error {
				return cmp.Or(removeStrayFiles(d.directory, d.listSegmentNumbers), syncFile(d.directory))
			})
		}
		if err != nil && ctx.Err() == nil {
			c.reportDiskError(d, err)
			firstErr = cmp.Or(firstErr, fmt.Errorf("erase blocks in %s: %w", d.directory, err))
		}
	}
	return cmp.Or(c.memory.removeMatching(ctx, match, isKept, visit), ctx.Err(), firstErr)
}

func (t *tier) removeMatching(ctx context.Context, match, isKept func(Key) bool, visit func(Residence)) error {
	isRemoved := func(key Key) bool { return match(key) && !isKept(key) }
	t.removals.Store(&isRemoved, nil)
	defer t.removals.Delete(&isRemoved)
	var eraseErr error
	err := t.walkSegments(ctx, func(s *segment, records iter.Seq[listedRecord], listErr error) error {
		needsErasure := s.hasUnlistedBytes.Load() || listErr != nil
		for written := range records {
			if !match(written.Key) {
				continue
			}
			found, isLive := t.findLive(written)
			isPinned := isLive && isKept(found.Key)
			needsErasure = needsErasure || !isPinned
			if isLive && !isPinned {
				t.remove(found.hash(), found.entry)
			}
			if isLive {
				visit(Residence{Key: found.Key, DataLength: found.dataLength, IsPinned: isPinned})
			}
		}
		if !needsErasure {
			return nil
		}
		err := t.runOnSegment(s, func() error { return t.erase(s, listErr != nil) })
		if errors.Is(err, errDiskHangs) {
			return err
		}
		eraseErr = cmp.Or(eraseErr, err)
		return nil
	})
	return cmp.Or(err, eraseErr)
}

// isBeingRemoved keeps a record from moving to a segment that a removal does not visit.
func (t *tier) isBeingRemoved(key Key) bool {
	for isRemoved := range t.removals.Range {
		if (*isRemoved.(*func(Key) bool))(key) {
			return true
		}
	}
	return false
}

// erase ends appends to s and erases its dead records. If it has lost keys, any record can be one to remove, so all go.
func (t *tier) erase(s *segment, hasLostKeys bool) error {
	t.mu.Lock()
	t.closeLocked(s)
	if hasLostKeys && !s.isEvicted.Load() {
		t.evictLocked(s, nil)
	}
	t.mu.Unlock()
	s.writers.Wait()
	err := t.medium.eraseDeadRecords(s)
	s.hasUnlistedBytes.Store(err != nil)
	t.retire(s)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (d *diskMedium) eraseDeadRecords(s *segment) error {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	records, listErr := readRowsLocked(s)
	return eraseSegmentFiles(s.name, s.length, records, listErr != nil, func(written listedRecord) bool {
		_, isLive := s.tier.findLive(written)
		return isLive
	})
}

// eraseSegmentFiles erases all but the live records from the first length bytes of a segment, and their rows from its index.
func eraseSegmentFiles(name string, length int, records []listedRecord, isIndexDamaged bool, isLive func(listedRecord) bool) error {
	slices.SortFunc(records, func(a, b listedRecord) int { return cmp.Compare(a.offset, b.offset) })
	file, err := os.OpenFile(name+dataSuffix, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	index, gapStart, hasDeadRecords := []byte(indexMagic), 0, false
	for i, written := range records {
		if !isLive(written) {
			hasDeadRecords = true
			continue
		}
		if err := eraseRange(file, gapStart, int(written.offset)); err != nil {
			return err
		}
		index, gapStart = encodeRow(index, written.Key, written.entry, written.dataLength), int(written.offset+written.size)
		// Erasing padding would cost a write for each record. A segment of an earlier release has another record there.
		paddedEnd, isPadded := int(written.offset)+alignUp(int(written.size)), written.size > maxBufferedRecordSize
		if isPadded && written.offset%ioAlignment == 0 && (i+1 == len(records) || int(records[i+1].offset) >= paddedEnd) {
			gapStart = paddedEnd
		}
	}
	if err := cmp.Or(eraseRange(file, gapStart, length), file.Sync()); err != nil || (!hasDeadRecords && !isIndexDamaged) {
		return err
	}
	if err := cmp.Or(os.WriteFile(name+rewriteSuffix, index, 0o600), syncFile(name+rewriteSuffix)); err != nil {
		return err
	}
	return os.Rename(name+rewriteSuffix, name+indexSuffix)
}

// syncFile keeps a power loss from undoing the changes of a file or a directory. An absent one has none.
func syncFile(name string) error {
	file, err := os.Open(name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	} else if err != nil {
		return err
	}
	return cmp.Or(file.Sync(), file.Close())
}

// eraseRange makes the bytes from start to end read as zeros, and frees them if the file system can.
func eraseRange(file *os.File, start, end int) error {
	if start >= end || punchHole(file, start, end-start) == nil {
		return nil
	}
	return writeZeros(file, start, end)
}

func writeZeros(file *os.File, start, end int) error {
	for zeros := make([]byte, min(end-start, MaxBlockSize)); start < end; start += len(zeros) {
		if _, err := file.WriteAt(zeros[:min(end-start, len(zeros))], int64(start)); err != nil {
			return err
		}
	}
	return nil
}
