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
	// WaitForAssemblies returns once earlier writes add no more blocks.
	WaitForAssemblies(ctx context.Context)
	// HasZoneLayout reports whether written blocks of this worker can be in another zone.
	HasZoneLayout() bool
}

type noWrittenBlocks struct{}

func (noWrittenBlocks) WasWritten(object.Path) bool                                      { return false }
func (noWrittenBlocks) IsPending(blockcache.Key, object.Fingerprint) bool                { return false }
func (noWrittenBlocks) WaitForBlock(context.Context, blockcache.Key, object.Fingerprint) {}
func (noWrittenBlocks) WaitForAssemblies(context.Context)                                {}
func (noWrittenBlocks) HasZoneLayout() bool                                              { return false }

// isCachedOrPending reports whether a read of the block is unlikely to need the store.
func (s *Service) isCachedOrPending(path object.Path, version object.Fingerprint, blockIndex int64) bool {
	return s.written.IsPending(blockcache.Key{Path: path, Index: blockIndex}, version) || s.isCached(path, version, blockIndex)
}

// WaitForWrittenBlocks returns once the writes that were acknowledged before the call add no more blocks, or ctx has ended.
func (s *Service) WaitForWrittenBlocks(ctx context.Context) { s.written.WaitForAssemblies(ctx) }
