package datapath

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// A zone owner copies a missing block from another zone that has it, and otherwise fetches it from the store. So data that one
// zone reads takes no space in the others. See journal/zone-local-blocks.md.

// searchTimeout is how long a miss waits for other zones to say which blocks they have.
const searchTimeout = 500 * time.Millisecond

// BlockQuery asks how many of Count consecutive blocks, from Index on, a worker has cached or is fetching from the store.
type BlockQuery struct {
	Path         object.Path
	Version      object.Fingerprint
	Index, Count int64
}

// ReadCopy implements native.CopyService.
func (s *Service) ReadCopy(path object.Path, selected object.Range, readsDisk bool) native.BlockCopy {
	if selected.IsSuffix || selected.Offset < 0 || selected.Offset >= maxObjectSize {
		return native.BlockCopy{}
	}
	key, peek := blockcache.Key{Path: path, Index: selected.Offset / native.BlockSize}, s.cache.PeekInMemory
	if readsDisk {
		peek = s.cache.Peek
	}
	version, _ := peek(key)
	offset, length := native.ResolveInBlock(selected, version.Size)
	if length == 0 {
		return native.BlockCopy{}
	}
	from := sourceMemory
	hit, ok := s.cache.TryGet(key, version, int(offset%native.BlockSize), int(length))
	if !ok && readsDisk {
		hit, from, ok = s.findBlock(key, version, offset%native.BlockSize, length)
	}
	if !ok {
		return native.BlockCopy{}
	}
	return native.BlockCopy{Version: version, Data: s.serveHit(hit, from, path, version, key.Index)}
}

// serveBlockQuery does not count a block that this worker may itself copy, so that two workers never wait for each other.
func (s *Service) serveBlockQuery(_ context.Context, _ *auth.Key, query BlockQuery) (count int64, _ error) {
	s.hasZoneReaders.Store(true)
	for ; count < min(query.Count, native.BlocksPerRun); count++ {
		s.mu.Lock()
		f := s.flights[newBlockKey(query.Path, query.Version, query.Index+count)]
		s.mu.Unlock()
		if isFetching := f != nil && (f.fetch == nil || f.isFromStore.Load()); !isFetching && !s.isCachedOrPending(query.Path, query.Version, query.Index+count) {
			break
		}
	}
	return count, nil
}

// findZoneSource returns a worker in another zone, and how many of blockCount blocks from index on to copy from it, or 0.
func (s *Service) findZoneSource(ctx context.Context, request *native.BlockRequest, index, blockCount int64) (source ring.Member, count int64) {
	current := s.cluster.Ring()
	// A miss of a reader without a zone searches only in a cluster that has copies.
	hasCopies := s.hasZoneReaders.Load() || s.written.HasZoneLayout()
	if current == nil || request.Version.Size <= native.MaxUncopiedSize || (!request.IsZoneLocal && !hasCopies) {
		return source, 0
	}
	// Only the owner in the whole ring pins a block.
	if owner := s.getRemoteBlockOwner(request.Path, index); owner != nil && request.IsZoneLocal && s.cache.IsPrefixPinned(request.Path) {
		return *owner, blockCount
	}
	if s.fillsZoneFromStore {
		return source, 0
	}
	type answer struct {
		member ring.Member
		count  int64
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	candidates := current.ListOtherZoneOwners(s.zone, native.HashBlock(request.Path, index))
	answers, query := make(chan answer, len(candidates)), BlockQuery{request.Path.Clone(), request.Version, index, blockCount}
	for _, candidate := range candidates {
		member := current.Members[candidate]
		go func() { answers <- answer{member, min(s.cluster.CountBlocks(ctx, member, query), blockCount)} }()
	}
	for remaining := len(candidates); remaining > 0 && count < blockCount; remaining-- {
		if next := <-answers; next.count > count {
			source, count = next.member, next.count
		}
	}
	return source, count
}

// fillFlights completes flights, which are consecutive. The first ones that another zone has are copied from there.
func (s *Service) fillFlights(ctx context.Context, request *native.BlockRequest, flights []*flight, admission blockcache.Admission) {
	if len(flights) == 0 {
		return
	}
	source, count := s.findZoneSource(ctx, request, flights[0].key.blockIndex, int64(len(flights)))
	var copies sync.WaitGroup
	for index, f := range flights[:count] {
		block := *request
		block.Offset, block.Length = native.GetBlockExtent(request.Version.Size, f.key.blockIndex)
		block.ReadBehind, block.ReadAhead = int64(index)*native.BlockSize, (count-int64(index)-1)*native.BlockSize
		block.IsForwarded, block.IsZoneLocal = true, false
		copies.Go(func() {
			if s.copyFromZone(ctx, source, block, f, admission) != nil {
				s.fetchBlocks(ctx, newFetch(request.Caller, false).handle, request, []*flight{f}, admission)
			}
		})
	}
	remaining := slices.Clone(flights[count:])
	clear(flights) // lets the garbage collector free each block before the rest of the run has arrived
	for _, f := range remaining {
		f.isFromStore.Store(true)
	}
	s.fetchParts(ctx, request, remaining, admission)
	copies.Wait()
}

// copyFromZone completes f, unless it returns an error.
func (s *Service) copyFromZone(
	ctx context.Context, source ring.Member, request native.BlockRequest, f *flight, admission blockcache.Admission,
) error {
	if err := s.zoneCopyMemory.Acquire(ctx, request.Length); err != nil {
		return err
	}
	defer s.zoneCopyMemory.Release(request.Length)
	block := &blockcache.Block{Key: blockcache.Key{Path: f.key.path, Index: f.key.blockIndex}, Info: object.Info{Fingerprint: request.Version}, StartedAt: f.createdAt}
	buffer := s.cache.NewBuffer(block, int(request.Length))
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	if err := s.cluster.ReadBlockInto(ctx, source, request, block.Data); err != nil {
		buffer.Release()
		return err
	}
	defer s.removeFlight(f)
	f.buffer, f.data, f.isFromOtherZone = buffer, block.Data, true
	s.putBuffer(f, admission)
	return nil
}
