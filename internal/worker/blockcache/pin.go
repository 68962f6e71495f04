package blockcache

import (
	"context"
	"errors"
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// Pins apply to the lowest tier: the disk tier, or the memory tier if there is none.
const (
	// MaxPinnedPercent of that tier can be pinned. Further blocks under a pinned prefix are cached like any other.
	MaxPinnedPercent = 75
	// pinnedEntryOverhead approximates what a record takes besides its own bytes.
	pinnedEntryOverhead = 256
)

func (c *Cache) isLowestTier(t *tier) bool { return t != c.memory || !c.hasDisks() }

// PrefixSet is a sorted list in which no prefix starts with another, so that a search finds the only possible match.
type PrefixSet []object.Path

// NewPrefixSet accepts prefixes in any order.
func NewPrefixSet(prefixes []object.Path) (set PrefixSet) {
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(set) == 0 || !prefix.HasPrefix(set[len(set)-1]) {
			set = append(set, prefix)
		}
	}
	return set
}

// Matches reports whether path starts with one of the prefixes.
func (s PrefixSet) Matches(path object.Path) bool {
	position, isFound := slices.BinarySearch(s, path)
	return isFound || (position > 0 && path.HasPrefix(s[position-1]))
}

func (c *Cache) isPinned(key Key) bool {
	isHeld := c.isHeld.Load()
	return c.pinnedPrefixes.Load().Matches(key.Path) && (isHeld == nil || (*isHeld)(key))
}

// LimitPins limits future pins to the blocks that isHeld accepts, so that copies and moved blocks take no pinned space.
func (c *Cache) LimitPins(isHeld func(Key) bool) { c.isHeld.Store(&isHeld) }

// RefreshPins applies LimitPins to the present blocks.
func (c *Cache) RefreshPins(ctx context.Context) error {
	if len(*c.pinnedPrefixes.Load()) == 0 {
		return nil
	}
	return c.updatePins(ctx)
}

// shouldPin reports whether a record of size bytes for key is to be pinned in t.
func (c *Cache) shouldPin(t *tier, key Key, size int) bool {
	if !c.isLowestTier(t) || !c.isPinned(key) {
		return false
	}
	pinnedCount, plan := t.pinnedCount.Load(), t.getPlan()
	id := plan.findAccount(key.Path)
	return t.fitsPinQuota(plan, id, int64(size)) && pinnedCount < t.entryLimit.Load()*MaxPinnedPercent/100 &&
		t.pinnedBytes.Load()+pinnedCount*pinnedEntryOverhead+int64(size) <= t.getPinnableBytes(plan, id)
}

// reservePin is shouldPin for a record that is about to be written. It counts the other writes in progress, which would
// otherwise exceed the limit together. After true, the caller subtracts size from t.reservedPinBytes.
func (c *Cache) reservePin(t *tier, key Key, size int) bool {
	for {
		reservedBytes := t.reservedPinBytes.Load()
		if !c.shouldPin(t, key, size+int(reservedBytes)) {
			return false
		}
		if t.reservedPinBytes.CompareAndSwap(reservedBytes, reservedBytes+int64(size)) {
			return true
		}
	}
}

// putAndPin stores a record in t. If the rules change meanwhile, their walk can miss the record, so it is updated here.
func (c *Cache) putAndPin(t *tier, stored content, admission Admission, check attributeCheck) error {
	if !c.refusals.tryStartPut(stored) {
		return errNoSpace
	}
	defer c.refusals.endPut(stored)
	key, prefixes, isHeld := stored.header.key(), c.pinnedPrefixes.Load(), c.isHeld.Load()
	rules, isPinned := t.getPlan().ruleSet, c.reservePin(t, key, stored.getSize())
	if isPinned {
		defer t.reservedPinBytes.Add(-int64(stored.getSize()))
	}
	if admission == AdmitIfUnused && c.isLowestTier(t) && c.isPinned(key) { // It gets its pin once other pins end.
		admission = AdmitByPolicy
	}
	err := t.put(key.hash(), stored, admission, isPinned, check)
	if !isPinned && c.isLowestTier(t) && c.isPinned(key) {
		c.refusedPinCount.Add(1)
	}
	if rules != t.getPlan().ruleSet {
		t.assignAccount(key)
	}
	if prefixes != c.pinnedPrefixes.Load() || isHeld != c.isHeld.Load() {
		c.updatePin(t, key, false)
	}
	return err
}

// CountRefusedPins returns the number of blocks that were cached without their pin, because pins were at their limit.
func (c *Cache) CountRefusedPins() int64 { return c.refusedPinCount.Load() }

