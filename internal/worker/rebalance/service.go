// Package rebalance moves cached blocks to their new owners after a join or a planned drain, so that the store does
// not serve them again.
//
// The previous owner, the transfer source, walks its cache and offers keys. The new owner pulls the blocks that it lacks, at its
// own pace. While a transfer source is active, a miss also pulls from it first. Blocks are immutable and name their version, so a
// failed or repeated move costs only store requests. Final attributes move too.
package rebalance

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

const (
	offerCall, pullCall = "offer-blocks", "pull-blocks"

	// One call moves about batchSize bytes, or maxBatchKeys blocks.
	batchSize, maxBatchKeys = 2 << 20, 512
	// A worker sends, and receives, at most backgroundBatchCount offered batches at once. Misses have missBatchCount more.
	backgroundBatchCount, missBatchCount = 4, 8
	// A transfer source sends an empty offer once per announcementInterval, and counts as active for transferSourceLease after each.
	announcementInterval, transferSourceLease = 500 * time.Millisecond, 2 * time.Second
	minRetryDelay, maxRetryDelay              = 5 * time.Millisecond, time.Second
)

// Config is the configuration of a Service.
type Config struct {
	Self    ring.Member
	Cache   *blockcache.Cache
	Workers *router.Router
	Logger  *slog.Logger
	// FillsZoneFromStore is that of datapath.Config.
	FillsZoneFromStore bool
}

// Service is a worker's part in moving blocks.
type Service struct {
	Config
	// owner and dataPath are nil without Connect.
	owner    Owner
	dataPath DataPath

	offerSlots, missSlots, exportSlots *semaphore.Weighted
	missPulls                          singleflight.Group
	// transferSources is replaced under mutex.
	transferSources atomic.Pointer[transferSourceSet]
	isDraining      atomic.Bool

	ringChanged, shareChanged chan struct{}
	stopJoins                 context.CancelFunc
	background                sync.WaitGroup

	mutex   sync.Mutex
	members []ring.Member
	// joinerIDs names the members that have not yet been offered their blocks.
	joinerIDs []string
	// The first passJoinerCount of them are those of the pass in progress.
	passJoinerCount int
	// joinerFailedAt has the end of the pass of each joiner that has failed in it, for failedJoinerGracePeriod.
	joinerFailedAt map[string]time.Time
	// restartPass cancels the pass for joinerIDs that is in progress.
	restartPass context.CancelFunc
}

// Start returns a Service that runs until Close.
func Start(config Config) *Service {
	s := &Service{
		Config: config, ringChanged: make(chan struct{}, 1), shareChanged: make(chan struct{}, 1), restartPass: func() {},
		offerSlots: semaphore.NewWeighted(backgroundBatchCount), missSlots: semaphore.NewWeighted(missBatchCount),
		exportSlots: semaphore.NewWeighted(backgroundBatchCount + missBatchCount), joinerFailedAt: map[string]time.Time{},
	}
	s.transferSources.Store(new(transferSourceSet))
	var ctx context.Context
	ctx, s.stopJoins = context.WithCancel(context.Background())
	s.background.Go(func() { s.followRing(ctx) })
	return s
}

// Register adds the calls of s to server.
func (s *Service) Register(server *native.Server) {
	native.RegisterMethod(server, offerCall, native.PeerOnly, s.serveOffer)
	native.RegisterMethod(server, pullCall, native.PeerOnly, s.servePull)
}

// Close ends the moves to joiners. It may be called more than once.
func (s *Service) Close() {
	s.stopJoins()
	s.background.Wait()
}

// SetRing takes each ring that the worker adopts. It does not block.
func (s *Service) SetRing(current *ring.Ring) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasMember := make(map[string]bool, len(s.members))
	for _, member := range s.members {
		wasMember[member.ID] = true
	}
	for _, member := range current.Members {
		if wasMember[s.Self.ID] && !wasMember[member.ID] {
			s.joinerIDs = append(s.joinerIDs, member.ID)
			s.restartPass()
		}
	}
	s.members = current.Members
	if s.isMemberOf(s.members) {
		s.Cache.LimitPins(func(key blockcache.Key) bool { return s.isBlockOwnerIn(current, native.HashBlock(key.Path, key.Index)) })
	}
	s.requestPass()
}

func (s *Service) requestPass() {
	for _, changed := range [...]chan struct{}{s.shareChanged, s.ringChanged} {
		select {
		case changed <- struct{}{}:
		default:
		}
	}
}

func (s *Service) isMemberOf(members []ring.Member) bool {
	return slices.ContainsFunc(members, func(member ring.Member) bool { return member.ID == s.Self.ID })
}

func (s *Service) isBlockOwnerIn(placement *ring.Ring, hash uint64) bool {
	return placement.GetOwner(hash).ID == s.Self.ID
}

// excludeMembers returns a copy of members without those that ids names.
func excludeMembers(members []ring.Member, ids ...string) []ring.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member ring.Member) bool { return slices.Contains(ids, member.ID) })
}

func newPlacement(members []ring.Member) *ring.Ring { return ring.New(ring.Document{Members: members}) }

// callMember repeats a call that member sheds, until ctx ends.
func callMember[Response any](
	ctx context.Context, s *Service, member *ring.Member, name string, request any,
) (response Response, err error) {
	remote := s.Workers.GetRemote(member.Address)
	if remote == nil { // A departed member had this worker's address.
		return response, native.ErrDraining
	}
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		response, err = native.CallMethod[Response](ctx, remote, name, request)
		if !errors.Is(err, rpc.ErrOverloaded) || clock.Sleep(ctx, delay) != nil {
			return response, err
		}
	}
}
