package blockcache

import (
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
)

// A tier appends records to segments, and evicts a whole segment at a time after it has copied out the records worth
// keeping. Nothing is overwritten in place, so a reader needs only a reference to the segment, and there is no
// fragmentation to keep memory from being returned.
//
// Lock order: tier.mu, then shard.mu, then tier.slotsMu. A hit takes one shard.mu and nothing else.
// The disk tier's mu is held during file operations, which can hang, so no read may wait for it.
// An attributeCheck can take a shard.mu of the disk tier under one of the memory tier.
type tier struct {
	shards [shardCount]shard
	slots  []atomic.Pointer[segment]
	// tick is the logical clock. It advances ticksPerCapacity times for each limit's worth of missed bytes.
	tick atomic.Uint32

	medium medium
	// segmentCapacity is the most record bytes in a segment.
	segmentCapacity int
	// A record above largeRecordSize, at least a quarter of segmentCapacity, gets a segment of its own.
	largeRecordSize int
	// getExternalBytes returns what counts toward limit besides the segments.
	getExternalBytes func() int64
	limit            atomic.Int64
	entryLimit       atomic.Int64

	// chargedBytes includes evicted segments that readers still reference.
	chargedBytes                  atomic.Int64
	entryCount, frequentBytes     atomic.Int64
	pinnedCount, pinnedBytes      atomic.Int64
	evictionCount, rejectionCount atomic.Int64

	// maintenance times each step of a walk.
	maintenance operationTimer

	slotsMu   sync.Mutex
	freeSlots []uint32
	slotCount uint32 // slots that were ever used

	mu       sync.Mutex
	segments []*segment
	open     [streamCount]*segment
	// window holds the segments of windowStream, oldest first.
	window      []*segment
	windowBytes atomic.Int64
	policy
}

// A stream is a sequence of segments. Each holds records that are likely to be evicted together.
type stream int

const (
	mainStream stream = iota
	// windowStream briefly holds blocks that were not admitted, for read-ahead and for reads of a block in pieces.
	windowStream
	survivorStream
	pinnedStream
	streamCount
)

// medium stores the bytes of segments.
type medium interface {
	createSegment(s *segment, firstRecordSize int) error
	// writeRecord may run concurrently for different offsets.
	writeRecord(s *segment, offset int, stored content) error
	// readRecord returns a whole record with an intact header, or nil.
	readRecord(s *segment, e entry) record
	// visitRecords calls visit for each record that was written to s, unless its key was lost.
	visitRecords(s *segment, visit func(key Key, e entry, dataLength int))
	// removeRecord keeps a restart from finding a replaced record, once its replacement has been evicted.
	removeRecord(s *segment, key Key, e entry)
	destroySegment(s *segment)
	// getRecordOverhead returns the bytes that a record takes besides its own.
	getRecordOverhead(header record) int64
}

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
	// memory is set in the memory tier. file and name are set in the disk tier.
	memory []byte
	// isDetached is guarded by memoryMedium.mu.
	isDetached bool
	file       segmentFile
	name       string

	referenceCount atomic.Int32
	isEvicted      atomic.Bool
	// Totals over the entries that point here. tickSum is weighted by size.
	liveBytes, tickSum, frequentBytes, pinnedBytes atomic.Int64

	// Guarded by tier.mu.
	position     int // in tier.segments
	length       int
	chargedBytes int64
	hashes       []uint64
}

// Release drops one reference. The last one frees the segment.
func (s *segment) Release() {
	if s.referenceCount.Add(-1) == 0 {
		s.free()
	}
}

// releaseInBackground is Release for a reader of the disk tier, where deleting a file can hang.
func (s *segment) releaseInBackground() {
	if s.referenceCount.Add(-1) == 0 {
		go s.free()
	}
}

func (s *segment) free() {
	t := s.tier
	t.medium.destroySegment(s)
	t.chargedBytes.Add(-s.chargedBytes)
	t.freeSlot(s.slot)
}

func newTier(medium medium, limit int64, segmentCapacity, largeRecordSize int) *tier {
	t := &tier{
		medium: medium, segmentCapacity: segmentCapacity, largeRecordSize: largeRecordSize,
		getExternalBytes: func() int64 { return 0 },
	}
	t.slots = make([]atomic.Pointer[segment], countSlots(limit, segmentCapacity))
	t.limit.Store(limit)
	t.entryLimit.Store(limit)
	t.tick.Store(1)
	return t
}

// countSlots relies on reserveLocked, which fills segments to at least a quarter on average.
func countSlots(limit int64, segmentCapacity int) int {
	return int(limit/int64(segmentCapacity/4)) + 2*int(streamCount)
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
	t.chargeLocked(s, segmentOverhead)
}

func (t *tier) chargeLocked(s *segment, byteCount int64) {
	s.chargedBytes += byteCount
	t.chargedBytes.Add(byteCount)
	if s.stream == windowStream {
		t.windowBytes.Add(byteCount)
	}
}

// reserveLocked returns space for a record, and a reference to its segment.
func (t *tier) reserveLocked(stream stream, hash uint64, stored content) (s *segment, offset int, err error) {
	size := stored.getSize()
	isLarge := size > t.largeRecordSize
	s = t.open[stream]
	if stored.buffer != nil && stored.buffer.tier == t {
		s = stored.buffer
		s.length = 0
		t.attachLocked(s, stream)
	} else if isLarge || s == nil || s.length+size > t.segmentCapacity {
		if s, err = t.addSegmentLocked(stream, func(s *segment) error { return t.medium.createSegment(s, size) }); err != nil {
			return nil, 0, err
		}
		if !isLarge {
			t.open[stream] = s
		}
	}
	offset = s.length
	s.length += size
	s.hashes = append(s.hashes, hash)
	s.referenceCount.Add(1)
	t.chargeLocked(s, int64(size)+t.medium.getRecordOverhead(stored.header))
	return s, offset, nil
}

