package datapath

import (
	"context"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

func (s *Service) hasTransferSource(path object.Path, blockIndex int64) bool {
	return s.cluster.HasTransferSource(blockcache.Key{Path: path, Index: blockIndex})
}

// pullForLookup precedes the lookup of a path, which would fetch the uncached bytes and attributes from the store.
func (s *Service) pullForLookup(ctx context.Context, path object.Path, needed *readOptions) {
	if (!needed.NeedsData && !needed.NeedsAttributes) || !s.hasTransferSource(path, 0) {
		return
	}
	version, hasFirstBlock := s.cache.Peek(blockcache.Key{Path: path})
	if (needed.NeedsData && !hasFirstBlock) || (needed.NeedsAttributes && !s.HasFinalAttributes(path, s.findSeenVersion(path))) {
		s.cluster.PullBlocks(ctx, path, []int64{attributesIndex, 0})
		version = s.findSeenVersion(path)
	}
	offset, _, _ := needed.Range.Resolve(version.Size)
	if index := offset / native.BlockSize; needed.NeedsData && index > 0 && s.getRemoteBlockOwner(path, index) == nil &&
		!s.isCached(path, version, index) {
		s.cluster.PullBlocks(ctx, path, []int64{index})
	}
}

// pullForFlights precedes the store request for flights, which are of one run.
func (s *Service) pullForFlights(ctx context.Context, flights []*flight) {
	key := flights[0].key
	if !s.hasTransferSource(key.path, key.blockIndex) {
		return
	}
	var indexes []int64
	for _, f := range flights {
		indexes = append(indexes, f.key.blockIndex)
	}
	s.cluster.PullBlocks(ctx, key.path, indexes)
}
