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

// missTimeout limits the wait of a miss for its turn, and then for each answer of the donor.
const missTimeout = time.Second

// offer names blocks of Donor that the recipient now holds.
type offer struct {
	Donor ring.Member
	Keys  []blockcache.Key
	// IsHot says that they are in the donor's memory tier.
	IsHot bool
}

// blockRequest asks a donor for a block, of which the caller has the version Cached, or none.
type blockRequest struct {
	Key    blockcache.Key
	Cached object.Fingerprint `cbor:",omitzero"`
}

// donorSet is immutable.
type donorSet struct {
	byID map[string]donor
	// placement has the donors and the other members, but not this worker. So it gives the previous holder of a block.
	placement *ring.Ring
	epoch     uint64
	expiresAt clock.Time
}

type donor struct {
	ring.Member
	expiresAt clock.Time
}

// find returns the active donor of the run with the given placement hash, or nil.
func (d *donorSet) find(hash uint64) *ring.Member {
	now := clock.Now()
	if now > d.expiresAt {
		return nil
	}
	if member := d.placement.GetOwner(hash); now < d.byID[member.ID].expiresAt {
		return member
	}
	return nil
}

func (s *Service) setDonorLease(member *ring.Member, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, next := clock.Now(), *s.donors.Load()
	_, wasDonor := next.byID[member.ID]
	previous := next.byID
	next.byID = make(map[string]donor, len(previous)+1)
	maps.Copy(next.byID, previous)
	next.byID[member.ID], next.expiresAt = donor{*member, now.Add(duration)}, max(next.expiresAt, now.Add(duration))
	maps.DeleteFunc(next.byID, func(_ string, d donor) bool { return d.expiresAt < now })
	if epoch := s.Workers.Ring().Epoch; !wasDonor || len(next.byID) != len(previous) || epoch != next.epoch {
		members := excludeMembers(s.members, append(slices.Collect(maps.Keys(next.byID)), s.Self.ID)...)
		for _, d := range next.byID {
			members = append(members, d.Member)
		}
		next.placement, next.epoch = newPlacement(members), epoch
	}
	s.donors.Store(&next)
}

// serveOffer returns the number of bytes that it pulled.
func (s *Service) serveOffer(ctx context.Context, _ *auth.Key, batch offer) (int64, error) {
	if s.isDraining.Load() {
		return 0, native.ErrDraining
	}
	if len(batch.Keys) == 0 {
		s.setDonorLease(&batch.Donor, donorLease)
		return 0, nil
	}
	if err := s.offerSlots.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer s.offerSlots.Release(1)
	defer s.forwardStrayBlocks(&batch)
	return s.pullBatch(ctx, &batch, offerTimeout)
}

// forwardStrayBlocks repeats the pass for the members that have joined since the donor's last ring. This worker's first
// pass for them can have preceded the batch.
func (s *Service) forwardStrayBlocks(batch *offer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isMemberOf(s.members) {
		return
	}
	placement := newPlacement(excludeMembers(s.members, batch.Donor.ID))
	for _, key := range batch.Keys {
		holder := placement.GetOwner(native.HashBlock(key.Path, key.Index))
		if holder != nil && holder.ID != s.Self.ID && !slices.Contains(s.joinerIDs[s.passJoinerCount:], holder.ID) {
			s.joinerIDs = append(s.joinerIDs, holder.ID)
			s.requestPass()
		}
	}
}

// pullBatch applies timeout to the donor's answer, and not to this worker's own disk.
func (s *Service) pullBatch(ctx context.Context, batch *offer, timeout time.Duration) (byteCount int64, _ error) {
	requests := make([]blockRequest, len(batch.Keys))
	for index, key := range batch.Keys {
		requests[index].Key = key
		requests[index].Cached, _ = s.Cache.Peek(key)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	blocks, err := callMember[[]blockcache.Block](ctx, s, &batch.Donor, pullCall, requests)
	for _, block := range blocks {
		s.Cache.Import(&block, batch.IsHot)
		byteCount += int64(len(block.Data))
	}
	return byteCount, err
}

// HasDonor implements datapath.Donors.
func (s *Service) HasDonor(key blockcache.Key) bool {
	return s.donors.Load().find(native.HashBlock(key.Path, key.Index)) != nil
}

// PullBlocks implements datapath.Donors.
func (s *Service) PullBlocks(ctx context.Context, path object.Path, indexes []int64) {
	_, _, _ = s.missPulls.Do(fmt.Sprint(indexes, path), func() (any, error) { // After a failure, the caller asks the store.
		return nil, s.pullForMiss(context.WithoutCancel(ctx), path, indexes)
	})
}

func (s *Service) pullForMiss(ctx context.Context, path object.Path, indexes []int64) error {
	queueCtx, cancel := context.WithTimeout(ctx, missTimeout)
	defer cancel()
	if err := s.missSlots.Acquire(queueCtx, 1); err != nil {
		return err
	}
	defer s.missSlots.Release(1)
	for chunk := range slices.Chunk(indexes, batchSize/native.BlockSize) {
		member := s.donors.Load().find(native.HashBlock(path, chunk[0]))
		if member == nil {
			break
		}
		batch := offer{Donor: *member, IsHot: true}
		for _, index := range chunk {
			batch.Keys = append(batch.Keys, blockcache.Key{Path: path, Index: index})
		}
		_, err := s.pullBatch(ctx, &batch, missTimeout)
		if errors.Is(err, context.DeadlineExceeded) {
			s.setDonorLease(member, 0) // until its next announcement
		}
		if err != nil {
			return err
		}
	}
	return nil
}
