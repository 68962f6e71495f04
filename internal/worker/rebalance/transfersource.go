package rebalance

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

const (
	// offerTimeout allows for a joiner at which the offers of every other worker queue.
	offerTimeout     = time.Minute
	maxOfferAttempts = 3
	offerRetryDelay  = 200 * time.Millisecond
)

// followRing offers joiners their blocks, and keeps the pins on the blocks that this worker holds.
func (s *Service) followRing(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.ringChanged:
		}
		passCtx, cancel := context.WithCancel(ctx)
		s.mutex.Lock()
		members, joinerIDs := s.members, s.joinerIDs
		s.restartPass, s.passJoinerCount = cancel, len(joinerIDs)
		s.mutex.Unlock()
		isMember := s.isMemberOf(members)
		var failedIDs []string
		if isMember && len(joinerIDs) > 0 {
			failedIDs = s.newPass(members, joinerIDs).run(passCtx)
		}
		s.mutex.Lock()
		if passCtx.Err() == nil {
			s.joinerIDs = s.joinerIDs[len(joinerIDs):]
			s.recordFailedJoinersLocked(failedIDs)
		}
		s.passJoinerCount = 0
		s.mutex.Unlock()
		if isMember {
			_ = s.Cache.RefreshPins(passCtx) // It fails only if another ring change follows.
		}
		cancel()
	}
}

// Drain calls leaveRing, and if that succeeds, moves this worker's blocks to the remaining members until ctx ends.
// Leaving comes first, so that a worker which is killed meanwhile costs only store requests.
func (s *Service) Drain(ctx context.Context, leaveRing func() error) error {
	s.isDraining.Store(true)
	s.Close()
	excludedIDs := []string{s.Self.ID}
	newPass := func() *pass {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.newPass(excludeMembers(s.members, excludedIDs...), s.joinerIDs)
	}
	stopAnnouncing := newPass().startAnnouncing(ctx) // so that the first misses after the ring change find a transfer source
	err := leaveRing()
	stopAnnouncing()
	// The share of a member that fails or drains too goes to the others.
	for excludedCount := 0; err == nil && excludedCount < len(excludedIDs) && ctx.Err() == nil; {
		excludedCount = len(excludedIDs)
		excludedIDs = append(excludedIDs, newPass().run(ctx)...)
	}
	return err
}

// A pass offers the blocks that this worker holds in source, and another in target.
type pass struct {
	*Service
	source, target *ring.Ring
	// recipients is indexed like target.Members. It is nil for a member that gets nothing.
	recipients []*recipient
	movedBytes atomic.Int64
}

type recipient struct {
	*ring.Member
	hasFailed atomic.Bool
	// keys is the batch that is being collected, of byteCount bytes.
	keys      []blockcache.Key
	byteCount int
}

func (s *Service) newPass(targetMembers []ring.Member, joinerIDs []string) *pass {
	others := excludeMembers(targetMembers, s.Self.ID)
	p := &pass{
		Service: s, source: newPlacement(append(excludeMembers(others, joinerIDs...), s.Self)),
		target:     newPlacement(targetMembers),
		recipients: make([]*recipient, len(targetMembers)),
	}
	isLeaving := len(others) == len(targetMembers)
	for index, member := range targetMembers {
		if isLeaving || slices.Contains(joinerIDs, member.ID) {
			p.recipients[index] = &recipient{Member: &member}
		}
	}
	return p
}

func (p *pass) getRecipients() []*recipient {
	return slices.DeleteFunc(slices.Clone(p.recipients), func(r *recipient) bool { return r == nil })
}

// findRecipient returns nil for a block that does not move from this worker.
func (p *pass) findRecipient(key blockcache.Key) *recipient {
	hash := native.HashBlock(key.Path, key.Index)
	// A block has one recipient. If that is in another zone, this zone copies it from there when it is read.
	if p.isBlockOwnerIn(p.source, hash) {
		return p.recipients[p.target.GetOwnerIndex(hash)]
	}
	if zone := p.target.FindZone(p.Self.Zone); zone != nil && p.source.Members[p.source.GetZoneOwnerIndex(p.Self.Zone, hash)].ID == p.Self.ID {
		return p.recipients[zone.GetOwnerIndex(hash)]
	}
	return nil
}

