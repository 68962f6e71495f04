package blockcache

import (
	"errors"
	"io/fs"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
)

// A tier appends records to segments, and evicts a whole segment at a time after it has copied out the records worth
// keeping. Nothing is overwritten in place, so a reader needs only a reference to the segment, and there is no
// fragmentation to keep memory from being returned.
//
// Lock order: a disk's tier.mu, the memory's tier.mu, then shard.mu, then tier.slotsMu. A hit takes one shard.mu and nothing else.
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
	// usesDirectIO puts the records above maxBufferedRecordSize in segments that bypass the page cache.
	usesDirectIO bool
	// getExternalBytes returns what counts toward limit besides the segments.
	getExternalBytes func() int64
	limit            atomic.Int64
	entryLimit       atomic.Int64

	// chargedBytes includes evicted segments that readers still reference.
	chargedBytes                  atomic.Int64
	entryCount, frequentBytes     atomic.Int64
	pinnedCount, pinnedBytes      atomic.Int64
	evictionCount, rejectionCount atomic.Int64

	// reservedPinBytes counts the pinned records that are being written.
	reservedPinBytes atomic.Int64

	accounts accountTable

	// maintenance times each step of a walk.
	maintenance operationTimer
	// runStep runs each part of a walk that can hang. If it returns errDiskHangs, step can still be running.
	runStep func(step func() error) error
	// hasOutdatedPins means that an update of the pins has skipped this tier.
	hasOutdatedPins atomic.Bool
	// removals has a *func(Key) bool for each removal in progress, which accepts the keys that it removes.
	removals sync.Map

	slotsMu   sync.Mutex
	freeSlots []uint32
	slotCount uint32 // slots that were ever used

	mu       sync.Mutex
	segments []*segment
	// open has the segments that take appends, oldest first.
	open []*segment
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
	writtenStream
	streamCount
)

// listedRecord has the location of a record in its entry. Key is valid only during the iteration.
type listedRecord struct {
	Key
	entry
	dataLength int
}

// medium stores the bytes of segments.
type medium interface {
	createSegment(s *segment, firstRecordSize int) error
	// closeSegment follows the last reservation in a segment that was open.
	closeSegment(s *segment)
	// writeRecord may run concurrently for different offsets.
	writeRecord(s *segment, offset int, stored content) error
	// readRecord returns a whole record with an intact header, or nil.
	readRecord(s *segment, e entry) record
	// listRecords returns the records that were written to s, or an error if their keys are lost. The iteration needs
	// neither a reference to s nor the disk.
	listRecords(s *segment) (iter.Seq[listedRecord], error)
	// eraseDeadRecords erases all of s but the records in the index. s has no writer and is closed.
	eraseDeadRecords(s *segment) error
	// removeRecord keeps a restart from finding a replaced record, once its replacement has been evicted.
	removeRecord(s *segment, key Key, e entry)
	destroySegment(s *segment)
	// getRecordOverhead returns the bytes that a record takes besides its own.
	getRecordOverhead(header record) int64
}

func newTier(medium medium, limit int64, segmentCapacity, largeRecordSize int) *tier {
	t := &tier{
		medium: medium, segmentCapacity: segmentCapacity, largeRecordSize: largeRecordSize,
		getExternalBytes: func() int64 { return 0 },
		runStep:          func(step func() error) error { return step() },
	}
	t.slots = make([]atomic.Pointer[segment], countSlots(limit, segmentCapacity))
	t.limit.Store(limit)
	t.entryLimit.Store(limit)
	t.tick.Store(1)
	return t
}

