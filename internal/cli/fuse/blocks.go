package fuse

import (
	"container/list"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	blockSize = native.BlockSize
	// maxHeldBlocks bounds the memory of a blockTable.
	maxHeldBlocks = 128
	// maxUnreadAge is how long a block is safe from eviction.
	maxUnreadAge = time.Second
)

var blockBuffers = sync.Pool{New: func() any { return new([blockSize]byte) }}

type blockKey struct {
	path  object.Path
	index int64
}

// block is one block of a version that was fetched before the kernel asked for it.
type block struct {
	blockKey
	version object.Fingerprint
	buffer  *[blockSize]byte
	// fetched is closed once err and the bytes are set. It is nil if they were from the start.
	fetched chan struct{}
	err     error

	// The fields below are guarded by blockTable.mu.
	addedAt        time.Time
	unreadCount    int
	referenceCount int
	// element is nil once the table no longer has the block.
	element *list.Element
}

func (b *block) getLength() int { return int(min(blockSize, b.version.Size-b.index*blockSize)) }

// blockTable holds each block until the kernel has read it. The zero value is ready.
type blockTable struct {
	mu    sync.Mutex
	byKey map[blockKey]*block
	// byAge has the oldest block at its front.
	byAge list.List
}

func (t *blockTable) has(key blockKey) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byKey[key] != nil
}

// tryAdd returns false if the table has the block, or no room. Otherwise the caller has a reference, and passes it to release.
func (t *blockTable) tryAdd(b *block) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if other := t.byKey[b.blockKey]; other != nil {
		if other.version == b.version {
			return false
		}
		t.removeLocked(other)
	}
	if t.byAge.Len() == maxHeldBlocks {
		oldest := t.byAge.Front().Value.(*block)
		if time.Since(oldest.addedAt) < maxUnreadAge {
			return false
		}
		t.removeLocked(oldest)
	}
	if t.byKey == nil {
		t.byKey = map[blockKey]*block{}
	}
	t.byKey[b.blockKey] = b
	b.addedAt, b.unreadCount, b.referenceCount, b.element = time.Now(), b.getLength(), 2, t.byAge.PushBack(b)
	return true
}

func (t *blockTable) acquire(key blockKey, version object.Fingerprint) *block {
	t.mu.Lock()
	defer t.mu.Unlock()
	b := t.byKey[key]
	if b == nil || b.version != version {
		return nil
	}
	b.referenceCount++
	return b
}

// release ends a reference, through which readCount bytes were read.
func (t *blockTable) release(b *block, readCount int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if b.unreadCount -= readCount; b.unreadCount <= 0 && b.element != nil {
		t.removeLocked(b)
	}
	b.releaseLocked()
}

func (t *blockTable) removeLocked(b *block) {
	delete(t.byKey, b.blockKey)
	t.byAge.Remove(b.element)
	b.element = nil
	b.releaseLocked()
}

func (b *block) releaseLocked() {
	if b.referenceCount--; b.referenceCount == 0 {
		blockBuffers.Put(b.buffer)
	}
}

func (b *block) waitForBytes(deadline time.Time) (hasBytes bool) {
	if b.fetched != nil {
		select {
		case <-b.fetched:
		case <-time.After(time.Until(deadline)):
			return false
		}
	}
	return b.err == nil
}
