package datapath

import (
	"context"
	"errors"
	"math"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// maxConcurrentCopies bounds the busy blocks that are being sent to their next owners.
const maxConcurrentCopies = 4

// BlockCopy is a block that one worker sends to another.
type BlockCopy = blockcache.Block

func (s *Service) sendBlock(ctx context.Context, member ring.Member, block *blockcache.Block) bool {
	if s.cache.IsRefused(block) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	err := s.cluster.SendBlock(ctx, member, *block)
	if err == nil {
		s.counters.sentBlockCount.Add(1)
	}
	return err == nil
}

// AcceptBlock caches a block from another worker. Only peers may reach it.
func (s *Service) AcceptBlock(block BlockCopy) error {
	expectedLength := int64(0)
	if block.Index != attributesIndex {
		expectedLength = getBlockLength(block.Info.Size, block.Index)
	}
	if block.Info.Size > maxObjectSize || block.Index < attributesIndex || block.Index > math.MaxInt32 ||
		(block.Index >= 0 && expectedLength <= 0) || int64(len(block.Data)) != expectedLength {
		return object.ErrInvalidArgument.Withf("%d bytes are not block %d of an object of %d bytes",
			len(block.Data), block.Index, block.Info.Size)
	}
	// Finding the block counts as an access, which keeps a copy cached while its owner keeps sending it.
	if hit, _, ok := s.findBlock(block.Key, block.Info.Fingerprint, 0, 0); ok {
		hit.Owner.Release()
		return nil
	}
	s.putBlock(&block, blockcache.AdmitByPolicy, nil)
	return nil
}

// handOver sends a block that an observation fetched to its owner. It returns false if this worker should keep it.
func (s *Service) handOver(ctx context.Context, block *blockcache.Block) bool {
	blockOwner := s.getRemoteBlockOwner(block.Path, block.Index)
	return blockOwner != nil && s.sendBlock(ctx, *blockOwner, block)
}

// copyFromBlockOwner completes f with the whole block from its owner, or from the store if the block owner does not answer.
func (s *Service) copyFromBlockOwner(ctx context.Context, blockOwner ring.Member, request native.BlockRequest, f *flight) {
	if s.isCached(request.Path, request.Version, f.key.blockIndex) {
		s.failFlights(ctx, []*flight{f}, errRetryLookup)
		return
	}
	offset, length := f.key.blockIndex*native.BlockSize, getBlockLength(request.Version.Size, f.key.blockIndex)
	request.ReadBehind = max(request.ReadBehind-(request.Offset-offset), 0)
	request.ReadAhead = max(request.ReadAhead-(offset+length-request.Offset-request.Length), 0)
	request.Offset, request.Length, request.IsForwarded = offset, length, true
	if err := s.copyMemory.Acquire(ctx, length); err != nil {
		s.failFlights(ctx, []*flight{f}, err)
		return
	}
	defer s.copyMemory.Release(length)
	f.data = make([]byte, length)
	peerCtx, cancel := context.WithTimeout(ctx, peerTimeout)
	err := s.cluster.ReadBlockInto(peerCtx, blockOwner, request, f.data)
	cancel()
	isFromBlockOwner := err == nil
	if err != nil && !errors.Is(err, object.ErrVersionChanged) {
		var data native.Buffer
		data, _, err = s.readBlock(ctx, &request, func(blockcache.Hit) {})
		copy(f.data, data.Bytes)
		data.Release()
	}
	if err != nil {
		s.failFlights(ctx, []*flight{f}, err)
		return
	}
	defer s.removeFlight(f)
	if !isFromBlockOwner {
		close(f.done)
		return
	}
	block := blockcache.Block{
		Key:  blockcache.Key{Path: request.Path, Index: f.key.blockIndex},
		Info: object.Info{Fingerprint: request.Version}, Data: f.data, StartedAt: f.createdAt,
	}
	s.putBlock(&block, blockcache.AdmitByPolicy, func() { close(f.done) })
}

// copyToNextBlockOwner sends a busy block to the member that inherits it when this worker leaves the ring.
// It returns false if too many copies are in progress.
func (s *Service) copyToNextBlockOwner(current *ring.Ring, path object.Path, version object.Fingerprint, blockIndex int64) bool {
	ranks := current.RankMembers(native.HashBlock(path, blockIndex))
	if blockIndex == attributesIndex || len(ranks) < 2 || !s.cluster.IsSelf(current.Members[ranks[0]]) {
		return true
	}
	if !s.copySlots.TryAcquire(1) {
		return false
	}
	block := blockcache.Block{
		Key: blockcache.Key{Path: path.Clone(), Index: blockIndex}, Info: object.Info{Fingerprint: version},
	}
	return s.startTask(func(ctx context.Context) {
		defer s.copySlots.Release(1)
		if hit, _, ok := s.findBlock(block.Key, version, 0, native.BlockSize); ok {
			defer hit.Owner.Release()
			block.Data = hit.Data
			s.sendBlock(ctx, current.Members[ranks[1]], &block)
		}
	}) == nil
}
