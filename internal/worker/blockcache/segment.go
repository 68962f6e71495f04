package blockcache

import (
	"container/list"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
)

// segmentOverhead is charged for each segment: rounding to pages, and the segment's own state.
const segmentOverhead = 8 << 10

var errNoSpace = errors.New("blockcache: every segment is pinned or referenced")

// segmentFile is the part of os.File that a segment uses.
type segmentFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Name() string
}

type segment struct {
	tier   *tier
	slot   uint32
	stream stream
	// memory and extent are set in the memory tier. file and name are set in the disk tier.
	memory []byte
	extent extent
	// isDetached is guarded by memoryMedium.mu.
	isDetached bool
	file       segmentFile
	name       string
	// isDirect means that file bypasses the page cache, and that new records are aligned to ioAlignment.
	isDirect bool
	// indexMutex orders the operations on the index file.
	indexMutex sync.Mutex
	// hasUnlistedBytes means that file can have bytes without a row, after a failed write or a restart.
	hasUnlistedBytes atomic.Bool

	// Both count the records that are reserved and not yet published.
	writers     sync.WaitGroup
	writerCount atomic.Int32

	referenceCount atomic.Int32
	isEvicted      atomic.Bool
	// account is the accountID of the records, or 0 if they have several.
	account atomic.Uint32
	// Totals over the entries that point here. tickSum is weighted by size.
	liveBytes, tickSum, frequentBytes, pinnedBytes atomic.Int64

	// Guarded by tier.mu.
	position     int // in tier.segments
	length       int
	chargedBytes int64
	hashes       []uint64
	// quotaUsedAt is the quotaQueue.missedBytes at which the segment was last found in use.
	quotaUsedAt int64
	// writtenElement is nil unless the segment is in tier.written.
	writtenElement *list.Element
}

// Release drops one reference. The last one frees the segment.
func (s *segment) Release() {
	if s.referenceCount.Add(-1) == 0 {
		s.free()
	}
}

func (s *segment) endWrite() {
	s.writerCount.Add(-1)
	s.writers.Done()
}

// releaseInBackground is Release for a caller that must not wait for the deletion of a file, which can hang.
func (s *segment) releaseInBackground() {
	if s.file == nil {
		s.Release()
	} else if s.referenceCount.Add(-1) == 0 {
		go s.free()
	}
}

func (s *segment) free() {
	t := s.tier
	t.medium.destroySegment(s)
	t.chargedBytes.Add(-s.chargedBytes)
	t.freeSlot(s.slot)
}

// countSlots relies on reserveLocked, which fills segments to at least a quarter on average.
func countSlots(limit int64, segmentCapacity int) int {
	return int(limit/int64(segmentCapacity/4)) + (maxOpenDirectSegments+2)*int(streamCount)
}

func (t *tier) allocateSlot() (slot uint32, ok bool) {
	t.slotsMu.Lock()
	defer t.slotsMu.Unlock()
	if last := len(t.freeSlots) - 1; last >= 0 {
		slot, t.freeSlots = t.freeSlots[last], t.freeSlots[:last]
		return slot, true
	}
	if int(t.slotCount) == len(t.slots) {
		return 0, false
	}
	t.slotCount++
	return t.slotCount - 1, true
}

func (t *tier) freeSlot(slot uint32) {
	t.slotsMu.Lock()
	defer t.slotsMu.Unlock()
	t.slots[slot].Store(nil)
	t.freeSlots = append(t.freeSlots, slot)
}

// addSegmentLocked adds an empty segment, whose storage is set up by create.
func (t *tier) addSegmentLocked(stream stream, create func(*segment) error) (*segment, error) {
	slot, ok := t.allocateSlot()
	if !ok {
		t.evictOneLocked(false)
		if slot, ok = t.allocateSlot(); !ok {
			return nil, errNoSpace
		}
	}
	s := &segment{tier: t, slot: slot}
	if err := create(s); err != nil {
		t.freeSlot(slot)
		return nil, err
	}
	t.attachLocked(s, stream)
	return s, nil
}

