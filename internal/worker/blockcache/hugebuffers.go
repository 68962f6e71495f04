package blockcache

import (
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const hugePageSize, maxHugeBufferCount = 2 << 20, 256

// hugeBufferPool has buffers for direct reads of whole blocks, on huge pages if the kernel grants them. A direct read pins
// each page of its buffer, which for small pages costs as much as the rest of the read.
type hugeBufferPool struct {
	memory []byte

	mutex   sync.Mutex
	buffers []hugeBuffer
	// The first residentCount buffers can have pages. Since the last decay, only the first peakCount were used.
	residentCount, peakCount int
}

type hugeBuffer struct {
	pool   *hugeBufferPool
	bytes  []byte
	isUsed bool
}

// newHugeBufferPool returns a pool of at most limit bytes, which is empty if they cannot be mapped.
func newHugeBufferPool(limit int64) *hugeBufferPool {
	p, count := &hugeBufferPool{}, int(min(limit/memorySegmentCapacity, maxHugeBufferCount))
	memory, err := unix.Mmap(-1, 0, getHugePageBytes(count), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return p
	}
	requestHugePages(memory)
	p.memory = memory
	for bytes := range slices.Chunk(memory[:count*memorySegmentCapacity], memorySegmentCapacity) {
		p.buffers = append(p.buffers, hugeBuffer{pool: p, bytes: bytes})
	}
	return p
}

// tryAcquire returns nil if all buffers are in use.
func (p *hugeBufferPool) tryAcquire() *hugeBuffer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.buffers, func(b hugeBuffer) bool { return !b.isUsed })
	if index < 0 {
		return nil
	}
	p.buffers[index].isUsed = true
	p.residentCount, p.peakCount = max(p.residentCount, index+1), max(p.peakCount, index+1)
	return &p.buffers[index]
}

// Release returns the buffer to its pool.
func (b *hugeBuffer) Release() {
	b.pool.mutex.Lock()
	defer b.pool.mutex.Unlock()
	b.isUsed = false
}

func (p *hugeBufferPool) getResidentBytes() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return int64(getHugePageBytes(p.residentCount))
}

func getHugePageBytes(bufferCount int) int {
	return (bufferCount*memorySegmentCapacity + hugePageSize - 1) / hugePageSize * hugePageSize
}

// decay returns the pages of some idle buffers to the kernel.
func (p *hugeBufferPool) decay() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previousEnd := getHugePageBytes(p.residentCount)
	for target := max(p.peakCount, p.residentCount*15/16); p.residentCount > target && !p.buffers[p.residentCount-1].isUsed; {
		p.residentCount--
	}
	p.peakCount = 0
	if end := getHugePageBytes(p.residentCount); end < previousEnd {
		_ = unix.Madvise(p.memory[end:previousEnd], unix.MADV_DONTNEED) // After a failure, the pages are only reused.
	}
}

// close leaves the memory mapped while a buffer is in use.
func (p *hugeBufferPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.memory != nil && !slices.ContainsFunc(p.buffers, func(b hugeBuffer) bool { return b.isUsed }) {
		_ = unix.Munmap(p.memory) // fails only for a range that is not mapped
	}
}
