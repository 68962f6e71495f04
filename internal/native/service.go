// Package native is the native protocol: the calls that a worker serves to clients, gateways and other workers.
package native

import (
	"context"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/system/cpucache"
)

// BlockSize is the unit of caching.
const BlockSize = 1 << 20

// A run is BlocksPerRun consecutive blocks, aligned to RunSize. It is the unit of placement, so that its owner can
// fetch all of it with one store request.
const (
	BlocksPerRun = 8
	RunSize      = BlocksPerRun * BlockSize
)

const (
	// PartSize is the length of the parallel store requests for a run that a reader waits for.
	PartSize = 2 * BlockSize
	// InitialWindowSize is how much of a long read is requested at once, and so is awaited as a whole.
	InitialWindowSize = 8 * RunSize
)

// Service is one worker, local or remote. A call that must reach a path's owner or a section's view server returns
// object.ErrNotOwner from any other worker. During a takeover or a lapsed lease, calls wait until ctx ends.
//
// Strings in arguments may alias the caller's request buffer: an implementation clones what it keeps after returning.
type Service interface {
	ReadService
	MetadataService
	// Writer, Catalog and ChecksumReader are served by any worker. Writer is write-through.
	object.Writer
	object.Catalog
	object.ChecksumReader
	// CheckChangeInPlace returns the error that a PUT of path with KeepsMetadata would get for its tags and annotations.
	// Any worker serves it.
	CheckChangeInPlace(ctx context.Context, path object.Path) error
}

// A CallerService is a Service that can charge to a caller the calls whose arguments name none.
type CallerService interface {
	ForCaller(caller object.Caller) Service
}

// BindService returns the Service for the calls of caller, which is service itself unless it is a CallerService.
func BindService(service Service, caller object.Caller) Service {
	if binder, ok := service.(CallerService); ok && caller.KeyID != "" {
		return binder.ForCaller(caller)
	}
	return service
}

// ReadService serves metadata and bytes of objects.
type ReadService interface {
	// Stat goes to the owner of the path. It returns object.ErrNotFound for an absent path.
	Stat(ctx context.Context, request StatRequest) (object.Info, error)
	// Read goes to the owner of the path. It returns object.ErrNotFound for an absent path.
	Read(ctx context.Context, request ReadRequest) (ReadResult, error)
	// ReadBlock is served by any worker: one that is not the block's owner copies it from there.
	// It returns object.ErrVersionChanged, after a sync of the path, if the version is neither cached nor in the store.
	ReadBlock(ctx context.Context, request BlockRequest) (Buffer, error)
}

// MetadataService serves the ring, listings and syncs.
type MetadataService interface {
	GetRing(ctx context.Context) (ring.Document, error)
	// List goes to the owner of request.Hash(). Only the last page of a listing can be empty.
	List(ctx context.Context, request object.ListRequest) (object.ListPage, error)
	// Sync goes to the owner of path. isRemoval is false only after a write-through that is not a delete.
	Sync(ctx context.Context, path object.Path, isRemoval bool) error
	// SyncPrefix goes to the owner of prefix.Hash().
	SyncPrefix(ctx context.Context, prefix object.Path) error
	// Peek goes to the owner of path and returns its last known version, however old, without a store request.
	// The result is a guess for the condition of a mutation, and is never served to a client.
	Peek(ctx context.Context, path object.Path) (version object.Fingerprint, isKnown bool, err error)
}

// CachedService answers hits in memory without blocking or allocating, so that a connection's read loop can call it.
// If ok is false the caller makes the call of ReadService instead. now is a clock reading taken after the request
// arrived. An absent path gives ok and a fingerprint that does not exist. A strict lookup is never a hit.
type CachedService interface {
	// Prefetch starts loading into the CPU cache the entries of paths, and block 0 of firstBlocks. Both hold path hashes.
	Prefetch(paths, firstBlocks cpucache.Batch)
	TryStat(request StatRequest, now clock.Time) (info object.Info, ok bool)
	TryRead(request ReadRequest, now clock.Time) (result ReadResult, ok bool)
	TryReadBlock(request BlockRequest) (data Buffer, ok bool)
}