// put stores a record, unless the admission policy rejects it.
func (t *tier) put(hash uint64, stored content, admission Admission, isPinned bool, check attributeCheck) error {
	header, size, id := stored.header, stored.getSize(), t.findAccount(stored)
	t.mu.Lock()
	stream, isProven := t.admitForAccountLocked(id, hash, size, admission)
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
	byteCount := int64(t.getStoredSize(size)) + t.medium.getRecordOverhead(header) + segmentOverhead
	if !t.fitQuotaLocked(id, size, stream) || (stream == writtenStream && !t.evictUnusedLocked(byteCount)) || !t.evictUntilFitsLocked(byteCount, isProven) {
		t.mu.Unlock()
		return errNoSpace
	}
	s, offset, err := t.reserveLocked(stream, hash, stored)
	if id != 0 {
		t.accounts.totals[id].bytes.Add(int64(size))
		defer t.accounts.totals[id].bytes.Add(-int64(size))
	}
	t.mu.Unlock()
	if err != nil {
		return err
	}
	defer s.Release()
	err = t.medium.writeRecord(s, offset, stored)
	// Evict deletes the files of an evicted segment without waiting for its writers. publish then drops the record.
	if isErased := errors.Is(err, fs.ErrNotExist) && s.isEvicted.Load(); err != nil && !isErased {
		s.hasUnlistedBytes.Store(true)
		s.endWrite()
		t.retire(s)
		return err
	}
	written := entry{slot: s.slot, offset: uint32(offset), size: uint32(size), tick: t.tick.Load(), isPinned: isPinned, account: id}
	previous, replaced := t.publish(hash, written, s, check)
	s.endWrite()
	if replaced != nil {
		t.removeReplaced(replaced, header.key(), previous)
	}
	return nil
}

// removeReplaced follows the removal of e, the entry of a record in s, from the index.
func (t *tier) removeReplaced(s *segment, key Key, e entry) {
	t.medium.removeRecord(s, key, e)
	if s.liveBytes.Load() == 0 {
		t.retire(s)
	}
}

// retire ends appends to s, and frees it if it has no entry.
func (t *tier) retire(s *segment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closeLocked(s)
	if !s.isEvicted.Load() && s.writerCount.Load() == 0 && s.liveBytes.Load() == 0 {
		t.evictLocked(s, nil)
	}
}

// getUsableBytes returns what segments may take. The rest of the limit is slack for the survivors of one eviction.
func (t *tier) getUsableBytes() int64 {
	return t.limit.Load() - t.getExternalBytes() - int64(t.segmentCapacity)
}

func (t *tier) isFull(addedBytes int64) bool {
	return t.chargedBytes.Load()+addedBytes > t.getUsableBytes() || t.entryCount.Load() > t.entryLimit.Load()
}

func (t *tier) evictUntilFitsLocked(byteCount int64, isProven bool) bool {
	// An evicted segment that a reader references frees nothing yet, so one insertion evicts only a few.
	const maxIneffectiveEvictions = 8
	for ineffectiveCount := 0; t.isFull(byteCount); {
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

// trim evicts until the tier is within its limits. Pinned and reserved segments go last.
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
	t.closeLocked(s)
	t.unlistWrittenLocked(s)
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
		var evicted entry
		t.updateEntry(hash, func(e *entry) bool {
			if e.slot == s.slot {
				evicted = *e
			}
			return e.slot != s.slot
		})
		if evicted.size > 0 {
			t.finishEvictionLocked(s, hash, evicted)
		}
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
	if whole == nil || t.isBeingRemoved(whole.key()) {
		return
	}
	stored := content{header: whole[:whole.headerSize()], data: whole[whole.headerSize():]}
	target, offset, err := t.reserveLocked(stream, survivor.hash, stored)
	if err != nil {
		return
	}
	defer target.Release()
	defer target.endWrite()
	if t.medium.writeRecord(target, offset, stored) != nil {
		target.hasUnlistedBytes.Store(true)
		return
	}
	t.updateEntry(survivor.hash, func(e *entry) bool {
		if e.hasLocation(survivor.entry) {
			// A walk that assigns accounts can miss target.
			e.slot, e.offset, e.account = target.slot, uint32(offset), t.findAccount(stored)
		}
		return true
	})
}
