// Package datapath serves the bytes and attributes of objects on a worker.
//
// The metadata owner decides which version of a path is served. Blocks are immutable data under (path, ETag, size), so
// they are never invalidated, and can be copied between workers. Attributes are either final or provisional.
package datapath

import (
	"cmp"
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/system/cpucache"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

const (
	// attributesIndex is the block index of a record with attributes and no data. It is used when the attributes did
	// not arrive with block 0.
	attributesIndex = blockcache.AttributesIndex
	// fetchTimeout limits a shared fetch, which does not end with the request that started it.
	fetchTimeout = time.Minute
	// peerTimeout limits a call to another worker for which the store is an alternative.
	peerTimeout = 1500 * time.Millisecond
	// diskWriteTimeout is how long a fetch waits for the disk tier to take one block.
	diskWriteTimeout = 2 * time.Second
	// Above maxFlightCount, misses are refused.
	maxFlightCount = 32 << 10
	minStreamSlots = 32
)

// Store is the backing store.
type Store interface {
	ObserveHead(ctx context.Context, handle *store.RequestHandle, path object.Path) (object.Info, store.Timing, error)
	ObserveGet(ctx context.Context, handle *store.RequestHandle, path object.Path, options object.GetOptions) (object.GetResult, store.Timing, error)
	ListUploads(ctx context.Context, prefix object.Path) ([]object.PendingUpload, error)
}

// Owner is this worker's metadata owner. An absent path has a version that does not exist.
type Owner interface {
	// Prefetch starts loading the entries for the path hashes into the CPU cache.
	Prefetch(paths cpucache.Batch)
	// TryLookup neither blocks nor allocates.
	TryLookup(path object.Path, now clock.Time) (version object.Fingerprint, class object.StorageClass, ok bool)
	// Peek is native.MetadataService.Peek. Unlike a lookup, it leaves no record.
	Peek(ctx context.Context, path object.Path) (version object.Fingerprint, isKnown bool, err error)
	// Lookup answers a strict caller only from a store request that starts after the call.
	// It passes hint to Service.Observe if it needs a store request. It returns the payload of that observation
	// only if the call arrived before the observation started, and version is the observed one.
	Lookup(ctx context.Context, caller object.Caller, path object.Path, hint *scheduler.ObserveHint) (version object.Fingerprint, class object.StorageClass, payload scheduler.Payload, err error)
	// CanServeResponse reports whether no sync or expiry has ended a response whose store request started at startedAt.
	// needsRefresh means that it expires soon, and that the owner will not renew it.
	// isLastWrite means that the path cannot return to the response's fingerprint.
	CanServeResponse(path object.Path, startedAt clock.Time, isLastWrite bool) (canServe, needsRefresh bool)
	// CanServeFinalAttributes reports whether no prefix sync, and no sync of path at another owner, can have followed the
	// start of a store request at startedAt.
	CanServeFinalAttributes(path object.Path, startedAt clock.Time) bool
	// IsPromised reports whether a store request that started at startedAt has read path under an immutable rule, whose end
	// makes CanServeFinalAttributes false.
	IsPromised(path object.Path, startedAt clock.Time) bool
	// SetWatermarks returns once no store response that is older than result, and differs from it, can replace the version of path.
	SetWatermarks(ctx context.Context, path object.Path, result *scheduler.ObserveResult) error
	// ExpectResponses lets later responses for path outlast a change of its version's source. It does not block.
	ExpectResponses(path object.Path)
}

// Cluster reaches the other workers.
type Cluster interface {
	TransferSources
	// Ring returns nil before the worker has a ring.
	Ring() *ring.Ring
	IsSelf(member ring.Member) bool
	// Sync is routed to the owner of path.
	Sync(ctx context.Context, path object.Path) error
	// ReadBlockInto fills destination, whose length is that of request.
	ReadBlockInto(ctx context.Context, member ring.Member, request native.BlockRequest, destination []byte) error
	// CountBlocks returns the answer of member to query, or 0 if it gives none.
	CountBlocks(ctx context.Context, member ring.Member, query BlockQuery) int64
	// DelegateGet fails at once if member is this worker, or does not respond.
	DelegateGet(ctx context.Context, member ring.Member, request DelegatedGet) (DelegatedResponse, error)
	// SendBlock calls AcceptBlock on member.
	SendBlock(ctx context.Context, member ring.Member, block BlockCopy) error
}

// Config is the configuration of a Service.
type Config struct {
	Cache   *blockcache.Cache
	Store   Store
	Owner   Owner
	Cluster Cluster
	// Written is nil if no written block is cached.
	Written WrittenBlocks
	// FetchMemoryLimit bounds the bytes of blocks that are being received. It is at least one block.
	FetchMemoryLimit int64
	// SelfCopyChangesVersion is the result of store.ProbeSelfCopy. Without it, no attributes are final.
	SelfCopyChangesVersion bool
	// Zone is that of this worker.
	Zone string
	// FillsZoneFromStore keeps this worker from copying blocks from other zones. That saves their transfer fee. It is off because
	// each zone then fetches preloaded data again. Turn it on where those fees matter more than the first read's time.
	// See journal/zone-local-blocks.md.
	FillsZoneFromStore bool
}

// Service implements native.ReadService and native.CachedService.
type Service struct {
	cache   *blockcache.Cache
	store   Store
	owner   Owner
	cluster Cluster
	written WrittenBlocks

	selfCopyChangesVersion bool
	uploads                uploadListings
	syncEnds               syncEndTable

	zone               string
	fillsZoneFromStore bool
	// hasZoneReaders is true once a worker in another zone has searched for a block, or has been asked to fetch one.
	hasZoneReaders atomic.Bool

	fetchMemory *semaphore.Weighted
	// copyMemory is for blocks from their owners. It is apart from fetchMemory, which a block owner may need to answer, because
	// two workers can copy from each other.
	copyMemory *semaphore.Weighted
	// zoneCopyMemory is for blocks from other zones, for which a holder of copyMemory can wait.
	zoneCopyMemory *semaphore.Weighted
	// streamSlots bounds the observations that receive several blocks, whose size was not known when memory was reserved.
	streamSlots *semaphore.Weighted
	copySlots   *semaphore.Weighted
	load        loadTable
	sharing     sharingTable
	speculation speculation
	splitter    splitter
	provisional provisionalTable
	synced      syncedPaths
	counters    counters
	guesses     singleflight.Group

	// ctx ends with Close, which then waits for background.
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup

	mu          sync.Mutex
	flights     map[flightKey]*flight
	contentions map[object.Path]*contention
}

// New returns a Service. It does not own the cache.
func New(config Config) *Service {
	streamCount := max(config.FetchMemoryLimit/native.BlockSize, minStreamSlots)
	s := &Service{
		cache: config.Cache, store: config.Store, owner: config.Owner, cluster: config.Cluster,
		written:        cmp.Or[WrittenBlocks](config.Written, noWrittenBlocks{}),
		fetchMemory:    semaphore.NewWeighted(max(config.FetchMemoryLimit, native.BlockSize)),
		copyMemory:     semaphore.NewWeighted(max(config.FetchMemoryLimit, native.BlockSize)),
		zoneCopyMemory: semaphore.NewWeighted(max(config.FetchMemoryLimit/2, native.BlockSize)),
		streamSlots:    semaphore.NewWeighted(streamCount),
		copySlots:      semaphore.NewWeighted(maxConcurrentCopies),
		flights:        make(map[flightKey]*flight),
		contentions:    make(map[object.Path]*contention),
		provisional:    provisionalTable{byteLimit: max(config.FetchMemoryLimit/4, minProvisionalBytes)},
		uploads:        uploadListings{byBucket: make(map[string]uploadListing)},

		selfCopyChangesVersion: config.SelfCopyChangesVersion,
		zone:                   config.Zone, fillsZoneFromStore: config.FillsZoneFromStore,
	}
	s.speculation.prefetchSlots = semaphore.NewWeighted(streamCount / 2)
	s.splitter.flightLimit = int(min(config.FetchMemoryLimit/native.BlockSize, maxSplitFlights))
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// Close cancels the background fetches and waits for them.
func (s *Service) Close() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.background.Wait()
}

var errClosed = object.ErrUnavailable.Withf("the worker is stopping")

// startTask runs task in the background, with a context that ends after fetchTimeout or with Close.
func (s *Service) startTask(task func(ctx context.Context)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.startTaskLocked(task)
}

func (s *Service) startTaskLocked(task func(ctx context.Context)) error {
	if s.ctx.Err() != nil {
		return errClosed
	}
	s.background.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, fetchTimeout)
		defer cancel()
		task(ctx)
	})
	return nil
}

