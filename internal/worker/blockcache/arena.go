package blockcache

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/system/zerocopy"
)

const (
	// A smaller tier has no huge pages, because those of its open segments would take too much of it.
	minHugePageLimit = 256 << 20
	// maxChunkCount bounds the kernel's memory mappings, of which a chunk can take two.
	minChunkSize, maxChunkCount = 16 << 20, 4096
	// The first copiedSendCount sends of a range are copied to sockets before the rest are sent by reference. That rules out
	// the reuse of its pages, which is worth about as much as those copies.
	copiedSendCount = 4
	// granuleSize is small enough that each write by reference covers a whole granule.
	granuleSize = zerocopy.MinSize / 2
)

var pageSize = os.Getpagesize()

func alignTo(size, alignment int) int { return (size + alignment - 1) / alignment * alignment }

// extent is a range of the arena. Only its first residentSize bytes can have pages.
type extent struct{ offset, size, residentSize int }

// arena is the anonymous mapping of the memory tier (journal/huge-page-arena.md). It has two regions:
//
//   - The dense region consists of chunks. Extents are cut from one chunk in order, so they fill its huge pages, which
//     cost a thirtieth of the CPU time of small ones. A chunk is used again only after all its extents have been freed.
//   - The sparse region has small pages, and one range of memorySegmentCapacity for each extent. It serves while no chunk is free.
type arena struct {
	mapping, bytes []byte
	chunkSize      int
	// sendCounts has, for each granule, the number of large socket writes whose first whole granule it was.
	sendCounts []atomic.Uint32
	unregister func()

	mutex      sync.Mutex
	chunks     []arenaChunk
	freeChunks []int
	// openChunk is the index of the chunk for the next extent, or -1. openLength bytes of it have been allocated.
	openChunk, openLength int
	// freeRanges are the offsets of the free ranges below sparseEnd.
	freeRanges []int
	sparseEnd  int
}

type arenaChunk struct {
	// referenceCount counts the extents, and one more while the chunk is open.
	referenceCount int
	// smallPageLength is the length of the part that can have holes, which the kernel must not fill with huge pages.
	smallPageLength int
}

// newArena reserves the addresses for extentCount extents, in a tier of limit bytes.
func newArena(limit int64, extentCount int) (*arena, error) {
	a := &arena{openChunk: -1, chunkSize: alignTo(max(int(2*limit/maxChunkCount), minChunkSize), hugePageSize)}
	if limit >= minHugePageLimit {
		a.chunks = make([]arenaChunk, 2*int(limit)/a.chunkSize)
	}
	for index := range a.chunks {
		a.freeChunks = append(a.freeChunks, len(a.chunks)-1-index)
	}
	a.sparseEnd = a.getDenseSize()
	size := a.sparseEnd + extentCount*memorySegmentCapacity
	var err error
	// Without access rights, the mapping does not count toward the limit of a kernel that refuses to overcommit.
	if a.mapping, err = unix.Mmap(-1, 0, size+hugePageSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE); err != nil {
		return nil, fmt.Errorf("map %d bytes: %w", size, err)
	}
	a.bytes = a.mapping[-uintptr(unsafe.Pointer(&a.mapping[0]))%hugePageSize:][:size]
	refuseHugePages(a.mapping)
	a.sendCounts = make([]atomic.Uint32, size/granuleSize)
	a.unregister = zerocopy.Register(&zerocopy.Mapping{Bytes: a.bytes, Claim: a.recordSend})
	return a, nil
}

func (a *arena) getDenseSize() int { return len(a.chunks) * a.chunkSize }

func (a *arena) getBytes(e extent) []byte { return a.bytes[e.offset:][:e.size:e.size] }

// allocate returns an extent of at least size bytes, a multiple of pageSize. It fails only if the kernel refuses the memory.
func (a *arena) allocate(size int) (_ extent, ok bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.openChunk < 0 || a.openLength+size > a.chunkSize {
		a.openNextChunkLocked()
	}
	if a.openChunk >= 0 {
		a.chunks[a.openChunk].referenceCount++
		a.openLength += size
		return extent{a.openChunk*a.chunkSize + a.openLength - size, size, size}, true
	}
	allocated := extent{offset: a.sparseEnd, size: memorySegmentCapacity}
	if last := len(a.freeRanges) - 1; last >= 0 {
		allocated.offset, a.freeRanges = a.freeRanges[last], a.freeRanges[:last]
	} else if a.sparseEnd == len(a.bytes) || !grantAccess(a.getBytes(allocated)) {
		return extent{}, false
	} else {
		a.sparseEnd += memorySegmentCapacity
	}
	return allocated, true
}

