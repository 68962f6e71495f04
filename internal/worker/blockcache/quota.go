package blockcache

import (
	"cmp"
	"slices"

	"github.com/loxbridge/ringcache/internal/object"
)

// At its quota, a prefix replaces only its own blocks, by the tier's policy on a clock that counts its own missed bytes.
//
//  1. A block with no history replaces the oldest segment that has had few hits since it was last examined.
//  2. Any other block only passes through the prefix's window, so that the cached part of a shuffled dataset stays in place.
//  3. Such blocks also have the segments examined, and evict those that have long been idle, so that an old dataset gives way.
const (
	// Rule 3 examines sweepRatio bytes for each rejected one. A segment is idle after misses of idlePercent of the quota,
	// which exceeds two epochs of a dataset of twice the quota.
	sweepRatio, idlePercent = 2, 250
	// A segment is in use if 1/inUseDivisor of its bytes have had a hit.
	inUseDivisor = 4
	// The window has 1/quotaWindowDivisor of a quota. Large blocks get up to half, for minReadAheadWindow.
	quotaWindowDivisor, minReadAheadWindow = 8, 32 << 20
)

// quotaQueue has the segments with unpinned entries under one quota, oldest first. It can also have others.
type quotaQueue struct {
	main, window []*segment
	// compactedLength is the number of segments after the last removal of evicted ones.
	compactedLength int
	// sweepCredit is the bytes that rule 3 may examine.
	sweepCredit int64
	// missedBytes is the clock, and rejectedAt its value at the last block for the window.
	missedBytes, rejectedAt int64
}

func (q *quotaQueue) add(s *segment) {
	if len(q.main)+len(q.window) > 2*q.compactedLength {
		isEvicted := func(s *segment) bool { return s.isEvicted.Load() }
		q.main, q.window = slices.DeleteFunc(q.main, isEvicted), slices.DeleteFunc(q.window, isEvicted)
		q.compactedLength = len(q.main) + len(q.window)
	}
	if s.quotaUsedAt = q.missedBytes; s.stream == windowStream {
		q.window = append(q.window, s)
	} else {
		q.main = append(q.main, s)
	}
}

// getWindowBytes includes the records that are being written, as the totals of an account do.
func (q *quotaQueue) getWindowBytes() (byteCount int64) {
	for _, s := range q.window {
		if s.writerCount.Load() > 0 {
			byteCount += int64(s.length)
		} else {
			byteCount += s.liveBytes.Load()
		}
	}
	return byteCount
}

// FindQuotaIndex returns a number that paths have in common if they have the same quota. It is 0 for a path without one.
func (c *Cache) FindQuotaIndex(path object.Path) uint8 {
	plan := c.memory.getPlan()
	return uint8(plan.byID[plan.findAccount(path)].quotaOwner)
}

// setAccountLocked is for a new segment.
func (t *tier) setAccountLocked(s *segment, id accountID) {
	s.account.Store(uint32(id))
	if owner := t.getPlan().byID[id].quotaOwner; owner != 0 {
		t.accounts.queues[owner].add(s)
	}
}

// rebuildQuotaQueues adds the segments that a walk has found to those that were created meanwhile.
func (t *tier) rebuildQuotaQueues(found map[accountID][]*segment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for owner := range t.accounts.queues {
		q, isQueued := &t.accounts.queues[owner], map[*segment]bool{}
		segments := slices.Concat(found[accountID(owner)], q.main, q.window)
		slices.SortStableFunc(segments, func(a, b *segment) int { return cmp.Compare(a.getMeanTick(), b.getMeanTick()) })
		*q = quotaQueue{}
		for _, s := range segments {
			if !isQueued[s] && t.getPlan().quotas[owner] > 0 {
				isQueued[s] = true
				q.add(s)
			}
		}
	}
}

// quotaUse is one write under a quota. Its methods need tier.mu.
type quotaUse struct {
	*tier
	*quotaQueue
	plan          *tierPlan
	writer, owner accountID
	size          int64
}

// findQuotaLocked returns false if no quota applies to the account writer.
func (t *tier) findQuotaLocked(writer accountID, size int) (_ quotaUse, ok bool) {
	plan := t.getPlan()
	owner := plan.byID[writer].quotaOwner
	return quotaUse{t, &t.accounts.queues[owner], plan, writer, owner, int64(size)}, owner != 0
}

// getExcess returns by how much the write would exceed the quota.
func (u *quotaUse) getExcess() int64 {
	byteCount, _, _ := u.sumAccounts(u.plan.byID[u.owner].quotaMembers)
	return byteCount + u.size - u.plan.quotas[u.owner]
}

