package blockcache

import (
	"cmp"
	"container/list"
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

// The policy has three rules (journal/eviction-policy.md).
//
//  1. A block with no history is admitted, so that a new working set is cached on its first pass.
//  2. Any other block is admitted only on its third access since the victim's last one. In shuffled epochs no block is
//     read three times between two reads of another, so the cached part of a dataset stays in place and all of it hits.
//  3. The victim is the least recently used segment of a sample. Frequent entries are exempt while they take no more
//     than a quarter of the tier, so that one scan does not flush them.
const (
	ticksPerCapacity = 64
	sampleSize       = 32
	// historyTicks is how long an access is remembered, and protectionTicks how long an idle frequent entry is exempt.
	historyTicks    = 64 * ticksPerCapacity
	protectionTicks = 8 * ticksPerCapacity
	// The window is larger while it receives large blocks, because it must hold their read-ahead.
	smallWindowDivisor, largeWindowDivisor = 128, 16
	// GrowWindow stops at 1/maxWindowDivisor of the tier, and the growth decays over about windowDecayTicks.
	maxWindowDivisor, windowDecayTicks = 4, 16 * ticksPerCapacity
	largeWindowTicks                   = 4 * ticksPerCapacity
	largeBlockSize                     = MaxBlockSize / 4
)

// Admission selects how a block enters a full tier.
type Admission int

const (
	// AdmitByPolicy keeps a block that the policy rejects for a short time only.
	AdmitByPolicy Admission = iota
	// AdmitAlways bypasses the policy.
	AdmitAlways
	// AdmitIfUnused is for a written block, which is skipped unless it can replace blocks that are not in use.
	AdmitIfUnused
	// admitOrSkip does not store a block that the policy rejects.
	admitOrSkip
)

// policy is guarded by tier.mu, except for the atomic fields, which GrowWindow uses.
type policy struct {
	history        history
	sampler        rand.PCG
	bytesInTick    int64
	largeWindowEnd atomic.Uint32
	windowGrowth   atomic.Int64
	// victimTick is the last access of the least recently used segment, as sampled in the current tick.
	victimTick uint32
	// periodTick began with the current idlePeriod, and idleTick with the previous one.
	periodTick, idleTick atomic.Uint32
	// written lists the segments of writtenStream that are not known to have had a hit, oldest first.
	written      list.List
	writtenBytes int64
}

func (t *tier) getWindowLimit() int64 {
	if t.tick.Load() < t.largeWindowEnd.Load() {
		return t.limit.Load()/largeWindowDivisor + t.windowGrowth.Load()
	}
	return t.limit.Load() / smallWindowDivisor
}

// GrowWindow gives the blocks that the policy rejected more time in the lowest tier. Call it when one was evicted before
// its first read. It returns false if the window cannot grow, or is not in use and so was not the cause.
// It takes no lock, since a hung disk can hold tier.mu.
func (c *Cache) GrowWindow() (canGrow bool) {
	for _, t := range c.lowestTiers {
		canGrow = t.growWindow() || canGrow
	}
	return canGrow
}

func (t *tier) growWindow() bool {
	if t.tick.Load() >= t.largeWindowEnd.Load() || t.getWindowLimit() >= t.limit.Load()/maxWindowDivisor {
		return false
	}
	// Until the window has filled its present limit, more losses are to be expected and say nothing new.
	if t.windowBytes.Load()+2*int64(t.segmentCapacity) >= t.getWindowLimit() {
		t.windowGrowth.Add(t.limit.Load() / largeWindowDivisor / 2)
	}
	return true
}

func (t *tier) advanceClockLocked(size int) {
	t.bytesInTick += int64(size)
	if t.bytesInTick < t.limit.Load()/ticksPerCapacity {
		return
	}
	t.bytesInTick = 0
	t.windowGrowth.Add(-t.windowGrowth.Load() / windowDecayTicks)
	t.tick.Add(1)
	if victim := t.sampleVictimLocked(false); victim != nil {
		t.victimTick = uint32(victim.getMeanTick() + 0.5)
	}
}

// admitLocked selects the stream of a missed block. isProven means that the block may displace frequent entries.
func (t *tier) admitLocked(hash uint64, size int, admission Admission) (selected stream, isProven bool) {
	if admission == AdmitIfUnused {
		return writtenStream, false
	}
	t.advanceClockLocked(size)
	if admission == AdmitAlways {
		return mainStream, true
	}
	if isAdmitted, isProven := t.decideAdmissionLocked(hash, size); isAdmitted {
		return mainStream, isProven
	}
	tick := t.tick.Load()
	t.history.recordAccess(hash, tick)
	if size >= largeBlockSize && admission != admitOrSkip {
		t.largeWindowEnd.Store(tick + largeWindowTicks)
	}
	return windowStream, false
}

func (t *tier) decideAdmissionLocked(hash uint64, size int) (isAdmitted, isProven bool) {
	mainLimit := t.getUsableBytes() - t.getWindowLimit() - int64(t.segmentCapacity)
	if t.chargedBytes.Load()-t.windowBytes.Load()+int64(size) < mainLimit && t.entryCount.Load() < t.entryLimit.Load()/8*7 {
		return true, false
	}
	tick := t.tick.Load()
	last, beforeLast := t.history.getAccesses(hash, tick)
	if last == 0 || tick-last > historyTicks {
		return true, false
	}
	return beforeLast > t.victimTick, true
}

// checkAdmission reports whether a block would be admitted. If not, it counts as a rejected access.
func (t *tier) checkAdmission(hash uint64, size int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	isAdmitted, _ := t.decideAdmissionLocked(hash, size)
	if !isAdmitted {
		t.admitLocked(hash, size, admitOrSkip)
	}
	return isAdmitted
}

func (s *segment) getMeanTick() float64 {
	return float64(s.tickSum.Load()) / float64(max(s.liveBytes.Load(), 1))
}

// sampleVictimLocked returns nil if every segment is pinned or reserved. It prefers segments that are old or mostly garbage.
func (t *tier) sampleVictimLocked(isProtecting bool) (victim *segment) {
	now, bestScore := float64(t.tick.Load()), 0.0
	randomCount := 0
	if len(t.segments) > sampleSize {
		randomCount = sampleSize
	}
	// After the random sample, every segment is tried in order until one is not pinned.
	for i := -randomCount; i < len(t.segments) && (i < 0 || randomCount == 0 || victim == nil); i++ {
		s := t.segments[max(i, 0)]
		if i < 0 {
			s = t.segments[t.sampler.Uint64()%uint64(len(t.segments))]
		}
		length, frequentBytes := float64(max(s.length, 1)), float64(s.frequentBytes.Load())
		if float64(s.pinnedBytes.Load()) > length*7/8 || t.isReservedSegmentLocked(s) {
			continue
		}
		idleTicks := max(now-s.getMeanTick(), 0)
		score := (idleTicks + 2 - frequentBytes/length) * length / float64(max(s.liveBytes.Load(), 1))
		if t.isBeingWrittenLocked(s) || (isProtecting && frequentBytes > length/2 && idleTicks < protectionTicks) {
			score = min(score/protectionTicks/2, 0.5) // below the score of any other segment
		}
		if score > bestScore {
			victim, bestScore = s, score
		}
	}
	return victim
}

// evictOneLocked reports whether it found a segment to evict.
func (t *tier) evictOneLocked(isProven bool) bool {
	t.history.resize(t.entryCount.Load(), t.limit.Load(), t.entryLimit.Load())
	t.updateReserveScaleLocked()
	isProtecting := !isProven && t.frequentBytes.Load() <= t.limit.Load()/4
	var victim *segment
	if t.writtenBytes > t.limit.Load()/writtenDivisor {
		if victim = t.findUnreadLocked(); victim != nil {
			t.evictLocked(victim, nil)
			return true
		}
	}
	if len(t.window) > 1 && t.windowBytes.Load() > t.getWindowLimit() && t.window[0].pinnedBytes.Load() == 0 {
		victim = t.window[0]
	} else if victim = t.sampleVictimLocked(isProtecting); victim == nil {
		return false
	}
	now := t.tick.Load()
	recentTick := (victim.getMeanTick() + float64(now)) / 2
	t.evictLocked(victim, func(entries []hashedEntry) []hashedEntry {
		var reserved []hashedEntry
		entries = slices.DeleteFunc(entries, func(e hashedEntry) bool {
			if !e.isPinned && t.isReservedLocked(e.account, victim.liveBytes.Load()) {
				reserved = append(reserved, e)
				return true
			}
			isProtected := isProtecting && e.isFrequent() && now-e.tick < protectionTicks
			isRecent := e.hitCount > 0 && float64(e.tick) > recentTick
			return !e.isPinned && (victim.stream == windowStream || (!isProtected && !isRecent))
		})
		slices.SortFunc(entries, func(a, b hashedEntry) int { return cmp.Compare(b.hitCount, a.hitCount) })
		// Copying at most half of a segment bounds the write amplification at two.
		remainingBytes := victim.length/2 - int(victim.pinnedBytes.Load())
		return append(slices.DeleteFunc(entries, func(e hashedEntry) bool {
			if !e.isPinned {
				remainingBytes -= int(e.size)
			}
			return !e.isPinned && remainingBytes < 0
		}), reserved...)
	})
	return true
}