// SetPinnedPrefixes exempts the present and future blocks under prefixes from eviction, and no others.
// Calls must not overlap.
func (c *Cache) SetPinnedPrefixes(ctx context.Context, prefixes []object.Path) error {
	c.pinnedPrefixes.Store(new(NewPrefixSet(prefixes)))
	return c.updatePins(ctx)
}

func (c *Cache) updatePins(ctx context.Context) error {
	for _, t := range c.lowestTiers {
		if err := c.updatePinsOfTier(ctx, t); err != nil {
			return err
		}
	}
	return nil
}

// updatePinsOfTier also updates the accounts. It leaves a disk that hangs to repairPins.
func (c *Cache) updatePinsOfTier(ctx context.Context, t *tier) error {
	err := t.walkAndAssign(ctx, func(key Key) { c.updatePin(t, key, false) })
	if !errors.Is(err, errDiskHangs) {
		return err
	}
	t.hasOutdatedPins.Store(true)
	c.requestRepair()
	return nil
}

func (c *Cache) updatePin(t *tier, key Key, isAccess bool) {
	t.updateEntry(key.hash(), func(e *entry) bool {
		e.isPinned = (e.isPinned && c.isPinned(key) && t.fitsPinQuota(t.getPlan(), e.account, 0)) || c.shouldPin(t, key, int(e.size))
		if isAccess {
			e.tick = t.tick.Load()
		}
		return true
	})
}

// Retain makes a cached block a recently used resident of the lowest tier, whatever the admission policy decided.
// It reports whether the block is cached.
func (c *Cache) Retain(key Key, version object.Fingerprint) bool {
	if isResident, _ := c.CheckResident(key, version); isResident {
		for _, t := range c.lowestTiers {
			c.updatePin(t, key, true)
		}
		return true
	}
	hit, ok := c.TryGet(key, version, 0, MaxBlockSize)
	if !ok {
		if hit, ok = c.GetFromDisk(key, version, 0, MaxBlockSize); !ok {
			return false
		}
	}
	defer hit.Owner.Release()
	c.writeQueue.cancel(key.hash()) // The policy could reject that write, which would then replace this one.
	if stored, check := c.getContent(hit); c.hasDisks() {
		c.putOnDiskInOrder(stored, AdmitAlways, check)
	} else {
		c.putInMemory(stored, AdmitAlways, check)
	}
	return true
}

// getContent returns what stores hit, a whole block, again.
func (c *Cache) getContent(hit Hit) (content, attributeCheck) {
	header := hit.header[:hit.header.headerSize()]
	isRecent := c.checkRequestTime(header)
	return content{header: header, data: hit.Data, startedAt: clock.Now()}, func() bool { return hit.hasAttributes && isRecent() }
}

// CheckResident reports whether the lowest tier has admitted a block, and whether the block is under a pinned prefix
// but exceeds the limit on pinned bytes. It does not count as an access.
func (c *Cache) CheckResident(key Key, version object.Fingerprint) (isResident, isPinRefused bool) {
	t := c.lowestTiers[0]
	if d, _ := c.findOnDisk(key.hash()); d != nil {
		t = d.tier
	}
	e, s, _ := t.acquire(key.hash(), false)
	if s == nil {
		return false, false
	}
	defer s.releaseInBackground()
	if s.stream == windowStream {
		return false, false
	}
	isPinRefused = !e.isPinned && c.isPinned(key)
	if t == c.memory {
		whole := t.medium.readRecord(s, e)
		return whole.key() == key && whole.hasContent(version), isPinRefused
	}
	hit, ok := c.readFromDisk(key, 0, 0, false, func(r record) bool { return r.hasContent(version) })
	if ok {
		hit.Owner.Release()
	}
	return ok, isPinRefused
}

// GetPinnedMemory returns the lowest argument of SetMemoryLimit that evicts no pinned block and covers the loans, which no limit frees.
func (c *Cache) GetPinnedMemory() int64 {
	var pinnedCount int64 // Each disk gets an equal part of the memory.
	for _, t := range c.lowestTiers {
		pinnedCount = max(pinnedCount, t.pinnedCount.Load()*int64(len(c.lowestTiers)))
	}
	if pinnedCount == 0 {
		return c.loanedBytes.Load()
	}
	// A segment of pinned blocks can have an eighth of other records.
	if c.hasDisks() {
		return pinnedCount*8/7*(indexEntryMemory+maxHistoryBytesPerEntry)*4/3 + memorySegmentCapacity + c.loanedBytes.Load()
	}
	return (c.memory.pinnedBytes.Load()+pinnedCount*pinnedEntryOverhead)*8/7 + c.memory.getExternalBytes() + 3*memorySegmentCapacity
}