// run returns the IDs of the recipients that failed.
func (p *pass) run(ctx context.Context) (failedIDs []string) {
	if len(p.getRecipients()) == 0 {
		return nil
	}
	defer p.startAnnouncing(ctx)()
	startedAt := time.Now()
	// The time can be limited, so the blocks whose loss costs most go first.
	p.offerBlocks(ctx, true, func(block blockcache.Residence) bool { return block.IsInMemory })
	p.offerBlocks(ctx, false, func(block blockcache.Residence) bool { return !block.IsInMemory && block.IsPinned })
	p.offerBlocks(ctx, false, func(blockcache.Residence) bool { return true }) // A block can have changed its tier meanwhile.
	for _, r := range p.getRecipients() {
		if r.hasFailed.Load() {
			failedIDs = append(failedIDs, r.ID)
		}
	}
	if byteCount := p.movedBytes.Load(); byteCount > 0 {
		p.Logger.Info("moved blocks to their new owners", "bytes", byteCount, "duration", time.Since(startedAt),
			"is_complete", ctx.Err() == nil && len(failedIDs) == 0)
	}
	return failedIDs
}

func (p *pass) startAnnouncing(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var announcers sync.WaitGroup
	for _, r := range p.getRecipients() {
		announcers.Go(func() {
			p.sendOffer(ctx, r, offer{})
			p.Logger.Debug("ended the first announcement to a recipient of blocks", "recipient", r.Address, "has_failed", r.hasFailed.Load())
			for clock.Sleep(ctx, announcementInterval) == nil {
				p.sendOffer(ctx, r, offer{})
			}
		})
	}
	return func() { cancel(); announcers.Wait() }
}

func (p *pass) offerBlocks(ctx context.Context, isHot bool, isSelected func(blockcache.Residence) bool) {
	if !slices.ContainsFunc(p.getRecipients(), func(r *recipient) bool { return !r.hasFailed.Load() }) {
		return
	}
	var senders errgroup.Group
	senders.SetLimit(backgroundBatchCount)
	sendBatch := func(r *recipient) {
		batch := offer{Keys: r.keys, IsHot: isHot}
		r.keys, r.byteCount = nil, 0
		senders.Go(func() error { p.sendOffer(ctx, r, batch); return nil })
	}
	isMoving := func(key blockcache.Key) bool { return p.findRecipient(key) != nil }
	_ = p.Cache.Walk(ctx, isMoving, func(block blockcache.Residence) { // It fails only with ctx.
		if !isSelected(block) {
			return
		}
		r := p.findRecipient(block.Key)
		r.keys, r.byteCount = append(r.keys,
			blockcache.Key{Path: block.Path.Clone(), Index: block.Index}), r.byteCount+block.DataLength
		if len(r.keys) == maxBatchKeys || r.byteCount >= batchSize {
			sendBatch(r)
		}
	})
	for _, r := range p.getRecipients() {
		if len(r.keys) > 0 {
			sendBatch(r)
		}
	}
	_ = senders.Wait() // No sender returns an error.
}

// sendOffer returns once r has pulled the blocks that it lacks, or has failed.
func (p *pass) sendOffer(ctx context.Context, r *recipient, batch offer) {
	batch.TransferSource = p.Self
	for attempt := 1; !r.hasFailed.Load() && ctx.Err() == nil; attempt++ {
		callCtx, cancel := context.WithTimeout(ctx, offerTimeout)
		byteCount, err := callMember[int64](callCtx, p.Service, r.Member, offerCall, batch)
		cancel()
		switch {
		case err == nil:
			p.movedBytes.Add(byteCount)
			return
		case attempt == maxOfferAttempts || errors.Is(err, native.ErrDraining):
			r.hasFailed.Store(true)
		default:
			_ = clock.Sleep(ctx, offerRetryDelay) // The loop sees that ctx has ended.
		}
	}
}

// servePull returns the cached blocks and attributes that improve on what the caller has.
func (s *Service) servePull(ctx context.Context, _ *auth.Key, pull pullRequest) (blocks []movedBlock, _ error) {
	if s.Cache.GetErasureCount() < pull.ErasureCount { // Any block can be one that it has yet to erase.
		return nil, nil
	}
	if err := s.exportSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.exportSlots.Release(1)
	attributeBytes := 0
	for _, request := range pull.Blocks {
		isNewer := func(version object.Fingerprint) bool {
			return version != request.Cached && version.LastModified >= request.Cached.LastModified
		}
		var moved movedBlock
		moved.Block, _ = s.Cache.Export(request.Key, isNewer)
		if attributeBytes < maxBatchAttributeBytes {
			s.addAttributes(&moved, &request, pull.Recipient)
			attributeBytes += len(moved.Info.Attributes)
		}
		if moved.Path != "" {
			blocks = append(blocks, moved)
		}
	}
	return blocks, nil
}