func (u *quotaUse) getWindowSize() int64 {
	quota := u.plan.quotas[u.owner]
	if u.size < largeBlockSize {
		return quota / quotaWindowDivisor
	}
	return max(quota/quotaWindowDivisor, min(quota/2, minReadAheadWindow))
}

// admitForAccountLocked is admitLocked with the reserve and the quota of the account.
func (t *tier) admitForAccountLocked(id accountID, hash uint64, size int, admission Admission) (_ stream, isProven bool) {
	if id == 0 {
		return t.admitLocked(hash, size, admission)
	}
	if t.updateReserveScaleLocked(); t.isReservedLocked(id, 0) {
		admission = AdmitAlways
	}
	use, hasQuota := t.findQuotaLocked(id, size)
	if !hasQuota || admission == AdmitIfUnused {
		return t.admitLocked(hash, size, admission)
	}
	// The tier's clock stands still for a block that replaces one of its own prefix, so that others do not age.
	excess, tick := use.getExcess(), t.tick.Load()
	last, _ := t.history.getAccesses(hash, tick)
	isNew := admission == AdmitAlways || last == 0 || tick-last > historyTicks
	if !isNew && excess+use.getWindowSize() > 0 && excess+use.getWindowSize() > use.getWindowBytes() {
		t.history.recordAccess(hash, tick)
		use.sweep()
		return windowStream, false
	}
	if excess+int64(t.getSegmentLimit(id)) > 0 {
		return mainStream, false
	}
	return t.admitLocked(hash, size, admission)
}

// sweep is rule 3.
func (u *quotaUse) sweep() {
	u.sweepCredit += sweepRatio * u.size
	for tries := len(u.main); tries > 0 && len(u.main) > 0; tries-- {
		liveBytes := u.main[0].liveBytes.Load()
		if u.sweepCredit < liveBytes {
			return
		}
		u.sweepCredit -= liveBytes
		u.examineOldest(&u.main, u.plan.quotas[u.owner]/100*idlePercent)
	}
	u.sweepCredit = 0
}

// fitQuotaLocked evicts the blocks under the account's quota until size more bytes fit, and reports whether they do.
func (t *tier) fitQuotaLocked(id accountID, size int, selected stream) bool {
	use, hasQuota := t.findQuotaLocked(id, size)
	if !hasQuota {
		return true
	}
	q := use.quotaQueue
	if q.missedBytes += use.size; selected == windowStream {
		q.rejectedAt = q.missedBytes
	}
	if selected == writtenStream {
		return use.evictUnused()
	}
	// The first examination of a segment clears its hits, and the second evicts it or moves it.
	mainTries, windowTries := 3*len(q.main), len(q.window)
	for use.getExcess() > 0 {
		isWindowIdle := q.missedBytes-q.rejectedAt > use.plan.quotas[use.owner]/2
		hasMain, hasWindow := mainTries > 0 && len(q.main) > 0, windowTries > 0 && len(q.window) > 0
		// Without the margin, a window at its size would take turns with the main part, and replace all of that.
		isWindowFull := q.getWindowBytes()+use.size > use.getWindowSize()/8*7
		switch {
		case hasWindow && (!hasMain || isWindowIdle || isWindowFull):
			windowTries--
			use.examineOldest(&q.window, 0)
		case hasMain:
			mainTries--
			use.examineOldest(&q.main, 0)
		default:
			return false
		}
	}
	return true
}

// evictUnused makes room for a written block, which replaces no block in use.
func (u *quotaUse) evictUnused() bool {
	for tries := min(len(u.main), sampleSize); u.getExcess() > 0; tries-- {
		if tries == 0 || len(u.main) == 0 {
			return false
		}
		s, idleTick := u.main[0], u.idleTick.Load()
		if u.hasEntry(s, func(e entry) bool { return e.tick >= idleTick && (e.hitCount > 0 || s.stream != writtenStream) }) {
			u.main = append(u.main[1:], s)
		} else {
			u.examineOldest(&u.main, 0)
		}
	}
	return true
}

// examineOldest evicts the quota's entries from the first segment of queue, or moves that to the end if it is in use
// or has been within the last minIdleBytes.
func (u *quotaUse) examineOldest(queue *[]*segment, minIdleBytes int64) {
	s := (*queue)[0]
	if *queue = (*queue)[1:]; s.isEvicted.Load() {
		return
	}
	if s.writerCount.Load() > 0 {
		*queue = append(*queue, s)
		return
	}
	u.history.resize(u.entryCount.Load(), u.limit.Load(), u.entryLimit.Load())
	victims, victimBytes, keptBytes := u.selectVictims(s)
	isInUse := keptBytes*inUseDivisor >= victimBytes+keptBytes && keptBytes > 0 && s.stream != windowStream
	if !isInUse && minIdleBytes > 0 && u.missedBytes-s.quotaUsedAt < minIdleBytes {
		*queue = append(*queue, s) // Its hits keep adding up.
		return
	}
	if u.clearHits(s); isInUse {
		*queue, s.quotaUsedAt = append(*queue, s), u.missedBytes
		return
	}
	u.closeLocked(s)
	for _, victim := range victims {
		u.remove(victim.hash, victim.entry)
		u.finishEvictionLocked(s, victim.hash, victim.entry)
	}
	// Dead records would take space outside the quota.
	if isOwn := u.plan.byID[s.getAccount()].quotaOwner == u.owner; (isOwn && s.pinnedBytes.Load() == 0) || s.liveBytes.Load() == 0 {
		u.evictLocked(s, func(survivors []hashedEntry) []hashedEntry { return survivors })
	} else if keptBytes > 0 {
		*queue = append(*queue, s)
	}
}