// getRemoteBlockOwner returns the owner of a block, or nil if that is this worker.
func (s *Service) getRemoteBlockOwner(path object.Path, blockIndex int64) *ring.Member {
	return s.getRemoteOwnerIn(path, blockIndex, false)
}

// getRemoteOwnerIn is getRemoteBlockOwner, in this worker's zone if isZoneLocal.
func (s *Service) getRemoteOwnerIn(path object.Path, blockIndex int64, isZoneLocal bool) *ring.Member {
	current, zoneName := s.cluster.Ring(), ""
	if current == nil {
		return nil
	}
	if isZoneLocal {
		zoneName = s.zone
	}
	if index := current.GetZoneOwnerIndex(zoneName, native.HashBlock(path, blockIndex)); index >= 0 && !s.cluster.IsSelf(current.Members[index]) {
		return &current.Members[index]
	}
	return nil
}

func countBlocks(size int64) int64 { return (size + native.BlockSize - 1) / native.BlockSize }

func getBlockLength(size, blockIndex int64) int64 {
	_, length := native.GetBlockExtent(size, blockIndex)
	return length
}

// getRunEnd returns the index after the last block in the run of blockIndex.
func getRunEnd(blockIndex int64) int64 {
	return (blockIndex/native.BlocksPerRun + 1) * native.BlocksPerRun
}

// hashBlockVersion is for lossy tables. Its high bits are the best mixed.
func hashBlockVersion(path object.Path, version object.Fingerprint, blockIndex int64) uint64 {
	return (path.Hash() + uint64(blockIndex) + binary.LittleEndian.Uint64(version.ETag.Digest[:])) * 0x9e3779b97f4a7c15
}

func hasSameContent(a, b object.Fingerprint) bool { return a.ETag == b.ETag && a.Size == b.Size }
