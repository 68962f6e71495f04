// Package writecache caches the bytes of writes that the store has acknowledged.
//
// Blocks are keyed by version, which is unknown until a write ends. So the bytes take three steps:
//
//  1. The worker that has sent a body to the store keeps it as a staged body, outside the block cache, where no read can find it.
//     For a part, it reports that to the path's owner, with the ETag from the store.
//  2. Once the write is stored and synced, that owner sends its layout to the block owners: the version, and where each extent is.
//  3. Each block owner assembles its blocks in the background, or as soon as one is read.
//
// Any step may fail, and then the first read fetches from the store. The bytes of a layout are those of its version because:
//
//   - The ETag is from the store's response to the request that had these bytes or this list of parts. For the accepted
//     repetition of an immutable write it is from a HEAD, and equals the digest of these bytes or of this list.
//   - A part is used only if the list has its number and ETag, and the object's ETag is the one that S3 derives from the list.
//     Other bytes under that ETag would contradict the assumption that different bytes have different ETags.
//   - A staged body has a random ID and never changes, so a replaced part or a restarted worker cannot supply other bytes.
//     Each read of its file verifies checksums.
//   - The size is part of the version. If the store has changed it, no lookup ever names these blocks.
//   - A copy names its source by ETag, and the store enforces that condition or has given the copy that same ETag.
//
// See journal/caching-written-bytes.md.
package writecache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

const (
	// An object of up to maxUncachedSize is not cached. Its first read needs a store request for the version anyway.
	maxUncachedSize = native.BlockSize
	// retention is how long staged bodies and the records of writes are kept.
	retention = time.Hour
	// callTimeout limits a call to another worker, and so the delay of an acknowledgment.
	callTimeout = time.Second
	// recordCount is the size of a generation of the records of writes and of parts.
	recordCount = 1 << 15
)

// Workers reaches the members of the ring, as a router does.
type Workers interface {
	Ring() *ring.Ring
	GetRemote(address string) *native.Remote
}

// Config is the configuration of a Service.
type Config struct {
	Cache   *blockcache.Cache
	Workers Workers
	// Address and Zone are those of this worker.
	Address, Zone string
	// IgnoresSourceConditions is store.Capabilities.IgnoresSourceConditions.
	IgnoresSourceConditions bool
	// Directory has the staged parts, up to StagingLimit bytes, in files without names.
	Directory    string
	StagingLimit int64
	// MemoryLimit bounds the staged bodies that are in memory, and separately the blocks that are being assembled.
	MemoryLimit int64
}

// Service is safe for concurrent use. Its Record methods do nothing for a nil Service.
type Service struct {
	config  Config
	staging *staging
	// assemblyMemory is held for each block that is being assembled in the background.
	assemblyMemory *semaphore.Weighted
	// assemblyCount is the length of assemblies, for reads that take no lock.
	assemblyCount atomic.Int32
	hasZoneLayout atomic.Bool
	// blockTasks outlast their assembly, because a block is readable before a disk has it.
	blockTasks taskSet

	// ctx ends with Close, which then waits for background.
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup

	mutex sync.Mutex
	// parts and writes are kept by a path's owner, and assemblies by a block owner.
	parts      *recentmap.Map[partKey, partRecord]
	writes     *recentmap.Map[uint64, writeRecord]
	assemblies map[object.Path]*assembly
}

// New returns a Service. It does not own the cache.
func New(config Config) *Service {
	s := &Service{
		config: config, staging: newStaging(&config),
		assemblyMemory: semaphore.NewWeighted(min(max(config.MemoryLimit, native.BlockSize), maxBackgroundBytes)),
		parts:          recentmap.New[partKey, partRecord](recordCount),
		writes:         recentmap.New[uint64, writeRecord](recordCount / 8),
		assemblies:     map[object.Path]*assembly{},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// Close ends the assemblies, and frees the staged bodies.
func (s *Service) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.background.Wait()
	s.FreeDiskSpace()
}

// startTask returns false after Close.
func (s *Service) startTask(task func()) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.background.Go(task)
	return true
}

// method is a call between workers.
type method[Request, Response any] struct {
	name  string
	serve func(*Service, context.Context, Request) (Response, error)
}

func (m method[Request, Response]) register(s *Service, server *native.Server) {
	native.RegisterMethod(server, m.name, native.PeerOnly, func(ctx context.Context, _ *auth.Key, request Request) (Response, error) {
		return m.serve(s, ctx, request)
	})
}

// call makes one attempt at the worker with address, which can be this one.
func (m method[Request, Response]) call(ctx context.Context, s *Service, address string, request Request) (response Response, err error) {
	if address == s.config.Address {
		return m.serve(s, ctx, request)
	}
	remote := s.config.Workers.GetRemote(address)
	if remote == nil {
		return response, errNotAvailable
	}
	return native.CallMethod[Response](ctx, remote, m.name, request)
}

// callOwner is call for the owner of path, with callTimeout.
func (m method[Request, Response]) callOwner(ctx context.Context, s *Service, path object.Path, request Request) (response Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return m.call(ctx, s, s.findOwnerAddress("", path.Hash()), request)
}

var errNotAvailable = object.ErrUnavailable.Withf("the written bytes are not available")

// findOwnerAddress returns the owner of hash in a zone, or in the whole ring if zoneName is empty. It returns "" without a ring.
func (s *Service) findOwnerAddress(zoneName string, hash uint64) string {
	if current := s.config.Workers.Ring(); current != nil {
		if index := current.GetZoneOwnerIndex(zoneName, hash); index >= 0 {
			return current.Members[index].Address
		}
	}
	return ""
}

// Register adds the calls of s to server.
func (s *Service) Register(server *native.Server) {
	reportPartMethod.register(s, server)
	endUploadMethod.register(s, server)
	findWriteMethod.register(s, server)
	discardMethod.register(s, server)
	assembleMethod.register(s, server)
	getReadMethod().register(s, server)
}
