package router

import (
	"container/list"
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// Readers that share a router, as the ranks behind a gateway do, take each block of a large object from the workers once. Blocks
// are keyed by version, and each reader has looked up its own, so the copy needs no coherence. Blocks are kept only for an object
// of which one has been requested twice, so a lone reader pays for no copy. See journal/one-copy-per-host.md.

// hostCopyLifetime is how long a block is kept, and how far apart two requests for it can be to show that it is shared.
const hostCopyLifetime = 8 * time.Second

type hostCopyKey struct {
	path           object.Path
	etag           object.ETag
	size           int64
	offset, length int64
}

// sharedBlock is the result of one request. data and isValid may be read once done is closed.
type sharedBlock struct {
	key     hostCopyKey
	done    chan struct{}
	data    native.Buffer
	isValid bool
	// referenceCount has one for each reader, and one until the block is removed.
	referenceCount atomic.Int32
	element        *list.Element
	createdAt      time.Time
}

// Release drops one reference.
func (b *sharedBlock) Release() {
	if b.referenceCount.Add(-1) == 0 {
		b.data.Release()
	}
}

type hostCopy struct {
	byteLimit int64
	// requested has recent requests, and sharedPaths the paths of repeated ones.
	requested, sharedPaths recentHashes

	mutex     sync.Mutex
	blocks    map[hostCopyKey]*sharedBlock
	byAge     list.List
	byteCount int64
	// expiry is nil unless it is running.
	expiry *time.Timer
}

// recentHashes is a lossy set whose elements last for hostCopyLifetime. A slot has 32 bits of a hash, and a time in Unix seconds.
type recentHashes [1 << 13]atomic.Uint64

func (h *recentHashes) contains(hash uint64) bool {
	slot := h[hash%uint64(len(h))].Load()
	return slot>>32 == hash>>32 && uint32(time.Now().Unix())-uint32(slot) < uint32(hostCopyLifetime/time.Second)
}

func (h *recentHashes) add(hash uint64) {
	h[hash%uint64(len(h))].Store(hash>>32<<32 | uint64(uint32(time.Now().Unix())))
}

// EnableHostCopy lets the readers of r share up to byteLimit of blocks. It precedes the first read.
func (r *Router) EnableHostCopy(byteLimit int64) {
	r.hostCopy = &hostCopy{byteLimit: byteLimit, blocks: map[hostCopyKey]*sharedBlock{}}
}

// isShared is false for a nil hostCopy.
func (c *hostCopy) isShared(path object.Path) bool {
	return c != nil && c.sharedPaths.contains(path.Hash())
}

// recordRequest reports whether the block is to be shared.
func (c *hostCopy) recordRequest(request *native.BlockRequest) bool {
	if c == nil || request.Version.Size <= native.RunSize || request.Length <= native.MaxSmallSize {
		return false
	}
	hash := (request.Path.Hash() + binary.LittleEndian.Uint64(request.Version.ETag.Digest[:]) + uint64(request.Offset)) * 0x9e3779b97f4a7c15
	hash ^= hash >> 32
	if c.requested.contains(hash) {
		c.sharedPaths.add(request.Path.Hash())
	}
	c.requested.add(hash)
	return c.isShared(request.Path)
}

// readBlockShared is readBlockSpread through the host's copy, if the router has one.
func (r *Router) readBlockShared(ctx context.Context, request *native.BlockRequest) (native.Buffer, error) {
	if !r.hostCopy.recordRequest(request) {
		return r.readBlockSpread(ctx, request, nil)
	}
	block, isNew := r.hostCopy.acquire(request)
	if isNew {
		defer close(block.done)
		var err error
		if block.data, err = r.readBlockSpread(ctx, request, nil); err != nil {
			r.hostCopy.remove(block)
			block.Release()
			return native.Buffer{}, err
		}
		block.isValid = true
		return native.Buffer{Bytes: block.data.Bytes, Owner: block, WasFetched: block.data.WasFetched}, nil
	}
	select {
	case <-block.done:
		if block.isValid {
			return native.Buffer{Bytes: block.data.Bytes, Owner: block}, nil
		}
	case <-ctx.Done():
	}
	block.Release()
	return r.readBlockSpread(ctx, request, nil) // The other reader's failure can be its own, such as a cancellation.
}

// acquire returns the block of request with a reference. The caller completes a new one.
func (c *hostCopy) acquire(request *native.BlockRequest) (_ *sharedBlock, isNew bool) {
	key := hostCopyKey{request.Path, request.Version.ETag, request.Version.Size, request.Offset, request.Length}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if block := c.blocks[key]; block != nil {
		block.referenceCount.Add(1)
		return block, false
	}
	key.path = key.path.Clone()
	block := &sharedBlock{key: key, done: make(chan struct{}), createdAt: time.Now()}
	block.referenceCount.Store(2)
	c.blocks[key], block.element, c.byteCount = block, c.byAge.PushBack(block), c.byteCount+native.BlockSize
	c.trimLocked()
	return block, true
}

// trimLocked removes the blocks that have expired or exceed the limit. Each counts as a whole block, which its buffer can be.
func (c *hostCopy) trimLocked() {
	for c.byAge.Len() > 0 {
		oldest := c.byAge.Front().Value.(*sharedBlock)
		if c.byteCount <= c.byteLimit && time.Since(oldest.createdAt) < hostCopyLifetime {
			break
		}
		c.removeLocked(oldest)
	}
	if c.byAge.Len() > 0 && c.expiry == nil {
		c.expiry = time.AfterFunc(hostCopyLifetime, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.expiry = nil
			c.trimLocked()
		})
	}
}

func (c *hostCopy) remove(block *sharedBlock) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeLocked(block)
}

func (c *hostCopy) removeLocked(block *sharedBlock) {
	if c.blocks[block.key] == block {
		delete(c.blocks, block.key)
		c.byAge.Remove(block.element)
		c.byteCount -= native.BlockSize
		block.Release()
	}
}
