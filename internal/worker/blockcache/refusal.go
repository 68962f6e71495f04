package blockcache

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// An erasure walks the tiers once, so it would miss a block that is still on its way. No block is stored whose transfer has
// started before the end of a Refusal of its key.

// maxEndedRefusals bounds the ended refusals that keep their match. An older one refuses the earlier transfers of every key.
const maxEndedRefusals = 64

// Refusal keeps blocks out of a Cache.
type Refusal struct {
	set   *refusalSet
	match func(Key) bool
	// endsAt is guarded by set.mutex.
	endsAt clock.Time
}

type refusalSet struct {
	mutex    sync.Mutex
	refusals []*Refusal
	// floor is the latest end of a refusal that has been dropped.
	floor clock.Time
	// putting has the header of each record that has been admitted, and is not yet in its tier.
	putting []record
}

// Refuse returns once no more block that match accepts can enter a tier. The refusal lasts until End, or for timeout, also if
// the result is an error. match must be safe for concurrent use.
func (c *Cache) Refuse(ctx context.Context, match func(Key) bool, timeout time.Duration) (*Refusal, error) {
	refusal := &Refusal{set: &c.refusals, match: match, endsAt: clock.Now().Add(timeout)}
	c.refusals.add(refusal)
	ctx, cancel := context.WithTimeoutCause(ctx, diskHangTimeout, errDiskHangs)
	defer cancel()
	for c.refusals.isPutting(match) {
		if clock.Sleep(ctx, time.Millisecond) != nil {
			return refusal, fmt.Errorf("wait for the writes of the blocks to erase: %w", context.Cause(ctx))
		}
	}
	return refusal, nil
}

// End admits the blocks whose transfers start later.
func (r *Refusal) End() { r.TrySetTimeout(0) }

// TrySetTimeout makes r end after timeout, unless it has already ended.
func (r *Refusal) TrySetTimeout(timeout time.Duration) bool {
	r.set.mutex.Lock()
	defer r.set.mutex.Unlock()
	now := clock.Now()
	if r.endsAt <= now {
		return false
	}
	r.endsAt = now.Add(timeout)
	return true
}

// IsRefused reports whether the cache would refuse block, which must then not be passed on to another worker either.
func (c *Cache) IsRefused(block *Block) bool {
	c.refusals.mutex.Lock()
	defer c.refusals.mutex.Unlock()
	return c.refusals.isRefusedLocked(block.Key, block.StartedAt)
}

func (s *refusalSet) add(added *Refusal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, excessCount := clock.Now(), len(s.refusals)-maxEndedRefusals
	s.refusals = append(slices.DeleteFunc(s.refusals, func(r *Refusal) bool {
		if excessCount <= 0 || r.endsAt > now {
			return false
		}
		s.floor, excessCount = max(s.floor, r.endsAt), excessCount-1
		return true
	}), added)
}

func (s *refusalSet) isRefusedLocked(key Key, startedAt clock.Time) bool {
	if len(s.refusals) == 0 {
		return false
	}
	if startedAt == 0 {
		startedAt = clock.Now()
	}
	return startedAt < s.floor || slices.ContainsFunc(s.refusals, func(r *Refusal) bool { return startedAt < r.endsAt && r.match(key) })
}

// tryStartPut reports whether stored may enter a tier. If so, endPut must follow.
func (s *refusalSet) tryStartPut(stored content) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isRefusedLocked(stored.header.key(), stored.startedAt) {
		return false
	}
	s.putting = append(s.putting, stored.header)
	return true
}

func (s *refusalSet) endPut(stored content) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.putting, func(header record) bool { return &header[0] == &stored.header[0] })
	s.putting = slices.Delete(s.putting, index, index+1)
}

func (s *refusalSet) isPutting(match func(Key) bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.putting, func(header record) bool { return match(header.key()) })
}
