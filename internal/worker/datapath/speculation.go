package datapath

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

const (
	// speculationPause is how long fetches stay short after a block was evicted before its first read.
	speculationPause = 5 * time.Second
	// pausedFetchBlocks is the most blocks of one fetch during a pause.
	pausedFetchBlocks = 2
)

// speculation limits the fetching of blocks that no request waits for yet. With more readers than the cache has room
// for their read-ahead, such blocks would evict each other unread, and each would be fetched several times.
type speculation struct {
	// unread has the hashes of blocks that were fetched ahead and not yet read. A collision overwrites one.
	unread [1 << 12]atomic.Uint64
	// pausedUntil is by quota index. A quota that is too small for its readers pauses only them.
	pausedUntil [blockcache.MaxCapacityRuleCount + 1]atomic.Int64
	// prefetchSlots leaves half of Service.streamSlots to the fetches that requests wait for.
	prefetchSlots *semaphore.Weighted
	wastedCount   atomic.Int64
}

func (s *speculation) recordUnread(hash uint64) { s.unread[hash>>52].Store(hash) }

// recordRead reports whether the block was unread.
func (s *speculation) recordRead(hash uint64) bool {
	slot := &s.unread[hash>>52]
	return slot.Load() == hash && slot.CompareAndSwap(hash, 0)
}

// recordMiss is called for a block that is not cached. It pauses only if cache cannot make more room for read-ahead.
func (s *speculation) recordMiss(hash uint64, quotaIndex uint8, cache *blockcache.Cache) {
	if !s.recordRead(hash) {
		return
	}
	s.wastedCount.Add(1)
	if quotaIndex != 0 || !cache.GrowWindow() {
		s.pausedUntil[quotaIndex].Store(int64(clock.Now().Add(speculationPause)))
	}
}

func (s *speculation) isPaused(quotaIndex uint8) bool {
	return int64(clock.Now()) < max(s.pausedUntil[0].Load(), s.pausedUntil[quotaIndex].Load())
}

// getFetchBlockLimit returns the most blocks that one store request may fetch now.
func (s *speculation) getFetchBlockLimit(quotaIndex uint8) int64 {
	if s.isPaused(quotaIndex) {
		return pausedFetchBlocks
	}
	return native.BlocksPerRun
}