// put stores a record, unless the admission policy rejects it.
func (t *tier) put(hash uint64, stored content, admission Admission, isPinned bool, check attributeCheck) error {
	header, size := stored.header, stored.getSize()
	t.mu.Lock()
	stream, isProven := t.admitLocked(hash, size, admission)
	if isPinned {
		stream = pinnedStream
	}
	if stream == windowStream {
		t.rejectionCount.Add(1)
		if admission == admitOrSkip {
			t.mu.Unlock()
			return nil
		}
	}
	if !t.evictUntilFitsLocked(int64(size)+t.medium.getRecordOverhead(header)+segmentOverhead, isProven) {
		t.mu.Unlock()
		return errNoSpace
	}
	s, offset, err := t.reserveLocked(stream, hash, stored)
	t.mu.Unlock()
	if err != nil {
		return err
	}
	defer s.Release()
	if err := t.medium.writeRecord(s, offset, stored); err != nil {
		t.retire(s)
		return err
	}
	written := entry{slot: s.slot, offset: uint32(offset), size: uint32(size), tick: t.tick.Load(), isPinned: isPinned}
	if previous, replaced := t.publish(hash, written, s, check); replaced != nil {
		t.medium.removeRecord(replaced, header.key(), previous)
		if replaced.liveBytes.Load() == 0 {
			t.retire(replaced)
		}
	}
	return nil
}

// retire ends appends to s, and frees it if it has no entry.
func (t *tier) retire(s *segment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open[s.stream] == s {
		t.open[s.stream] = nil
	}
	if !s.isEvicted.Load() && s.liveBytes.Load() == 0 {
		t.evictLocked(s, nil)
	}
}

// getUsableBytes returns what segments may take. The rest of the limit is slack for the survivors of one eviction.
func (t *tier) getUsableBytes() int64 {
	return t.limit.Load() - t.getExternalBytes() - int64(t.segmentCapacity)
}

func (t *tier) evictUntilFitsLocked(byteCount int64, isProven bool) bool {
	// An evicted segment that a reader references frees nothing yet, so one insertion evicts only a few.
	const maxIneffectiveEvictions = 8
	for ineffectiveCount := 0; t.chargedBytes.Load()+byteCount > t.getUsableBytes() ||
		t.entryCount.Load() > t.entryLimit.Load(); {
		before := t.chargedBytes.Load()
		if ineffectiveCount == maxIneffectiveEvictions || !t.evictOneLocked(isProven) {
			return false
		}
		ineffectiveCount++
		if t.chargedBytes.Load() < before {
			ineffectiveCount = 0
		}
	}
	return true
}

// trim evicts until the tier is within its limits. Pinned segments go last.
func (t *tier) trim() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for !t.evictUntilFitsLocked(0, true) && len(t.segments) > 0 && t.sampleVictimLocked(false) == nil {
		t.evictLocked(t.segments[0], nil)
	}
}

type hashedEntry struct {
	hash uint64
	entry
}

// evictLocked removes s and its entries. selectSurvivors, if not nil, picks the entries to move to another segment.
func (t *tier) evictLocked(s *segment, selectSurvivors func([]hashedEntry) []hashedEntry) {
	s.isEvicted.Store(true)
	last := t.segments[len(t.segments)-1]
	t.segments[s.position], last.position = last, s.position
	t.segments = slices.Delete(t.segments, len(t.segments)-1, len(t.segments))
	if t.open[s.stream] == s {
		t.open[s.stream] = nil
	}
	if s.stream == windowStream {
		position := slices.Index(t.window, s)
		t.window = slices.Delete(t.window, position, position+1)
		t.windowBytes.Add(-s.chargedBytes)
	}
	if selectSurvivors != nil {
		var entries []hashedEntry
		for _, hash := range s.hashes {
			t.updateEntry(hash, func(e *entry) bool {
				if e.slot == s.slot {
					entries = append(entries, hashedEntry{hash, *e})
				}
				return true
			})
		}
		for _, survivor := range selectSurvivors(entries) {
			t.moveLocked(s, survivor)
		}
	}
	for _, hash := range s.hashes {
		t.updateEntry(hash, func(e *entry) bool {
			if e.slot == s.slot && s.stream != windowStream {
				t.history.recordAccess(hash, e.tick)
				t.evictionCount.Add(1)
			}
			return e.slot != s.slot
		})
	}
	s.Release()
}

// moveLocked copies a record out of source. On any error the record is evicted with source.
func (t *tier) moveLocked(source *segment, survivor hashedEntry) {
	stream := survivorStream
	if survivor.isPinned {
		stream = pinnedStream
	}
	whole := t.medium.readRecord(source, survivor.entry)
	if whole == nil {
		return
	}
	stored := content{header: whole[:whole.headerSize()], data: whole[whole.headerSize():]}
	target, offset, err := t.reserveLocked(stream, survivor.hash, stored)
	if err != nil {
		return
	}
	defer target.Release()
	if t.medium.writeRecord(target, offset, stored) != nil {
		return
	}
	t.updateEntry(survivor.hash, func(e *entry) bool {
		if e.hasLocation(survivor.entry) {
			e.slot, e.offset = target.slot, uint32(offset)
		}
		return true
	})
}
