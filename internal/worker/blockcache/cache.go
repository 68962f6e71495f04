// Package blockcache caches immutable blocks in a memory tier over a disk tier.
//
// Blocks are identified by path, index, ETag and size, so the cache needs no invalidation and any block can be dropped
// at any time. Every block is offered to both tiers when it is fetched.
package blockcache

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// maxHistoryBytesPerEntry is the memory of the eviction policy for each block of the disk tier.
const maxHistoryBytesPerEntry = 48

// Config is the configuration of a Cache.
type Config struct {
	// MemoryLimit covers the memory tier and the indexes of both tiers. SetMemoryLimit cannot exceed it.
	MemoryLimit int64
	// DiskLimit covers the files in each of Directories. 0 disables the disk tier.
	DiskLimit int64
	// Directories has one directory for each disk.
	Directories []string
	// UnusedDirectories can have the disk tier of an earlier start, from which Evict erases too.
	UnusedDirectories []string
	// PinnedPrefixes is the initial argument of SetPinnedPrefixes.
	PinnedPrefixes []object.Path
	Logger         *slog.Logger
}

// Cache is safe for concurrent use.
type Cache struct {
	config Config
	// id differs at each start.
	id       uint64
	arena    *arena
	slotPool *memoryMedium
	memory   *tier
	disks    []*disk
	// lowestTiers has the tier of each disk, or else the memory tier.
	lowestTiers  []*tier
	writeQueue   writeQueue
	loanedBytes  atomic.Int64
	refusals     refusalSet
	erasureCount atomic.Uint64

	// ctx ends with Close, which then waits for background.
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
	// repairRequests has room for one request to repairPinsOnRequest.
	repairRequests chan struct{}

	pinnedPrefixes  atomic.Pointer[PrefixSet]
	isHeld          atomic.Pointer[func(Key) bool]
	refusedPinCount atomic.Int64
	diskErrorCount  atomic.Int64
	// idlePeriodStart is in Unix seconds.
	idlePeriodStart atomic.Int64
	// unusedDirectoryLocks has a *sync.Mutex for each of Config.UnusedDirectories.
	unusedDirectoryLocks sync.Map
	partialReads         partialReadTable
	hugeBuffers          *hugeBufferPool
	// internedAttributes lets a hit return attributes that outlive its buffer without an allocation.
	internedAttributes [1024]atomic.Pointer[object.Attributes]
	// attributeEndTimes has the result of GetAttributesEndTime for each remainder of a path's hash.
	attributeEndTimes [16384]atomic.Int64
}