func (t *tier) attachLocked(s *segment, stream stream) {
	s.stream, s.position = stream, len(t.segments)
	s.referenceCount.Add(1)
	t.slots[s.slot].Store(s)
	t.segments = append(t.segments, s)
	if stream == windowStream {
		t.window = append(t.window, s)
	}
	if stream == writtenStream {
		s.writtenElement = t.written.PushBack(s)
	}
	t.chargeLocked(s, segmentOverhead)
}

func (t *tier) chargeLocked(s *segment, byteCount int64) {
	s.chargedBytes += byteCount
	t.chargedBytes.Add(byteCount)
	if s.stream == windowStream {
		t.windowBytes.Add(byteCount)
	}
	if s.writtenElement != nil {
		t.writtenBytes += byteCount
	}
}

// A file system runs the direct appends to one file in turn, so concurrent writers get a segment each. The window gets
// fewer, because it has few segments and evicts them in the order of their creation.
const maxOpenDirectSegments, maxOpenDirectWindowSegments = 4, 2

func (t *tier) isDirect(recordSize int) bool {
	return t.usesDirectIO && recordSize > maxBufferedRecordSize
}

// getStoredSize returns the size of a record with its padding.
func (t *tier) getStoredSize(recordSize int) int {
	if t.isDirect(recordSize) {
		return alignUp(recordSize)
	}
	return recordSize
}

func (t *tier) closeLocked(s *segment) {
	if position := slices.Index(t.open, s); position >= 0 {
		t.open = slices.Delete(t.open, position, position+1)
		t.medium.closeSegment(s)
	}
}

// selectOpenLocked returns the segment for a record, or nil if it needs a new one. It closes those without room for it.
func (t *tier) selectOpenLocked(stream stream, id accountID, recordSize int) (selected *segment) {
	isDirect, openCount := t.isDirect(recordSize), 0
	t.open = slices.DeleteFunc(t.open, func(s *segment) bool {
		if s.stream != stream || s.isDirect != isDirect || s.getAccount() != id {
			return false
		}
		if s.length+t.getStoredSize(recordSize) > t.getSegmentLimit(id) {
			t.medium.closeSegment(s)
			return true
		}
		if openCount++; selected == nil || s.writerCount.Load() < selected.writerCount.Load() {
			selected = s
		}
		return false
	})
	openLimit := maxOpenDirectSegments
	if stream == windowStream {
		openLimit = maxOpenDirectWindowSegments
	}
	if isDirect && selected != nil && selected.writerCount.Load() > 0 && openCount < openLimit {
		return nil
	}
	return selected
}

// isBeingWrittenLocked reports whether s has a write in progress, or is the first choice for the next one without an account.
// The open segment of an idle account must age like any other.
func (t *tier) isBeingWrittenLocked(s *segment) bool {
	first := slices.IndexFunc(t.open, func(other *segment) bool {
		return other.stream == s.stream && other.isDirect == s.isDirect && other.getAccount() == 0
	})
	return s.writerCount.Load() > 0 || (first >= 0 && t.open[first] == s)
}

// reserveLocked returns space for a record, and a reference to its segment. The caller calls segment.endWrite.
func (t *tier) reserveLocked(stream stream, hash uint64, stored content) (s *segment, offset int, err error) {
	size, id := stored.getSize(), t.findAccount(stored)
	isLarge := size > t.largeRecordSize
	if stored.buffer != nil && stored.buffer.tier == t {
		s = stored.buffer
		s.length = 0
		t.attachLocked(s, stream)
	} else if !isLarge {
		s = t.selectOpenLocked(stream, id, size)
	}
	if s == nil {
		if s, err = t.addSegmentLocked(stream, func(s *segment) error {
			s.isDirect = t.isDirect(size)
			return t.medium.createSegment(s, size)
		}); err != nil {
			return nil, 0, err
		}
		if !isLarge {
			t.open = append(t.open, s)
		}
	}
	if len(s.hashes) == 0 {
		t.setAccountLocked(s, id)
	}
	offset = s.length
	s.length += t.getStoredSize(size)
	s.hashes = append(s.hashes, hash)
	s.referenceCount.Add(1)
	s.writerCount.Add(1)
	s.writers.Add(1)
	t.chargeLocked(s, int64(s.length-offset)+t.medium.getRecordOverhead(stored.header))
	return s, offset, nil
}
