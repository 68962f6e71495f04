package preload

import (
	"context"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// Nothing replaces the blocks of a deleted object, or the last ones of a shortened one, so under a pin they would stay forever.
// A listing finds them. A stat would count as a client's lookup of an absent path.

// While pins are refused, the interval between two searches doubles after each that has freed nothing.
const minSearchInterval, maxSearchInterval = time.Second, 10 * time.Minute

// blockID is a blockcache.Key that does not alias the cache's memory.
type blockID struct {
	pathHash uint64
	index    int64
}

// removeDeletedBlocks removes the pinned blocks under prefixes that no object has, and pins others in their place.
// It also removes the pages of each pinned block, which no new version replaces.
// The caller holds walkSlot.
func (s *Service) removeDeletedBlocks(ctx context.Context, prefixes blockcache.PrefixSet) (hasRemoved bool, _ error) {
	if len(prefixes) == 0 {
		return false, nil
	}
	// The walk precedes the listing, so that an object which is written meanwhile does not count as deleted.
	sizeByPathHash, isColumnarBlock := map[uint64]int64{}, map[blockID]bool{}
	isSelected := func(key blockcache.Key) bool { return prefixes.Matches(key.Path) }
	if err := s.cache.Walk(ctx, isSelected, func(block blockcache.Residence) {
		if block.IsPinned {
			sizeByPathHash[block.Path.Hash()] = -1
		}
		if block.IsPinned && block.Index < native.FirstPageIndex && native.IsColumnar(block.Path) {
			isColumnarBlock[blockID{block.Path.Hash(), block.Index}] = true
		}
	}); err != nil || len(sizeByPathHash) == 0 {
		return false, err
	}
	for _, prefix := range prefixes {
		request := object.ListRequest{Prefix: prefix, MaxKeys: object.StorePageSize, IsInternal: true}
		for entry, err := range store.ListAll(ctx, s.workers, request) {
			if err != nil {
				return false, err
			}
			if hash := object.NewPath(prefix.Bucket(), entry.Key).Hash(); sizeByPathHash[hash] < 0 {
				sizeByPathHash[hash] = entry.Size
			}
		}
	}
	err := s.cache.Remove(ctx, func(key blockcache.Key) bool {
		size, wasPinned := sizeByPathHash[key.Path.Hash()]
		offset, _ := native.GetBlockExtent(size, key.Index)
		isRedundantPage := key.Index >= native.FirstPageIndex && isColumnarBlock[blockID{key.Path.Hash(), offset / native.BlockSize}]
		return wasPinned && (size < 0 || offset >= size || isRedundantPage)
	}, func(blockcache.Residence) { hasRemoved = true })
	if err == nil && hasRemoved {
		err = s.cache.RefreshPins(ctx)
	}
	return hasRemoved, err
}

// selectPinned returns the prefixes that cover the pinned part of selection.
func (s *Service) selectPinned(selection Selection) blockcache.PrefixSet {
	pinned, selected := blockcache.NewPrefixSet(s.pins.GetPrefixes()), blockcache.NewPrefixSet(selection.Prefixes)
	var prefixes []object.Path
	for _, prefix := range pinned {
		if selected.Matches(prefix) {
			prefixes = append(prefixes, prefix)
		}
	}
	for _, path := range append(selected, selection.Paths...) {
		if pinned.Matches(path) {
			prefixes = append(prefixes, path)
		}
	}
	return blockcache.NewPrefixSet(prefixes)
}

// freePinnedSpace is removeDeletedBlocks for every pin, if a pin has been refused since the last search.
// It reports whether a search has freed nothing.
func (s *Service) freePinnedSpace(ctx context.Context) (hasFreedNothing bool) {
	hasNewRefusals := func() bool { return s.cache.CountRefusedPins() != s.searchedRefusalCount.Load() }
	if !hasNewRefusals() || s.walkSlot.Acquire(ctx, 1) != nil {
		return false
	}
	defer s.walkSlot.Release(1)
	if !hasNewRefusals() {
		return false
	}
	defer s.searchedRefusalCount.Store(s.cache.CountRefusedPins())
	hasRemoved, _ := s.removeDeletedBlocks(ctx, blockcache.NewPrefixSet(s.pins.GetPrefixes())) // The next refusal repeats it.
	return !hasRemoved
}

func (s *Service) freePinnedSpacePeriodically(ctx context.Context) {
	for interval := minSearchInterval; clock.Sleep(ctx, interval) == nil; {
		if s.freePinnedSpace(ctx) {
			interval = min(2*interval, maxSearchInterval)
		} else {
			interval = max(interval/2, minSearchInterval)
		}
	}
}