// Open loads the disk tier. If a directory is unusable, it logs the error and tries again with each write.
func Open(config Config) (*Cache, error) {
	if config.MemoryLimit <= 0 || config.DiskLimit < 0 {
		return nil, fmt.Errorf("block cache: memory limit %d must be positive and disk limit %d must not be negative",
			config.MemoryLimit, config.DiskLimit)
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	memory, err := newMemoryMedium(config.MemoryLimit)
	if err != nil {
		return nil, fmt.Errorf("block cache: %w", err)
	}
	c := &Cache{config: config, id: rand.Uint64(), arena: memory.arena, slotPool: memory, repairRequests: make(chan struct{}, 1)}
	c.writeQueue.byHash, c.writeQueue.started = map[uint64]*queuedWrite{}, map[*queuedWrite]struct{}{}
	c.idlePeriodStart.Store(time.Now().Unix())
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.pinnedPrefixes.Store(new(NewPrefixSet(config.PinnedPrefixes)))
	c.memory = newTier(memory, config.MemoryLimit, memorySegmentCapacity, memorySegmentCapacity/4)
	c.memory.getExternalBytes = func() int64 { return c.getIndexBytes() + memory.getReservedBytes() + c.loanedBytes.Load() }
	c.hugeBuffers = newHugeBufferPool(config.MemoryLimit / 4)
	c.lowestTiers = []*tier{c.memory}
	if config.DiskLimit > 0 && len(config.Directories) > 0 {
		c.openDisks()
	}
	return c, nil
}

// Close frees the memory tier and keeps the files. No other call may run during or after it.
// If a Hit is not yet released, the memory stays mapped.
func (c *Cache) Close() {
	_ = c.writeQueue.flush(c.ctx, closeFlushTimeout) // The remaining blocks are fetched again.
	c.writeQueue.discardAll()
	c.cancel()
	c.background.Wait()
	c.hugeBuffers.close()
	for _, d := range c.disks {
		for _, s := range d.segments {
			d.medium.closeSegment(s)
			s.file.Close()
		}
	}
	for len(c.memory.segments) > 0 {
		c.memory.evictLocked(c.memory.segments[0], nil)
	}
	if c.memory.chargedBytes.Load() == 0 && c.loanedBytes.Load() == 0 && !c.slotPool.hasDetached() {
		c.arena.close()
	}
}

// getIndexBytes returns the memory in use besides the memory tier's segments and their entries.
func (c *Cache) getIndexBytes() int64 {
	byteCount := c.memory.history.memoryBytes.Load()
	for _, d := range c.disks {
		byteCount += d.entryCount.Load()*indexEntryMemory + d.history.memoryBytes.Load()
	}
	return byteCount
}

// SetMemoryLimit evicts down to limit before it returns, except for bytes that a Hit references and the index of a slow disk.
// The disk tier's index and history get at most three quarters of limit.
func (c *Cache) SetMemoryLimit(limit int64) {
	limit = min(limit, c.config.MemoryLimit)
	c.memory.limit.Store(limit)
	c.setDiskEntryLimit(max(limit, 0) / 4 * 3 / (indexEntryMemory + maxHistoryBytesPerEntry))
	c.markIdlePeriod(time.Now())
	if c.GetDiskStallTime() >= diskHangTimeout {
		c.writeQueue.discardAll()
	}
	c.memory.trim()
	c.slotPool.decayBuffers()
	c.hugeBuffers.decay()
}

// Hit is a range of a cached block. Data is read-only, and valid until Owner.Release is called.
type Hit struct {
	Data   []byte
	Owner  interface{ Release() }
	header record
	// hasAttributes is that of the entry.
	hasAttributes bool
}

// TryGet returns length bytes at offset of a block, clamped to its end, if the memory tier has it with the ETag and size
// of version. It neither blocks nor allocates.
func (c *Cache) TryGet(key Key, version object.Fingerprint, offset, length int) (Hit, bool) {
	hash := key.hash()
	e, s, hasAged := c.memory.acquire(hash, true)
	if s == nil {
		return Hit{}, false
	}
	whole := record(s.memory[e.offset : e.offset+e.size])
	if whole.key() != key || !whole.hasContent(version) {
		s.Release()
		return Hit{}, false
	}
	if hasAged {
		c.recordHitOnDisk(hash)
	}
	data := whole[whole.headerSize():]
	end := min(offset+length, len(data))
	return Hit{Data: data[min(offset, end):end:end], Owner: s, header: whole, hasAttributes: e.hasAttributes}, true
}

// GetFromDisk is TryGet for the disk tier. It verifies the bytes that it returns.
func (c *Cache) GetFromDisk(key Key, version object.Fingerprint, offset, length int) (Hit, bool) {
	return c.readFromQueueOrDisk(key, offset, length, true, func(r record) bool { return r.hasContent(version) })
}

// Peek returns the version that either tier holds for key. It does not count as an access.
func (c *Cache) Peek(key Key) (version object.Fingerprint, ok bool) {
	if version, ok = c.PeekInMemory(key); ok {
		return version, true
	}
	hit, ok := c.readFromQueueOrDisk(key, 0, 0, false, func(record) bool { return true })
	if !ok {
		return version, false
	}
	defer hit.Owner.Release()
	return hit.header.decodeVersion()
}

// Put offers a copy of block to the memory tier, calls onReadable if it is not nil, and offers the block to the disk
// tier. It replaces any other version of the block's key.
func (c *Cache) Put(block *Block, admission Admission, onReadable func()) {
	c.putInTiers(content{header: c.encodeHeader(block), data: block.Data, startedAt: block.StartedAt}, admission, onReadable)
}

func (c *Cache) putInTiers(stored content, admission Admission, onReadable func()) {
	if stored.startedAt == 0 { // The write to the disk can follow much later.
		stored.startedAt = clock.Now()
	}
	if stored.header != nil {
		c.writeQueue.cancel(stored.header.key().hash())
		c.putInMemory(stored, admission, c.checkRequestTime(stored.header))
	}
	needsWrite := stored.header != nil && c.hasDisks() && !c.tryQueueWrite(stored, admission)
	if onReadable != nil {
		onReadable()
	}
	if needsWrite {
		c.putOnDiskInOrder(stored, admission, c.checkRequestTime(stored.header))
	}
}

func (c *Cache) putInMemory(stored content, admission Admission, check attributeCheck) {
	key := stored.header.key()
	if c.hasDisks() && admission == AdmitAlways {
		admission = AdmitByPolicy
	}
	if c.putAndPin(c.memory, stored, admission, check) != nil {
		c.memory.updateEntry(key.hash(), func(*entry) bool { return false }) // Peek must not find an older version
	}
}