// selectVictims returns the unpinned entries of the quota in s that are neither in use nor reserved.
func (u *quotaUse) selectVictims(s *segment) (victims []hashedEntry, victimBytes, keptBytes int64) {
	for _, hash := range s.hashes {
		e, ok := u.find(hash)
		rule := &u.plan.byID[e.account]
		if !ok || e.slot != s.slot || e.isPinned || rule.quotaOwner != u.owner {
			continue
		}
		hasHit := e.hitCount > 0
		if !hasHit && u.plan.upper != nil { // Its hits reach the disk only when its clock ticks.
			copied, _ := u.plan.upper.find(hash)
			hasHit = copied.hitCount > 0
		}
		isOthersReserve := rule.reserveOwner != u.plan.byID[u.writer].reserveOwner && u.isReservedLocked(e.account, s.liveBytes.Load())
		if isOthersReserve || (hasHit && s.stream != windowStream) {
			keptBytes += int64(e.size)
		} else {
			victims, victimBytes = append(victims, hashedEntry{hash, e}), victimBytes+int64(e.size)
		}
	}
	return victims, victimBytes, keptBytes
}

// clearHits is for the quota's entries in s, and their copies in memory.
func (u *quotaUse) clearHits(s *segment) {
	clearEntry := func(e *entry) bool {
		if u.plan.byID[e.account].quotaOwner == u.owner {
			e.hitCount = 0
		}
		return true
	}
	for _, hash := range s.hashes {
		if u.updateEntry(hash, clearEntry); u.plan.upper != nil {
			u.plan.upper.updateEntry(hash, clearEntry)
		}
	}
}

// finishEvictionLocked follows the eviction of e from s. Under a quota the block leaves memory too, so that the quota
// bounds both tiers together.
func (t *tier) finishEvictionLocked(s *segment, hash uint64, e entry) {
	if s.stream != windowStream {
		t.history.recordAccess(hash, e.tick)
		t.evictionCount.Add(1)
	}
	plan := t.getPlan()
	if plan.upper == nil || plan.byID[e.account].quotaOwner == 0 {
		return
	}
	if copied, owner, _ := plan.upper.acquire(hash, false); owner != nil {
		plan.upper.remove(hash, copied)
		if owner.liveBytes.Load() == 0 {
			plan.upper.retire(owner)
		}
		owner.Release()
	}
}

// trimQuotas evicts down to the quotas. It takes no lock unless one is exceeded.
func (t *tier) trimQuotas() error {
	plan := t.getPlan()
	if !slices.ContainsFunc(plan.sorted, func(id accountID) bool {
		byteCount, _, _ := t.sumAccounts(plan.byID[id].quotaMembers)
		return byteCount > plan.quotas[id]
	}) {
		return nil
	}
	return t.runStep(func() error {
		t.trimQuotasInStep()
		return nil
	})
}

// trimQuotasInStep tries each member as the writer, because a reserve inside a quota yields only to its own account.
func (t *tier) trimQuotasInStep() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.updateReserveScaleLocked()
	for _, id := range t.getPlan().sorted {
		t.fitQuotaLocked(id, 0, mainStream)
	}
}

// getPinLimit leaves the window of a quota to the blocks that are not pinned.
func getPinLimit(quota int64) int64 { return quota - quota/quotaWindowDivisor }

// fitsPinQuota reports whether size more pinned bytes fit the quota of the account.
func (t *tier) fitsPinQuota(plan *tierPlan, id accountID, size int64) bool {
	owner := plan.byID[id].quotaOwner
	if owner == 0 {
		return true
	}
	_, pinnedBytes, _ := t.sumAccounts(plan.byID[owner].quotaMembers)
	return pinnedBytes+size <= getPinLimit(plan.quotas[owner])
}

func (t *tier) hasPinsOverQuota() bool {
	plan := t.getPlan()
	return slices.ContainsFunc(plan.sorted, func(id accountID) bool { return !t.fitsPinQuota(plan, id, 0) })
}