func grantAccess(memory []byte) bool {
	return unix.Mprotect(memory, unix.PROT_READ|unix.PROT_WRITE) == nil
}

func (a *arena) openNextChunkLocked() {
	if a.openChunk >= 0 {
		// The rest of the last huge page has memory.
		rest := extent{offset: a.openChunk*a.chunkSize + a.openLength, size: alignTo(a.openLength, hugePageSize) - a.openLength}
		a.keepSmallPagesLocked(rest.offset, rest.size)
		discardPages(a.getBytes(rest), true)
		a.releaseChunkLocked(a.openChunk)
	}
	a.openChunk, a.openLength = -1, 0
	last := len(a.freeChunks) - 1
	if last < 0 {
		return
	}
	if memory := a.bytes[a.freeChunks[last]*a.chunkSize:][:a.chunkSize]; grantAccess(memory) {
		a.openChunk, a.freeChunks = a.freeChunks[last], a.freeChunks[:last]
		a.chunks[a.openChunk] = arenaChunk{referenceCount: 1}
		discardPages(memory, false) // Recent kernels then free its page tables, which rule out huge pages.
		requestHugePages(memory)
	}
}

func (a *arena) releaseChunkLocked(index int) {
	if a.chunks[index].referenceCount--; a.chunks[index].referenceCount == 0 {
		a.freeChunks = append(a.freeChunks, index)
	}
}

// keepSmallPagesLocked precedes the discarding of a range of the dense region.
func (a *arena) keepSmallPagesLocked(offset, length int) {
	if length == 0 {
		return
	}
	index := offset / a.chunkSize
	chunk, memory := &a.chunks[index], a.bytes[index*a.chunkSize:]
	if end := alignTo(offset%a.chunkSize+length, hugePageSize); end > chunk.smallPageLength {
		refuseHugePages(memory[chunk.smallPageLength:end])
		chunk.smallPageLength = end
	}
}

// markUnallocatedPagesLocked precedes a hole that ends at holeEnd, and writes to the pages after it that the next extents take.
// The kernel frees the pages with only zeros when it splits a huge page, and each then costs a fault and a flush of all TLBs.
func (a *arena) markUnallocatedPagesLocked(holeEnd int) {
	if (holeEnd-1)/a.chunkSize != a.openChunk {
		return
	}
	for offset := a.openChunk*a.chunkSize + a.openLength; offset < alignTo(holeEnd, hugePageSize); offset += pageSize {
		a.bytes[offset] = 1
	}
}

// truncate returns the pages of e after its first size bytes to the kernel. size is a multiple of pageSize.
func (a *arena) truncate(e *extent, size int) {
	if size >= e.residentSize {
		return
	}
	isDense := e.offset < a.getDenseSize()
	if isDense {
		a.mutex.Lock()
		a.markUnallocatedPagesLocked(e.offset + e.residentSize)
		a.keepSmallPagesLocked(e.offset+size, e.residentSize-size)
		a.mutex.Unlock()
	}
	discardPages(a.getBytes(*e)[size:e.residentSize], isDense)
	e.residentSize = size
}

func (a *arena) free(e extent) {
	a.truncate(&e, 0)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if e.offset < a.getDenseSize() {
		a.releaseChunkLocked(e.offset / a.chunkSize)
	} else {
		a.freeRanges = append(a.freeRanges, e.offset)
	}
}

// recordSend reports whether a write from offset is sent by reference.
func (a *arena) recordSend(offset int) bool {
	count := &a.sendCounts[(offset+granuleSize-1)/granuleSize]
	return count.Load() > copiedSendCount || count.Add(1) > copiedSendCount
}

// resetSendCounts reports whether a socket can reference pages of e, which must then not be overwritten.
func (a *arena) resetSendCounts(e extent) (isReferenced bool) {
	for index := (e.offset + granuleSize - 1) / granuleSize; index < (e.offset+e.size)/granuleSize; index++ {
		isReferenced = a.sendCounts[index].Swap(0) > copiedSendCount || isReferenced
	}
	return isReferenced
}

func (a *arena) close() {
	a.unregister()
	_ = unix.Munmap(a.mapping) // fails only for a range that is not mapped
}
