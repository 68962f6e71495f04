package rebalance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// missTimeout limits the wait of a miss for its turn, and then for each answer of the transfer source.
const missTimeout = time.Second

// offer names blocks of a transfer source that the recipient now holds.
type offer struct {
	TransferSource ring.Member
	Keys           []blockcache.Key
	// IsHot says that they are in the transfer source's memory tier.
	IsHot bool
}

// pullRequest names the incarnation that asks.
type pullRequest struct {
	Blocks    []blockRequest
	Recipient ring.Incarnation
	// ErasureCount is the number of erasures that the recipient has applied.
	ErasureCount uint64
}

// blockRequest asks a transfer source for a block, of which the caller has the version Cached, or none.
type blockRequest struct {
	Key    blockcache.Key
	Cached object.Fingerprint `cbor:",omitzero"`
}

// transferSourceSet is immutable.
type transferSourceSet struct {
	byID map[string]transferSource
	// placement has the transfer sources and the other members, but not this worker. So it gives the previous owner of a block.
	placement *ring.Ring
	epoch     uint64
	expiresAt clock.Time
}

type transferSource struct {
	ring.Member
	expiresAt clock.Time
}

// find returns the active transfer sources of the run with the given placement hash: its previous owners in a zone and in the ring.
func (d *transferSourceSet) find(zoneName string, hash uint64) (members []*ring.Member) {
	now := clock.Now()
	if now > d.expiresAt {
		return nil
	}
	for _, index := range slices.Compact([]int{d.placement.GetZoneOwnerIndex(zoneName, hash), d.placement.GetOwnerIndex(hash)}) {
		if member := &d.placement.Members[index]; now < d.byID[member.ID].expiresAt {
			members = append(members, member)
		}
	}
	return members
}

// findTransferSources omits other zones under FillsZoneFromStore, unless the run itself moves to this worker and is no zone's copy.
func (s *Service) findTransferSources(hash uint64) []*ring.Member {
	members := s.transferSources.Load().find(s.Self.Zone, hash)
	if len(members) == 0 || !s.FillsZoneFromStore {
		return members
	}
	if current := s.Workers.Ring(); len(current.Members) == 0 || s.isBlockOwnerIn(current, hash) {
		return members
	}
	return slices.DeleteFunc(members, func(member *ring.Member) bool { return member.Zone != s.Self.Zone })
}

func (s *Service) setTransferSourceLease(member *ring.Member, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, next := clock.Now(), *s.transferSources.Load()
	_, wasTransferSource := next.byID[member.ID]
	previous := next.byID
	next.byID = make(map[string]transferSource, len(previous)+1)
	maps.Copy(next.byID, previous)
	next.byID[member.ID], next.expiresAt = transferSource{*member, now.Add(duration)}, max(next.expiresAt, now.Add(duration))
	maps.DeleteFunc(next.byID, func(_ string, d transferSource) bool { return d.expiresAt < now })
	if epoch := s.Workers.Ring().Epoch; !wasTransferSource || len(next.byID) != len(previous) || epoch != next.epoch {
		members := excludeMembers(s.members, append(slices.Collect(maps.Keys(next.byID)), s.Self.ID)...)
		for _, d := range next.byID {
			members = append(members, d.Member)
		}
		next.placement, next.epoch = newPlacement(members), epoch
	}
	s.transferSources.Store(&next)
}

// serveOffer returns the number of bytes that it pulled.
func (s *Service) serveOffer(ctx context.Context, _ *auth.Key, batch offer) (int64, error) {
	if s.isDraining.Load() {
		return 0, native.ErrDraining
	}
	if len(batch.Keys) == 0 {
		s.setTransferSourceLease(&batch.TransferSource, transferSourceLease)
		return 0, nil
	}
	s.waitForOwnership(ctx, batch.Keys...)
	if err := s.offerSlots.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer s.offerSlots.Release(1)
	defer s.forwardStrayBlocks(&batch)
	return s.pullBatch(ctx, &batch, offerTimeout)
}

