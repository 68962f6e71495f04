package datapath

import (
	"context"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// WrittenBlocks caches the blocks of acknowledged writes in the background, as writecache.Service does.
type WrittenBlocks interface {
	// WasWritten reports whether the blocks of path, which this worker owns, were recently cached by a write, in some zone.
	WasWritten(path object.Path) bool
	// IsPending reports whether this worker is about to cache the block, and WaitForBlock has it do so at once.
	IsPending(key blockcache.Key, version object.Fingerprint) bool
	WaitForBlock(ctx context.Context, key blockcache.Key, version object.Fingerprint)
	// Erase returns once earlier writes of the paths that match add no more blocks, and their staged bytes are freed.
	Erase(ctx context.Context, matches func(object.Path) bool)
	// HasZoneLayout reports whether written blocks of this worker can be in another zone.
	HasZoneLayout() bool
}

type noWrittenBlocks struct{}

func (noWrittenBlocks) WasWritten(object.Path) bool                                      { return false }
func (noWrittenBlocks) IsPending(blockcache.Key, object.Fingerprint) bool                { return false }
func (noWrittenBlocks) WaitForBlock(context.Context, blockcache.Key, object.Fingerprint) {}
func (noWrittenBlocks) Erase(context.Context, func(object.Path) bool)                    {}
func (noWrittenBlocks) HasZoneLayout() bool                                              { return false }

// isCachedOrPending reports whether a read of the block is unlikely to need the store.
func (s *Service) isCachedOrPending(path object.Path, version object.Fingerprint, blockIndex int64) bool {
	return s.written.IsPending(blockcache.Key{Path: path, Index: blockIndex}, version) || s.isCached(path, version, blockIndex)
}

// EraseStagedBytes precedes an eviction of the keys that match, which selects them by path. It returns early if ctx ends.
func (s *Service) EraseStagedBytes(ctx context.Context, match func(blockcache.Key) bool) {
	s.written.Erase(ctx, func(path object.Path) bool { return match(blockcache.Key{Path: path}) })
}