// StatRequest is the argument of ReadService.Stat.
type StatRequest struct {
	Path            object.Path
	NeedsAttributes bool
	// IsLatencyBound means that the client sends each request as soon as an earlier one has finished.
	IsLatencyBound bool
	Reader         Reader
	Caller         object.Caller
}

// ReadRequest is the argument of ReadService.Read.
type ReadRequest struct {
	StatRequest
	Range object.Range
	// OmitsCopiedData means that the caller reads an object over MaxUncopiedSize in its own zone.
	OmitsCopiedData bool
	// CopyHolder, unless 0, is the worker there that lacks the first block of Range. If the owner needs a GET, that worker sends it.
	CopyHolder ring.Incarnation
}

// ResolveData returns the bytes that the result has for an object of the given size, unless CanOmitData.
func (r *ReadRequest) ResolveData(size int64) (offset, length int64) {
	if r.OmitsCopiedData && size > MaxUncopiedSize {
		return 0, 0
	}
	return ResolveInFirstBlock(r.Range, size)
}

// ReadResult is the current version with the bytes of the requested range that lie in block 0. Data is empty if the
// range starts after block 0 or is not satisfiable, and can be if CanOmitData. The caller reads the other bytes with ReadBlock.
type ReadResult struct {
	object.Info
	Data Buffer
}

// BlockRequest asks for Length bytes at Offset of one version. They lie within one block.
type BlockRequest struct {
	Path           object.Path
	Version        object.Fingerprint
	Offset, Length int64
	// ReadBehind and ReadAhead are how many bytes before and after this request the caller also reads. On a miss, the
	// block owner fetches those that lie in the same run with the same store request. A Length of 0 starts that fetch and
	// returns at once. The fetch is urgent if ReadBehind is below InitialWindowSize.
	ReadBehind, ReadAhead int64
	// IsEarly marks a prefetch that is never urgent, because no sequence leads to it yet.
	IsEarly bool
	// IsForwarded makes a worker that misses ask the store, even if it is not the block owner.
	IsForwarded bool
	// IsZoneLocal makes the block owner that of the worker's zone.
	IsZoneLocal bool
	// IsCachedOnly makes a miss return ErrBlockNotCached.
	IsCachedOnly bool
	// Caller.IsStrict has no effect, because the request names its version.
	Caller object.Caller
}

// GuessVersionCall names the call that returns the version of a path to prefetch, or zero. It is not a lookup: its result can
// be outdated, and is never served.
const GuessVersionCall = "guess-version"

// ErrBlockNotCached is the result of a miss with BlockRequest.IsCachedOnly.
var ErrBlockNotCached = &object.Error{Code: "BlockNotCached", Status: 503, Message: "the block is not cached"}

// IsInOneBlock reports whether the version exists, and the requested bytes lie within one of its blocks.
func (r *BlockRequest) IsInOneBlock() bool {
	return r.Version.Exists() && r.Offset >= 0 && r.Offset < r.Version.Size &&
		r.Length >= 0 && r.Length <= min(r.Version.Size-r.Offset, BlockSize-r.Offset%BlockSize)
}

// HashBlock returns the placement hash of a block. The first run lives with the path's owner.
func HashBlock(path object.Path, blockIndex int64) uint64 {
	if blockIndex >= FirstPageIndex {
		blockIndex = (blockIndex - FirstPageIndex) / (BlockSize / PageSize)
	}
	if blockIndex < BlocksPerRun {
		return path.Hash()
	}
	var key [16]byte
	binary.LittleEndian.PutUint64(key[:], path.Hash())
	binary.LittleEndian.PutUint64(key[8:], uint64(blockIndex/BlocksPerRun))
	return xxhash.Sum64(key[:])
}

// Buffer is read-only bytes that stay valid until Release.
type Buffer struct {
	Bytes []byte
	// IsHot tells the caller to spread further requests for these bytes over the workers.
	IsHot bool
	// IsShared tells it that many callers are reading this large object in lockstep.
	IsShared bool
	// WasFetched says that ReadBlock waited for the store or for another worker.
	WasFetched bool
	// Owner is nil if the garbage collector owns Bytes.
	Owner interface{ Release() }
}

// Release returns the bytes to their owner. It is called once.
func (b Buffer) Release() {
	if b.Owner != nil {
		b.Owner.Release()
	}
}