// forwardStrayBlocks repeats the pass for the members that have joined since the transfer source's last ring. This worker's first
// pass for them can have preceded the batch.
func (s *Service) forwardStrayBlocks(batch *offer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isMemberOf(s.members) || batch.TransferSource.ID == s.Self.ID {
		return
	}
	placement := newPlacement(excludeMembers(s.members, batch.TransferSource.ID))
	var zoneName string
	if batch.TransferSource.Zone == s.Self.Zone { // It also offers the zone's copies.
		zoneName = s.Self.Zone
	}
	for _, key := range batch.Keys {
		index := placement.GetZoneOwnerIndex(zoneName, native.HashBlock(key.Path, key.Index))
		blockOwner := &placement.Members[index]
		if blockOwner.ID != s.Self.ID && !slices.Contains(s.joinerIDs[s.passJoinerCount:], blockOwner.ID) {
			s.joinerIDs = append(s.joinerIDs, blockOwner.ID)
			s.requestPass()
		}
	}
}

// pullBatch applies timeout to the transfer source's answer, and not to this worker's own disk.
func (s *Service) pullBatch(ctx context.Context, batch *offer, timeout time.Duration) (byteCount int64, _ error) {
	requests := make([]blockRequest, len(batch.Keys))
	for index, key := range batch.Keys {
		requests[index].Key = key
		requests[index].Cached, _ = s.Cache.Peek(key)
	}
	askedAt := clock.Now() // An erasure that ErasureCount lacks ends later, and so refuses the blocks.
	pull := pullRequest{Blocks: requests, ErasureCount: s.Cache.GetErasureCount()}
	if s.owner != nil {
		pull.Recipient = s.owner.GetIncarnation()
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	blocks, err := callMember[[]movedBlock](ctx, s, &batch.TransferSource, pullCall, pull)
	for _, block := range blocks {
		s.importBlock(&block, askedAt, batch.IsHot)
		byteCount += int64(len(block.Data))
	}
	return byteCount, err
}

// HasTransferSource implements datapath.TransferSources.
func (s *Service) HasTransferSource(key blockcache.Key) bool {
	return len(s.findTransferSources(native.HashBlock(key.Path, key.Index))) > 0
}

// PullBlocks implements datapath.TransferSources.
func (s *Service) PullBlocks(ctx context.Context, path object.Path, indexes []int64) {
	_, _, _ = s.missPulls.Do(fmt.Sprint(indexes, path), func() (any, error) { // After a failure, the caller asks the store.
		return nil, s.pullForMiss(context.WithoutCancel(ctx), path, indexes)
	})
}

func (s *Service) pullForMiss(ctx context.Context, path object.Path, indexes []int64) error {
	if indexes[0] == blockcache.AttributesIndex { // A lookup follows, which would wait too.
		s.waitForOwnership(ctx, blockcache.Key{Path: path})
	}
	queueCtx, cancel := context.WithTimeout(ctx, missTimeout)
	defer cancel()
	if err := s.missSlots.Acquire(queueCtx, 1); err != nil {
		return err
	}
	defer s.missSlots.Release(1)
	var failures []error
	for _, member := range s.findTransferSources(native.HashBlock(path, indexes[0])) {
		failures = append(failures, s.pullFromSource(ctx, member, path, indexes))
	}
	return errors.Join(failures...)
}

func (s *Service) pullFromSource(ctx context.Context, member *ring.Member, path object.Path, indexes []int64) error {
	for chunk := range slices.Chunk(indexes, batchSize/native.BlockSize) {
		batch := offer{TransferSource: *member, IsHot: true}
		for _, index := range chunk {
			batch.Keys = append(batch.Keys, blockcache.Key{Path: path, Index: index})
		}
		_, err := s.pullBatch(ctx, &batch, missTimeout)
		if errors.Is(err, context.DeadlineExceeded) {
			s.setTransferSourceLease(member, 0) // until its next announcement
		}
		if err != nil {
			return err
		}
	}
	return nil
}
